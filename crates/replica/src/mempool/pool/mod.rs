//! The verified requests that a node holds for its clients, and the order in which they go to the leader.
//!
//! Under overload the queue must stay here, where it is checked once and its clients can be held back. Sent on whole,
//! it would be sent again to every new leader, and the network would do little else.
//!
//! The queue is fair by credential, then by connection, then by sender. As in FQ-CoDel (RFC 8290), a connection that
//! holds little does not queue at all. The pool refuses nothing, because every request in it holds its caller's credit.

mod table;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap, HashMap, VecDeque};
use std::time::Duration;

use epochal_flow::{Bypass, FairLevel};
use epochal_protocol::{Entry, Request, RequestId, Sender, Time, Verified};
use foldhash::fast::FixedState;

use self::table::Table;
pub(super) use self::table::WARMED;
use super::overdue;
use super::window::Placed;
use crate::call::ByConnection;
use crate::{CallId, ConnectionId};

/// A request that has been in no block for this long was lost on the way, or skipped.
pub(super) const OVERDUE: Duration = Duration::from_millis(750);
/// After twice that, it may be listed with every validator.
const LONG_OVERDUE: Duration = OVERDUE.saturating_mul(2);

/// One sender's queued requests, lowest first, each with its units.
type OfSender = BinaryHeap<Reverse<(RequestId, u32)>>;

/// Amounts are in units of credit.
#[derive(Debug, Default)]
pub(super) struct Pool {
    /// Their signatures have been verified. Every entry of every block is looked up here twice.
    held: Table<Held>,
    /// The calls that wait on a request beside the one that brought it.
    joined: BTreeMap<RequestId, Vec<CallId>>,
    /// What each connection holds. None holds nothing.
    shares: HashMap<ConnectionId, usize, FixedState>,
    /// Either queue may also name requests that have since left that stage. Those are skipped.
    light: VecDeque<RequestId>,
    queue: Bypass<ByConnection<FairLevel<Sender, OfSender>>>,
    /// Those whose turns have come, and for which the window has room.
    due: VecDeque<RequestId>,
    /// What is at each stage.
    queued: usize,
    sent: usize,
    placed: usize,
    /// Those that every validator is asked to keep.
    listed: Vec<RequestId>,
    /// How many requests that are in no block first went to a leader at each time.
    unplaced_since: BTreeMap<Time, usize>,
}

#[derive(Debug)]
struct Held {
    /// The call that brought it first, and its connection.
    call_id: CallId,
    connection: ConnectionId,
    units: usize,
    stage: Stage,
    /// When it first went to any leader. Terms are shorter than [`OVERDUE`], so a change of leader must not restart this.
    first_sent: Option<Time>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Stage {
    Queued,
    Sent(Time),
    /// It has an entry in a block that is executed but not committed.
    Placed,
}

impl Held {
    /// Since when it has waited for a leader to place it.
    fn unplaced_since(&self) -> Option<Time> {
        self.first_sent.filter(|_| self.stage != Stage::Placed)
    }
}

fn units(request: &Request) -> usize {
    request.credit_units() as usize
}

impl Pool {
    /// The seed must be secret, so that no client can choose sequences that collide.
    pub fn new(seed: u64) -> Self {
        Self { held: Table::new(seed), ..Self::default() }
    }

    pub fn len(&self) -> usize {
        self.held.len()
    }

    /// What is in no block.
    pub fn unplaced(&self) -> usize {
        self.queued + self.sent
    }

    /// When the oldest request that is in no block first went to a leader.
    pub fn with_leader(&self) -> Option<Time> {
        self.unplaced_since.first_key_value().map(|(since, _)| *since)
    }

    /// A request has waited since one time, and now since another.
    fn recount(&mut self, before: Option<Time>, after: Option<Time>) {
        if let Some(since) = after {
            *self.unplaced_since.entry(since).or_default() += 1;
        }
        if let Some(since) = before {
            let count = self.unplaced_since.get_mut(&since).expect("it was counted");
            *count -= 1;
            if *count == 0 {
                self.unplaced_since.remove(&since);
            }
        }
    }

    /// Whether anything waits to go to the leader.
    pub fn has_queued(&self) -> bool {
        self.queued > 0
    }

    /// What is in blocks that are not yet committed.
    pub fn uncommitted(&self) -> usize {
        self.placed
    }

    pub fn has(&self, id: RequestId) -> bool {
        self.held.get(id).is_some()
    }

    /// Whether these very bytes are held. They then need no second signature check.
    pub fn holds(&self, request: &Request) -> bool {
        self.held.get(request.id()).is_some_and(|(held, _)| held == request)
    }

    /// Has one more call wait on a request that is held. It also gets a place in that connection's queue, or whoever
    /// sent it first could keep it waiting behind a flood.
    pub fn join(&mut self, id: RequestId, call_id: CallId, connection: ConnectionId) {
        self.joined.entry(id).or_default().push(call_id);
        let held = self.record(id);
        if held.stage == Stage::Queued && held.connection != connection {
            self.enqueue(id, connection);
        }
    }

