//! Requests as a whole: those that this node holds for its clients, and those that it queues as a leader.
//!
//! [`Requests`] knows nothing of views or certificates. It is told who leads, is asked for a block's worth, and hears
//! what has been executed and committed. No request is dropped silently: its call gets a receipt or a [`Refusal`].

use std::time::Duration;

use epochal_ledger::{Execution, Skip};
use epochal_protocol::meter::{self, Usage};
use epochal_protocol::{
    BlockId, CommitProof, Invalid, Payload, PublicKey, Request, RequestId, Sender, Time, Verified,
};

use super::admission::{Mempool, Missing, Waiting};
use super::forward::Forward;
use super::forwarder::{Forwarder, Leader};
use super::intake::Intake;
use super::overdue::{OverdueRequests, OverdueSender};
use super::proposal_queue::{CheckedBatch, ProposalQueue};
use super::window::Placed;
use crate::bottleneck::Limit;
use crate::context::Context;
use crate::execution::{ExecutorHandle, Receipts};
use crate::job::{Checker, Work};
use crate::ordering::Supply;
use crate::outbox::Outbox;
use crate::peers::{Flow, FlowKey};
use crate::trace;
use crate::{Action, CallError, CallId, ConnectionId, Message, Submissions};

/// So many requests take a tenth of a millisecond to encode, which is less than they might wait for a worker.
const ENCODED_IN_PLACE: usize = 256;

/// Owns every request that this node has taken and that has no entry yet.
#[derive(Default)]
pub(crate) struct Requests {
    intake: Intake,
    mempool: Mempool,
    forwarder: Forwarder,
    /// The ticket of the job that is encoding requests, and where they are to go. Later ones wait for it.
    encoding: Option<(u64, Route)>,
    tickets: u64,
    proposal_queue: ProposalQueue,
    overdue_sender: OverdueSender,
    overdue: OverdueRequests,
}

/// Why a call's request is not held.
#[derive(Debug)]
pub(crate) enum Refusal {
    /// The request is bad in itself.
    Bad(CallId, CallError),
    /// The committed ledger would give it no entry, perhaps because it has one.
    Skipped { call_id: CallId, connection: ConnectionId, id: RequestId, skip: Skip },
}

/// Where requests should go.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Route {
    pub leader: Leader,
    /// If the leader may have stepped down by the time that they arrive, whoever will lead by then gets a copy.
    pub successor: Option<PublicKey>,
}

/// Why the committed ledger would give the request no entry, if that is known. Otherwise execution will judge.
fn why_skipped(executor: &mut Option<&mut ExecutorHandle>, request: &Request) -> Option<Skip> {
    executor.as_mut()?.directory().why_skipped(request)
}

impl Requests {
    /// The mempool's tables are hashed with this secret seed.
    pub fn new(seed: u64) -> Self {
        Self { mempool: Mempool::new(seed), ..Self::default() }
    }

    // ---- Admission: from a client's call into the mempool ----

    pub fn on_submissions(&mut self, batch: Submissions) {
        self.intake.push(batch);
    }

    /// Takes up a step's worth of submissions. The cheap checks come first, so that a resend or a stranger costs no signature
    /// check. It returns those that are not plainly eligible, and all if there is no `executor` to ask. Each of those must
    /// be [submitted](Self::submit) alone, or answered.
    #[must_use]
    pub fn admit(
        &mut self,
        mut executor: Option<&mut ExecutorHandle>,
        out: &mut Outbox,
    ) -> Vec<(CallId, ConnectionId, Request)> {
        let judged_at = executor.as_ref().map(|executor| executor.position()).unwrap_or_default();
        let (mut others, mut batches, mut requests) = (Vec::new(), 0, 0);
        for batch in self.intake.take(out) {
            let eligible = |request: &Request| {
                !matches!(request.id().sender, Sender::Node(_))
                    && executor.as_mut().and_then(|executor| executor.directory().is_eligible(request))
                        == Some(true)
            };
            let connection = batch.connection;
            let set_apart = |call_id, request: &Request| others.push((call_id, connection, request.copy()));
            let taken = self.mempool.submit(batch, judged_at, eligible, set_apart);
            (batches, requests) = (batches + taken.min(1), requests + taken);
        }
        if batches > 0 {
            meter::note(Usage::AdmitCalls(batches));
            meter::note(Usage::AdmitBatched(requests - batches));
        }
        others
    }

