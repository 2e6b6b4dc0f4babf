//! Writes the [recent](crate::events::recent) events to the store behind their readers' backs, many to a commit.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;
use std::time::Duration;

use epochal_protocol::{ClientId, Position, codec};
use tokio::time::{Instant, sleep_until, timeout};

use crate::error::Error;
use crate::events::event::OpenHold;
use crate::events::references::Tree;
use crate::events::runs;
use crate::events::stream::{Stream, gone_back};
use crate::metrics::Metrics;
use crate::store::keys::{Key, Lock, Table, Value, Writes, count};

/// The most events in one commit, and the least time from one commit to the next unless so many wait. Most holds end within that,
/// and then need no row among the open ones.
const MAX_BATCH: usize = 16_384;
const MIN_GAP: Duration = Duration::from_millis(200);
/// How often an idle writer looks whether the store has gone back.
const IDLE_GAP: Duration = Duration::from_millis(200);

pub struct Writer {
    pub stream: Arc<Stream>,
    pub metrics: Arc<Metrics>,
    pub owners: Vec<ClientId>,
    /// The store has all their events before this position.
    pub stored: Position,
}

impl Writer {
    /// Returns only if the store fails. A commit that is cut off is made again by the next call.
    pub async fn run(&mut self) -> Error {
        let mut grown = self.stream.grown.subscribe();
        loop {
            let began = Instant::now();
            grown.mark_unchanged();
            match self.write().await {
                Err(error) => return error,
                Ok(None) => _ = timeout(IDLE_GAP, grown.changed()).await,
                Ok(Some(..MAX_BATCH)) => tokio::select! {
                    () = sleep_until(began + MIN_GAP) => {}
                    () = self.stream.flush.notified() => {}
                },
                Ok(_) => {}
            }
        }
    }

    /// Writes all that the store lacks.
    pub async fn finish(&mut self) -> Result<(), Error> {
        while self.write().await?.is_some() {}
        Ok(())
    }

    fn keys(&self) -> Vec<Key> {
        self.owners.iter().map(|owner| Table::Feeds.at(owner.0.into())).collect()
    }

    /// How far the store has each feed, which may be another gateway's work.
    fn ends(&self, rows: Vec<Option<Value>>) -> Result<BTreeMap<ClientId, Position>, Error> {
        let read = |(&owner, row)| match Position(count(row)?) {
            end if end < self.stored => Err(gone_back()),
            end => Ok((owner, end)),
        };
        self.owners.iter().zip(rows).map(read).collect()
    }

    /// Writes a batch. It says how many events that had, and gives `None` if the store was known to have all.
    async fn write(&mut self) -> Result<Option<usize>, Error> {
        let is_due = self.stream.recent.read().as_ref().is_some_and(|it| self.stored < it.end_of_events());
        let count = match is_due {
            true => Some(self.commit().await?),
            false => self.ends(self.stream.store.get_many(self.keys()).await?).map(|_| None)?,
        };
        let evicted = self.stream.recent.write().as_mut().map(|recent| {
            recent.on_stored(self.stored);
            recent.evict(epochal_client::now())
        });
        drop(evicted);
        if is_due {
            self.stream.written.send_replace(());
        }
        Ok(count)
    }

    /// The batch is chosen under the lock, so that no turn with it is spent on what another gateway has stored.
    async fn commit(&mut self) -> Result<usize, Error> {
        let transaction = self.stream.store.begin(Lock::Events).await?;
        let mut rows = transaction.get_many([self.keys(), vec![Tree::key()]].concat()).await?;
        let (tree, ends) = (Tree::read(rows.pop().flatten())?, self.ends(rows)?);
        let (events, end) = {
            let recent = self.stream.recent.read();
            let recent = recent.as_ref().expect("the copier is live");
            let events = recent.first_from(ends.values().copied().min().unwrap_or(self.stored), MAX_BATCH);
            let end = events.last().map_or(recent.end_of_events(), |last| last.position.next());
            (events, end)
        };
        let mut writes = Writes::new();
        let new = events.iter().map(Arc::as_ref).filter(|event| event.position >= ends[&event.owner]);
        let new = Vec::from_iter(new);
        let transfers = runs::write_but_transfers(new.clone(), &mut writes);
        tree.add(&transaction, transfers, &mut writes).await?;
        for OpenHold { id, account, .. } in new.iter().filter_map(|event| OpenHold::placed_by(event)) {
            if let Entry::Occupied(row) = writes.entry(OpenHold::key(id, account))
                && row.get().is_none()
            {
                row.remove();
            }
        }
        let behind = ends.iter().filter(|(_, stored)| **stored < end);
        writes.extend(behind.map(|(owner, _)| (Table::Feeds.at(owner.0.into()), Some(codec::encode(&end)))));
        transaction.commit(writes).await?;
        self.stored = end;
        self.owners.iter().for_each(|&owner| self.stream.has_reached(owner, end));
        self.metrics.on_events(
            new.len(),
            self.stream.recent.read().as_ref().and_then(|it| Some(it.last_before(end)?.0)),
        );
        Ok(events.len())
    }
}
