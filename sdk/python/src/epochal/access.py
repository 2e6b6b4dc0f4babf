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
from .errors import Malformed

_CREDENTIAL = "epochal-credential-"
_LABEL = re.compile(r"endpoint\s*:\s*(.*)", re.IGNORECASE)
_SYSTEM = "authorities: system"
_WORD = "endpoint"
# One character is added, left out or wrong, or two have changed places.
_SLIPS = "|".join(
    f"{_WORD[:at]}(\\D{_WORD[at:]}|.?{_WORD[at + 1 :]}|{_WORD[at : at + 2][::-1]}{_WORD[at + 2 :]})"
    for at in range(len(_WORD) + 1)
)
_MISSPELT_LABEL = re.compile(rf"[#\s]*({_SLIPS})[:\s]+[^:\s]\S*")
_URL = re.compile(r"(https?)://([a-z0-9._-]+|\[[0-9a-f:.]*\])(?::([0-9]+))?(?:/[!-~]*)?")


def audience(url: str) -> str | None:
    """The `host:port` at which a token or a certificate is good."""
    if not url.isascii() or not (parts := _URL.fullmatch(url.lower())):
        return None
    port = int(parts[3] or (443 if parts[1] == "https" else 80))
    return f"{parts[2]}:{port}" if port < 1 << 16 else None


def _trimmed(secret: str | None) -> str | None:
    """With what an editor may put around it, a credential would pass for a plain token, and be sent."""
    return secret and secret.lstrip("\ufeff").strip()


def is_plain_token(secret: str | None) -> bool:
    secret = _trimmed(secret)
    return bool(secret and not secret.startswith(_CREDENTIAL))


def token_for(url: str, secret: str | None, *, is_first: bool, member: str | None = None) -> str | None:
    """The token that a credential signs for this endpoint. A plain token goes to the first endpoint only.

    For an endpoint from the directory, give the audience of the `member` that listed it.
    """
    secret = _trimmed(secret)
    if not secret or is_plain_token(secret):
        return secret if is_first else None
    seed, named = secret.removeprefix(_CREDENTIAL), member or audience(url) or ""
    require(re.fullmatch("[0-9a-fA-F]{64}", seed), "the credential is damaged")
    require(named, f"{url} is not like https://host:port")
    key = ExpandedKey.from_seed(bytes.fromhex(seed))
    return f"epochal-token-{key.public.hex()}-{key.sign(frame(bytes(32), 'token', named.encode())).hex()}"


def tls_for(urls: list[str], ca_file: Path | None) -> list[ssl.SSLContext]:
    """For each endpoint, a context that accepts only the certificates that are meant for it."""
    content = Path(ca_file).read_bytes() if ca_file else None
    try:
        accepted = [None if content is None else certificates_for(url, content) for url in urls]
        # With no data, `ssl` would fall back on the system's authorities.
        require("" not in accepted, "it has no certificate for one of the endpoints")
        contexts = {pem: accepting(pem) for pem in set(accepted)}
    except (Malformed, ssl.SSLError) as error:
        raise Malformed(f"cannot use {ca_file}: {error}") from None
    return [contexts[pem] for pem in accepted]


def accepting(pem: str | None) -> ssl.SSLContext:
    context = ssl.create_default_context(cadata=pem)
    # As in the other SDKs, a certificate that is listed is trusted, whether or not it is a root.
    context.verify_flags |= ssl.VERIFY_X509_PARTIAL_CHAIN
    return context


def certificates_for(url: str, content: bytes) -> str | None:
    """The part of a file of certificates that is meant for this endpoint, or None for the system's.

    A label that went unnoticed would make one bank's certificate an authority for others. So a line that may
    be meant as one is refused unless it is one.
    """
    require(b"\0" not in content, "it is not text in UTF-8; save it as that")
    common: list[str] = []
    section, own = common, dict[str | None, list[str]]()
    for number, encoded in enumerate(content.splitlines(), 1):
        # Labels and PEM are ASCII. This drops byte order marks and invisible spaces, wherever they are.
        line = encoded.decode("ascii", "ignore").strip()
        if (label := _LABEL.fullmatch(line)) and (named := audience(label[1])):
            section = own.setdefault(named, [])
        elif _may_be_label(line.lower()):
            raise Malformed(
                f"line {number} is not like `endpoint: https://host:port`, but may be meant so; "
                "correct it or delete it"
            )
        elif line:
            section.append(line + "\n")
    if not own:
        return "".join(common)
    if (lines := own.get(audience(url))) is None:
        # A missing label looks just like a misspelt one, which must not leave it to other authorities.
        require(
            not url.lower().startswith("https:"),
            f"it has labels, but none for {url}; add the line `endpoint: {url}`, and below it that "
            f"endpoint's certificates or the line `{_SYSTEM}`",
        )
        return None
    return None if f"{_SYSTEM}\n" in lines and "-----BEGIN" not in "".join(lines) else "".join(lines)


def _may_be_label(line: str) -> bool:
    """Either the word or the URL survives a slip. Comments and what OpenSSL prints may have other URLs."""
    is_remark = line.startswith(("#", "cps:")) or "uri:" in line
    if (line.startswith("endpoint") or _MISSPELT_LABEL.fullmatch(line)) and (":" in line or "." in line):
        return True
    return "://" in line and ("endpoint" in line or not is_remark)
