"""What the benchmarks of the gateway share: a localnet, stores and receivers at a distance, and meters."""

import argparse
import itertools
import json
import os
import resource
import shutil
import socket
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

RELEASE = Path(__file__).resolve().parents[2] / "target/release"
TOKEN = "the-token-of-the-benchmark"
# PostgreSQL refuses to run as root.
NOBODY = 65_534


def free_port() -> int:
    with socket.create_server(("127.0.0.1", 0)) as server:
        return int(server.getsockname()[1])


def parser(description: str | None) -> argparse.ArgumentParser:
    def folder(path: str) -> Path:
        return Path(path).resolve()

    common = argparse.ArgumentParser(description=description)
    common.add_argument("--store", choices=["folder", "postgres"], default="folder")
    common.add_argument("--key-file", action="store_true", help="in place of permanent tags")
    common.add_argument("--round-trip-ms", type=float, default=2, help="to PostgreSQL, and to a receiver")
    common.add_argument(
        "--cores", default="0-3", help="the gateways' cores, or each one's, like 0-1:2-3; run this on others"
    )
    common.add_argument("--port", type=int, default=free_port(), help="the first of 60 ports")
    common.add_argument("--folder", type=folder, default="/var/tmp", help="where all the data goes")
    common.add_argument(
        "--build", type=folder, default=RELEASE, help="it has the examples that make the load"
    )
    common.add_argument("--epochal", type=folder, help="another `epochal` than the build's")
    return common