    /// Takes one request, or says why not.
    pub fn submit(
        &mut self,
        call_id: CallId,
        connection: ConnectionId,
        request: Request,
        mut executor: Option<&mut ExecutorHandle>,
    ) -> Result<(), Refusal> {
        if matches!(request.id().sender, Sender::Node(_)) {
            let why = "nodes do not send their requests through the client API";
            return Err(Refusal::Bad(call_id, CallError::Malformed(why)));
        }
        if let Some(skip) = why_skipped(&mut executor, &request) {
            return Err(Refusal::Skipped { call_id, connection, id: request.id(), skip });
        }
        let judged_at = executor.map(|executor| executor.position()).unwrap_or_default();
        let alone = Submissions { connection, calls: vec![(call_id, request)] };
        self.mempool.submit(alone, judged_at, |_| true, |_, _| ());
        Ok(())
    }

    /// Tells the shell how much room there is. A node that `is_stalled` has none.
    pub fn announce_credit(&mut self, cx: &Context, is_stalled: bool, out: &mut Outbox) {
        self.mempool.announce_credit(cx.seats(), is_stalled, out);
    }

    pub fn check_signatures(&mut self, now: Time, pace: Duration, out: &mut Outbox) {
        self.mempool.check_signatures(now, pace, out);
    }

    /// Takes the verdicts of a worker, for whichever part asked.
    pub fn on_checked(
        &mut self,
        now: Time,
        checker: Checker,
        checked: Vec<Result<Verified<Request>, Request>>,
        executor: Option<&mut ExecutorHandle>,
    ) -> Vec<Refusal> {
        match checker {
            Checker::Mempool { job } => return self.hold(job, checked, executor),
            Checker::ProposalQueue => self.proposal_queue.on_costly_checked(checked),
            Checker::Overdue => self.overdue.on_checked(checked, now),
        }
        Vec::new()
    }

    fn hold(
        &mut self,
        job: u64,
        checked: Vec<Result<Verified<Request>, Request>>,
        mut executor: Option<&mut ExecutorHandle>,
    ) -> Vec<Refusal> {
        let position = executor.as_ref().map(|executor| executor.position()).unwrap_or_default();
        let mut refusals = Vec::new();
        for (call, request) in self.mempool.take_checked(job).into_iter().zip(checked) {
            let Waiting { call_id, connection, judged_at } = call;
            let Ok(request) = request else {
                refusals.push(Refusal::Bad(call_id, CallError::BadSignature));
                continue;
            };
            // A resend may have been committed while its signature was being checked. Or the sender's key may have changed, and
            // this request must not displace one under the new key. Any other change is found by the review.
            let id = request.id();
            if position != judged_at
                && (self.mempool.has(id)
                    || executor.as_mut().and_then(|it| it.directory().is_used(id)) == Some(true))
                && let Some(skip) = why_skipped(&mut executor, &request)
            {
                refusals.push(Refusal::Skipped { call_id, connection, id, skip });
            } else {
                self.mempool.hold(call, request);
            }
        }
        refusals
    }

