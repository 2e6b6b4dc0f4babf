"""Builds a first state from `docs/reference/records.md` alone, to check that page against the validators."""

import struct
from collections import defaultdict
from dataclasses import dataclass, field
from typing import Any

import pytest
from blake3 import blake3
from vectors import VECTORS

RECORD_BYTES = 32
LEAF_BYTES = 512
DEPTH = 37
FIRST_ACCOUNT = 2**40
WINDOW = bytes(24)
NONE = FALSE = b"\0"


def hash_as(name: str, data: bytes) -> bytes:
    return blake3(data, key=f"epochal {name}".encode().ljust(32, b"\0")).digest()


def u32(*numbers: int) -> bytes:
    return struct.pack(f"<{len(numbers)}I", *numbers)


def u64(*numbers: int) -> bytes:
    return struct.pack(f"<{len(numbers)}Q", *numbers)


def string(text: str) -> bytes:
    return u32(len(text.encode())) + text.encode()


def currency(code: str) -> bytes:
    return code.encode().ljust(4, b"\0")


def quota(limits: dict[str, int]) -> bytes:
    return u64(limits["clients"], limits["accounts"], limits["windows"], limits["holds"])


def voting_key(founder: dict[str, Any]) -> bytes:
    return bytes.fromhex(founder["voting_key"]["bls"] + founder["voting_key"]["ed25519"])


def member(founder: dict[str, Any], first_quota: bytes) -> bytes:
    stake = founder["stake"]
    limits = u64(founder.get("ceiling", stake), 0)
    limits += b"\1" + u64(0) + NONE  # its ceiling dates from genesis, and it is not awaited
    limits += NONE + first_quota + u64(0) + u64(0, 0, 0, 0)
    limits += FALSE + FALSE + u64(0) + u32(0)  # it is not frozen, and has not answered a roll call
    node = bytes.fromhex(founder["operator_key"] + founder["node_key"]) + string(founder["address"])
    seat = b"\1" + u64(stake) + voting_key(founder)
    # All that follows the bond is zero in a founder.
    return string(founder["name"]) + limits + node + NONE + NONE + u32(0) + seat + u64(stake)


def list_of(keys: list[int]) -> bytes:
    chains = [bytes(32)] * 7
    for length, key in enumerate(keys, 1):
        taken = hash_as("list item", u64(key) + u32(0))
        for level in (level for level in range(7) if length % 64**level == 0):
            taken = chains[level] = hash_as("list node", chains[level] + taken)
    return u64(len(keys), 0, 0, 0) + b"".join(chains)


