//! The store's account of its client's sequences: which it may sign under next, and which it has yet to read from the log.

use borsh::{BorshDeserialize, BorshSerialize};
use epochal_protocol::codec;

use crate::error::Error;
use crate::store::keys::{Key, Lock, Table, Value, under};
use crate::store::transactions::{Store, Transaction};

const FORMAT_1_BYTES: usize = size_of::<u64>();

/// It changes only under [`Lock::Signing`]. Each sequence below `next` was signed by this store, is void, is among the strays, or
/// is unread.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub struct Counter {
    pub next: u64,
    /// One above the last fence that this store signed and has passed.
    pub past_fence: u64,
    /// The sequences from this one up to `next` are unread. Nothing is signed while there are any.
    pub unread_from: Option<u64>,
    /// Whether the last fence that was read is of a signer that may give orders no tag.
    pub is_untagged: bool,
    /// Until there are any, no order looks for them.
    pub has_strays: bool,
    /// The counter that format 1 left.
    pub migrated_at: u64,
}

impl Counter {
    pub fn key() -> Key {
        Table::NextSequence.key(&[])
    }

    pub fn decode(stored: Option<Value>) -> Result<Self, Error> {
        Ok(stored.map(|bytes| codec::decode(&bytes)).transpose()?.unwrap_or_default())
    }

    pub fn write(self) -> (Key, Option<Value>) {
        (Self::key(), Some(codec::encode(&self)))
    }

    pub async fn read(store: &Store) -> Result<Self, Error> {
        Self::decode(store.get(Self::key()).await?)
    }

    pub async fn lock(store: &Store) -> Result<(Transaction, Self), Error> {
        let transaction = store.begin(Lock::Signing).await?;
        let stored = transaction.get_many(vec![Self::key()]).await?.pop().flatten();
        Ok((transaction, Self::decode(stored)?))
    }

    /// Moves past a fence of this store's, which leaves all that it skips unread.
    pub fn pass(&mut self, fence: u64) {
        if self.next <= fence {
            self.unread_from.get_or_insert(self.next);
            self.next = fence + 1;
        }
        self.past_fence = self.past_fence.max(fence + 1);
    }

    pub async fn is_of_format_1(store: &Store) -> Result<bool, Error> {
        Ok(store.get(Self::key()).await?.is_some_and(|bytes| bytes.len() == FORMAT_1_BYTES))
    }

    /// Replaces the bare number of format 1. A gateway of that format which still runs cannot read the result, and so signs no more.
    ///
    /// That format kept one stray of each trace, so a store that had any reads them all again.
    pub async fn migrate(store: &Store) -> Result<(), Error> {
        let transaction = store.begin(Lock::Signing).await?;
        let counter = match transaction.get_many(vec![Self::key()]).await?.pop().flatten() {
            Some(bytes) if bytes.len() == FORMAT_1_BYTES => {
                let next = codec::decode(&bytes)?;
                let had_strays = !store.scan(under(Table::OldStrays.key(&[]), None), 1).await?.is_empty();
                let unread_from = had_strays.then_some(0);
                Self { next, unread_from, is_untagged: !had_strays, migrated_at: next, ..Self::default() }
            }
            stored => Self::decode(stored)?,
        };
        transaction.commit([counter.write()].into()).await
    }
}