    /// What is overdue will be sent again, or else is refused. A ledger that `lag`s learns that much later of its entry.
    pub fn review(
        &mut self,
        now: Time,
        may_queue: bool,
        lag: Duration,
        is_live: bool,
        mut executor: Option<&mut ExecutorHandle>,
        out: &mut Outbox,
    ) -> Vec<Refusal> {
        let mut refusals = Vec::new();
        for request in self.mempool.poll_overdue(now, may_queue, lag, is_live, out) {
            let Some(skip) = why_skipped(&mut executor, &request) else {
                continue;
            };
            // These calls have had their turn, so what is left to do for them is the node's own work.
            let (connection, id) = (ConnectionId::default(), request.id());
            let refuse = |call_id| Refusal::Skipped { call_id, connection, id, skip };
            refusals.extend(self.mempool.remove(id).map(refuse));
        }
        refusals
    }

    /// What the leader has left out, by a ledger that is being replayed and has all that was committed `until` some time.
    pub fn poll_missing(
        &mut self,
        until: Time,
        executor: &mut ExecutorHandle,
        out: &mut Outbox,
    ) -> Option<Missing> {
        if self.mempool.is_empty() {
            return None;
        }
        let directory = executor.directory();
        let lacks = |request: &Request| {
            directory.is_used(request.id()) == Some(false) && directory.why_skipped(request).is_none()
        };
        self.mempool.poll_missing(until, lacks, out)
    }

    // ---- Forwarding: from the mempool to a leader ----

    /// Forwards what is due, and returns the messages that are for this node itself. A leader that makes small blocks
    /// gets as much less: `scale` says how much.
    #[must_use]
    pub fn forward(
        &mut self,
        cx: &Context,
        best: Route,
        pace: Duration,
        scale: impl Fn(usize) -> usize,
        out: &mut Outbox,
    ) -> Vec<Message> {
        let leader = self.forwarder.steady(best.leader, cx.now);
        if self.forwarder.follow(leader) {
            self.mempool.requeue_forwarded();
            self.encoding = None;
        } else if self.encoding.is_some() || !out.poll(self.forwarder.next_forward()) {
            return Vec::new();
        }
        let (route, batches) =
            (Route { leader, ..best }, self.mempool.take_forwards(cx.now, cx.seats(), scale));
        if !batches.is_empty() {
            self.forwarder.on_forwarded(cx, pace);
        }
        if batches.iter().map(|batch| batch.requests.len()).sum::<usize>() > ENCODED_IN_PLACE {
            self.tickets += 1;
            self.encoding = Some((self.tickets, route));
            out.work(Work::Forwards(self.tickets, batches));
            return Vec::new();
        }
        batches
            .iter()
            .map(Forward::encode)
            .filter_map(|message| self.send_forward(cx, route, message, out))
            .collect()
    }

    /// Sends what a worker has encoded, unless the leader has changed meanwhile. Returns the messages that are for this node.
    #[must_use]
    pub fn on_encoded(
        &mut self,
        cx: &Context,
        ticket: u64,
        messages: Vec<Message>,
        out: &mut Outbox,
    ) -> Vec<Message> {
        let Some((_, route)) = self.encoding.take_if(|(awaited, _)| *awaited == ticket) else {
            return Vec::new();
        };
        messages.into_iter().filter_map(|message| self.send_forward(cx, route, message, out)).collect()
    }

    /// Sends a message along the route, and returns it if this node is on that.
    #[must_use]
    pub fn send_forward(
        &mut self,
        cx: &Context,
        Route { leader, successor }: Route,
        message: Message,
        out: &mut Outbox,
    ) -> Option<Message> {
        let successor = successor.filter(|later| *later != leader.key);
        let copy = successor.and_then(|later| self.forward_to(cx, later, message.clone(), out));
        self.forward_to(cx, leader.key, message, out).or(copy)
    }

    fn forward_to(
        &mut self,
        cx: &Context,
        to: PublicKey,
        message: Message,
        out: &mut Outbox,
    ) -> Option<Message> {
        if to == cx.me {
            return Some(message);
        }
        out.send(to, message);
        None
    }

    /// What waits to be forwarded can share a packet with the vote.
    pub fn on_vote_sent(&mut self, is_summed: bool) {
        self.forwarder.on_vote_sent(is_summed);
    }

