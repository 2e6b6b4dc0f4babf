"""The directory of the members' listings, and its proof. See `docs/formats.md`."""

from dataclasses import dataclass

from .certificates import LedgerHead
from .codec import U32, U64, Hash, Key, encode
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
class MemberListing:
    bic: str | None
    encryption_keys: tuple[Key, ...]
    accounts: tuple[SettlementAccount, ...]
    endpoints: tuple[ApiEndpoint, ...]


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
