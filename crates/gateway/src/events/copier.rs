//! Copies the feeds of the clients that own the callers' accounts into the store.
//!
//! A feed's position is written with its events, under one lock. So each event is stored once and in order, however many gateways copy it.
//! The feeds are merged in the order of the log, so a store that is built again gives each event the same cursor.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use epochal_client::{Feed, FeedItem};
use epochal_protocol::{AccountId, ClientId, MovementKind, Notice, Position, codec};
use futures_util::future::{join_all, try_join_all};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::error::Error;
use crate::events::event::{Cursor, Event};
use crate::events::stream::{Progress, Stream};
use crate::ledger::{Ledger, TIMEOUT};
use crate::metrics::Metrics;
use crate::store::keys::{Lock, Table, Writes, count};

/// How often every endpoint is asked if no caller waits for that, and how often at most if some do.
const ASK_ALL_GAP: Duration = Duration::from_secs(1);
const MIN_GAP: Duration = Duration::from_millis(5);
/// The pause between rounds while there has been an event within `BUSY_FOR`, and otherwise.
const BUSY_GAP: Duration = Duration::from_millis(20);
const BUSY_FOR: Duration = Duration::from_secs(2);
const IDLE_GAP: Duration = Duration::from_millis(200);
const FAILURE_GAP: Duration = Duration::from_secs(1);
/// Events are committed once there are so many, even if the feed has more.
const MAX_BATCH: usize = 512;

pub struct Copier {
    pub stream: Arc<Stream>,
    pub ledger: Arc<Ledger>,
    pub metrics: Arc<Metrics>,
    pub owners: BTreeSet<ClientId>,
    /// Accounts whose owners are to be followed too, once they are known.
    pub accounts: BTreeSet<AccountId>,
}

/// One client's feed, and what has been read of it but not stored.
struct Source {
    feed: Feed,
    /// The position before which the store has all its events.
    from: Position,
    events: Vec<Event>,
}

impl Source {
    /// How many of the events lie at or before a position.
    fn ready(&self, through: Position) -> usize {
        self.events.partition_point(|event| event.position <= through)
    }
}

impl Copier {
    pub async fn run(self) {
        let (asked, answers) = watch::channel(None);
        let (stream, mut any_feed) =
            (self.stream.clone(), self.ledger.client().feed(ClientId(0), Position(0)));
        // This takes seconds while any endpoint is silent, so the copying does not wait for it.
        let ask_all = async {
            loop {
                let began = Instant::now();
                any_feed.ask_all().await;
                asked.send_replace(Some(began));
                _ = timeout(ASK_ALL_GAP, stream.hurry.notified()).await;
                sleep_until(began + MIN_GAP).await;
            }
        };
        tokio::join!(ask_all, self.copy_rounds(answers));
    }

    /// `asked` tells when every endpoint was last asked how far the log had come.
    async fn copy_rounds(mut self, mut asked: watch::Receiver<Option<Instant>>) {
        let (mut sources, mut busy_until) = (BTreeMap::new(), Instant::now());
        loop {
            let (as_of, last) = (*asked.borrow_and_update(), *self.stream.last.borrow());
            if let Err(error) = self.round(&mut sources).await {
                tracing::warn!(%error, "cannot read new events");
                self.stream.progress.send_modify(|progress| progress.failure = Some(error));
                // A feed may have gone past events that were not stored.
                sources.clear();
                sleep(FAILURE_GAP).await;
                continue;
            }
            self.stream.progress.send_replace(Progress { as_of, failure: None });
            if let Some(as_of) = as_of {
                let clock = Duration::from_micros(epochal_client::now().0);
                self.metrics.events_as_of.set(clock.saturating_sub(as_of.elapsed()).as_secs() as i64);
            }
            let now = Instant::now();
            if *self.stream.last.borrow() > last {
                busy_until = now + BUSY_FOR;
            }
            _ = timeout(if now < busy_until { BUSY_GAP } else { IDLE_GAP }, asked.changed()).await;
        }
    }

    /// Copies each feed at least as far as the client has seen the log come.
    async fn round(&mut self, sources: &mut BTreeMap<ClientId, Source>) -> Result<(), Error> {
        let found = join_all(self.accounts.iter().map(|&account| self.ledger.account(account))).await;
        for (account, found) in self.accounts.clone().into_iter().zip(found) {
            if let Some((owner, _)) = found? {
                self.owners.insert(owner);
                self.accounts.remove(&account);
            }
        }
        let known = *self.stream.last.borrow();
        let stored = Cursor(count(self.stream.store.get(Table::LastCursor.key(&[])).await?)?);
        self.stream.last.send_if_modified(|last| std::mem::replace(last, stored) != stored);
        if stored < known {
            return Err(gone_back());
        }
        for &owner in &self.owners {
            if let Entry::Vacant(place) = sources.entry(owner) {
                let from = count(self.stream.store.get(Table::Feeds.at(owner.0.into())).await?)?;
                place.insert(self.source(owner, Position(from)));
            }
        }
        let goal = self.ledger.client().seen();
        let mut due = Vec::from_iter(sources.iter_mut());
        loop {
            try_join_all(due.into_iter().map(|(&owner, source)| self.read_page(owner, source))).await?;
            let through = sources.values().map(|source| source.feed.through()).min().unwrap_or(goal);
            let ready: usize = sources.values().map(|source| source.ready(through)).sum();
            if ready >= MAX_BATCH || (through >= goal && ready > 0) {
                self.commit(sources, through).await?;
            }
            if through >= goal {
                return Ok(());
            }
            // A feed that is ahead of the others waits for them, which bounds the events in memory.
            due = Vec::from_iter(sources.iter_mut());
            due.retain(|(_, source)| {
                source.feed.through() < goal && source.ready(through) == source.events.len()
            });
        }
    }

