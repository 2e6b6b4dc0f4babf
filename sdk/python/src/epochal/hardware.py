"""Ed25519 keys in a hardware module, through PKCS#11 3.0's `CKM_EDDSA`."""

import contextlib
import fcntl
import os
import re
import threading
import time
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any, Self
from urllib.parse import unquote

import pkcs11
from pkcs11 import Attribute, KeyType, Mechanism, ObjectClass, TokenFlag

from .codec import require
from .errors import KeyUnusable, Malformed

_SCHEME = "pkcs11:"
_NEEDED = ("module-path", "token", "object")
_TURN_PATIENCE = 10.0


def is_module_uri(location: str) -> bool:
    return location.lower().startswith(_SCHEME)


@dataclass(frozen=True)
class ModuleUri:
    """The part of RFC 7512 that names one key in one token."""

    module: str
    token: str
    label: str
    pin_file: str | None

    @classmethod
    def parse(cls, text: str) -> Self:
        """Any other attribute is refused, since ignoring one could pick a key that was not meant."""
        path, _, query = text[len(_SCHEME) :].partition("?")
        found: dict[str, str] = {}
        for attribute in filter(None, [*path.split(";"), *query.split("&")]):
            name, _, value = attribute.partition("=")
            name = name.lower()
            if (name, value) == ("type", "private"):
                continue
            require(name != "pin-value", "other users could see a `pin-value`, so use `pin-source`")
            require(name in (*_NEEDED, "pin-source"), f"the attribute `{name}` is not supported")
            require(name not in found, f"`{name}` is given twice")
            try:
                found[name] = unquote(value, errors="strict")
            except UnicodeDecodeError:
                raise Malformed(f"`{name}` is not UTF-8") from None
        for name in _NEEDED:
            require(name in found, f"`{name}` is missing")
        source = found.get("pin-source")
        if source and (file := re.fullmatch("file:(?://([^/]*))?(.*)", source, re.IGNORECASE)):
            require((file[1] or "").lower() in ("", "localhost"), "`pin-source` names another host")
            source = file[2]
        return cls(found["module-path"], found["token"], found["object"], source)


class _Module:
    """What the keys of one module share."""

    def __init__(self) -> None:
        self.lock = threading.Lock()
        self.restarts = 0
        """A handle from before a restart may name another key after it."""
        self.tokens: set[str] = set()
        """Those in which keys have been opened, which log in again by themselves."""

    def is_used_by_host(self, library: Any) -> bool:
        """Whether the program has logged in to another token, and so can see private objects there."""
        try:
            slots = library.get_slots(token_present=True)
        except pkcs11.PKCS11Error:
            return False
        for slot in slots:
            with contextlib.suppress(pkcs11.PKCS11Error):
                if (token := slot.get_token()).label not in self.tokens:
                    with token.open() as session:
                        if list(session.get_objects({Attribute.PRIVATE: True})):
                            return True
        return False


_MODULES: dict[tuple[int, str], _Module] = {}


class ModuleKey:
    """A key pair in a token. It logs in again if its session is lost. `open_key` makes one."""

    def __init__(self, uri: ModuleUri, pin: str) -> None:
        self._uri, self._pid = uri, os.getpid()
        self._pin: str | None = pin
        """It is forgotten once the token refuses it, since a token locks itself after a few tries."""
        self._module = _MODULES.setdefault((self._pid, os.path.realpath(uri.module)), _Module())
        with self._module.lock, _explained(f"cannot use the module {uri.module}"):
            self._private, self.public = _find_pair(self._log_in(), uri)
            self._restarts = self._module.restarts
            self._module.tokens.add(uri.token)

    def sign(self, message: bytes) -> bytes:
        if self._pid != os.getpid():
            raise KeyUnusable("a module's session cannot cross a fork; open the key only in the workers")
        with self._module.lock, _explained("the module could not sign"):
            if self._restarts == self._module.restarts:
                with contextlib.suppress(pkcs11.PKCS11Error):
                    return bytes(self._private.sign(message, mechanism=Mechanism.EDDSA))
            self._reopen()
            return bytes(self._private.sign(message, mechanism=Mechanism.EDDSA))

    def _log_in(self) -> Any:
        if self._pin is not None:
            with contextlib.suppress(pkcs11.PinIncorrect), _turn(self._uri.module):
                return _log_in(self._uri, self._pin)
        self._pin = None
        raise KeyUnusable(f"the PIN of the token {self._uri.token!r} is wrong")

    def _reopen(self) -> None:
        """Some modules find a token that came back only after a restart, which ends all their sessions."""
        try:
            session = self._log_in()
        except (pkcs11.PKCS11Error, KeyUnusable):
            library: Any = pkcs11.lib(self._uri.module)
            if self._pin is None or self._module.is_used_by_host(library):
                raise
            self._module.restarts += 1
            library.finalize()
            session = self._log_in()
        private, public = _find_pair(session, self._uri)
        if public != self.public:
            raise KeyUnusable(f"another key now has the name {self._uri.label!r}")
        self._private, self._restarts = private, self._module.restarts


