//! Decides for each call whether it can be answered now, must wait a moment, or must be told to retry.
//!
//! Receipts and log entries never change, so they are served whenever there is a commit proof to prove them with. Any
//! other answer could be out of date, and waits until the [`Gate`] is open and the node has reached the client's position.

use std::collections::VecDeque;
use std::time::Duration;

use epochal_flow::Queue;
use epochal_protocol::meter::{self, Usage};
use epochal_protocol::{CommitProof, Epoch, Position, Request, RequestId, Time};

use super::balances::BalanceQuery;
use super::gate::Gate;
use crate::call::ByConnection;
use crate::context::Context;
use crate::execution::ExecutorHandle;
use crate::outbox::Outbox;
use crate::sync::Readiness;
use crate::{Call, CallError, CallId, ConnectionId, Requester, Response, Subject, Task, limits};

/// How long a call waits for a node that is a little behind.
const MAX_POSTPONEMENT: Duration = Duration::from_millis(500);

/// The calls that wait for the ledger or for the disk.
#[derive(Debug, Default)]
pub(crate) struct Reads {
    /// Calls that have yet to be looked at. Credit bounds them.
    new: ByConnection<VecDeque<OpenCall>>,
    /// Oldest first.
    postponed: VecDeque<OpenCall>,
    /// Something has changed that may let them be answered.
    is_dirty: bool,
    /// How things stood when they were last tried.
    tried_under: Option<(Readiness, Gate)>,
    /// Tasks that wait for their turn at the disk, each with how far it needs the log to be written. Credit bounds them.
    for_disk: ByConnection<VecDeque<(Position, Task)>>,
    with_disk: usize,
    /// No call is given up before this.
    respite: Time,
}

/// A call that has yet to be answered.
#[derive(Debug)]
pub(crate) struct OpenCall {
    pub id: CallId,
    connection: ConnectionId,
    call: Call,
    give_up_at: Time,
}

/// What is left to do about a call.
#[derive(Debug)]
pub(crate) enum Routed {
    /// It waits here or for the disk.
    Waiting,
    Reply(Result<Response, CallError>),
    Status {
        is_fresh: bool,
    },
    /// A status that follows this step.
    Turn {
        step: Box<crate::TurnStep>,
        is_fresh: bool,
    },
    /// For the mempool.
    Submit(Request, ConnectionId),
    Balance(BalanceQuery),
    /// For the [read index](super::ReadIndex).
    ReadIndex,
}

impl OpenCall {
    pub fn new(id: CallId, connection: ConnectionId, call: Call, now: Time) -> Self {
        Self { id, connection, call, give_up_at: now + MAX_POSTPONEMENT }
    }

    /// Whether it needs only [the gate of the epoch](super::EpochGate).
    pub fn is_for_checkpoints(&self) -> bool {
        matches!(self.call, Call::Checkpoints { .. })
    }

    /// Whether an open gate would change the answer. A request's depends on it only if it is about to be declined.
    pub fn depends_on(&self, gate: Gate, executor: Option<&mut ExecutorHandle>) -> bool {
        match (&self.call, executor) {
            (Call::Submit(request), Some(executor)) if gate == Gate::Dormant => {
                let error = executor.directory().why_skipped(request).and_then(CallError::for_skip);
                error.is_some_and(|error| error.retry_after().is_none())
            }
            (
                Call::Submit(_) | Call::Log { .. } | Call::Receipts(_) | Call::OwnStatus | Call::Snapshot,
                _,
            ) => false,
            _ => true,
        }
    }
}

/// The proof of the committed ledger, unless its committee has retired and clients would reject it.
fn current_proof(cx: &Context, executor: &ExecutorHandle) -> Option<CommitProof> {
    let proof = executor.commit_proof()?;
    let head = proof.ledger_head()?;
    (head.epoch == cx.epoch() || *head == cx.initial_head()).then(|| proof.clone())
}

/// Whether a request that the ledger would give an entry goes straight to the mempool.
pub(crate) fn takes_requests(cx: &Context, executor: &ExecutorHandle, readiness: Readiness) -> bool {
    readiness >= Readiness::Writable && current_proof(cx, executor).is_some()
}

impl Reads {
    pub fn on_call(&mut self, call: OpenCall) {
        self.new.push(call.connection.path(()), call);
    }

