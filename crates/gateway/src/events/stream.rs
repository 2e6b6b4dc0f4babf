//! Reads the stream, and its indexes by reference and by hold.
//!
//! Each client's feed is copied up to a position of its own, and one that is newly followed begins far behind the others. A caller's
//! *horizon* is where the first of its feeds ends. No page goes beyond that, so no cursor passes an event that has yet to be copied.
//!
//! The [latest events](Recent) are read from memory, and all before them from the store.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use epochal_protocol::{AccountId, ClientId, Hold, HoldId, Position, Reference, codec};
use futures_util::{StreamExt, TryStreamExt, stream};
use parking_lot::RwLock;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, timeout};

use crate::caller::Caller;
use crate::error::Error;
use crate::events::cursor::Cursor;
use crate::events::event::{Event, Events, OpenHold, Selection};
use crate::events::gaps::{self, Gaps};
use crate::events::recent::Recent;
use crate::events::runs::{self, MAX_RUN};
use crate::events::{numbers, pruning, references};
use crate::ledger::{Ledger, TIMEOUT, too_few_answers};
use crate::store::grouping::Scan;
use crate::store::keys::{Direction, Key, Table, Value, count, split, under};
use crate::store::transactions::Store;

/// The fewest rows that are read at once, since most may be other callers'.
const MIN_SCAN: usize = 256;
const GONE_BACK: &str = "the store lacks events that the gateway has had, and they are being copied again";
/// How long a read waits for a store that has gone back to be filled again, and how often it looks.
const REFILL_PATIENCE: Duration = Duration::from_secs(5);
const REFILL_POLL: Duration = Duration::from_millis(100);
/// How many pruned events are read from the ledger at once.
const READS_AT_ONCE: usize = 32;
const SPARE_ROWS: usize = 4;
const HOLDS_PAGE: usize = 4096;

pub struct Stream {
    pub store: Store,
    ledger: Arc<Ledger>,
    /// The furthest that the store has had each feed. It has gone back for as long as it has less.
    reached: RwLock<BTreeMap<ClientId, Position>>,
    pub owners: RwLock<Owners>,
    /// It is there while the copier is live, and then has the feeds of all callers.
    pub recent: RwLock<Option<Recent>>,
    /// Changes whenever the store has more of those events, or they have gone.
    pub written: watch::Sender<()>,
    /// Cuts the writer's pause short.
    pub flush: Notify,
    /// Changes whenever a horizon may have moved.
    pub grown: watch::Sender<()>,
    pub asked: watch::Sender<Asked>,
    pub progress: watch::Sender<Progress>,
    /// Cuts the copier's pause short.
    pub hurry: Notify,
    /// How many events the rows had on average that were last read. The next read goes by that.
    run_length: AtomicUsize,
}

/// Whose the accounts are that callers were given one by one.
#[derive(Default)]
pub struct Owners {
    pub known: BTreeMap<AccountId, ClientId>,
    /// The others had not been opened before this position.
    pub unopened_before: Position,
    pub are_all_known: bool,
}

/// What came of asking every endpoint how far the log has come.
#[derive(Clone, Copy, Default)]
pub struct Asked {
    /// When the last question began that enough of them answered.
    pub last: Option<Instant>,
    /// The same, of the questions for which they asked a quorum.
    pub confirmed: Option<Instant>,
    pub has_failed: bool,
}

#[derive(Default)]
pub struct Progress {
    /// The stream has every event that the endpoints knew of by then.
    pub as_of: Option<Instant>,
    /// It has every event that was final by then.
    pub confirmed: Option<Instant>,
    /// Neither holds for these feeds, each of which cannot go on for that reason.
    pub stalled: BTreeMap<ClientId, Error>,
    /// Why the copier's last round failed.
    pub failure: Option<Error>,
}

