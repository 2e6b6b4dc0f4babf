"""A renewal of a trust file fences off every program that uses it, until the program's trust matches."""

import inspect
import json
import os
import subprocess
import time
from collections.abc import Callable
from dataclasses import replace
from pathlib import Path
from typing import Any

import pytest
from conftest import Json, Localnet, Serve
from test_client import GENESIS, REQUEST, TRUE_HISTORY, validator
from test_restarts import pay
from test_shared_trust import checkpoint
from vectors import FILES

import epochal
from epochal import Client, LightClient, Profile
from epochal.fence import Renewal, record_beside


def pinned(name: str) -> LightClient:
    return LightClient(checkpoint(name).checkpoint)


@pytest.mark.parametrize("case", FILES["renewals"], ids=lambda case: case["name"])
def test_a_record_is_read_as_in_the_other_sdks(case: Json) -> None:
    if case["fields"] is None:
        with pytest.raises(ValueError, match="damaged"):
            Renewal.parse(case["text"].encode())
    else:
        renewal = Renewal.parse(case["text"].encode())
        assert (list(renewal), bytes(renewal).decode()) == (case["fields"], case["text"])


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
        before = {each: each.read_bytes() for each in tmp_path.glob("epochal.*")}
        calls: list[Callable[[], object]] = [
            lambda: misled.submit(REQUEST),
            lambda: misled.submit_once(outbox, "a", epochal.Void()),
            lambda: misled.receipt(REQUEST.sender, REQUEST.sequence),
            lambda: misled.balance(1),
            lambda: misled.feed(0),
            lambda: next(misled.follow(1)),
        ]
        for call in calls:
            with pytest.raises(epochal.Renewed):
                call()
    assert {each: each.read_bytes() for each in tmp_path.glob("epochal.*")} == before


def test_every_call_passes_the_fence_unless_it_proves_nothing_or_ends_in_one_that_does() -> None:
    calls = inspect.getmembers(epochal.AsyncClient, inspect.iscoroutinefunction)
    unfenced = {name for name, call in calls if not name.startswith("_") and not hasattr(call, "__wrapped__")}
    assert unfenced == {"close", "connect", "status", "submit_once"}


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
    file = tmp_path / "epochal.trust"
    with Client(Profile([serve(validator("receipt in epoch 1"))], GENESIS, file)) as client:
        client.submit(REQUEST)
        verify = client.light_client.verify_commit

        def verify_and_be_renewed(*arguments: Any) -> Any:
            head = verify(*arguments)
            pinned("checkpoint 1").save(file)
            client.light_client.update(checkpoint("checkpoint 1"))
            return head

        client.light_client.verify_commit = verify_and_be_renewed  # type: ignore[method-assign,assignment]
        with pytest.raises(epochal.OutcomeUnknown, match="renewed during"):
            client.submit(REQUEST)


def test_a_client_that_is_only_behind_catches_up_and_a_restart_needs_no_match(
    serve: Serve, tmp_path: Path
) -> None:
    file, honest = tmp_path / "epochal.trust", serve(validator("receipt in epoch 2", history=TRUE_HISTORY))
    with Client(Profile([honest], GENESIS, file)) as behind:
        pinned("checkpoint 1").save(file)
        behind.submit(REQUEST)
    record_beside(file).write_bytes(bytes(Renewal.to(pinned("checkpoint 0"))))
    with Client(Profile([honest], GENESIS, file)) as restarted:
        restarted.submit(REQUEST)


def test_the_command_renews_for_an_honest_client_and_is_fenced_off_itself(
    localnet: Localnet, tmp_path: Path
) -> None:
    file = tmp_path / "epochal.trust"
    command, options = [os.environ["EPOCHAL"], "--json"], ["--trust-file", str(file)]
    with Client(replace(localnet.profile, trust_file=file)) as client:
        paid = pay(client, localnet, tmp_path / "outbox")
        time.sleep(3)  # An epoch closes, which the idle client does not hear of.
        renew = [*command, "trust", "renew", str(localnet.profile.digest), *options]
        shown = json.loads(subprocess.check_output(renew, cwd=localnet.folder))
        renewal = Renewal.parse(record_beside(file).read_bytes())
        assert (renewal.epoch, renewal.digest) == (shown["epoch"], shown["digest"])
        assert client.balance(0).position >= paid

    follow = [*command, "log", "--follow", *options]
    with subprocess.Popen(
        follow, cwd=localnet.folder, stdout=subprocess.PIPE, stderr=subprocess.STDOUT
    ) as log:
        try:
            assert log.stdout and log.stdout.readline()
            (tmp_path / "draft").write_bytes(bytes(renewal._replace(digest="0" * 64)))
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
