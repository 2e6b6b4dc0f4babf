"""Founds a network as the runbooks say, with TLS and credentials, and gives three of its banks gateways."""

import base64
import json
import os
import secrets
import shlex
import shutil
import signal
import subprocess
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Any, TypeVar

from banking.clocks import Clocks

BANKS = range(3)
# A bank's first account is its settlement account. Its last is so small that payments from it are refused.
OPENING = [500_000_000, 100_000_000, 20_000]
LEAVER, JOINER, SILENT = 3, 4, 5
# The other bank stays on permanent tags.
WITH_KEY_FILES = (0, 2)
BICS = {0: "BANKFRPP", 1: "BANKDEFF", 2: "BANKITMM", SILENT: "BANKESMM"}
GATEWAY = """listen = "127.0.0.1:{port}"
tls = {{ certificate = "tls.pem", key = "tls.key" }}
store = "{store}"
{key_file}
decryption_keys = ["details-{bank}.key"]

[[callers]]
name = "core"
token_file = "core-{bank}.token"
clients = [{bank}]
webhook = {{ url = "https://localhost:{hooks}/{bank}", secret_file = "hook.secret", day_ends = true }}
"""
T = TypeVar("T")


def accounts_of(bank: int) -> range:
    return range(bank * len(OPENING), (bank + 1) * len(OPENING))


def wait_for(what: str, look: Callable[[], T | None], seconds: float = 180) -> T:
    deadline = time.monotonic() + seconds
    while not (found := look()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"gave up waiting for {what}")
        time.sleep(0.2)
    return found


def psql(database: str, statement: str) -> None:
    subprocess.run(["psql", "-Xq", database, "-c", statement], check=True)


class Process:
    """A server. A signal reaches its children too, as the failure of its machine would."""

    def __init__(self, name: str, command: str, user: str | None = None) -> None:
        self.name, self.command, self.user = name, shlex.split(command), user
        self.start()

    def start(self) -> None:
        with Path(f"{self.name}.log").open("a") as log:
            self.log_start = log.tell()
            self.process = subprocess.Popen(self.command, stdout=log, stderr=log, user=self.user)

    def has_opened_its_store(self) -> bool:
        """A gateway does not start while its database is down. This starts it again, as systemd would."""
        has_ended = self.process.poll() is not None
        said = Path(f"{self.name}.log").read_bytes()[self.log_start :]
        if has_ended and (b"cannot open the store in PostgreSQL" in said or b"the store failed" in said):
            self.start()
        return b"The gateway listens" in said

    def send(self, number: signal.Signals) -> None:
        if self.process.poll() is not None:
            return
        pid = self.process.pid
        os.kill(pid, signal.SIGSTOP)
        for each in [*map(int, Path(f"/proc/{pid}/task/{pid}/children").read_text().split()), pid]:
            with suppress(ProcessLookupError):
                os.kill(each, number)

    def kill(self) -> None:
        self.send(signal.SIGKILL)
        self.process.wait()