impl Stream {
    pub fn new(store: Store, ledger: Arc<Ledger>) -> Self {
        let (reached, owners, recent, written, flush, grown, asked, progress, hurry) = Default::default();
        let run_length = MAX_RUN.into();
        Self {
            store,
            ledger,
            reached,
            owners,
            recent,
            written,
            flush,
            grown,
            asked,
            progress,
            hurry,
            run_length,
        }
    }

    /// Waits until no read can be older than an outcome that another gateway on the store has given by now.
    pub async fn draw_level(&self) -> Result<(), Error> {
        if self.store.is_shared() {
            let (now, mut asked) = (Some(Instant::now()), self.asked.subscribe());
            self.hurry.notify_one();
            _ = timeout(TIMEOUT, asked.wait_for(|asked| asked.confirmed >= now))
                .await
                .map_err(|_| too_few_answers())?;
        }
        Ok(())
    }

    /// Waits until the stream has every event that is final now.
    pub async fn catch_up(&self) -> Result<(), Error> {
        self.catch_up_with(|_| true).await
    }

    /// The same for one caller's events.
    pub async fn catch_up_for(&self, caller: &Caller) -> Result<(), Error> {
        self.catch_up_with(|owner| self.feeds_of(caller).0.contains(owner)).await
    }

    async fn catch_up_with(&self, is_needed: impl Fn(&ClientId) -> bool) -> Result<(), Error> {
        let (now, mut progress) = (Some(Instant::now()), self.progress.subscribe());
        self.hurry.notify_one();
        if let Ok(Ok(progress)) =
            timeout(TIMEOUT, progress.wait_for(|progress| progress.confirmed >= now)).await
        {
            let stall = progress.stalled.iter().find(|(owner, _)| is_needed(owner));
            return stall.map_or(Ok(()), |(_, why)| Err(why.clone()));
        }
        let failure = self.progress.borrow().failure.clone();
        Err(failure
            .unwrap_or_else(|| Error::Unavailable("the gateway is still reading earlier events".into())))
    }

    /// The clients whose feeds have the caller's events, and the position from which another's may, if any.
    fn feeds_of(&self, caller: &Caller) -> (BTreeSet<ClientId>, Option<Position>) {
        let (owners, mut feeds, mut unknown_from) = (self.owners.read(), caller.clients().clone(), None);
        for account in caller.accounts() {
            match owners.known.get(account) {
                Some(&owner) => _ = feeds.insert(owner),
                None => unknown_from = Some(owners.unopened_before),
            }
        }
        (feeds, unknown_from)
    }

    /// The position before which the store has had all the events of a feed.
    pub fn reached(&self, owner: ClientId) -> Position {
        self.reached.read().get(&owner).copied().unwrap_or_default()
    }

    pub fn has_reached(&self, owner: ClientId, end: Position) {
        let mut all = self.reached.write();
        let reached = all.entry(owner).or_default();
        *reached = end.max(*reached);
    }

    /// The place up to which the stream has all the caller's events. That is never less than it has had.
    pub async fn horizon(&self, caller: &Caller) -> Result<Cursor, Error> {
        once_refilled(|| self.horizon_now(caller)).await
    }

    async fn horizon_now(&self, caller: &Caller) -> Result<Cursor, Error> {
        // Memory is given up before a new owner is known, so the owners are read first.
        let are_all_known = self.owners.read().are_all_known;
        let unknown_from = if are_all_known { None } else { self.feeds_of(caller).1 };
        let end = self.recent.read().as_ref().map(Recent::end);
        let Some(end) = end else { return Box::pin(self.stored_horizon(caller)).await };
        let horizon = Cursor::before(unknown_from.map_or(end, |from| from.min(end)));
        // Memory begins where the store ends, which may be later than all that this process has seen.
        self.ledger.client().has_seen(horizon.position());
        Ok(horizon)
    }

    /// Waits until the store has every event that the caller has been given, and returns its horizon there.
    pub async fn await_store(&self, caller: &Caller) -> Result<Cursor, Error> {
        self.await_writer().await?;
        once_refilled(|| self.stored_horizon(caller)).await
    }

