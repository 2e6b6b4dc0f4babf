"""The files beside a trust file that need no lock."""

import hashlib
import os
import secrets
from collections.abc import Iterable
from pathlib import Path


def short_digest(words: Iterable[str]) -> str:
    """What stands for a set of words in a file's name."""
    return hashlib.sha512(" ".join(sorted(set(words))).encode()).hexdigest()[:16]


def overwrite(path: Path, content: bytes) -> None:
    draft = path.with_name(f".{secrets.token_hex(8)}.tmp")
    try:
        with draft.open("xb") as file:
            file.write(content)
            file.flush()
            os.fsync(file.fileno())
        draft.replace(path)
    finally:
        draft.unlink(missing_ok=True)
