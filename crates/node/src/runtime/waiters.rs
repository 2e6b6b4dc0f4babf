//! Matches the replica's replies to the calls that wait for them, and times out those whose callers hear no heartbeat.
//!
//! Each client thread has its own, so that a caller is told to retry in time even if the replica's thread is stuck on a disk.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use epochal_flow::CreditCharge;
use epochal_protocol::{Content, Request, Time};
use epochal_replica::{Call, CallError, CallId, ConnectionId, Receipts, Reply, Response, Submissions};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep_until};

use crate::access::Screen;
use crate::limits;
use crate::runtime::credit;
use crate::runtime::delivery::{Delivery, Label, Labelled};
use crate::runtime::inbox::{Inbox, Input};
use crate::runtime::mailbox::Address;
use crate::runtime::receipts::Groups;
use crate::telemetry::metrics::Metrics;

/// What one turn of the replica has for one thread.
#[derive(Clone)]
pub struct Replies {
    /// The replica's time.
    pub time: Time,
    /// Replies to single calls.
    pub each: Vec<(CallId, Reply)>,
    /// The receipts of commits, of which some are for other threads.
    pub receipts: Vec<Arc<Receipts>>,
}

impl Replies {
    /// Whether it has nothing.
    pub fn is_empty(&self) -> bool {
        self.each.is_empty() && self.receipts.is_empty()
    }
}

/// Calls that one connection has made together.
pub struct Asked {
    /// That connection.
    pub connection: ConnectionId,
    /// Its submissions.
    pub requests: Vec<(Request, Waiter)>,
    /// Its other calls.
    pub others: Vec<(Call, Waiter)>,
}

/// A call that waits for its reply. Only that reply frees its credit, so neither hanging up nor being told to retry
/// gains a client more room.
pub struct Waiter {
    label: Label,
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
    Stream { replies: Address<Delivery>, has_heartbeat: bool },
}

impl Waiter {
    /// A waiter whose latency counts from `since`, and whose reply must pass the screen if there is one.
    pub fn new(
        (call, label): (&Call, Label),
        since: Instant,
        charge: CreditCharge,
        reply_to: ReplyTo,
        screen: Option<Box<Screen>>,
    ) -> Self {
        let has_submitted = matches!(call, Call::Submit(..));
        Self { label, since, has_submitted, charge, reply_to: Some(reply_to), screen }
    }

    /// Answers a call that will not reach the replica.
    pub fn refuse(self, metrics: &Metrics, error: CallError) {
        self.charge.account().penalise(credit::now(), error.penalty_micros());
        if let Some(reply_to) = self.reply_to {
            reply_to.send(self.label, self.since, metrics.refusal(error), Some(self.charge));
        }
    }

    /// Whether its stream takes receipts in groups, and this one needs no care of its own.
    fn takes_in_group(&self, logged: &Request) -> bool {
        matches!(self.reply_to, Some(ReplyTo::Stream { has_heartbeat: true, .. }))
            && logged.credit_units() as usize <= self.charge.units()
            && self.screen.as_ref().is_none_or(|screen| screen.shows(logged))
    }
}

