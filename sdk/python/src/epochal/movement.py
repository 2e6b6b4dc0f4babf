"""What an entry did with money. Every entry states all of it, so a receipt alone proves a movement."""

import enum
from dataclasses import dataclass

from .codec import U32, U64
from .entry import Done, Entry, Held, HoldExpired, Moved, PartlyRefused, Resolved
from .operations import (
    Accept,
    Hold,
    Issue,
    Message,
    PaymentId,
    Redeem,
    Reference,
    Reject,
    Return,
    SetStake,
    SettleNet,
    Transfer,
    Withdraw,
)


class Kind(enum.StrEnum):
    """Why money moved."""

    TRANSFER = enum.auto()
    RETURN = enum.auto()
    ISSUE = enum.auto()
    REDEEM = enum.auto()
    HOLD = enum.auto()
    ACCEPT = enum.auto()
    REJECT = enum.auto()
    EXPIRE = enum.auto()
    BOND = enum.auto()
    WITHDRAW = enum.auto()
    MESSAGE = enum.auto()
    NET_CREDIT = enum.auto()
    NET_DEBIT = enum.auto()


# By what multiple of the amount the payer's balance changes, and the payee's. Other kinds have -1 and 1.
_SIGNS = {
    Kind.HOLD: (-1, 0),
    Kind.ACCEPT: (0, 1),
    Kind.REJECT: (1, 0),
    Kind.EXPIRE: (1, 0),
    Kind.NET_CREDIT: (0, 1),
    Kind.NET_DEBIT: (-1, 0),
}


@dataclass(frozen=True)
class Movement:
    """One movement of money. It is one line in the statement of each account that it names."""

    kind: Kind
    payer: U64 | None
    """None if the money was issued, or is stake that is paid back."""
    payee: U64 | None
    """None if the money was redeemed or bonded."""
    amount: U64
    reference: Reference | None = None
    hold: U64 | None = None
    """The hold that it is a step or a leg of."""
    original: PaymentId | None = None
    """The payment that it returns."""
    index: U32 = 0
    """Its index in its entry, as in a `PaymentId`. The refused transfers of a batch count too."""

    def change(self, account: int) -> int:
        """By how much it changes that account's balance."""
        payer, payee = _SIGNS.get(self.kind, (-1, 1))
        return self.amount * (payer * (self.payer == account) + payee * (self.payee == account))


def _of(
    kind: Kind, paid: Transfer, hold: int | None = None, original: PaymentId | None = None, index: int = 0
) -> Movement:
    return Movement(kind, paid.payer, paid.payee, paid.amount, paid.reference, hold, original, index)


def movements(entry: Entry) -> list[Movement]:
    """The movements that the entry made, in order. What was refused moved nothing."""
    if isinstance(entry.content, HoldExpired):
        return [_of(Kind.EXPIRE, entry.content.hold.transfer, entry.content.hold.id)]
    match entry.request and entry.request.operation, entry.outcome:
        case Return(transfer, original), Done():
            return [_of(Kind.RETURN, transfer, original=original)]
        case Issue(payee, amount, reference), Done():
            return [Movement(Kind.ISSUE, None, payee, amount, reference)]
        case Redeem(payer, amount, reference), Done():
            return [Movement(Kind.REDEEM, payer, None, amount, reference)]
        case Hold(transfer), Held(number):
            return [_of(Kind.HOLD, transfer, number)]
        case Accept(), Resolved(hold):
            legs = [_of(Kind.ACCEPT, hold.transfer, hold.id)]
            if counter := hold.counter:
                second = Transfer(counter.payer, counter.payee, counter.amount, hold.transfer.reference)
                legs.append(_of(Kind.TRANSFER, second, hold.id, index=1))
            return legs
        case Reject(), Resolved(hold):
            return [_of(Kind.REJECT, hold.transfer, hold.id)]
        case Message(payer, payee, reference), Done():
            return [Movement(Kind.MESSAGE, payer, payee, 0, reference)]
        case SettleNet(payments), Done():
            sides = [(kind, each.transfer) for kind in (Kind.NET_CREDIT, Kind.NET_DEBIT) for each in payments]
            return [_of(kind, paid, index=nth) for nth, (kind, paid) in enumerate(sides)]
        case SetStake(account=account), Moved(amount):
            return [Movement(Kind.BOND, account, None, amount)]
        case Withdraw(account), Moved(amount):
            return [Movement(Kind.WITHDRAW, None, account, amount)]
        case _, Done() | PartlyRefused():
            asked = enumerate(entry.transfers())
            return [_of(Kind.TRANSFER, each, index=nth) for nth, (each, refusal) in asked if refusal is None]
    return []
