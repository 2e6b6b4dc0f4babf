//! Matches the replica's replies to the calls that wait for them, and times out those whose callers hear no heartbeat.
//!
//! Each client thread has its own, so that a caller is told to retry in time even if the replica's thread is stuck on a disk.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use epochal_flow::CreditCharge;
use epochal_protocol::{AccountId, Content, Time};
use epochal_replica::{Call, CallError, CallId, ConnectionId, Reply, Response};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep_until};

use crate::access::Screen;
use crate::limits;
use crate::runtime::credit;
use crate::runtime::inbox::{Inbox, Input};
use crate::runtime::mailbox::Address;
use crate::telemetry::metrics::Metrics;

/// The replies of one turn of the replica, and its time.
pub type Replies = (Time, Vec<(CallId, Reply)>);

/// A call that waits for its reply. Only that reply frees its credit, so neither hanging up nor being told to retry
/// gains a client more room.
pub struct Waiter {
    connection: ConnectionId,
    since: Instant,
    has_submitted: bool,
    charge: CreditCharge,
    /// `None` once the caller has been told to retry.
    reply_to: Option<ReplyTo>,
    screen: Option<Box<Screen>>,
}

/// Where a reply goes.
pub enum ReplyTo {
    /// To a unary call.
    Call(oneshot::Sender<Reply>),
    /// To a stream that carries many calls. If that has a heartbeat, the call is never timed out.
    Stream { replies: Address<Labelled>, label: Label, has_heartbeat: bool },
}

/// What is needed of a streamed call to build its response.
#[derive(Clone, Copy)]
pub struct Label {
    /// The caller's tag, which the response echoes.
    pub tag: u64,
    /// For a balance read, the account.
    pub account: AccountId,
}

/// A reply on its way to a stream. It keeps its credit until the stream has taken it.
pub struct Labelled {
    /// Which call it answers.
    pub label: Label,
    /// When that call was read.
    pub read_at: Instant,
    /// The replica's reply.
    pub reply: Reply,
    _charge: Option<CreditCharge>,
}

impl Waiter {
    /// A waiter whose latency counts from `since`.
    pub fn new(
        call: &Call,
        since: Instant,
        connection: ConnectionId,
        charge: CreditCharge,
        reply_to: ReplyTo,
    ) -> Self {
        let has_submitted = matches!(call, Call::Submit(..));
        Self { connection, since, has_submitted, charge, reply_to: Some(reply_to), screen: None }
    }

    /// The same, with a screen for its reply.
    pub fn behind(self, screen: Option<Box<Screen>>) -> Self {
        Self { screen, ..self }
    }
}

impl ReplyTo {
    fn send(self, read_at: Instant, mut reply: Reply, mut charge: Option<CreditCharge>) {
        match self {
            Self::Call(caller) => {
                // The credit must be free by the time that the caller wakes.
                drop(charge);
                _ = caller.send(reply);
            }
            Self::Stream { replies, label, .. } => {
                if let Some(charge) = &mut charge {
                    fit_to_credit(&mut reply, charge);
                    charge.park();
                }
                replies.send(Labelled { label, read_at, reply, _charge: charge })
            }
        }
    }
}

/// A stream's caller may leave a reply unread for ever, so the reply must hold no more memory than its credit stands for.
///
/// A receipt's request shares the buffer of its whole block. It can also be far longer than the call, since any request
/// with a used sequence gets the receipt of the one that used it.
fn fit_to_credit(reply: &mut Reply, charge: &mut CreditCharge) {
    let Ok(Response::Receipt(receipt)) = &mut reply.answer else { return };
    let Content::Request { request, .. } = &mut receipt.entry.content else { return };
    if charge.raise_to(credit::now(), request.credit_units() as usize) {
        *request = request.copy();
    } else {
        reply.answer = Err(CallError::Busy);
    }
}

/// The low bits of the number of the credential that made a call. They end the call's own number, and so reach the
/// threads that read for it.
pub fn credential_of(call_id: CallId) -> u16 {
    call_id.0 as u16
}

/// The client thread on which a call waits. Its number comes before the credential's.
pub fn thread_of(call_id: CallId) -> usize {
    usize::from((call_id.0 >> u16::BITS) as u8)
}

