"""The highest position that the programs with one trust file have verified. See `docs/formats.md`."""

import asyncio
import json
import os
import re
from pathlib import Path
from typing import NamedTuple

from .endpoint import Problem
from .errors import OutcomeUnknown
from .fence import Fence
from .limits import LOCK_TIMEOUT
from .outbox import sync_folder
from .record_lock import Turn
from .trust import LightClient

_TURN = Turn()


class Seen(NamedTuple):
    """Of two, the one with the later epoch is further."""

    epoch: int = 0
    position: int = 0


class SeenFile:
    def __init__(self, trust_file: Path, trust: LightClient, fence: Fence) -> None:
        self._path, self._network = trust_file.with_suffix(".seen"), trust.network.hex()
        self._trust, self._fence = trust, fence
        self._note_name = re.compile(rf"{re.escape(self._path.name)}-{self._network[:16]}-([0-9]+)-([0-9]+)")
        self._wanted = self._saved = Seen()
        self._turn = asyncio.Lock()

    def read(self) -> Seen:
        try:
            return self._read_with_notes()[0]
        except (OSError, ValueError) as error:
            raise OutcomeUnknown(f"cannot read {self._path}, so a read could be too old: {error}") from error

    async def keep(self, seen: Seen) -> None:
        """Returns once the disk has at least this. The calls that arrive during one write share the next."""
        if seen <= self._saved:
            return
        self._wanted = max(self._wanted, seen)
        async with self._turn:
            if seen > self._saved:
                wanted = self._wanted
                try:
                    await asyncio.to_thread(self._raise, wanted)
                except (OSError, ValueError) as error:
                    # The call is tried again until its deadline, and no validator is blamed.
                    raise Problem(
                        "NOT_YET", f"it answered, but cannot write {self._path}: {error}"
                    ) from error
                self._saved = wanted

    def _read_with_notes(self) -> tuple[Seen, list[str]]:
        # A note is deleted only once the file has it, so the notes are read first.
        notes = [note for note in map(self._note_name.fullmatch, os.listdir(self._path.parent)) if note]
        found = [Seen(int(note[1]), int(note[2])) for note in notes]
        return max([self._read_file()[0], *found]), [note[0] for note in notes]

    def _read_file(self) -> tuple[Seen, Path]:
        """This network's position, and its file. The usual one belongs to the network that first wrote it."""
        for path in (self._path, self._path.with_suffix(f".seen-{self._network[:16]}")):
            try:
                saved = json.loads(path.read_bytes())
            except FileNotFoundError:
                return Seen(), path
            match saved:
                # The first release appended two elements after a renewal.
                case [str(network), int(epoch), int(position), *rest] if len(rest) in (0, 2):
                    if network == self._network:
                        return Seen(epoch, position), path
                case _:
                    raise ValueError("it holds no position")
        raise ValueError("it holds another network's position")

    def _raise(self, seen: Seen) -> None:
        with _TURN.locking(self._path.with_suffix(".seen.lock"), LOCK_TIMEOUT):
            self._fence.check(self._trust)
            saved, notes = self._read_with_notes()
            if seen <= saved:
                sync_folder(self._path.parent)  # Its writer may have been killed first.
                return
            draft = self._path.with_suffix(".seen.new")
            draft.unlink(missing_ok=True)
            with draft.open("x") as file:
                json.dump([self._network, *seen], file)
                file.flush()
                os.fsync(file.fileno())
            draft.replace(self._read_file()[1])
            sync_folder(self._path.parent)
            for note in notes:
                self._path.with_name(note).unlink()
