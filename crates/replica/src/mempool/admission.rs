//! The requests that this node has taken from its own clients: each has its signature checked, and is held until it has
//! an entry.
//!
//! Until its signature has been verified, a request is charged only to the connection that brought it, and never to the
//! sender that it names. Every call that is taken in is given back exactly once, by whichever method ends its wait. The
//! shell bounds their number, by the credit that is announced here.

use std::collections::{BTreeMap, VecDeque};
use std::hint::black_box;
use std::ops::RangeInclusive;
use std::time::Duration;

use epochal_flow::Bypass;
use epochal_protocol::{Entry, Position, Request, RequestId, Time, Verified};

use super::forward::Forward;
use super::pool::{OVERDUE, Pool, WARMED};
use super::window::{Placed, Window};
use crate::bottleneck::Limit;
use crate::call::ByConnection;
use crate::job::{Checker, Work};
use crate::limits::fraction;
use crate::outbox::Outbox;
use crate::{Action, CallId, ConnectionId, Credit, Submissions, limits, trace};

/// The time between two searches for requests that are overdue.
const REVIEW_PERIOD: Duration = fraction(OVERDUE, 1, 3);
/// Jobs of signature checks at once. With a second, the workers do not idle while the first one's result is handled. There are
/// more only while this node's requests get into blocks fast enough to need them, so a flood that is refused gets no more.
const JOBS: RangeInclusive<usize> = 2..=16;
/// There may be one for so many that were placed within the window's horizon. One job after another checks three times that on a
/// slow processor, so the number can always grow. And all of them together are a sixth of a horizon's work.
const PLACED_PER_JOB: usize = 6 * limits::CHECK_BATCH;

/// The oldest of this node's requests that a replay has not come upon.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Missing {
    pub id: RequestId,
    /// It is in no block that was known to be committed by this time.
    pub until: Time,
}

/// The local mempool.
#[derive(Debug, Default)]
pub(crate) struct Mempool {
    unchecked: Bypass<ByConnection<VecDeque<Unchecked>>>,
    unchecked_units: usize,
    /// Whose requests are in each job that is running, and how many units they take.
    checking: BTreeMap<u64, (Vec<Waiting>, usize)>,
    jobs_begun: u64,
    next_check: Time,
    pool: Pool,
    window: Window,
    announced: Credit,
    /// Whether the window kept anything back when requests were last forwarded.
    is_window_full: bool,
    next_review: Time,
    /// What the last search during a replay found, and when the next is due.
    missing: Option<Missing>,
    next_search: Time,
    reviews_all: bool,
}

/// Requests that have yet to have their signatures checked.
#[derive(Debug)]
struct Unchecked {
    batch: Submissions,
    units: usize,
    judged_at: Position,
}

/// A call whose request is having its signature checked.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Waiting {
    pub call_id: CallId,
    pub connection: ConnectionId,
    /// Where the ledger stood when it was found that the request could get an entry.
    pub judged_at: Position,
}

impl Mempool {
    /// An empty mempool, whose tables are hashed with this secret seed.
    pub fn new(seed: u64) -> Self {
        Self { pool: Pool::new(seed), ..Self::default() }
    }

    /// The verified requests that are held.
    pub fn len(&self) -> usize {
        self.pool.len()
    }

    /// Whether no request is held or being checked.
    pub fn is_empty(&self) -> bool {
        self.len() == 0 && self.unchecked_units == 0 && self.checking.is_empty()
    }

    /// How many units a second get into blocks, if they are queueing for that.
    pub fn rate_of_queue(&self, now: Time) -> Option<usize> {
        self.window.rate_of_queue(now, self.unplaced())
    }

    /// What is holding requests back. Clients never use quite all of their credit, since some is on its way to them.
    pub fn limits(&self) -> [Option<Limit>; 3] {
        [
            (4 * (self.unplaced() + self.pool.uncommitted()) > 3 * self.announced.units)
                .then_some(Limit::Credit),
            (self.unchecked_units >= limits::CHECK_BATCH).then_some(Limit::Admission),
            (self.is_window_full && self.pool.has_queued()).then_some(Limit::ForwardWindow),
        ]
    }

    /// The units that have been taken in and are in no block.
    fn unplaced(&self) -> usize {
        let checking: usize = self.checking.values().map(|(_, units)| units).sum();
        self.unchecked_units + checking + self.pool.unplaced()
    }