@contextlib.contextmanager
def _explained(what: str) -> Iterator[None]:
    try:
        yield
    except (pkcs11.PKCS11Error, RuntimeError) as error:
        raise KeyUnusable(f"{what}: {error!r}") from error


def _find_pair(session: Any, uri: ModuleUri) -> tuple[Any, bytes]:
    private = _find_one(session, uri, ObjectClass.PRIVATE_KEY)
    point = bytes(_find_one(session, uri, ObjectClass.PUBLIC_KEY)[Attribute.EC_POINT])
    with contextlib.suppress(pkcs11.AttributeTypeInvalid):
        if private[Attribute.ALWAYS_AUTHENTICATE]:
            raise KeyUnusable(
                f"the key {uri.label!r} asks for the PIN at each signature "
                "(CKA_ALWAYS_AUTHENTICATE), which is not supported; use a key without that"
            )
    # Modules differ on whether the point is bare or wrapped in a DER octet string.
    public = point if len(point) == 32 else point.removeprefix(b"\x04\x20")
    if len(public) != 32:
        raise KeyUnusable("the public key is not an Ed25519 point")
    return private, public


@contextlib.contextmanager
def _turn(module: str) -> Iterator[None]:
    """SoftHSM rewrites its token at each login, and a process that reads it meanwhile finds no token.

    The command takes the same lock. Anyone could hold it, so the wait is bounded.
    """
    with contextlib.ExitStack() as held:
        with contextlib.suppress(OSError):
            library, due = held.enter_context(open(module, "rb")), time.monotonic() + _TURN_PATIENCE
            while time.monotonic() < due:
                try:
                    fcntl.flock(library, fcntl.LOCK_EX | fcntl.LOCK_NB)
                    break
                except BlockingIOError:
                    time.sleep(0.002)
        yield


def _log_in(uri: ModuleUri, pin: str) -> Any:
    tokens: list[Any] = list(pkcs11.lib(uri.module).get_tokens(token_label=uri.token))
    if len(tokens) != 1:
        raise KeyUnusable(f"the module has {len(tokens)} tokens named {uri.token!r}, and not one")
    # A token counts each wrong try, and locks itself after a few. Only one with a keypad needs no PIN.
    if not pin and not tokens[0].flags & TokenFlag.PROTECTED_AUTHENTICATION_PATH:
        raise KeyUnusable("the PIN is empty, so it was not tried")
    try:
        return tokens[0].open(user_pin=pin or pkcs11.PROTECTED_AUTH)
    except pkcs11.UserAlreadyLoggedIn:
        # A process logs in to a token only once, however many keys it opens.
        return tokens[0].open()


def _find_one(session: Any, uri: ModuleUri, kind: ObjectClass) -> Any:
    template = {Attribute.CLASS: kind, Attribute.KEY_TYPE: KeyType.EC_EDWARDS, Attribute.LABEL: uri.label}
    found = list(session.get_objects(template))
    if len(found) != 1:
        raise KeyUnusable(f"the token has {len(found)} Ed25519 key pairs named {uri.label!r}, and not one")
    return found[0]
