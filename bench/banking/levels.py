"""Samples what each server holds and how far it lags, and judges whether that stays level."""

import csv
import time
import urllib.request
from collections import defaultdict
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from statistics import median

# A figure is level unless it rises by over a quarter, and by more than this.
SLACK = {
    "memory_mib": 32,
    "other_files": 16,
    # The callers open one more whenever a fault holds up all that they have, and keep it.
    "connections": 128,
    "threads": 8,
    "state_mib": 16,
    "log_mib": 64,
    "index_lag_entries": 1000,
    "archive_lag_entries": 1000,
    "events_lag_s": 2,
}
GAUGES = {
    "epochal_statements_lag_entries": "index_lag_entries",
    "epochal_archive_lag_entries": "archive_lag_entries",
    "epochal_gateway_connections": "connections",
    "epochal_gateway_events_as_of_seconds": "events_lag_s",
}


def mib(folder: Path, *patterns: str) -> float:
    total = 0
    for file in (file for pattern in patterns for file in folder.glob(pattern)):
        # It may be pruned just then.
        with suppress(FileNotFoundError):
            total += file.stat().st_blocks
    return total / 2048


def sample(name: str, pid: int, admin_port: int | None) -> Iterator[tuple[str, float]]:
    """A server that is down or paused gives fewer figures."""
    with suppress(OSError, KeyError):
        status = dict(line.split(":", 1) for line in Path(f"/proc/{pid}/status").read_text().splitlines())
        yield "memory_mib", int(status["RssAnon"].split()[0]) / 1024
        yield "threads", int(status["Threads"])
        if name.startswith("node"):
            yield "state_mib", mib(Path(name, "data"), "*.pages", "*.hashes")
            yield "log_mib", mib(Path(name, "data"), "log-*", "fill-*")
        gauges = {}
        if admin_port:
            with urllib.request.urlopen(f"http://127.0.0.1:{admin_port}/metrics", timeout=1) as answer:
                rows = [line.split() for line in answer.read().decode().splitlines()]
            gauges = {GAUGES[row[0]]: float(row[1]) for row in rows if row[0] in GAUGES}
        yield "other_files", len(list(Path(f"/proc/{pid}/fd").iterdir())) - gauges.get("connections", 0)
        for figure, value in gauges.items():
            yield figure, time.time() - value if figure == "events_lag_s" else value


def judge(usage: Path, seconds: float, restarted: list[str]) -> Iterator[str]:
    """Prints each quarter's median. The first fills the caches, so the last is held against the second."""
    series = defaultdict[tuple[str, str], list[list[float]]](lambda: [[], [], [], []])
    with usage.open() as file:
        for second, name, figure, value in csv.reader(file):
            if float(second) < seconds:
                series[name, figure][int(4 * float(second) / seconds)].append(float(value))
    for (name, figure), quarters in sorted(series.items()):
        _, then, _, now = medians = [median(quarter or [0]) for quarter in quarters]
        print(f"{name:12}{figure:20}", *(f"{value:8.1f}" for value in medians))
        # A restart empties the caches, and frees the segments that were kept for a recovery.
        is_judged = name not in restarted or figure not in ("memory_mib", "log_mib")
        if is_judged and now - then > max(then / 4, SLACK[figure]):
            yield f"{name}: {figure} rose from {then:.1f} to {now:.1f}"