    fn source(&self, owner: ClientId, from: Position) -> Source {
        Source { feed: self.ledger.client().feed(owner, from), from, events: Vec::new() }
    }

    async fn read_page(&self, owner: ClientId, source: &mut Source) -> Result<(), Error> {
        for notice in source.feed.next_page(TIMEOUT).await? {
            self.add_events(owner, &notice, &mut source.events).await?;
        }
        Ok(())
    }

    async fn add_events(
        &self,
        owner: ClientId,
        notice: &Notice,
        events: &mut Vec<Event>,
    ) -> Result<(), Error> {
        let entry = &notice.receipt.entry;
        let request = entry.request().map(|(request, _)| request);
        let details = request.and_then(|request| request.details()).map(|it| *it).unwrap_or_default();
        for FeedItem { account, position, time, movement, .. } in FeedItem::all_of(notice) {
            let unknown = || Error::Unavailable(format!("the ledger does not show account {account} yet"));
            events.push(Event {
                cursor: Cursor::default(),
                account,
                owner,
                currency: self.ledger.account(account).await?.ok_or_else(unknown)?.1,
                position,
                time,
                movement,
                placed: entry.hold_placed(),
                reason: details.reason.clone(),
                sealed: details.sealed.as_ref().and(request).cloned(),
            });
        }
        Ok(())
    }

    /// Stores the events through a position that every feed has reached, but for those that another gateway has stored.
    async fn commit(&self, sources: &mut BTreeMap<ClientId, Source>, through: Position) -> Result<(), Error> {
        let cursor_key = Table::LastCursor.key(&[]);
        let feed_keys = Vec::from_iter(sources.keys().map(|owner| Table::Feeds.at(owner.0.into())));
        let transaction = self.stream.store.begin(Lock::Events).await?;
        let mut stored =
            transaction.get_many(feed_keys.iter().chain([&cursor_key]).cloned().collect()).await?;
        let (mut last, mut writes, mut events) =
            (Cursor(count(stored.pop().flatten())?), Writes::new(), Vec::new());
        for ((&owner, source), (key, stored)) in sources.iter_mut().zip(feed_keys.into_iter().zip(stored)) {
            let copied_before = Position(count(stored)?);
            if copied_before < source.from {
                return Err(gone_back());
            }
            source.from = copied_before;
            for event in
                source.events.drain(..source.ready(through)).filter(|it| it.position >= copied_before)
            {
                source.from = event.position.next();
                events.push(event);
            }
            if source.from > copied_before {
                writes.insert(key, Some(codec::encode(&source.from)));
            } else if copied_before > source.feed.position() {
                *source = self.source(owner, copied_before);
            }
        }
        events.sort_by_key(|event| event.position);
        for event in events {
            last.0 += 1;
            write(&Event { cursor: last, ..event }, &mut writes);
        }
        if !writes.is_empty() {
            writes.insert(cursor_key, Some(codec::encode(&last)));
        }
        transaction.commit(writes).await?;
        self.stream.last.send_modify(|known| *known = last.max(*known));
        self.metrics.cursor.set(last.0 as i64);
        Ok(())
    }
}

fn gone_back() -> Error {
    Error::Unavailable("the store has lost events that it had confirmed".into())
}

/// Adds an event and its rows in the indexes.
fn write(event: &Event, writes: &mut Writes) {
    let Event { cursor, account, movement, placed, .. } = event;
    writes.insert(Table::Events.at(cursor.0), Some(codec::encode(event)));
    if let Some(reference) = movement.reference {
        writes.insert(
            Table::References.key(&[&reference.0, &cursor.0.to_be_bytes()]),
            Some(codec::encode(cursor)),
        );
    }
    let Some(hold) = movement.hold else { return };
    let open = Table::OpenHolds.key(&[&hold.0.to_be_bytes(), &account.0.to_be_bytes()]);
    writes.insert(open, (movement.kind == MovementKind::Hold).then(|| codec::encode(event)));
    writes.extend(placed.map(|terms| (Table::Holds.at(hold.0), Some(codec::encode(&terms)))));
}
