# `make test` runs every check. It needs Rust and a C compiler, and installs whatever else it lacks.

# Each of these is a script that prepares what it needs and then checks its own folder.
FOLDERS := crates/sim spec sdk/python proto deploy crates/node/console fuzz
FOLDERS := $(patsubst %/check,%,$(wildcard $(FOLDERS:=/check)))

.PHONY: test tools format lint cargo-test $(FOLDERS)
.NOTPARALLEL:

test: format lint cargo-test $(FOLDERS)
	@echo "Every check passed."

tools:
	@.ci/tools

format: tools
	cargo fmt --all --check

lint: tools
	cargo clippy --locked --workspace --all-targets -- -D warnings

cargo-test:
	cargo test --locked --workspace

$(FOLDERS): tools
	$@/check
