"""Outboxes that the real binaries of 02233261 and 486dc0ef wrote, which `fixtures/old_outboxes.py` describes.

No change of format may break these scenarios, or replace the fixture.
"""

import contextlib
import json
import shutil
import subprocess
import tomllib
from collections.abc import Iterator
from dataclasses import replace
from pathlib import Path

import pytest
from epochal import reference_of
from machine import free_ports, wait_until

from clients import HERE, Client, Command
from fixtures.old_outboxes import PORT
from network import Net, found, listens, serving
from test_import import import_keys, is_refused_for, kill_import
from test_ledger_keys import is_called_off
from test_outbox import position_of

PAID = 2 * (300 + 3 * 1025) + 100


@pytest.fixture
def node() -> Iterator[contextlib.ExitStack]:
    """Closing it stops the network."""
    with contextlib.ExitStack() as stack:
        yield stack


def start(home: Path, node: contextlib.ExitStack) -> Net:
    node.enter_context(serving(home, "cosigner", "cosigner-0"))
    node.enter_context(serving(home))
    net = Net(home)
    node.callback(net.proxies[0].close)
    net.paid()
    return net


@pytest.fixture
def net(tmp_path: Path, node: contextlib.ExitStack) -> Net:
    archive, port = HERE / "fixtures/old-outboxes.tar.xz", free_ports()
    subprocess.run(["tar", "--no-same-owner", "-xJf", archive, "-C", tmp_path], check=True)
    for file in [*tmp_path.rglob("*.toml"), *tmp_path.rglob("*.pairing")]:
        for nth in range(3):
            file.write_text(file.read_text().replace(f":{PORT + nth}", f":{port + nth}"))
    return start(tmp_path / "localnet", node)


def import_through_kills(net: Net, folders: list[Path]) -> None:
    """One run is killed as its request for a key leaves, and one once that has arrived."""
    importer = Command(net.profile("importer"))
    for mute in net.holding_all_from, net.losing_answers_after:
        with mute(reference_of("a-paid")):
            kill_import(net, importer, folders)
    assert import_keys(net, " ".join(map(str, folders)))["used_twice"] == []


def outboxes(net: Net) -> list[Path]:
    return [net.home.parent / host / "outbox" for host in "ab"]


def old_positions(net: Net) -> dict[str, int]:
    return dict(json.loads((net.home.parent / "positions.json").read_text()))


def run_payrolls(command: Command, old: Path) -> list[tuple[str, str | None]]:
    answers = []
    for host in "ab":
        for file, options in (f"{host}.csv", f"--idempotency-key {host}-payroll"), (f"{host}-plain.csv", ""):
            shutil.copy(old / host / file, command.profile.parent)
            answers.append(command.run(f"transfer --batch {file} {options}"))
    return [(answer.verdict, answer.reason) for answer in answers]


def test_each_old_key_has_its_outcome_in_another_folder(net: Net, payer: Client, tmp_path: Path) -> None:
    assert (is_refused_for(payer, "a-paid", "epochal outbox import"), net.paid()) == (True, PAID)
    import_through_kills(net, outboxes(net))
    assert {key: position_of(payer, key) for key in old_positions(net)} == old_positions(net)
    for host in "ab":
        own = replace(payer, profile=tmp_path / host / "epochal.toml")
        assert is_called_off(payer, f"{host}-voided")
        assert payer.pay(f"{host}-sealed", details="Alice").verdict == "unknown"
        assert own.submit(tmp_path / host / "waiting.json").verdict != "done"
        assert position_of(payer, f"{host}-waiting") == position_of(own, f"{host}-waiting")
        assert position_of(own, f"{host}-overtaken-1") == position_of(payer, f"{host}-overtaken-1")
    assert net.paid() == PAID + 400


def test_the_command_sends_no_old_keyed_file_before_the_import(
    net: Net, command: Command, tmp_path: Path
) -> None:
    """S441."""
    for host in "ab":
        answer = command.submit(tmp_path / host / "waiting.json")
        assert (answer.verdict, "epochal outbox import" in answer.said) == ("unknown", True)
    assert net.paid() == PAID


