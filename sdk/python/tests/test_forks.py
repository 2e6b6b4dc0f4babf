"""A client that was made before a fork, as under a pre-forking web server."""

import asyncio
import multiprocessing
from collections.abc import Callable
from dataclasses import replace
from pathlib import Path

import pytest
from conftest import Localnet
from test_restarts import pay

import epochal
from epochal import outbox, seen, trust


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

        # As if other threads were writing these files at the moment of the fork.
        with outbox._TURN, seen._TURN, trust._FILE_TURN:
            in_child(work)
        assert client.balance(0).position >= paid


def test_an_async_client_in_a_forked_child_says_so_at_once(localnet: Localnet) -> None:
    with asyncio.Runner() as runner:
        client = runner.run(epochal.AsyncClient.connect(localnet.profile))

        def work() -> None:
            with pytest.raises(epochal.EpochalError, match="fork"):
                asyncio.run(client.balance(0))

        in_child(work)
        runner.run(client.close())
