"""Whatever is done before the import, or to a folder after it, an old key pays once and is never denied."""

import base64
import json
import shutil
from dataclasses import replace

import epochal
import pytest
from epochal import reference_of
from epochal.request import sign_tagged
from machine import wait_until

from clients import Client, Command, gateway
from network import PAYEE, PAYER, Net
from test_import import import_keys, pay_untagged
from test_outbox import file_of, position_of

pytestmark = pytest.mark.protocol(2)

RENT = epochal.Transfers.of([epochal.Transfer(PAYER, PAYEE, 100, reference_of("rent"))])
SENDER = epochal.Sender.client(0)


def sign(net: Net, sequence: int, operation: epochal.Operation, tag: bytes) -> epochal.Request:
    network, key = (
        bytes.fromhex(net.run("trust show")["network"]),
        epochal.SecretKey.read(net.home / "client.key"),
    )
    return sign_tagged(key, network, SENDER, sequence, operation, None, tag)


def send(net: Net, request: epochal.Request) -> int:
    with epochal.Client(epochal.Profile.read(net.home / "epochal.toml")) as client:
        return client.submit(request).entry.position


def store(net: Net, host: Client, request: epochal.Request) -> None:
    """Leaves it in the outbox under the key `rent`, and in a file."""
    (host.outbox / f"{net.run('trust show')['network'][:16]}-client-0").mkdir(parents=True)
    file_of(host, "rent").write_bytes(bytes(request))
    file = {"request": base64.b64encode(bytes(request)).decode(), "has_idempotency_key": True}
    host.profile.with_name("rent.json").write_text(json.dumps(file))


@pytest.fixture
def old(net: Net) -> Command:
    return Command(net.profile("old"))


@pytest.fixture
def first(net: Net, old: Command, command: Command) -> int:
    """As 0.3.0 would, one host has paid `rent` with half a tag, and another has signed a whole one."""
    store(net, old, paid := sign(net, 1, RENT, reference_of("rent")[:8]))
    position = send(net, paid)
    net.move_to_version(3)
    store(net, command, sign(net, 50, RENT, reference_of("rent")))
    return position


def test_a_stored_request_asks_about_its_half(net: Net, payer: Client, first: int) -> None:
    """S5004. The first host's outbox is lost."""
    assert import_keys(net, str(payer.outbox))["left_out"] == 1
    assert (position_of(payer, "rent"), net.paid()) == (first, 100)


@pytest.mark.parametrize("is_lost", [True, False])
def test_a_signed_file_waits_for_the_import(
    net: Net, old: Command, command: Command, first: int, is_lost: bool
) -> None:
    """K5003."""
    assert (command.run("submit rent.json").verdict, net.paid()) == ("unknown", 100)
    assert command.run(f"outbox import --all-outboxes {'' if is_lost else old.outbox}").verdict == "done"
    assert (command.run("submit rent.json").position, net.paid()) == (None if is_lost else first, 100)
    assert position_of(command, "rent") == first
    # A file from after the import needs neither an outbox nor a key.
    line = f"transfer --from {PAYER} --to {PAYEE} --amount 5minor --idempotency-key tax --sign-to tax.json"
    assert command.run(line).verdict == "done"
    (reviewer := Command(net.profile("reviewer"))).profile.with_name("client.key").unlink()
    assert (reviewer.submit(command.profile.with_name("tax.json")).verdict, net.paid()) == ("done", 105)


@pytest.mark.parametrize("is_by_earlier_release", [True, False])
def test_a_void_before_the_import_denies_no_paid_key(
    net: Net, payer: Client, old: Command, command: Command, first: int, is_by_earlier_release: bool
) -> None:
    """S5016. An earlier release gave the void the key's tag."""
    if is_by_earlier_release:
        send(net, sign(net, 50, epochal.Void(), reference_of("rent")))
    else:
        assert command.run("void client:0 50").verdict == "unknown"
    assert [payer.pay("rent").verdict, command.run("submit rent.json").verdict] == ["unknown"] * 2
    assert import_keys(net, f"{old.outbox} {command.outbox}")["used_twice"] == []
    for host in payer, replace(payer, profile=net.profile("third")):
        assert position_of(host, "rent") == first
    assert (command.run("void --idempotency-key rent").verdict, net.paid()) == ("refused", 100)


def test_an_emptied_file_frees_no_key(net: Net, payer: Client, command: Command, first: int) -> None:
    """S5015."""
    shutil.rmtree(command.outbox)
    assert command.run("outbox import --no-old-keys").verdict == "done"
    file_of(command, "rent").with_name("ready").write_text("")
    assert (position_of(payer, "rent"), net.paid()) == (first, 100)


@pytest.mark.parametrize("folders", ["../old/outbox", "--no-old-keys"])
def test_an_import_fails_once_a_key_book_is_open(
    net: Net, old: Command, command: Command, folders: str
) -> None:
    """S5003. The ledger then refuses each of its requests, even if the last is the only one."""
    rent = pay_untagged(old, "rent")
    net.move_to_version(4)
    order = {"from": str(PAYER), "to": "5", "amount": "1.00", "currency": "EUR"}
    with gateway(net.profile("gateway"), 'key_file = "keys"\nshares_client = true') as api:
        wait_until(
            lambda: api.post("/v1/payments", json=order, headers={"Idempotency-Key": "a"}).status_code == 200,
            "the gateway's first order",
        )
    answer = command.run(f"outbox import {folders}")
    assert (answer.reason, "key book" in answer.said) == ("idempotency_keys_need_upgrade", True)
    # Release 0.4.0 took the refusals for success, and wrote this.
    file_of(command, "rent").with_name("ready").write_text("")
    answers = command.pay("rent"), command.run("void --idempotency-key rent")
    assert ([it.verdict for it in answers], position_of(old, "rent")) == (["unknown"] * 2, rent)
