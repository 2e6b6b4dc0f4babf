"""Which network to talk to."""

import tomllib
from collections.abc import Sequence
from dataclasses import dataclass, field
from os import PathLike
from pathlib import Path

from .errors import KeyUnusable
from .hardware import is_module_uri
from .keys import open_key
from .request import SigningKey
from .text import read_text


@dataclass(frozen=True)
class Profile:
    endpoints: Sequence[str]
    """Validators' client APIs, as `https://host:port`. The first is preferred: name your own bank's."""
    digest: str | None = None
    """A checkpoint's digest, from a source you trust. Trust starts there, and a trust file must agree."""
    trust_file: Path | None = None
    """Where trust is kept, so that a restart forgets neither a later checkpoint nor a conflict.

    The highest position verified is kept beside it, so its folder must be writable.
    """
    token: str | None = field(default=None, repr=False)
    """The credential, which signs a token for each endpoint. A plain token goes to the first one only."""
    ca_file: Path | None = None
    """PEM certificates to accept, in place of the system's. A line `endpoint: URL` says whose follow."""
    client: int | None = None
    """With `key`, who pays. The clients here do not use them."""
    key: Path | str | None = None
    """A file, or a `pkcs11:` URI."""
    follow_committee: bool = True
    """Whether to use the endpoints that the ledger lists too. They are kept beside the trust file."""

    def open_key(self, secret: str | None = None) -> SigningKey:
        """Opens the profile's key, as `epochal.open_key` does."""
        if self.key is None:
            raise KeyUnusable("the profile names no `key`")
        return open_key(self.key, secret)

    @classmethod
    def read(cls, path: str | PathLike[str]) -> "Profile":
        """Reads an `epochal.toml`, such as the one that `epochal localnet` writes."""
        path = Path(path)
        settings = tomllib.loads(read_text(path))

        def file(name: str) -> Path | None:
            return path.parent / settings[name] if name in settings else None

        token_file = file("token_file")
        return cls(
            endpoints=settings.get("endpoints", []),
            digest=settings.get("digest"),
            trust_file=file("trust_file") or path.with_suffix(".trust"),
            token=read_text(token_file).strip() if token_file else None,
            ca_file=file("ca_file"),
            client=settings.get("client"),
            key=settings["key"] if is_module_uri(settings.get("key", "")) else file("key"),
            follow_committee=settings.get("follow_committee", True),
        )
