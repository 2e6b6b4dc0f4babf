"""A localnet that clients reach through proxies, which can lose what passes."""

import contextlib
import json
import os
import socket
import subprocess
import threading
import tomllib
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any

import epochal
from machine import free_ports, wait_until

EPOCHAL = os.environ["EPOCHAL"]
OPENING_BALANCE = 1_000_000
PAYER, PAYEE = 2, 3


class Proxy:
    """Passes TCP to one node."""

    def __init__(self, url: str) -> None:
        self._port, self._server = int(url.rpartition(":")[2]), socket.create_server(("127.0.0.1", 0))
        self.url = f"http://127.0.0.1:{self._server.getsockname()[1]}"
        self.is_mute = False
        self.mutes_after: bytes | None = None
        """Once a client has sent these bytes, no answer passes."""
        self.holds = False
        """Whether all traffic then waits instead, those bytes included."""
        threading.Thread(target=self._accept, daemon=True).start()

    def close(self) -> None:
        self._server.shutdown(socket.SHUT_RDWR)

    def _accept(self) -> None:
        with self._server, contextlib.suppress(OSError):
            while True:
                threading.Thread(target=self._serve, args=self._server.accept()[:1], daemon=True).start()

    def _serve(self, client: socket.socket) -> None:
        with (
            client,
            contextlib.suppress(OSError),
            socket.create_connection(("127.0.0.1", self._port)) as node,
        ):
            threading.Thread(target=self._pump, args=(client, node, False), daemon=True).start()
            self._pump(node, client, True)

    def _pump(self, source: socket.socket, sink: socket.socket, is_answer: bool) -> None:
        with contextlib.suppress(OSError):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(1 << 16):
                if not is_answer and self.mutes_after and self.mutes_after in data:
                    self.is_mute = True
                if self.holds:
                    wait_until(lambda: not self.is_mute, "the release of what is held")
                if not (is_answer and self.is_mute):
                    sink.sendall(data)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)


class Net:
    """Client 0 owns accounts 0 to 9, and has used sequence 0."""

    def __init__(self, home: Path) -> None:
        self.home, self._settings = home, tomllib.loads((home / "epochal.toml").read_text())
        self.urls: list[str] = self._settings["endpoints"]
        self.proxies = list(map(Proxy, self.urls))

    def profile(self, host: str) -> Path:
        """A profile of client 0 that goes through the proxies, in a folder of its own."""
        folder = self.home.with_name(host)
        folder.mkdir()
        (folder / "client.key").touch(0o600)
        (folder / "client.key").write_bytes((self.home / "client.key").read_bytes())
        settings = {
            "endpoints": [proxy.url for proxy in self.proxies],
            "follow_committee": False,
            "digest": self._settings["digest"],
            "client": 0,
            "key": "client.key",
        }
        path = folder / "epochal.toml"
        path.write_text("".join(f"{name} = {json.dumps(value)}\n" for name, value in settings.items()))
        return path

    def run(self, line: str) -> Any:
        """The last value that a command prints. It has the localnet's own profile, and must succeed."""
        printed = subprocess.check_output([EPOCHAL, "--json", *line.split()], cwd=self.home, timeout=120)
        return json.loads(printed.splitlines()[-1])

    def paid(self, account: int = PAYEE) -> int:
        """What the payee has got, in minor units."""
        return int(self.run(f"balance {account}")["balance"]) - OPENING_BALANCE

    def is_mute(self) -> bool:
        """Whether a proxy has seen the bytes that it waited for."""
        return any(proxy.is_mute for proxy in self.proxies)

    def next_sequence(self) -> int:
        with epochal.Client(epochal.Profile.read(self.home / "epochal.toml")) as client:
            return client.sequences(epochal.Sender.client(0)).next

    def move_to_version(self, version: int) -> None:
        """It uses no sequence of the client's."""
        before = self.run("balance 0")["epoch"]
        for motion in f"allow-version {version}", "close":
            self.run(f"governor {motion} --as 0 --key governor.key")
        wait_until(lambda: self.run("balance 0")["epoch"] > before, "the close")

    def losing_answers_after(self, sent: bytes) -> contextlib.AbstractContextManager[None]:
        return self._mute_after(sent, holds=False)

    def holding_all_from(self, sent: bytes) -> contextlib.AbstractContextManager[None]:
        return self._mute_after(sent, holds=True)

    @contextlib.contextmanager
    def _mute_after(self, sent: bytes, *, holds: bool) -> Iterator[None]:
        for proxy in self.proxies:
            proxy.mutes_after, proxy.holds = sent, holds
        yield
        for proxy in self.proxies:
            proxy.mutes_after, proxy.is_mute = None, False


@contextlib.contextmanager
def serving(
    home: Path, role: str = "node", folder: str = "validator-0", binary: Sequence[str] = (EPOCHAL,)
) -> Iterator[None]:
    """Runs the one node of the network in that folder, or its cosigner."""
    words = [*binary, role, "--home", folder, "--stop-with-stdin"]
    with subprocess.Popen(words, cwd=home, stdin=subprocess.PIPE):
        yield


def listens(port: int) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


def found(
    home: Path, port: int, assemble: str, install: str = "", binary: Sequence[str] = (EPOCHAL,)
) -> None:
    """Founds a network of one validator, laid out as a localnet, with more options for two of the steps.

    The folder must have the keys of the operator, the governor and the client, and the public halves of two.
    """

    def run(line: str) -> Any:
        return json.loads(subprocess.check_output([*binary, "--json", *line.split()], cwd=home))

    api, peer, cosigner = (f"127.0.0.1:{port + nth}" for nth in range(3))
    operator, governor = ((home / f"{name}.public").read_text() for name in ("operator-0", "governor"))
    run(f"cosigner init --home cosigner-0 --address {cosigner} --listen {cosigner} --out pairing")
    with serving(home, "cosigner", "cosigner-0", binary):
        wait_until(lambda: listens(port + 2), "the cosigner")
        run(
            f"genesis founder --home validator-0 --name bank --stake 1000 --address {peer} --localnet "
            f"--peer-listen {peer} --api-listen {api} --operator-key {operator} --cosigner pairing "
            "--out bank.json"
        )
        digest = run(f"genesis assemble bank.json --name test --governor {governor} {assemble}")["digest"]
        run(f"genesis install genesis.json --home validator-0 --digest {digest} {install}")
    profile = f'endpoints = ["http://{api}"]\ndigest = "{digest}"\nclient = 0\nkey = "client.key"\n'
    (home / "epochal.toml").write_text(profile)


@contextlib.contextmanager
def running(folder: Path, validators: int, *options: str) -> Iterator[Net]:
    home = folder / "localnet"
    line = (
        f"localnet --no-gateway --validators {validators} --epoch-length 1h --listen 127.0.0.1:{free_ports()}"
    )
    first = [EPOCHAL, "receipt", "get", "client:0", "0", "--timeout", "2s"]
    with contextlib.ExitStack() as stack:
        process = stack.enter_context(subprocess.Popen([EPOCHAL, *line.split(), *options], cwd=folder))
        stack.callback(process.terminate)

        def is_ready() -> bool:
            if process.poll() is not None:
                raise RuntimeError("the localnet did not start")
            is_founded = (home / "epochal.trust").exists()
            return is_founded and subprocess.run(first, cwd=home, capture_output=True).returncode == 0

        wait_until(is_ready, "the localnet's first transfer")
        net = Net(home)
        for proxy in net.proxies:
            stack.callback(proxy.close)
        yield net
