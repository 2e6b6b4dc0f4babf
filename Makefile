# make quick   format, lints and the tests of the pure crates. It installs nothing.
# make test    every check. It needs Rust, a C compiler, Go and Node.js, and installs whatever else it lacks.
# make dist    builds a release into dist/, and runs every part of it. It needs Debian, Node.js, and root or sudo.
#
# Each step of `make test` is a target too, such as `make doc` or `make spec`.

CORES := $(shell nproc)
# Each localnet gets four cores.
LOCALNETS_AT_ONCE := $(shell echo $$(($(CORES) < 4 ? 1 : $(CORES) / 4)))
# How many of one folder's tests run at once. They mostly wait.
export WORKERS := $(shell echo $$(($(CORES) < 16 ? 4 : $(CORES) / 4)))

PURE_CRATES := protocol ledger consensus flow replica checker tidy
# The tests that have no real clock, as a filter of nextest.
CLOCKLESS := $(foreach crate,$(PURE_CRATES),package(epochal-$(crate)) |) package(epochal-sim)

TARGET := $(abspath $(or $(CARGO_TARGET_DIR),target))
# Clippy and rustdoc build in a folder of their own, so that they never hold the lock that the tests' build waits for.
LINTING := CARGO_TARGET_DIR=$(TARGET)/lint

# Each of these folders has a script, `check`, that prepares what it needs and then checks the folder.
COMPUTED_FOLDERS := spec testing/sim fuzz bench
LOCALNET_FOLDERS := sdk/python sdk/java sdk/node sdk/faults sdk/gateway proto deploy deploy/containers crates/node/console crates/gateway/page crates/follower/page

COMPUTING := $(COMPUTED_FOLDERS) deny format lint doc contained doctests gateway-clients next-wire clockless-tests

STEP = @.ci/step $@
# A step that only computes gets a core only while nothing else wants it, so no compiler or solver delays a validator.
IDLE_STEP = $(STEP) chrt --idle 0 env
SUBMAKE := --no-print-directory --output-sync --keep-going
# These let nextest run what has been built, without waiting for Cargo's lock.
NEXTEST := cargo nextest run --binaries-metadata $(TARGET)/test-binaries.json --cargo-metadata $(TARGET)/metadata.json

.PHONY: quick test steps dist tools build sim-build nextest-tool test-list clocked-tests upgrade $(COMPUTING) $(LOCALNET_FOLDERS)

test:
	@rm -f target/steps.tsv
	@$(MAKE) --no-print-directory tools
	@$(MAKE) --no-print-directory steps; status=$$?; .ci/step; exit $$status
	@echo "Every check passed."

# With cores to spare, every step begins as soon as what it needs has been built. On a small machine the tests that run against
# a real clock would starve the other steps and one another, so they come after those, and a few at a time.
steps:
ifeq ($(shell echo $$(($(CORES) >= 24))),1)
	@$(MAKE) $(SUBMAKE) -j build clocked-tests $(LOCALNET_FOLDERS) $(COMPUTING)
else
	@$(MAKE) $(SUBMAKE) -j$(CORES) build $(COMPUTING)
	@$(MAKE) $(SUBMAKE) --assume-old=test-list clocked-tests
	@$(MAKE) $(SUBMAKE) --assume-old=build --assume-old=gateway-clients -j$(LOCALNETS_AT_ONCE) $(LOCALNET_FOLDERS)
endif
	@$(MAKE) $(SUBMAKE) --assume-old=next-wire upgrade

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
	$(IDLE_STEP) cargo fmt --all --check

lint:
	$(IDLE_STEP) $(LINTING) cargo clippy --quiet --locked --workspace --all-targets -- -D warnings

doc:
	$(IDLE_STEP) $(LINTING) RUSTDOCFLAGS="-D warnings" cargo doc --quiet --locked --workspace --no-deps --document-private-items

contained:
	$(IDLE_STEP) $(LINTING) testing/sim/variants/contained

deny:
	$(IDLE_STEP) sh -c '.ci/cargo-tool deny && cargo deny --locked check licenses bans sources'

build:
	$(STEP) cargo build --quiet --locked --workspace --all-targets

nextest-tool:
	$(STEP) .ci/cargo-tool nextest

test-list: build nextest-tool
	$(STEP) sh -c 'cargo metadata --locked --format-version 1 > $(TARGET)/metadata.json && \
		cargo nextest list --locked --workspace --list-type binaries-only --message-format json > $(TARGET)/test-binaries.json'

# Each leaves every test's time in target/nextest/.
clocked-tests: test-list
	$(STEP) $(NEXTEST) --profile clocked --filterset 'not ($(CLOCKLESS))'

clockless-tests: test-list
	$(IDLE_STEP) $(NEXTEST) --profile clockless --filterset '$(CLOCKLESS)'

# nextest does not run these.
doctests: test-list
	$(IDLE_STEP) cargo test --quiet --locked --workspace --doc

gateway-clients:
	$(STEP) sdk/gateway/build

# A node with a wire version in which every message is encoded differently. It shares what the tests' build has compiled, and
# leaves its programs in a folder of their own. It holds that build's lock, so it comes after the other steps that need that.
next-wire: doctests
	$(IDLE_STEP) CARGO_BUILD_BUILD_DIR=$(TARGET) CARGO_TARGET_DIR=$(TARGET)/next-wire \
		cargo build --quiet --locked --workspace --bin epochal --example pay --features epochal-node/next-wire

# It measures, so it runs alone.
upgrade: next-wire
	$(STEP) release/upgrade --old $(TARGET)/debug/epochal --lab $(TARGET)/debug/epochal-lab --next-wire $(TARGET)/next-wire/debug/epochal

# The simulator's scenarios take longest, so their build does not wait for idle cores.
sim-build:
	$(STEP) sh -c 'testing/sim/variants/fast test --list > /dev/null'

testing/sim: sim-build

$(COMPUTED_FOLDERS):
	$(IDLE_STEP) $@/check

sdk/gateway: gateway-clients

$(LOCALNET_FOLDERS): build
	$(STEP) env EPOCHAL=$(TARGET)/debug/epochal $@/check
