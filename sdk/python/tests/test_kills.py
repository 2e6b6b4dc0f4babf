"""An outbox's process is killed at each of its syncs and renames in turn, by `strace`."""

import itertools
import signal
import subprocess
import sys

import pytest
from conftest import Localnet, balance_of

from epochal import Client

PAY = """
import sys, epochal
profile, key = epochal.Profile.read("epochal.toml"), sys.argv[1]
with epochal.Client(profile) as client:
    secret, sender = epochal.SecretKey.read(profile.key), epochal.Sender.client(0)
    outbox = epochal.Outbox("outbox", client.light_client.network, secret, sender)
    transfers = epochal.Transfers.of([epochal.Transfer(0, 7, 1, epochal.reference_of(key))])
    print(client.submit_once(outbox, key, transfers, deadline=120).entry.position)
"""


@pytest.mark.parametrize("call", ["fsync", "/^rename"])
def test_a_key_pays_once_after_a_kill_at_any_call(localnet: Localnet, client: Client, call: str) -> None:
    before = balance_of(client, 7)
    for nth in itertools.count(1):
        pay = [sys.executable, "-c", PAY, f"{call} {nth}"]
        strace = ["strace", "-f", "-o", "/dev/null", "-e", f"inject={call}:signal=KILL:when={nth}"]
        first = subprocess.run([*strace, *pay], cwd=localnet.folder, stdout=subprocess.DEVNULL, check=False)
        assert first.returncode in (0, -signal.SIGKILL)
        client.seen = int(subprocess.check_output(pay, cwd=localnet.folder))
        assert balance_of(client, 7) == before + nth
        if first.returncode == 0:
            break
    assert nth > 1
