//! Copies the feeds of the clients that own the callers' accounts into the store.
//!
//! A feed's position is written with its events, under one lock. So each event is stored once and in order, however many gateways copy it.
//! The feeds are copied abreast, since a caller gets no event before all its feeds have come so far. One that has *stalled* at
//! an entry which no endpoint has is left out, so that it holds up only its own callers.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use epochal_client::Feed;
use epochal_protocol::{AccountId, ClientId, Position, codec};
use futures_util::future::{join_all, try_join_all};
use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use crate::error::Error;
use crate::events::asking::keep_asking;
use crate::events::event::Event;
use crate::events::gaps::{self, Page};
use crate::events::numbers;
use crate::events::stream::{Asked, Progress, Stream, gone_back};
use crate::ledger::{Ledger, too_few_answers};
use crate::metrics::Metrics;
use crate::store::keys::{Lock, Table, Writes, count};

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
    /// The position after each gap that it has passed.
    gaps: Vec<Position>,
    stall: Option<Error>,
}

impl Source {
    /// How many of the events lie at or before a position.
    fn ready(&self, through: Position) -> usize {
        self.events.partition_point(|event| event.position <= through)
    }
}

impl Copier {
    pub async fn run(self) {
        // The last feed is kept, since it holds the connections open.
        let (stream, client, kept) = (self.stream.clone(), self.ledger.client().clone(), Mutex::new(None));
        let ask = |is_wanted| {
            let (mut feed, kept) = (client.feed(ClientId(0), Position(0)), &kept);
            async move {
                let is_enough = if is_wanted { feed.ask_quorum().await } else { feed.ask_all().await };
                *kept.lock() = Some(feed);
                is_enough
            }
        };
        // Asking takes seconds while most endpoints are silent, so the copying does not wait for it.
        tokio::join!(keep_asking(&stream.asked, &stream.hurry, ask), self.copy_rounds());
    }

    async fn copy_rounds(mut self) {
        let (mut sources, mut busy_until) = (BTreeMap::new(), Instant::now());
        let (mut asked, mut grown) = (self.stream.asked.subscribe(), self.stream.grown.subscribe());
        let (mut stalled, mut retries) = (BTreeMap::new(), JoinSet::new());
        loop {
            while let Some(owner) = retries.try_join_next() {
                stalled.remove(&owner.expect("a retry does not panic"));
            }
            let Asked { last: as_of, confirmed, has_failed } = *asked.borrow_and_update();
            if let Err(error) = self.round(&mut sources, &stalled).await {
                tracing::warn!(%error, "cannot read new events");
                self.stream.progress.send_modify(|progress| progress.failure = Some(error));
                // A feed may have gone past events that were not stored.
                for (owner, source) in std::mem::take(&mut sources) {
                    if let Some(why) = source.stall {
                        stalled.insert(owner, why);
                        retries.spawn(gaps::await_page(self.stream.store.clone(), owner, source.feed));
                    }
                }
                sleep(FAILURE_GAP).await;
                continue;
            }
            self.stream.progress.send_replace(Progress {
                as_of,
                confirmed,
                stalled: stalled.clone(),
                failure: has_failed.then(too_few_answers),
            });
            if let Some(as_of) = as_of
                && stalled.is_empty()
            {
                let clock = Duration::from_micros(epochal_client::now().0);
                self.metrics.events_as_of.set(clock.saturating_sub(as_of.elapsed()).as_secs() as i64);
            }
            let now = Instant::now();
            if grown.borrow_and_update().has_changed() {
                busy_until = now + BUSY_FOR;
            }
            _ = timeout(if now < busy_until { BUSY_GAP } else { IDLE_GAP }, asked.changed()).await;
        }
    }

    /// Looks for the accounts whose owners are unknown, in a ledger that is no older than `seen`.
    async fn find_owners(&mut self, seen: Position) -> Result<(), Error> {
        let found = try_join_all(self.accounts.iter().map(|&account| self.ledger.account(account))).await?;
        let mut owners = self.stream.owners.write();
        let mut has_grown = !found.is_empty() && owners.unopened_before <= seen;
        owners.unopened_before = seen.next();
        for (account, found) in self.accounts.clone().into_iter().zip(found) {
            if let Some((owner, _)) = found {
                self.owners.insert(owner);
                self.accounts.remove(&account);
                owners.known.insert(account, owner);
                has_grown = true;
            }
        }
        self.stream.grown.send_if_modified(|()| has_grown);
        Ok(())
    }

