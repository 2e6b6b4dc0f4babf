//! The proof of the directory: every member's listing, the overseer, and which members stand removed.
//!
//! One record of the state, at a fixed address, commits to all of it. So a reader needs one leaf, and nothing of the
//! state's layout.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;

use crate::state_tree::LeafProof;
use crate::{CommitProof, Domain, Hash, Invalid, MemberId, MemberListing, Overseer};

/// The address of the record that holds [`directory_digest`].
pub const DIRECTORY_RECORD: u64 = 127;
/// How many listings a [`DirectoryPage`] has, unless it is the last.
pub const DIRECTORY_PAGE_LISTINGS: usize = 64;

/// What the state holds for this overseer, these digests of listings and these removed members. It is all zeros if there are
/// none, as under protocol version 1.
pub fn directory_digest(overseer: Option<&Overseer>, digests: &[Hash], removed: &[MemberId]) -> Hash {
    match (overseer, digests, removed) {
        (None, [], []) => Hash::ZERO,
        (_, _, []) => Domain::DIRECTORY.digest(&(overseer, digests)),
        listed => Domain::DIRECTORY.digest(&listed),
    }
}

/// An empty list takes no bytes, so that such a page is the same as before protocol version 4.
fn write_unless_empty(members: &[MemberId], writer: &mut impl Write) -> io::Result<()> {
    if members.is_empty() { Ok(()) } else { BorshSerialize::serialize(members, writer) }
}

fn read_unless_ended(reader: &mut impl Read) -> io::Result<Vec<MemberId>> {
    let mut rest = Vec::new();
    if reader.read_to_end(&mut rest)? == 0 { Ok(Vec::new()) } else { borsh::from_slice(&rest) }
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
    /// All of [`MemberDirectory::removed`]. It ends the bytes, so a page cannot be followed by anything.
    #[borsh(serialize_with = "write_unless_empty", deserialize_with = "read_unless_ended")]
    pub removed: Vec<MemberId>,
}

impl DirectoryPage {
    /// Verifies, against a state root, that this is the whole page that begins at `from`.
    pub fn verify(&self, from: MemberId, root: &Hash) -> Result<(), Invalid> {
        let record = self.leaf.record(DIRECTORY_RECORD, root)?;
        let due = self.digests.iter().skip(from.0 as usize).take(DIRECTORY_PAGE_LISTINGS).copied();
        let holds = record == directory_digest(self.overseer.as_ref(), &self.digests, &self.removed).0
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
}

impl MemberDirectory {
    /// A member's listing, unless it is one of the later members.
    pub fn member(&self, id: MemberId) -> Option<&MemberListing> {
        self.members.get(id.0 as usize)
    }
}
