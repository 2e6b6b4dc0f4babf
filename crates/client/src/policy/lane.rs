//! One client's stream to one validator: its credit, and what is in flight on it.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use epochal_protocol::Time;

use super::call::Tag;
use super::health::{Fault, Validator};
use super::limits;

/// A call stays in flight, and keeps its credit, until this validator answers it. That holds even if the call has
/// been answered elsewhere or cancelled, because the validator still counts it.
#[derive(Debug)]
pub(super) struct Lane<V> {
    /// Unique among the lanes that the client has ever had, and never zero.
    pub id: u64,
    pub validator: V,
    /// `None` until the validator has been heard.
    credit: Option<u32>,
    used: u64,
    /// All the credit that its replies have freed.
    freed: u64,
    /// What was `used` and `freed` when it last refused a call that was within its credit.
    refused_at: Option<(u64, u64)>,
    in_flight: BTreeMap<Tag, Sent>,
    /// The sends that may yet time out, oldest first. Those that have been answered are skipped at the front.
    timers: VecDeque<(Tag, Time)>,
    pub last_sent: Time,
    /// When it last gave an answer that no other validator can have brought about.
    pub last_served: Time,
    /// When the latest of the calls that it has answered was sent.
    pub newest_answered: Time,
    /// For how long it has owed answers and sent nothing, in whole ticks.
    silence: Duration,
    /// A message from it is being verified. The time that takes is ours, and not the validator's silence.
    is_verifying: bool,
    /// It has missed its heartbeats, and gets nothing more until it is heard again.
    pub is_frozen: bool,
}

#[derive(Clone, Copy, Debug)]
struct Sent {
    at: Time,
    cost: u32,
    freed_before: u64,
}

impl<V: Validator> Lane<V> {
    pub fn new(id: u64, validator: V) -> Self {
        Self {
            id,
            validator,
            credit: None,
            used: 0,
            freed: 0,
            refused_at: None,
            in_flight: BTreeMap::new(),
            timers: VecDeque::new(),
            last_sent: Time(0),
            last_served: Time(0),
            newest_answered: Time(0),
            silence: Duration::ZERO,
            is_verifying: false,
            is_frozen: false,
        }
    }

    pub fn has_room(&self) -> bool {
        !self.is_frozen && self.used < self.limit()
    }

    /// The validator's credit, within a cap of our own. One that has refused a call within its credit is believed only as
    /// far as it has taken calls, and a little more with each reply.
    ///
    /// One call may always be in flight. So a validator that grants nothing for ever is found out by a timeout.
    pub fn limit(&self) -> u64 {
        let granted = self.credit.unwrap_or(limits::INITIAL_CREDIT).min(limits::MAX_CREDIT);
        let taken =
            self.refused_at.map(|(used, freed)| used + (self.freed - freed) / limits::REPLIES_PER_INCREASE);
        taken.unwrap_or(u64::MAX).min(granted.into()).max(1)
    }

    /// The validator had no room for a call, which is no longer in flight.
    pub fn on_busy(&mut self) {
        self.refused_at = Some((self.used, self.freed));
    }

    /// The credit that its calls in flight take.
    pub fn used(&self) -> u64 {
        self.used
    }

    /// Whether the validator grants little to a client that needs it. An idle validator of a large committee also grants
    /// little, so that alone says nothing.
    pub fn is_short_of_credit(&self) -> bool {
        self.credit.is_some_and(|credit| credit < limits::SCARCE_CREDIT && 2 * self.used >= credit.into())
    }

    /// Whether the validator has stated a credit of at least so much, and has not gone back on that.
    pub fn grants(&self, credit: u32) -> bool {
        self.credit.is_some() && self.limit() >= credit.into()
    }

    /// Whether its first credit is still on its way.
    pub fn is_opening(&self) -> bool {
        self.credit.is_none() && !self.is_frozen
    }

    pub fn carries(&self, tag: Tag) -> bool {
        self.in_flight.contains_key(&tag)
    }

