"""Profiles, the files beside a trust file, and endpoints that are down, stale or moving."""

import base64
import json
import tomllib
from dataclasses import replace
from pathlib import Path

import epochal
import httpx
import pytest
from epochal.proofs import LogPage
from machine import wait_until

from clients import Client, Command
from network import Net, running
from test_doubt import TRANSFER, close_the_epoch


def settings_of(profile: Path) -> dict[str, object]:
    return tomllib.loads(profile.read_text())


def edit(profile: Path, **changes: object) -> Path:
    settings = settings_of(profile) | changes
    profile.write_text("".join(f"{name} = {json.dumps(value)}\n" for name, value in settings.items()))
    return profile


def test_another_network_does_not_erase_the_position(payer: Client, command: Command, tmp_path: Path) -> None:
    """S205. A position that the node has not reached stands for a node that is cut off."""
    assert payer.pay("rent").verdict == "done"
    seen = command.profile.with_suffix(".seen")
    network, epoch, position = json.loads(seen.read_text())
    seen.write_text(json.dumps([network, epoch, position + 100]))
    (tmp_path / "other").mkdir()
    with running(tmp_path / "other", 1) as other:
        profile = edit(other.profile("office"), trust_file=str(seen.with_suffix(".other")))
        paid = replace(payer, profile=profile).pay("rent")
    assert command.run("balance 0", timeout=2).reason == "timed_out"
    [own] = seen.parent.glob("epochal.seen-*")
    assert paid.position and json.loads(own.read_text())[2] >= paid.position


def test_a_trust_file_with_a_hard_link_is_refused(net: Net, payer: Client) -> None:
    """K212."""
    payer.profile.with_suffix(".trust").hardlink_to(net.home / "epochal.trust")
    assert "has a hard link" in payer.pay("rent").said


def test_a_digest_is_blamed_only_by_endpoints_that_answer(net: Net, command: Command) -> None:
    """K238."""
    assert command.run(f"balance 0 --digest {'ab' * 32}").reason == "unknown_digest"
    net.proxies[0].is_mute = True
    assert command.run("balance 0", timeout=5).reason == "timed_out"


def test_a_slip_in_a_spare_endpoint_is_refused_at_once(net: Net, payer: Client) -> None:
    """Q309."""
    slip = net.urls[0].removeprefix("http://")
    edit(payer.profile, endpoints=[net.proxies[0].url, net.urls[0], slip])
    assert slip in payer.pay("rent").said and net.paid() == 0


def test_a_certificate_that_was_cut_short_is_refused_at_once(net: Net, command: Command) -> None:
    """Q309."""
    command.profile.with_name("ca.pem").write_text("-----BEGIN CERTIFICATE-----\nMIIB")
    endpoints = [net.proxies[0].url, net.urls[0], net.urls[0].replace("http", "https")]
    edit(command.profile, endpoints=endpoints, ca_file="ca.pem")
    assert "damaged" in command.run("balance 0").said


def test_the_path_of_an_endpoint_is_not_dropped(net: Net, payer: Client, command: Command) -> None:
    """M201."""
    assert command.run("balance 0").verdict == "done"
    edit(payer.profile, endpoints=[f"{net.urls[0]}/ledger"])
    assert payer.pay("rent", timeout=5).verdict != "done" and net.paid() == 0


def test_a_stale_first_endpoint_does_not_stop_governors(net: Net, command: Command, tmp_path: Path) -> None:
    """S214. A node of a younger network stands for one that is cut off, since a status has no proof."""
    for _ in range(3):
        assert command.run(TRANSFER).verdict == "done"
    (tmp_path / "other").mkdir()
    with running(tmp_path / "other", 1) as other:
        edit(command.profile, endpoints=[other.urls[0], net.proxies[0].url, net.urls[0]])
        assert command.run("governor motions").verdict == "done"


@pytest.mark.validators(4)
def test_profiles_that_share_a_trust_file_each_follow_banks_that_move(net: Net, payer: Client) -> None:
    """S206."""

    def move(bank: int, url: str) -> None:
        net.run(f"validator set-endpoints {url} --as {bank} --key operator-{bank}.key")

    def use_until_it_keeps(client: Client, url: str, files: int) -> None:
        def has_kept() -> bool:
            assert client.pay("rent").verdict == "done"
            kept = [url.encode() in file.read_bytes() for file in net.home.glob("epochal.endpoints*")]
            return sum(kept) >= min(files, len(kept))

        wait_until(has_kept, "the listings on disk")

    # Held to one endpoint, the operators' profile reads no directory, and so writes none of these files.
    edit(net.home / "epochal.toml", follow_committee=False, endpoints=net.urls[:1])
    for stale in net.home.glob("epochal.endpoints*"):
        stale.unlink()
    old = [proxy.url for proxy in net.proxies[:3]]
    shared = {"trust_file": str(net.home / "epochal.trust"), "follow_committee": True}
    monitor = Command(edit(net.profile("monitor"), endpoints=old[:1], **shared))
    edit(payer.profile, endpoints=old, **shared)
    for urls in (old, net.urls):
        for bank in (1, 2):
            move(bank, urls[bank])
        use_until_it_keeps(monitor, urls[2], files=2)
        use_until_it_keeps(payer, urls[2], files=3)
    for proxy in net.proxies[1:]:
        proxy.is_mute = True
    assert payer.pay("wages").verdict == "done"
    assert Command(payer.profile).run("balance 0").verdict == "done"
    assert len(list(net.home.glob("epochal.endpoints-*"))) == 2


def test_the_receipt_of_a_holds_expiry_verifies_after_a_close(net: Net, command: Command) -> None:
    """Q301."""
    position = net.run("hold --from 2 --to 3 --amount 1.00 --expires-in 1s")["position"] + 1

    def page() -> str:
        fields = {"from": str(position), "limit": 1}
        answer = httpx.post(f"{net.urls[0]}/v1/get_log", json=fields, timeout=60, trust_env=False)
        return str(answer.json().get("page", ""))

    def verify(receipt: epochal.Receipt) -> str:
        text = base64.b64encode(epochal.encode(receipt)).decode()
        command.profile.with_name("receipt.json").write_text(json.dumps({"receipt": text}))
        return command.run("receipt verify receipt.json").said

    wait_until(lambda: bool(page()), "the expiry")
    found = epochal.decode(LogPage, base64.b64decode(page()))
    receipt = epochal.Receipt(found.entries[0], found.proof, found.commit_proof)
    assert receipt.entry.request is None
    close_the_epoch(net)
    assert verify(receipt) == ""
    assert "forged" in verify(replace(receipt, entry=replace(receipt.entry, time=1)))


def test_no_read_is_older_than_a_receipt_that_was_verified(net: Net, command: Command) -> None:
    """S5011. Every later read asks for the position in this file."""
    assert command.run("balance 0").verdict == "done"
    paid = net.run("transfer --from 0 --to 1 --amount 1minor")
    command.profile.with_name("receipt.json").write_text(json.dumps(paid))
    assert command.run("receipt verify receipt.json").position == paid["position"]
    assert json.loads(command.profile.with_suffix(".seen").read_text())[2] >= paid["position"]