    /// Waits until the events that are in memory now have been stored, or given up.
    pub async fn await_writer(&self) -> Result<(), Error> {
        let (mut written, end) =
            (self.written.subscribe(), self.recent.read().as_ref().map(Recent::end_of_events));
        let is_stored =
            |(): &()| self.recent.read().as_ref().is_none_or(|recent| Some(recent.stored()) >= end);
        self.flush.notify_one();
        let late = |_| Error::Unavailable("the store has yet to take the latest events".into());
        timeout(TIMEOUT, written.wait_for(is_stored)).await.map(drop).map_err(late)
    }

    /// The same as [`Self::horizon`], for the store alone.
    async fn stored_horizon(&self, caller: &Caller) -> Result<Cursor, Error> {
        let (feeds, unknown_from) = self.feeds_of(caller);
        let keys = feeds.iter().map(|owner| Table::Feeds.at(owner.0.into()));
        let mut ends = Vec::from_iter(unknown_from);
        let reached = Vec::from_iter(feeds.iter().map(|&owner| (owner, self.reached(owner))));
        for ((owner, reached), end) in reached.into_iter().zip(self.store.get_many(keys.collect()).await?) {
            let end = Position(count(end)?);
            if end < reached {
                return Err(gone_back());
            }
            self.has_reached(owner, end);
            ends.push(end);
        }
        let horizon = Cursor::before(ends.into_iter().min().unwrap_or_default());
        // Another gateway may have stored them. No balance that this one gives from now on may be older.
        self.ledger.client().has_seen(horizon.position());
        Ok(horizon)
    }

    /// Up to `limit` such events of the caller's. It has fewer only if it has reached the horizon.
    pub async fn page(
        &self,
        caller: &Caller,
        selection: Selection,
        after: Cursor,
        limit: usize,
    ) -> Result<Events, Error> {
        once_refilled(|| self.page_now(caller, selection, after, limit)).await
    }

    async fn page_now(
        &self,
        caller: &Caller,
        selection: Selection,
        after: Cursor,
        limit: usize,
    ) -> Result<Events, Error> {
        let (mut page, wanted) = (Events { events: Vec::new(), next: after }, limit.max(MIN_SCAN));
        if after.is_number() && self.progress.borrow().as_of.is_none() {
            // Where the numbered events end depends on who owns the caller's accounts.
            self.catch_up_for(caller).await?;
        }
        let horizon = self.horizon_now(caller).await?;
        while page.next < horizon {
            let is_numbered = page.next.is_number();
            let events = match is_numbered {
                true => Box::pin(self.numbered_after(page.next, wanted)).await?,
                false => self.between(caller, selection, page.next, horizon, wanted).await?,
            };
            let is_last = events.len() < wanted;
            for event in events {
                page.next = event.cursor;
                if caller.reaches(event.account, event.owner) && selection.fits(&event) {
                    page.events.push(event);
                }
                if page.events.len() >= limit {
                    return Ok(page);
                }
            }
            if is_last && is_numbered {
                let feeds = self.feeds_of(caller).0;
                page.next = Box::pin(numbers::end(&self.store, self.ledger.client(), &feeds)).await?;
            } else if is_last {
                // The horizon depends on when the copier ran, so only an event moves the cursor.
                break;
            }
        }
        Ok(page)
    }

    /// A page of all the caller's events that does not pass the end of a gap. There it fails, and says how to go on.
    pub async fn page_to_gap(&self, caller: &Caller, after: Cursor, limit: usize) -> Result<Events, Error> {
        let page = self.page(caller, Selection::All, after, limit).await?;
        // Memory has no gap, and its start only moves on.
        if self.recent.read().as_ref().is_some_and(|recent| recent.start() <= after) {
            return Ok(page);
        }
        let Some(end) = self.gaps(caller).await?.after(after).min() else { return Ok(page) };
        // Only a page that is read after this shows that nothing is left before the gap.
        let is_reached = self.horizon(caller).await? >= end;
        let Events { mut events, .. } = self.page(caller, Selection::All, after, limit).await?;
        let end = self.gaps(caller).await?.after(after).fold(end, Cursor::min);
        events.retain(|event| event.cursor < end);
        match events.last() {
            None if is_reached => Err(gaps::notice(end, self.ledger.client().network().id())),
            last => Ok(Events { next: last.map_or(after, |event| event.cursor), events }),
        }
    }

