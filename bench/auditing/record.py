"""What clients and probes saw, on the lab's clock."""

import csv
import re
from collections import namedtuple

Record = namedtuple("Record", "transfers reads answers timings unmet_changes")
Transfer = namedtuple("Transfer", "client sequence payer payee amount due_us done_us epoch position outcome retries index")
Read = namedtuple("Read", "client account sent_us done_us epoch position balance")
# The node was not running at `down_us`, so it has started since. `code` is its problem, if it had one.
Answer = namedtuple("Answer", "validator down_us done_us method call epoch position code body")
# A probe's call, until its answer or its timeout.
Timing = namedtuple("Timing", "validator method sent_us done_us")


def latest_zero(line, now):
    """The lab's clock began no later than this, if the line announces an event, timed to a tenth of a second."""
    event = re.match(r"\s*(\d+\.\d) s  [a-z]", line)
    return now - float(event[1]) + 0.05 if event else float("inf")


def table(path, row):
    def value(cell):
        return int(cell) if cell.lstrip("-").isdigit() else cell or None

    with open(path) as file:
        return [row(*map(value, cells)) for cells in list(csv.reader(file))[1:]]


def read(out, probes, summary, zero):
    def answer(validator, down, done, method, call, body):
        down_us = int((down - zero) * 1e6) if down and down > zero else None
        place = int(body.get("epoch", 0)), int(body.get("position", 0))
        code = (body.get("problem") or {}).get("code") or body.get("error")
        return Answer(validator, down_us, int((done - zero) * 1e6), method, call, *place, code, body)

    def timing(validator, method, sent, done):
        return Timing(validator, method, int((sent - zero) * 1e6), int((done - zero) * 1e6))

    return Record(
        table(out / "transfers.csv", Transfer),
        table(out / "reads.csv", Read),
        [answer(*row) for row in probes.answers],
        [timing(*row) for row in probes.timings],
        summary["unmet_changes"],
    )