def test_no_old_payroll_pays_again_from_any_folder(net: Net, command: Command, tmp_path: Path) -> None:
    import_through_kills(net, outboxes(net))
    assert run_payrolls(command, tmp_path) == [("done", None), ("unknown", "already_begun")] * 2
    for host in "ab":
        own = Command(tmp_path / host / "epochal.toml")
        assert own.run(f"transfer --batch {host}.csv --idempotency-key {host}-payroll").verdict == "done"
    assert net.paid() == PAID


def test_no_key_of_486dc0ef_pays_again_although_its_outbox_was_left_out(
    net: Net, node: contextlib.ExitStack, command: Command, tmp_path: Path
) -> None:
    """S702."""
    assert import_keys(net, f"{outboxes(net)[0]} --profile {command.profile}")["left_out"] > 0
    assert {key: position_of(command, key) for key in old_positions(net)} == old_positions(net)
    assert command.pay("b-sealed", details="Alice").verdict == "unknown"
    assert run_payrolls(command, tmp_path) == [("done", None), ("unknown", "already_begun")] * 2
    assert net.paid() == PAID
    new = export(net, node)
    payer = Command(new.profile("office"))
    assert is_refused_for(payer, "b-paid", "of an earlier network")
    assert (payer.pay("new").verdict, new.paid()) == ("done", PAID + 100)


def test_another_import_after_an_export_frees_no_key_that_was_left_out(
    net: Net, node: contextlib.ExitStack, command: Command
) -> None:
    """S901. The new network's log has none of the halves, and its ledger has all of them."""
    assert import_keys(net, f"{outboxes(net)[0]} --profile {command.profile}")["left_out"] > 0
    new = export(net, node)
    import_keys(new, str(outboxes(net)[0]))
    for payer in Command(new.home / "epochal.toml"), Command(new.profile("office")):
        assert (is_refused_for(payer, "b-paid", "of an earlier network"), new.paid()) == (True, PAID)


def export(old: Net, node: contextlib.ExitStack) -> Net:
    node.close()
    cosigner = tomllib.loads((old.home / "cosigner-0/cosigner.toml").read_text())["listen"]
    with serving(old.home, "cosigner", "cosigner-0"):
        wait_until(lambda: listens(int(cosigner.rpartition(":")[2])), "the cosigner")
        old.run("disaster report --home validator-0 --erase-voting-keys --out report")
    (home := old.home.parent / "new/localnet").mkdir(parents=True)
    old.run(f"disaster export report --home validator-0 --founders 0 --out {home}/export")
    for file in [*old.home.glob("*.key"), *old.home.glob("*.public")]:
        shutil.copy(file, home)
    found(home, free_ports(), "--export export", "bank.json --export export")
    return start(home, node)


@pytest.mark.parametrize("is_imported_first", [True, False])
def test_no_old_key_pays_again_after_an_export(
    net: Net, node: contextlib.ExitStack, payer: Client, is_imported_first: bool
) -> None:
    """S450."""
    if is_imported_first:
        import_through_kills(net, outboxes(net))
    new = export(net, node)
    payer = replace(payer, profile=new.profile("office"))
    if not is_imported_first:
        assert is_refused_for(payer, "a-paid", "epochal outbox import")
        import_through_kills(new, outboxes(net))
    assert all(is_refused_for(payer, key, "of an earlier network") for key in old_positions(net))
    # S724. Only an import before the export stands between the key and its payment in the old log.
    assert is_refused_for(payer, "a-paid", "if it is an import's" if is_imported_first else "signed as")
    if isinstance(payer, Command):
        assert {verdict for verdict, _ in run_payrolls(payer, net.home.parent)} == {"unknown"}
    assert (payer.pay("new").verdict, new.paid()) == ("done", PAID + 100)


@pytest.mark.parametrize("given", ["", "b"])
def test_no_key_of_02233261_pays_again_although_its_outbox_was_left_out(
    net: Net, command: Command, tmp_path: Path, given: str
) -> None:
    """S702."""
    folders = tmp_path / given / "outbox" if given else "--no-old-keys"
    import_keys(net, f"{folders} --profile {command.profile}")
    for key, position in old_positions(net).items():
        answer = command.pay(key)
        assert answer.position == position or (key.startswith("a-") and answer.verdict == "unknown"), key
    assert command.pay("a-sealed", details="Alice").verdict == "unknown"
    assert [verdict for verdict, _ in run_payrolls(command, tmp_path)] == ["unknown"] * 2 + [
        "done",
        "unknown",
    ]
    assert net.paid() == PAID