    /// Holds a request. If another with its id is held, the call waits on that: only one can get an entry. But if the
    /// keys differ, the ledger has changed the sender's key since the other came, so this one takes its place and its calls.
    pub fn insert(&mut self, request: Verified<Request>, call_id: CallId, connection: ConnectionId) {
        let (id, units) = (request.id(), units(&request));
        if let Some((held, _)) = self.held.get(id) {
            if held.key() == request.key() {
                return self.join(id, call_id, connection);
            }
            let earlier = self.remove(id).collect();
            self.joined.insert(id, earlier);
        }
        let held = Held { call_id, connection, units, stage: Stage::Queued, first_sent: None };
        self.held.insert(request.into_inner(), held);
        self.queued += units;
        let share = *self.shares.entry(connection).and_modify(|share| *share += units).or_insert(units);
        if self.is_light(share) {
            self.light.push_back(id);
        } else {
            self.queue.push(connection.path((id.sender, ())), (id, units as u32));
        }
    }

    /// A connection is light if it holds at most half of the mean.
    fn is_light(&self, share: usize) -> bool {
        2 * share * self.shares.len() <= self.unplaced() + self.placed
    }

    /// Queues a request that is older than others of its sender, and so should go before them.
    fn enqueue(&mut self, id: RequestId, connection: ConnectionId) {
        if self.shares.get(&connection).is_some_and(|&share| self.is_light(share)) {
            self.light.push_back(id);
        } else {
            self.queue.push_in_order(connection.path((id.sender, ())), (id, self.record(id).units as u32));
        }
    }

    /// Lets a request go, and says who was waiting for it.
    pub fn remove(&mut self, id: RequestId) -> impl Iterator<Item = CallId> + use<> {
        let Some(held) = self.held.remove(id) else { return None.into_iter().chain(Vec::new()) };
        self.listed.retain(|listed| *listed != id);
        self.recount(held.unplaced_since(), None);
        *self.amount_at(held.stage) -= held.units;
        let share = self.shares.get_mut(&held.connection).expect("it holds this request");
        *share -= held.units;
        if *share == 0 {
            self.shares.remove(&held.connection);
        }
        Some(held.call_id).into_iter().chain(self.joined.remove(&id).unwrap_or_default())
    }

    /// Frees the memory that requests which have stayed long would keep beyond their credit. It must be called now and then.
    pub fn sweep(&mut self) {
        self.held.sweep();
    }

    /// Makes the next look at up to [`WARMED`] requests cheaper.
    pub fn warm<'a>(&self, requests: impl Iterator<Item = &'a Request>) {
        self.held.warm(requests.map(Request::id));
    }

    /// These entries are in a block that has been executed.
    pub fn on_executed(&mut self, entries: &[Entry]) -> Placed {
        let mut block = Placed::default();
        for entries in entries.chunks(WARMED) {
            let requests = entries.iter().filter_map(|entry| Some(entry.request()?.0));
            self.warm(requests.clone());
            for request in requests {
                block.total += units(request);
                if self.set_stage(request.id(), Stage::Placed).is_some() {
                    block.own += units(request);
                }
            }
        }
        block
    }

    /// Has a request sent again, if it is held.
    pub fn requeue(&mut self, id: RequestId) {
        if self.set_stage(id, Stage::Queued).is_some_and(|before| before != Stage::Queued) {
            self.enqueue(id, self.record(id).connection);
        }
    }

    /// The leader that had some of them will make no more blocks.
    pub fn requeue_sent(&mut self) {
        let sent = self.held.iter().filter(|(_, held)| matches!(held.stage, Stage::Sent(_)));
        let mut sent = Vec::from_iter(sent.map(|(request, _)| request.id()));
        sent.sort_unstable();
        for id in sent {
            self.requeue(id);
        }
    }

    /// The next request of a light connection for the leader. The window does not hold these back.
    pub fn send_light(&mut self, now: Time) -> Option<Request> {
        loop {
            let id = self.light.pop_front()?;
            if let Some(request) = self.send(id, now) {
                return Some(request);
            }
        }
    }

    /// The next of the others, while less than `window` is with the leader.
    pub fn send_next(&mut self, window: usize, now: Time) -> Option<Request> {
        while self.sent < window {
            if self.due.is_empty() {
                self.take_turns(window);
            }
            let id = self.due.pop_front()?;
            if let Some(request) = self.send(id, now) {
                return Some(request);
            }
        }
        None
    }

    /// Finds the next few that are due. A request that has left the queue's stage still takes its connection's turn, since it was served.
    fn take_turns(&mut self, window: usize) {
        let (takes_all, mut sent) = (self.unplaced() <= window, self.sent);
        while sent < window
            && self.due.len() < WARMED
            && let Some((id, units)) = self.queue.pop(takes_all, |&(_, units)| units as usize)
        {
            sent += units as usize;
            self.due.push_back(id);
        }
        self.held.warm(self.due.iter().copied());
    }

