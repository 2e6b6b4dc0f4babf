//! Deletes old events from the store, and reads them from the ledger if they are asked for again.
//!
//! So pruning changes no answer. The indexes stay, which take a few dozen bytes for an event: without them, a repeated UETR would pass
//! for a new one.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use epochal_client::FeedEntry;
use epochal_protocol::{AccountId, ClientId, Movement, codec};
use tokio::time::sleep;

use crate::error::Error;
use crate::events::cursor::Cursor;
use crate::events::event::Event;
use crate::events::gaps::{self, Page};
use crate::events::runs;
use crate::ledger::{Ledger, TIMEOUT};
use crate::store::grouping::Scan;
use crate::store::keys::{Lock, Table, Value, Writes, count, under};
use crate::store::transactions::Store;

/// How many runs of events one commit deletes.
const BATCH: usize = 1024;
/// The pause between passes is a tenth of the time for which events are kept, and no more than this.
const MAX_GAP: Duration = Duration::from_secs(60);

/// Finds the *mark*, which is the cursor through which the store may lack events. It is written with each deletion, so read it with the
/// events or after them.
pub fn mark_scan() -> Scan {
    (under(Table::Pruned.key(&[]), None), 1)
}

/// The mark, from what that scan has found.
pub fn mark(mut rows: Vec<Value>) -> Result<Cursor, Error> {
    Ok(Cursor(count(rows.pop())?))
}

pub struct Pruner {
    pub store: Store,
    pub ledger: Arc<Ledger>,
    pub kept_for: Duration,
}

impl Pruner {
    pub async fn run(self) {
        // A feed that is newly followed adds events behind the mark, so each start looks from the beginning.
        let mut after = Cursor::default();
        loop {
            match self.prune(&mut after).await {
                Ok(BATCH) => continue,
                Ok(_) => {}
                Err(error) => tracing::warn!(%error, "cannot prune events"),
            }
            sleep(MAX_GAP.min(self.kept_for / 10)).await;
        }
    }

    /// Deletes the first runs after a cursor that are old by the ledger's time, moves the cursor on, and says how many they were.
    async fn prune(&self, after: &mut Cursor) -> Result<usize, Error> {
        let (now, mut writes, mut last) = (self.ledger.calendar.now().await?, Writes::new(), *after);
        for (key, row) in
            self.store.scan(Table::Events.at(after.0 + 1)..Table::Events.at(u64::MAX), BATCH).await?
        {
            let event = runs::read([&row])?.pop().expect("a run has an event");
            if event.time + self.kept_for > now {
                break;
            }
            last = event.cursor;
            writes.insert(key, None);
        }
        let (deleted, key) = (writes.len(), Table::Pruned.key(&[]));
        if deleted > 0 {
            let transaction = self.store.begin(Lock::Events).await?;
            let mark = count(transaction.get_many(vec![key.clone()]).await?.pop().flatten())?;
            writes.insert(key, Some(codec::encode(&last.0.max(mark))));
            transaction.commit(writes).await?;
            *after = last;
        }
        Ok(deleted)
    }
}

fn unreadable(error: impl Into<Error>) -> Error {
    match error.into() {
        Error::Unavailable(why) => Error::Unavailable(format!(
            "the store has pruned these events, and the ledger does not give them: {why}"
        )),
        other => other,
    }
}

/// The first `limit` events of these clients' accounts between two places, from their feeds.
///
/// It passes only the gaps that the store has, since readers are told of no others.
pub async fn events_between(
    ledger: &Ledger,
    store: &Store,
    owners: &BTreeSet<ClientId>,
    (after, before): (Cursor, Cursor),
    limit: usize,
) -> Result<Vec<Event>, Error> {
    let mut all = Vec::new();
    for &owner in owners {
        let (mut feed, mut events) = (ledger.client().feed(owner, after.position()), Vec::new());
        while events.len() < limit && feed.through() < before.position() {
            let mut ends = Vec::new();
            let entries = match gaps::next_page(owner, &mut feed, &mut ends).await.map_err(unreadable)? {
                Page::Entries(entries) => entries,
                Page::Stalled(why) => return Err(unreadable(why)),
            };
            if let Some(&end) = ends.last()
                && !gaps::is_stored(store, owner, end).await?
            {
                let why = format!("some before position {end} have since been lost and waived");
                return Err(unreadable(Error::Unavailable(why)));
            }
            for FeedEntry { entry, accounts } in entries {
                Event::add_all(ledger, owner, &entry, &accounts, &mut events).await?;
            }
            events.retain(|event| after < event.cursor && event.cursor < before);
        }
        all.append(&mut events);
    }
    all.sort_by_key(|event| event.cursor);
    all.truncate(limit);
    Ok(all)
}

/// The event at a place, from its entry.
pub async fn event_at(ledger: &Ledger, cursor: Cursor) -> Result<Event, Error> {
    let (position, mut events) = (cursor.position(), Vec::new());
    ledger.client().has_seen(position);
    for entry in ledger.client().log(position, 1, TIMEOUT).await.map_err(unreadable)?.iter().take(1) {
        let is_there =
            |movement: &Movement, account: &AccountId| Cursor::of(position, movement, *account) == cursor;
        let found =
            entry.movements().iter().find_map(|it| it.accounts().find(|account| is_there(it, account)));
        if let Some(account) = found
            && let Some((owner, _)) = ledger.account(account).await?
        {
            Event::add_all(ledger, owner, entry, &[account], &mut events).await?;
        }
    }
    let missing =
        || Error::Unavailable(format!("the store's index names an event that entry {position} lacks"));
    events.into_iter().find(|event| event.cursor == cursor).ok_or_else(missing)
}
