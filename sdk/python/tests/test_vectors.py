import dataclasses
import datetime
import random
import re
from pathlib import Path
from typing import Any

import pytest
from vectors import VECTORS, blob

import epochal
from epochal import (
    CertifiedCheckpoint,
    Entry,
    LightClient,
    Receipt,
    Request,
    business_days,
    decode,
    encode,
    entry,
    operations,
)
from epochal.proofs import LogPage

RENAMED = {
    "payer": "from",
    "payee": "to",
    "Executed": "Request",
    "EpochClosed": "Close",
    "HoldExpired": "Expired",
    "PayRole": "Pay",
    "MemberRole": "Member",
    "OverseerRole": "Overseer",
}
UNNAMED_FIELDS = (
    operations.Approve,
    operations.Accuse,
    entry.Created,
    entry.Approvals,
    entry.Refused,
    entry.Moved,
    entry.Resolved,
    entry.HoldExpired,
)
UNNAMED_PAIRS = (entry.BatchRefused, entry.RefusedAt, entry.UsedWord)
NOT_VARIANTS = (
    Entry,
    epochal.Transfer,
    epochal.Seat,
    epochal.Account,
    operations.VotingKey,
    operations.Quota,
    operations.QueuedPayment,
    operations.Caps,
    operations.ApprovalRule,
    operations.LogPath,
    operations.Details,
    operations.Endorsement,
    operations.Introduction,
    operations.Sealed,
    operations.Recipient,
    operations.Overseer,
    operations.ApiCertificate,
    operations.ApiEndpoint,
    operations.ListedCredential,
    epochal.CounterTransfer,
    epochal.Exchange,
    epochal.CurrencyStatus,
    epochal.Freeze,
    epochal.Movement,
    epochal.PaymentId,
    epochal.PlacedHold,
    entry.RefusedAt,
    entry.UsedWord,
    business_days.ClockChange,
    business_days.Cutoff,
    business_days.SummerTime,
    business_days.TimeZone,
)


def reads(value: Any) -> Any:
    """The value as the Rust types print it."""
    match value:
        case bytes():
            return value.hex()
        case tuple():
            return [reads(item) for item in value]
        case epochal.Sender(role, number):
            return {role: number}
        case entry.SaltedHoldExpired(hold):
            return reads(entry.HoldExpired(hold))
        case business_days.SetCutoff(day, cutoff):
            first = datetime.date(1970, 1, 1) + datetime.timedelta(day)
            return {"set_cutoff": {"from": first.isoformat(), "cutoff": reads(cutoff)}}
        case Request():
            names = ["sender", "sequence", "key", "operation"] + ["deadline"] * (value.deadline is not None)
            names += ["details"] * (value.details is not None)
            parts = {name: getattr(value, name) for name in names}
            if isinstance(it := value.operation, operations.CosignedAnswer):
                parts["operation"] = operations.Answer(it.epoch, it.key, it.possession, it.newest_version)
                parts["endorsement"] = it.endorsement
            return {name: reads(part) for name, part in parts.items()}
        case _ if not dataclasses.is_dataclass(value):
            return value
    fields: Any = {
        RENAMED.get(f.name, f.name): reads(getattr(value, f.name)) for f in dataclasses.fields(value)
    }
    if isinstance(value, (*UNNAMED_FIELDS, entry.PartlyRefused)):
        [fields] = fields.values()
    elif isinstance(value, UNNAMED_PAIRS):
        fields = list(fields.values())
    kind = type(value).__name__
    name = re.sub("(?<=.)([A-Z])", r"_\1", RENAMED.get(kind, kind)).lower()
    return fields if isinstance(value, NOT_VARIANTS) else {name: fields} if fields else name


def judge(light_client: LightClient, step: dict[str, Any], data: bytes) -> Any:
    now = step.get("now", 0)
    try:
        match step["blob"].split()[0]:
            case "checkpoint":
                return "moved" if light_client.update(decode(CertifiedCheckpoint, data), now) else "known"
            case "receipt":
                light_client.verify(receipt := decode(Receipt, data), now)
                return {"position": receipt.entry.position}
            case "page":
                page = decode(LogPage, data)
                page.proof.verify(page.entries, light_client.verify_commit(page.commit_proof, now))
                return {"positions": [entry.position for entry in page.entries]}
    except epochal.EpochalError as error:
        return type(error).__name__.lower()


def light_client_at(name: str) -> LightClient:
    return LightClient(decode(CertifiedCheckpoint, blob(name)).checkpoint)


@pytest.mark.parametrize("vector", VECTORS["requests"])
def test_a_request_reads_and_signs_as_published(vector: dict[str, Any]) -> None:
    request, key = Request(bytes.fromhex(vector["bytes"])), epochal.SecretKey(bytes.fromhex(vector["seed"]))
    assert reads(request) == vector["reads"]
    assert (
        key.sign(
            bytes.fromhex(vector["network"]),
            request.sender,
            request.sequence,
            operations.Detailed(request.details, request.operation) if request.details else request.operation,
            request.deadline,
        )
        == request
    )


