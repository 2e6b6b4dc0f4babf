//! The postings of the block that is being executed, from which its end extends the clients' feeds.
//!
//! The rules know an account's owner when they post to it. By the end of a large block the account has left the
//! processor's caches, and reading it again would cost as much as the rules did.

use std::collections::BTreeSet;

use epochal_protocol::{AccountId, ClientId, Entry, Hash, Link, List, Movement, Position};

/// An account that an entry names, with its owner.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Posting {
    /// The client that owns the account.
    pub owner: ClientId,
    /// The position of the entry.
    pub position: Position,
    /// The account.
    pub account: AccountId,
}

/// What consecutive entries added to the clients' feeds. The state keeps only a feed's latest hashes, so an index needs this.
#[derive(Clone, Debug, Default)]
pub struct FeedGrowth {
    /// They ascend by owner, and then by position. An entry's accounts come in any order, and may repeat.
    pub postings: Vec<Posting>,
    /// The parts in which they were hashed. Joining those would cost the executor a copy.
    pub(crate) parts: Vec<Vec<GrownList>>,
}

impl FeedGrowth {
    /// The feeds that grew, ascending by owner.
    pub fn feeds(&self) -> impl Iterator<Item = &GrownList> {
        self.parts.iter().flatten()
    }
}

/// A client's list that has gained some items.
#[derive(Clone, Debug)]
pub struct GrownList {
    /// Whose it is.
    pub owner: ClientId,
    /// How many items it had before.
    pub first: u64,
    /// The value of its lowest chain before.
    pub chain: Hash,
    /// The list as it stands now.
    pub list: List,
    /// The new links above the lowest chain, each with its level and its index.
    pub links: Vec<(u8, u64, Link)>,
}

impl GrownList {
    /// A list that has yet to gain any.
    pub fn new(owner: ClientId, list: List) -> Self {
        Self { owner, first: list.count(), chain: list.lowest_chain(), list, links: Vec::new() }
    }
}

/// Postings in the order in which they were made. One entry can post to an account several times.
#[derive(Default)]
pub struct Postings {
    of_entries: Vec<Posting>,
    /// Those of the entry that is being made.
    open: Vec<(ClientId, AccountId)>,
}

impl Postings {
    /// Notes a posting of the entry that is being made.
    #[inline]
    pub fn note(&mut self, owner: ClientId, account: AccountId) {
        self.open.push((owner, account));
    }

    /// Forgets the postings of the entry that is being made, because they have been undone.
    pub fn undo_open(&mut self) {
        self.open.clear();
    }

    /// Gives the open postings to their entry. A client checks its feed against the entries' movements, so the two
    /// must name the same accounts.
    #[inline]
    pub fn close(&mut self, entry: &Entry) {
        debug_assert!(self.open_accounts_are_named_by(entry), "{entry:?} does not state its postings");
        let posting = |(owner, account)| Posting { owner, position: entry.position, account };
        self.of_entries.extend(self.open.drain(..).map(posting));
    }

    /// Takes the postings of every entry so far.
    pub fn take(&mut self) -> Vec<Posting> {
        std::mem::take(&mut self.of_entries)
    }

    fn open_accounts_are_named_by(&self, entry: &Entry) -> bool {
        let named = BTreeSet::from_iter(entry.movements().iter().flat_map(Movement::accounts));
        named == self.open.iter().map(|&(_, account)| account).collect()
    }
}
