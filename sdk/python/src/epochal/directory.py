"""The directory of the members' listings. See `docs/formats.md`."""

import re
from collections.abc import Collection
from dataclasses import dataclass, replace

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


_UNLISTED = MemberListing(None, (), (), (), ())


@dataclass(frozen=True)
class Directory:
    """Each member's BIC, settlement accounts, encryption keys and endpoints, and the overseer."""

    overseer: Overseer | None
    members: tuple[MemberListing, ...]
    """By number. Later members have listed nothing."""
    removed: tuple[U32, ...] = ()
    """The members that other banks cannot pay, because they were removed or evicted."""

    def member_with(self, bic: str) -> int:
        """The member that has a BIC, or `LookupError`. One of 8 characters is the same with `XXX` added."""
        require(re.fullmatch("[A-Za-z0-9]{8}([A-Za-z0-9]{3})?", bic), f"{bic!r} is not a BIC, like BANKDEFF")
        for member, listing in enumerate(self.members):
            if listing.bic == bic.upper().ljust(11, "X"):
                return member
        raise LookupError(f"no member has the BIC {bic}")

    def account_of(self, bic: str, currency: str) -> int:
        """The account at which that bank is paid in a currency, or `LookupError`."""
        member = self.member_with(bic)
        if member in self.removed:
            raise LookupError(f"{bic} has been removed from the network, and cannot be paid")
        for listed in self.members[member].accounts:
            if listed.currency == currency:
                return listed.account
        raise LookupError(f"{bic} has listed no settlement account in {currency}")

    def _of_just(self, members: Collection[int]) -> "Directory":
        """The same with only these members' encryption keys."""
        own = {
            each: replace(_UNLISTED, encryption_keys=self.members[each].encryption_keys) for each in members
        }
        return Directory(self.overseer, tuple(own.get(each, _UNLISTED) for each in range(max(members) + 1)))
