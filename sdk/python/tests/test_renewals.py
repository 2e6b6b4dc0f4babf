"""A renewal of a trust file fences off every program that uses it, until the program's trust matches."""

import json
import os
import subprocess
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path
from typing import Any

import pytest
from conftest import Json, Localnet, Serve, wait_until
from test_client import GENESIS, REQUEST, TRUE_HISTORY, validator
from test_restarts import pay
from test_shared_trust import checkpoint

import epochal
from epochal import Client, LightClient, Profile


def pinned(name: str) -> LightClient:
    return LightClient(checkpoint(name).checkpoint)


def kept(folder: Path) -> list[Path]:
    """The files of trust and of the position. What endpoints say of themselves is no part of either."""
    return [each for each in folder.glob("epochal.*") if ".owners-" not in each.name]


def record_beside(file: Path) -> Path:
    return file.with_name(f"{file.name}.renewal")


@pytest.mark.parametrize(
    ("held", "renewed"),
    [
        # Only one of the two histories has receipts, so here the renewal is to the other.
        ("checkpoint 0", "checkpoint 2 of a rival"),
        ("checkpoint 1", "checkpoint 1 of a rival"),
        # It has dropped its checkpoint of the renewal's epoch.
        ("checkpoint 1", "checkpoint 0"),
    ],
)
def test_every_call_of_a_misled_client_fails_and_changes_no_file(
    serve: Serve, tmp_path: Path, held: str, renewed: str
) -> None:
    file, sender = tmp_path / "epochal.trust", epochal.Sender.client(0)
    pinned(held).save(file)
    forger = serve(validator("receipt in epoch 2", history=TRUE_HISTORY))
    with Client(Profile([forger], trust_file=file)) as misled:
        if held != "checkpoint 0":
            misled.submit(REQUEST)
        pinned(renewed).save(file)
        outbox = epochal.Outbox(
            tmp_path / "o", misled.light_client.network, epochal.SecretKey(bytes(32)), sender
        )
        before = {each: each.read_bytes() for each in kept(tmp_path)}
        calls: list[Callable[[], object]] = [
            lambda: misled.submit(REQUEST),
            lambda: misled.submit_once(outbox, "a", epochal.Void()),
            lambda: misled.receipt(REQUEST.sender, REQUEST.sequence),
            lambda: misled.balance(1),
            lambda: misled.balances([1]),
            lambda: misled.sequences(sender),
            lambda: misled.member_of(0),
            lambda: misled.directory(),
            lambda: misled.currencies(),
            lambda: misled.business_days(),
            lambda: misled.accounts(0),
            lambda: misled.limits(1),
            lambda: misled.queued(1),
            lambda: misled.request_of(epochal.PaymentId(1)),
            lambda: misled.payment_proof(epochal.PaymentId(1)),
            lambda: misled.log(1),
            lambda: misled.statement(1),
            lambda: misled.proved_statement(1),
            lambda: misled.feed(0),
            lambda: next(misled.follow(1)),
        ]
        for call in calls:
            with pytest.raises(epochal.Renewed):
                call()
    assert {each: each.read_bytes() for each in kept(tmp_path)} == before


def test_a_forged_receipt_that_was_on_its_way_is_withheld(serve: Serve, tmp_path: Path) -> None:
    file, forge = tmp_path / "epochal.trust", validator("receipt in epoch 2", history=TRUE_HISTORY)
    pinned("checkpoint 1").save(file)
    submissions: list[Json] = []

    def forger(method: str, fields: Json) -> Any:
        submissions.extend([fields] * (method == "submit"))
        if method == "submit" and len(submissions) == 2:
            pinned("checkpoint 1 of a rival").save(file)
        return forge(method, fields)

    with Client(Profile([serve(forger)], trust_file=file)) as misled:
        misled.submit(REQUEST)
        with pytest.raises(epochal.Renewed):
            misled.submit(REQUEST)


