"""An outbox takes new keys although it cannot read every receipt of its client's."""

import contextlib
import re
import subprocess
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import epochal
import pytest
from epochal import reference_of
from epochal.request import sign_tagged
from machine import free_ports, wait_until

from clients import Client, Command
from network import EPOCHAL, PAYEE, PAYER, Net, serving
from test_import import BANK, import_keys, pay_untagged, store_untagged
from test_ledger_keys import is_called_off
from test_other_folders import sign_for_later
from test_outbox import TRANSFER, position_of


@pytest.fixture
def net(tmp_path: Path, protocol: list[str]) -> Iterator[Net]:
    """A network whose one node each scenario starts and stops itself."""
    line = f"localnet --once --no-gateway --validators 1 --epoch-length 1h --listen 127.0.0.1:{free_ports()}"
    subprocess.run([EPOCHAL, *line.split(), *protocol], cwd=tmp_path, check=True)
    net = Net(tmp_path / "localnet")
    with contextlib.closing(net.proxies[0]), serving(net.home, "cosigner", "cosigner-0"):
        yield net


def require_tokens(net: Net) -> Path:
    """Gives the stopped node TLS, and returns its certificate."""
    home = net.home / "validator-0"
    line = (
        "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout api.key -out api.pem "
        "-subj /CN=bank -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=critical,CA:FALSE"
    )
    subprocess.run(line.split(), cwd=home, check=True)
    url, config = net.proxies[0].url.replace("http:", "https:"), home / "config.toml"
    text = config.read_text().replace("localnet = true", "").replace(net.urls[0], url)
    config.write_text(f'{text}\n[api_tls]\ncertificate = "api.pem"\nkey = "api.key"\n')
    return home / "api.pem"


def list_paying_credential(net: Net) -> None:
    net.run("credential pay --out pay.token")
    net.run(f"member add-credential pay.token --client 0 --expires 9days {BANK}")


@contextlib.contextmanager
def serving_by_token(net: Net, payer: Client) -> Iterator[None]:
    """Runs the node with TLS, and gives the payer's profile the credential that only pays."""
    files = f'token_file = "{net.home}/pay.token"\nca_file = "{require_tokens(net)}"\n'
    payer.profile.write_text(payer.profile.read_text().replace("http:", "https:") + files)
    with serving(net.home):
        wait_until(
            lambda: Command(payer.profile).run("receipt get client:0 0").verdict == "done", "the token"
        )
        yield


def test_a_credential_that_only_pays_is_not_stopped_by_its_clients_proof(net: Net, payer: Client) -> None:
    """S311. Nor is it stopped by wide gaps, although it may not read the records that show them."""
    with serving(net.home):
        net.run(f"return {net.run(TRANSFER)['position']}")
        for sequence in 1000, 500_000:
            net.run(f"void client:0 {sequence} --key client.key")
        list_paying_credential(net)
    with serving_by_token(net, payer):
        position_of(payer, "rent")


def test_a_key_whose_sequence_went_to_a_proof_is_paid_or_called_off(
    net: Net, payer: Client, command: Command
) -> None:
    """S5010. The credential may not read the receipt that has its sequence."""
    with serving(net.home):
        positions = [net.run(TRANSFER)["position"] for _ in range(2)]
        sign_for_later(command, "rent", "tax")
        for position in positions:
            net.run(f"return {position} --prove-only")
        list_paying_credential(net)
    with serving_by_token(net, payer):
        assert position_of(payer, "rent") == position_of(command, "rent")
        assert command.run("void --idempotency-key tax").verdict == "done"
        assert is_called_off(payer, "tax")


def lose_history(net: Net) -> int | None:
    """The node loses some of the client's requests, among which is the 64th entry. Gives its sequence.

    No other is sure to be lost, since where a segment begins depends on how many blocks were empty.
    """
    config = net.home / "validator-0/config.toml"
    config.write_text(config.read_text() + "\n[history]\nsegment_kib = 64\n")
    profile = epochal.Profile.read(net.home / "epochal.toml")
    with serving(net.home), epochal.Client(profile) as client:
        sender = epochal.Sender.client(0)
        signer = epochal.Signer(
            client.light_client.network, profile.open_key(), sender, client.sequences(sender).next
        )
        order = epochal.Transfers.of([epochal.Transfer(PAYEE, PAYER, 1)] * 100)
        requests = [signer.sign(order) for _ in range(100)]
        sequences = {client.submit(request).entry.position: request.sequence for request in requests}
        net.run("governor close --as 0 --key governor.key")
        wait_until(lambda: net.run(TRANSFER)["epoch"] > 1, "the close")
    with serving(net.home):
        net.run(TRANSFER)
    for index in net.home.glob("validator-0/data/*.index"):
        name, span, _ = index.name.split(".")
        first, last = map(int, span.split("-"))
        if first <= 64 <= last:
            index.with_name(name).unlink()
    return sequences.get(64)


