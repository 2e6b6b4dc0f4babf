"""A client that was made before a fork, as under a pre-forking web server."""

import asyncio
import multiprocessing
import os
import threading
import time
from collections.abc import Callable
from dataclasses import replace
from pathlib import Path

import pytest
from conftest import Localnet, Serve
from test_client import GENESIS, REQUEST, RIVAL_HISTORY, TRUE_HISTORY, validator
from test_restarts import pay

import epochal


def in_child(work: Callable[[], object]) -> None:
    worker = multiprocessing.get_context("fork").Process(target=work)
    worker.start()
    worker.join(120)
    worker.kill()
    assert worker.exitcode == 0


@pytest.mark.parametrize("has_trust_file", [True, False])
def test_a_client_works_in_a_forked_child_and_goes_on_working_in_its_parent(
    localnet: Localnet, tmp_path: Path, has_trust_file: bool
) -> None:
    profile = replace(localnet.profile, trust_file=tmp_path / "epochal.trust" if has_trust_file else None)
    with epochal.Client(profile) as client:
        paid = pay(client, localnet, tmp_path / "parent")

        def work() -> None:
            assert client.seen >= paid
            assert pay(client, localnet, tmp_path / "child") > paid
            client.close()

        in_child(work)
        assert client.balance(0).position >= paid


@pytest.mark.parametrize("lock", ["parent.trust.lock", "parent.seen.lock", "parent/*/lock"])
def test_a_fork_in_the_middle_of_a_write_leaves_no_lock_taken_in_the_child(
    localnet: Localnet, tmp_path: Path, lock: str
) -> None:
    def use(name: str) -> None:
        with epochal.Client(replace(localnet.profile, trust_file=tmp_path / f"{name}.trust")) as client:
            pay(client, localnet, tmp_path / name)

    use("parent")
    (tmp_path / "parent.trust").unlink()
    # Whoever opens a pipe to write waits for a reader, and so keeps the process's turn at such files.
    [pipe] = tmp_path.glob(lock)
    pipe.unlink()
    os.mkfifo(pipe)
    (writer := threading.Thread(target=use, args=["parent"])).start()
    time.sleep(2)
    try:
        assert writer.is_alive()
        in_child(lambda: use("child"))
    finally:
        reader = os.open(pipe, os.O_RDWR)
        writer.join()
        os.close(reader)


def test_a_child_of_a_client_with_no_trust_file_remembers_its_conflict(serve: Serve) -> None:
    histories = [RIVAL_HISTORY, TRUE_HISTORY]
    endpoints = [serve(validator("receipt in epoch 2", history=each)) for each in histories]
    with epochal.Client(epochal.Profile(endpoints, GENESIS)) as client:
        with pytest.raises(epochal.Conflict):
            client.submit(REQUEST)

        def work() -> None:
            with pytest.raises(epochal.Conflict):
                _ = client.seen

        in_child(work)


def test_an_async_client_in_a_forked_child_says_so_at_once(localnet: Localnet) -> None:
    with asyncio.Runner() as runner:
        client = runner.run(epochal.AsyncClient.connect(localnet.profile))

        def work() -> None:
            with pytest.raises(epochal.EpochalError, match="fork"):
                asyncio.run(client.balance(0))

        in_child(work)
        runner.run(client.close())
