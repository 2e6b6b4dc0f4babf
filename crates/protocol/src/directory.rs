//! The proof of the directory: every member's listing, the overseer, which members stand removed, and the scheme.
//!
//! One record of the state, at a fixed address, commits to all of it. So a reader needs one leaf, and nothing of the
//! state's layout.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;

use crate::state_tree::LeafProof;
use crate::{
    AccountId, CommitProof, Domain, Hash, Invalid, MemberId, MemberListing, Overseer, Position, Scheme,
    SettlementAccount,
};

/// The address of the record that holds [`directory_digest`].
pub const DIRECTORY_RECORD: u64 = 127;
/// How many listings a [`DirectoryPage`] has, unless it is the last.
pub const DIRECTORY_PAGE_LISTINGS: usize = 64;

/// What the state holds for this overseer, these digests of listings, these removed members and this [digest](Scheme::digest)
/// of the scheme. It is all zeros if there are none, as under protocol version 1.
pub fn directory_digest(
    overseer: Option<&Overseer>,
    digests: &[Hash],
    removed: &[MemberId],
    scheme: Option<Hash>,
) -> Hash {
    match (overseer, digests, removed, scheme) {
        (None, [], [], None) => Hash::ZERO,
        (_, _, [], None) => Domain::DIRECTORY.digest(&(overseer, digests)),
        (_, _, _, None) => Domain::DIRECTORY.digest(&(overseer, digests, removed)),
        listed => Domain::DIRECTORY.digest(&listed),
    }
}

/// What protocol versions 4 and 5 add to a [`DirectoryPage`].
///
/// Empty parts at its end take no bytes. So a page is the same as under an earlier version until it has something new to say.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct DirectoryAnnex {
    /// All of [`MemberDirectory::removed`].
    pub removed: Vec<MemberId>,
    /// The [digest](Scheme::digest) of the scheme.
    pub scheme_digest: Option<Hash>,
    /// The scheme, on the first page. On any other it is empty.
    pub scheme: Scheme,
}

impl BorshSerialize for DirectoryAnnex {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        match self {
            Self { removed, scheme_digest: None, scheme } if scheme.is_empty() => match removed[..] {
                [] => Ok(()),
                _ => BorshSerialize::serialize(removed, writer),
            },
            Self { removed, scheme_digest, scheme } => {
                BorshSerialize::serialize(&(removed, scheme_digest, scheme), writer)
            }
        }
    }
}

impl BorshDeserialize for DirectoryAnnex {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let mut bytes = Vec::new();
        reader.read_to_end(&mut bytes)?;
        let (mut rest, mut annex) = (&bytes[..], Self::default());
        if !rest.is_empty() {
            annex.removed = BorshDeserialize::deserialize(&mut rest)?;
        }
        if !rest.is_empty() {
            (annex.scheme_digest, annex.scheme) = borsh::from_slice(rest)?;
        }
        Ok(annex)
    }
}

/// Some consecutive members' listings, and the proof that they are final.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DirectoryPage {
    /// The overseer, if there is one.
    pub overseer: Option<Overseer>,
    /// The digest of each member's listing, from member 0. Later members have listed nothing.
    pub digests: Vec<Hash>,
    /// The member whose listing comes first.
    pub first: MemberId,
    /// The listings from there on.
    pub listings: Vec<MemberListing>,
    /// The leaf with [`DIRECTORY_RECORD`].
    pub leaf: LeafProof,
    /// The proof that the ledger head with that leaf's root is final.
    pub commit_proof: CommitProof,
    /// It ends the bytes, so a page cannot be followed by anything.
    pub annex: DirectoryAnnex,
}

impl DirectoryPage {
    /// Verifies, against a state root, that this is the whole page that begins at `from`.
    pub fn verify(&self, from: MemberId, root: &Hash) -> Result<(), Invalid> {
        let record = self.leaf.record(DIRECTORY_RECORD, root)?;
        let due = self.digests.iter().skip(from.0 as usize).take(DIRECTORY_PAGE_LISTINGS).copied();
        let DirectoryAnnex { removed, scheme_digest, scheme } = &self.annex;
        let holds = record
            == directory_digest(self.overseer.as_ref(), &self.digests, removed, *scheme_digest).0
            && scheme.digest() == if from == MemberId(0) { *scheme_digest } else { None }
            && self.first == from
            && due.eq(self.listings.iter().map(|listing| Domain::LISTING.digest(listing)));
        if holds { Ok(()) } else { Err(Invalid::Proof) }
    }
}

/// The whole directory.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct MemberDirectory {
    /// The overseer, if there is one.
    pub overseer: Option<Overseer>,
    /// Each member's listing, from member 0. Later members have listed nothing.
    pub members: Vec<MemberListing>,
    /// The members that other banks cannot pay, because they were removed or evicted and their seats have ended, in order.
    /// They keep their listings. Before protocol version 4 it is empty, and they can be paid.
    pub removed: Vec<MemberId>,
    /// The scheme's rules, and the indirect participants.
    pub scheme: Scheme,
}

impl MemberDirectory {
    /// A member's listing, unless it is one of the later members.
    pub fn member(&self, id: MemberId) -> Option<&MemberListing> {
        self.members.get(id.0 as usize)
    }

    /// What [`DIRECTORY_RECORD`] holds for as long as the directory is this.
    pub fn digest(&self) -> Hash {
        let digests = Vec::from_iter(self.members.iter().map(|listing| Domain::LISTING.digest(listing)));
        directory_digest(self.overseer.as_ref(), &digests, &self.removed, self.scheme.digest())
    }

    /// The member at which a BIC, in its long form, is reached, and the accounts that are listed under it.
    pub fn reach(&self, bic: &str) -> Option<(MemberId, &[SettlementAccount])> {
        let own = (0..).zip(&self.members).find(|(_, listing)| listing.bic.as_deref() == Some(bic));
        let sponsored = || self.scheme.participant(bic).map(|it| (it.sponsor, &it.accounts[..]));
        own.map(|(id, listing)| (MemberId(id), &listing.accounts[..])).or_else(sponsored)
    }

    /// Whether an order to a BIC, in its long form, can ever have been for this account of this member's.
    pub fn may_have_reached(&self, bic: &str, member: MemberId, account: AccountId) -> bool {
        self.member(member).is_some_and(|listing| listing.has_had(bic))
            || self.scheme.assignments_of(account).iter().any(|it| it.bic == bic)
    }

    /// The same for any account.
    pub fn has_known(&self, bic: &str) -> bool {
        self.members.iter().any(|it| it.has_had(bic))
            || self.scheme.assignments.iter().any(|it| it.bic == bic)
    }

    /// The BIC of an account of this member's: that of the indirect participant whose it is, or else the member's own.
    pub fn bic_of(&self, member: MemberId, account: AccountId) -> Option<&str> {
        self.bic_at(member, account, Position(u64::MAX))
    }

    /// The same at a position. The directory must be no older than that.
    pub fn bic_at(&self, member: MemberId, account: AccountId, position: Position) -> Option<&str> {
        let mut assignments = self.scheme.assignments_of(account).iter();
        match assignments.find(|it| it.since <= position && it.until.is_none_or(|until| position < until)) {
            Some(assignment) => Some(&assignment.bic),
            None => self.member(member)?.bic_at(position),
        }
    }
}
