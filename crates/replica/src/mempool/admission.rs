//! The requests that this node has taken from its own clients: each has its signature checked, and is held until it has
//! an entry.
//!
//! Until its signature has been verified, a request is charged only to the connection that brought it, and never to the
//! sender that it names. Every call that is taken in is given back exactly once, by whichever method ends its wait. The
//! shell bounds their number, by the credit that is announced here.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use epochal_flow::Queue;
use epochal_protocol::{Entry, Payload, Position, Request, RequestId, Time, Verified};

use super::pool::{OVERDUE, Pool, units};
use super::window::{Placed, Window};
use crate::bottleneck::Limit;
use crate::call::ByConnection;
use crate::job::{Checker, Work};
use crate::limits::fraction;
use crate::outbox::Outbox;
use crate::{Action, CallId, ConnectionId, Credit, Message, limits};

/// The time between two searches for requests that are overdue.
const REVIEW_PERIOD: Duration = fraction(OVERDUE, 1, 3);
/// Jobs of signature checks at once. With a second, the workers do not idle while the first one's result is handled.
const MAX_JOBS: usize = 2;

/// The local mempool.
#[derive(Debug, Default)]
pub(crate) struct Mempool {
    unchecked: ByConnection<VecDeque<(Unchecked, Request)>>,
    unchecked_units: usize,
    /// Whose requests are in each job that is running, and how many units they take.
    checking: BTreeMap<u64, (Vec<Unchecked>, usize)>,
    jobs_begun: u64,
    next_check: Time,
    pool: Pool,
    window: Window,
    announced: Credit,
    /// Whether the window kept anything back when requests were last forwarded.
    is_window_full: bool,
    next_review: Time,
    reviews_all: bool,
}

/// A call whose request has yet to have its signature checked.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Unchecked {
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

    /// Takes a request that the ledger would not skip. A resend costs no second signature check.
    pub fn submit(&mut self, call: Unchecked, request: Request) {
        if self.pool.holds(&request) {
            return self.pool.join(request.id(), call.call_id, call.connection);
        }
        self.unchecked_units += units(&request);
        self.unchecked.push(call.connection.path(()), (call, request));
    }

    /// Has batches of signatures checked. Gathering for a fraction of the time between blocks makes the checks cheaper,
    /// and the messages to the leader fewer.
    pub fn check_signatures(&mut self, now: Time, pace: Duration, out: &mut Outbox) {
        while self.unchecked_units > 0 && self.checking.len() < MAX_JOBS {
            let is_full = self.unchecked_units >= limits::CHECK_BATCH;
            if !(is_full || (self.checking.is_empty() && out.poll(self.next_check))) {
                return;
            }
            let (mut calls, mut requests, mut taken) = (Vec::new(), Vec::new(), 0);
            while taken < limits::CHECK_BATCH
                && let Some(((call, request), cost)) = self.unchecked.pop(|(_, request)| units(request))
            {
                calls.push(call);
                requests.push(request);
                taken += cost;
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
    pub fn take_checked(&mut self, job: u64) -> Vec<Unchecked> {
        self.checking.remove(&job).expect("a job ends once").0
    }

    /// Holds a request until it has an entry.
    pub fn hold(&mut self, call: Unchecked, request: Verified<Request>) {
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
    pub fn remove(&mut self, id: RequestId) -> Vec<CallId> {
        self.pool.remove(id)
    }

    /// Has everything sent again that went to a leader which will make no more blocks.
    pub fn requeue_forwarded(&mut self) {
        self.pool.requeue_sent();
    }

    /// Now and then, finds the requests that should be in a block by now, and has those that seem lost sent again. They can
    /// be judged only if the ledger `is_live`, and one that has a `lag` sees them that much later.
    pub fn poll_overdue(
        &mut self,
        now: Time,
        lag: Duration,
        is_live: bool,
        out: &mut Outbox,
    ) -> Vec<Request> {
        if out.poll_every(REVIEW_PERIOD, &mut self.next_review) && is_live {
            let seen_until = Time(now.0.saturating_sub(lag.as_micros() as u64));
            self.pool.fill_list(seen_until);
            return self.pool.review(seen_until, std::mem::take(&mut self.reviews_all));
        }
        Vec::new()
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

    /// The messages to send to the leader. `scale` is as for the window.
    pub fn take_forwards(&mut self, now: Time, seats: usize, scale: impl Fn(usize) -> usize) -> Vec<Message> {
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
            let requests = Payload::new(&batch);
            messages.push(Message::Forward { requests, light });
        }
    }
}

#[cfg(test)]
mod tests {
    use epochal_protocol::NetworkId;

    use super::*;
    use crate::mempool::proposal_queue::tests::transfers;
    use crate::testing::{Fixture, millis};

    fn call(id: u64, credential: u32) -> Unchecked {
        let connection = ConnectionId { credential, number: 0 };
        Unchecked { call_id: CallId(id), connection, judged_at: Position(0) }
    }

    #[test]
    fn a_flood_has_few_jobs_at_once_and_another_credential_is_in_the_first() {
        let (Fixture { cx, mut out, .. }, mut mempool) = (Fixture::new(), Mempool::default());
        let request = transfers(0, 0..1, 1).remove(0);
        (0..5 * limits::CHECK_BATCH).for_each(|_| mempool.submit(call(0, 0), request.clone()));
        mempool.submit(call(1, 1), request);
        mempool.check_signatures(cx.now, millis(10), &mut out);
        assert_eq!(out.take_actions().len(), MAX_JOBS);
        assert!(mempool.take_checked(1).iter().any(|call| call.call_id == CallId(1)));
    }

    #[test]
    fn a_resend_costs_no_second_check_and_is_answered_with_the_first_call() {
        let (Fixture { cx, mut out, .. }, mut mempool) = (Fixture::new(), Mempool::default());
        let requests = transfers(0, 0..1, 1);
        let verified = Request::verify_each(requests.clone(), NetworkId::ZERO, &mut out.rng).remove(0);
        mempool.hold(call(0, 0), verified.unwrap());
        mempool.submit(call(1, 1), requests[0].clone());
        mempool.check_signatures(cx.now, millis(10), &mut out);
        assert!(out.take_actions().is_empty());
        assert_eq!(mempool.remove(requests[0].id()), [CallId(0), CallId(1)]);
        assert!(mempool.is_empty());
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