    /// The calls to [route](Self::route) in this step. A burst is spread over many, or every hop of consensus would wait
    /// for all that had come since the last, and nothing would settle until the burst had been admitted.
    pub fn take_new(&mut self, out: &mut Outbox) -> Vec<OpenCall> {
        let calls = std::iter::from_fn(|| self.new.pop(|_| 1)).map(|(call, _)| call);
        let calls: Vec<_> = calls.take(limits::CALLS_PER_STEP).collect();
        if calls.len() == limits::CALLS_PER_STEP {
            out.wake();
        }
        meter::note(Usage::AdmitCalls(calls.len()));
        calls
    }

    /// The node has been paused, and must hear from a quorum again. The calls that it holds get their whole wait for that.
    pub fn on_resumed(&mut self, now: Time) {
        self.respite = now + MAX_POSTPONEMENT;
    }

    pub fn can_wait(&self, call: &OpenCall, now: Time) -> bool {
        now < call.give_up_at.max(self.respite)
    }

    /// The ledger has moved, or a page has come.
    pub fn mark_dirty(&mut self) {
        self.is_dirty = true;
    }

    /// The postponed calls, if it is time to [route](Self::route) them again.
    pub fn take_postponed(
        &mut self,
        readiness: Readiness,
        gate: Gate,
        out: &mut Outbox,
    ) -> VecDeque<OpenCall> {
        self.is_dirty |=
            self.tried_under.replace((readiness, gate)).is_some_and(|was| was != (readiness, gate));
        let has_expired = out.poll(self.deadline());
        if has_expired || (readiness >= Readiness::Writable && std::mem::take(&mut self.is_dirty)) {
            return std::mem::take(&mut self.postponed);
        }
        VecDeque::new()
    }

    /// When the oldest postponed call must be answered.
    pub fn deadline(&self) -> Time {
        self.postponed.front().map_or(Time::NEVER, |call| call.give_up_at.max(self.respite))
    }

    pub fn route(
        &mut self,
        cx: &Context,
        open: OpenCall,
        executor: Option<&mut ExecutorHandle>,
        readiness: Readiness,
        gate: Gate,
    ) -> Routed {
        let (call_id, connection) = (open.id, open.connection);
        let min_position = match open.call {
            Call::Status => return Routed::Status { is_fresh: gate.is_open() },
            Call::Turn(step) => return Routed::Turn { step, is_fresh: gate.is_open() },
            Call::OwnStatus => return Routed::Status { is_fresh: !gate.is_shut() },
            Call::Snapshot => {
                let snapshot =
                    executor.map(|executor| Response::Snapshot(executor.committed().clone().into()));
                return Routed::Reply(snapshot.ok_or_else(|| gate.why_not()));
            }
            Call::Checkpoints { from } => return self.read_checkpoints(cx, call_id, connection, from, gate),
            Call::Balance { min_position, .. } => min_position,
            Call::Receipt { min_position, .. } | Call::Slot { min_position, .. } => min_position,
            Call::Directory { min_position, .. } => min_position,
            Call::Records { min_position, .. } => min_position,
            Call::Submit(..) | Call::Log { .. } | Call::Receipts(_) | Call::ReadIndex => Position(0),
        };
        let Some(executor) = executor else { return Routed::Reply(Err(gate.why_not())) };
        let Some(commit_proof) = current_proof(cx, executor) else {
            return self.postpone(cx, open, gate);
        };
        let position = executor.position();
        let is_fresh = gate.is_open() && position >= min_position;
        // A call that needs a page which the directory lacks is postponed until that has come.
        let directory = executor.directory();
        match open.call {
            // The mempool holds one request for each id, so one whose key is unchecked could displace the sender's own.
            Call::Submit(request) if readiness >= Readiness::Writable && directory.can_judge(&request) => {
                Routed::Submit(request, connection)
            }
            Call::Submit(request) if directory.is_used(request.id()) == Some(true) => {
                self.find_receipt(call_id, connection, request.id(), Some(executor))
            }
            Call::Receipt { id, .. } => match directory.is_used(id) {
                Some(true) => self.find_receipt(call_id, connection, id, Some(executor)),
                Some(false) if is_fresh => Routed::Reply(Err(CallError::NotFound)),
                _ => self.postpone(cx, open, gate),
            },
            Call::Receipts(positions) if positions.first() <= Some(&position) => self.read(
                connection,
                position,
                Task::ProveEach { requester: call_id, positions, commit_proof },
            ),
            Call::Log { from: Position(0), .. } => {
                Routed::Reply(Err(CallError::Malformed("positions begin at 1")))
            }
            Call::Log { from, limit } if from <= position => {
                let requester = Requester::Client { call_id: open.id, commit_proof: Some(commit_proof) };
                let (limit, max_bytes) = (if limit == 0 { usize::MAX } else { limit }, limits::PAGE_BYTES);
                self.read(
                    connection,
                    position,
                    Task::ReadEntries { requester, from, under: position, limit, max_bytes },
                )
            }
            Call::Balance { account, .. } if is_fresh => Routed::Balance(BalanceQuery {
                subject: Subject::Account(account),
                position,
                call_id,
                connection,
            }),
            Call::Slot { slot, .. } if is_fresh => {
                Routed::Balance(BalanceQuery { subject: Subject::Slot(slot), position, call_id, connection })
            }
            Call::Directory { from, .. } if is_fresh => Routed::Balance(BalanceQuery {
                subject: Subject::Directory(from),
                position,
                call_id,
                connection,
            }),
            Call::Records { range, .. } if is_fresh => Routed::Balance(BalanceQuery {
                subject: Subject::Records(range),
                position,
                call_id,
                connection,
            }),
            Call::ReadIndex if is_fresh => Routed::ReadIndex,
            _ => self.postpone(cx, open, gate),
        }
    }

