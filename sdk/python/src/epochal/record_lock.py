"""POSIX record locks, which every SDK and the command take on the files that they share."""

import errno
import fcntl
import os
import threading
import time
from typing import IO, Any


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


def lock_exclusively(file: IO[Any]) -> None:
    """Waits for the lock, which lasts until the file is closed.

    The kernel looks for deadlocks among processes, not threads. It sees one if each of two processes has a
    thread that holds one lock and another that wants a second. Locks come in one order, so the wait will end.
    """
    while True:
        try:
            fcntl.lockf(file, fcntl.LOCK_EX)
        except OSError as error:
            if error.errno != errno.EDEADLK:
                raise
            time.sleep(0.01)
        else:
            return
