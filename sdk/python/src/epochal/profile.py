"""Which network to talk to."""

import os
from collections.abc import Sequence
from dataclasses import dataclass, field, replace
from pathlib import Path

from .codec import U32, Hash, decode, encode, require
from .errors import KeyUnusable
from .keys import is_module_uri, open_key
from .messages import Function, path_of
from .native import compute
from .request import SigningKey

_SETTINGS = tuple[list[str], Hash | None, bytes | None, str | None, bytes | None, bool]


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

    def _anchored(self) -> "Profile":
        """The same with files that stay where they are, if the program changes its folder."""
        trust_file, ca_file = (Path(it).absolute() if it else None for it in (self.trust_file, self.ca_file))
        return replace(self, trust_file=trust_file, ca_file=ca_file)

    def open_key(self, secret: str | None = None) -> SigningKey:
        """Opens the profile's key, as `epochal.open_key` does."""
        if self.key is None:
            raise KeyUnusable("the profile names no `key`")
        return open_key(self.key, secret)

    @classmethod
    def read(cls, path: str | os.PathLike[str]) -> "Profile":
        """Reads an `epochal.toml`, such as the one that `epochal localnet` writes."""
        read = compute(Function.READ_PROFILE, path_of(Path(path).absolute()))
        settings, client, key = decode(tuple[_SETTINGS, U32 | None, str | None], read)
        endpoints, digest, trust_file, token, ca_file, follow_committee = settings
        return cls(
            endpoints=endpoints,
            digest=digest.hex() if digest else None,
            trust_file=Path(os.fsdecode(trust_file)) if trust_file else None,
            token=token,
            ca_file=Path(os.fsdecode(ca_file)) if ca_file else None,
            client=client,
            key=key if key is None or is_module_uri(key) else Path(key),
            follow_committee=follow_committee,
        )

    def _encode(self) -> bytes:
        digest = bytes.fromhex(self.digest or "") or None
        require(digest is None or len(digest) == 32, "a digest is 64 hexadecimal digits")
        trust_file, ca_file = (os.fsencode(it) if it else None for it in (self.trust_file, self.ca_file))
        endpoints, follows = list(dict.fromkeys(self.endpoints)), bool(self.follow_committee)
        return encode((endpoints, digest, trust_file, self.token or None, ca_file, follows), _SETTINGS)
