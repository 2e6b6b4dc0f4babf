# For the checks that need a running network. `start_localnet [EPOCHAL_BINARY [FLAG...]]` moves to a scratch folder
# and sets $epochal, $apis, $consoles, $pids and $cosigner_pids. Whatever is in $started is stopped on exit.
# The binary is by default $EPOCHAL, or else is built.
# shellcheck shell=bash disable=SC2034

started=()

fail() {
  echo "$0: $*" >&2
  exit 1
}

# await WHAT COMMAND...
await() {
  local deadline=$((SECONDS + 90))
  until "${@:2}"; do
    ((SECONDS < deadline)) || fail "gave up waiting for $1"
    sleep 0.2
  done
}

start_localnet() {
  local root
  root=$(cd "$(dirname "${BASH_SOURCE[0]}")/.." && pwd)
  # With the examples, it shares every dependency with `cargo test --workspace`.
  set -- "${1:-${EPOCHAL:-}}" "${@:2}"
  [[ -n $1 ]] || cargo build --quiet --manifest-path "$root/Cargo.toml" --workspace --bins --examples
  epochal=$(realpath "${1:-${CARGO_TARGET_DIR:-$root/target}/debug/epochal}")
  scratch=$(mktemp -d)
  trap 'kill "${started[@]}" 2> /dev/null || true; wait; rm -rf "$scratch"' EXIT
  cd "$scratch" || exit
  touch localnet.json
  # Each check has a loopback address of its own, so that several can run at once.
  "$epochal" --json localnet --epoch-length 1h "${@:2}" --listen "127.63.$(($$ >> 8 & 255)).$(($$ & 255)):7200" > localnet.json 2> localnet.log &
  started+=($!)
  await "the first transfer" has_settled
  mapfile -t apis < <(jq -r '.validators[]?.api' localnet.json)
  mapfile -t consoles < <(jq -r '.validators[]?.console' localnet.json)
  mapfile -t cosigner_pids < <(jq -r '.validators[]?.cosigner_pid' localnet.json)
  mapfile -t pids < <(jq -r '.validators[]?.pid' localnet.json)
}

# It prints its validators, and then the receipt.
has_settled() {
  kill -0 "${started[0]}" 2> /dev/null || fail "localnet stopped: $(cat localnet.log)"
  (($(wc -l < localnet.json) >= 2))
}
