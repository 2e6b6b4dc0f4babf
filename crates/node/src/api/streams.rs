//! Many calls over one gRPC stream, which is the hot path.
//!
//! A stream has no task of its own: polling for responses is also what reads calls. It is read only while its connection
//! has credit, and while its caller reads the responses. A refusal would cost the node work and the sender nothing;
//! an unread socket is the other way round.

use std::collections::VecDeque;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use epochal_api::{Credit, GATHERED_CALLS, MAX_BATCH_CALLS};
use epochal_replica::CallError;
use futures_util::{Stream, StreamExt};
use tokio::task::coop;
use tokio::time::{Instant, Sleep, sleep_until};
use tonic::{Status, Streaming};

use super::batches::{Message, Streamed};
use super::{methods, responses};
use crate::limits;
use crate::runtime::credit::Class;
use crate::runtime::delivery::Delivery;
use crate::runtime::dispatcher::Caller;
use crate::runtime::mailbox::Mailbox;
use crate::runtime::waiters::ReplyTo;
use crate::runtime::{credit, gathering, moderation};

/// The responses of one stream, in the order in which they become ready.
pub struct Answers<M: Message> {
    caller: Caller,
    /// Gone once the caller has finished sending. The stream then ends with the last reply.
    intake: Option<Streaming<M>>,
    /// The calls of the latest message that there has been no credit for.
    unread: std::vec::IntoIter<M::Call>,
    replies: Mailbox<Delivery>,
    pending: Pending,
    /// How many those are.
    unanswered: usize,
    /// `None` before the first response, which goes at once.
    last_response: Option<Instant>,
    timer: Pin<Box<Sleep>>,
}

/// The calls of one stream that are with the replica, counted by when they were read, oldest first.
#[derive(Default)]
struct Pending(VecDeque<(Instant, usize)>);

impl Pending {
    fn insert(&mut self, read_at: Instant, calls: usize) {
        match self.0.back_mut() {
            Some((latest, count)) if *latest == read_at => *count += calls,
            _ => self.0.push_back((read_at, calls)),
        }
    }

    fn remove(&mut self, read_at: Instant, calls: usize) {
        let nth = self.0.binary_search_by_key(&read_at, |(at, _)| *at).expect("a call is answered once");
        self.0[nth].1 -= calls;
        if self.0[nth].1 == 0 {
            self.0.remove(nth);
        }
        if self.0.is_empty() {
            self.0.shrink_to(16);
        }
    }

    /// When the call that has waited longest was read.
    fn oldest(&self) -> Option<Instant> {
        self.0.front().map(|(at, _)| *at)
    }
}

// Nothing in it is pinned in place.
impl<M: Message> Unpin for Answers<M> {}

impl<M: Message> Answers<M> {
    /// Answers `calls` within the caller's credit.
    pub fn new(caller: Caller, calls: Streaming<M>) -> Self {
        Self {
            caller,
            intake: Some(calls),
            unread: Vec::new().into_iter(),
            replies: Mailbox::default(),
            pending: Pending::default(),
            unanswered: 0,
            last_response: None,
            timer: Box::pin(sleep_until(Instant::now())),
        }
    }

    /// The time that is wanted between this stream's messages, each way. Reads have too little credit to wait.
    fn gathering(&self, now: Instant) -> Duration {
        if M::HAS_HEARTBEAT && M::Call::CLASS == Class::Writes {
            gathering::period(now.into())
        } else {
            Duration::ZERO
        }
    }

    /// Until when the replies that are ready should wait for others, if they should.
    fn held_until(&self, now: Instant) -> Option<Instant> {
        let until = self.last_response? + self.gathering(now);
        let ready = || self.replies.size_of_first(GATHERED_CALLS, Delivery::calls);
        (now < until && (1..self.unanswered.min(GATHERED_CALLS)).contains(&ready())).then_some(until)
    }

    /// Moves the replies that are ready into the response.
    fn take_replies(&mut self, context: &mut Context, response: &mut M::Builder) {
        while !M::is_full(response)
            && let Poll::Ready(delivery) = self.replies.poll_take(context)
        {
            match delivery {
                Delivery::Reply(one) => {
                    self.count_answered((one.read_at, 1));
                    M::add(response, one.label, Ok(one.reply));
                }
                Delivery::Receipts(proved) => {
                    proved.read_at.into_iter().for_each(|read| self.count_answered(read));
                    M::add_receipts(response, proved.group);
                }
            }
        }
    }

    fn count_answered(&mut self, (read_at, calls): (Instant, usize)) {
        self.pending.remove(read_at, calls);
        self.unanswered -= calls;
    }

