"""The answers of nodes that only the Rust client reads, for the tests that forge them."""

from dataclasses import dataclass
from typing import Annotated

from epochal.codec import REST, U32, U64, Hash, fixed
from epochal.directory import MemberListing
from epochal.operations import Overseer
from epochal.proofs import CommitProof, Receipt


@dataclass(frozen=True)
class LeafProof:
    leaf: Annotated[bytes, fixed(512)]
    path: tuple[Hash, ...]


@dataclass(frozen=True)
class SlotProof:
    header: LeafProof
    leaf: LeafProof | None
    commit_proof: CommitProof


@dataclass(frozen=True)
class Posting:
    receipt: Receipt
    before: U64
    after: U64


@dataclass(frozen=True)
class Postings:
    page: tuple[Posting, ...]


@dataclass(frozen=True)
class Notice:
    receipt: Receipt
    accounts: tuple[U64, ...]


@dataclass(frozen=True)
class Notices:
    page: tuple[Notice, ...]


@dataclass(frozen=True)
class DirectoryPage:
    overseer: Overseer | None
    digests: tuple[Hash, ...]
    first: U32
    listings: tuple[MemberListing, ...]
    proofs: Annotated[bytes, REST]