@pytest.fixture
def waived(net: Net) -> Iterator[None]:
    """The node has lost some of the client's requests, and the governors have waived them."""
    lose_history(net)
    with serving(net.home):
        net.run("governor waive-history 33 96 --as 0 --key governor.key")
        yield


@pytest.mark.usefixtures("waived")
def test_a_new_folder_takes_a_key_after_a_waiver_of_history(payer: Client) -> None:
    assert payer.pay("rent", timeout=5).verdict == "done"


@pytest.mark.protocol(2)
def test_an_import_ends_although_history_is_missing_and_frees_no_key(net: Net, payer: Client) -> None:
    """S319 and S504. One old key lies below what is missing, and the receipt of another is gone."""
    old = Command(net.profile("old"))
    with serving(net.home):
        store_untagged(old, "rent")
        rent = old.run("submit rent.json").position
    lost = lose_history(net)
    with serving(net.home):
        net.run("governor waive-history 33 96 --as 0 --key governor.key")
        store_untagged(old, "wages", f"--sequence {lost}")
        net.move_to_version(3)
        before = net.paid()
        found = import_keys(net, f"{old.outbox} --timeout 5s --give-up 100")
        assert (found["settled"], found["unknown"]) == (1, 1)
        assert (position_of(payer, "rent"), payer.pay("wages", timeout=5).verdict) == (rent, "unknown")
        assert (payer.pay("tax", timeout=5).verdict, net.paid()) == ("done", before + 100)


@pytest.mark.protocol(2)
def test_an_import_passes_over_missing_history_only_after_a_waiver(net: Net, command: Command) -> None:
    """S906, M1106. A node that rebuilds lacks receipts too. More are missing than one batch reads."""
    profile, sender = epochal.Profile.read(net.home / "epochal.toml"), epochal.Sender.client(0)

    def pay_as_486dc0ef(names: list[str]) -> list[int]:
        with epochal.Client(profile) as client, ThreadPoolExecutor(32) as pool:
            key, network, requests = profile.open_key(), client.light_client.network, []
            for sequence, name in enumerate(names, client.sequences(sender).next):
                order = epochal.Transfers.of([epochal.Transfer(PAYER, PAYEE, 100, reference_of(name))])
                requests.append(
                    sign_tagged(key, network, sender, sequence, order, None, reference_of(name)[:8])
                )
            return [receipt.entry.position for receipt in pool.map(client.submit, requests)]

    with serving(net.home):
        pay_as_486dc0ef([str(nth) for nth in range(600)])
    lose_history(net)
    with serving(net.home):
        [rent] = pay_as_486dc0ef(["rent"])
        net.move_to_version(3)
        before, first = net.paid(), command.run("outbox import --no-old-keys", timeout=5)
        assert (command.pay("62").verdict, net.paid()) == ("unknown", before)
        assert (first.verdict, "no history is waived" in first.said) == ("unknown", True)
        net.run("governor waive-history 1 10 --as 0 --key governor.key")
        second = command.run("outbox import --no-old-keys", timeout=5)
        assert (second.verdict, "history that is not waived" in second.said) == ("unknown", True)
        last = net.run("status")["history_gap"]["end"] - 1
        net.run(f"governor waive-history 1 {last} --as 0 --key governor.key")
        third = command.run("outbox import --no-old-keys", timeout=5)
        assert (third.reason, command.pay("62").verdict) == ("idempotency_keys_need_upgrade", "unknown")
        [option] = re.findall("`(--give-up .*)`", third.said)
        found = import_keys(net, f"--no-old-keys --timeout 5s {option} --profile {command.profile}")
        assert (found["unread"] > 512, position_of(command, "rent"), net.paid()) == (True, rent, before)


@pytest.mark.protocol(2)
def test_a_credential_that_only_pays_can_import(net: Net, payer: Client, command: Command) -> None:
    old = Command(net.profile("old"))
    with serving(net.home):
        rent = pay_untagged(old, "rent")
        store_untagged(old, "wages")
        net.move_to_version(3)
        list_paying_credential(net)
    with serving_by_token(net, payer):
        found = import_keys(net, f"{old.outbox} --profile {command.profile}")
        assert (found["settled"], found["unsettled"], position_of(payer, "rent")) == (1, 1, rent)
        position_of(payer, "wages")
