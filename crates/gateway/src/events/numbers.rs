//! The events that a store of format 1 numbered. Callers have those numbers in their databases, as cursors.
//!
//! That store numbered events as it copied them, which need not be the order of the log. So the migration moves each event to its place,
//! and leaves that place under its number. Whoever reads after a number gets the rest of the numbered events as that store would have
//! given them, and then goes on by places.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use epochal_client::Client;
use epochal_protocol::{ClientId, Position, codec};

use crate::error::Error;
use crate::events::cursor::Cursor;
use crate::events::event::Event;
use crate::events::{references, runs};
use crate::ledger::TIMEOUT;
use crate::store::keys::{Lock, Table, Value, Writes, under};
use crate::store::transactions::Store;

/// How many events one commit moves.
const BATCH: u64 = 1024;

/// Format 1 has only `last` in this row. A gateway of that format that still runs cannot decode the longer one, and so stores no more.
#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Numbers {
    last: u64,
    moved: u64,
}

impl Numbers {
    fn read(row: Option<Value>) -> Result<Self, Error> {
        Ok(match row {
            None => Self::default(),
            Some(row) if row.len() == size_of::<u64>() => Self { last: codec::decode(&row)?, moved: 0 },
            Some(row) => codec::decode(&row)?,
        })
    }
}

/// Whether a store with this row in [`Table::LastNumber`] has events to move.
pub fn is_due(row: Option<Value>) -> Result<bool, Error> {
    Numbers::read(row).map(|numbers| numbers.moved < numbers.last)
}

/// Moves every numbered event. Any gateway on the store can go on from where another stopped.
pub async fn migrate(store: &Store) -> Result<(), Error> {
    tracing::info!("moving the events of an earlier release to their places in the log");
    loop {
        let (transaction, key) = (store.begin(Lock::Events).await?, Table::LastNumber.key(&[]));
        let mut numbers = Numbers::read(transaction.get_many(vec![key.clone()]).await?.pop().flatten())?;
        let mut writes = Writes::new();
        if numbers.moved == numbers.last {
            return transaction.commit(writes).await;
        }
        let due = numbers.moved + 1..=numbers.last.min(numbers.moved + BATCH);
        numbers.moved = *due.end();
        for row in transaction.get_many(due.map(|number| Table::Numbers.at(number)).collect()).await? {
            let numbered: Event = codec::decode(&row.unwrap_or_default())?;
            let cursor = Cursor::of(numbered.position, &numbered.movement, numbered.account);
            writes.insert(Table::Numbers.at(numbered.cursor.0), Some(codec::encode(&cursor)));
            writes.extend(
                numbered.movement.reference.map(|it| (references::key_of(it, numbered.cursor), None)),
            );
            runs::write(vec![&Event { cursor, ..numbered }], &mut writes);
        }
        // No reader looks beyond the feeds' positions, so those come last.
        if numbers.moved == numbers.last {
            for (key, from) in store.scan(under(Table::NumberedFeeds.key(&[]), None), usize::MAX).await? {
                writes.insert(Table::Feeds.key(&[&key[1..]]), Some(from));
            }
        }
        writes.insert(key, Some(codec::encode(&numbers)));
        transaction.commit(writes).await?;
    }
}

/// The places of up to `limit` numbered events after this one. It fails if the store never gave that number.
pub async fn places_after(store: &Store, after: Cursor, limit: usize) -> Result<Vec<Cursor>, Error> {
    let Numbers { last, moved } = Numbers::read(store.get(Table::LastNumber.key(&[])).await?)?;
    if moved < last {
        return Err(Error::Unavailable(format!("the store has migrated {moved} of its {last} events")));
    }
    if after.0 > last {
        return Err(refusal("this store never gave it, or has gone back to before it did"));
    }
    let numbers = (after.0 + 1..=last).take(limit);
    let places = store.get_many(numbers.map(|number| Table::Numbers.at(number)).collect()).await?;
    places.into_iter().map(|place| Ok(codec::decode(&place.unwrap_or_default())?)).collect()
}

/// Whether the cursor is a number that this store does not have.
pub async fn is_lost(store: &Store, cursor: Cursor) -> Result<bool, Error> {
    Ok(cursor.is_number() && cursor.0 > Numbers::read(store.get(Table::LastNumber.key(&[])).await?)?.last)
}

/// For each client, the position after its last numbered event.
pub async fn ends(store: &Store) -> Result<BTreeMap<ClientId, Position>, Error> {
    let rows = store.scan(under(Table::NumberedFeeds.key(&[]), None), usize::MAX).await?;
    let client = |key: &[u8]| ClientId(u32::from_be_bytes(key.last_chunk().copied().unwrap_or_default()));
    rows.iter().map(|(key, end)| Ok((client(key), codec::decode(end)?))).collect()
}

/// The place after the last numbered event of these clients' accounts. It fails if one of their events before that has no number.
pub async fn end(store: &Store, client: &Client, owners: &BTreeSet<ClientId>) -> Result<Cursor, Error> {
    let all = ends(store).await?;
    let ends = Vec::from_iter(owners.iter().map(|owner| all.get(owner).copied().unwrap_or_default()));
    let last = ends.iter().copied().max().unwrap_or_default();
    for (&owner, end) in owners.iter().zip(ends) {
        if end < last
            && let Some(next) = client.feed(owner, end).next_page(TIMEOUT).await?.first()
            && next.receipt.entry.position < last
        {
            return Err(refusal(&format!(
                "that release had not copied all the earlier events of client {owner}"
            )));
        }
    }
    Ok(Cursor::before(last))
}

fn refusal(why: &str) -> Error {
    Error::Invalid(format!(
        "a cursor so short is of an earlier release, and {why}. Read from 0, and skip each event whose `id` and `account` you have"
    ))
}
