"""The SDK against a real network that has recovered from a disaster."""

import dataclasses
import json
import os
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest
from conftest import free_ports

import epochal


@pytest.fixture
def stopped_validator(tmp_path: Path) -> Iterator[None]:
    """A network of one, whose node is stopped and whose cosigner runs."""
    program, address = os.environ["EPOCHAL"], f"127.0.0.1:{free_ports()}"
    found = [program, "localnet", "--once", "--validators", "1", "--listen", address]
    subprocess.run(found, cwd=tmp_path, check=True)
    start = [program, "cosigner", "--home", "localnet/cosigner-0", "--stop-with-stdin"]
    with subprocess.Popen(start, cwd=tmp_path, stdin=subprocess.PIPE, stderr=subprocess.PIPE) as cosigner:
        assert cosigner.stderr is not None
        assert any(b"started" in line for line in cosigner.stderr)
        yield


@pytest.mark.usefixtures("stopped_validator")
def test_only_the_digest_leads_a_client_across_a_recovery(tmp_path: Path) -> None:
    program, home = os.environ["EPOCHAL"], "--home localnet/validator-0"

    def run(line: str) -> bytes:
        return subprocess.check_output([program, *line.split()], cwd=tmp_path)

    run(f"disaster report {home} --erase-voting-keys --out report")
    digest = json.loads(run(f"disaster plan report {home} --out plan --json"))["digest"]
    run(f"disaster sign plan --digest {digest} --key localnet/operator-0.key --out approval")
    run(f"disaster adopt plan approval --digest {digest} {home}")

    profile = epochal.Profile.read(tmp_path / "localnet/epochal.toml")
    node = [program, "node", *home.split(), "--stop-with-stdin"]
    with subprocess.Popen(node, cwd=tmp_path, stdin=subprocess.PIPE):
        with epochal.Client(dataclasses.replace(profile, digest=digest, trust_file=None)) as informed:
            first = informed.receipt(epochal.Sender.client(0), 0)
            assert first is not None
            assert first.entry.epoch == 1
            assert isinstance(informed.log(1)[1].content, epochal.DisasterRecovery)
            # A node serves history before it serves balances, and the next client is not patient.
            informed.balance(1)

        with (
            pytest.raises(epochal.EpochalError, match="no committee signed"),
            epochal.Client(dataclasses.replace(profile, trust_file=None)) as uninformed,
        ):
            uninformed.balance(1, 3)
