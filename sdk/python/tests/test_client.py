"""The client against validators that answer from the vectors, and so with retired and rival keys."""

import base64
import threading
import time
from dataclasses import replace
from pathlib import Path
from typing import Any

import pytest
from conftest import Behaviour, Json, Serve
from vectors import VECTORS, blob

import epochal
from epochal import Client, Profile, Receipt, decode
from epochal.certificates import LedgerHead, Qc

GENESIS = VECTORS["scenarios"]["true answers"]["digest"]
FIRST = VECTORS["scenarios"]["a pinned checkpoint overrules a fork"]["digest"]
TRUE_HISTORY = ("checkpoint 0", "checkpoint 1")
RIVAL_HISTORY = ("checkpoint 0", "checkpoint 1 of a rival", "checkpoint 2 of a rival")
REQUEST = decode(Receipt, blob("receipt in epoch 1")).entry.request or pytest.fail("it has no request")
DEAD = "http://127.0.0.1:1"


def text(name: str) -> str:
    return base64.b64encode(blob(name)).decode()


def validator(*answers: Any, history: tuple[str, ...] = ("checkpoint 0",)) -> Behaviour:
    """Gives these answers in turn, and then the last again. A string is the name of a blob."""
    queue = list(answers)

    def behave(method: str, fields: Json) -> Any:
        if method == "get_checkpoints":
            page = history[int(fields["from_epoch"]) :][:2]
            return {
                "epoch": str(len(history)),
                "caught_up": True,
                "checkpoints": [text(name) for name in page],
            }
        answer = queue.pop(0) if len(queue) > 1 else queue[0]
        if not isinstance(answer, str):
            return answer
        leaves = [text(name) for name in sorted(VECTORS["blobs"]) if name.endswith(f" with {answer}")]
        return {**dict.fromkeys(["receipt", "proof", "page"], text(answer)), "freeze_proof": leaves}

    return behave


def problem(code: str, position: int = 0) -> Json:
    return {"position": str(position), "problem": {"code": code, "message": code, "retry_after_ms": 10}}


@pytest.mark.parametrize(
    "lie",
    [
        "receipt with another outcome",
        "receipt signed by just two thirds",
        "receipt cut short",
        "receipt in epoch 2",
        problem("BAD_SIGNATURE"),
        {"receipt": "not base64!"},
        {"receipt": 7},
        {"problem": {"retry_after_ms": "9" * 5000}},
        b"[" * 100_000,
        b"\xff",
    ],
    ids=lambda lie: repr(lie)[:40],
)
def test_a_byzantine_validator_is_passed_over(serve: Serve, lie: Any) -> None:
    endpoints = [DEAD, serve(validator(lie)), serve(validator("receipt in epoch 1"))]
    with Client(Profile(endpoints, GENESIS)) as client:
        assert client.submit(REQUEST) == decode(Receipt, blob("receipt in epoch 1"))


def test_one_of_two_endpoints_is_not_believed_alone_and_two_of_three_are(serve: Serve) -> None:
    """The first gives exactly what a holder of retired keys would while an honest second was down."""
    first, third = (serve(validator("receipt in epoch 1")) for _ in range(2))
    with (
        Client(Profile([first, DEAD], GENESIS)) as client,
        pytest.raises(epochal.OutcomeUnknown, match=f"too few of the endpoints|{DEAD}: cannot be reached"),
    ):
        client.submit(REQUEST, deadline=5)
    with Client(Profile([first, DEAD, third], GENESIS)) as client:
        client.submit(REQUEST, deadline=5)


@pytest.mark.xfail(strict=True, raises=epochal.OutcomeUnknown, reason="known bug K215")
def test_one_of_two_endpoints_cannot_stop_a_client(serve: Serve) -> None:
    with Client(Profile([serve(validator("receipt in epoch 1")), DEAD], GENESIS)) as client:
        client.submit(REQUEST, deadline=5)


def test_a_deadline_gives_unknown_and_the_reason(serve: Serve) -> None:
    with Client(Profile([serve(validator("receipt with another outcome"))], GENESIS)) as client:
        with pytest.raises(epochal.OutcomeUnknown, match="safe to resend.*certified root"):
            client.submit(REQUEST, deadline=10)
        # The head above the forged receipt is a true one, and the first of its epoch.
        assert client.seen == 11


