"""What stands at one position of the log."""

import enum
from dataclasses import dataclass
from typing import Annotated

from .certificates import Seat
from .codec import U32, U64, KeepsEncoding, fixed
from .messages import Function
from .native import compute
from .operations import CounterTransfer, Hold, Transfer, Transfers
from .request import EncodedRequest, Request, Sender


class Refusal(enum.StrEnum):
    """Why the ledger said no. It is certified, and final."""

    INSUFFICIENT_FUNDS = enum.auto()
    UNKNOWN_ACCOUNT = enum.auto()
    NOT_OWNER = enum.auto()
    CURRENCY_MISMATCH = enum.auto()
    OVERFLOW = enum.auto()
    UNKNOWN_CLIENT = enum.auto()
    UNKNOWN_MEMBER = enum.auto()
    UNKNOWN_OBSERVER = enum.auto()
    KEY_IN_USE = enum.auto()
    STAKE_TOO_SMALL = enum.auto()
    NOT_SEATED = enum.auto()
    EVICTED = enum.auto()
    NOTHING_TO_WITHDRAW = enum.auto()
    NOT_ABSENT = enum.auto()
    ALREADY_APPROVED = enum.auto()
    TOO_MANY = enum.auto()
    UNKNOWN_GOVERNOR = enum.auto()
    STAKE_ABOVE_CEILING = enum.auto()
    QUOTA_EXCEEDED = enum.auto()
    VERSION_TOO_OLD = enum.auto()
    LATE = enum.auto()
    UNKNOWN_CURRENCY = enum.auto()
    NOT_ISSUER = enum.auto()
    NO_ISSUER = enum.auto()
    DECIMALS_FIXED = enum.auto()
    UNKNOWN_HOLD = enum.auto()
    NOT_PAYEE = enum.auto()
    HOLD_RESOLVED = enum.auto()
    HOLD_EXPIRED = enum.auto()
    TERMS_DIFFER = enum.auto()
    DEBITS_FROZEN = enum.auto()
    CREDITS_FROZEN = enum.auto()
    ACCOUNT_CLOSED = enum.auto()
    NOT_EMPTY = enum.auto()
    UNKNOWN_PAYMENT = enum.auto()
    NOT_DUE = enum.auto()
    DISPUTED = enum.auto()
    NO_KEY_CHANGE = enum.auto()
    INVALID_RULES = enum.auto()
    WEAK_KEY = enum.auto()
    KEY_NOT_PROVED = enum.auto()
    OUT_OF_BOUNDS = enum.auto()
    NOT_ACCUSED = enum.auto()
    BOND_FROZEN = enum.auto()
    INVALID_LISTING = enum.auto()
    UNKNOWN_CREDENTIAL = enum.auto()
    ROLE_RESERVED = enum.auto()
    BIC_IN_USE = enum.auto()
    WRONG_RECIPIENTS = enum.auto()
    NOT_PROVED = enum.auto()
    TOO_OLD = enum.auto()
    RETURN_TOO_LARGE = enum.auto()
    ABOVE_PAYMENT_CAP = enum.auto()
    ABOVE_DAILY_CAP = enum.auto()
    NOT_APPROVED = enum.auto()
    NOT_APPROVER = enum.auto()
    NOT_QUEUED = enum.auto()
    PAYEE_REMOVED = enum.auto()
    PAYEE_BACKLOG = enum.auto()
    HOLD_TOO_LONG = enum.auto()
    BEHIND = enum.auto()
    KEYS_MOVED = enum.auto()
    TOO_MANY_KEY_BOOKS = enum.auto()
    ABOVE_LARGEST_AMOUNT = enum.auto()
    PAYEE_SIGNED_OFF = enum.auto()
    INVALID_CUTOFF = enum.auto()
    UNKNOWN_PARTICIPANT = enum.auto()
    ACCOUNT_LISTED = enum.auto()
    NO_NODE = enum.auto()


@dataclass(frozen=True)
class Done:
    """All that was asked was done."""


@dataclass(frozen=True)
class Created:
    """An account, a client or a member was created, with this number."""

    number: U64


@dataclass(frozen=True)
class Approvals:
    """A motion has this many approvals, which is not yet enough."""

    count: U32


class _NotDone:
    """An outcome that is false, so that `if entry.outcome:` asks whether all that was asked was done."""

    def __bool__(self) -> bool:
        return False


@dataclass(frozen=True)
class Refused(_NotDone):
    """Nothing was done. A lone transfer is refused this way."""

    refusal: Refusal


@dataclass(frozen=True)
class BatchRefused(_NotDone):
    """No transfer of an all-or-nothing batch was made, because of the one at this index."""

    index: U32
    refusal: Refusal


@dataclass(frozen=True)
class RefusedAt:
    index: U32
    refusal: Refusal


@dataclass(frozen=True)
class PartlyRefused(_NotDone):
    """The transfers of a batch were made, except these."""

    refusals: tuple[RefusedAt, ...]