    /// Every gap before the caller's events that have been read by now. A gap is stored before any event that follows it.
    pub async fn gaps(&self, caller: &Caller) -> Result<Gaps, Error> {
        let (owners, all) = (self.feeds_of(caller).0, under(Table::Gaps.key(&[]), None));
        let reached = Cursor::before(owners.iter().map(|&it| self.reached(it)).min().unwrap_or_default());
        let read = || self.scan(caller, reached, Direction::Up, all.clone(), usize::MAX);
        Gaps::of(&once_refilled(read).await?, &owners)
    }

    /// The keys that say how far the store has the caller's feeds. There are none if it cannot go back.
    fn feed_keys(&self, caller: &Caller) -> Vec<Key> {
        let owners = if self.store.is_shared() { self.feeds_of(caller).0 } else { BTreeSet::new() };
        owners.iter().map(|owner| Table::Feeds.at(owner.0.into())).collect()
    }

    /// The values in a range. It fails unless the store had all the caller's events up to the horizon at the very moment of reading.
    async fn scan(
        &self,
        caller: &Caller,
        horizon: Cursor,
        end: Direction,
        range: Range<Key>,
        limit: usize,
    ) -> Result<Vec<Value>, Error> {
        let feeds = self.feed_keys(caller);
        let count = feeds.len();
        let rows = self.store.scan_beside(end, range, limit, feeds).await?.into_iter();
        let (ends, rows): (Vec<_>, Vec<_>) = rows.partition(|(key, _)| key[0] == Table::Feeds as u8);
        demand_abreast(&ends, count, horizon)?;
        Ok(values_of(rows))
    }

    /// The same for [several ranges that must agree](Store::scan_each).
    async fn scan_each(
        &self,
        caller: &Caller,
        horizon: Cursor,
        mut scans: Vec<Scan>,
    ) -> Result<Vec<Vec<Value>>, Error> {
        let (feeds, wanted) = (self.feed_keys(caller), scans.len());
        scans.extend(feeds.iter().map(|key| (under(key.clone(), None), 1)));
        let mut all = self.store.scan_each(scans).await?;
        demand_abreast(&all.split_off(wanted).concat(), feeds.len(), horizon)?;
        Ok(all.into_iter().map(values_of).collect())
    }

    /// The first `limit` such events between two places. Some may be other callers'.
    async fn between(
        &self,
        caller: &Caller,
        selection: Selection,
        mut after: Cursor,
        before: Cursor,
        limit: usize,
    ) -> Result<Vec<Event>, Error> {
        let mut events = Vec::new();
        loop {
            let start = match self.recent.read().as_ref().filter(|it| before <= Cursor::before(it.end())) {
                Some(recent) => match recent.between(selection, (after, before), limit - events.len()) {
                    Some(rest) if events.is_empty() => return Ok(rest),
                    Some(rest) => return Ok(events.into_iter().chain(rest).collect()),
                    None => Some(recent.start()),
                },
                None => None,
            };
            // The horizon may have been that of a memory which has since been given up.
            if start.is_none() && Box::pin(self.stored_horizon(caller)).await? < before {
                return Err(gone_back());
            }
            let end = start.map_or(before, |start| start.min(before));
            events.extend(
                Box::pin(self.stored_between(caller, selection, after, end, limit - events.len())).await?,
            );
            if let Selection::Dealings(reference) = selection
                && (after, events.len()) == (Cursor::default(), 0)
                && caller.reaches_all()
                && let Some(recent) = &mut *self.recent.write()
            {
                recent.on_unused_before(reference, end);
            }
            if events.len() >= limit || end == before {
                return Ok(events);
            }
            after = Cursor(end.0 - 1);
        }
    }