    /// Takes those of the requests that the ledger, as of `judged_at`, finds `eligible`, and gives the others to `otherwise`. A
    /// resend costs no second signature check. Returns how many it took.
    pub fn submit(
        &mut self,
        mut batch: Submissions,
        judged_at: Position,
        mut eligible: impl FnMut(&Request) -> bool,
        mut otherwise: impl FnMut(CallId, &Request),
    ) -> usize {
        trace::requests("admitted", None, batch.calls.iter().map(|(_, request)| request));
        let (given, connection, mut joined) = (batch.calls.len(), batch.connection, 0);
        for calls in batch.calls.chunks(WARMED) {
            self.pool.warm(calls.iter().map(|(_, request)| request));
            // The API's thread wrote these bytes, so they are not in this one's cache either.
            calls.iter().for_each(|(_, request)| _ = black_box(request.key().0[0]));
        }
        batch.calls.retain(|(call_id, request)| {
            if !eligible(request) {
                otherwise(*call_id, request);
            } else if self.pool.holds(request) {
                self.pool.join(request.id(), *call_id, connection);
                joined += 1;
            } else {
                return true;
            }
            false
        });
        // What is left must not keep the buffer of the whole batch, for which it has no credit.
        if batch.calls.len() < given {
            batch.calls = batch.calls.iter().map(|(call_id, request)| (*call_id, request.copy())).collect();
        }
        let (left, units) = (batch.calls.len(), batch.units());
        if left > 0 {
            self.unchecked_units += units;
            self.unchecked.push(connection.path(()), Unchecked { batch, units, judged_at });
        }
        joined + left
    }

    /// Has batches of signatures checked. Gathering for a fraction of the time between blocks makes the checks cheaper,
    /// and the messages to the leader fewer.
    pub fn check_signatures(&mut self, now: Time, pace: Duration, out: &mut Outbox) {
        let most_jobs = (self.window.placed_here() / PLACED_PER_JOB).clamp(*JOBS.start(), *JOBS.end());
        while self.unchecked_units > 0 && self.checking.len() < most_jobs {
            let is_full = self.unchecked_units >= limits::CHECK_BATCH;
            if !(is_full || (self.checking.is_empty() && out.poll(self.next_check))) {
                return;
            }
            let expected = self.unchecked_units.min(2 * limits::CHECK_BATCH);
            let (mut calls, mut requests) = (Vec::with_capacity(expected), Vec::with_capacity(expected));
            let (takes_all, mut taken) = (self.unchecked_units <= limits::CHECK_BATCH, 0);
            while taken < limits::CHECK_BATCH
                && let Some(Unchecked { batch, units, judged_at }) =
                    self.unchecked.pop(takes_all, |it| it.units)
            {
                for (call_id, request) in batch.calls {
                    calls.push(Waiting { call_id, connection: batch.connection, judged_at });
                    requests.push(request);
                }
                taken += units;
            }
            assert!(taken > 0, "the count of unchecked units follows the queue");
            self.unchecked_units -= taken;
            self.next_check = now + pace / 3;
            self.jobs_begun += 1;
            self.checking.insert(self.jobs_begun, (calls, taken));
            out.work(Work::Requests(Checker::Mempool { job: self.jobs_begun }, requests));
        }
    }

    /// The calls whose requests a job has checked, in its order. Each must be [held](Self::hold) or answered.
    pub fn take_checked(&mut self, job: u64) -> Vec<Waiting> {
        self.checking.remove(&job).expect("a job ends once").0
    }

    /// Holds a request until it has an entry.
    pub fn hold(&mut self, call: Waiting, request: Verified<Request>) {
        self.pool.insert(request, call.call_id, call.connection);
    }

    /// These entries are in a block that has been executed.
    pub fn on_executed(&mut self, now: Time, entries: &[Entry], qc_latency: Duration) -> Placed {
        let block = self.pool.on_executed(entries);
        self.window.on_block(now, block, self.unplaced(), qc_latency);
        block
    }

    /// When the oldest request that is in no block first went to a leader.
    pub fn with_leader(&self) -> Option<Time> {
        self.pool.with_leader()
    }

    /// The block that held these entries was abandoned.
    pub fn on_rolled_back(&mut self, entries: &[Entry]) {
        for (request, _) in entries.iter().filter_map(Entry::request) {
            self.pool.requeue(request.id());
        }
    }

