"""The processes of a network on this machine: each bank's node, cosigner and gateway, and a database."""

import http.client
import json
import os
import shutil
import signal
import subprocess
import tempfile
import time
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path
from typing import Any

TOKEN = "the-secret-token-of-the-bank"
PATIENCE_SECONDS = 120
# PostgreSQL refuses to run as root.
NOBODY = 65_534


class Broken(Exception):
    """A step failed, or a promise was not kept."""


def expect(holds: object, what: str) -> None:
    if not holds:
        raise Broken(what)


def until(what: str, holds: Callable[[], object]) -> None:
    deadline = time.monotonic() + PATIENCE_SECONDS
    while not holds():
        expect(time.monotonic() < deadline, f"gave up waiting until {what}")
        time.sleep(0.2)


class Bank:
    """One bank's folder and programs. Whatever it starts is of the release that it has installed."""

    def __init__(self, folder: Path, number: int, binary: Path, first_port: int) -> None:
        self.number, self.binary, self.folder = number, binary, folder / f"bank-{number}"
        self.home = self.folder / "home"
        ports = range(first_port + 4 * number, first_port + 4 * number + 4)
        self.peer, self.api, self.cosigner, self.gateway = (f"127.0.0.1:{port}" for port in ports)
        self.operator = f"--as {number} --key operator.key"
        self.running: dict[str, subprocess.Popen[bytes]] = {}
        self.folder.mkdir()

    def attempt(self, line: str) -> subprocess.CompletedProcess[str]:
        """Runs the command, with the profile in the bank's home."""
        return subprocess.run(
            [self.binary, "--json", *line.split()],
            cwd=self.folder,
            env=os.environ | {"EPOCHAL_HOME": str(self.home)},
            capture_output=True,
            text=True,
            timeout=5 * PATIENCE_SECONDS,
        )

    def lines(self, line: str) -> list[Any]:
        done = self.attempt(line)
        expect(done.returncode == 0, f"`{line}` failed at bank {self.number}: {done.stdout}{done.stderr}")
        return [json.loads(printed) for printed in done.stdout.splitlines()]

    def run(self, line: str) -> Any:
        """Returns the last value that the command printed."""
        return [None, *self.lines(line)][-1]

    def keygen(self, arguments: str) -> str:
        key = self.run(f"keygen {arguments}")
        return str(key.get("proved_key") or key["encryption_key"])

    def status(self) -> dict[str, Any]:
        """It is empty if the node does not answer."""
        done = self.attempt("status --timeout 2s")
        return dict(json.loads(done.stdout)) if done.stdout else {}

    def await_status(self, **wanted: object) -> None:
        until(f"bank {self.number} has {wanted}", lambda: wanted.items() <= self.status().items())

    def start(self, *programs: str) -> None:
        arguments = {
            "cosigner": "--home cosigner",
            "node": "--home home",
            "gateway": "--config gateway.toml --profile home/epochal.toml",
        }
        for program in programs:
            with open(self.folder / f"{program}.log", "ab") as log:
                command: list[str | Path] = [self.binary, program, *arguments[program].split()]
                self.running[program] = subprocess.Popen(command, cwd=self.folder, stdout=log, stderr=log)

    def stop(self, *programs: str, how: signal.Signals = signal.SIGTERM) -> None:
        for program in programs:
            process = self.running.pop(program)
            expect(process.poll() is None, f"the {program} of bank {self.number} had ended by itself")
            process.send_signal(how)
            process.wait(PATIENCE_SECONDS)

    def kill_all(self) -> None:
        while self.running:
            process = self.running.popitem()[1]
            process.kill()
            process.wait()

    def call(self, path: str, body: str | None = None, key: str | None = None) -> tuple[int, str]:
        """Calls the gateway. The status is 0 if that did not answer."""
        link = http.client.HTTPConnection(self.gateway, timeout=PATIENCE_SECONDS)
        headers = {"Authorization": f"Bearer {TOKEN}"} | ({"Idempotency-Key": key} if key else {})
        try:
            link.request("GET" if body is None else "POST", path, body, headers)
            answer = link.getresponse()
            return answer.status, answer.read().decode()
        except (OSError, http.client.HTTPException) as error:
            return 0, str(error)
        finally:
            link.close()

    def text(self, path: str, body: str | None = None, key: str | None = None) -> str:
        """Repeats a call while the gateway's guide says to, and demands that it succeeds."""
        answers = []

        def is_answered() -> bool:
            answers.append(self.call(path, body, key))
            return answers[-1][0] not in (0, 202, 503)

        try:
            until(f"the gateway of bank {self.number} answers {path}", is_answered)
        except Broken as error:
            raise Broken(f"{error}: {answers[-1]}") from None
        expect(answers[-1][0] == 200, f"{path} at bank {self.number} got {answers[-1]}")
        return answers[-1][1]

    def ask(self, path: str, body: object = None, key: str | None = None) -> Any:
        return json.loads(self.text(path, None if body is None else json.dumps(body), key))


def start_database(port: int, running: ExitStack) -> str:
    """Returns the URL of a new PostgreSQL server's empty database."""
    debians = sorted(Path("/usr/lib/postgresql").glob("*/bin/initdb"))
    programs = Path(shutil.which("initdb") or debians[-1]).parent
    # Another folder for temporary files may be closed to that user.
    folder = running.enter_context(tempfile.TemporaryDirectory(dir="/tmp"))
    user = NOBODY if os.geteuid() == 0 else None
    os.chown(folder, user or -1, -1)
    options: dict[str, Any] = {"cwd": folder, "user": user, "stdout": subprocess.DEVNULL}
    initdb = "--no-sync --auth=trust --username=bank --locale=C data"
    subprocess.run([programs / "initdb", *initdb.split()], check=True, **options)
    serve = ["-D", "data", "-h", "127.0.0.1", "-p", str(port), "-k", ""]
    server = subprocess.Popen([programs / "postgres", *serve], stderr=subprocess.DEVNULL, **options)
    running.callback(server.wait)
    running.callback(server.send_signal, signal.SIGQUIT)
    url = f"postgres://bank@127.0.0.1:{port}/postgres"
    until("PostgreSQL is ready", lambda: subprocess.run(["pg_isready", "-qd", url]).returncode == 0)
    return url
