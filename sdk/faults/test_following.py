"""A command that follows the log has no deadline, so it outlasts another program's hold on the trust file."""

import fcntl
import json
import subprocess

import pytest

from clients import Command
from network import EPOCHAL, Net
from test_outbox import TRANSFER


@pytest.mark.parametrize("verb", ["feed", "log"])
def test_a_follower_waits_for_a_lock_beyond_its_timeout(net: Net, command: Command, verb: str) -> None:
    """S409."""
    words = [EPOCHAL, "--json", verb, "--follow", "--timeout=4s"]
    with subprocess.Popen(words, cwd=command.profile.parent, stdout=subprocess.PIPE) as follower:
        try:
            assert follower.stdout
            positions = (json.loads(line).get("position") for line in follower.stdout)
            assert net.run(TRANSFER)["position"] in positions
            with command.profile.with_name("epochal.seen.lock").open("a") as lock:
                fcntl.lockf(lock, fcntl.LOCK_EX)
                later = net.run(TRANSFER)["position"]
                with pytest.raises(subprocess.TimeoutExpired):
                    follower.wait(10)
            assert later in positions
        finally:
            follower.kill()