/// Owns the calls that wait on one thread.
pub struct Waiters {
    inbox: Inbox,
    metrics: Arc<Metrics>,
    thread: u8,
    calls: u64,
    waiting: BTreeMap<CallId, Waiter>,
    /// The calls that can time out, oldest first. Those that have been answered are skipped at the front.
    timeouts: VecDeque<CallId>,
}

impl Waiters {
    /// Starts with no calls.
    pub fn new(thread: u8, inbox: Inbox, metrics: Arc<Metrics>) -> Self {
        Self { inbox, metrics, thread, calls: 0, waiting: BTreeMap::new(), timeouts: VecDeque::new() }
    }

    /// Forwards calls and routes replies until the replica stops. The credit that calls hold bounds both channels.
    pub async fn run(
        mut self,
        mut calls: mpsc::UnboundedReceiver<(Call, Waiter)>,
        mut replies: mpsc::UnboundedReceiver<Replies>,
    ) {
        let mut alarm = std::pin::pin!(sleep_until(Instant::now()));
        loop {
            tokio::select! {
                Some(first) = calls.recv() => {
                    // Tokio runs a task that was just woken ahead of all others, so without this each call would go alone.
                    tokio::task::yield_now().await;
                    let waiting = calls.len();
                    self.forward(std::iter::once(first).chain((0..waiting).map_while(|_| calls.try_recv().ok())));
                }
                replies = replies.recv() => match replies {
                    Some(replies) => self.deliver(replies),
                    None => return,
                },
                () = &mut alarm, if !self.timeouts.is_empty() => alarm.as_mut().reset(self.time_out_overdue()),
            }
        }
    }

    /// Gives each call a number, and wakes the replica once for the whole batch.
    fn forward(&mut self, calls: impl Iterator<Item = (Call, Waiter)>) {
        let mut inputs = Vec::with_capacity(calls.size_hint().1.unwrap_or(0));
        for (call, waiter) in calls {
            self.calls += 1;
            // The count wraps, long after any call with the same number has ended.
            let number = self.calls << u8::BITS | u64::from(self.thread);
            let call_id = CallId(number << u16::BITS | u64::from(waiter.connection.credential as u16));
            if !matches!(waiter.reply_to, Some(ReplyTo::Stream { has_heartbeat: true, .. })) {
                self.timeouts.push_back(call_id);
            }
            inputs.push((call_id, waiter.connection, call));
            self.waiting.insert(call_id, waiter);
        }
        self.inbox.push(Input::Calls(inputs));
    }

    fn deliver(&mut self, (time, replies): Replies) {
        let now = Instant::now();
        for (call_id, mut reply) in replies {
            let Some(Waiter { since, has_submitted, charge, reply_to, screen, .. }) =
                self.waiting.remove(&call_id)
            else {
                continue;
            };
            if screen.is_some_and(|screen| reply.answer.as_ref().is_ok_and(|it| !screen.lets_through(it))) {
                reply.answer = Err(CallError::Forbidden);
            }
            if let Err(error) = reply.answer {
                charge.account().penalise(credit::now(), error.penalty_micros());
            }
            if let Some(reply_to) = reply_to {
                self.metrics.replied(time, &reply, has_submitted.then(|| now - since));
                reply_to.send(since, reply, Some(charge));
            }
        }
    }

    /// Tells overdue callers to retry, and returns when the next could be overdue.
    fn time_out_overdue(&mut self) -> Instant {
        let now = Instant::now();
        while let Some(oldest) = self.timeouts.front() {
            if let Some(waiter) = self.waiting.get_mut(oldest) {
                let due = waiter.since + limits::REPLY_TIMEOUT;
                if now < due {
                    return due;
                }
                let reply_to = waiter.reply_to.take().expect("a call times out once");
                reply_to.send(waiter.since, self.metrics.refusal(self.metrics.why_pending()), None);
            }
            self.timeouts.pop_front();
        }
        now + limits::REPLY_TIMEOUT
    }
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;

    use epochal_protocol::log_tree::RangeProof;
    use epochal_protocol::*;
    use futures_util::FutureExt;

