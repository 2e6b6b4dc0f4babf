"""An outbox takes new keys although it cannot read every receipt of its client's."""

import base64
import contextlib
import json
import re
import subprocess
from collections.abc import Iterator
from pathlib import Path

import epochal
import pytest
from machine import free_ports, wait_until

from clients import Client, Command
from network import EPOCHAL, PAYEE, PAYER, Net
from test_other_folders import pay_untagged
from test_outbox import TRANSFER, file_of, position_of

BANK = "--as 0 --key operator-0.key"


@contextlib.contextmanager
def serving(net: Net, role: str = "node", home: str = "validator-0") -> Iterator[None]:
    words = [EPOCHAL, role, "--home", home, "--stop-with-stdin"]
    with subprocess.Popen(words, cwd=net.home, stdin=subprocess.PIPE):
        yield


@pytest.fixture
def net(tmp_path: Path, protocol: list[str]) -> Iterator[Net]:
    """A network whose one node each scenario starts and stops itself."""
    line = f"localnet --once --no-gateway --validators 1 --epoch-length 1h --listen 127.0.0.1:{free_ports()}"
    subprocess.run([EPOCHAL, *line.split(), *protocol], cwd=tmp_path, check=True)
    net = Net(tmp_path / "localnet")
    with contextlib.closing(net.proxies[0]), serving(net, "cosigner", "cosigner-0"):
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
    text = config.read_text().replace("localnet = true", f'api_url = "{url}"')
    config.write_text(f'{text}\n[api_tls]\ncertificate = "api.pem"\nkey = "api.key"\n')
    return home / "api.pem"


def test_a_credential_that_only_pays_is_not_stopped_by_its_clients_proof(net: Net, payer: Client) -> None:
    """S311. Nor is it stopped by wide gaps, although it may not read the records that show them."""
    with serving(net):
        net.run(f"return {net.run(TRANSFER)['position']}")
        for sequence in 1000, 500_000:
            net.run(f"void client:0 {sequence} --key client.key")
        net.run("credential pay --out pay.token")
        net.run(f"member add-credential pay.token --client 0 --expires 9days {BANK}")
    files = f'token_file = "{net.home}/pay.token"\nca_file = "{require_tokens(net)}"\n'
    payer.profile.write_text(payer.profile.read_text().replace("http:", "https:") + files)
    with serving(net):
        wait_until(
            lambda: Command(payer.profile).run("receipt get client:0 0").verdict == "done", "the token"
        )
        position_of(payer, "rent")


def lose_history(net: Net) -> None:
    """The node loses some of the client's requests, among which is the 64th entry."""
    config = net.home / "validator-0/config.toml"
    config.write_text(config.read_text() + "\n[history]\nsegment_kib = 64\n")
    profile = epochal.Profile.read(net.home / "epochal.toml")
    with serving(net), epochal.Client(profile) as client:
        sender = epochal.Sender.client(0)
        signer = epochal.Signer(
            client.light_client.network, profile.open_key(), sender, client.sequences(sender).next
        )
        for _ in range(100):
            client.submit(
                signer.sign(epochal.Transfers.of([epochal.Transfer(PAYEE, PAYER, 1) for _ in range(100)]))
            )
        net.run("governor close --as 0 --key governor.key")
        wait_until(lambda: net.run(TRANSFER)["epoch"] > 1, "the close")
    with serving(net):
        net.run(TRANSFER)
    for index in net.home.glob("validator-0/data/*.index"):
        name, span, _ = index.name.split(".")
        first, last = map(int, span.split("-"))
        if first <= 64 <= last:
            index.with_name(name).unlink()


@pytest.fixture
def waived(net: Net) -> Iterator[None]:
    """The node has lost some of the client's requests, and the governors have waived them."""
    lose_history(net)
    with serving(net):
        net.run("governor waive-history 33 96 --as 0 --key governor.key")
        yield


@pytest.mark.protocol(2)
@pytest.mark.usefixtures("waived")
def test_the_error_after_a_waiver_of_history_says_how_to_go_on(payer: Client) -> None:
    """S319."""
    said = payer.pay("rent", timeout=5).said
    assert (advice := re.search(r"write (\d+) into (\S+since)", said)), said
    (payer.profile.parent / advice[2]).write_text(advice[1])
    position_of(payer, "rent")


@pytest.mark.usefixtures("waived")
def test_a_new_folder_takes_a_key_after_a_waiver_of_history(payer: Client) -> None:
    assert payer.pay("rent", timeout=5).verdict == "done"


@pytest.mark.protocol(2)
@pytest.mark.usefixtures("waived")
def test_an_earlier_releases_folder_takes_a_key_after_an_older_waiver(
    payer: Client, command: Command
) -> None:
    command.run(f"{TRANSFER} --sign-to old.json")
    signed = json.loads(payer.profile.with_name("old.json").read_text())["request"]
    file_of(payer, "old").write_bytes(base64.b64decode(signed))
    assert payer.pay("rent", timeout=5).verdict == "done"


@pytest.mark.known_bug("S319")
@pytest.mark.protocol(2)
@pytest.mark.usefixtures("waived")
def test_a_new_folder_takes_a_key_after_a_waiver_under_version_2(command: Command) -> None:
    assert command.pay("rent", timeout=5).verdict == "done"


@pytest.mark.known_bug("S504")
def test_an_earlier_releases_key_below_missing_history_is_not_paid_again(net: Net, command: Command) -> None:
    with serving(net):
        pay_untagged(net, "rent")
    lose_history(net)
    with serving(net):
        net.run("balance 0")
        assert command.pay("rent", timeout=10).verdict != "done"
