"""Whose node each of a client's own endpoints says that it is.

That must be remembered from when the endpoint was up, since forgers act while it is cut off.
`docs/formats.md` has the file.
"""

import asyncio
import contextlib
import re
from collections.abc import Sequence
from pathlib import Path

from .access import audience
from .endpoint import Endpoint
from .side_files import overwrite, short_digest

_MAGIC = "epochal owners 1\n"


class Owners:
    def __init__(self, given: Sequence[Endpoint], trust_file: Path | None) -> None:
        name = short_digest(each.signed_token or audience(each.url) or "" for each in given)
        self._path = trust_file.with_suffix(f".owners-{name}") if trust_file else None
        self._audiences = {each: audience(each.url) or "" for each in given}
        self._said: dict[str, str] = {}
        """What each audience has said. A node of an earlier release says nothing."""
        self._saved = _MAGIC
        if self._path:
            with contextlib.suppress(OSError, UnicodeError):
                self._saved = self._path.read_text("ascii")
        if self._saved.startswith(_MAGIC):
            for named, owner in re.findall(r"(\S+) (.*)", self._saved.removeprefix(_MAGIC)):
                self._note(named, owner)

    def note(self, endpoint: Endpoint) -> None:
        """Notes that this endpoint has taken the token and has caught up."""
        if named := self._audiences.get(endpoint):
            self._note(named, endpoint.owner if re.fullmatch("[ 0-9A-Za-z]{,100}", endpoint.owner) else "")

    def _note(self, named: str, owner: str) -> None:
        """A member's node stays that member's once it is replaced, so that its address can still depart."""
        if not self._said.get(named) or owner.startswith("member "):
            self._said[named] = owner

    def confirms(self, url: str, member: str) -> bool:
        """Whether the endpoint has said that it is this member's."""
        return self._said.get(audience(url) or "") == member

    def denies(self, url: str, member: str) -> bool:
        """Whether the endpoint has said that it is not this member's."""
        return self._said.get(audience(url) or "", "") not in ("", member)

    async def save(self) -> None:
        """If it fails, the next poll tries again."""
        text = _MAGIC + "".join(f"{named} {owner}\n" for named, owner in sorted(self._said.items()))
        if self._path and text != self._saved:
            with contextlib.suppress(OSError):
                await asyncio.to_thread(overwrite, self._path, text.encode())
                self._saved = text
