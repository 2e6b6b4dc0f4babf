//! How a shell carries messages: the streams of a link, what waits to be sent on each, and what has yet to be paid for.
//!
//! Each [`TrafficClass`] has a stream of its own, with credit-based flow control as in HTTP/2. A recipient gives credit back
//! only as the sender's [budget](crate::Replica::pay) allows, so it can slow one stream and go on reading the others.
//! The node and the simulator both run this code. Journal 1260 has the reasons.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use epochal_protocol::Time;

/// Credit is granted in amounts of at least this many bytes.
pub const GRANT_BYTES: usize = 128 << 10;
/// A message goes in pieces of this size, between which more urgent ones can pass.
pub const PIECE_BYTES: usize = 16 << 10;
/// The least time between two reports of one link's [`Progress`].
const REPORT_PERIOD: Duration = Duration::from_millis(50);
/// Bytes that may wait to be sent on one stream. Messages beyond that are dropped.
pub const QUEUE_BYTES: usize = 8 << 20;
/// Requests that have waited this long to be sent are dropped. Their leader has most likely stepped down, and their node still
/// holds them.
const REQUESTS_SHELF_LIFE: Duration = Duration::from_millis(500);

/// The kinds of traffic, most urgent first. A message may pass those of a later class, and never any other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum TrafficClass {
    /// Votes, certificates, headers and all else that is small.
    Votes,
    /// Blocks, shards and overdue lists.
    Payloads,
    /// Requests on their way to a leader.
    Requests,
    /// Entries and state, and the requests for them.
    CatchUp,
}

impl TrafficClass {
    /// Most urgent first.
    pub const ALL: [Self; 4] = [Self::Votes, Self::Payloads, Self::Requests, Self::CatchUp];

    /// All the credit of one stream. It bounds what the recipient holds, and what can be sent in a round trip. Votes need no
    /// grant: when their window is full, the recipient stops reading the link. Both ends must agree on these.
    pub const fn window(self) -> usize {
        match self {
            Self::Votes => 384 << 10,
            Self::Requests => 2 << 20,
            Self::Payloads | Self::CatchUp => 4 << 20,
        }
    }

    /// What a message of this length counts for. A floor bounds a flood of tiny ones.
    pub fn cost(self, length: usize) -> usize {
        length.max(if self == Self::Requests { 256 } else { 1 << 10 })
    }

    /// The credit that it takes. That is never more than an idle stream is sure to have been granted.
    pub fn credit(self, length: usize) -> usize {
        self.cost(length).min(self.window() - GRANT_BYTES)
    }
}

/// The messages that wait to be sent on one stream, and the credit for them.
#[derive(Debug)]
pub struct SendQueue<T> {
    class: TrafficClass,
    /// Each with the time at which it was offered, and its length.
    waiting: VecDeque<(Time, usize, T)>,
    bytes: usize,
    credit: usize,
}

impl<T> SendQueue<T> {
    /// An empty queue, which has no credit until the recipient grants some.
    pub fn new(class: TrafficClass) -> Self {
        Self { class, waiting: VecDeque::new(), bytes: 0, credit: 0 }
    }

    /// Queues a message of this length, and returns whether there was room.
    pub fn offer(&mut self, now: Time, length: usize, message: T) -> bool {
        self.expire(now);
        let has_room = self.bytes < QUEUE_BYTES;
        if has_room {
            self.bytes += length;
            self.waiting.push_back((now, length, message));
        }
        has_room
    }

    /// Takes credit from the recipient, up to the window. Returns whether all of it fitted.
    pub fn grant(&mut self, bytes: usize) -> bool {
        let sum = self.credit + bytes;
        self.credit = sum.min(self.class.window());
        self.credit == sum
    }

    /// The next message, if there is credit for it.
    pub fn pop(&mut self, now: Time) -> Option<T> {
        self.expire(now);
        let &(_, length, _) = self.waiting.front()?;
        if self.class != TrafficClass::Votes {
            self.credit = self.credit.checked_sub(self.class.credit(length))?;
        }
        self.bytes -= length;
        self.waiting.pop_front().map(|(.., message)| message)
    }

    /// Whether no message waits.
    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    /// Takes out all that waits.
    pub fn drain(&mut self) -> impl Iterator<Item = T> {
        self.bytes = 0;
        self.waiting.drain(..).map(|(.., message)| message)
    }

