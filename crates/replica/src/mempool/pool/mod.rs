//! The verified requests that a node holds for its clients, and the order in which they go to the leader.
//!
//! Under overload the queue must stay here, where it is checked once and its clients can be held back. Sent on whole,
//! it would be sent again to every new leader, and the network would do little else.
//!
//! The queue is fair by credential, then by connection, then by sender. As in FQ-CoDel (RFC 8290), a connection that
//! holds little does not queue at all. The pool refuses nothing, because every request in it holds its caller's credit.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap, VecDeque};
use std::time::Duration;

use epochal_flow::{FairLevel, Queue};
use epochal_protocol::{Entry, Request, RequestId, Sender, Time, Verified};
use foldhash::fast::FixedState;
use indexmap::IndexMap;

use super::overdue;
use super::window::Placed;
use crate::call::ByConnection;
use crate::{CallId, ConnectionId};

/// A request that has been in no block for this long was lost on the way, or skipped.
pub(super) const OVERDUE: Duration = Duration::from_millis(750);
/// After twice that, it may be listed with every validator.
const LONG_OVERDUE: Duration = OVERDUE.saturating_mul(2);
/// A table this small is not worth shrinking once a backlog has cleared.
const MIN_CAPACITY: usize = 128;

/// Amounts are in units of credit.
#[derive(Debug, Default)]
pub(super) struct Pool {
    /// Hashed, because every entry of every block is looked up here twice.
    held: IndexMap<RequestId, Held, FixedState>,
    /// What each connection holds. None holds nothing.
    shares: BTreeMap<ConnectionId, usize>,
    /// Either queue may also name requests that have since left that stage. Those are skipped.
    light: VecDeque<RequestId>,
    queue: ByConnection<FairLevel<Sender, BinaryHeap<Reverse<RequestId>>>>,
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
    request: Verified<Request>,
    /// The connection that brought it first.
    connection: ConnectionId,
    waiters: Vec<CallId>,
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

pub(super) fn units(request: &Request) -> usize {
    request.credit_units() as usize
}

impl Pool {
    /// The seed must be secret, so that no client can choose sequences that collide.
    pub fn new(seed: u64) -> Self {
        Self { held: IndexMap::with_hasher(FixedState::with_seed(seed)), ..Self::default() }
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

    /// Whether these very bytes are held. They then need no second signature check.
    pub fn holds(&self, request: &Request) -> bool {
        self.held.get(&request.id()).is_some_and(|held| *held.request == *request)
    }

    /// Has one more call wait on a request that is held. It also gets a place in that connection's queue, or whoever
    /// sent it first could keep it waiting behind a flood.
    pub fn join(&mut self, id: RequestId, call_id: CallId, connection: ConnectionId) {
        let held = self.held.get_mut(&id).expect("it is held");
        held.waiters.push(call_id);
        if held.stage == Stage::Queued && held.connection != connection {
            self.enqueue(id, connection);
        }
    }

    /// Holds a request. If another with its id is held, the call waits on that: only one can get an entry. But if the
    /// keys differ, the ledger has changed the sender's key since the other came, so this one takes its place and its calls.
    pub fn insert(&mut self, request: Verified<Request>, call_id: CallId, connection: ConnectionId) {
        let id = request.id();
        let mut waiters = match self.held.get(&id) {
            Some(held) if held.request.key() == request.key() => return self.join(id, call_id, connection),
            Some(_) => self.remove(id),
            None => Vec::new(),
        };
        waiters.push(call_id);
        self.queued += units(&request);
        *self.shares.entry(connection).or_default() += units(&request);
        self.held.insert(id, Held { request, connection, waiters, stage: Stage::Queued, first_sent: None });
        self.enqueue(id, connection);
    }

    /// A connection is light if it holds at most half of the mean.
    fn enqueue(&mut self, id: RequestId, connection: ConnectionId) {
        let share = self.shares.get(&connection);
        if share.is_some_and(|share| 2 * share * self.shares.len() <= self.unplaced() + self.placed) {
            self.light.push_back(id);
        } else {
            self.queue.push(connection.path((id.sender, ())), id);
        }
    }

    /// Lets a request go, and says who was waiting for it.
    pub fn remove(&mut self, id: RequestId) -> Vec<CallId> {
        let Some(held) = self.held.swap_remove(&id) else { return Vec::new() };
        self.listed.retain(|listed| *listed != id);
        self.recount(held.unplaced_since(), None);
        if self.held.capacity() > 8 * self.held.len().max(MIN_CAPACITY) {
            self.held.shrink_to(2 * self.held.len());
        }
        let units = units(&held.request);
        *self.amount_at(held.stage) -= units;
        let share = self.shares.get_mut(&held.connection).expect("it holds this request");
        *share -= units;
        if *share == 0 {
            self.shares.remove(&held.connection);
        }
        held.waiters
    }

    /// These entries are in a block that has been executed.
    pub fn on_executed(&mut self, entries: &[Entry]) -> Placed {
        let mut block = Placed::default();
        for (request, _) in entries.iter().filter_map(Entry::request) {
            block.total += units(request);
            if self.set_stage(request.id(), Stage::Placed).is_some() {
                block.own += units(request);
            }
        }
        block
    }

    /// Has a request sent again, if it is held.
    pub fn requeue(&mut self, id: RequestId) {
        if self.set_stage(id, Stage::Queued).is_some_and(|before| before != Stage::Queued) {
            self.enqueue(id, self.held[&id].connection);
        }
    }

    /// The leader that had some of them will make no more blocks.
    pub fn requeue_sent(&mut self) {
        let sent = self.held.iter().filter(|(_, held)| matches!(held.stage, Stage::Sent(_)));
        let mut sent = Vec::from_iter(sent.map(|(id, _)| *id));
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
            let queued = |id: &RequestId| self.held.get(id).filter(|held| held.stage == Stage::Queued);
            let (id, _) = self.queue.pop(|id| queued(id).map_or(0, |held| units(&held.request)))?;
            if let Some(request) = self.send(id, now) {
                return Some(request);
            }
        }
        None
    }

