"""The Rust client inside the package: its messages, its panics, its threads and external keys."""

import asyncio
import copy
import gc
import json
import logging
import os
import pickle
import socket
import subprocess
import sys
import threading
from dataclasses import replace
from pathlib import Path

import pytest
from conftest import Localnet, Serve, wait_until
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from test_client import GENESIS, REQUEST, TRUE_HISTORY, validator
from test_renewals import pinned
from vectors import blob

import epochal
from epochal import (
    AsyncClient,
    Client,
    OutcomeUnknown,
    Profile,
    Receipt,
    Sender,
    Transfer,
    Transfers,
    messages,
)
from epochal.request import sign_tagged


def test_each_message_has_the_number_that_the_rust_client_gives_it() -> None:
    published = json.loads((Path(__file__).parents[2] / "messages.json").read_text())
    for name in published.keys() - {"Out"}:
        numbers = {
            variant.lower(): bytes.fromhex(example[:2]) for variant, example in published[name].items()
        }
        for member in getattr(messages, name):
            assert numbers[member.name.replace("_", "").lower()] == member, member


def silent_profile(server: socket.socket, folder: Path) -> Profile:
    pinned("checkpoint 0").save(folder / "trust")
    return Profile([f"http://127.0.0.1:{server.getsockname()[1]}"], trust_file=folder / "trust")


@pytest.mark.parametrize(("end", "words"), [("panic", "has a bug"), ("close", "was closed")])
def test_a_panic_or_a_close_leaves_every_call_unknown_and_the_program_alive(
    serve: Serve, tmp_path: Path, end: str, words: str
) -> None:
    async def scene(profile: Profile) -> None:
        client = await AsyncClient.connect(profile)
        calls = asyncio.gather(client.submit(REQUEST, 600), anext(client.follow(1)), return_exceptions=True)
        await asyncio.sleep(0.1)
        if end == "panic":
            with pytest.raises(OutcomeUnknown):
                await client._call(messages.Call.PANIC, 600)
        else:
            await client.close()
        assert [(type(each), words in str(each)) for each in await calls] == [(OutcomeUnknown, True)] * 2
        with pytest.raises(OutcomeUnknown, match=words):
            await client.balance(0)
        await client.close()

    with socket.create_server(("127.0.0.1", 0)) as silent:
        asyncio.run(asyncio.wait_for(scene(silent_profile(silent, tmp_path)), 60))
    with Client(Profile([serve(validator("receipt in epoch 1"))], GENESIS)) as again:
        assert again.submit(REQUEST).entry.position == 3


def test_a_call_that_is_cancelled_is_no_longer_sent(serve: Serve) -> None:
    asked, busy = list[str](), validator({"problem": {"code": "NOT_YET"}})

    async def scene() -> None:
        url = serve(lambda method, fields: (asked.append(method), busy(method, fields))[1])  # type: ignore[func-returns-value]
        async with await AsyncClient.connect(Profile([url], GENESIS)) as client:
            call = asyncio.create_task(client.submit(REQUEST, 600))
            while asked.count("submit") < 2:
                await asyncio.sleep(0.01)
            call.cancel()
            await asyncio.sleep(1)
            before = asked.count("submit")
            await asyncio.sleep(3)
            assert (call.cancelled(), asked.count("submit")) == (True, before)

    asyncio.run(scene())


def test_clients_that_are_closed_or_abandoned_leave_no_thread_or_descriptor(tmp_path: Path) -> None:
    def cores() -> int:
        return sum(name.read_text() == "epochal-core\n" for name in Path("/proc/self/task").glob("*/comm"))

    async def scene(profile: Profile) -> None:
        gc.collect()
        before = cores(), len(os.listdir("/proc/self/fd"))
        for nth in range(40):
            client = await AsyncClient.connect(profile)
            with pytest.raises(OutcomeUnknown):
                await client.balance(0, 0.01)
            if nth % 2:
                await client.close()
        del client
        async with asyncio.timeout(60):
            while cores() > before[0] or len(os.listdir("/proc/self/fd")) > before[1]:
                gc.collect()
                await asyncio.sleep(0.1)

    with socket.create_server(("127.0.0.1", 0)) as silent:
        asyncio.run(scene(silent_profile(silent, tmp_path)))