    use super::*;
    use crate::runtime::credit::{Class, Groups, Pools};
    use crate::runtime::mailbox::Mailbox;

    /// Sends a receipt for this request to a stream, and returns the end that the stream's caller does not read.
    fn leave_unread(request: Request, charge: CreditCharge) -> Mailbox<Labelled> {
        let (epoch, position, time, zero) = (Epoch(1), Position(1), Time(0), Hash::ZERO);
        let head = LedgerHead { epoch, position, time, log_root: zero, state_root: zero, effects_hash: zero };
        let receipt = Receipt {
            entry: Entry {
                position,
                epoch,
                time,
                content: Content::Request { request, outcome: Outcome::Done },
            },
            proof: RangeProof::default(),
            commit_proof: CommitProof::Checkpoint(Arc::new(head)),
        };
        let reply = Reply { epoch, position, answer: Ok(Response::Receipt(receipt)) };
        let (unread, label) = (Mailbox::default(), Label { tag: 0, account: AccountId(0) });
        ReplyTo::Stream { replies: unread.address(), label, has_heartbeat: true }.send(
            Instant::now(),
            reply,
            Some(charge),
        );
        unread
    }

    fn request(sequence: u64) -> Request {
        let id = RequestId { sender: Sender::Client(ClientId(0)), sequence: Sequence(sequence) };
        Request::sign(NetworkId::ZERO, &SecretKey::from_seed(&[1; 32]), id, &Operation::Void).unwrap()
    }

    #[test]
    fn an_unread_receipt_does_not_keep_its_block_in_memory() {
        let block = Payload::parse(Payload::new(&[request(0), request(1)]).bytes().clone()).unwrap();
        let [answered, neighbour] = [0, 1].map(|nth| block.requests()[nth].clone());
        drop(block);
        assert!(!neighbour.bytes().is_unique(), "a block's requests share one buffer");
        let charge = Pools::default().accounts(&Groups::new(1)).of(Class::Writes).charge(1);
        let _unread = leave_unread(answered, charge);
        assert!(neighbour.bytes().is_unique());
    }

    /// A short request with a sequence that is used gets the receipt of whatever used it.
    #[test]
    fn short_calls_cannot_leave_more_unread_than_their_credit_stands_for() {
        let transfer =
            Transfer { from: AccountId(0), to: AccountId(1), amount: 1, reference: Reference::ZERO };
        let operation = Operation::Transfers { all_or_nothing: false, transfers: vec![transfer; 1000] };
        let long =
            Request::sign(NetworkId::ZERO, &SecretKey::from_seed(&[1; 32]), request(0).id(), &operation)
                .unwrap();
        let pools = Pools::default();
        pools.of(Class::Writes).set_capacity(3000);
        let account = pools.accounts(&Groups::new(1)).of(Class::Writes).clone();
        let charges: Vec<_> = (0..account.credit(credit::now())).map(|_| account.charge(1)).collect();
        let unread: Vec<_> = charges.into_iter().map(|charge| leave_unread(long.clone(), charge)).collect();
        let replies = unread
            .iter()
            .map(|stream| poll_fn(|context| stream.poll_take(context)).now_or_never().unwrap().reply);
        let receipts = replies.filter(|reply| reply.answer.is_ok()).count() as u32;
        assert!((1..=1 + 1000 / long.credit_units()).contains(&receipts), "{receipts}");
    }

    #[test]
    fn receipts_that_one_credential_leaves_unread_take_no_credit_from_another() {
        let (pools, rude, polite) = (Pools::default(), Groups::new(1), Groups::new(2));
        pools.of(Class::Writes).set_capacity(3000);
        let credit_of = |groups| pools.accounts(groups).of(Class::Writes).credit(credit::now());
        let (before, request, mut unread) = (credit_of(&polite), request(0), Vec::new());
        for connection in (0..40).map(|_| pools.accounts(&rude)) {
            let account = connection.of(Class::Writes);
            while account.has_credit(credit::now()) {
                unread.push(leave_unread(request.clone(), account.charge(1)));
            }
        }
        assert_eq!((credit_of(&polite), credit_of(&rude)), (before, crate::limits::WRITE_CREDIT.floor));
    }
}