    fn expire(&mut self, now: Time) {
        while self.class == TrafficClass::Requests
            && let Some((_, length, _)) =
                self.waiting.pop_front_if(|(at, ..)| *at + REQUESTS_SHELF_LIFE <= now)
        {
            self.bytes -= length;
        }
    }
}

/// Decides when a shell raises [`Event::Arriving`](crate::Event::Arriving) for one link.
#[derive(Debug, Default)]
pub struct Progress {
    unreported: usize,
    next_report: Time,
}

impl Progress {
    /// A piece has come that is not its message's last. Returns the bytes to report, if it is time to.
    pub fn on_piece(&mut self, now: Time, class: TrafficClass) -> Option<usize> {
        if class != TrafficClass::CatchUp {
            return None;
        }
        self.unreported += PIECE_BYTES;
        (now >= self.next_report).then(|| {
            self.next_report = now + REPORT_PERIOD;
            std::mem::take(&mut self.unreported)
        })
    }
}

/// The credit of messages that have been handled, by stream, until their senders have paid for them.
#[derive(Debug)]
pub struct Unpaid<K, T> {
    /// Each with the number of the last payment that it made.
    streams: BTreeMap<K, (u64, VecDeque<T>)>,
    payments: u64,
}

impl<K, T> Default for Unpaid<K, T> {
    fn default() -> Self {
        Self { streams: BTreeMap::new(), payments: 0 }
    }
}

impl<K: Ord, T> Unpaid<K, T> {
    /// Keeps a message's credit.
    pub fn push(&mut self, stream: K, credit: T) {
        self.streams.entry(stream).or_default().1.push_back(credit);
    }

    /// Gives up the credit that `pay` accepts, and says when to try the rest again. The stream that has waited longest for a
    /// payment goes first, so those that share a budget take turns.
    pub fn settle(&mut self, mut pay: impl FnMut(&K, &T) -> Result<(), Time>) -> (Vec<T>, Time) {
        let (mut paid, mut retry) = (Vec::new(), Time::NEVER);
        let mut streams = Vec::from_iter(&mut self.streams);
        streams.sort_by_key(|(_, (last_payment, _))| *last_payment);
        for (stream, (last_payment, credits)) in streams {
            let mut is_paid =
                |credit: &mut T| pay(stream, credit).map_err(|at| retry = retry.min(at)).is_ok();
            while let Some(credit) = credits.pop_front_if(&mut is_paid) {
                self.payments += 1;
                *last_payment = self.payments;
                paid.push(credit);
            }
        }
        self.streams.retain(|_, (_, credits)| !credits.is_empty());
        (paid, retry)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::limits::MAX_MESSAGE_BYTES;

    #[test]
    fn only_votes_are_sent_without_credit_and_the_largest_message_needs_no_more_than_an_idle_stream_has() {
        for class in TrafficClass::ALL {
            let mut queue = SendQueue::new(class);
            assert_eq!(
                [1, 2, 3].map(|nth| queue.offer(Time(0), MAX_MESSAGE_BYTES, nth)),
                [true, true, false]
            );
            if class != TrafficClass::Votes {
                assert_eq!(queue.pop(Time(0)), None);
                assert!(queue.grant(class.window() - GRANT_BYTES));
            }
            assert_eq!(queue.pop(Time(0)), Some(1));
            assert_eq!(queue.pop(Time(0)).is_some(), class == TrafficClass::Votes);
        }
    }

    #[test]
    fn requests_that_have_long_waited_for_credit_make_way_for_new_ones_and_payloads_do_not() {
        let sent = [TrafficClass::Requests, TrafficClass::Payloads].map(|class| {
            let (mut queue, later) = (SendQueue::new(class), Time(0) + REQUESTS_SHELF_LIFE);
            queue.offer(Time(0), 100, "old");
            queue.offer(later, 100, "new");
            queue.grant(GRANT_BYTES);
            queue.pop(later).unwrap()
        });
        assert_eq!(sent, ["new", "old"]);
    }

    #[test]
    fn streams_that_share_a_budget_are_paid_for_in_turn() {
        let mut unpaid = Unpaid::default();
        (0..30).for_each(|nth| unpaid.push(nth / 10, nth));
        let paid = [(); 6].map(|()| {
            let mut budget = Some(());
            let (paid, retry) = unpaid.settle(|_, _| budget.take().ok_or(Time(7)));
            assert_eq!(retry, Time(7));
            paid
        });
        assert_eq!(paid.concat(), [0, 10, 20, 1, 11, 21]);
    }
}