def test_an_answer_of_retired_keys_is_withheld_even_if_trust_catches_up_before_it_is_returned(
    serve: Serve, tmp_path: Path
) -> None:
    file, pipe = tmp_path / "epochal.trust", tmp_path / "epochal.seen.lock"
    # The receipt is verified, and then waits at this pipe for its position to be saved.
    os.mkfifo(pipe)
    profile = Profile([serve(validator("receipt in epoch 1"))], GENESIS, file)
    with Client(profile) as client, ThreadPoolExecutor() as pool:
        paying = pool.submit(client.submit, REQUEST)
        wait_until(lambda: client.seen > 0, "the receipt")
        pinned("checkpoint 1").save(file)
        client.light_client.update(checkpoint("checkpoint 1"))
        with pipe.open("r+b", buffering=0), pytest.raises(epochal.OutcomeUnknown, match="renewed during"):
            paying.result()


def test_a_client_that_is_only_behind_catches_up_and_a_restart_needs_no_match(
    serve: Serve, tmp_path: Path
) -> None:
    file, honest = tmp_path / "epochal.trust", serve(validator("receipt in epoch 2", history=TRUE_HISTORY))
    with Client(Profile([honest], GENESIS, file)) as behind:
        pinned("checkpoint 1").save(file)
        behind.submit(REQUEST)
    pinned("checkpoint 0").save(other := tmp_path / "other")
    record_beside(other).replace(record_beside(file))
    with Client(Profile([honest], GENESIS, file)) as restarted:
        restarted.submit(REQUEST)


def test_the_command_renews_for_an_honest_client_and_is_fenced_off_itself(
    localnet: Localnet, tmp_path: Path
) -> None:
    file = tmp_path / "epochal.trust"
    command, options = [os.environ["EPOCHAL"], "--json"], ["--trust-file", str(file)]
    with Client(replace(localnet.profile, trust_file=file)) as client:
        paid = pay(client, localnet, tmp_path / "outbox")
        epoch = client.balance(0).epoch
        wait_until(lambda: int(localnet.forward("get_status", {})["epoch"]) > epoch, "a close")
        renew = [*command, "trust", "renew", str(localnet.profile.digest), *options]
        shown = json.loads(subprocess.check_output(renew, cwd=localnet.folder))
        renewal = record_beside(file).read_text()
        assert renewal.split()[-2:] == [str(shown["epoch"]), shown["digest"]]
        assert client.balance(0).position >= paid

    follow = [*command, "log", "--follow", *options]
    with subprocess.Popen(
        follow, cwd=localnet.folder, stdout=subprocess.PIPE, stderr=subprocess.STDOUT
    ) as log:
        try:
            assert log.stdout and log.stdout.readline()
            (tmp_path / "draft").write_text(renewal.replace(shown["digest"], "0" * 64))
            (tmp_path / "draft").replace(record_beside(file))
            assert b"trust_renewed" in log.communicate(timeout=60)[0]
        finally:
            log.kill()


def test_a_position_file_that_the_first_release_renewed_still_counts(serve: Serve, tmp_path: Path) -> None:
    with Client(Profile([serve(validator(None))], GENESIS, tmp_path / "epochal.trust")) as client:
        (tmp_path / "epochal.seen").write_text(
            json.dumps([client.light_client.network.hex(), 1, 7, 0, GENESIS])
        )
        assert client.seen == 7


@pytest.mark.parametrize(("used", "renewed"), [("link", "real"), ("real", "link")])
def test_a_link_to_the_trust_file_hides_neither_a_renewal_nor_a_position(
    serve: Serve, tmp_path: Path, used: str, renewed: str
) -> None:
    link, real = tmp_path / "link.trust", tmp_path / "real.trust"
    link.symlink_to(real.name)
    forger = serve(validator("receipt in epoch 2", history=TRUE_HISTORY))
    pinned("checkpoint 1").save(real)
    with Client(Profile([forger], trust_file=tmp_path / f"{used}.trust")) as misled:
        misled.submit(REQUEST)
        pinned("checkpoint 1 of a rival").save(tmp_path / f"{renewed}.trust")
        with pytest.raises(epochal.Renewed):
            misled.submit(REQUEST)
    assert link.is_symlink() and list(tmp_path.glob("link.*")) == [link]

    for left in (tmp_path / "link.seen", tmp_path / "link.seen-0123456789abcdef-1-7"):
        left.touch()
        with pytest.raises(OSError, match=f"move {left} "):
            Client(Profile([forger], trust_file=link))
        left.unlink()
    real.unlink()
    with pytest.raises(OSError, match="cannot follow the link"):
        Client(Profile([forger], GENESIS, link))