class Network:
    """All of it lives in the present folder, on a hundred ports from `port` on."""

    def __init__(self, epochal: Path, port: int, clocks: Clocks, gateways: list[int]) -> None:
        self.clocks, self.joiner_has_client = clocks, threading.Event()
        self.epochal, self.port, self.hooks_port = epochal, port, port + 61
        self.processes: dict[str, Process] = {}
        self.gateway_ports = [[port + 70 + 10 * bank + n for n in range(gateways[bank])] for bank in BANKS]
        self.databases = {bank: self.database(f"bank{bank}") for bank in BANKS if gateways[bank] > 1}
        self.tokens = [secrets.token_hex(32) for _ in BANKS]
        self.hook_secret = secrets.token_bytes(32)
        self.more_rules = ""

    def database(self, name: str) -> str:
        return f"postgres://bank@localhost:{self.port + 60}/{name}?sslmode=require"

    def run(self, command: str, bank: int = 0) -> list[Any]:
        words = [str(self.epochal), *shlex.split(command), "--json"]
        home = {**os.environ, "EPOCHAL_HOME": f"node-{bank}"}
        done = subprocess.run(words, capture_output=True, text=True, env=home, check=False)
        if done.returncode:
            raise RuntimeError(f"epochal {command}: {done.stderr}")
        return [json.loads(line) for line in done.stdout.splitlines()]

    def serve(self, name: str, command: str) -> None:
        self.processes[name] = Process(name, f"{self.epochal} {command}")

    def key(self, name: str) -> str:
        return str(self.run(f"keygen {name}.key")[0]["proved_key"])

    def home_options(self, bank: int) -> str:
        """Starts a bank's cosigner, and gives the options with which it founds or applies."""
        peer, api, cosigner = (f"127.0.0.1:{self.port + 10 * kind + bank}" for kind in range(3))
        self.run(f"cosigner init --home cosigner-{bank} --address {cosigner} --out {bank}.pairing")
        self.serve(f"cosigner-{bank}", f"cosigner --home cosigner-{bank}")
        return (
            f"--home node-{bank} --name 'Bank {bank}' --address {peer} --peer-listen {peer} "
            f"--api-listen {api} --operator-key {self.key(f'operator-{bank}')} "
            f"--cosigner {bank}.pairing --cosigner-shares-machine --out bank-{bank}.json"
        )

    def found(self) -> None:
        founders = range(JOINER)
        for bank in founders:
            client = self.key(f"client-{bank}")
            self.run(f"genesis founder {self.home_options(bank)} --stake 1000000 --client-key {client}")
        files = " ".join(f"bank-{bank}.json" for bank in founders)
        opening = " ".join(f"--accounts {bank}:EUR:{cents}minor:1" for bank in founders for cents in OPENING)
        rules = f"--name Day --governor {self.key('governor')} --currency EUR:2 {opening}"
        rules += f" --cutoff {self.clocks.cutoff:%T} --time-zone {self.clocks.rule}{self.more_rules}"
        digest = self.run(f"genesis assemble {files} {rules}")[0]["digest"]
        for bank in founders:
            self.run(f"genesis install genesis.json {files} --home node-{bank} --digest {digest}")
            self.serve(f"node-{bank}", f"node --home node-{bank}")
        certificate = (
            "openssl req -x509 -newkey rsa:2048 -nodes -keyout tls.key -out tls.pem -subj /CN=localhost "
            "-addext subjectAltName=DNS:localhost -addext basicConstraints=critical,CA:FALSE"
        )
        subprocess.run(certificate.split(), check=True, capture_output=True)
        os.environ["SSL_CERT_FILE"] = str(Path("tls.pem").resolve())
        Path("hook.secret").write_bytes(base64.b64encode(self.hook_secret))
        self.start_database()
        for bank in BANKS:
            self.open_bank(bank, digest, self.databases.get(bank, f"store-{bank}"))
        self.start_followers()

    def start_followers(self) -> None:
        """The operator has two, which borrow the first bank's credential and endpoints."""
        psql(self.database("postgres"), "CREATE DATABASE scheme ENCODING UTF8 TEMPLATE template0")
        Path("follower.toml").write_text(f'database = "{self.database("scheme")}"\n')
        lines = Path("gateway-0a/epochal.toml").read_text().splitlines(keepends=True)
        for name in ("follower-a", "follower-b"):
            Path(name).mkdir()
            profile = Path(name, "epochal.toml")
            profile.write_text("".join(line for line in lines if not line.startswith(("client", "key"))))
            self.serve(name, f"follower --config follower.toml --profile {profile}")

    def start_database(self) -> None:
        initdb = Path(shutil.which("initdb") or max(Path("/usr/lib/postgresql").glob("*/bin/initdb")))
        user = "nobody" if os.geteuid() == 0 else None
        os.environ["PGPASSWORD"] = secrets.token_hex(16)
        folder, port = Path("database"), self.port + 60
        folder.mkdir()
        (folder / "password").write_text(os.environ["PGPASSWORD"])
        for file in ("tls.pem", "tls.key"):
            shutil.copy(file, folder)
        if user:
            for path in (folder, *folder.iterdir()):
                shutil.chown(path, user)
        create = f"{initdb} -D database/data -U bank -A scram-sha-256 --pwfile database/password"
        subprocess.run(create.split(), check=True, stdout=subprocess.DEVNULL, user=user)
        tls = "-c ssl=on -c ssl_cert_file=../tls.pem -c ssl_key_file=../tls.key"
        server = f"{initdb.with_name('postgres')} -D database/data -h 127.0.0.1 -p {port} -k '' {tls}"
        self.processes["database"] = Process("database", server, user)
        log = Path("database.log")
        wait_for("the database", lambda: "ready to accept" in log.read_text())
        for bank in self.databases:
            psql(self.database("postgres"), f"CREATE DATABASE bank{bank}")

    def open_bank(self, bank: int, digest: str, store: str) -> None:
        operator = f"--as {bank} --key operator-{bank}.key"
        self.run(f"governor set-bic {bank} {BICS[bank]} --as 0 --key governor.key")
        self.run(f"member set-settlement-accounts {accounts_of(bank)[0]} {operator}")
        key = self.run(f"keygen --encryption details-{bank}.key")[0]["encryption_key"]
        self.run(f"member set-encryption-key {key} {operator}")
        credential = [str(self.epochal), "credential", "gateway", "--out", f"gateway-{bank}.token"]
        subprocess.run(credential, check=True, capture_output=True)
        self.run(f"member add-credential gateway-{bank}.token --read-all --expires 90days {operator}")
        # The nodes take about a second to learn of a credential, and a gateway does not start without one.
        time.sleep(2)
        Path(f"core-{bank}.token").write_text(self.tokens[bank])
        endpoints = [f"https://127.0.0.1:{self.port + 10 + (bank + n) % JOINER}" for n in range(JOINER)]
        for site, port in enumerate(self.gateway_ports[bank]):
            name = f"gateway-{bank}{'abcdefghij'[site]}"
            profile = {
                "endpoints": endpoints,
                "digest": digest,
                "token_file": f"../gateway-{bank}.token",
                "ca_file": f"../node-{bank}/banks.pem",
                "client": bank,
                "key": f"../client-{bank}.key",
            }
            Path(name).mkdir()
            lines = [f"{setting} = {json.dumps(value)}\n" for setting, value in profile.items()]
            Path(name, "epochal.toml").write_text("".join(lines))
            key_file = f'key_file = "{name}/key-file"' * (bank in WITH_KEY_FILES)
            config = GATEWAY.format(
                port=port, store=store, key_file=key_file, bank=bank, hooks=self.hooks_port
            )
            Path(f"{name}.toml").write_text(config)
            self.serve(name, f"gateway --config {name}.toml --profile {name}/epochal.toml")

    def replace_a_member(self) -> None:
        """One bank joins and another leaves. It returns when both have taken effect."""
        patient = "--timeout 3min"
        governor = f"--as 0 --key governor.key {patient}"
        self.run(f"apply {self.home_options(JOINER)}")
        self.run(f"governor admit bank-{JOINER}.json {governor}")
        for bank in (0, 1):
            self.run(f"invite bank-{JOINER}.json --home node-{bank} --out invitation-{bank}.json", bank)
        self.serve("joiner", f"join invitation-0.json invitation-1.json --home node-{JOINER} {patient}")
        operator = f"--as {JOINER} --key operator-{JOINER}.key {patient}"
        self.run(f"member register-client {self.key('joiner')} {operator}")
        self.joiner_has_client.set()
        opened = self.run(f"account open EUR --as {JOINER} --key joiner.key {patient}")
        account, funder = opened[0]["outcome"]["created"], f"--as {LEAVER} --key client-{LEAVER}.key"
        self.run(
            f"transfer --from {accounts_of(LEAVER)[0]} --to {account} --amount 10000.00 {funder} {patient}"
        )
        node_key, cosigner = (
            self.run(f"keygen {file} --show")[0]["public_key"]
            for file in (f"node-{JOINER}/node.key", f"cosigner-{JOINER}/cosigner.key")
        )
        self.run(f"validator name-cosigner {node_key} {cosigner} {operator}")
        self.run(f"validator stake 1000000 --from {account} {operator}")
        self.run(f"validator leave --as {LEAVER} --key operator-{LEAVER}.key {patient}")

        def has_changed() -> bool:
            with suppress(RuntimeError):
                self.run(f"governor close {governor}")
            time.sleep(5)
            seats = self.run(f"trust show {patient}")[0]["committee"]
            return sorted(seat["member"] for seat in seats) == [*BANKS, JOINER]

        wait_for("the change of members", has_changed)

    def stop(self) -> None:
        for process in self.processes.values():
            process.kill()