    pub fn tags(&self) -> impl Iterator<Item = Tag> {
        self.in_flight.keys().copied()
    }

    pub fn on_sent(&mut self, now: Time, tag: Tag, cost: u32) {
        let earlier = self.in_flight.insert(tag, Sent { at: now, cost, freed_before: self.freed });
        assert!(earlier.is_none(), "a call is in flight at most once on each lane");
        self.timers.push_back((tag, now));
        self.used += u64::from(cost);
        self.last_sent = now;
    }

    /// Frees a call's credit. Returns when it was sent, or `None` if it is not in flight here.
    pub fn on_reply(&mut self, tag: Tag) -> Option<Time> {
        let sent = self.in_flight.remove(&tag)?;
        self.used -= u64::from(sent.cost);
        self.freed += u64::from(sent.cost);
        Some(sent.at)
    }

    /// How long a call may queue here while the validator answers those before it. Resending a long queue that is moving
    /// would only double the work. But one that has barely moved is a validator's way of holding calls for ever.
    pub fn queueing_limit(&self, tag: Tag) -> Duration {
        let freed = self.freed - self.in_flight[&tag].freed_before;
        if freed * u64::from(limits::QUEUE_TIMEOUTS) >= self.used {
            limits::QUEUE_TIMEOUTS * limits::MAX_TIMEOUT
        } else {
            limits::MAX_TIMEOUT
        }
    }

    pub fn on_message(&mut self) {
        self.silence = Duration::ZERO;
        self.is_verifying = true;
    }

    pub fn on_credit(&mut self, credit: u32) {
        self.silence = Duration::ZERO;
        self.is_verifying = false;
        self.is_frozen = false;
        self.credit = Some(credit);
    }

    /// Freezes the lane after too many ticks of silence. A validator that other streams still hear is only busy, so it
    /// gets longer and is not ejected for all clients. One that none hears gets only a little longer in an overload, since the
    /// stall that a frozen leader causes looks like one.
    pub fn count_silence(&mut self, now: Time, timeout: Duration, is_overloaded: bool) {
        let is_heard = now < self.validator.health().last_heard() + timeout;
        let limit = match (is_heard, is_overloaded) {
            (true, _) => limits::MAX_TIMEOUT,
            (false, true) => limits::MAX_TIMEOUT.min(timeout + limits::MIN_TIMEOUT),
            (false, false) => timeout,
        };
        if self.tick_silence(limit) && !is_heard {
            self.validator.health().eject(now, Fault::Down);
        }
    }

    /// Counts one tick, and returns true when the validator has just been silent for longer than `timeout`. A new
    /// lane gets the longest silence that any does, since it may have to connect.
    fn tick_silence(&mut self, timeout: Duration) -> bool {
        if self.in_flight.is_empty() || self.is_verifying {
            self.silence = Duration::ZERO;
        } else {
            self.silence += limits::TICK;
        }
        let limit = if self.credit.is_some() { timeout } else { timeout.max(limits::MAX_SILENCE) };
        self.silence > limit && !std::mem::replace(&mut self.is_frozen, true)
    }

    /// The oldest send that is still in flight, and of a call that still `depends` on it.
    pub fn oldest_timer(&mut self, depends: impl Fn(Tag) -> bool) -> Option<(Tag, Time)> {
        while let Some(&(tag, at)) = self.timers.front() {
            if self.in_flight.get(&tag).is_some_and(|sent| sent.at == at) && depends(tag) {
                return Some((tag, at));
            }
            self.timers.pop_front();
        }
        None
    }

    pub fn stop_oldest_timer(&mut self) {
        self.timers.pop_front();
    }

    pub fn restart_oldest_timer(&mut self, now: Time) {
        let (tag, _) = self.timers.pop_front().expect("there is an oldest timer");
        self.in_flight.get_mut(&tag).expect("it is in flight").at = now;
        self.timers.push_back((tag, now));
    }
}