def test_a_silent_validator_is_not_waited_for(serve: Serve) -> None:
    release, honest = threading.Event(), validator("receipt in epoch 1")
    silent = serve(lambda method, fields: release.wait() if method == "submit" else honest(method, fields))
    try:
        with Client(Profile([silent, serve(honest)], GENESIS)) as client:
            assert client.submit(REQUEST, deadline=10).entry.position == 3
    finally:
        release.set()


def test_a_busy_validator_is_asked_again(serve: Serve) -> None:
    busy = validator(problem("BUSY"), problem("NO_QUORUM"), "receipt in epoch 1")
    with Client(Profile([serve(busy)], GENESIS)) as client:
        assert client.submit(REQUEST).entry.position == 3


def test_it_takes_several_validators_that_are_not_behind_to_decline(serve: Serve) -> None:
    with Client(Profile([serve(validator(problem("WRONG_KEY", 5))) for _ in range(4)], GENESIS)) as client:
        with pytest.raises(epochal.Declined) as declined:
            client.submit(REQUEST)
        assert declined.value.code == "WRONG_KEY"
        client.seen = 6
        with pytest.raises(epochal.OutcomeUnknown):
            client.submit(REQUEST, deadline=0.5)


def test_one_validator_that_declines_while_the_others_are_down_leaves_the_outcome_unknown(
    serve: Serve,
) -> None:
    profile = Profile([serve(validator(problem("WRONG_KEY"))), DEAD], GENESIS)
    with Client(profile) as client, pytest.raises(epochal.OutcomeUnknown):
        client.submit(REQUEST, deadline=1)


@pytest.mark.parametrize(
    "lie", ["window with false floors", "window that is withheld", {"floor": 0, "next": 0}, {"next": 500_000}]
)
def test_a_false_window_is_passed_over(serve: Serve, lie: Any) -> None:
    history = (*TRUE_HISTORY, "checkpoint 2", "checkpoint 3")
    liar, honest = (serve(validator(answer, history=history)) for answer in (lie, "window of client:0"))
    with Client(Profile([liar, honest], VECTORS["scenarios"]["windows"]["digest"])) as client:
        assert client.sequences(REQUEST.sender) == epochal.Sequences(140, 144)


def test_an_outcome_is_true_only_if_nothing_was_refused() -> None:
    why = epochal.Refusal.INSUFFICIENT_FUNDS
    assert all([epochal.Done(), epochal.Created(0), epochal.Approvals(1)])
    partly = epochal.PartlyRefused((epochal.entry.RefusedAt(0, why),))
    assert not any([epochal.Refused(why), epochal.BatchRefused(0, why), partly])


def test_a_true_receipt_counts_only_for_its_own_request(serve: Serve) -> None:
    with Client(Profile([serve(validator("receipt in epoch 1"))], GENESIS)) as client:
        signer = epochal.Signer(client.light_client.network, epochal.SecretKey(bytes(32)), REQUEST.sender, 0)
        with pytest.raises(epochal.SequenceTaken):
            client.submit(signer.void(REQUEST.sequence))
        with pytest.raises(epochal.OutcomeUnknown, match="another sequence"):
            client.submit(signer.void(REQUEST.sequence + 1), deadline=10)


def test_a_true_answer_to_another_question_is_no_answer(serve: Serve) -> None:
    with Client(Profile([serve(validator("balance in epoch 1"))], GENESIS)) as client:
        client.seen = client.balance(1).position + 1
        with pytest.raises(epochal.OutcomeUnknown, match="older"):
            client.balance(1, deadline=10)
    with Client(Profile([serve(validator("page in epoch 1"))], GENESIS)) as client:
        assert [entry.position for entry in client.log(2, limit=3)] == [2, 3, 4]
        with pytest.raises(epochal.OutcomeUnknown, match="elsewhere"):
            client.log(1, deadline=10)


def test_retired_keys_prove_nothing_once_anyone_shows_the_close(serve: Serve) -> None:
    honest = validator("receipt in epoch 2", history=TRUE_HISTORY)

    def slower(method: str, fields: Json) -> Any:
        time.sleep(0.05)
        return honest(method, fields)

    with Client(Profile([serve(validator("receipt in epoch 1")), serve(slower)], GENESIS)) as client:
        assert client.submit(REQUEST) == decode(Receipt, blob("receipt in epoch 2"))


