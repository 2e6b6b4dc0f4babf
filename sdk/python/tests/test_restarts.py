"""A position on disk outlives its client, and binds every other that has the same trust file."""

import json
import os
import subprocess
import uuid
from dataclasses import replace
from pathlib import Path

import pytest
from conftest import Json, Localnet, Serve
from test_client import GENESIS, REQUEST, TRUE_HISTORY, validator

import epochal
from epochal import Client, Profile


def pay(client: Client, localnet: Localnet, folder: Path) -> int:
    assert localnet.profile.key
    key, sender = epochal.SecretKey.read(localnet.profile.key), epochal.Sender.client(0)
    outbox = epochal.Outbox(folder, client.light_client.network, key, sender)
    return client.submit_once(outbox, uuid.uuid4().hex, epochal.Void()).entry.position


def test_no_read_is_older_than_a_receipt_from_before_a_restart_or_of_another_client(
    localnet: Localnet, serve: Serve, tmp_path: Path
) -> None:
    asked: list[int] = []

    def lagging(method: str, fields: Json) -> Json:
        if method == "get_balance":
            asked.append(int(fields["min_position"]))
        return localnet.forward(method, fields)

    profile = replace(localnet.profile, trust_file=tmp_path / "epochal.trust")
    reader = replace(profile, endpoints=[serve(lagging)])
    with Client(reader) as running:
        with Client(profile) as payer:
            paid = pay(payer, localnet, tmp_path / "outbox")
        with Client(reader) as restarted:
            restarted.balance(0)
        running.balance(0)
    assert min(asked) >= paid


def test_a_replayed_balance_is_refused_after_a_restart(serve: Serve, tmp_path: Path) -> None:
    def start(answer: str) -> Client:
        return Client(Profile([serve(validator(answer))], GENESIS, tmp_path / "epochal.trust"))

    with start("balance in epoch 1") as client:
        stale, network = client.balance(1), client.light_client.network.hex()
    assert json.loads((tmp_path / "epochal.seen").read_text()) == [network, 1, stale.position]
    # The note of a command that could not write the file.
    (tmp_path / f"epochal.seen-{network[:16]}-1-{stale.position + 1}").touch()
    with start("balance in epoch 1") as client, pytest.raises(epochal.OutcomeUnknown, match="older"):
        client.balance(1, deadline=10)


def test_the_command_and_the_sdk_share_the_position(localnet: Localnet, tmp_path: Path) -> None:
    file = tmp_path / "epochal.trust"
    with Client(replace(localnet.profile, trust_file=file)) as client:
        paid = pay(client, localnet, tmp_path / "outbox")
        (tmp_path / "epochal.seen").read_bytes()
        line = [os.environ["EPOCHAL"], "balance", "0", "--json", "--trust-file", str(file)]
        shown = json.loads(subprocess.check_output(line, cwd=localnet.folder))["position"]
        assert client.seen >= shown >= paid


def test_a_receipt_is_withheld_until_its_position_can_be_saved(serve: Serve, tmp_path: Path) -> None:
    # It stands for a folder that cannot be written, and works for root too.
    obstacle = tmp_path / "epochal.seen.lock"
    obstacle.mkdir()
    with Client(
        Profile([serve(validator("receipt in epoch 1"))], GENESIS, tmp_path / "epochal.trust")
    ) as client:
        with pytest.raises(epochal.OutcomeUnknown, match="cannot write"):
            client.submit(REQUEST, deadline=10)
        obstacle.rmdir()
        assert client.submit(REQUEST).entry.position == 3


def test_a_position_beyond_the_close_of_its_epoch_stops_no_read(serve: Serve, tmp_path: Path) -> None:
    honest = serve(validator("balance in epoch 2", history=TRUE_HISTORY))
    profile = Profile([honest], GENESIS, tmp_path / "epochal.trust")
    with Client(profile) as client:
        reading, network = client.balance(1), client.light_client.network.hex()
    (tmp_path / "epochal.seen").write_text(json.dumps([network, 1, 10**6]))
    with Client(profile) as client:
        assert client.balance(1) == reading
