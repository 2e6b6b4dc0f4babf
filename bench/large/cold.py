"""What the benchmarks of a large state share: an empty page cache, a limit on memory, and a restart of everyone."""

import csv
import os
import subprocess
import time
from pathlib import Path

BIN = Path(os.getenv("BIN", Path(__file__).resolve().parents[2] / "target/release")).resolve()
NODE = Path(__file__).resolve().with_name("node")
# Long enough for a large process to end, and for its files to leave the page cache.
DOWN_SECONDS = 4


def drop_page_cache(folder):
    """Takes a folder's files out of the page cache, as a reboot would."""
    for path in filter(Path.is_file, Path(folder).rglob("*")):
        with open(path, "rb") as file:
            os.fsync(file.fileno())
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def after_exit(action):
    """Has a watcher call `action` once this process has ended."""
    pid = os.getpid()
    if os.fork() == 0:
        # It must not hold the caller's pipes open.
        try:
            os.closerange(0, os.sysconf("SC_OPEN_MAX"))
            while Path(f"/proc/{pid}").exists():
                time.sleep(0.05)
            action()
        finally:
            os._exit(0)


def limit_memory(mib):
    """Confines this process to so many MiB, page cache included. When it ends, its peak is added to $PEAKS.

    It needs root and version 1 of cgroups. With version 2, use `systemd-run --scope -p MemoryMax=`.
    """
    memberships = (line.split(":") for line in Path("/proc/self/cgroup").read_text().splitlines())
    parent = next(path for _, controller, path in memberships if controller == "memory")
    pid = os.getpid()
    group = Path(f"/sys/fs/cgroup/memory{parent}/epochal-{pid}")
    group.mkdir()
    (group / "memory.limit_in_bytes").write_text(f"{mib}M")

    def tidy_up():
        with open(os.getenv("PEAKS", os.devnull), "a") as peaks:
            print(f"peak {int((group / 'memory.max_usage_in_bytes').read_text()) >> 20} MiB", file=peaks)
        group.rmdir()

    # The watcher stays outside the group.
    after_exit(tidy_up)
    (group / "cgroup.procs").write_text(str(pid))


def run_with_restart(out, kill_at, flags):
    """Runs four validators, kills all of them at a second, and starts them again. Returns the lab's status."""
    out.mkdir(parents=True, exist_ok=True)
    restart_at = kill_at + DOWN_SECONDS
    events = f"at_ms,action,validators,value\n{kill_at}000,kill,0 1 2 3,\n{restart_at}000,start,0 1 2 3,\n"
    (out / "events.csv").write_text(events)
    command = [BIN / "epochal-lab", "run", "--out", out / "run", "--events", out / "events.csv", "--epochal", NODE]
    status = subprocess.run([*command, "--validators", "4", "--seed", "1", *flags]).returncode

    with open(out / "run/transfers.csv") as transfers:
        # A node can give receipts from its log before anything commits, so only later transfers count.
        later = (row for row in csv.DictReader(transfers) if int(row["due_us"]) > (kill_at + 1) * 1e6)
        first = min((int(row["done_us"]) / 1e6 for row in later if row["done_us"]), default=None)
    print(f"receipts resumed {first - restart_at:.3f} s after the restart" if first else "no receipts after the restart")
    return status
