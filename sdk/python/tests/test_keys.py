"""Keys that the command made, in encrypted files and in SoftHSM, pay on a real network."""

import json
import multiprocessing
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pkcs11
import pytest
from conftest import Localnet
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from pkcs11 import Attribute

import epochal
from epochal import Client, Done, KeyUnusable, Profile, Sender, Signer, Void, open_key
from epochal.keys import ModuleKey

SECRET = "2468 é"
MODULES = ["/usr/lib/softhsm", "/usr/lib64/pkcs11", "/usr/local/lib/softhsm"]


@pytest.fixture(scope="module")
def folder(localnet: Localnet, tmp_path_factory: pytest.TempPathFactory) -> Iterator[Path]:
    """It has the profiles `file.toml` and `module.toml`, each with a client and a key of that kind."""
    folder = tmp_path_factory.mktemp("keys")
    module = next(path for each in MODULES if (path := Path(each, "libsofthsm2.so")).exists())
    (folder / "conf").write_text(f"directories.tokendir = {tmp_path_factory.mktemp('tokens')}")
    (folder / "secret").write_bytes(f"\ufeff{SECRET}\r\n".encode())
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("SOFTHSM2_CONF", str(folder / "conf"))
        patch.setenv("EPOCHAL_PASSPHRASE_FILE", str(folder / "secret"))
        token = ["--init-token", "--free", "--label", "Bank A", "--so-pin", "135790", "--pin", SECRET]
        subprocess.run(["softhsm2-util", *token], check=True, capture_output=True)
        uri = f"pkcs11:token=Bank%20A;object=payments?module-path={module}"
        for name, key, location in [("file", "key.pem", folder / "key.pem"), ("module", uri, uri)]:
            public = localnet.command(f"keygen {location}" + " --encrypt" * (name == "file"))
            operator = f"--as 0 --key {localnet.folder}/operator-0.key"
            made = json.loads(localnet.command(f"member register-client {public} {operator} --json"))
            (folder / f"{name}.toml").write_text(
                f"endpoints = {localnet.profile.endpoints}\ndigest = '{localnet.profile.digest}'\n"
                f"client = {made['outcome']['created']}\nkey = '{key}'"
            )
        # This library fails on a module that is initialised already, so it comes before any key.
        pkcs11.lib(str(module))
        yield folder


def module_of(uri: str) -> str:
    return uri.partition("module-path=")[2]


def test_a_module_refuses_each_mistake_by_name(folder: Path) -> None:
    """It comes first, since a process that has logged in is not asked for the PIN again."""
    uri = str(Profile.read(folder / "module.toml").key)
    for location, pin, why in [
        (uri, "1357", "PIN .* is wrong"),
        (uri, "", "not tried"),
        (uri.replace("Bank", "Other"), SECRET, "0 tokens"),
        (uri.replace("payments", "other"), SECRET, "0 Ed25519 key pairs"),
        (uri + ".missing", SECRET, "cannot load"),
    ]:
        with pytest.raises(KeyUnusable, match=why):
            open_key(location, pin)


def test_a_key_that_asks_for_the_pin_at_each_signature_is_refused_when_it_is_opened(folder: Path) -> None:
    uri = str(Profile.read(folder / "module.toml").key)
    logged_in = open_key(f"{uri}&pin-source=file://{folder}/secret", "unused")
    session = pkcs11.lib(module_of(uri)).get_token(token_label="Bank A").open()
    session.generate_keypair(
        pkcs11.KeyType.EC_EDWARDS,
        label="guarded",
        public_template={Attribute.EC_PARAMS: bytes.fromhex("06032b6570")},
        private_template={Attribute.ALWAYS_AUTHENTICATE: True},
    )
    with pytest.raises(KeyUnusable, match="CKA_ALWAYS_AUTHENTICATE"):
        open_key(uri.replace("payments", "guarded"))
    assert Signer(bytes(32), logged_in, Sender.client(0), 0).sign(Void()).key == logged_in.public


