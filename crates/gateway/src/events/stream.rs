//! Reads the stream, and its indexes by reference and by hold.

use epochal_protocol::{Hold, HoldId, Reference, codec};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, timeout};

use crate::caller::Caller;
use crate::error::Error;
use crate::events::event::{Cursor, Event, Events};
use crate::ledger::TIMEOUT;
use crate::store::keys::{Table, Value, under};
use crate::store::transactions::Store;

/// The fewest rows that are read at once, since most may be other callers'.
const MIN_SCAN: usize = 256;

pub struct Stream {
    pub store: Store,
    /// The last event that this gateway knows the store to have.
    pub last: watch::Sender<Cursor>,
    pub progress: watch::Sender<Progress>,
    /// Cuts the copier's pause short.
    pub hurry: Notify,
}

#[derive(Default)]
pub struct Progress {
    /// The store has every event that was final by then.
    pub as_of: Option<Instant>,
    /// Why the copier's last round failed.
    pub failure: Option<Error>,
}

impl Stream {
    pub fn new(store: Store) -> Self {
        Self { store, last: Default::default(), progress: Default::default(), hurry: Notify::new() }
    }

    /// Waits until the store has every event that is final now.
    pub async fn catch_up(&self) -> Result<(), Error> {
        let (now, mut progress) = (Some(Instant::now()), self.progress.subscribe());
        self.hurry.notify_one();
        if timeout(TIMEOUT, progress.wait_for(|progress| progress.as_of >= now)).await.is_ok() {
            return Ok(());
        }
        let failure = self.progress.borrow().failure.clone();
        Err(failure
            .unwrap_or_else(|| Error::Unavailable("the gateway is still reading earlier events".into())))
    }

    /// Up to `limit` of the caller's events, of all or of those with one reference. It is empty only if the store has no more.
    pub async fn page(
        &self,
        caller: &Caller,
        reference: Option<Reference>,
        after: Cursor,
        limit: usize,
    ) -> Result<Events, Error> {
        let (mut page, wanted) = (Events { events: Vec::new(), next: after }, limit.max(MIN_SCAN));
        loop {
            let rows = self.rows(reference, page.next, wanted).await?;
            for row in &rows {
                let event: Event = codec::decode(row)?;
                page.next = event.cursor;
                if caller.reaches(event.account, event.owner) {
                    page.events.push(event);
                }
                if page.events.len() >= limit {
                    return Ok(page);
                }
            }
            if rows.len() < wanted {
                return Ok(page);
            }
        }
    }

    async fn rows(
        &self,
        reference: Option<Reference>,
        after: Cursor,
        limit: usize,
    ) -> Result<Vec<Value>, Error> {
        let prefix = reference.map_or_else(|| Table::Events.key(&[]), |it| Table::References.key(&[&it.0]));
        let after = [&prefix[..], &after.0.to_be_bytes()].concat();
        let rows = self.store.scan(under(prefix, Some(after)), limit).await?;
        if reference.is_none() || rows.is_empty() {
            return Ok(rows.into_iter().map(|(_, event)| event).collect());
        }
        let keys = rows.iter().map(|(_, cursor)| Ok(Table::Events.at(codec::decode(cursor)?)));
        let keys = keys.collect::<Result<_, Error>>()?;
        Ok(self.store.get_many(keys).await?.into_iter().map(Option::unwrap_or_default).collect())
    }

    /// A hold that names a followed account, whether or not it is open.
    pub async fn hold(&self, id: HoldId) -> Result<Option<Hold>, Error> {
        Ok(self.store.get(Table::Holds.at(id.0)).await?.map(|bytes| codec::decode(&bytes)).transpose()?)
    }

    pub async fn open_holds(&self, caller: &Caller) -> Result<Vec<Event>, Error> {
        let rows = self.store.scan(under(Table::OpenHolds.key(&[]), None), usize::MAX).await?;
        let mut open: Vec<Event> =
            rows.iter().map(|(_, event)| codec::decode(event)).collect::<Result<_, _>>()?;
        open.retain(|event| caller.reaches(event.account, event.owner));
        open.sort_by_key(|event| event.cursor);
        Ok(open)
    }
}
