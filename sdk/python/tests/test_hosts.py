"""The SDK in ordinary programs, which use pools, change folders, drop clients and exit."""

import gc
import os
import pickle
import subprocess
import sys
import threading
import time
from dataclasses import replace
from pathlib import Path

import pytest
from conftest import Json, Localnet, Serve, wait_until
from test_client import GENESIS, REQUEST, validator
from test_forks import in_child
from test_shared_trust import checkpoint

import epochal
from epochal import Client, Profile


def test_every_error_survives_pickling(serve: Serve) -> None:
    """R5001. A pool of processes hangs on one that does not."""
    with Client(Profile([serve(validator("receipt in epoch 1"))], GENESIS)) as client:
        receipt = client.submit(REQUEST)
    arguments: dict[type, tuple[object, ...]] = {
        epochal.errors.Behind: (3,),
        epochal.CalledOff: (receipt,),
        epochal.Conflict: (checkpoint("checkpoint 1"), checkpoint("checkpoint 1 of a rival")),
        epochal.Declined: ("WRONG_KEY", "why"),
        epochal.KeyReused: (REQUEST,),
        epochal.SequenceTaken: (receipt,),
    }
    kinds = [it for it in vars(epochal.errors).values() if isinstance(it, type) and issubclass(it, Exception)]
    for error in (kind(*arguments.get(kind, ("why",))) for kind in kinds):
        copy = pickle.loads(pickle.dumps(error))
        assert (type(copy), str(copy), vars(copy)) == (type(error), str(error), vars(error))


def test_a_worker_in_another_folder_keeps_its_trust_file(
    localnet: Localnet, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """R5006."""
    monkeypatch.chdir(localnet.folder)
    assert Profile.read("epochal.toml").trust_file == localnet.folder / "epochal.trust"
    monkeypatch.chdir(tmp_path)
    (elsewhere := tmp_path / "elsewhere").mkdir()
    with Client(Profile(localnet.profile.endpoints, localnet.profile.digest, Path("own.trust"))) as client:
        os.chdir(elsewhere)
        in_child(lambda: client.balance(0))
    assert list(elsewhere.iterdir()) == []


def test_a_client_that_is_dropped_leaves_no_thread(serve: Serve) -> None:
    """R5007."""
    profile, before = Profile([serve(validator("receipt in epoch 1"))], GENESIS), threading.enumerate()
    client = Client(profile)
    [own] = [it for it in threading.enumerate() if it.name == "epochal" and it not in before]
    del client
    wait_until(lambda: (gc.collect(), not own.is_alive())[1], "the end of its thread")


UNFINISHED = """
import epochal

def balances():
    with epochal.Client(epochal.Profile.read("epochal.toml")) as client:
        while True:
            yield client.balance(0)

next(unfinished := balances())
"""


def test_a_program_exits_although_that_closes_its_client(localnet: Localnet) -> None:
    """R5002."""
    subprocess.run([sys.executable, "-c", UNFINISHED], cwd=localnet.folder, check=True, timeout=120)


AT_THE_LIMIT = """
import importlib, os, pkgutil, resource, tempfile, time, epochal

# The limit does not bind root, and the next user may be unable to read these files.
[importlib.import_module(f"epochal.{it.name}") for it in pkgutil.iter_modules(epochal.__path__)]
profile = epochal.Profile.read("epochal.toml")
key, order = profile.open_key(), epochal.Transfers.of([epochal.Transfer(0, 1, 1)])
client = epochal.Client(epochal.Profile(profile.endpoints, profile.digest))
if os.getuid() == 0:
    os.setuid(65534)
with tempfile.TemporaryDirectory(dir="/tmp") as folder:
    outbox = epochal.Outbox(folder, client.light_client.network, key, epochal.Sender.client(0))
    time.sleep(11)  # Tokio ends a thread that has been idle for ten seconds.
    resource.setrlimit(resource.RLIMIT_NPROC, (1, 1))
    print(client.submit_once(outbox, "at the limit", order, deadline=90).entry.outcome)
"""


def test_a_client_pays_while_no_thread_can_be_started(steady_localnet: Localnet) -> None:
    """R5008."""
    words = [sys.executable, "-c", AT_THE_LIMIT]
    assert subprocess.check_output(words, cwd=steady_localnet.folder, text=True, timeout=180) == "Done()\n"


def test_one_deadline_covers_all_of_an_outboxs_races(
    steady_localnet: Localnet, steady_client: Client, serve: Serve, tmp_path: Path
) -> None:
    """S5014. Each race takes a second, and the outbox by itself would go on for seventeen."""
    net, other, races = steady_localnet, steady_localnet.signer(steady_client), list[int]()

    def overtaken(method: str, fields: Json) -> Json:
        answer = net.forward(method, fields)
        if method == "get_sequence" and answer.get("proof"):
            races.append(steady_client.submit(other.transfer(epochal.Transfer(0, 1, 1))).entry.position)
            time.sleep(1)
        return answer

    network, order = steady_client.light_client.network, epochal.Transfers.of([epochal.Transfer(0, 2, 1)])
    outbox = epochal.Outbox(tmp_path, network, net.profile.open_key(), other.sender)
    with Client(replace(net.profile, endpoints=[serve(overtaken)])) as unlucky:
        with pytest.raises(epochal.OutcomeUnknown):
            unlucky.submit_once(outbox, "a", order, deadline=4)
        assert len(races) < 16
