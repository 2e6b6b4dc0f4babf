# make quick   format, lints and the tests of the pure crates. It installs nothing.
# make test    every check. It needs Rust, a C compiler, Go and Node.js, and installs whatever else it lacks.
# make fresh   what `make test` leaves out so that it gives the same verdict every time: new seeds, and the outside checker.
# make repeat TESTS='FILTER'   the Rust tests whose names have the filter, 30 times on two busy cores with slow syncs.
# make dist    builds a release into dist/, and runs every part of it. It needs Debian, Node.js, and root or sudo.
#
# Each step of `make test` is a target too, such as `make doc` or `make spec`.

CORES := $(shell nproc)
# A network of real processes takes two of nextest's threads, so it gets four cores.
CLOCKED_THREADS := $(shell echo $$(($(CORES) < 4 ? 2 : $(CORES) / 2)))
FOLDERS_AT_ONCE := $(shell echo $$(($(CORES) < 16 ? 1 : 2)))
# How many of one folder's tests run at once. They mostly wait.
export WORKERS := $(shell echo $$(($(CORES) < 16 ? 4 : $(CORES) / 4)))

# Property tests draw the same cases every time.
export PROPTEST_RNG_SEED ?= 1

PURE_CRATES := protocol ledger consensus flow replica checker tidy
# The tests that have no real clock, as a filter of nextest.
CLOCKLESS := $(foreach crate,$(PURE_CRATES),package(epochal-$(crate)) |) package(epochal-sim)

TARGET := $(abspath $(or $(CARGO_TARGET_DIR),target))
# Clippy and rustdoc build in a folder of their own, so that they never hold the lock that the tests' build waits for.
LINTING := CARGO_TARGET_DIR=$(TARGET)/lint

# Each of these folders has a script, `check`, that prepares what it needs and then checks the folder.
COMPUTED_FOLDERS := spec testing/sim fuzz bench
# The longest come first.
LOCALNET_FOLDERS := sdk/faults sdk/java sdk/python sdk/node sdk/gateway proto deploy deploy/containers crates/node/console crates/gateway/page crates/follower/page

COMPUTING := $(COMPUTED_FOLDERS) deny format lint doc contained release-profile doctests gateway-clients next-wire clockless-tests

STEP = @.ci/step $@
SUBMAKE := --no-print-directory --output-sync --keep-going
# These let nextest run what has been built, without waiting for Cargo's lock.
NEXTEST := cargo nextest run --binaries-metadata $(TARGET)/test-binaries.json --cargo-metadata $(TARGET)/metadata.json

.PHONY: quick test steps fresh properties repeat dist tools build nextest-tool test-list clocked-tests upgrade $(COMPUTING) $(LOCALNET_FOLDERS)

test:
	@rm -f target/steps.tsv
	@$(MAKE) --no-print-directory tools
	@$(MAKE) --no-print-directory steps; status=$$?; .ci/step; exit $$status
	@echo "Every check passed."

# A test that has a real clock fails if its validators are starved, above all of their disks' syncs. So the stages take turns: first
# all that only computes, and then, once what that wrote is on the disk, the tests with a clock, a few at a time.
# Once the programs have been built, a stage that fails does not stop the next, so that one run shows every failure.
steps:
	@$(MAKE) $(SUBMAKE) -j$(CORES) build $(COMPUTING); status=$$?; \
	[ $$status = 0 ] || $(MAKE) $(SUBMAKE) test-list || exit; \
	sync --file-system $(TARGET); \
	$(MAKE) $(SUBMAKE) --assume-old=test-list clocked-tests || status=1; \
	$(MAKE) $(SUBMAKE) --assume-old=build --assume-old=gateway-clients -j$(FOLDERS_AT_ONCE) $(LOCALNET_FOLDERS) || status=1; \
	$(MAKE) $(SUBMAKE) --assume-old=next-wire upgrade || status=1; \
	exit $$status