impl ReplyTo {
    fn send(self, label: Label, read_at: Instant, mut reply: Reply, mut charge: Option<CreditCharge>) {
        match self {
            Self::Call(caller) => {
                // The credit must be free by the time that the caller wakes.
                drop(charge);
                _ = caller.send(reply);
            }
            Self::Stream { replies, .. } => {
                if let Some(charge) = &mut charge {
                    fit_to_credit(&mut reply, charge);
                    charge.park();
                }
                replies.send(Delivery::Reply(Box::new(Labelled { label, read_at, reply, _charge: charge })))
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
    /// Calls end in nearly the order of their numbers, so a tree misses the processor's caches far less than a hash table.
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
        mut calls: mpsc::UnboundedReceiver<Asked>,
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

    /// Wakes the replica once for all these calls.
    fn forward(&mut self, asked: impl Iterator<Item = Asked>) {
        let (mut inputs, mut submissions) = (Vec::new(), Vec::new());
        for Asked { connection, requests, others } in asked {
            inputs.extend(
                others.into_iter().map(|(call, waiter)| (self.add(connection, waiter), connection, call)),
            );
            if !requests.is_empty() {
                let mut calls = Vec::with_capacity(requests.len());
                calls.extend(
                    requests.into_iter().map(|(request, waiter)| (self.add(connection, waiter), request)),
                );
                submissions.push(Submissions { connection, calls });
            }
        }
        self.inbox.push(Input::Calls(inputs, submissions));
    }

    /// Gives a call its number.
    fn add(&mut self, connection: ConnectionId, waiter: Waiter) -> CallId {
        self.calls += 1;
        // The count wraps, long after any call with the same number has ended.
        let number = self.calls << u8::BITS | u64::from(self.thread);
        let call_id = CallId(number << u16::BITS | u64::from(connection.credential as u16));
        if !matches!(waiter.reply_to, Some(ReplyTo::Stream { has_heartbeat: true, .. })) {
            self.timeouts.push_back(call_id);
        }
        self.waiting.insert(call_id, waiter);
        call_id
    }

    fn deliver(&mut self, Replies { time, each, receipts }: Replies) {
        let now = Instant::now();
        receipts.iter().for_each(|receipts| self.deliver_receipts(time, now, receipts));
        for (call_id, reply) in each {
            if let Some(waiter) = self.waiting.remove(&call_id) {
                self.answer(time, now, waiter, reply);
            }
        }
    }

    fn deliver_receipts(&mut self, time: Time, now: Instant, receipts: &Receipts) {
        let (mut groups, mut waits) = (Groups::new(receipts), Vec::<(Instant, u32)>::new());
        for (nth, (&call_id, entry)) in receipts.calls().iter().zip(receipts.entries()).enumerate() {
            if thread_of(call_id) != usize::from(self.thread) {
                continue;
            }
            let Some(waiter) = self.waiting.remove(&call_id) else { continue };
            let is_grouped = entry.request().is_some_and(|(logged, _)| waiter.takes_in_group(logged));
            match waiter {
                Waiter { label, since, charge, reply_to: Some(ReplyTo::Stream { replies, .. }), .. }
                    if is_grouped =>
                {
                    groups.add(nth, replies, label.tag, since, charge);
                    match waits.last_mut() {
                        Some((latest, calls)) if *latest == since => *calls += 1,
                        _ => waits.push((since, 1)),
                    }
                }
                waiter => self.answer(time, now, waiter, receipts.reply(nth)),
            }
        }
        groups.finish();
        self.metrics.waited(time, waits.into_iter().map(|(since, calls)| (now - since, calls)));
    }

    fn answer(&self, time: Time, now: Instant, waiter: Waiter, mut reply: Reply) {
        let Waiter { label, since, has_submitted, charge, reply_to, screen } = waiter;
        if screen.is_some_and(|screen| reply.answer.as_ref().is_ok_and(|it| !screen.lets_through(it))) {
            reply.answer = Err(CallError::Forbidden);
        }
        if let Err(error) = reply.answer {
            charge.account().penalise(credit::now(), error.penalty_micros());
        }
        if let Some(reply_to) = reply_to {
            self.metrics.replied(time, &reply, has_submitted.then(|| now - since));
            reply_to.send(label, since, reply, Some(charge));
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
                reply_to.send(
                    waiter.label,
                    waiter.since,
                    self.metrics.refusal(self.metrics.why_pending()),
                    None,
                );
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
    fn leave_unread(request: Request, charge: CreditCharge) -> Mailbox<Delivery> {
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
        let unread = Mailbox::default();
        ReplyTo::Stream { replies: unread.address(), has_heartbeat: true }.send(
            Label::default(),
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
        let replies =
            unread.iter().map(|stream| poll_fn(|context| stream.poll_take(context)).now_or_never().unwrap());
        let receipts =
            replies.filter(|it| matches!(it, Delivery::Reply(it) if it.reply.answer.is_ok())).count() as u32;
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