def processor_seconds(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().split()
    return (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")


def bytes_in(folder: Path) -> int:
    return sum(file.stat().st_blocks * 512 for file in folder.rglob("*"))


@dataclass
class Gateway:
    pid: int
    url: str
    admin_url: str

    def metrics(self) -> dict[str, float]:
        with urllib.request.urlopen(f"{self.admin_url}/metrics") as answer:
            rows = [line.split() for line in answer.read().decode().splitlines() if not line.startswith("#")]
        return {name.removeprefix("epochal_gateway_"): float(value) for name, value in rows}

    def get(self, path: str) -> Any:
        return urllib.request.urlopen(
            urllib.request.Request(self.url + path, None, {"Authorization": f"Bearer {TOKEN}"})
        )

    def is_healthy(self) -> bool:
        try:
            self.get("/health").close()
        except OSError:
            return False
        return True

    def await_health(self) -> None:
        for _ in range(600):
            if self.is_healthy():
                return
            time.sleep(0.1)
        raise TimeoutError("the gateway is not healthy")

    def settling_ms(self) -> float:
        """The mean time that the network took for its orders."""
        counted = self.metrics()
        return 1e3 * counted["settling_seconds_sum"] / counted["settling_seconds_count"]

    def peak_mib(self) -> float:
        return int(Path(f"/proc/{self.pid}/status").read_text().split("VmHWM:")[1].split()[0]) / 1024


class Rig:
    """A localnet of four in the current folder. All that it starts ends with `running`."""

    def __init__(self, options: argparse.Namespace, running: ExitStack) -> None:
        self.options, self.running = options, running
        self.epochal = str(options.epochal or options.build / "epochal")
        self.stores: dict[int, str] = {}
        self.cores = itertools.cycle(options.cores.split(":"))
        self.ports = iter(range(options.port + 40, options.port + 60))
        line = f"localnet --no-gateway --epoch-length 1h --listen 127.0.0.1:{options.port} --json"
        self.localnet = self.start([self.epochal, *line.split()], lines=2)[0]
        Path("token").write_text(TOKEN)

    def run(self, line: str) -> str:
        ended = subprocess.run([self.epochal, *line.split()], capture_output=True, text=True, check=False)
        if ended.returncode:
            raise RuntimeError(f"`epochal {line}` failed: {' '.join(ended.stderr.split())}")
        return ended.stdout

    def start(self, command: list[str], lines: int, **how: Any) -> tuple[int, Any]:
        """Once a command has printed so many lines of JSON, gives its process id and the last one."""
        process = self.running.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE, **how))
        self.running.callback(process.terminate)
        assert process.stdout
        return process.pid, [None, *(json.loads(process.stdout.readline()) for _ in range(lines))][-1]

    def load(self, example: str, *arguments: object) -> Any:
        command = [self.options.build / "examples" / example, *arguments]
        return json.loads(subprocess.check_output([str(word) for word in command]))

    def at_a_distance(self, port: int) -> int:
        """A port that leads to this one, a round trip away."""
        far, delay = next(self.ports), self.options.build / "examples/delay"
        self.start([str(word) for word in (delay, far, port, self.options.round_trip_ms)], lines=1)
        return far

    def postgres(self, folder: Path) -> str:
        """Starts a server that syncs as it would by default, and gives its URL."""
        initdb = Path(
            shutil.which("initdb") or max(Path("/usr/lib/postgresql").glob("*/bin/initdb"))
        ).resolve()
        how: dict[str, Any] = {"stderr": subprocess.DEVNULL}
        folder.mkdir()
        if os.geteuid() == 0:
            os.chown(folder, NOBODY, NOBODY)
            Path().chmod(0o755)
            how |= {"user": NOBODY, "group": NOBODY}
        made = [str(initdb), "--no-sync", "--auth=trust", "--username=bank", "--locale=C", str(folder)]
        subprocess.run(made, stdout=subprocess.DEVNULL, check=True, **how)
        port = next(self.ports)
        server = [str(initdb.with_name("postgres")), "-D", str(folder), "-h", "127.0.0.1", "-p", str(port)]
        self.start([*server, "-k", "", "-c", "shared_buffers=1GB", "-c", "max_wal_size=4GB"], lines=0, **how)
        return f"postgres://bank@127.0.0.1:{self.at_a_distance(port)}/postgres"

    def gateway(self, bank: int, profile: str = "localnet/epochal.toml", caller: str = "") -> Gateway:
        """Starts one for the client with the bank's number. `caller` is more of its one caller's settings."""
        port = next(self.ports)
        if self.options.store == "postgres" and bank not in self.stores:
            self.stores[bank] = self.postgres(Path(f"store-{bank}"))
        store = self.stores.get(bank, f"store-{port}")
        Path(f"{bank}.toml").write_text(
            (f'key_file = "keys-{port}"\n' if self.options.key_file else "")
            + f'listen = "127.0.0.1:{port}"\nadmin_listen = "127.0.0.1:{next(self.ports)}"\n'
            f'store = "{store}"\ndecryption_keys = ["localnet/encryption-{bank}.key"]\n'
            f'[[callers]]\nname = "load"\ntoken_file = "token"\nclients = [{bank}]\n{caller}\n'
        )
        line = f"gateway --config {bank}.toml --profile {profile} --json"
        pid, said = self.start(["taskset", "-c", next(self.cores), self.epochal, *line.split()], lines=1)
        return Gateway(pid, said["url"], said["admin_url"])

    def validator_costs(self) -> tuple[float, int]:
        """A validator's mean processor time so far, and the bytes of the first one's data."""
        children = " ".join(it.read_text() for it in Path(f"/proc/{self.localnet}/task").glob("*/children"))
        nodes = [
            int(pid) for pid in children.split() if "\0node\0" in Path(f"/proc/{pid}/cmdline").read_text()
        ]
        return sum(map(processor_seconds, nodes)) / len(nodes), bytes_in(Path("localnet/validator-0/data"))

    @contextmanager
    def metering(self, gateways: dict[str, Gateway], payments: int) -> Iterator[dict[str, float]]:
        """Gives figures, which it fills with what each payment has cost meanwhile."""

        def used() -> dict[str, float]:
            seconds, disk = self.validator_costs()
            each = {f"{name}_us": 1e6 * processor_seconds(it.pid) for name, it in gateways.items()}
            return {**each, "validator_us": 1e6 * seconds, "disk_bytes": disk}

        before, figures = used(), dict[str, float]()
        yield figures
        figures |= {name: (value - before[name]) / payments for name, value in used().items()}
        figures["peak_mib"] = max(it.peak_mib() for it in gateways.values())


@contextmanager
def rig(options: argparse.Namespace) -> Iterator[Rig]:
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with tempfile.TemporaryDirectory(dir=options.folder) as folder, ExitStack() as running:
        os.chdir(folder)
        yield Rig(options, running)


def show(figures: dict[str, float]) -> None:
    print(" ".join(f"{name}={value:.1f}" for name, value in figures.items()))