    pub fn postpone(&mut self, cx: &Context, open: OpenCall, gate: Gate) -> Routed {
        if !self.can_wait(&open, cx.now) || self.postponed.len() >= limits::WAITING_READS {
            return Routed::Reply(Err(gate.why_not()));
        }
        self.postponed.push_back(open);
        Routed::Waiting
    }

    /// Looks up the receipt of a request that has an entry in the committed ledger.
    pub fn find_receipt(
        &mut self,
        call_id: CallId,
        connection: ConnectionId,
        id: RequestId,
        executor: Option<&ExecutorHandle>,
    ) -> Routed {
        let Some((executor, proof)) =
            executor.and_then(|executor| Some((executor, executor.commit_proof()?)))
        else {
            return Routed::Reply(Err(CallError::CatchingUp));
        };
        self.read(
            connection,
            executor.position(),
            Task::FindReceipt { requester: call_id, id, commit_proof: proof.clone() },
        )
    }

    /// The latest comes from memory. Checkpoints pass a shut gate, since trust must be renewable without a quorum. That
    /// there is none does not.
    fn read_checkpoints(
        &mut self,
        cx: &Context,
        call_id: CallId,
        connection: ConnectionId,
        from: Epoch,
        gate: Gate,
    ) -> Routed {
        let latest = cx.checkpoint.checkpoint.epoch();
        if from > latest && !gate.is_open() {
            return Routed::Reply(Err(gate.why_not()));
        }
        if from >= latest {
            let page = (from == latest).then(|| cx.checkpoint.clone()).into_iter().collect();
            return Routed::Reply(Ok(Response::Checkpoints { page, is_caught_up: gate.is_open() }));
        }
        let requester = Requester::Client { call_id, commit_proof: None };
        self.read(
            connection,
            Position(0),
            Task::ReadCheckpoints { requester, from, limit: limits::CHECKPOINT_PAGE },
        )
    }

    /// Queues a task for the disk that `needs` the log to be written that far.
    fn read(&mut self, connection: ConnectionId, needs: Position, task: Task) -> Routed {
        self.for_disk.push(connection.path(()), (needs, task));
        Routed::Waiting
    }

    /// Gives the disk its next tasks. It has only a few at a time, so that a light reader waits behind no more.
    pub fn feed_disk(&mut self, out: &mut Outbox) {
        while self.with_disk < limits::DISK_READS
            && let Some(((needs, task), _)) = self.for_disk.pop(|_| 1)
        {
            self.with_disk += 1;
            out.store_when_written(needs, task);
        }
    }

