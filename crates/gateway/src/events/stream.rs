//! Reads the stream, and its indexes by reference and by hold.
//!
//! Each client's feed is copied up to a position of its own, and one that is newly followed begins far behind the others. A caller's
//! *horizon* is where the first of its feeds ends. No page goes beyond that, so no cursor passes an event that has yet to be copied.
//!
//! The [latest events](Recent) are read from memory, and all before them from the store.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use epochal_protocol::{AccountId, ClientId, Hold, HoldId, Position, Reference, codec};
use futures_util::{StreamExt, TryStreamExt, stream};
use parking_lot::RwLock;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, timeout};

use crate::caller::Caller;
use crate::error::Error;
use crate::events::cursor::Cursor;
use crate::events::event::{Event, Events, OpenHold};
use crate::events::gaps::{self, Gaps};
use crate::events::recent::Recent;
use crate::events::{numbers, pruning};
use crate::ledger::{Ledger, TIMEOUT, too_few_answers};
use crate::store::keys::{Direction, Key, Table, Value, count, under};
use crate::store::transactions::Store;

/// The fewest rows that are read at once, since most may be other callers'.
const MIN_SCAN: usize = 256;
/// How many pruned events are read from the ledger at once.
const READS_AT_ONCE: usize = 32;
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
        Self { store, ledger, reached, owners, recent, written, flush, grown, asked, progress, hurry }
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

    /// The place up to which the stream has all the caller's events. It fails while that is less than it has had.
    pub async fn horizon(&self, caller: &Caller) -> Result<Cursor, Error> {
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
        self.stored_horizon(caller).await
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

    /// Waits until the stream has every event that another gateway has stored by now.
    pub async fn draw_level_with_store(&self, caller: &Caller) -> Result<(), Error> {
        if self.store.is_shared() && self.stored_horizon(caller).await? > self.horizon(caller).await? {
            self.catch_up_for(caller).await?;
        }
        Ok(())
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

    /// Up to `limit` of the caller's events, of all or of those with one reference. It has fewer only if it has reached the horizon.
    pub async fn page(
        &self,
        caller: &Caller,
        reference: Option<Reference>,
        after: Cursor,
        limit: usize,
    ) -> Result<Events, Error> {
        let (mut page, wanted) = (Events { events: Vec::new(), next: after }, limit.max(MIN_SCAN));
        if after.is_number() && self.progress.borrow().as_of.is_none() {
            // Where the numbered events end depends on who owns the caller's accounts.
            self.catch_up_for(caller).await?;
        }
        let horizon = self.horizon(caller).await?;
        while page.next < horizon {
            let is_numbered = page.next.is_number();
            let events = match is_numbered {
                true => Box::pin(self.numbered_after(page.next, wanted)).await?,
                false => self.between(caller, reference, page.next, horizon, wanted).await?,
            };
            let is_last = events.len() < wanted;
            for event in events {
                page.next = event.cursor;
                if caller.reaches(event.account, event.owner)
                    && (reference.is_none() || reference == event.movement.reference)
                {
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
        let page = self.page(caller, None, after, limit).await?;
        // Memory has no gap, and its start only moves on.
        if self.recent.read().as_ref().is_some_and(|recent| recent.start() <= after) {
            return Ok(page);
        }
        let Some(end) = self.gaps(caller).await?.after(after).min() else { return Ok(page) };
        // Only a page that is read after this shows that nothing is left before the gap.
        let is_reached = self.horizon(caller).await? >= end;
        let Events { mut events, .. } = self.page(caller, None, after, limit).await?;
        let end = self.gaps(caller).await?.after(after).fold(end, Cursor::min);
        events.retain(|event| event.cursor < end);
        match events.last() {
            None if is_reached => Err(gaps::notice(end, self.ledger.client().network().id())),
            last => Ok(Events { next: last.map_or(after, |event| event.cursor), events }),
        }
    }

    pub async fn gaps(&self, caller: &Caller) -> Result<Gaps, Error> {
        Gaps::read(&self.store, &self.feeds_of(caller).0).await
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
        let owners = if self.store.is_shared() { self.feeds_of(caller).0 } else { BTreeSet::new() };
        let feeds = owners.iter().map(|owner| Table::Feeds.at(owner.0.into())).collect();
        let (mut values, mut abreast) = (Vec::new(), 0);
        for (key, value) in self.store.scan_beside(end, range, limit, feeds).await? {
            match key[0] == Table::Feeds as u8 {
                true => abreast += usize::from(Cursor::before(codec::decode(&value)?) >= horizon),
                false => values.push(value),
            }
        }
        if abreast < owners.len() && horizon > Cursor::before(Position(0)) {
            Err(gone_back())
        } else {
            Ok(values)
        }
    }

    /// The first `limit` events between two places, of all or of those with one reference. Some may be other callers'.
    async fn between(
        &self,
        caller: &Caller,
        reference: Option<Reference>,
        mut after: Cursor,
        before: Cursor,
        limit: usize,
    ) -> Result<Vec<Event>, Error> {
        let mut events = Vec::new();
        loop {
            let start = match self.recent.read().as_ref().filter(|it| before <= Cursor::before(it.end())) {
                Some(recent) => match recent.between(reference, (after, before), limit - events.len()) {
                    Some(rest) if events.is_empty() => return Ok(rest),
                    Some(rest) => return Ok(events.into_iter().chain(rest).collect()),
                    None => Some(recent.start()),
                },
                None => None,
            };
            // The horizon may have been that of a memory which has since been given up.
            if start.is_none() && Box::pin(self.stored_horizon(caller)).await? < before {
                return Err(Error::Unavailable("the latest events are being copied again".into()));
            }
            let end = start.map_or(before, |start| start.min(before));
            events.extend(
                Box::pin(self.stored_between(caller, reference, after, end, limit - events.len())).await?,
            );
            if let Some(reference) = reference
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

    async fn stored_between(
        &self,
        caller: &Caller,
        reference: Option<Reference>,
        mut after: Cursor,
        before: Cursor,
        limit: usize,
    ) -> Result<Vec<Event>, Error> {
        let prefix = reference.map_or_else(|| Table::Events.key(&[]), |it| Table::References.key(&[&it.0]));
        let mut pruned = Vec::new();
        loop {
            let [start, end] =
                [after.0 + 1, before.0].map(|place| [&prefix[..], &place.to_be_bytes()].concat());
            let left = limit - pruned.len();
            let rows = self.scan(caller, before, Direction::Up, start..end, left).await?;
            if reference.is_some() {
                return self
                    .at(rows.iter().map(|cursor| codec::decode(cursor)).collect::<Result<_, _>>()?)
                    .await;
            }
            let mark = pruning::mark(&self.store).await?;
            if after >= mark {
                let kept = rows.iter().map(|event| Ok(codec::decode(event)?));
                return pruned.into_iter().map(Ok).chain(kept).collect();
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

    /// The events at these places, which the store has had.
    pub async fn at(&self, cursors: Vec<Cursor>) -> Result<Vec<Event>, Error> {
        if cursors.is_empty() {
            return Ok(Vec::new());
        }
        let rows = self.store.get_many(cursors.iter().map(|it| Table::Events.at(it.0)).collect()).await?;
        let read = |(cursor, row): (Cursor, Option<Value>)| async move {
            match row {
                Some(row) => Ok(codec::decode(&row)?),
                None => Box::pin(pruning::event_at(&self.ledger, cursor)).await,
            }
        };
        stream::iter(cursors.into_iter().zip(rows)).map(read).buffered(READS_AT_ONCE).try_collect().await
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
        let range = Table::Events.at(0)..Table::Events.at(horizon.0);
        let rows = self.scan(caller, horizon, Direction::Down, range, limit).await?;
        let mut events: Vec<Event> =
            rows.iter().rev().map(|event| codec::decode(event)).collect::<Result<_, _>>()?;
        events.retain(|event| caller.reaches(event.account, event.owner));
        Ok((events, rows.len() < limit && pruning::mark(&self.store).await? == Cursor::default()))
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

pub fn gone_back() -> Error {
    Error::Unavailable("the store has lost events that it had confirmed".into())
}
