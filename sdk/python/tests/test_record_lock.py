"""Two processes whose threads take two locks are no deadlock, though the kernel thinks so."""

import fcntl
import subprocess
import sys
import threading
import time
from pathlib import Path

from epochal.record_lock import lock_exclusively

OTHER = """
import fcntl, sys
ours, theirs = (open(path, "a") for path in sys.argv[1:])
fcntl.lockf(theirs, fcntl.LOCK_EX)
print(flush=True)
fcntl.lockf(ours, fcntl.LOCK_EX)
"""


def test_a_lock_is_awaited_while_its_holder_awaits_one_of_another_thread(tmp_path: Path) -> None:
    paths = [str(tmp_path / name) for name in ("ours", "theirs")]
    with Path(paths[0]).open("a") as ours, Path(paths[1]).open("a") as theirs:
        fcntl.lockf(ours, fcntl.LOCK_EX)
        with subprocess.Popen([sys.executable, "-c", OTHER, *paths], stdout=subprocess.PIPE) as other:
            assert other.stdout
            other.stdout.readline()
            time.sleep(0.5)
            threading.Timer(0.5, ours.close).start()
            lock_exclusively(theirs)
