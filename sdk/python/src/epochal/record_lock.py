"""POSIX record locks, which every SDK and the command take on the files that they share."""

import errno
import fcntl
import time
from typing import IO, Any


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
