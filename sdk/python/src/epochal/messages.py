"""The first bytes of each message to the Rust client. `crates/binding/src/messages.rs` has the rest."""

import enum
import os

from .codec import BYTES


class _Variant(bytes, enum.Enum):
    """Its members are numbered in the order written."""

    @staticmethod
    def _generate_next_value_(name: str, start: int, count: int, last_values: list[bytes]) -> bytes:
        return bytes([count])


class In(_Variant):
    CALL = enum.auto()
    CANCEL = enum.auto()
    SIGNED = enum.auto()
    NOT_SIGNED = enum.auto()
    STOP = enum.auto()


class Call(_Variant):
    OPEN = enum.auto()
    SUBMIT = enum.auto()
    SUBMIT_ONCE = enum.auto()
    RECEIPT = enum.auto()
    BALANCE = enum.auto()
    BALANCES = enum.auto()
    SEQUENCES = enum.auto()
    MEMBER_OF = enum.auto()
    DIRECTORY = enum.auto()
    CURRENCIES = enum.auto()
    BUSINESS_DAYS = enum.auto()
    ACCOUNTS = enum.auto()
    LIMITS = enum.auto()
    QUEUED = enum.auto()
    REQUEST_OF = enum.auto()
    PAYMENT_PROOF = enum.auto()
    LOG = enum.auto()
    FEED = enum.auto()
    STATEMENT = enum.auto()
    PROVED_STATEMENT = enum.auto()
    STATUS = enum.auto()
    PANIC = enum.auto()


class Key(_Variant):
    SEED = enum.auto()
    HOST = enum.auto()


class Function(_Variant):
    READ_PROFILE = enum.auto()
    CHECK_REQUEST = enum.auto()
    IS_SIGNED = enum.auto()
    MESSAGE_TO_SIGN = enum.auto()
    ASSEMBLE = enum.auto()
    REFERENCE_OF = enum.auto()
    ENTRY_HASH = enum.auto()
    CHECKPOINT_DIGEST = enum.auto()
    SET_DIGEST = enum.auto()
    SEAL = enum.auto()
    ENCRYPTION_KEY = enum.auto()
    OPEN_DETAILS = enum.auto()
    PROOFS = enum.auto()
    VERIFY_ENTRIES = enum.auto()
    CHECK_ENDPOINT = enum.auto()
    DAY_OF = enum.auto()


class Make(_Variant):
    SECRET_KEY = enum.auto()
    KEY_FILE = enum.auto()
    MODULE_KEY = enum.auto()
    RESOLVER = enum.auto()
    TRUST = enum.auto()
    SAVED_TRUST = enum.auto()


class Method(_Variant):
    KEY = enum.auto()
    RESOLVER = enum.auto()
    TRUST = enum.auto()
    CLIENT = enum.auto()


class KeyMethod(_Variant):
    PUBLIC = enum.auto()
    SEED = enum.auto()
    SIGN = enum.auto()
    SIGN_REQUEST = enum.auto()


class ResolverMethod(_Variant):
    FOLLOW = enum.auto()
    ADD = enum.auto()
    FORGET = enum.auto()
    FORGET_STOPPED = enum.auto()
    LEARN = enum.auto()
    EXPIRE = enum.auto()
    WAITING = enum.auto()
    FIND = enum.auto()


class TrustMethod(_Variant):
    PINNED = enum.auto()
    LATEST = enum.auto()
    HELD = enum.auto()
    CHECK = enum.auto()
    UPDATE = enum.auto()
    VERIFY_COMMIT = enum.auto()
    SAVE = enum.auto()
    MERGE = enum.auto()


class ClientMethod(_Variant):
    SEEN = enum.auto()
    HAS_SEEN = enum.auto()
    STANDING = enum.auto()
    RESUME = enum.auto()
    STILL_TRUSTS = enum.auto()


class Kind(_Variant):
    UNKNOWN = enum.auto()
    DECLINED = enum.auto()
    SEQUENCE_TAKEN = enum.auto()
    CALLED_OFF = enum.auto()
    KEY_REUSED = enum.auto()
    MALFORMED = enum.auto()
    KEY_UNUSABLE = enum.auto()
    SEAL = enum.auto()
    NO_ACCOUNT = enum.auto()
    DISK = enum.auto()
    INVALID = enum.auto()
    EXPIRED = enum.auto()
    CONFLICT = enum.auto()
    RENEWED = enum.auto()
    BEHIND = enum.auto()
    RETIRED = enum.auto()
    OVERRULED = enum.auto()
    DIVERGES = enum.auto()
    OTHER_HISTORY = enum.auto()


def path_of(path: str | os.PathLike[str]) -> bytes:
    return BYTES.write(os.fsencode(path))
