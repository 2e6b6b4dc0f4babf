"""Four banks with TLS and credentials, founded as the runbook says, which can leave and move.

The Java SDK's tests run this as a program, with a folder as its argument. It then calls the method that each
line of its input names, and prints a line when it is ready for the next.
"""

import contextlib
import json
import os
import random
import re
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path


class Banks:
    """Bank n's profile is in `home-n`. Client 0, with `client-0.key`, owns accounts 0 and 1."""

    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self._host = f"127.66.{random.randrange(256)}.{random.randrange(1, 255)}"
        self._processes: dict[str, subprocess.Popen[bytes]] = {}
        self._ports = [17200 + bank for bank in range(4)]

    def found(self) -> None:
        for bank in range(4):
            cosigner, peer = f"{self._host}:{17400 + bank}", f"{self._host}:{17100 + bank}"
            self._run(
                f"cosigner init --home cosigner-{bank} --address {cosigner} --listen {cosigner}",
                f"--out {bank}.pairing",
            )
            self._start("cosigner", f"cosigner-{bank}")
            operator, client = self._run(f"keygen operator-{bank}.key client-{bank}.key").split()
            self._run(
                f"genesis founder --home home-{bank} --name bank-{bank} --address {peer} --stake 1000",
                f"--operator-key {operator} --client-key {client} --out {bank}.json",
                f"--cosigner {bank}.pairing --cosigner-shares-machine",
                f"--peer-listen {peer} --api-listen {self._host}:{self._ports[bank]}",
            )
        founders, governor = "0.json 1.json 2.json 3.json", self._run("keygen governor.key")
        rules = f"--name test --governor {governor} --accounts 0:EUR:50.00:2"
        digest = json.loads(self._run(f"genesis assemble {founders} {rules} --json"))["digest"]
        for bank in range(4):
            self._run(f"genesis install genesis.json {founders} --home home-{bank} --digest {digest}")
            self._start("node", f"home-{bank}")
        for bank in range(4):
            self._at(bank, "balance 0")

    def leave(self, bank: int) -> None:
        self._at(bank, f"validator leave --as {bank} --key operator-{bank}.key")
        self._at(bank, "governor close --key governor.key")
        for _ in _patiently("the close"):
            if all(
                seat["member"] != bank for seat in json.loads(self._at(0, "trust show --json"))["committee"]
            ):
                break
        self._at(0, "transfer --from 0 --to 1 --amount 1minor --key client-0.key")
        self._stop(f"home-{bank}")

    def move(self, bank: int) -> None:
        """Restarts the node with a new address and certificate for its API, and then tells the ledger."""
        home, old = self.folder / f"home-{bank}", self._ports[bank]
        self._stop(home.name)
        self._ports[bank] += 10
        config = home / "config.toml"
        config.write_text(re.sub(rf":{old}\b", f":{self._ports[bank]}", config.read_text()))
        issue = "openssl req -x509 -newkey rsa:2048 -nodes -keyout api.key -out api.pem -subj /CN=moved"
        extensions = f"-addext subjectAltName=IP:{self._host} -addext basicConstraints=critical,CA:FALSE"
        subprocess.run(f"{issue} {extensions}".split(), cwd=home, check=True, capture_output=True)
        self._start("node", home.name)
        self._at(bank, f"validator set-endpoints --home {home.name} --as {bank} --key operator-{bank}.key")

    def close(self) -> None:
        for home in list(self._processes):
            self._stop(home)

    def _at(self, bank: int, line: str) -> str:
        node = f"--endpoint https://{self._host}:{self._ports[bank]} --ca-file home-{bank}/api.pem"
        return self._run(
            line, node, f"--profile home-{bank}/epochal.toml --trust-file operators.trust", "--timeout 2min"
        )

    def _run(self, *words: str) -> str:
        return subprocess.check_output(
            [os.environ["EPOCHAL"], *" ".join(words).split()], cwd=self.folder, text=True
        )

    def _start(self, command: str, home: str) -> None:
        log = self.folder / f"{home}.log"
        with log.open("w") as file:
            words = [os.environ["EPOCHAL"], command, "--home", home, "--stop-with-stdin"]
            self._processes[home] = subprocess.Popen(
                words, cwd=self.folder, stdin=subprocess.PIPE, stdout=file, stderr=file
            )
        for _ in _patiently(home):
            if "started" in log.read_text():
                break

    def _stop(self, home: str) -> None:
        with self._processes.pop(home) as process:
            process.kill()


def _patiently(what: str) -> Iterator[None]:
    deadline = time.monotonic() + 120
    while time.monotonic() < deadline:
        yield
        time.sleep(0.05)
    raise TimeoutError(f"gave up waiting for {what}")


if __name__ == "__main__":
    with contextlib.closing(Banks(Path(sys.argv[1]))) as banks:
        for method, *numbers in map(str.split, sys.stdin):
            getattr(banks, method)(*map(int, numbers))
            print("done", flush=True)