def test_a_client_goes_on_in_a_later_event_loop(serve: Serve) -> None:
    client = asyncio.run(AsyncClient.connect(Profile([serve(validator("receipt in epoch 1"))], GENESIS)))
    assert asyncio.run(client.submit(REQUEST)).entry.position == 3
    asyncio.run(client.close())


def test_receipts_keys_and_requests_are_values(serve: Serve) -> None:
    true = epochal.decode(Receipt, blob("receipt in epoch 1"))
    with Client(Profile([serve(validator("receipt in epoch 1"))], GENESIS)) as client:
        for copied in copy.copy, copy.deepcopy, replace, lambda it: pickle.loads(pickle.dumps(it)):
            assert copied(client.submit(REQUEST)) == true
        assert {client.submit(REQUEST), true} == {true}
    key = epochal.SecretKey(bytes(32))
    assert pickle.loads(pickle.dumps(key)).public == key.public


def test_a_lone_transfer_is_packed_as_any_other_operation_is() -> None:
    signer = epochal.Signer(bytes(32), epochal.SecretKey(bytes(32)), Sender.client(7), 2**64 - 2)
    transfer = Transfer(1, 2**40, 2**64 - 1)
    packed = signer.transfer(transfer)
    signer.next_sequence -= 1
    assert packed == signer.sign(Transfers.of([transfer])) and packed.is_signed(bytes(32))
    for wrong in Transfer(1, 2, 3, b"short"), Transfer(-1, 2, 3):
        with pytest.raises(epochal.Malformed):
            signer.transfer(wrong)


def test_a_trust_file_that_cannot_be_written_is_logged(
    serve: Serve, tmp_path: Path, caplog: pytest.LogCaptureFixture
) -> None:
    pinned("checkpoint 0").save(file := tmp_path / "trust")
    with Client(
        Profile([serve(validator("receipt in epoch 2", history=TRUE_HISTORY))], trust_file=file)
    ) as client:
        (lock := tmp_path / "trust.lock").unlink()
        lock.mkdir()
        client.submit(REQUEST)
    [(name, level, text)] = [each for each in caplog.record_tuples if each[0] == "epochal"]
    assert (name, level, f"cannot write {file}" in text) == ("epochal", logging.ERROR, True)


class Service:
    """A signing service that blocks, and itself calls the client."""

    def __init__(self, net: Localnet, client: Client) -> None:
        self._key = Ed25519PrivateKey.from_private_bytes(
            bytes.fromhex((net.folder / "client.key").read_text())
        )
        self.public, self._client = self._key.public_key().public_bytes_raw(), client
        self.error: Exception | None = None
        self.asked, self.may_sign = threading.Event(), threading.Event()

    def sign(self, message: bytes) -> bytes:
        self.asked.set()
        assert self.may_sign.wait(120) and self._client.balance(0).account
        if self.error:
            raise self.error
        return self._key.sign(message)


def test_an_outbox_signs_with_a_service_that_blocks_fails_and_calls_the_client(
    localnet: Localnet, client: Client, tmp_path: Path
) -> None:
    service, payment = Service(localnet, client), Transfers.of([Transfer(0, 1, 1)])
    outbox, paid = epochal.Outbox(tmp_path, client.light_client.network, service, Sender.client(0)), []
    paying = threading.Thread(target=lambda: paid.append(client.submit_once(outbox, "by a service", payment)))
    paying.start()
    assert service.asked.wait(120) and client.balance(1).account
    service.may_sign.set()
    wait_until(lambda: not paying.is_alive(), "the payment")
    assert paid[0].entry.outcome == epochal.Done()

    service.error = ConnectionError("the service is down")
    with pytest.raises(OutcomeUnknown, match="service is down") as unknown:
        client.submit_once(outbox, "while it is down", payment)
    assert unknown.value.__cause__ is service.error
    service.error = None
    assert client.submit_once(outbox, "while it is down", payment).entry.outcome == epochal.Done()