    /// Entries were committed without receipts, so the next review must look at every request.
    pub fn on_replayed(&mut self) {
        (self.reviews_all, self.next_review) = (true, Time(0));
    }

    /// Lets a request go, and returns the calls that waited on it.
    pub fn remove(&mut self, id: RequestId) -> impl Iterator<Item = CallId> + use<> {
        self.pool.remove(id)
    }

    /// Lets go of the requests that have these entries, and gives each call that waited on one to `answer`.
    pub fn on_committed(&mut self, entries: &[Entry], mut answer: impl FnMut(CallId, &Entry)) {
        for entries in entries.chunks(WARMED) {
            let requests = entries.iter().filter_map(|entry| Some((entry.request()?.0, entry)));
            self.pool.warm(requests.clone().map(|(request, _)| request));
            for (request, entry) in requests {
                self.pool.remove(request.id()).for_each(|call_id| answer(call_id, entry));
            }
        }
    }

    /// Whether any request with this id is held.
    pub fn has(&self, id: RequestId) -> bool {
        self.pool.has(id)
    }

    /// Has everything sent again that went to a leader which will make no more blocks.
    pub fn requeue_forwarded(&mut self) {
        self.pool.requeue_sent();
    }

    /// Now and then, finds the requests that should be in a block by now, and has those that seem lost sent again. They can
    /// be judged only if the ledger `is_live`, and one that has a `lag` sees them that much later.
    ///
    /// Copies of what only waits its turn would fill the queue of a leader that stays, until it placed little else. So while requests
    /// `may_queue` there, they first get the time that takes.
    pub fn poll_overdue(
        &mut self,
        now: Time,
        may_queue: bool,
        lag: Duration,
        is_live: bool,
        out: &mut Outbox,
    ) -> Vec<Request> {
        if !out.poll_every(REVIEW_PERIOD, &mut self.next_review) {
            return Vec::new();
        }
        self.pool.sweep();
        if !is_live {
            return Vec::new();
        }
        let seen_until = Time(now.0.saturating_sub(lag.as_micros() as u64));
        self.pool.fill_list(seen_until);
        let rate = if may_queue { self.rate_of_queue(now) } else { None };
        self.pool.review(seen_until, std::mem::take(&mut self.reviews_all), rate)
    }

    /// A replay lets no request go, so the ledger must say which it `lacks`. It has all that was committed `until` some time.
    pub fn poll_missing(
        &mut self,
        until: Time,
        lacks: impl FnMut(&Request) -> bool,
        out: &mut Outbox,
    ) -> Option<Missing> {
        if out.poll_every(REVIEW_PERIOD, &mut self.next_search) {
            self.missing = self.pool.oldest_missing(until, lacks).map(|id| Missing { id, until });
        }
        self.missing
    }

    /// The few requests that every validator should keep, since they are long overdue.
    pub fn listed(&self) -> Vec<Request> {
        self.pool.listed()
    }

    /// Tells the shell how much to take from clients, whenever that has changed by more than an eighth.
    ///
    /// There is room for what is in blocks, for a window with the leader, and for half as much that is ready to go. A longer
    /// queue is better left with its client, which can take it elsewhere.
    pub fn announce_credit(&mut self, seats: usize, is_stalled: bool, out: &mut Outbox) {
        let window = self.window.size(seats, |full| full);
        let credit = Credit { units: self.pool.uncommitted() + 3 * window / 2, window, is_stalled };
        if credit.units.abs_diff(self.announced.units) > self.announced.units / 8
            || is_stalled != self.announced.is_stalled
        {
            self.announced = credit;
            out.push(Action::Credit(credit));
        }
    }

    /// What to send to the leader. `scale` is as for the window.
    pub fn take_forwards(&mut self, now: Time, seats: usize, scale: impl Fn(usize) -> usize) -> Vec<Forward> {
        let window = self.window.size(seats, scale);
        let mut messages = Vec::new();
        loop {
            let (mut batch, mut bytes, mut light) = (Vec::new(), 0, 0);
            while bytes < limits::FORWARD_BYTES {
                let next = self.pool.send_light(now).inspect(|_| light += 1);
                let Some(request) = next.or_else(|| self.pool.send_next(window, now)) else { break };
                bytes += request.bytes().len();
                batch.push(request);
            }
            if batch.is_empty() {
                self.is_window_full = self.pool.has_queued();
                return messages;
            }
            trace::requests("forwarded", None, &batch);
            messages.push(Forward { requests: batch, light });
        }
    }
}

