"""The directory of the members' listings, and its proof. See `docs/formats.md`."""

import re
from dataclasses import dataclass

from .certificates import LedgerHead
from .codec import U32, U64, Hash, Key, encode, require
from .domains import hash_as
from .errors import Invalid
from .operations import ApiEndpoint, Currency, Overseer
from .proofs import CommitProof, LeafProof

_RECORD, _PAGE_LISTINGS = 127, 64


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
class Directory:
    """Each member's BIC, settlement accounts, encryption keys and endpoints, and the overseer."""

    overseer: Overseer | None
    members: tuple[MemberListing, ...]
    """By number. Later members have listed nothing."""

    def member_with(self, bic: str) -> int:
        """The member that has a BIC, or `LookupError`. One of 8 characters is the same with `XXX` added."""
        require(re.fullmatch("[A-Za-z0-9]{8}([A-Za-z0-9]{3})?", bic), f"{bic!r} is not a BIC, like BANKDEFF")
        for member, listing in enumerate(self.members):
            if listing.bic == bic.upper().ljust(11, "X"):
                return member
        raise LookupError(f"no member has the BIC {bic}")

    def account_of(self, bic: str, currency: str) -> int:
        """The account at which that bank is paid in a currency, or `LookupError`."""
        for listed in self.members[self.member_with(bic)].accounts:
            if listed.currency == currency:
                return listed.account
        raise LookupError(f"{bic} has listed no settlement account in {currency}")


@dataclass(frozen=True)
class Contents:
    overseer: Overseer | None
    digests: tuple[Hash, ...]
    """That of each member's listing."""


@dataclass(frozen=True)
class DirectoryPage:
    contents: Contents
    first: U32
    listings: tuple[MemberListing, ...]
    leaf: LeafProof
    commit_proof: CommitProof

    def verify(self, start: int, head: LedgerHead) -> None:
        """It must be the whole page that begins with that member."""
        is_empty = self.contents == Contents(None, ())
        record = bytes(32) if is_empty else hash_as("directory", encode(self.contents))
        digests = tuple(hash_as("listing", encode(listing)) for listing in self.listings)
        due = self.leaf.records(_RECORD, head)[0], start, self.contents.digests[start:][:_PAGE_LISTINGS]
        if (record, self.first, digests) != due:
            raise Invalid("the page is not the one that the directory has")