    /// Passes calls to the replica while there is credit. Returns whether it stopped for want of that.
    fn read_calls(
        &mut self,
        context: &mut Context,
        now: Instant,
        response: &mut M::Builder,
    ) -> Result<bool, Status> {
        let (account, time) = (self.caller.account(M::Call::CLASS), credit::now());
        while let Some(messages) = &mut self.intake {
            let room = account.credit(time).saturating_sub(account.used());
            if room == 0 {
                return Ok(true);
            }
            if self.unread.len() == 0 {
                let Poll::Ready(message) = messages.poll_next_unpin(context) else { break };
                moderation::count_message();
                match message.transpose()?.map(M::into_calls) {
                    Some(calls) if calls.len() > MAX_BATCH_CALLS => {
                        return Err(Status::out_of_range(format!(
                            "a batch has at most {MAX_BATCH_CALLS} calls"
                        )));
                    }
                    Some(calls) if calls.is_empty() => {
                        account.penalise(time, CallError::Malformed("").penalty_micros())
                    }
                    Some(calls) => self.unread = calls.into_iter(),
                    None => self.intake = None,
                }
                continue;
            }
            // What there is credit for goes as one batch. A refusal ends it, since its penalty may stop the credit.
            let (mut batch, mut taken) = (Vec::with_capacity(self.unread.len().min(room)), 0);
            while taken < room
                && let Some((label, call)) = self.unread.next().map(|call| call.parse())
            {
                match methods::admit(&self.caller, call) {
                    Ok(call) => {
                        taken += Class::of(&call).1;
                        batch.push((call, label));
                    }
                    Err(refusal) => {
                        account.penalise(time, CallError::Malformed("").penalty_micros());
                        M::add(response, label, Err(refusal));
                        break;
                    }
                }
            }
            if !batch.is_empty() {
                self.pending.insert(now, batch.len());
                self.unanswered += batch.len();
                gathering::count_calls(batch.len());
                let reply_to =
                    || ReplyTo::Stream { replies: self.replies.address(), has_heartbeat: M::HAS_HEARTBEAT };
                self.caller.submit(batch, now, reply_to);
            }
            if M::is_full(response) {
                break;
            }
        }
        Ok(false)
    }

    /// When the next heartbeat is due, unless a reply comes first. It is frequent while the caller is waiting, so that
    /// silence soon tells it that this node is frozen.
    fn next_heartbeat(&self, now: Instant, is_blocked: bool) -> Instant {
        let Some(last) = self.last_response else { return now };
        let idle = last + limits::IDLE_HEARTBEAT;
        if let Some(oldest) = self.pending.oldest() {
            idle.min(last.max(oldest) + limits::BUSY_HEARTBEAT)
        } else if is_blocked {
            last + limits::BUSY_HEARTBEAT
        } else {
            idle
        }
    }

    fn credit(&self, now: Instant) -> Credit {
        let account = self.caller.account(M::Call::CLASS);
        let units = account.credit(credit::now());
        let metrics = &self.caller.dispatcher.metrics;
        // It goes by the oldest call, since a queue that moves can still outlast a caller's deadline.
        let delay = if self.pending.oldest().is_some_and(|oldest| now >= oldest + limits::IDLE_HEARTBEAT) {
            Some(metrics.why_pending())
        } else {
            // Some of what the caller has sent is still on its way, so this node never sees all of the credit in use.
            (2 * account.used() >= units).then(|| metrics.why_not_admitted())
        };
        Credit {
            gather_ms: self.gathering(now).as_millis() as u32,
            units: units as u32,
            delay: delay.map(responses::problem),
        }
    }
}

impl<M: Message> Stream for Answers<M> {
    type Item = Result<M::Response, Status>;

    fn poll_next(self: Pin<&mut Self>, context: &mut Context) -> Poll<Option<Self::Item>> {
        let (this, now, mut response) = (self.get_mut(), Instant::now(), M::Builder::default());
        // A stream that always has more to send must still give the thread's other tasks their turns.
        let budget = ready!(coop::poll_proceed(context));
        let held_until = this.held_until(now);
        if held_until.is_none() {
            this.take_replies(context, &mut response);
        }
        // Replies cannot keep calls from being read for long, since they run out unless more calls are.
        let is_blocked = !M::is_full(&response) && this.read_calls(context, now, &mut response)?;
        let heartbeat = this.next_heartbeat(now, is_blocked);
        if !M::is_empty(&response) || (M::HAS_HEARTBEAT && heartbeat <= now) {
            budget.made_progress();
            this.last_response = Some(now);
            return Poll::Ready(Some(Ok(M::finish(response, || this.credit(now)))));
        }
        if this.intake.is_none() && this.pending.oldest().is_none() {
            return Poll::Ready(None);
        }
        // Credit that other connections free wakes nobody, so a blocked stream looks again by the clock.
        let wake = match (M::HAS_HEARTBEAT, is_blocked) {
            (true, _) => held_until.unwrap_or(heartbeat),
            (false, true) => now + limits::BUSY_HEARTBEAT,
            (false, false) => return Poll::Pending,
        };
        if this.timer.is_elapsed() || wake < this.timer.deadline() {
            this.timer.as_mut().reset(wake);
        }
        if this.timer.as_mut().poll(context).is_ready() {
            context.waker().wake_by_ref();
        }
        Poll::Pending
    }
}
