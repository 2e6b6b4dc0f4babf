"""Files that people edit."""

from os import PathLike
from pathlib import Path

from .errors import Malformed


def read_text(path: str | PathLike[str]) -> str:
    """The file's text, whatever the locale, with or without a byte order mark and Windows line ends."""
    try:
        text = Path(path).read_text("utf-8-sig")
    except UnicodeDecodeError:
        text = "\0"
    if "\0" in text:
        raise Malformed(f"{path} is not text in UTF-8; save it as that")
    return text
