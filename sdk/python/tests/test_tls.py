"""A network that is founded as the runbook says, so that its API needs TLS and a credential."""

import asyncio
import dataclasses
import datetime
import ipaddress
import json
import os
import socket
import ssl
import subprocess
import threading
from collections.abc import Iterator
from pathlib import Path

import pytest
from conftest import free_ports
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from stand_ins import eavesdropping

import epochal


def issue_certificate(folder: Path, name: str) -> None:
    key, now = ec.generate_private_key(ec.SECP256R1()), datetime.datetime.now(datetime.UTC)
    subject, day = x509.Name.from_rfc4514_string(f"CN={name}"), datetime.timedelta(days=1)
    builder = x509.CertificateBuilder(subject, subject, key.public_key(), 1, now - day, now + day)
    hosts = x509.SubjectAlternativeName([x509.IPAddress(ipaddress.ip_address("127.0.0.1"))])
    certificate = builder.add_extension(hosts, critical=False).sign(key, hashes.SHA256())
    pem, plain = serialization.Encoding.PEM, serialization.NoEncryption()
    (folder / f"{name}.pem").write_bytes(certificate.public_bytes(pem))
    (folder / f"{name}.key").touch(0o600)
    (folder / f"{name}.key").write_bytes(key.private_bytes(pem, serialization.PrivateFormat.PKCS8, plain))


@pytest.fixture(scope="module")
def profile(
    request: pytest.FixtureRequest, tmp_path_factory: pytest.TempPathFactory
) -> Iterator[epochal.Profile]:
    folder, port, program = tmp_path_factory.mktemp("tls"), free_ports(), os.environ["EPOCHAL"]
    peer, api = f"127.0.0.1:{port}", f"127.0.0.1:{port + 1}"

    def run(line: str) -> str:
        return subprocess.check_output([program, *line.split()], cwd=folder, text=True, timeout=120).strip()

    issue_certificate(folder, "api")
    operator, governor, client = (run(f"keygen {role}.key") for role in ["operator", "governor", "client"])
    second = f"127.0.0.1:{port + 2}"
    run(f"cosigner init --home cosigner --address {second} --listen {second} --out pairing")
    cosigner = subprocess.Popen(
        [program, "cosigner", "--home", "cosigner"], cwd=folder, stderr=subprocess.PIPE
    )
    request.addfinalizer(cosigner.communicate)
    request.addfinalizer(cosigner.terminate)
    assert cosigner.stderr and b"started" in cosigner.stderr.readline()
    run(
        "genesis founder --cosigner pairing --cosigner-shares-machine "
        f"--home home --name bank --address {peer} --stake 1000000 --operator-key {operator} "
        f"--tls-certificate api.pem --tls-key api.key --peer-listen {peer} --api-listen {api} --out bank.json"
    )
    accounts = f"--client 0:{client} --accounts 0:EUR:0.09:2"
    accounts += f" --client 0:{run('keygen service.key')} --accounts 1:EUR:9.00:2"
    run(f"genesis assemble bank.json --name n --governor {governor} {accounts}")
    digest = json.loads(run("genesis digest genesis.json --json"))["digest"]
    run(f"genesis install genesis.json --home home --digest {digest}")
    run("credential payroll --read-all --out payroll.token --home home")
    (folder / "epochal.toml").write_text(
        f"endpoints = ['https://{api}']\ndigest = '{digest}'\n"
        "token_file = 'payroll.token'\nca_file = 'api.pem'\nkey = 'client.key'"
    )
    run("credential service --client 1 --out service.token --home home")
    with subprocess.Popen([program, "node", "--home", "home"], cwd=folder) as node:
        try:
            profile = dataclasses.replace(epochal.Profile.read(folder / "epochal.toml"), trust_file=None)
            epochal.Client(profile, deadline=120).close()
            yield profile
        finally:
            node.terminate()


def test_a_caller_with_a_credential_pays_over_tls(profile: epochal.Profile) -> None:
    assert profile.key
    with epochal.Client(profile) as client:
        key = epochal.SecretKey.read(profile.key)
        signer = epochal.Signer(client.light_client.network, key, epochal.Sender.client(0), 0)
        assert client.submit(signer.transfer(epochal.Transfer(0, 1, 4)), 120).entry.outcome == epochal.Done()
        assert client.balance(1).account == epochal.Account(13, 0, "EUR", postings=1)