    /// The first `limit` places between two that have a reference, and a row of their own in its index.
    async fn listed(
        &self,
        caller: &Caller,
        reference: Reference,
        (after, before): (Cursor, Cursor),
        limit: usize,
    ) -> Result<Vec<Cursor>, Error> {
        let own = own_rows(reference, after, before);
        let rows = self.scan(caller, before, Direction::Up, own, limit).await?;
        Ok(split(&rows)?.into_iter().filter(|&it| after < it && it < before).take(limit).collect())
    }

    /// The same of all the places that have it.
    async fn searched(
        &self,
        caller: &Caller,
        reference: Reference,
        (after, before): (Cursor, Cursor),
        limit: usize,
    ) -> Result<Vec<Cursor>, Error> {
        let nodes = references::nodes_of(reference).map(|node| (node, usize::MAX));
        let scans = nodes.chain([(own_rows(reference, after, before), limit)]).collect();
        let mut all = self.scan_each(caller, before, scans).await?;
        let mut found = BTreeSet::from_iter(split(&all.pop().unwrap_or_default())?);
        for rows in all {
            found.extend(references::find(reference, &rows)?);
        }
        Ok(found.into_iter().filter(|&it| after < it && it < before).take(limit).collect())
    }

    async fn stored_between(
        &self,
        caller: &Caller,
        selection: Selection,
        mut after: Cursor,
        before: Cursor,
        limit: usize,
    ) -> Result<Vec<Event>, Error> {
        match selection {
            Selection::All => {}
            Selection::Search(it) => {
                return self.at(self.searched(caller, it, (after, before), limit).await?).await;
            }
            Selection::Dealings(it) => {
                return self.at(self.listed(caller, it, (after, before), limit).await?).await;
            }
        }
        let mut pruned = Vec::new();
        loop {
            let left = limit - pruned.len();
            let (kept, mark) = self.kept_between(caller, (after, before), left).await?;
            if after >= mark {
                pruned.extend(kept);
                return Ok(pruned);
            }
            // The ledger may have lost what the store still has.
            let (owners, end) = (self.feeds_of(caller).0, before.min(Cursor(mark.0 + 1)));
            let read = pruning::events_between(&self.ledger, &self.store, &owners, (after, end), left);
            pruned.extend(Box::pin(read).await?);
            if pruned.len() >= limit || end == before {
                return Ok(pruned);
            }
            after = mark;
        }
    }

    /// How many rows are likely to have so many events, and to go beyond the stretch of the last.
    fn rows_for(&self, events: usize) -> usize {
        (events / self.run_length.load(Relaxed)).saturating_add(SPARE_ROWS)
    }

    fn read_runs(&self, rows: &[Value]) -> Result<Vec<Event>, Error> {
        let events = runs::read(rows)?;
        if let Some(length) = events.len().checked_div(rows.len()) {
            self.run_length.store(length, Relaxed);
        }
        Ok(events)
    }

    /// The first `limit` events between two places, of those that are not pruned, and the place through which some may be.
    async fn kept_between(
        &self,
        caller: &Caller,
        (mut after, before): (Cursor, Cursor),
        limit: usize,
    ) -> Result<(Vec<Event>, Cursor), Error> {
        let (mut kept, end, mut spare) = (Vec::new(), Cursor(before.0 - 1).stretch().end, 0);
        let mut mark = Cursor::default();
        loop {
            let (range, wanted) =
                (rows_in(Cursor(after.0 + 1)..end), self.rows_for(limit - kept.len() + spare));
            let mut all = self.scan_each(caller, before, vec![(range, wanted), pruning::mark_scan()]).await?;
            mark = mark.max(pruning::mark(all.pop().unwrap_or_default())?);
            let rows = all.pop().unwrap_or_default();
            let mut events = self.read_runs(&rows)?;
            let through = if rows.len() < wanted { end } else { runs::keep_whole_stretches(&mut events) };
            kept.extend(events.into_iter().filter(|event| after < event.cursor && event.cursor < before));
            if through == end || kept.len() >= limit {
                kept.truncate(limit);
                return Ok((kept, mark));
            }
            (after, spare) = (after.max(through), spare + MAX_RUN);
        }
    }

