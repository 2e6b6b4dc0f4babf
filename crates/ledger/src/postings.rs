//! The postings of the block that is being executed, from which its end extends the clients' feeds.
//!
//! The rules know an account's owner when they post to it. By the end of a large block the account has left the
//! processor's caches, and reading it again would cost as much as the rules did.

use std::collections::BTreeSet;

use epochal_protocol::{AccountId, ClientId, Entry, Movement, Position};

/// An account that an entry names, with its owner.
#[derive(Clone, Copy)]
pub struct Posting {
    pub owner: ClientId,
    pub position: Position,
    pub account: AccountId,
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