    /// The list of our overdue requests, when it is time to send it to every validator. The node's `own` come first.
    pub fn poll_overdue_list(
        &mut self,
        cx: &Context,
        own: impl FnOnce() -> Vec<Request>,
        out: &mut Outbox,
    ) -> Option<Message> {
        let list = || [own(), self.mempool.listed()].concat();
        self.overdue_sender.poll(cx, list, out)
    }

    // ---- The leader's queue: from peers into a block ----

    pub fn on_forward(&mut self, now: Time, flow: Flow, requests: Payload, light: usize, out: &mut Outbox) {
        self.proposal_queue.push(flow, requests, light, now, &mut out.secrets);
    }

    pub fn on_overdue_list(
        &mut self,
        member: FlowKey,
        from: PublicKey,
        list: &Payload,
    ) -> Result<(), Invalid> {
        self.overdue.on_list(member, from, list.requests())
    }

    pub fn on_disconnected(&mut self, peer: &PublicKey) {
        self.overdue.on_disconnected(peer);
    }

    /// Queues an answer to the roll call, ahead of everything else.
    pub fn push_answer(&mut self, answer: Request, now: Time) {
        self.proposal_queue.push_answer(answer, now);
    }

    /// Queues a payload that missed the close, to be proposed whole.
    pub fn push_carried(&mut self, payload: &Payload, now: Time, out: &mut Outbox) {
        self.proposal_queue.push_carried(payload, now, &mut out.rng);
    }

    /// Checks signatures a little ahead of the blocks that will carry them.
    pub fn check_queue(
        &mut self,
        cx: &Context,
        pace: Duration,
        block_bytes: usize,
        executor: Option<&mut ExecutorHandle>,
        out: &mut Outbox,
    ) {
        self.proposal_queue.check_signatures(cx, pace, block_bytes, out);
        if let Some(executor) = executor {
            self.proposal_queue.check_costly(executor.directory(), out);
        }
    }

    /// Lets go of what was sent to this node in the belief that it would lead.
    pub fn expire_queue(&mut self, now: Time, out: &mut Outbox) {
        self.proposal_queue.expire(now, out);
    }

    pub fn on_batch_checked(&mut self, batch: CheckedBatch) {
        self.proposal_queue.on_batch_checked(batch);
    }

    /// Has the overdue requests checked that others have listed with us.
    pub fn check_overdue(&mut self, executor: &mut ExecutorHandle, out: &mut Outbox) {
        self.overdue.poll(|request| executor.directory().why_skipped(request).is_some(), out);
    }

