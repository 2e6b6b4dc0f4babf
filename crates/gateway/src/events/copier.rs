//! Copies the feeds of the clients that own the callers' accounts into the store.
//!
//! A feed's position is written with its events, under one lock. So each event is stored once and in order, however many gateways copy it.
//! The feeds are copied abreast, since a caller gets no event before all its feeds have come so far. One that has *stalled* at
//! an entry which no endpoint has is left out, so that it holds up only its own callers.
//!
//! Once the store has all feeds up to the same position, the copier is *live*: it adds events to [memory](crate::events::recent), and a
//! [`Writer`] stores them. A gap, a new feed or a failure ends that.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use epochal_client::{Feed, FeedEntry};
use epochal_protocol::{AccountId, ClientId, Position, codec};
use futures_util::future::{join_all, select_all, try_join_all};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

use crate::caller::Caller;
use crate::error::Error;
use crate::events::asking::keep_asking;
use crate::events::event::Event;
use crate::events::gaps::{self, Page};
use crate::events::recent::Recent;
use crate::events::stream::{Asked, Progress, Stream, gone_back};
use crate::events::writer::Writer;
use crate::events::{numbers, runs};
use crate::ledger::{Ledger, TIMEOUT, too_few_answers};
use crate::metrics::Metrics;
use crate::store::keys::{Lock, Table, Writes, count};

/// How long an endpoint may hold a call while a feed has no news.
const PUSH_WAIT: Duration = Duration::from_secs(2);
/// How often the copier looks meanwhile whether the log has gone on, since that endpoint may have frozen.
const WATCH_GAP: Duration = Duration::from_millis(200);
/// The least time between two calls that bring nothing.
const POLL_GAP: Duration = Duration::from_millis(20);
/// News in one feed has all the others read, so each of them adds this much to the time between two rounds.
const GAP_FOR_EACH_FEED: Duration = Duration::from_micros(200);
/// The pause between rounds while the copier is not live.
const ROUND_GAP: Duration = Duration::from_millis(50);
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
    /// Changes when the callers gain accounts. It is read after each question to the endpoints, so the stream that has caught up has them.
    pub gained: watch::Receiver<Caller>,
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

type Sources = BTreeMap<ClientId, Source>;

/// The position that every feed has reached.
fn through(sources: &Sources) -> Option<Position> {
    sources.values().map(|source| source.feed.through()).min()
}

/// The feeds to read next. One that is ahead of the others waits for them, which bounds the events in memory.
fn lagging(sources: &mut Sources, through: Position, goal: Position) -> Vec<(&ClientId, &mut Source)> {
    let is_due =
        |source: &Source| source.feed.through() < goal && source.ready(through) == source.events.len();
    sources.iter_mut().filter(|(_, source)| is_due(source)).collect()
}

