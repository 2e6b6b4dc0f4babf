"""POSIX record locks, which every SDK and the command take on the files that they share."""

import contextlib
import fcntl
import os
import threading
import time
from collections.abc import Iterator
from pathlib import Path
from typing import IO, Any

from .limits import DEADLINE

_STILL_LOCKED = "another program holds its lock, and may be paused"


class Turn:
    """A record lock belongs to the whole process, so its threads take turns first.

    A forked child gets a free turn, since it lacks the thread that may have held its parent's.
    """

    def __init__(self) -> None:
        self._free()
        os.register_at_fork(after_in_child=self._free)

    def _free(self) -> None:
        self._lock = threading.Lock()

    def __enter__(self) -> None:
        self._lock.acquire()

    def __exit__(self, *_: object) -> None:
        self._lock.release()

    @contextlib.contextmanager
    def locking(self, path: Path, timeout: float = DEADLINE) -> Iterator[None]:
        """Holds the turn and that file's lock. It raises `TimeoutError` if they cannot be had in time."""
        due, turn = time.monotonic() + timeout, self._lock
        if not turn.acquire(timeout=min(max(timeout, 0), threading.TIMEOUT_MAX)):
            raise TimeoutError(_STILL_LOCKED)
        try:
            with path.open("ab") as file:
                lock_exclusively(file, due - time.monotonic())
                yield
        finally:
            turn.release()


def lock_exclusively(file: IO[Any], timeout: float = DEADLINE) -> None:
    """Takes the lock, which lasts until the file is closed. The kernel's own wait has no timeout."""
    due = time.monotonic() + timeout
    while True:
        try:
            fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except (BlockingIOError, PermissionError):
            if time.monotonic() >= due:
                raise TimeoutError(_STILL_LOCKED) from None
            time.sleep(0.001)
        else:
            return
