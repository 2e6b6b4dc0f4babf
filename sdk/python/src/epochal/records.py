"""The records of the state that a client can have proved: accounts and currencies."""

import functools
import re
import struct
from dataclasses import dataclass
from decimal import Decimal
from typing import Annotated, Self

from .codec import decode, encode, fixed, require
from .operations import Currency, Freeze

MAX_ACCOUNTS = 1 << 40
Record = Annotated[bytes, fixed(32)]
FREEZES = Freeze(), Freeze(debits=True), Freeze(credits=True), Freeze(debits=True, credits=True)
"""By the two lowest bits of an account's flags."""
_ACCOUNT = struct.Struct("<QI4sQQ")
_FLAGS_SHIFT = 56
"""An account's flags are the highest byte of the word that counts its postings."""


@functools.cache
def _currency(code: bytes) -> str:
    currency: str = decode(Currency, code)
    return currency


def _number(data: bytes) -> int:
    return int.from_bytes(data, "little")


@dataclass(frozen=True)
class Account:
    balance: int
    """What can be spent, in minor units. It does not include `held`."""
    owner: int
    currency: str
    held: int = 0
    """The sum of its open holds."""
    postings: int = 0
    """How many lines its whole statement has."""
    frozen: Freeze = Freeze()
    """Which payments are stopped, whether by its bank or by the governors."""
    closed: bool = False

    @classmethod
    def from_record(cls, record: bytes) -> Self | None:
        """None if the record has no currency, and so is unused or holds the ledger's salt."""
        balance, owner, code, held, last = _ACCOUNT.unpack(record)
        if not any(code):
            return None
        flags, postings = divmod(last, 1 << _FLAGS_SHIFT)
        return cls(balance, owner, _currency(code), held, postings, FREEZES[flags & 3], bool(flags & 4))

    def to_record(self) -> bytes:
        flags = FREEZES.index(self.frozen) + 4 * self.closed
        code = encode(self.currency, Currency)
        return _ACCOUNT.pack(self.balance, self.owner, code, self.held, flags << _FLAGS_SHIFT | self.postings)


@dataclass(frozen=True)
class CurrencyStatus:
    """A currency that the ledger knows, and how much of it there is."""

    currency: str
    decimals: int
    issuer: int | None
    """The client that may issue it."""
    supply: int
    """The sum of all balances, holds and stake in it, in minor units."""
    revision: int

    @classmethod
    def from_record(cls, record: bytes) -> Self | None:
        """None if the record is unused."""
        if not any(record):
            return None
        issuer, supply = _number(record[8:12]) if record[29] else None, _number(record[:8] + record[16:24])
        return cls(_currency(record[12:16]), record[28], issuer, supply, _number(record[24:28]))

    def minor_units(self, amount: Decimal | str) -> int:
        """An amount in major units, such as `"2.50"`, as minor units.

        More decimals than the currency has are refused even if they are zeros, since `2.500` may mean 2500.
        """
        text = f"{amount:f}" if isinstance(amount, Decimal) else amount
        require(re.fullmatch(r"[0-9]+(\.[0-9]*)?", text), f"{text!r} is not an amount; write it like 2.50")
        whole, _, fraction = text.partition(".")
        require(
            len(fraction) <= self.decimals,
            f"{self.currency} has {self.decimals} decimals, and {text} has more",
        )
        return int(whole + fraction.ljust(self.decimals, "0"))

    def major_units(self, minor_units: int) -> Decimal:
        """The inverse of `minor_units`."""
        return Decimal(f"{minor_units}e-{self.decimals}")


def printed_account(number: int) -> str:
    """The number as people should pass it on, such as `EP69-42`. Its check digits are ISO 7064 MOD 97-10."""
    return f"EP{98 - number * 100 % 97:02}-{number}"


def parse_account(text: str) -> int:
    """Reads the printed form, or a plain number, which has no check."""
    require(re.fullmatch("(EP[0-9]{2}-)?[0-9]+", text.upper()), f"{text!r} is not an account, like EP69-42")
    number = int(text.rpartition("-")[2])
    require("-" not in text or printed_account(number) == text.upper(), f"{text} has a typing error")
    return number
