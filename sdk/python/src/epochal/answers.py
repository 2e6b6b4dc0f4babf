"""What reads of an account, a sender and a bank's settings give."""

import struct
from dataclasses import dataclass

from .codec import U32, U64
from .operations import ApprovalRule, Caps, Freeze
from .records import FREEZES, Account

BALANCE = struct.Struct("<QQQ32sBBBB")


@dataclass(frozen=True)
class VerifiedBalance:
    """An account as it stood after the entry at `position`."""

    epoch: int
    position: int
    account: Account | None
    """None if it is proved that there is no such account."""
    time: int = 0
    """The ledger's time there. Every later entry has a later one."""
    frozen_by_bank: Freeze = Freeze()
    """The part of the account's `frozen` that its bank has set."""
    frozen_by_governors: Freeze = Freeze()
    """The part that the governors have set, for all the accounts at that bank."""


def balance_of(fields: tuple[int, int, int, bytes, int, int, int, int]) -> VerifiedBalance:
    """From what `BALANCE` unpacks."""
    epoch, position, time, record, debits, credits, all_debits, all_credits = fields
    bank, governors = FREEZES[debits + 2 * credits], FREEZES[all_debits + 2 * all_credits]
    return VerifiedBalance(epoch, position, Account.from_record(record), time, bank, governors)


@dataclass(frozen=True)
class Sequences:
    floor: U64
    """The lowest unused."""
    next: U64
    """One above the highest used."""


@dataclass(frozen=True)
class Allowance:
    """One client's right to pay from an account that it does not own."""

    client: U32
    caps: Caps
    spent_today: U64
    """What it has paid in this business day, with open holds counted."""


@dataclass(frozen=True)
class AccountLimits:
    """Who may pay from an account besides its owner, and which of its payments need a second key."""

    allowances: list[Allowance]
    """In the order of their clients."""
    approval: ApprovalRule | None
    treasury: U32 | None
    """The client that may sweep all the accounts of its bank."""
    epoch: U64
    position: U64
    """Those of a proved point of the log that none of this is older than."""