@dataclass
class State:
    leaves: dict[int, bytearray] = field(default_factory=lambda: defaultdict(lambda: bytearray(LEAF_BYTES)))
    heap: int = 384

    def write(self, address: int, data: bytes) -> None:
        for at, byte in enumerate(data, address * RECORD_BYTES):
            self.leaves[at // LEAF_BYTES][at % LEAF_BYTES] = byte

    def table(self, width: int, slots: list[bytes], annexes: list[bytes] | None = None) -> bytes:
        """Lays out a whole table, and returns what the header says of it."""
        segments: list[int] = []
        rest = slots
        while rest:
            size = 8 << len(segments)
            for nth, slot in enumerate(rest[:size]):
                self.write(self.heap + nth * width, slot)
            segments.append(self.heap)
            self.heap, rest = self.heap + size * width, rest[size:]
            if annexes:
                self.write(self.heap, b"".join(annexes[:size]))
                self.heap, annexes = self.heap + size * 16, annexes[size:]
        return u64(len(slots)) + u32(len(segments)) + u64(*segments)

    def root(self) -> bytes:
        nodes = {index: hash_as("state leaf", bytes(leaf)) for index, leaf in self.leaves.items()}
        empty = hash_as("state leaf", bytes(LEAF_BYTES))
        for _ in range(DEPTH):
            nodes = {
                parent: hash_as("state node", nodes.get(2 * parent, empty) + nodes.get(2 * parent + 1, empty))
                for parent in {index // 2 for index in nodes}
            }
            empty = hash_as("state node", empty + empty)
        return nodes[0]


@pytest.mark.parametrize(("version", "root"), [(1, "state_root"), (2, "state_root_at_version_2")])
def test_the_documented_layout_gives_the_root_of_genesis(version: int, root: str) -> None:
    genesis, state = VECTORS["genesis"]["file"], State()
    rules, founders, time = genesis["rules"], genesis["founders"], genesis["time"]
    window_record = WINDOW.ljust(RECORD_BYTES, b"\0")

    governors = state.table(128, [window_record + bytes.fromhex(key) for key in genesis["governors"]])
    members = state.table(56, [2 * window_record + member(each, quota(rules["quota"])) for each in founders])
    committees = state.table(1, [u64(time, 0, len(founders))])
    fingerprints = [hash_as("voting key", voting_key(founder))[:28] for founder in founders]
    seats = state.table(1, [u32(number) + key for number, key in enumerate(fingerprints)])
    client_slots = [
        (WINDOW + u32(client["member"])).ljust(RECORD_BYTES, b"\0") + bytes.fromhex(client["key"])
        for client in genesis["clients"]
    ]
    owners = [
        run["first_owner"] + nth % run["owners"] for run in genesis["accounts"] for nth in range(run["count"])
    ]
    lists = [
        list_of([]) + list_of([number for number, owner in enumerate(owners) if owner == client])
        for client in range(len(client_slots))
    ]
    clients, enacted = state.table(2, client_slots, lists), state.table(1, [])

    header = [
        clients + members + governors,
        u64(rules["epoch_seconds"], rules["trusting_seconds"], rules["unbonding_seconds"]),
        currency(rules["stake_currency"]) + u64(rules["min_stake"]) + u32(rules["absences_to_remove"]),
        quota(rules["quota"]) + u64(rules["day_seconds"], rules["cutoff_seconds"]),
        u64(rules["recovery_seconds"], rules["rekey_seconds"]),
        u32(genesis["governor_threshold"]) + u64(min(founder["stake"] for founder in founders)),
        u32(version, version) + u64(0),  # the version, the allowed version and its revision
        u64(1, time) + b"\0" + FALSE,  # epoch 1, whose roll call is pending
        bytes(16) + u64(state.heap, 0),  # nothing is forfeited, and no ring is spare
        enacted + committees + seats,
        u64(rules["cutoff_seconds"] * 10**6),  # genesis is early on the first day
        u64(0, 0) + state.table(4, []) + state.table(1, []),  # there are no holds
        u64(0) + u32(0) + u64(0) + u32(0),  # no epoch has closed, and no archive is named
        u64(time, time),
    ]
    state.write(0, b"".join(header))

    accounts = [
        u64(run["balance"]) + u32(run["first_owner"] + nth % run["owners"]) + currency(run["currency"])
        for run in genesis["accounts"]
        for nth in range(run["count"])
    ]
    for number, account in enumerate(accounts):
        state.write(FIRST_ACCOUNT + number, account)
    if version > 1:
        proofs = b"".join(bytes.fromhex(founder["possession"]) for founder in founders)
        state.write(FIRST_ACCOUNT + len(accounts), u64(0, 0) + hash_as("salt", bytes(16) + proofs)[:16])

    supplies = {listed["currency"]: 0 for listed in genesis["currencies"]}
    stakes = [(rules["stake_currency"], founder["stake"]) for founder in founders]
    for code, amount in stakes + [
        (run["currency"], run["count"] * run["balance"]) for run in genesis["accounts"]
    ]:
        supplies[code] = supplies.get(code, 0) + amount
    listed = {each["currency"]: (each["decimals"], each["issuer"]) for each in genesis["currencies"]}
    for index, (code, supply) in enumerate(supplies.items()):
        (decimals, issuer), (high, low) = listed.get(code, (2, None)), divmod(supply, 2**64)
        record = u64(low) + u32(issuer or 0) + currency(code) + u64(high) + u32(0)
        state.write(128 + index, record + bytes([decimals, issuer is not None]))

    assert state.root().hex() == VECTORS["genesis"][root]
