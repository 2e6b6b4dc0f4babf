"""The directory of the members' listings. See `docs/reference/formats.md`."""

import re
from collections.abc import Collection
from dataclasses import dataclass, field, replace

from .business_days import SetCutoff
from .codec import U32, U64, Key, require
from .operations import ApiEndpoint, Currency, Overseer


@dataclass(frozen=True)
class SettlementAccount:
    currency: Currency
    account: U64


@dataclass(frozen=True)
class FormerBic:
    bic: str | None
    until: U64
    """The position of the entry that changed it."""


@dataclass(frozen=True)
class MemberListing:
    bic: str | None
    encryption_keys: tuple[Key, ...]
    accounts: tuple[SettlementAccount, ...]
    endpoints: tuple[ApiEndpoint, ...]
    former_bics: tuple[FormerBic, ...]


@dataclass(frozen=True)
class LargestAmount:
    currency: Currency
    amount: U64
    holds_only: bool


@dataclass(frozen=True)
class Participant:
    """A bank that is no member, and is reached under its own BIC through its sponsor."""

    bic: str
    name: str
    sponsor: U32
    accounts: tuple[SettlementAccount, ...]
    signed_off: bool


@dataclass(frozen=True)
class Assignment:
    """The positions of the log at which an account was an indirect participant's."""

    account: U64
    bic: str
    since: U64
    until: U64 | None


@dataclass(frozen=True)
class Scheme:
    """What the governors have set for payments between banks, and which banks take them."""

    cutoffs: tuple[SetCutoff, ...] = ()
    time_limit: U32 | None = None
    largest_amounts: tuple[LargestAmount, ...] = ()
    participants: tuple[Participant, ...] = ()
    assignments: tuple[Assignment, ...] = ()
    signed_off: tuple[U32, ...] = ()


_UNLISTED = MemberListing(None, (), (), (), ())


@dataclass(frozen=True)
class Directory:
    """Each member's BIC, settlement accounts, encryption keys and endpoints, and the overseer."""

    overseer: Overseer | None
    members: tuple[MemberListing, ...]
    """By number. Later members have listed nothing."""
    removed: tuple[U32, ...] = ()
    """The members that other banks cannot pay, because they were removed or evicted."""
    scheme: Scheme = field(default_factory=Scheme)

    def member_with(self, bic: str) -> int:
        """The member that has or sponsors a BIC, or `LookupError`. One of 8 characters gets `XXX` added."""
        return self._reach(bic)[0]

    def account_of(self, bic: str, currency: str) -> int:
        """The account at which that bank is paid in a currency, or `LookupError`."""
        member, accounts = self._reach(bic)
        if member in self.removed:
            raise LookupError(f"{bic} has been removed from the network, and cannot be paid")
        for listed in accounts:
            if listed.currency == currency:
                return listed.account
        raise LookupError(f"{bic} has listed no settlement account in {currency}")

    def _reach(self, bic: str) -> tuple[int, tuple[SettlementAccount, ...]]:
        require(re.fullmatch("[A-Za-z0-9]{8}([A-Za-z0-9]{3})?", bic), f"{bic!r} is not a BIC, like BANKDEFF")
        whole = bic.upper().ljust(11, "X")
        for member, listing in enumerate(self.members):
            if listing.bic == whole:
                return member, listing.accounts
        for participant in self.scheme.participants:
            if participant.bic == whole:
                return participant.sponsor, participant.accounts
        raise LookupError(f"no member has the BIC {bic}")

    def _of_just(self, members: Collection[int]) -> "Directory":
        """The same with only these members' encryption keys."""
        own = {
            each: replace(_UNLISTED, encryption_keys=self.members[each].encryption_keys) for each in members
        }
        return Directory(self.overseer, tuple(own.get(each, _UNLISTED) for each in range(max(members) + 1)))
