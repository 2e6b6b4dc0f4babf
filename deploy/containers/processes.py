"""Starting programs, and waiting for things."""

import os
import socket
import subprocess
import time
from collections.abc import Callable
from pathlib import Path
from typing import TypeVar

T = TypeVar("T")
DEADLINE_SECONDS = 120
# No other check has this address.
HOST = f"127.61.{os.getpid() >> 8 & 255}.{os.getpid() & 255}"


def free_port() -> int:
    with socket.create_server((HOST, 0)) as listener:
        return int(listener.getsockname()[1])


def until(what: str, find: Callable[[], T | None]) -> T:
    end = time.monotonic() + DEADLINE_SECONDS
    while not (found := find()):
        assert time.monotonic() < end, f"gave up waiting until {what}"
        time.sleep(0.2)
    return found


class Processes:
    """Runs programs in a scratch folder. They see none of the user's settings, such as a kubeconfig."""

    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.started: list[subprocess.Popen[bytes]] = []
        self.environment = {
            "PATH": f"{folder / 'bin'}:{os.environ['PATH']}",
            "HOME": str(folder),
            "KUBECONFIG": str(folder / "kubeconfig"),
        }

    def attempt(self, *words: str | Path, stdin: str = "") -> subprocess.CompletedProcess[str]:
        return subprocess.run(
            words, cwd=self.folder, env=self.environment, input=stdin, capture_output=True, text=True
        )

    def run(self, *words: str | Path, stdin: str = "") -> str:
        done = self.attempt(*words, stdin=stdin)
        assert done.returncode == 0, f"{words} failed: {done.stdout}{done.stderr}"
        return done.stdout

    def start(
        self, name: str, words: list[str], variables: dict[str, str] | None = None, user: int | None = None
    ) -> subprocess.Popen[bytes]:
        with (self.folder / f"{name}.log").open("ab") as log:
            process = subprocess.Popen(
                words,
                cwd=self.folder,
                env=self.environment | (variables or {}),
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                user=user,
                group=user,
                extra_groups=None if user is None else [],
            )
        self.started.append(process)
        return process

    def log(self, name: str) -> str:
        return (self.folder / f"{name}.log").read_text()

    def stop(self) -> None:
        while self.started:
            process = self.started.pop()
            process.terminate()
            try:
                process.wait(15)
            except subprocess.TimeoutExpired:
                process.kill()