enum Round {
    Copied,
    WasLive,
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
        let (mut sources, mut asked) = (BTreeMap::new(), self.stream.asked.subscribe());
        let (mut stalled, mut retries) = (BTreeMap::new(), JoinSet::new());
        loop {
            while let Some(owner) = retries.try_join_next() {
                stalled.remove(&owner.expect("a retry does not panic"));
            }
            let before = *asked.borrow_and_update();
            match self.round(&mut sources, &stalled).await {
                Ok(Round::Copied) => {
                    self.report(before, &stalled);
                    _ = timeout(ROUND_GAP, asked.changed()).await;
                }
                Ok(Round::WasLive) => {}
                Err(error) => {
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
                }
            }
        }
    }

    /// Says that the stream has all that the endpoints had told of, apart from the stalled feeds.
    fn report(&self, asked: Asked, stalled: &BTreeMap<ClientId, Error>) {
        let Asked { last: as_of, confirmed, has_failed } = asked;
        let (stalled, failure) = (stalled.clone(), has_failed.then(too_few_answers));
        if let Some(as_of) = as_of.filter(|_| stalled.is_empty()) {
            let clock = Duration::from_micros(epochal_client::now().0);
            self.metrics.events_as_of.set(clock.saturating_sub(as_of.elapsed()).as_secs() as i64);
        }
        self.stream.progress.send_replace(Progress { as_of, confirmed, stalled, failure });
    }

    /// Is live for as long as it can be. The store then has all that memory had, unless it has failed.
    async fn be_live(&mut self, sources: &mut Sources, from: Position) -> Result<(), Error> {
        let (stream, metrics) = (self.stream.clone(), self.metrics.clone());
        let mut writer = Writer { stream, metrics, owners: sources.keys().copied().collect(), stored: from };
        *self.stream.recent.write() = Some(Recent::new(from));
        let (followed, written) = tokio::select! {
            failure = writer.run() => (Ok(()), Err(failure)),
            followed = self.follow(sources) => (followed, Ok(())),
        };
        let written = if written.is_ok() { writer.finish().await } else { written };
        let mut recent = self.stream.recent.write();
        let end = recent.take().expect("only this ends it").end_of_events();
        for (&owner, source) in sources {
            // No reader may now be given less than memory had.
            self.stream.has_reached(owner, end);
            source.from = end;
        }
        self.stream.written.send_replace(());
        followed.and(written)
    }

    /// Adds the feeds' events to memory. It returns at a gap, or when another feed is to be followed.
    async fn follow(&mut self, sources: &mut Sources) -> Result<(), Error> {
        let (stream, no_stalls) = (self.stream.clone(), BTreeMap::new());
        let (mut asked, mut written) = (stream.asked.subscribe(), stream.written.subscribe());
        loop {
            let (before, goal) = (*asked.borrow_and_update(), self.ledger.client().seen());
            let found = self.look_for_owners().await?;
            if self.has_gained() || found.iter().any(|(_, owner)| !self.owners.contains(owner)) {
                return Ok(());
            }
            self.note_owners(found, goal);
            let (began, mut last) = (Instant::now(), None);
            while sources.values().all(|source| source.gaps.is_empty()) {
                let through = through(sources).unwrap_or(goal);
                last = self.publish(sources, through).or(last);
                _ = written.wait_for(|()| !stream.recent.read().as_ref().is_some_and(Recent::is_full)).await;
                if through >= goal {
                    break;
                }
                self.read_pages(lagging(sources, through, goal)).await?;
            }
            if sources.values().any(|source| !source.gaps.is_empty()) {
                return Ok(());
            }
            self.report(before, &no_stalls);
            let others = sources.len() + self.accounts.len() - 1;
            if others > 0 {
                sleep_until(began + POLL_GAP.min(GAP_FOR_EACH_FEED * others as u32)).await;
            }
            // Events beyond the goal are held back by the other feeds, or by accounts that may have been opened since.
            let is_held_back = last > Some(goal) && !self.accounts.is_empty();
            if !is_held_back && sources.values().all(|source| source.events.is_empty()) {
                self.await_news(sources, &mut asked).await?;
            }
        }
    }

    /// Waits until an endpoint pushes some feed's next entries, or the log is known to have gone on.
    async fn await_news(
        &self,
        sources: &mut Sources,
        asked: &mut watch::Receiver<Asked>,
    ) -> Result<(), Error> {
        let (began, through) = (Instant::now(), through(sources).unwrap_or_default());
        let pushes = select_all(sources.iter_mut().map(|(&owner, source)| {
            Box::pin(async move { (owner, source.feed.next_entries(PUSH_WAIT, TIMEOUT).await) })
        }));
        let gone_on = async {
            sleep(WATCH_GAP).await;
            while self.ledger.client().seen() <= through {
                sleep(WATCH_GAP).await;
            }
        };
        let pushed = tokio::select! {
            (pushed, ..) = pushes => pushed,
            _ = asked.changed() => return Ok(()),
            () = gone_on => return Ok(()),
        };
        let source = sources.get_mut(&pushed.0).expect("it is one of them");
        match pushed {
            (owner, Ok(entries)) if !entries.is_empty() => return self.add(owner, source, entries).await,
            (_, Ok(_)) => {}
            // A plain read tells a gap from a stall.
            (owner, Err(_)) => self.read_page(owner, source).await?,
        }
        _ = timeout_at(began + POLL_GAP, asked.changed()).await;
        Ok(())
    }

    /// Moves the events through a position to memory, and gives the position of the last.
    fn publish(&self, sources: &mut Sources, through: Position) -> Option<Position> {
        let mut events = Vec::new();
        for source in sources.values_mut() {
            events.extend(source.events.drain(..source.ready(through)).map(Arc::new));
        }
        events.sort_by_key(|event| event.cursor);
        let last = events.last().map(|event| event.position);
        self.stream.recent.write().as_mut().expect("the copier is live").extend(events, through.next());
        self.stream.grown.send_if_modified(|()| last.is_some());
        last
    }

    fn has_gained(&self) -> bool {
        self.gained.has_changed().unwrap_or(false)
    }

    /// The owners that the ledger now shows, of the accounts whose owners were unknown.
    async fn look_for_owners(&self) -> Result<Vec<(AccountId, ClientId)>, Error> {
        let found = try_join_all(self.accounts.iter().map(|&account| self.ledger.account(account))).await?;
        Ok(self
            .accounts
            .iter()
            .zip(found)
            .filter_map(|(&account, found)| Some((account, found?.0)))
            .collect())
    }

    /// Takes note of those, which were looked for in a ledger that is no older than `seen`.
    fn note_owners(&mut self, found: Vec<(AccountId, ClientId)>, seen: Position) {
        let mut owners = self.stream.owners.write();
        let has_grown = !found.is_empty() || !self.accounts.is_empty() && owners.unopened_before <= seen;
        for (account, owner) in found {
            self.owners.insert(owner);
            self.accounts.remove(&account);
            owners.known.insert(account, owner);
        }
        (owners.unopened_before, owners.are_all_known) = (seen.next(), self.accounts.is_empty());
        self.stream.grown.send_if_modified(|()| has_grown);
    }

    /// Brings the sources up to what the store has, which may be another gateway's work.
    async fn resume(&self, sources: &mut Sources, owners: &[ClientId]) -> Result<(), Error> {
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
        sources: &mut Sources,
        stalled: &BTreeMap<ClientId, Error>,
    ) -> Result<Round, Error> {
        if self.has_gained() {
            let bank = self.gained.borrow_and_update().clone();
            self.owners.extend(bank.clients());
            self.accounts.extend(bank.accounts());
        }
        let goal = self.ledger.client().seen();
        self.note_owners(self.look_for_owners().await?, goal);
        let owners = Vec::from_iter(self.owners.iter().copied().filter(|owner| !stalled.contains_key(owner)));
        self.resume(sources, &owners).await?;
        let from = sources.values().map(|source| source.from).max().unwrap_or_default();
        let is_abreast = |(&owner, source): (&ClientId, &Source)| {
            source.from == from && from >= self.stream.reached(owner) && source.gaps.is_empty()
        };
        if stalled.is_empty() && sources.iter().all(is_abreast) {
            return self.be_live(sources, from).await.map(|()| Round::WasLive);
        }
        let mut due = Vec::from_iter(sources.iter_mut());
        loop {
            self.read_pages(due).await?;
            let through = through(sources).unwrap_or(goal);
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
                return Ok(Round::Copied);
            }
            due = lagging(sources, through, goal);
        }
    }

    async fn read_pages(&self, due: Vec<(&ClientId, &mut Source)>) -> Result<(), Error> {
        join_all(due.into_iter().map(|(&owner, source)| self.read_page(owner, source)))
            .await
            .into_iter()
            .collect()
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
        match gaps::next_page(owner, &mut source.feed, &mut source.gaps).await? {
            Page::Entries(entries) => self.add(owner, source, entries).await,
            Page::Stalled(why) => Err(source.stall.insert(why).clone()),
        }
    }

    async fn add(&self, owner: ClientId, source: &mut Source, entries: Vec<FeedEntry>) -> Result<(), Error> {
        for FeedEntry { entry, accounts } in entries {
            Event::add_all(&self.ledger, owner, &entry, &accounts, &mut source.events).await?;
        }
        Ok(())
    }

    /// Stores the events through a position that every feed has reached, but for those that another gateway has stored.
    async fn commit(&self, sources: &mut Sources, through: Position) -> Result<(), Error> {
        let keys = Vec::from_iter(sources.keys().map(|owner| Table::Feeds.at(owner.0.into())));
        let transaction = self.stream.store.begin(Lock::Events).await?;
        let stored = transaction.get_many(keys.clone()).await?;
        let (mut writes, mut events) = (Writes::new(), Vec::new());
        for ((&owner, source), (key, stored)) in sources.iter_mut().zip(keys.into_iter().zip(stored)) {
            self.skip_to(owner, source, Position(count(stored)?))?;
            if source.from <= through {
                events.extend(source.events.drain(..source.ready(through)));
                writes.extend(source.gaps.iter().map(|&end| gaps::row(owner, end)));
                source.from = through.next();
                // Memory must not begin before the end of a gap.
                source.gaps.retain(|&end| end > through.next());
                writes.insert(key, Some(codec::encode(&source.from)));
            }
        }
        runs::write(events.iter().collect(), &mut writes);
        transaction.commit(writes).await?;
        sources.iter().for_each(|(&owner, source)| self.stream.has_reached(owner, source.from));
        self.stream.grown.send_replace(());
        self.metrics.on_events(events.len(), events.iter().map(|event| event.cursor.0).max());
        Ok(())
    }
}