    fn send(&mut self, id: RequestId, now: Time) -> Option<Request> {
        let (request, held) = self.held.get_mut(id).filter(|(_, held)| held.stage == Stage::Queued)?;
        held.stage = Stage::Sent(now);
        if held.first_sent.is_none() {
            held.first_sent = Some(now);
            *self.unplaced_since.entry(now).or_default() += 1;
        }
        self.queued -= held.units;
        self.sent += held.units;
        Some(request.clone())
    }

    /// Returns the requests that should be in a block by now, and queues again those that the present leader has had for
    /// that long. With `all`, both apply to every request that is in no block.
    ///
    /// A leader that places so many units a second, as its `rate`, first gets the time that it needs for all that it was sent.
    pub fn review(&mut self, now: Time, all: bool, rate: Option<usize>) -> Vec<Request> {
        let is_old = |sent: Time| now - sent >= OVERDUE;
        let queueing =
            rate.map_or(Duration::ZERO, |rate| Duration::from_secs(self.sent as u64) / rate as u32);
        let is_overdue =
            |held: &Held| held.stage != Stage::Placed && (all || held.first_sent.is_some_and(is_old));
        let overdue = self.held.iter().filter(|(_, held)| is_overdue(held));
        let mut overdue = Vec::from_iter(overdue.map(|(request, _)| request.clone()));
        overdue.sort_unstable_by_key(Request::id);
        for id in overdue.iter().map(Request::id) {
            if matches!(self.record(id).stage, Stage::Sent(at) if all || is_old(at + queueing)) {
                self.requeue(id);
            }
        }
        overdue
    }

    /// Of the requests that are with the leader, and first left by `until`, the oldest that the ledger `lacks`.
    pub fn oldest_missing(&self, until: Time, mut lacks: impl FnMut(&Request) -> bool) -> Option<RequestId> {
        let sent = self.held.iter().filter(|(_, held)| matches!(held.stage, Stage::Sent(_)));
        let sent = sent.filter_map(|(request, held)| Some((held.first_sent?, request.id())));
        let mut sent = Vec::from_iter(sent.filter(|&(at, _)| at <= until));
        sent.sort_unstable();
        sent.into_iter().map(|(_, id)| id).find(|&id| lacks(self.request(id)))
    }

    /// The requests that every validator should keep. One stays on the list until it is let go, or it would lose its place
    /// with them.
    pub fn listed(&self) -> Vec<Request> {
        self.listed.iter().map(|id| self.request(*id).clone()).collect()
    }

    /// Fills the list up from those requests that are long overdue. Each place goes to the credential that has the fewest,
    /// and among those to the oldest request, so none waits for ever.
    pub fn fill_list(&mut self, now: Time) {
        let mut waiting = BTreeMap::<_, BinaryHeap<_>>::new();
        for (request, held) in self.held.iter().filter(|(_, held)| held.stage != Stage::Placed) {
            if let Some(sent) = held.first_sent.filter(|&sent| now - sent >= LONG_OVERDUE)
                && !self.listed.contains(&request.id())
            {
                waiting.entry(held.connection.credential).or_default().push(Reverse((sent, request.id())));
            }
        }
        loop {
            let places = |credential| {
                self.listed.iter().filter(|id| self.record(**id).connection.credential == credential).count()
            };
            let turns = waiting.iter().filter_map(|(&credential, requests)| {
                Some((places(credential), requests.peek()?.0, credential))
            });
            let Some((_, (_, id), credential)) = turns.min() else { return };
            if !overdue::has_room(&self.listed(), self.request(id)) {
                return;
            }
            self.listed.push(id);
            waiting.entry(credential).or_default().pop();
        }
    }

    /// Returns the stage that the request was at, if it is held.
    fn set_stage(&mut self, id: RequestId, stage: Stage) -> Option<Stage> {
        let (_, held) = self.held.get_mut(id)?;
        let waited = held.unplaced_since();
        let (before, units) = (std::mem::replace(&mut held.stage, stage), held.units);
        let waits = held.unplaced_since();
        self.recount(waited, waits);
        *self.amount_at(before) -= units;
        *self.amount_at(stage) += units;
        Some(before)
    }

    fn request(&self, id: RequestId) -> &Request {
        self.held.get(id).expect("it is held").0
    }

    fn record(&self, id: RequestId) -> &Held {
        self.held.get(id).expect("it is held").1
    }

    fn amount_at(&mut self, stage: Stage) -> &mut usize {
        match stage {
            Stage::Queued => &mut self.queued,
            Stage::Sent(_) => &mut self.sent,
            Stage::Placed => &mut self.placed,
        }
    }
}

#[cfg(test)]
mod tests;
