"""The Rust client's failures, as the errors that this package raises."""

from collections.abc import Callable

from . import errors
from .certificates import CertifiedCheckpoint, Checkpoint
from .codec import U32, U64, Reader, decode, read
from .messages import Kind
from .proofs import Receipt
from .request import EncodedRequest

_PLAIN: dict[Kind, Callable[[str], Exception]] = {
    Kind.UNKNOWN: errors.OutcomeUnknown,
    Kind.MALFORMED: errors.Malformed,
    Kind.KEY_UNUSABLE: errors.KeyUnusable,
    Kind.SEAL: errors.SealError,
    Kind.NO_ACCOUNT: LookupError,
    Kind.INVALID: errors.Invalid,
    Kind.EXPIRED: errors.Expired,
    Kind.RENEWED: errors.Renewed,
    Kind.RETIRED: errors.Retired,
    Kind.OVERRULED: errors.Overruled,
    Kind.DIVERGES: errors.Diverges,
    Kind.OTHER_HISTORY: errors.TrustError,
}


def decode_failure(failure: bytes) -> Exception:
    reader = Reader(failure)
    message, kind, rest = read(str, reader), Kind(reader.take(1)), reader.take(reader.left)
    match kind:
        case Kind.DECLINED:
            return errors.Declined(decode(str, rest), message)
        case Kind.SEQUENCE_TAKEN:
            return errors.SequenceTaken(decode(Receipt, rest))
        case Kind.CALLED_OFF:
            return errors.CalledOff(decode(Receipt, rest))
        case Kind.KEY_REUSED:
            return errors.KeyReused(decode(EncodedRequest, rest))
        case Kind.DISK:
            return OSError(number, message) if (number := decode(U32, rest)) else OSError(message)
        case Kind.CONFLICT:
            _, ours, rival = decode(tuple[Checkpoint, CertifiedCheckpoint, CertifiedCheckpoint], rest)
            return errors.Conflict(ours, rival)
        case Kind.BEHIND:
            return errors.Behind(decode(U64, rest))
    return _PLAIN[kind](message)