@dataclass(frozen=True)
class Moved:
    """It was done, and this much stake was taken from the named account or paid back to it."""

    amount: U64


@dataclass(frozen=True)
class Held:
    """The hold was placed, with this number. It expires at this time."""

    hold: U64
    expires: U64


@dataclass(frozen=True)
class PlacedHold:
    """A hold, as the ledger keeps it."""

    id: U64
    transfer: Transfer
    counter: CounterTransfer | None
    expires: U64


@dataclass(frozen=True)
class Resolved:
    """This hold was accepted or rejected, as the request asked."""

    hold: PlacedHold


@dataclass(frozen=True)
class Scheduled:
    """The change of key was recorded. The same request completes it from this time on."""

    due: U64


@dataclass(frozen=True)
class Pinned(_NotDone):
    """The log had outgrown the payment's proof. One that is fetched from now on will hold."""


@dataclass(frozen=True)
class UsedWord:
    """Bit `b` is set if the sequence `64 * index + b` above the floor had an entry."""

    index: U32
    bits: U64


@dataclass(frozen=True)
class Fenced:
    """The fence voided every sequence from `floor` up to its own, except those that were `used`."""

    floor: U64
    used: tuple[UsedWord, ...]


@dataclass(frozen=True)
class Repeated(_NotDone):
    """Nothing was done, since an earlier request had the same idempotency key. That one may have paid."""

    first: U64
    """Its sequence, plus `INHERITED` if it is in the log of an earlier network."""


INHERITED = 1 << 62
"""Added to the sequence of a key that came with an export."""

Outcome = (
    Done
    | Created
    | Approvals
    | Refused
    | BatchRefused
    | PartlyRefused
    | Moved
    | Held
    | Resolved
    | Scheduled
    | Pinned
    | Fenced
    | Repeated
)
"""What came of a request. It is certified and final, and false if anything was refused."""


@dataclass(frozen=True)
class Executed:
    request: EncodedRequest
    outcome: Outcome


@dataclass(frozen=True)
class RollCall:
    """The roll call opens."""


@dataclass(frozen=True)
class EpochClosed:
    """The epoch's last entry."""

    next: tuple[Seat, ...]
    next_version: U32


@dataclass(frozen=True)
class HoldExpired:
    """A hold's time ran out, and its money went back to the payer."""

    hold: PlacedHold


@dataclass(frozen=True)
class SaltedHoldExpired(HoldExpired):
    """Its form from protocol version 2 on. The salt only keeps the entry's hash from confirming a guess."""

    salt: Annotated[bytes, fixed(16)]


@dataclass(frozen=True)
class DayEnd:
    """A business day ends. Every earlier entry has a time before the cut-off, and no later one has."""

    cutoff: U64


@dataclass(frozen=True)
class DisasterRecovery:
    """The members have recovered from the loss of a quorum. The next entry closes the epoch."""


@dataclass(frozen=True)
class Entry(KeepsEncoding):
    position: U64
    epoch: U64
    time: U64
    """In microseconds since 1970."""
    content: Executed | RollCall | EpochClosed | HoldExpired | DayEnd | DisasterRecovery | SaltedHoldExpired

    @property
    def hash(self) -> bytes:
        return compute(Function.ENTRY_HASH, self.encoded)

    @property
    def request(self) -> Request | None:
        return self.content.request if isinstance(self.content, Executed) else None

    @property
    def outcome(self) -> Outcome | None:
        return self.content.outcome if isinstance(self.content, Executed) else None

    @property
    def hold_placed(self) -> PlacedHold | None:
        """The hold that it placed, if it placed one."""
        match self.request and self.request.operation, self.outcome:
            case Hold(transfer, counter), Held(number, expires):
                return PlacedHold(number, transfer, counter, expires)
        return None

    def uses(self, sender: Sender, sequence: int) -> bool:
        """Whether it used up that sequence, as the request under it or as a fence."""
        request, found = self.request, self.outcome
        if request is None or request.sender != sender:
            return False
        if isinstance(found, Fenced) and found.floor <= sequence < request.sequence:
            index, bit = divmod(sequence - found.floor, 64)
            return not any(word.index == index and word.bits >> bit & 1 for word in found.used)
        return request.sequence == sequence

    def transfers(self) -> list[tuple[Transfer, Refusal | None]]:
        """Each plain transfer that it asked for, with what kept it from being made; None if it was made."""
        if self.request is None or not isinstance(self.request.operation, Transfers):
            return []
        transfers = self.request.operation.transfers
        match self.outcome:
            case Refused(refusal) | BatchRefused(_, refusal):
                return [(transfer, refusal) for transfer in transfers]
            case Repeated():
                return [(transfer, Refusal.KEY_IN_USE) for transfer in transfers]
            case PartlyRefused(refusals):
                by_index = {refused.index: refused.refusal for refused in refusals}
                return [(transfer, by_index.get(index)) for index, transfer in enumerate(transfers)]
            case _:
                return [(transfer, None) for transfer in transfers]
