"""What a client shows to each endpoint, and what it accepts from it.

Any endpoint may be Byzantine. So nothing that one is sent is good at another, and a certificate that one
supplied vouches for no other. `docs/api.md` has the formats.
"""

import re
import ssl
from pathlib import Path

from .codec import require
from .domains import frame
from .ed25519 import ExpandedKey

_CREDENTIAL = "epochal-credential-"
_LABEL = "endpoint:"
_URL = re.compile(r"(https?)://([a-z0-9._-]+|\[[0-9a-f:.]*\])(?::([0-9]+))?(?:/[!-~]*)?")


def audience(url: str) -> str | None:
    """The `host:port` at which a token or a certificate is good."""
    if not url.isascii() or not (parts := _URL.fullmatch(url.lower())):
        return None
    scheme, host, port = parts.groups()
    return f"{host}:{int(port or (443 if scheme == 'https' else 80))}"


def token_for(url: str, secret: str | None, *, is_first: bool) -> str | None:
    """The token that a credential signs for this endpoint. A plain token goes to the first endpoint only."""
    if not (secret and secret.startswith(_CREDENTIAL)):
        return secret if is_first else None
    seed, named = secret.removeprefix(_CREDENTIAL).strip(), audience(url) or ""
    require(re.fullmatch("[0-9a-fA-F]{64}", seed), "the credential is damaged")
    require(named, f"{url} is not like https://host:port")
    key = ExpandedKey.from_seed(bytes.fromhex(seed))
    return f"epochal-token-{key.public.hex()}-{key.sign(frame(bytes(32), 'token', named.encode())).hex()}"


def tls_for(urls: list[str], ca_file: Path | None) -> list[ssl.SSLContext]:
    """For each endpoint, a context that accepts only the certificates that are meant for it."""
    text = Path(ca_file).read_bytes().decode("ascii", "ignore") if ca_file else None
    accepted = [None if text is None else _certificates_for(url, text) for url in urls]
    # With no data, `ssl` would fall back on the system's authorities.
    require("" not in accepted, f"{ca_file} has no certificate for one of the endpoints")
    contexts = {pem: ssl.create_default_context(cadata=pem) for pem in set(accepted)}
    return [contexts[pem] for pem in accepted]


def _certificates_for(url: str, text: str) -> str | None:
    common, *parts = re.split(rf"(?m)^[ \t]*{_LABEL}(.*)$", text)
    named = audience(url)
    sections = zip(parts[::2], parts[1::2], strict=True)
    if own := [pem for label, pem in sections if named and audience(label.strip()) == named]:
        return "".join(own)
    return common if not parts or "-----BEGIN" in common else None