def test_a_credential_that_may_only_pay_pays_alone_and_in_batches_and_is_refused_all_else(
    profile: epochal.Profile, tmp_path: Path
) -> None:
    assert profile.ca_file
    folder, sender = profile.ca_file.parent, epochal.Sender.client(1)
    key, token = epochal.open_key(folder / "service.key"), (folder / "service.token").read_text()

    async def pay() -> None:
        own = dataclasses.replace(profile, token=token, trust_file=tmp_path / "trust")
        async with await epochal.AsyncClient.connect(own) as client:
            network, amount = (
                client.light_client.network,
                (await client.currencies(120))["EUR"].minor_units("0.01"),
            )
            payment = epochal.Transfers.of([epochal.Transfer(2, 3, amount)])
            first = await client.submit_once(epochal.Outbox(tmp_path, network, key, sender), "rent", payment)
            signer = epochal.Signer(network, key, sender, (await client.sequences(sender)).next)
            rest = await asyncio.gather(*(client.submit(signer.sign(payment)) for _ in range(50)))
            assert all(each.entry.outcome for each in (first, *rest)) and await client.receipt(sender, 50)
            assert (await client.directory()).members

            others = epochal.Signer(network, profile.open_key(), epochal.Sender.client(0), 0)
            calls = [client.balance(0), client.balance(2), client.log(1), client.sequences(others.sender)]
            voids = (client.submit(others.void(sequence)) for sequence in (5, 6))
            for error in await asyncio.gather(*calls, *voids, return_exceptions=True):
                assert isinstance(error, epochal.Declined) and error.code == "FORBIDDEN"

    asyncio.run(pay())


@pytest.mark.parametrize("token", [None, "guess"])
def test_a_caller_without_a_credential_is_told_so(profile: epochal.Profile, token: str | None) -> None:
    with pytest.raises(epochal.Declined, match="credential"):
        epochal.Client(dataclasses.replace(profile, token=token))


def test_a_certificate_from_anyone_else_is_refused(profile: epochal.Profile, tmp_path: Path) -> None:
    issue_certificate(tmp_path, "other")
    for ca_file in [tmp_path / "other.pem", None]:
        with pytest.raises(epochal.Declined, match="certificate that is not accepted"):
            epochal.Client(dataclasses.replace(profile, ca_file=ca_file), deadline=3)


def test_a_wrong_scheme_is_named(profile: epochal.Profile) -> None:
    plain = [url.replace("https:", "http:") for url in profile.endpoints]
    with pytest.raises(epochal.Declined, match="needs TLS"):
        epochal.Client(dataclasses.replace(profile, endpoints=plain))


def test_a_certificate_is_good_only_at_the_endpoint_of_its_label(
    profile: epochal.Profile, tmp_path: Path
) -> None:
    assert profile.ca_file
    issue_certificate(tmp_path, "other")
    shown, other, banks = profile.ca_file.read_text(), (tmp_path / "other.pem").read_text(), tmp_path / "all"
    profile = dataclasses.replace(profile, ca_file=banks)
    banks.write_text(f"endpoint: https://b.example:1\n{other}endpoint: {profile.endpoints[0]}/\n{shown}")
    epochal.Client(profile).close()
    banks.write_text(f"endpoint: https://b.example:1\n{shown}endpoint: {profile.endpoints[0]}/\n{other}")
    with pytest.raises(epochal.Declined, match="certificate that is not accepted"):
        epochal.Client(profile)


def test_what_one_endpoint_is_sent_is_refused_at_another(profile: epochal.Profile) -> None:
    heard: list[str] = []

    with eavesdropping(heard) as url, pytest.raises(epochal.Declined):
        epochal.Client(dataclasses.replace(profile, endpoints=[url]))
    with pytest.raises(epochal.Declined, match="made for another endpoint"):
        epochal.Client(dataclasses.replace(profile, token=heard[0]))


def test_an_issuing_authority_is_trusted_without_its_root(tmp_path: Path) -> None:
    def certify(name: str, extension: str, issuer: str = "") -> None:
        line = f"openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN={name}"
        line += f" -addext {extension} -keyout {name}.key -out {name}.pem"
        line += f" -CA {issuer}.pem -CAkey {issuer}.key" if issuer else ""
        subprocess.run(line.split(), cwd=tmp_path, check=True, capture_output=True)

    certify("root", "keyUsage=keyCertSign")
    certify("issuing", "keyUsage=keyCertSign", "root")
    certify("node", "subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE", "issuing")
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(tmp_path / "node.pem", tmp_path / "node.key")
    tls.set_alpn_protocols(["h2"])
    with tls.wrap_socket(socket.create_server(("127.0.0.1", 0)), server_side=True) as server:
        url, heard = f"https://127.0.0.1:{server.getsockname()[1]}", []
        threading.Thread(target=lambda: heard.append(server.accept()[0].recv(3)), daemon=True).start()
        with pytest.raises(epochal.OutcomeUnknown):
            epochal.Client(epochal.Profile([url], "00" * 32, ca_file=tmp_path / "issuing.pem"), deadline=3)
        assert heard == [b"PRI"]