#[cfg(test)]
mod tests {
    use epochal_protocol::NetworkId;

    use super::*;
    use crate::mempool::proposal_queue::tests::transfers;
    use crate::testing::{Fixture, millis};

    /// Submits so many copies of a request together. Returns how many the mempool took.
    fn submit(mempool: &mut Mempool, (id, credential): (u64, u32), request: &Request, count: usize) -> usize {
        let connection = ConnectionId { credential, number: 0 };
        let batch = Submissions { connection, calls: vec![(CallId(id), request.clone()); count] };
        mempool.submit(batch, Position(0), |_| true, |_, _| unreachable!("all are eligible"))
    }

    #[test]
    fn a_flood_has_few_jobs_at_once_and_another_credential_is_in_the_first() {
        for together in [1, 500] {
            let (Fixture { cx, mut out, .. }, mut mempool) = (Fixture::new(), Mempool::default());
            let request = transfers(0, 0..1, 1).remove(0);
            (0..5 * limits::CHECK_BATCH / together)
                .for_each(|_| _ = submit(&mut mempool, (0, 0), &request, together));
            submit(&mut mempool, (1, 1), &request, 1);
            mempool.check_signatures(cx.now, millis(10), &mut out);
            assert_eq!(out.take_actions().len(), *JOBS.start());
            assert!(mempool.take_checked(1).iter().any(|call| call.call_id == CallId(1)));
        }
    }

    /// Two jobs check about 36,000 in a horizon on a processor without IFMA.
    #[test]
    fn a_node_that_places_all_that_two_slow_jobs_can_check_begins_more() {
        let (Fixture { cx, mut out, .. }, mut mempool) = (Fixture::new(), Mempool::default());
        let block = super::super::window::Placed { own: 36_000, total: 36_000 };
        mempool.window.on_block(cx.now, block, 0, millis(10));
        let request = transfers(0, 0..1, 1).remove(0);
        (0..20).for_each(|_| _ = submit(&mut mempool, (0, 0), &request, limits::CHECK_BATCH));
        mempool.check_signatures(cx.now, millis(10), &mut out);
        assert_eq!(out.take_actions().len(), 5);
    }

    #[test]
    fn a_resend_costs_no_second_check_and_is_answered_with_the_first_call() {
        let (Fixture { cx, mut out, .. }, mut mempool) = (Fixture::new(), Mempool::default());
        let requests = transfers(0, 0..1, 1);
        let verified = Request::verify_each(requests.clone(), NetworkId::ZERO, &mut out.rng).remove(0);
        let first =
            Waiting { call_id: CallId(0), connection: ConnectionId::default(), judged_at: Position(0) };
        mempool.hold(first, verified.unwrap());
        assert_eq!(submit(&mut mempool, (1, 1), &requests[0], 1), 1);
        mempool.check_signatures(cx.now, millis(10), &mut out);
        assert!(out.take_actions().is_empty());
        assert!(mempool.remove(requests[0].id()).eq([CallId(0), CallId(1)]));
        assert!(mempool.is_empty());
    }

    #[test]
    fn the_one_eligible_request_of_a_batch_goes_on_without_the_others_or_their_buffer() {
        let (Fixture { cx, mut out, .. }, mut mempool) = (Fixture::new(), Mempool::default());
        let requests = Request::copy_all(&transfers(0, 0..3, 1));
        let (neighbour, mut others) = (requests[0].clone(), Vec::new());
        let batch = Submissions {
            connection: ConnectionId::default(),
            calls: (0..).map(CallId).zip(requests).collect(),
        };
        mempool.submit(batch, Position(0), |request| request.id().sequence.0 == 1, |id, _| others.push(id));
        assert!(others == [CallId(0), CallId(2)] && neighbour.bytes().is_unique());
        mempool.check_signatures(cx.now, millis(10), &mut out);
        assert!(mempool.take_checked(1).iter().map(|call| call.call_id).eq([CallId(1)]));
    }

    #[test]
    fn credit_is_announced_again_when_a_stall_begins_and_not_while_nothing_changes() {
        let (Fixture { mut out, .. }, mut mempool) = (Fixture::new(), Mempool::default());
        let announcements = [false, false, true].map(|is_stalled| {
            mempool.announce_credit(4, is_stalled, &mut out);
            out.take_actions().len()
        });
        assert_eq!(announcements, [1, 0, 1]);
    }
}