# A failure here is a bug, though perhaps an old one. Keep its seed as a test.
# OUTSIDER_FLAGS gives the outside checker the SDKs; see its README.
SEED := $(shell date +%s)
fresh:
	@echo "The seed is $(SEED)."
	@$(MAKE) $(SUBMAKE) PROPTEST_RNG_SEED=$(SEED) properties
	$(STEP) testing/sim/variants/fast seeds --first $(SEED)000 --count 1000
	$(STEP) cargo build --quiet --locked --release --bin epochal --bin epochal-lab
	$(STEP) go build -C bench/outsider
	$(STEP) bench/outsider/all $(TARGET)/release/epochal $(TARGET)/outsider $(SEED) $(OUTSIDER_FLAGS)

properties: test-list
	$(STEP) $(NEXTEST) --profile clockless --filterset 'package(epochal-protocol) | package(epochal-ledger)'

repeat: test-list
	$(if $(TESTS),,$(error name the tests, as in `make repeat TESTS=archive_loss::`))
	testing/repeat $(REPEAT_FLAGS) -- $(NEXTEST) -- $(TESTS)

quick: format lint
	$(STEP) cargo test --quiet --locked $(PURE_CRATES:%=--package epochal-%)
	$(STEP) testing/sim/variants/plant --dry-run

# The folder gets its name only once all that is in it has been run.
dist:
	@.ci/tools dist
	$(STEP) .ci/cargo-tool cyclonedx
	rm -rf dist dist.unchecked
	$(STEP) release/build dist.unchecked
	$(STEP) release/check dist.unchecked
	mv dist.unchecked dist

tools:
	$(STEP) .ci/tools

format:
	$(STEP) cargo fmt --all --check

lint:
	$(STEP) env $(LINTING) cargo clippy --quiet --locked --workspace --all-targets -- -D warnings

doc:
	$(STEP) env $(LINTING) RUSTDOCFLAGS="-D warnings" cargo doc --quiet --locked --workspace --no-deps --document-private-items

contained:
	$(STEP) env $(LINTING) testing/sim/variants/contained

# Its panics abort, which the SDKs' libraries must not do.
release-profile:
	$(STEP) env $(LINTING) cargo check --quiet --locked --release --workspace

deny:
	$(STEP) sh -c '.ci/cargo-tool deny && cargo deny --locked check licenses bans sources'

build:
	$(STEP) cargo build --quiet --locked --workspace --all-targets

nextest-tool:
	$(STEP) .ci/cargo-tool nextest

test-list: build nextest-tool
	$(STEP) sh -c 'cargo metadata --locked --format-version 1 > $(TARGET)/metadata.json && \
		cargo nextest list --locked --workspace --list-type binaries-only --message-format json > $(TARGET)/test-binaries.json'

# Each leaves every test's time in target/nextest/.
clocked-tests: test-list
	$(STEP) $(NEXTEST) --profile clocked --test-threads $(CLOCKED_THREADS) --filterset 'not ($(CLOCKLESS))'

clockless-tests: test-list
	$(STEP) $(NEXTEST) --profile clockless --filterset '$(CLOCKLESS)'

# nextest does not run these.
doctests: test-list
	$(STEP) cargo test --quiet --locked --workspace --doc

gateway-clients:
	$(STEP) sdk/gateway/build

# A node with a wire version in which every message is encoded differently. It shares what the tests' build has compiled, and
# leaves its programs in a folder of their own. It holds that build's lock, so it comes after the other steps that need that.
next-wire: doctests
	$(STEP) env CARGO_BUILD_BUILD_DIR=$(TARGET) CARGO_TARGET_DIR=$(TARGET)/next-wire \
		cargo build --quiet --locked --workspace --bin epochal --example pay --features epochal-node/next-wire

# It measures, so it runs alone.
upgrade: next-wire
	$(STEP) release/upgrade --old $(TARGET)/debug/epochal --lab $(TARGET)/debug/epochal-lab --next-wire $(TARGET)/next-wire/debug/epochal

$(COMPUTED_FOLDERS):
	$(STEP) $@/check

sdk/gateway: gateway-clients

$(LOCALNET_FOLDERS): build
	$(STEP) env EPOCHAL=$(TARGET)/debug/epochal $@/check