    /// The disk has answered for a call.
    pub fn on_read(&mut self) {
        assert!(self.with_disk > 0, "the disk answers only what it was asked");
        self.with_disk -= 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{Fixture, millis};

    fn open(fixture: &Fixture, credential: u32, call: Call) -> OpenCall {
        OpenCall::new(CallId(credential.into()), ConnectionId { credential, number: 0 }, call, fixture.cx.now)
    }

    #[test]
    fn a_burst_of_calls_is_spread_over_steps_and_another_credential_is_in_the_first() {
        let (mut fixture, mut reads) = (Fixture::new(), Reads::default());
        (0..3 * limits::CALLS_PER_STEP).for_each(|_| reads.on_call(open(&fixture, 0, Call::Status)));
        reads.on_call(open(&fixture, 1, Call::Status));
        let first = reads.take_new(&mut fixture.out);
        assert!(first.len() == limits::CALLS_PER_STEP && first.iter().any(|call| call.id == CallId(1)));
        assert_eq!(fixture.out.deadline(), fixture.cx.now);
    }

    #[test]
    fn what_the_node_asks_itself_every_second_does_not_wake_a_dormant_gate() {
        let fixture = Fixture::new();
        let wakes = |call| open(&fixture, 0, call).depends_on(Gate::Dormant, None);
        assert_eq!([Call::OwnStatus, Call::Snapshot, Call::Status].map(wakes), [false, false, true]);
    }

    #[test]
    fn a_postponed_call_is_tried_again_when_the_ledger_moves_and_is_told_to_retry_in_the_end() {
        let (mut fixture, mut reads) = (Fixture::new(), Reads::default());
        let (readiness, gate) = (Readiness::Readable, Gate::Open { floor: Position(0) });
        reads.postpone(&fixture.cx, open(&fixture, 0, Call::Status), gate);
        assert!(reads.take_postponed(readiness, gate, &mut fixture.out).is_empty());
        reads.mark_dirty();
        fixture.advance(MAX_POSTPONEMENT - millis(1));
        let call = reads.take_postponed(readiness, gate, &mut fixture.out).pop_front().unwrap();
        assert!(matches!(reads.postpone(&fixture.cx, call, gate), Routed::Waiting));

        fixture.advance(millis(1));
        let call = reads.take_postponed(readiness, gate, &mut fixture.out).pop_front().unwrap();
        assert!(matches!(reads.postpone(&fixture.cx, call, gate), Routed::Reply(Err(CallError::NotYet))));
    }

    #[test]
    fn a_call_that_came_just_before_a_pause_has_its_whole_wait_after_it() {
        let (mut fixture, mut reads) = (Fixture::new(), Reads::default());
        let (call, gate) = (open(&fixture, 0, Call::ReadIndex), Gate::Shut(CallError::NoQuorum));
        fixture.advance(100 * MAX_POSTPONEMENT);
        reads.on_resumed(fixture.cx.now);
        assert!(matches!(reads.postpone(&fixture.cx, call, gate), Routed::Waiting));
        assert_eq!(reads.deadline(), fixture.cx.now + MAX_POSTPONEMENT);

        fixture.advance(MAX_POSTPONEMENT);
        let call = reads.take_postponed(Readiness::Asking, gate, &mut fixture.out).pop_front().unwrap();
        assert!(matches!(reads.postpone(&fixture.cx, call, gate), Routed::Reply(Err(CallError::NoQuorum))));
    }

    #[test]
    fn a_node_that_has_not_caught_up_serves_its_checkpoints_and_does_not_say_that_there_are_no_more() {
        let (fixture, mut reads) = (Fixture::new(), Reads::default());
        let mut ask = |from, gate| {
            let call = open(&fixture, 0, Call::Checkpoints { from: Epoch(from) });
            match reads.route(&fixture.cx, call, None, Readiness::CatchingUp, gate) {
                Routed::Reply(Ok(Response::Checkpoints { page, is_caught_up })) => {
                    Ok((page.len(), is_caught_up))
                }
                Routed::Reply(Err(why)) => Err(why),
                other => panic!("{other:?}"),
            }
        };
        let (open, shut) = (Gate::Open { floor: Position(0) }, Gate::Shut(CallError::CatchingUp));
        assert_eq!([ask(0, shut), ask(1, shut)], [Ok((1, false)), Err(CallError::CatchingUp)]);
        assert_eq!([ask(0, open), ask(1, open)], [Ok((1, true)), Ok((0, true))]);
    }

    #[test]
    fn the_latest_checkpoint_needs_no_disk_and_the_disk_has_few_reads_at_once() {
        let (mut fixture, mut reads) = (Fixture::new(), Reads::default());
        fixture.enter_next_epoch();
        let mut ask = |from| {
            let call = open(&fixture, 0, Call::Checkpoints { from: Epoch(from) });
            reads.route(&fixture.cx, call, None, Readiness::Asking, Gate::Shut(CallError::NoQuorum))
        };
        assert!(matches!(ask(1), Routed::Reply(Ok(Response::Checkpoints { page, .. })) if page.len() == 1));
        (0..2 * limits::DISK_READS).for_each(|_| assert!(matches!(ask(0), Routed::Waiting)));
        reads.feed_disk(&mut fixture.out);
        assert_eq!(fixture.out.take_actions().len(), limits::DISK_READS);
        reads.on_read();
        reads.feed_disk(&mut fixture.out);
        assert_eq!(fixture.out.take_actions().len(), 1);
    }
}