    /// The events at these places, which the store has had.
    pub async fn at(&self, cursors: Vec<Cursor>) -> Result<Vec<Event>, Error> {
        if cursors.is_empty() {
            return Ok(Vec::new());
        }
        // Most entries have one movement, whose last event names its row.
        let mut rows =
            self.store.get_many(cursors.iter().map(|it| Table::Events.at(it.0)).collect()).await?.into_iter();
        let stretches = cursors.chunk_by(|a, b| a.stretch() == b.stretch());
        let stretches = stretches.map(|some| (some.to_vec(), Vec::from_iter(rows.by_ref().take(some.len()))));
        let reads = stream::iter(Vec::from_iter(stretches)).map(|(some, rows)| self.in_stretch(some, rows));
        reads.buffered(READS_AT_ONCE).try_concat().await
    }

    /// The same for places in one stretch, given the rows that they name.
    async fn in_stretch(&self, cursors: Vec<Cursor>, rows: Vec<Option<Value>>) -> Result<Vec<Event>, Error> {
        let find =
            |events: &[Event], cursor: &Cursor| events.binary_search_by_key(cursor, |it| it.cursor).ok();
        let mut stored = runs::read(rows.iter().flatten())?;
        if cursors.iter().any(|cursor| find(&stored, cursor).is_none()) {
            let rows = self.store.scan(rows_in(cursors[0].stretch()), MAX_RUN).await?;
            stored = runs::read(rows.iter().map(|(_, row)| row))?;
        }
        let mut events = Vec::with_capacity(cursors.len());
        for cursor in cursors {
            events.push(match find(&stored, &cursor) {
                Some(nth) => stored[nth].clone(),
                None => Box::pin(pruning::event_at(&self.ledger, cursor)).await?,
            });
        }
        Ok(events)
    }

    /// Up to `limit` of the numbered events after this one, with their numbers as cursors.
    async fn numbered_after(&self, after: Cursor, limit: usize) -> Result<Vec<Event>, Error> {
        let events = self.at(numbers::places_after(&self.store, after, limit).await?).await?;
        Ok((after.0 + 1..)
            .zip(events)
            .map(|(number, event)| Event { cursor: Cursor(number), ..event })
            .collect())
    }

    /// The caller's events among the last `limit` of all callers, oldest first, and whether there have been no others.
    pub async fn latest(&self, caller: &Caller, limit: usize) -> Result<(Vec<Event>, bool), Error> {
        let horizon = self.await_store(caller).await?;
        let mut wanted = self.rows_for(limit);
        let (mut events, is_all) = loop {
            let rows =
                self.scan(caller, horizon, Direction::Down, rows_in(Cursor(0)..horizon), wanted).await?;
            let mut events = self.read_runs(&rows)?;
            if rows.len() < wanted {
                break (events, true);
            }
            // An unread row may have events up to the key of the last that was read.
            let lowest = runs::read(rows.last())?.pop().expect("a run has an event").cursor;
            events.retain(|event| event.cursor >= lowest);
            if events.len() >= limit {
                break (events, false);
            }
            wanted = self.rows_for(limit).max(2 * wanted);
        };
        let is_all = is_all && events.len() < limit;
        events.drain(..events.len().saturating_sub(limit));
        events.retain(|event| caller.reaches(event.account, event.owner));
        let mark = self.scan_each(caller, horizon, vec![pruning::mark_scan()]).await?.concat();
        Ok((events, is_all && pruning::mark(mark)? == Cursor::default()))
    }

