"""The directory of the members' listings, and its proof. See `docs/formats.md`."""

import re
from dataclasses import dataclass
from typing import Annotated

from .certificates import LedgerHead
from .codec import U32, U64, Codec, Hash, Key, encode, read, require
from .domains import hash_as
from .errors import Invalid
from .operations import ApiEndpoint, Currency, Overseer
from .proofs import CommitProof, LeafProof

_RECORD, _PAGE_LISTINGS = 127, 64
_MEMBERS_UNLESS_NONE = Codec(
    lambda members: encode(members, tuple[U32, ...]) if members else b"",
    lambda reader: read(tuple[U32, ...], reader) if reader.left else (),
)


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
    removed: tuple[int, ...] = ()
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
    removed: Annotated[tuple[int, ...], _MEMBERS_UNLESS_NONE] = ()

    def verify(self, start: int, head: LedgerHead) -> None:
        """It must be the whole page that begins with that member."""
        listed = encode(self.contents) + _MEMBERS_UNLESS_NONE.write(self.removed)
        record = bytes(32) if listed == encode(Contents(None, ())) else hash_as("directory", listed)
        digests = tuple(hash_as("listing", encode(listing)) for listing in self.listings)
        due = self.leaf.records(_RECORD, head)[0], start, self.contents.digests[start:][:_PAGE_LISTINGS]
        if (record, self.first, digests) != due:
            raise Invalid("the page is not the one that the directory has")