@pytest.mark.parametrize("kind", ["file", "module"])
def test_one_profile_serves_the_command_and_the_sdk(localnet: Localnet, folder: Path, kind: str) -> None:
    profile = Profile.read(path := folder / f"{kind}.toml")
    localnet.command(f"account open EUR --profile {path}")
    assert profile.client is not None
    key, sender = profile.open_key(), Sender.client(profile.client)
    with Client(profile) as client:
        network = client.light_client.network
        outbox, opening = epochal.Outbox(folder / "outbox", network, key, sender), epochal.OpenAccount("EUR")
        first, again = (client.submit_once(outbox, "open", opening).entry for _ in range(2))
        assert isinstance(first.outcome, epochal.Created) and again == first

        for until in (None, time.time_ns() // 1000 + 600 * 10**6):
            sequence = client.sequences(sender).next
            one, twin = (Signer(network, key, sender, sequence).sign(opening, until) for _ in range(2))
            assert client.submit(one).entry.outcome and until in (None, one.deadline)
            with pytest.raises(epochal.SequenceTaken):
                client.submit(twin)
        assert client.submit(Signer(network, key, sender, 0).void(sequence + 1)).entry.outcome == Done()


def test_a_key_file_opens_as_windows_saves_it_and_only_with_its_passphrase(
    folder: Path, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    saved = tmp_path / "key.pem"
    saved.write_text((folder / "key.pem").read_text(), "utf-8-sig", newline="\r\n")
    assert open_key(saved, SECRET).public == open_key(folder / "key.pem").public
    monkeypatch.delenv("EPOCHAL_PASSPHRASE_FILE")
    for passphrase, why in [("other", "is wrong"), ("", "is wrong"), (None, "EPOCHAL_PASSPHRASE_FILE")]:
        with pytest.raises(KeyUnusable, match=why):
            open_key(saved, passphrase)
    saved.write_text("01" * 32)
    saved.chmod(0o640)
    with pytest.raises(KeyUnusable, match="chmod 600"):
        open_key(saved)


def test_a_modules_key_says_so_in_a_forked_child_and_still_signs_in_its_parent(folder: Path) -> None:
    key = ModuleKey(str(Profile.read(folder / "module.toml").key), SECRET)
    before = key.sign(b"message")

    def work() -> None:
        with pytest.raises(KeyUnusable, match="fork"):
            key.sign(b"message")

    (child := multiprocessing.get_context("fork").Process(target=work)).start()
    child.join()
    assert (child.exitcode, key.sign(b"message")) == (0, before)


def test_each_key_signs_again_once_its_token_is_back(folder: Path, tmp_path: Path) -> None:
    uri = str(Profile.read(folder / "module.toml").key)
    keys = [ModuleKey(uri, SECRET) for _ in range(2)]
    before = keys[0].sign(b"message")
    [token] = Path((folder / "conf").read_text().partition(" = ")[2]).iterdir()
    for key in keys:
        away = token.rename(tmp_path / "away")
        with pytest.raises(KeyUnusable):
            key.sign(b"message")
        away.rename(token)
        assert [each.sign(b"message") for each in keys] == [before] * 2


def test_a_token_that_is_away_ends_no_session_of_the_host_program(folder: Path, tmp_path: Path) -> None:
    """It comes last of those with a module, since it leaves the token away."""
    uri = str(Profile.read(folder / "module.toml").key)
    [token] = Path((folder / "conf").read_text().partition(" = ")[2]).iterdir()
    line = "softhsm2-util --init-token --free --label host --so-pin 135790 --pin 246810"
    subprocess.run(line.split(), check=True, capture_output=True)
    library: Any = pkcs11.lib(module_of(uri))
    library.reinitialize()
    hosts = library.get_token(token_label="host").open(user_pin="246810")
    secret, key = hosts.generate_key(pkcs11.KeyType.AES, 128, label="the host's"), ModuleKey(uri, SECRET)
    token.rename(tmp_path / "away")
    with pytest.raises(KeyUnusable):
        key.sign(b"message")
    assert list(hosts.get_objects({Attribute.LABEL: "the host's"})) == [secret]


def test_a_faulty_signature_is_never_used_and_takes_no_sequence() -> None:
    class Faulty:
        public = epochal.SecretKey(bytes(32)).public

        def sign(self, message: bytes) -> bytes:
            return Ed25519PrivateKey.from_private_bytes(bytes([1]) * 32).sign(message)

    signer = Signer(bytes(32), Faulty(), Sender.client(0), 7)
    with pytest.raises(KeyUnusable, match="does not verify"):
        signer.sign(Void())
    assert signer.next_sequence == 7


@pytest.mark.parametrize(
    ("uri", "why"),
    [
        ("token=a;object=k", "`module-path` is missing"),
        ("token=a;object=k;id=%01?module-path=m", "`id` is not supported"),
        ("token=a;object=k;object=j?module-path=m", "twice"),
        ("token=a;object=k?module-path=m&pin-value=1234", "use `pin-source`"),
        ("token=a;object=k?module-path=m&pin-source=file://vault/pin", "another host"),
    ],
)
def test_a_uri_that_could_mislead_is_refused(uri: str, why: str) -> None:
    with pytest.raises(epochal.Malformed, match=why):
        open_key(f"PKCS11:{uri}")