    /// A hold that names a followed account, whether or not it is open.
    pub async fn hold(&self, id: HoldId) -> Result<Option<Hold>, Error> {
        if let found @ Some(_) = self.recent.read().as_ref().and_then(|recent| recent.hold(id)) {
            return Ok(found);
        }
        Ok(self.store.get(Table::Holds.at(id.0)).await?.map(|bytes| codec::decode(&bytes)).transpose()?)
    }

    /// The events that placed up to `limit` of the caller's open holds, by hold and account. There are fewer only if no more follow.
    pub async fn open_holds(
        &self,
        caller: &Caller,
        after: Option<(HoldId, AccountId)>,
        limit: usize,
    ) -> Result<Vec<Event>, Error> {
        let (horizon, wanted) = (self.await_store(caller).await?, limit.max(MIN_SCAN));
        let (mut open, mut after) = (Vec::new(), after.map(|(id, account)| OpenHold::key(id, account)));
        loop {
            let range = under(Table::OpenHolds.key(&[]), after.take());
            let rows = self.scan(caller, horizon, Direction::Up, range, wanted).await?;
            // The store may have gone on meanwhile.
            self.stored_horizon(caller).await?;
            // A hold may have ended in a gap.
            let gaps = self.gaps(caller).await?;
            for row in &rows {
                let event: Event = codec::decode(row)?;
                after = event.movement.hold.map(|id| OpenHold::key(id, event.account));
                if caller.reaches(event.account, event.owner)
                    && gaps.is_whole_from(event.owner, event.position)
                {
                    open.push(event);
                }
            }
            if rows.len() < wanted || open.len() >= limit {
                open.truncate(limit);
                return Ok(open);
            }
        }
    }

    /// All the caller's open holds, oldest first. One that is placed or ended meanwhile may be among them or not.
    pub async fn all_open_holds(&self, caller: &Caller) -> Result<Vec<OpenHold>, Error> {
        let mut all = Vec::<OpenHold>::new();
        loop {
            let page = self.open_holds(caller, all.last().map(|it| (it.id, it.account)), HOLDS_PAGE).await?;
            all.extend(page.iter().filter_map(OpenHold::placed_by));
            if page.len() < HOLDS_PAGE {
                all.sort_unstable_by_key(|hold| hold.cursor);
                return Ok(all);
            }
        }
    }
}

fn rows_in(places: Range<Cursor>) -> Range<Key> {
    Table::Events.at(places.start.0)..Table::Events.at(places.end.0)
}

/// The rows of a reference's own between two places. A row may begin with the place before its own.
fn own_rows(reference: Reference, after: Cursor, before: Cursor) -> Range<Key> {
    let [start, end] = [after, before].map(|it| references::key_of(reference, Cursor(it.0 + 1)));
    start..end
}

fn values_of(rows: Vec<(Key, Value)>) -> Vec<Value> {
    rows.into_iter().map(|(_, value)| value).collect()
}

/// Fails unless the rows of so many feeds show that each has reached the horizon.
fn demand_abreast(ends: &[(Key, Value)], feeds: usize, horizon: Cursor) -> Result<(), Error> {
    let mut abreast = 0;
    for (_, end) in ends {
        abreast += usize::from(Cursor::before(codec::decode(end)?) >= horizon);
    }
    if abreast < feeds && horizon > Cursor::before(Position(0)) { Err(gone_back()) } else { Ok(()) }
}

/// Repeats a read for a few seconds while the store lacks events that the stream has had.
///
/// That needs no restore. Any failure of the store ends the [memory](Recent), whose latest events were given out and not yet stored.
async fn once_refilled<T, F: Future<Output = Result<T, Error>>>(read: impl Fn() -> F) -> Result<T, Error> {
    let give_up = Instant::now() + REFILL_PATIENCE;
    loop {
        match read().await {
            Err(Error::Unavailable(why)) if why == GONE_BACK && Instant::now() < give_up => {
                tokio::time::sleep(REFILL_POLL).await;
            }
            result => return result,
        }
    }
}

pub fn gone_back() -> Error {
    Error::Unavailable(GONE_BACK.into())
}
