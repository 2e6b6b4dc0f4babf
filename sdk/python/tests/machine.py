"""Ports and waits for tests that share a machine."""

import contextlib
import random
import socket
import time
from collections.abc import Callable


def free_ports() -> int:
    """The first of twenty, below those that the system hands out.

    This process keeps the UDP port of that number, so no other worker or run takes the same.
    """
    while True:
        port = random.SystemRandom().randrange(10_000, 30_000, 20)
        with contextlib.suppress(OSError), socket.socket(type=socket.SOCK_DGRAM) as claim:
            claim.bind(("127.0.0.1", port))
            for each in range(port, port + 20):
                socket.create_server(("127.0.0.1", each)).close()
            claim.detach()
            return port


def wait_until(condition: Callable[[], object], what: str) -> None:
    deadline = time.monotonic() + 120
    while not condition():
        assert time.monotonic() < deadline, f"gave up waiting for {what}"
        time.sleep(0.05)
