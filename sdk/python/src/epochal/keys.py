"""Opens a key wherever the command keeps one. See `docs/keys.md`."""

import os
from pathlib import Path

from cryptography.exceptions import UnsupportedAlgorithm
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.serialization import load_pem_private_key

from .errors import KeyUnusable
from .hardware import ModuleKey, ModuleUri, is_module_uri
from .request import SecretKey, SigningKey
from .text import read_text

_PASSPHRASE_FILE = "EPOCHAL_PASSPHRASE_FILE"


def open_key(location: str | os.PathLike[str], secret: str | None = None) -> SigningKey:
    """Opens a key file, which may be encrypted, or the key that a `pkcs11:` URI names in a hardware module.

    `secret` is the passphrase or the PIN. It defaults to the first line of `$EPOCHAL_PASSPHRASE_FILE`.
    """
    if not (isinstance(location, str) and is_module_uri(location)):
        return read_key_file(location, secret)
    uri = ModuleUri.parse(location)
    if uri.pin_file is not None:
        return ModuleKey(uri, _first_line(uri.pin_file))
    return ModuleKey(uri, _or_default(secret, f"the PIN of the token {uri.token!r}"))


def read_key_file(path: str | os.PathLike[str], passphrase: str | None = None) -> SecretKey:
    """The same for a file. As by the command, one that is not encrypted is refused if others can read it."""
    text = read_text(path).strip()
    if text.startswith("-----BEGIN ENCRYPTED"):
        password = _or_default(passphrase, f"the passphrase of {path}")
        # The first release took a byte order mark in the passphrase's file for part of the passphrase.
        if key := _from_pem(text, password) or _from_pem(text, "\ufeff" + password):
            return key
        raise KeyUnusable(f"the passphrase of {path} is wrong, or it holds no Ed25519 key")
    if Path(path).stat().st_mode & 0o077:
        raise KeyUnusable(f"other users can read {path}; run `chmod 600` on it")
    if not text.startswith("-----BEGIN"):
        return SecretKey.read(path)
    if key := _from_pem(text, None):
        return key
    raise KeyUnusable(f"{path} holds no Ed25519 key as PKCS#8")


def _from_pem(text: str, password: str | None) -> SecretKey | None:
    try:
        key = load_pem_private_key(text.encode(), password.encode() if password else None)
    except (ValueError, TypeError, UnsupportedAlgorithm):
        return None
    return SecretKey(key.private_bytes_raw()) if isinstance(key, Ed25519PrivateKey) else None


def _or_default(secret: str | None, what: str) -> str:
    if secret is not None:
        return secret
    if _PASSPHRASE_FILE not in os.environ:
        raise KeyUnusable(f"give {what}, or set {_PASSPHRASE_FILE}")
    return _first_line(os.environ[_PASSPHRASE_FILE])


def _first_line(path: str) -> str:
    return read_text(path).partition("\n")[0]