    fn send(&mut self, id: RequestId, now: Time) -> Option<Request> {
        let held = self.held.get_mut(&id).filter(|held| held.stage == Stage::Queued)?;
        held.stage = Stage::Sent(now);
        if held.first_sent.is_none() {
            held.first_sent = Some(now);
            *self.unplaced_since.entry(now).or_default() += 1;
        }
        self.queued -= units(&held.request);
        self.sent += units(&held.request);
        Some(Request::clone(&held.request))
    }

    /// Returns the requests that should be in a block by now, and queues again those that the present leader has had for
    /// that long. With `all`, both apply to every request that is in no block.
    pub fn review(&mut self, now: Time, all: bool) -> Vec<Request> {
        let is_old = |sent: Time| now - sent >= OVERDUE;
        let is_overdue =
            |held: &&Held| held.stage != Stage::Placed && (all || held.first_sent.is_some_and(is_old));
        let mut overdue =
            Vec::from_iter(self.held.values().filter(is_overdue).map(|held| Request::clone(&held.request)));
        overdue.sort_unstable_by_key(Request::id);
        for id in overdue.iter().map(Request::id) {
            if matches!(self.held[&id].stage, Stage::Sent(at) if all || is_old(at)) {
                self.requeue(id);
            }
        }
        overdue
    }

    /// The requests that every validator should keep. One stays on the list until it is let go, or it would lose its place
    /// with them.
    pub fn listed(&self) -> Vec<Request> {
        self.listed.iter().map(|id| Request::clone(&self.held[id].request)).collect()
    }

    /// Fills the list up from those requests that are long overdue. Each place goes to the credential that has the fewest,
    /// and among those to the oldest request, so none waits for ever.
    pub fn fill_list(&mut self, now: Time) {
        let mut waiting = BTreeMap::<_, BinaryHeap<_>>::new();
        for (id, held) in self.held.iter().filter(|(_, held)| held.stage != Stage::Placed) {
            if let Some(sent) = held.first_sent.filter(|&sent| now - sent >= LONG_OVERDUE)
                && !self.listed.contains(id)
            {
                waiting.entry(held.connection.credential).or_default().push(Reverse((sent, *id)));
            }
        }
        loop {
            let places = |credential| {
                self.listed.iter().filter(|id| self.held[*id].connection.credential == credential).count()
            };
            let turns = waiting.iter().filter_map(|(&credential, requests)| {
                Some((places(credential), requests.peek()?.0, credential))
            });
            let Some((_, (_, id), credential)) = turns.min() else { return };
            if !overdue::has_room(&self.listed(), &self.held[&id].request) {
                return;
            }
            self.listed.push(id);
            waiting.entry(credential).or_default().pop();
        }
    }

    /// Returns the stage that the request was at, if it is held.
    fn set_stage(&mut self, id: RequestId, stage: Stage) -> Option<Stage> {
        let held = self.held.get_mut(&id)?;
        let waited = held.unplaced_since();
        let (before, units) = (std::mem::replace(&mut held.stage, stage), units(&held.request));
        let waits = held.unplaced_since();
        self.recount(waited, waits);
        *self.amount_at(before) -= units;
        *self.amount_at(stage) += units;
        Some(before)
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
