# make quick   format, lints and the tests of the pure crates. It installs nothing.
# make test    every check. It needs Rust, a C compiler, Go and Node.js, and installs whatever else it lacks.
# make dist    builds a release into dist/, and runs every part of it. It needs Debian, and root or sudo.
#
# Each step of `make test` is a target too, such as `make doc` or `make spec`.

CORES := $(shell getconf _NPROCESSORS_ONLN)
# Each localnet gets four cores.
LOCALNETS_AT_ONCE := $(shell echo $$(($(CORES) < 4 ? 1 : $(CORES) / 4)))

PURE_CRATES := protocol ledger consensus flow replica checker tidy

# Each of these folders has a script, `check`, that prepares what it needs and then checks the folder.
COMPUTED_FOLDERS := spec testing/sim fuzz bench
LOCALNET_FOLDERS := sdk/python sdk/java sdk/faults sdk/gateway proto deploy crates/node/console crates/gateway/page

# Cargo would otherwise look for make's job server, and warn that it is closed.
RUN := env -u MAKEFLAGS -u MFLAGS

.PHONY: quick test dist tools format lint doc deny build doctests gateway-clients nextest-tool nextest upgrade
.PHONY: $(COMPUTED_FOLDERS) $(LOCALNET_FOLDERS)

# Steps that only compute run side by side. Those that run against a real clock come after them, so that no
# compiler or solver competes with a validator for a core.
test: tools
	@$(MAKE) --no-print-directory --output-sync -j$(CORES) $(COMPUTED_FOLDERS) nextest-tool deny format build lint doc doctests gateway-clients
	@$(MAKE) --no-print-directory nextest
	@$(MAKE) --no-print-directory --output-sync -j$(LOCALNETS_AT_ONCE) $(LOCALNET_FOLDERS)
	@$(MAKE) --no-print-directory upgrade
	@echo "Every check passed."

quick: format lint
	$(RUN) cargo test --quiet --locked $(PURE_CRATES:%=--package epochal-%)
	testing/sim/variants/plant --dry-run

# The folder gets its name only once all that is in it has been run.
dist:
	@.ci/tools dist
	$(RUN) .ci/cargo-tool cyclonedx
	rm -rf dist dist.unchecked
	$(RUN) release/build dist.unchecked
	$(RUN) release/check dist.unchecked
	mv dist.unchecked dist

tools:
	@.ci/tools

format:
	cargo fmt --all --check

lint:
	$(RUN) cargo clippy --quiet --locked --workspace --all-targets -- -D warnings

doc:
	$(RUN) RUSTDOCFLAGS="-D warnings" cargo doc --quiet --locked --workspace --no-deps --document-private-items

deny:
	$(RUN) .ci/cargo-tool deny
	$(RUN) cargo deny --locked check licenses bans sources

build:
	$(RUN) cargo build --quiet --locked --workspace --all-targets

# nextest does not run these.
doctests: build
	$(RUN) cargo test --quiet --locked --workspace --doc

gateway-clients:
	$(RUN) sdk/gateway/build

nextest-tool:
	$(RUN) .ci/cargo-tool nextest

nextest: nextest-tool
	$(RUN) cargo nextest run --locked --workspace

# It builds the node a second time and then measures, so it runs alone.
upgrade:
	$(RUN) release/upgrade

$(COMPUTED_FOLDERS) $(LOCALNET_FOLDERS):
	$(RUN) $@/check