def test_a_paid_key_is_unknown_and_not_unsent_while_its_signer_is_down(
    steady_localnet: Localnet, steady_client: Client, tmp_path: Path
) -> None:
    """S902. `KeyUnusable` says that no sequence was used. To compare sealed details takes a signature."""
    net, client, sender = steady_localnet, steady_client, Sender.client(0)
    service, network = Service(net, client), client.light_client.network
    service.may_sign.set()
    key = json.loads(net.command("--json keygen --encryption details.key"))["encryption_key"]
    net.command(f"member set-encryption-key {key} --as 0 --key operator-0.key")
    client.seen = int(net.forward("get_status", {})["position"])

    def pay() -> Receipt:
        order = Transfers.of([Transfer(0, 1, 1, epochal.reference_of("rent"))])
        sealed = epochal.seal(network, sender, order, b"Alice", client.directory(), (0, 0))
        with Client(net.profile) as restarted:
            return restarted.submit_once(epochal.Outbox(tmp_path, network, service, sender), "rent", sealed)

    position = pay().entry.position
    service.error = epochal.KeyUnusable("the token is away")
    with pytest.raises(OutcomeUnknown, match=r"may have paid.*the token is away"):
        pay()
    service.error = None
    assert pay().entry.position == position


def test_a_stored_request_is_unknown_and_not_malformed_while_its_twin_cannot_be_signed(
    steady_localnet: Localnet, steady_client: Client, tmp_path: Path
) -> None:
    """S904. The client's key was replaced while the request waited."""
    net, client, sender = steady_localnet, steady_client, Sender.client(0)
    network, order = client.light_client.network, Transfers.of([Transfer(0, 1, 1)])
    stored = sign_tagged(
        net.profile.open_key(), network, sender, 1, order, None, epochal.reference_of("rent")
    )
    new = json.loads(net.command("--json keygen new.key"))["proved_key"]
    net.command(f"member rotate-client 0 {new} --as 0 --key operator-0.key")
    (net.folder / "new.key").replace(net.folder / "client.key")
    service = Service(net, client)
    service.may_sign.set()
    outbox = epochal.Outbox(tmp_path, network, service, sender)
    (next(tmp_path.iterdir()) / f"{b'rent'.hex()}.request").write_bytes(bytes(stored))
    service.error = ConnectionError("the service is down")
    with pytest.raises(OutcomeUnknown, match="service is down"):
        client.submit_once(outbox, "rent", order)
    service.error = None
    assert client.submit_once(outbox, "rent", order).entry.outcome == epochal.Done()


AFTER_THE_MAIN_THREAD = """
import sys, threading, epochal
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

class Service:
    key = Ed25519PrivateKey.from_private_bytes(bytes.fromhex(open("client.key").read()))
    public, sign = key.public_key().public_bytes_raw(), staticmethod(key.sign)

def pay():
    threading.main_thread().join()
    try:
        payment = epochal.Transfers.of([epochal.Transfer(0, 1, 1)])
        print(client.submit_once(outbox, "late", payment).entry.outcome)
    except epochal.OutcomeUnknown as error:
        print(error)

client = epochal.Client(epochal.Profile.read("epochal.toml"))
outbox = epochal.Outbox(sys.argv[1], client.light_client.network, Service(), epochal.Sender.client(0))
threading.Thread(target=pay).start()
"""


def test_a_thread_that_outlives_the_main_one_does_not_wait_for_ever_for_a_signature(
    localnet: Localnet, tmp_path: Path
) -> None:
    """S903. Executors then take no work. Some Pythons start no thread either."""
    words = [sys.executable, "-c", AFTER_THE_MAIN_THREAD, str(tmp_path)]
    printed = subprocess.check_output(words, cwd=localnet.folder, text=True, timeout=60)
    assert printed == "Done()\n" or "can't create new thread" in printed