@pytest.mark.parametrize("name", VECTORS["malformed_requests"])
def test_a_malformed_request_is_refused(name: str) -> None:
    with pytest.raises(epochal.Malformed):
        Request(bytes.fromhex(VECTORS["malformed_requests"][name]))


@pytest.mark.parametrize("vector", VECTORS["entries"])
def test_an_entry_reads_and_hashes_as_published(vector: dict[str, Any]) -> None:
    entry = decode(Entry, bytes.fromhex(vector["bytes"]))
    assert (reads(entry), entry.hash.hex(), encode(entry).hex()) == (
        vector["reads"],
        vector["hash"],
        vector["bytes"],
    )
    assert reads(tuple(epochal.movements(entry))) == vector["movements"]


def test_records_and_account_numbers_read_as_published() -> None:
    for vector in VECTORS["records"]["accounts"]:
        assert reads(epochal.Account.from_record(bytes.fromhex(vector["bytes"]))) == vector["reads"]
    for vector in VECTORS["records"]["currencies"]:
        assert reads(epochal.CurrencyStatus.from_record(bytes.fromhex(vector["bytes"]))) == vector["reads"]
    for vector in VECTORS["records"]["printed"]:
        number, text = vector["number"], vector["text"]
        assert (epochal.printed_account(number), epochal.parse_account(text)) == (text, number)
        with pytest.raises(epochal.Malformed):
            epochal.parse_account(text[:-1] + str((number + 1) % 10))


def test_amounts_are_never_rounded() -> None:
    euro = epochal.CurrencyStatus("EUR", 2, None, 0, 0)
    assert [euro.minor_units(text) for text in ("2.5", "2", "0.05")] == [250, 200, 5]
    assert str(euro.major_units(250)) == "2.50"
    for wrong in ("2.505", "2.500", "-1", "1e3", ""):
        with pytest.raises(epochal.Malformed):
            euro.minor_units(wrong)


@pytest.mark.parametrize("name", VECTORS["scenarios"])
def test_trust_gives_every_verdict_that_the_scenario_expects(name: str) -> None:
    scenario = VECTORS["scenarios"][name]
    light_client = light_client_at(scenario["pinned"])
    assert light_client.pinned.digest.hex() == scenario["digest"]
    # The package gives a program no proof of the state, and so no way to verify one.
    for step in scenario["steps"]:
        if step["blob"].startswith(("checkpoint", "receipt", "page")):
            assert judge(light_client, step, blob(step["blob"])) == step["expect"], step["blob"]


@pytest.mark.parametrize("name", ["receipt in epoch 1", "page in epoch 1", "checkpoint 1"])
def test_no_byte_of_an_answer_can_be_changed(name: str) -> None:
    light_client, rng = light_client_at("checkpoint 0"), random.Random(1)
    for index in range(len(blob(name))):
        bent = bytearray(blob(name))
        bent[index] ^= 1 << rng.randrange(8)
        verdict = judge(light_client, {"blob": name}, bytes(bent))
        assert verdict in ("malformed", "invalid", "behind", "retired", "overruled"), index


def test_a_trust_file_keeps_what_was_heard_and_a_conflict(tmp_path: Path) -> None:
    light_client, path = light_client_at("checkpoint 0"), tmp_path / "trust"
    light_client.update(decode(CertifiedCheckpoint, blob("checkpoint 1")))
    light_client.save(path)
    assert LightClient.load(path).latest == light_client.latest
    with pytest.raises(epochal.Conflict):
        light_client.update(decode(CertifiedCheckpoint, blob("checkpoint 1 of a rival")))
    light_client.save(path)
    with pytest.raises(epochal.Conflict):
        LightClient.load(path).check()


@pytest.mark.parametrize("amount", [-1, 1 << 64, 2.5, True, "7"])
def test_an_amount_with_no_encoding_uses_no_sequence(amount: Any) -> None:
    signer = epochal.Signer(bytes(32), epochal.SecretKey(bytes(32)), epochal.Sender.client(0), 5)
    with pytest.raises(epochal.Malformed):
        signer.transfer(epochal.Transfer(0, 1, amount))
    assert signer.transfer(epochal.Transfer(0, 1, 1)).sequence == 5


def test_a_nonce_may_follow_the_deadline() -> None:
    plain = bytes.fromhex(VECTORS["requests"][-1]["bytes"])
    request = Request(plain[:-64] + b"\x07" * 8 + plain[-64:])
    assert request.deadline is not None
    assert reads(request) == reads(Request(plain))
    with pytest.raises(epochal.Malformed):
        Request(plain[:-64] + b"\x07" * 20 + plain[-64:])