    /// This node begins to lead, having heard these answers to the roll call.
    pub fn begin_term<'a>(&mut self, answers: impl Iterator<Item = &'a Request>, now: Time) {
        self.overdue.begin_term();
        answers.for_each(|answer| self.proposal_queue.push_answer(answer.clone(), now));
    }

    /// The leader stays. What it has passed over, as the ledger would have skipped it then, gets another chance.
    pub fn renew_term(&mut self) {
        self.overdue.begin_term();
        self.proposal_queue.renew();
    }

    /// Those who forwarded what is queued still hold it, and will send it to the next leader.
    pub fn end_term(&mut self) {
        self.proposal_queue.clear();
    }

    /// Takes the requests for a block. The executor is `on_branch` if it has run that block's ancestors.
    pub fn fill_block(
        &mut self,
        executor: &mut ExecutorHandle,
        on_branch: bool,
        bytes: usize,
    ) -> Vec<Request> {
        self.proposal_queue.fill_block(&mut self.overdue, executor, on_branch, bytes)
    }

    // ---- Execution and commit: out of the mempool ----

    /// A block has been executed, about `latency` after it was proposed.
    pub fn on_executed(&mut self, now: Time, execution: &Execution, latency: Duration) -> Placed {
        self.mempool.on_executed(now, &execution.entries, latency)
    }

    pub fn on_rolled_back(&mut self, undone: &[Execution]) {
        undone.iter().for_each(|execution| self.mempool.on_rolled_back(&execution.entries));
    }

    pub fn on_replayed(&mut self) {
        self.mempool.on_replayed();
    }

    /// Lets go of the requests that now have entries, and has their calls answered.
    pub fn on_committed(
        &mut self,
        executions: &[(Option<BlockId>, Execution)],
        commit_proof: &CommitProof,
        out: &mut Outbox,
    ) {
        if self.mempool.is_empty() {
            return;
        }
        let (executions, mut calls, mut entries) =
            (executions.iter().map(|(_, it)| it), Vec::new(), Vec::new());
        for execution in executions.clone() {
            self.mempool.on_committed(&execution.entries, |call_id, entry| {
                calls.push(call_id);
                entries.push(entry.clone());
            });
        }
        if !calls.is_empty() {
            let receipts = Receipts::new(calls, entries, executions, commit_proof);
            trace::requests(
                "answered",
                None,
                receipts.entries().iter().filter_map(|it| Some(it.request()?.0)),
            );
            out.push(Action::Receipts(receipts));
        }
    }

    // ---- Questions. They change nothing. ----

    /// The clients' requests that have been verified and are held.
    pub fn held(&self) -> usize {
        self.mempool.len()
    }

    /// When the oldest request that is in no block first went to a leader.
    pub fn with_leader(&self) -> Option<Time> {
        self.mempool.with_leader()
    }

    /// The client's request that has been on our overdue list for longest.
    pub fn first_listed(&self) -> Option<RequestId> {
        self.mempool.listed().first().map(Request::id)
    }

    /// Whether any client's request is held or being checked.
    pub fn holds_any(&self) -> bool {
        !self.mempool.is_empty()
    }

    /// How many units a second get into blocks, if they are queueing for that.
    pub fn rate_of_queue(&self, now: Time) -> Option<usize> {
        self.mempool.rate_of_queue(now)
    }

    /// What is holding back the requests of this node's own clients.
    pub fn limits(&self) -> [Option<Limit>; 3] {
        self.mempool.limits()
    }

    pub fn is_queue_unused(&self) -> bool {
        self.proposal_queue.is_unused()
    }

    /// How many requests wait for a block of ours, and since when.
    pub fn backlog(&self) -> (usize, Option<Time>) {
        (self.proposal_queue.backlog(), self.proposal_queue.unplaced_since())
    }

    /// What there is to propose, on a branch where the epoch `is_closed` or is not.
    pub fn supply(&self, is_closed: bool) -> Supply {
        let queue = &self.proposal_queue;
        Supply {
            has_full_block: queue.has_full_block(),
            ready_bytes: queue.ready_bytes(),
            has_ready: queue.has_ready() || self.overdue.has_ready(),
            has_waiting_job: queue.has_waiting_job(),
            is_checking: queue.is_checking(),
            awaits_first_check: queue.awaits_first_check(),
            awaits_first_overdue: self.overdue.awaits_first_offer(),
            unplaced_since: queue.unplaced_since(),
            has_carried: queue.has_carried(),
            is_closed,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use epochal_protocol::{NetworkId, Operation, View};

    use super::*;
    use crate::mempool::proposal_queue::tests::transfers;
    use crate::testing::{Fixture, millis, node};

    /// Submits one request, and has a worker find that its signature `is_good` or is not.
    fn submit(fixture: &mut Fixture, requests: &mut Requests, is_good: bool) -> Vec<Refusal> {
        let (Fixture { cx, out, .. }, request) = (fixture, transfers(0, 0..1, 1).remove(0));
        requests.submit(CallId(7), ConnectionId::default(), request.clone(), None).unwrap();
        requests.check_signatures(cx.now, millis(10), out);
        let checked = match is_good {
            true => Request::verify_each(vec![request], NetworkId::ZERO, &mut out.rng),
            false => vec![Err(request)],
        };
        requests.on_checked(cx.now, Checker::Mempool { job: 1 }, checked, None)
    }

    /// Who is sent requests, this node included, when one seat leads and another may succeed it.
    fn forward(
        fixture: &mut Fixture,
        requests: &mut Requests,
        seats: (u16, Option<u16>),
    ) -> BTreeSet<PublicKey> {
        let leader = Leader { epoch: fixture.cx.epoch(), view: View(seats.0.into()), key: node(seats.0) };
        let route = Route { leader, successor: seats.1.map(node) };
        let own = requests.forward(&fixture.cx, route, millis(10), |full| full, &mut fixture.out);
        let others = fixture.sent().into_iter().flat_map(|(to, _)| to);
        others.chain(own.iter().map(|_| node(0))).collect()
    }

    #[test]
    fn a_held_request_goes_once_to_each_leader_with_a_copy_to_its_successor() {
        let (mut fixture, mut requests) = (Fixture::new(), Requests::new(0));
        assert!(submit(&mut fixture, &mut requests, true).is_empty());
        let sent = [(1, None), (1, None), (2, Some(3)), (3, Some(0))]
            .map(|seats| forward(&mut fixture, &mut requests, seats));
        let expected =
            [&[1][..], &[], &[2, 3], &[3, 0]].map(|seats| seats.iter().copied().map(node).collect());
        assert_eq!(sent, expected);
        assert_eq!(requests.held(), 1);
    }

    #[test]
    fn many_requests_are_encoded_by_a_worker_and_go_only_to_whoever_still_leads_then() {
        let (mut fixture, mut requests) = (Fixture::new(), Requests::new(0));
        let many = transfers(0, 0..ENCODED_IN_PLACE as u64 + 1, 1);
        for request in Request::verify_each(many.clone(), NetworkId::ZERO, &mut fixture.out.rng) {
            let call =
                Waiting { call_id: CallId(0), connection: Default::default(), judged_at: Default::default() };
            requests.mempool.hold(call, request.unwrap());
        }
        for seat in [1, 1, 2] {
            let leader = Leader { epoch: fixture.cx.epoch(), view: View(seat.into()), key: node(seat) };
            let route = Route { leader, successor: None };
            assert!(
                requests.forward(&fixture.cx, route, millis(10), |full| full, &mut fixture.out).is_empty()
            );
        }
        for action in fixture.out.take_actions() {
            let Action::Work(job) = action else { panic!("{action:?} before any worker has ended") };
            let crate::job::Finding::Forwards(ticket, messages) = job.run().finding else {
                panic!("another job")
            };
            assert!(requests.on_encoded(&fixture.cx, ticket, messages, &mut fixture.out).is_empty());
        }
        let [(to, Message::Forward { requests: sent, .. })] = &fixture.sent()[..] else {
            panic!("not one message")
        };
        assert_eq!((to, sent.requests()), (&BTreeSet::from([node(2)]), &many[..]));
    }

    #[test]
    fn a_request_with_a_bad_signature_is_refused_and_not_held() {
        let (mut fixture, mut requests) = (Fixture::new(), Requests::new(0));
        let refusals = submit(&mut fixture, &mut requests, false);
        assert!(matches!(refusals[..], [Refusal::Bad(CallId(7), CallError::BadSignature)]));
        assert!(!requests.holds_any());
    }

    #[test]
    fn a_client_cannot_submit_a_request_in_the_name_of_a_node() {
        let (fixture, mut requests) = (Fixture::new(), Requests::new(0));
        let request = fixture.node_request(1, &Operation::Close { epoch: fixture.cx.epoch() });
        let refusal = requests.submit(CallId(7), ConnectionId::default(), request, None);
        assert!(matches!(refusal, Err(Refusal::Bad(CallId(7), CallError::Malformed(_)))));
    }
}
