"""The vectors that every SDK must pass. A test in `crates/ledger` writes them."""

import json
from pathlib import Path

VECTORS = json.loads((Path(__file__).parents[2] / "vectors.json").read_text())
FILES = json.loads((Path(__file__).parents[2] / "files.json").read_text())
"""How every SDK reads the files beside a profile. These are written by hand."""
BANKING = json.loads((Path(__file__).parents[2] / "banking.json").read_text())


def blob(name: str) -> bytes:
    return bytes.fromhex(VECTORS["blobs"][name])
