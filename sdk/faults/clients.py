"""The four clients behind one interface. Each call is a process of its own."""

import abc
import contextlib
import json
import shlex
import subprocess
import sys
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Literal

import httpx
from machine import wait_until

from network import EPOCHAL, PAYEE, PAYER

HERE = Path(__file__).parent
JAVA = HERE / "target/sdk/java/target"
SDKS = {
    "python": [sys.executable, str(HERE / "driver.py")],
    "java": [
        "java",
        "-XX:TieredStopAtLevel=1",
        "-cp",
        f"{JAVA}/classes",
        "epochal.FaultDriver",
    ],
    "node": ["node", str(HERE / "target/sdk/node/build/tests/fault-driver.js")],
}
TIMEOUT = 30

Verdict = Literal["done", "refused", "partly_paid", "unknown", "reused", "failed", "hung"]
"""What a caller makes of an answer. After `reused` or `failed`, it may pay anew."""


@dataclass(frozen=True)
class Answer:
    verdict: Verdict
    position: int | None = None
    said: str = ""
    reason: str | None = None
    """The command's `reason`, or the name of an SDK's exception."""


@dataclass(frozen=True)
class Client(abc.ABC):
    profile: Path

    @property
    def outbox(self) -> Path:
        return self.profile.with_name("outbox")

    def pay(self, key: str, amount: int = 100, timeout: int = TIMEOUT, **more: str) -> Answer:
        """Pays the payee under that key. `more` may give a `reference`, a `reason` and `details` to seal.

        With `returns`, it is a return of the payment at that position, of which `returned` has gone back.
        With `signer`, the signing key fails with those words.
        """
        return self._call("pay", timeout, {"key": key, "from": PAYER, "to": PAYEE, "amount": amount, **more})

    def submit(self, file: Path, timeout: int = TIMEOUT) -> Answer:
        """Sends a file that `--sign-to` wrote."""
        return self._call("submit", timeout, {"file": file})

    def repeat(self, key: str, file: Path, line: str) -> Answer:
        """Gives that key the order of any sender, which this command's line wrote to that file."""
        return self._call("repeat", TIMEOUT, {"key": key, "file": file, "line": line})

    @abc.abstractmethod
    def _call(self, verb: str, timeout: int, fields: dict[str, object]) -> Answer: ...


@dataclass(frozen=True)
class Sdk(Client):
    driver: list[str]

    def _call(self, verb: str, timeout: int, fields: dict[str, object]) -> Answer:
        fields = {"verb": verb, "profile": self.profile, "timeout": timeout, **fields}
        words = [f"{name}={value}" for name, value in fields.items()]
        try:
            printed = subprocess.check_output([*self.driver, *words], text=True, timeout=timeout + 60)
        except subprocess.TimeoutExpired:
            return Answer("hung")
        name, _, rest = printed.strip().partition(" ")
        if name in ("done", "refused"):
            return Answer("done" if name == "done" else "refused", int(rest))
        return Answer(_OF_EXCEPTION.get(name, "failed"), None, rest, name)


_OF_EXCEPTION: dict[str, Verdict] = {
    "OutcomeUnknown": "unknown",
    "Declined": "unknown",
    "Disk": "unknown",
    "DiskError": "unknown",
    "KeyReused": "reused",
}
_OF_STATUS: dict[int, Verdict] = {0: "done", 3: "refused", 4: "unknown", 5: "partly_paid"}


class Command(Client):
    def _call(self, verb: str, timeout: int, fields: dict[str, object]) -> Answer:
        if verb == "submit":
            return self.run(f"submit {fields['file']}", timeout)
        if verb == "repeat":
            return self.run(f"{fields['line']} --key client.key --idempotency-key {fields['key']}", timeout)
        fields |= {"idempotency-key": fields.pop("key"), "amount": f"{fields['amount']}minor"}
        if "returns" in fields:
            line = "return {returns} --amount {amount} --idempotency-key {idempotency-key}"
            line += " --already-returned {returned}minor"
            return self.run(line.format_map(fields), timeout)
        if "signer" in fields:
            fields["key"] = fields.pop("signer")
        if "details" in fields:
            (file := self.profile.with_name("details.txt")).write_text(str(fields["details"]))
            fields["details"] = file
        return self.run(shlex.join(["transfer", *(f"--{name}={it}" for name, it in fields.items())]), timeout)

    def run(self, line: str, timeout: int = TIMEOUT) -> Answer:
        """Runs any command in the profile's folder."""
        words = [EPOCHAL, "--json", *shlex.split(line), f"--timeout={timeout}s"]
        try:
            ended = subprocess.run(words, cwd=self.profile.parent, capture_output=True, timeout=timeout + 60)
        except subprocess.TimeoutExpired:
            return Answer("hung")
        shown, error = (json.loads([b"{}", *it.splitlines()][-1]) for it in (ended.stdout, ended.stderr))
        verdict = _OF_STATUS.get(ended.returncode, "failed")
        if (verdict, error.get("reason")) == ("failed", "idempotency_key_reused"):
            verdict = "reused"
        return Answer(verdict, shown.get("position"), error.get("error", ""), error.get("reason"))

    def interrupt(self, line: str, when: Callable[[], object]) -> None:
        """Kills a keyed command or a payroll that a proxy keeps waiting, once it has got that far.

        A short timeout could stop it sooner on a slow machine. A rerun that hears nothing must be in doubt.
        """
        words = [EPOCHAL, *shlex.split(line), "--timeout=2min"]
        with subprocess.Popen(words, cwd=self.profile.parent) as run:
            try:
                wait_until(lambda: run.poll() is not None or when(), "the command's request")
                assert run.poll() is None, "it ended by itself"
            finally:
                run.kill()
        assert self.run(line, timeout=1).verdict == "unknown"


@contextlib.contextmanager
def gateway(profile: Path, settings: str = "") -> Iterator[httpx.Client]:
    """Runs a gateway with that profile, and yields the API of a caller that has the payer's account."""
    token, config = "7" * 64, profile.with_name("gateway.toml")
    profile.with_name("caller.token").touch(0o600)
    profile.with_name("caller.token").write_text(token)
    caller = f'name = "payments"\ntoken_file = "caller.token"\naccounts = [{PAYER}]\n'
    config.write_text(f'listen = "127.0.0.1:0"\nstore = "store"\n{settings}\n[[callers]]\n{caller}')
    words = [EPOCHAL, "gateway", "--json", f"--config={config}", f"--profile={profile}"]
    with subprocess.Popen(words, stdout=subprocess.PIPE) as process:
        try:
            url = json.loads(next(iter(process.stdout or ())))["url"]
            headers = {"Authorization": f"Bearer {token}"}
            with httpx.Client(base_url=url, headers=headers, timeout=TIMEOUT, trust_env=False) as api:
                yield api
        finally:
            process.kill()
