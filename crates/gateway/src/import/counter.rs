//! A store's account of the sequences under which earlier releases may have signed, and which of them it has yet to read from the log.

use borsh::{BorshDeserialize, BorshSerialize};
use epochal_protocol::codec;

use crate::error::Error;
use crate::store::keys::{Key, Lock, Table, Value, under};
use crate::store::transactions::{FORMAT, Store, Transaction};

const FORMAT_1_BYTES: usize = size_of::<u64>();
const MAX_FORMAT_2_BYTES: usize = 35;

/// It changes only under [`Lock::Counter`]. Each sequence below `next` was signed by this store, is void, is among the strays, or
/// is unread.
#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Counter {
    pub next: u64,
    /// Each change draws it anew, so a store that goes back and then does the same again does not look unchanged.
    revision: u64,
    /// In the order of their sequences.
    pub unread: Vec<Run>,
    /// That of the sequence `next`.
    era: Era,
    /// Whether a release that signed no tags has used the store.
    pub has_old_orders: bool,
    /// The counter that format 1 left.
    pub migrated_at: u64,
}

/// Sequences that are all used or voided, and whose requests the store has not read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Run {
    pub first: u64,
    pub end: u64,
    /// That of the first.
    pub era: Era,
    /// Whether the endpoints said that they lack these entries.
    pub is_missing: bool,
}

/// What the last fence below a sequence says of its request. Every release of the gateway fences before it signs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Era {
    /// There is no such fence, so no gateway signed it.
    #[default]
    BeforeFences,
    /// It may be an order that does not show its key.
    Keyless,
    /// If it is an order, it has its key's tag or nonce.
    Keyed,
}

impl Counter {
    pub fn key() -> Key {
        Table::NextSequence.key(&[])
    }

    pub fn decode(stored: Option<Value>) -> Result<Self, Error> {
        let decoded = stored.map(|bytes| codec::decode::<(u64, Self)>(&bytes)).transpose()?;
        Ok(decoded.unwrap_or_default().1)
    }

    /// The number in front makes it longer than that of any earlier format.
    pub fn write(&self) -> (Key, Option<Value>) {
        let revised = Self { revision: crate::tag::random(), ..self.clone() };
        (Self::key(), Some(codec::encode(&(u64::from(FORMAT), revised))))
    }

    pub async fn read(store: &Store) -> Result<Self, Error> {
        Self::decode(store.get(Self::key()).await?)
    }

    pub async fn lock(store: &Store) -> Result<(Transaction, Self), Error> {
        let transaction = store.begin(Lock::Counter).await?;
        let stored = transaction.get_many(vec![Self::key()]).await?.pop().flatten();
        Ok((transaction, Self::decode(stored)?))
    }

    /// Moves past a fence that has decided all that earlier releases signed, which leaves all that it skips unread.
    pub async fn pass(store: &Store, fence: u64) -> Result<(), Error> {
        let (transaction, mut counter) = Self::lock(store).await?;
        if counter.next > fence {
            return transaction.commit([].into()).await;
        }
        let era = std::mem::replace(&mut counter.era, Era::Keyed);
        counter.unread.push(Run { first: counter.next, end: fence + 1, era, is_missing: false });
        counter.next = fence + 1;
        transaction.commit([counter.write()].into()).await
    }

    /// The first unread run that the endpoints may have.
    pub fn run_to_read(&self) -> Option<Run> {
        self.unread.iter().copied().find(|run| !run.is_missing)
    }

    pub async fn is_of_an_old_format(store: &Store) -> Result<bool, Error> {
        Ok(store.get(Self::key()).await?.is_some_and(|bytes| bytes.len() <= MAX_FORMAT_2_BYTES))
    }

    /// That of a former store, which keeps the format that it had. Format 1 has no record of what it had yet to read.
    pub async fn read_former(store: &Store) -> Result<Self, Error> {
        Self::of_any_format(store.get(Self::key()).await?, false)
    }

    /// Replaces the counter of an earlier format. A gateway of that format which still runs cannot read the result, and so signs no more.
    pub async fn migrate(store: &Store) -> Result<(), Error> {
        let transaction = store.begin(Lock::Counter).await?;
        let stored = transaction.get_many(vec![Self::key()]).await?.pop().flatten();
        if stored.as_ref().is_some_and(|bytes| bytes.len() > MAX_FORMAT_2_BYTES) {
            return transaction.commit([].into()).await;
        }
        let had_strays = !store.scan(under(Table::OldStrays.key(&[]), None), 1).await?.is_empty();
        transaction.commit([Self::of_any_format(stored, had_strays)?.write()].into()).await
    }

    fn of_any_format(stored: Option<Value>, had_old_strays: bool) -> Result<Self, Error> {
        match stored {
            Some(bytes) if bytes.len() == FORMAT_1_BYTES => {
                Ok(Self::of_format_1(codec::decode(&bytes)?, had_old_strays))
            }
            Some(bytes) if bytes.len() <= MAX_FORMAT_2_BYTES => Self::of_format_2(&bytes),
            stored => Self::decode(stored),
        }
    }

    /// That format kept one stray of each trace, so a store that had any reads them all again.
    fn of_format_1(next: u64, had_strays: bool) -> Self {
        let all = Run { first: 0, end: next, era: Era::BeforeFences, is_missing: false };
        let unread = Vec::from_iter(had_strays.then_some(all));
        Self { next, unread, era: Era::Keyless, has_old_orders: true, migrated_at: next, ..Self::default() }
    }

    fn of_format_2(bytes: &[u8]) -> Result<Self, Error> {
        type Fields = (u64, u64, Option<u64>, bool, bool, u64);
        let (next, past_fence, unread_from, is_keyless, _has_strays, migrated_at): Fields =
            codec::decode(bytes)?;
        let era_at = |sequence| match sequence {
            0 => Era::BeforeFences,
            _ if is_keyless => Era::Keyless,
            _ => Era::Keyed,
        };
        let run = |first| Run { first, end: next, era: era_at(first), is_missing: false };
        // It may have migrated a store of format 1, and not fenced since.
        let era = if past_fence == 0 && next > 0 { Era::Keyless } else { era_at(next) };
        let unread = Vec::from_iter(unread_from.map(run));
        Ok(Self { next, revision: 0, unread, era, has_old_orders: true, migrated_at })
    }
}

#[test]
fn no_counter_can_be_taken_for_one_of_an_earlier_format() {
    assert!(Counter::default().write().1.unwrap().len() > MAX_FORMAT_2_BYTES);
    assert_eq!(codec::encode(&(0_u64, 0_u64, Some(0_u64), false, false, 0_u64)).len(), MAX_FORMAT_2_BYTES);
}