    /// Brings the sources up to what the store has, which may be another gateway's work.
    async fn resume(
        &self,
        sources: &mut BTreeMap<ClientId, Source>,
        owners: &[ClientId],
    ) -> Result<(), Error> {
        let keys = owners.iter().map(|owner| Table::Feeds.at(owner.0.into()));
        let keys = Vec::from_iter(keys.chain([Table::LastNumber.key(&[])]));
        let mut stored = self.stream.store.get_many(keys.clone()).await?;
        while numbers::is_due(stored.pop().flatten())? {
            numbers::migrate(&self.stream.store).await?;
            stored = self.stream.store.get_many(keys.clone()).await?;
        }
        let mut has_grown = false;
        for (&owner, stored) in owners.iter().zip(stored) {
            let source = sources.entry(owner).or_insert_with(|| self.source(owner, Position(0)));
            has_grown |= self.skip_to(owner, source, Position(count(stored)?))?;
        }
        self.stream.grown.send_if_modified(|()| has_grown);
        Ok(())
    }

    /// Takes note that the store has a feed's events before this position, and says whether that is news.
    fn skip_to(&self, owner: ClientId, source: &mut Source, stored: Position) -> Result<bool, Error> {
        let known = source.from;
        if stored < known {
            return Err(gone_back());
        }
        source.from = stored;
        self.stream.has_reached(owner, stored);
        source.events.retain(|event| event.position >= stored);
        source.gaps.retain(|&end| end > stored);
        if stored > source.feed.position().max(source.feed.through().next()) {
            *source = self.source(owner, stored);
        }
        Ok(stored > known)
    }

    /// Copies each feed at least as far as the client has seen the log come.
    async fn round(
        &mut self,
        sources: &mut BTreeMap<ClientId, Source>,
        stalled: &BTreeMap<ClientId, Error>,
    ) -> Result<(), Error> {
        let goal = self.ledger.client().seen();
        self.find_owners(goal).await?;
        let owners = Vec::from_iter(self.owners.iter().copied().filter(|owner| !stalled.contains_key(owner)));
        self.resume(sources, &owners).await?;
        let mut due = Vec::from_iter(sources.iter_mut());
        loop {
            let reads = join_all(due.into_iter().map(|(&owner, source)| self.read_page(owner, source))).await;
            reads.into_iter().collect::<Result<(), _>>()?;
            let through = sources.values().map(|source| source.feed.through()).min().unwrap_or(goal);
            let ready: usize = sources.values().map(|source| source.ready(through)).sum();
            // A feed with no events must still come abreast of the others, or it would hold its callers back.
            let ends = BTreeSet::from_iter(sources.values().map(|source| source.from.min(through.next())));
            let has_gone_back =
                sources.iter().any(|(&owner, source)| source.from < self.stream.reached(owner));
            let has_news = ready > 0 || sources.values().any(|source| !source.gaps.is_empty());
            if ready >= MAX_BATCH || (through >= goal && (has_news || ends.len() > 1 || has_gone_back)) {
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
        Source {
            feed: self.ledger.client().feed(owner, from),
            from,
            events: Vec::new(),
            gaps: Vec::new(),
            stall: None,
        }
    }

    async fn read_page(&self, owner: ClientId, source: &mut Source) -> Result<(), Error> {
        let notices = match gaps::next_page(owner, &mut source.feed, &mut source.gaps).await? {
            Page::Notices(notices) => notices,
            Page::Stalled(why) => return Err(source.stall.insert(why).clone()),
        };
        for notice in notices {
            Event::add_all(&self.ledger, owner, &notice.receipt.entry, &notice.accounts, &mut source.events)
                .await?;
        }
        Ok(())
    }

    /// Stores the events through a position that every feed has reached, but for those that another gateway has stored.
    async fn commit(&self, sources: &mut BTreeMap<ClientId, Source>, through: Position) -> Result<(), Error> {
        let keys = Vec::from_iter(sources.keys().map(|owner| Table::Feeds.at(owner.0.into())));
        let transaction = self.stream.store.begin(Lock::Events).await?;
        let stored = transaction.get_many(keys.clone()).await?;
        let (mut writes, mut events) = (Writes::new(), Vec::new());
        for ((&owner, source), (key, stored)) in sources.iter_mut().zip(keys.into_iter().zip(stored)) {
            self.skip_to(owner, source, Position(count(stored)?))?;
            if source.from <= through {
                events.extend(source.events.drain(..source.ready(through)));
                writes.extend(source.gaps.drain(..).map(|end| gaps::row(owner, end)));
                source.from = through.next();
                writes.insert(key, Some(codec::encode(&source.from)));
            }
        }
        events.iter().for_each(|event| event.write(&mut writes));
        transaction.commit(writes).await?;
        sources.iter().for_each(|(&owner, source)| self.stream.has_reached(owner, source.from));
        self.stream.grown.send_replace(());
        self.metrics.events.inc_by(events.len() as u64);
        if let Some(last) = events.iter().map(|event| event.cursor).max() {
            self.metrics.cursor.set(self.metrics.cursor.get().max(last.0 as i64));
        }
        Ok(())
    }
}
