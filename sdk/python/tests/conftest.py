"""A real localnet, and stand-ins for validators."""

import contextlib
import os
import re
import signal
import subprocess
from collections.abc import Callable, Iterator
from dataclasses import dataclass, replace
from pathlib import Path

import httpx
import pytest
from machine import free_ports as free_ports
from machine import wait_until as wait_until
from stand_ins import Behaviour as Behaviour
from stand_ins import Json as Json
from stand_ins import behaving

import epochal

Serve = Callable[[Behaviour], str]


@pytest.fixture
def serve() -> Iterator[Serve]:
    """Starts an API that behaves so, and returns its URL."""
    with contextlib.ExitStack() as servers:
        yield lambda behaviour: servers.enter_context(behaving(behaviour))


def pytest_collection_modifyitems(items: list[pytest.Item]) -> None:
    """The longest test begins first, so that the others run beside it."""
    items.sort(key=lambda item: item.path.name != "test_stalls.py")


@dataclass
class Localnet:
    """Client 0 owns accounts 0 to 9. In the shared one, an epoch lasts two seconds."""

    folder: Path
    profile: epochal.Profile
    http: httpx.Client
    pids: list[int]

    @contextlib.contextmanager
    def frozen(self, validator: int) -> Iterator[None]:
        os.kill(self.pids[validator], signal.SIGSTOP)
        try:
            yield
        finally:
            os.kill(self.pids[validator], signal.SIGCONT)

    def following(self, *endpoints: str) -> epochal.Profile:
        """A profile with the default, under which a client can get around a liar to the committee."""
        return replace(self.profile, endpoints=endpoints, follow_committee=True)

    def forward(self, method: str, fields: Json) -> Json:
        """What the first validator truly answers."""
        answer: Json = self.http.post(f"{self.profile.endpoints[0]}/v1/{method}", json=fields).json()
        return answer

    def command(self, line: str) -> str:
        """What `epochal` prints for these words, in the localnet's folder."""
        words = [os.environ["EPOCHAL"], *line.split()]
        return subprocess.check_output(words, cwd=self.folder, encoding="utf-8", timeout=120).strip()

    def signer(self, client: epochal.Client) -> epochal.Signer:
        sender, key = epochal.Sender.client(0), epochal.SecretKey.read(self.folder / "client.key")
        return epochal.Signer(client.light_client.network, key, sender, client.sequences(sender).next)


def balance_of(client: epochal.Client, number: int) -> int:
    account = client.balance(number).account
    assert account is not None
    return account.balance


@pytest.fixture(scope="session")
def localnet(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Localnet]:
    yield from run_localnet(tmp_path_factory, "2s")


@pytest.fixture
def steady_localnet(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Localnet]:
    """One whose epoch outlasts the test, so that no close retires an old proof."""
    yield from run_localnet(tmp_path_factory, "1h")


@pytest.fixture
def steady_client(steady_localnet: Localnet) -> Iterator[epochal.Client]:
    with epochal.Client(steady_localnet.profile) as client:
        client.balance(0)
        yield client


def run_localnet(tmp_path_factory: pytest.TempPathFactory, epoch_length: str) -> Iterator[Localnet]:
    if "EPOCHAL" not in os.environ:
        pytest.fail("set EPOCHAL to the path of the epochal binary, or run ./check")
    folder = tmp_path_factory.mktemp("net") / "localnet"
    options = ["--dir", str(folder), "--epoch-length", epoch_length, "--listen", f"127.0.0.1:{free_ports()}"]
    output = folder.with_name("output")
    with (
        output.open("w") as file,
        subprocess.Popen(
            [os.environ["EPOCHAL"], "localnet", "--no-gateway", *options], stdout=file
        ) as process,
    ):
        try:
            wait_until(lambda: process.poll() is not None or (folder / "epochal.trust").exists(), "genesis")
            assert process.poll() is None, "the localnet did not start"
            # Many tests put a liar between the client and the network, which it must not get around.
            profile = replace(epochal.Profile.read(folder / "epochal.toml"), follow_committee=False)
            with epochal.Client(profile) as client:
                # It makes a first transfer itself.
                wait_until(lambda: client.receipt(epochal.Sender.client(0), 0, 120), "the first transfer")
            with httpx.Client(timeout=60, trust_env=False) as http:
                pids = [int(pid) for pid in re.findall(r"pid (\d+)", output.read_text())]
                yield Localnet(folder, profile, http, pids)
        finally:
            process.terminate()


@pytest.fixture
def client(localnet: Localnet) -> Iterator[epochal.Client]:
    with epochal.Client(localnet.profile) as client:
        # So that no test reads from before the last one's end.
        client.seen = max(
            int(localnet.http.post(f"{url}/v1/get_status").json()["position"])
            for url in localnet.profile.endpoints
        )
        yield client
