"""What the log has shown of a sender's used sequences, and so of its idempotency keys.

Each line of the file repeats a verified receipt. So any part of the file is true, and what it lacks is read
from the log again. It therefore needs neither a lock nor a sync.
"""

import contextlib
import enum
import hashlib
import os
from collections.abc import Iterator
from pathlib import Path

from .codec import encode
from .entry import Entry, Fenced, Refused, Repeated
from .operations import Accept, Hold, Issue, Operation, Queue, Redeem, Reject, Return, Transfers, Void, bare
from .record_lock import Turn
from .request import NO_DEADLINE, NO_KEY, Request

_TAG_BYTES = 8
_TURN = Turn()
_Answer = Accept | Reject | Return


def reference_of(idempotency_key: str) -> bytes:
    """A reference that follows from an idempotency key, so that a rerun builds the same operation."""
    return hashlib.sha512(idempotency_key.encode()).digest()[:16]


def tag_of_key(idempotency_key: str) -> bytes:
    """The short hash by which the log is searched for a key. A request carries it as its nonce."""
    return reference_of(idempotency_key)[:_TAG_BYTES]


class Place(enum.Enum):
    """What of a request may point to its key."""

    NONCE = enum.auto()
    PAYMENT = enum.auto()
    """Earlier releases left no other trace of a key. It proves nothing, since two payments may be alike."""

    def tag_of(self, request: Request) -> bytes | None:
        if self is Place.PAYMENT:
            shows_its_key = request.tag or request.deadline in (NO_DEADLINE, NO_KEY)
            return None if shows_its_key else tag_of_payment(request.operation)
        # Only the ledger knows whether a void with a tag has used its key.
        if request.nonce is None or (request.tag and request.operation == Void()):
            return None
        return request.nonce.to_bytes(_TAG_BYTES, "little")


def tag_of_payment(operation: Operation) -> bytes | None:
    """Only an operation that moves money has one."""
    operation = bare(operation)
    if not isinstance(operation, Transfers | Hold | Queue | Issue | Redeem | _Answer):
        return None
    return hashlib.sha512(encode(operation, Operation)).digest()[:_TAG_BYTES]


def is_peculiar(idempotency_key: str, operation: Operation) -> bool:
    """Whether another order is unlikely to ask for the very same.

    That is so if it has the key's reference, or answers one hold or payment.
    """
    has_reference = reference_of(idempotency_key) in encode(operation, Operation)
    return has_reference or is_answer(operation)


def is_answer(operation: Operation) -> bool:
    return isinstance(bare(operation), _Answer)


def checked_line(text: str) -> bytes:
    """It ends in a checksum, so that damage costs only the lines that it touches."""
    return f"{text} {reference_of(text)[:4].hex()}\n".encode()


def sound_lines(data: bytes) -> Iterator[list[str]]:
    """The words of each line that is sound."""
    for line in data.split(b"\n"):
        text = line.rpartition(b" ")[0].decode(errors="replace")
        if checked_line(text) == line + b"\n":
            yield text.split()


class Used:
    def __init__(self, path: Path) -> None:
        self._path, self._loaded = path, 0
        self._known: list[range] = []
        """The runs of sequences whose fate is known, in order. No two touch."""
        self._tags: dict[tuple[Place, str], list[int]] = {}
        """The sequences with each tag."""

    def load(self) -> None:
        """Takes in what has been appended to the file, if that can be read."""
        with _TURN, contextlib.suppress(OSError), self._path.open("rb") as file:
            file.seek(self._loaded)
            data = file.read()
            self._loaded += data.rfind(b"\n") + 1
            self._learn(data)

    def note(self, entry: Entry) -> None:
        """Takes in a verified entry of the sender's."""
        assert entry.request is not None
        own, tags, runs = entry.request.sequence, [place.tag_of(entry.request) for place in Place], []
        if isinstance(entry.outcome, Repeated):
            tags = [None] * len(Place)
        if isinstance(entry.outcome, Refused) and is_answer(entry.request.operation):
            # It did nothing, so the same answer may follow under any key.
            tags = [Place.NONCE.tag_of(entry.request), None]
        if isinstance(found := entry.outcome, Fenced):
            bits = (64 * word.index + bit for word in found.used for bit in range(64) if word.bits >> bit & 1)
            used = [found.floor + bit for bit in bits if found.floor + bit < own]
            starts = [found.floor, *(each + 1 for each in used)]
            runs = [(run, "- -") for run in map(range, starts, [*used, own])]
        runs.append((range(own, own + 1), " ".join(tag.hex() if tag else "-" for tag in tags)))
        data = b"".join(
            checked_line(f"{run.start} {run.stop} {word}") for run, word in runs if self.unknown(run, 1)
        )
        if data:
            with _TURN, contextlib.suppress(OSError):
                self._learn(data)
                with open(self._path, "ab", opener=lambda path, flags: os.open(path, flags, 0o600)) as file:
                    file.write(data)

    def pass_over(self, sequence: int) -> None:
        """Stops asking for a sequence. No receipt backs that, so it stays out of the file."""
        with _TURN:
            self._learn(checked_line(f"{sequence} {sequence + 1} - -"))

    def _learn(self, data: bytes) -> None:
        runs, merged = list(self._known), list[range]()
        for start, stop, *tags in sound_lines(data):
            runs.append(run := range(int(start), int(stop)))
            for found in zip(Place, tags, strict=False):
                if found[1] != "-":
                    self._tags.setdefault(found, []).append(run.start)
        for run in sorted(runs, key=lambda run: run.start):
            if merged and run.start <= merged[-1].stop:
                merged[-1] = range(merged[-1].start, max(run.stop, merged[-1].stop))
            else:
                merged.append(run)
        self._known = merged

    def knows(self, sequence: int) -> bool:
        return any(sequence in run for run in self._known)

    def find(self, place: Place, tag: bytes) -> list[int]:
        """The sequences with that tag, in order."""
        return sorted(self._tags.get((place, tag.hex()), ()))

    def unknown(self, among: range, most: int) -> list[int]:
        """The highest of those sequences whose fate is not known, from the highest down."""
        found, end = list[int](), among.stop
        for run in [*reversed(self._known), range(0)]:
            found += range(max(run.stop, among.start), end)[::-1][: most - len(found)]
            end = min(end, run.start)
        return found