@pytest.mark.parametrize("order", [1, -1], ids=["rival first", "honest first"])
def test_a_fork_stops_the_client_until_it_is_given_a_later_digest(
    serve: Serve, tmp_path: Path, order: int
) -> None:
    rival = serve(validator("receipt in epoch 2", history=RIVAL_HISTORY))
    endpoints = [rival, serve(validator("receipt in epoch 2", history=TRUE_HISTORY))][::order]
    profile = Profile(endpoints, GENESIS, tmp_path / "trust")
    with Client(profile) as client, pytest.raises(epochal.Conflict):
        client.submit(REQUEST)
    with pytest.raises(epochal.Conflict):
        Client(profile)
    third = serve(validator("receipt in epoch 2", history=TRUE_HISTORY))
    with Client(Profile([*endpoints, third], FIRST)) as client:
        assert client.submit(REQUEST).entry.position == 3


def test_a_longer_rival_history_is_exposed_by_a_validator_that_seems_behind(
    serve: Serve, tmp_path: Path
) -> None:
    light_client = epochal.LightClient(decode(epochal.CertifiedCheckpoint, blob("checkpoint 0")).checkpoint)
    for name in RIVAL_HISTORY:
        light_client.update(decode(epochal.CertifiedCheckpoint, blob(name)))
    light_client.save(tmp_path / "trust")
    profile = Profile(
        [serve(validator("receipt in epoch 2", history=TRUE_HISTORY))], trust_file=tmp_path / "trust"
    )
    with Client(profile) as client, pytest.raises(epochal.Conflict):
        client.submit(REQUEST)


def test_an_unknown_digest_is_no_start(serve: Serve) -> None:
    with pytest.raises(epochal.Declined, match="no endpoint gave a checkpoint with the digest"):
        Client(Profile([serve(validator(None))], "00" * 32))


def test_signatures_that_were_never_checked_are_not_passed_on(serve: Serve) -> None:
    true, qc = (decode(Receipt, blob(name)) for name in ("receipt under checkpoint 1", "receipt in epoch 1"))
    assert isinstance(qc.commit_proof, Qc) and (commit := qc.commit_proof.vote_data.commits)
    assert isinstance(true.commit_proof, LedgerHead) and true.entry.request
    vote = replace(qc.commit_proof.vote_data, commits=replace(commit, ledger_head=true.commit_proof))
    forged = replace(true, commit_proof=replace(qc.commit_proof, vote_data=vote))
    answer = {"receipt": base64.b64encode(epochal.encode(forged)).decode()}
    with Client(Profile([serve(validator(answer, history=TRUE_HISTORY))], GENESIS)) as client:
        assert client.submit(true.entry.request) == true


def test_a_page_with_many_certificates_does_not_outlast_the_deadline(serve: Serve) -> None:
    names = 1500 * ["receipt in epoch 1", "receipt signed by the least quorum"]
    postings = len(names).to_bytes(4, "little") + b"".join(blob(name) + bytes(16) for name in names)
    liar = serve(validator({"postings": base64.b64encode(postings).decode()}))
    with Client(Profile([liar], GENESIS)) as client, pytest.raises(epochal.OutcomeUnknown):
        began = time.monotonic()
        client.statement(1, deadline=2)
    assert time.monotonic() - began < 3


def test_only_a_submission_that_is_declined_warns_against_signing_again(serve: Serve) -> None:
    with Client(Profile([serve(validator(problem("MALFORMED")))], GENESIS)) as client:
        with pytest.raises(epochal.Declined, match="do not sign"):
            client.submit(REQUEST)
        with pytest.raises(epochal.Declined, match=r"^MALFORMED \(said 1 validator\(s\)\)$"):
            client.feed(0)


def test_a_minority_of_many_endpoints_cannot_decline_a_call(serve: Serve) -> None:
    answers = 4 * [problem("MALFORMED")] + 5 * ["receipt in epoch 1"]
    with Client(Profile([serve(validator(answer)) for answer in answers], GENESIS)) as client:
        assert client.submit(REQUEST).entry.position == 3
