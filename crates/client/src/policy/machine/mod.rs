//! The state machine: one queue of calls, and the rules that send a call again.

mod gauges;
mod overdue;

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use epochal_protocol::{Position, SeededRng, Time};
use rand::{RngExt, SeedableRng};

pub use self::gauges::{Gauges, LaneGauges};
use super::balancer::{Balancer, Choice};
use super::by_tag::ByTag;
use super::call::{Call, Refusal, Tag};
use super::health::{Fault, Validator};
use super::limits;
use super::progress::Progress;

/// What a policy's calls are. A client has one policy for each kind.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// Submissions on a stream. They wait for consensus, so their silence may be the whole network's.
    Submissions,
    /// Reads on a stream. Each validator answers them by itself.
    Reads,
    /// A call that has no stream, and so no credit and no heartbeat.
    Unary,
}

/// What the policy's owner must do.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action<V> {
    /// Send the call on the lane to this validator, which must be opened if there is none.
    Send(V, Tag),
    /// Close the lane to this validator, and report nothing more of it.
    Close(V),
    /// Ask this validator whether it is ready, and [reinstate](super::Health::reinstate) it if so.
    CheckHealth(V),
    /// The call has ended, because so many validators turned it down.
    GiveUp(Tag, usize),
}

/// One client's flow control and failover, for calls of one [`Kind`].
///
/// After any input, and at its [`deadline`](Self::deadline), its owner calls [`poll`](Self::poll) until that returns
/// `None`. It keeps these invariants:
///
/// - Calls are first sent in the order of their tags, and one that must go again goes before any new one.
/// - No call is first sent while one that is [`limits::MAX_CALLS`] older is unanswered.
/// - No call is sent on a lane that has used up its credit. No call is held back for any other reason than these, or a
///   refusal.
#[derive(Debug)]
pub struct Policy<V> {
    kind: Kind,
    progress: Arc<Progress>,
    balancer: Balancer<V>,
    rng: SeededRng,
    /// Every call that has not ended. Those from `unsent` on have never been sent, and are the queue.
    calls: ByTag<Call<V>>,
    unsent: Tag,
    next_tag: Tag,
    /// Calls that must go again: now, after a back-off, or once the network commits again.
    retries: BTreeSet<Tag>,
    backing_off: BTreeSet<(Time, Tag)>,
    awaiting_quorum: BTreeSet<Tag>,
    actions: VecDeque<Action<V>>,
    /// Sends other than the first of each call.
    resends: u64,
    /// The time of the latest poll.
    now: Time,
    next_tick: Time,
    /// What [`Progress::newest_committed`] said a tick ago. When a stall ends, some validators answer a little before
    /// the others, and this delay keeps those from being blamed.
    newest_committed: Time,
}

impl<V: Validator> Policy<V> {
    /// A policy with no validators yet. The seed is for jitter, and should differ between clients.
    pub fn new(kind: Kind, progress: Arc<Progress>, seed: u64) -> Self {
        Self {
            kind,
            progress,
            balancer: Balancer::new(if kind == Kind::Submissions { limits::INITIAL_CREDIT } else { 0 }),
            rng: SeededRng::seed_from_u64(seed),
            calls: ByTag::default(),
            unsent: 0,
            next_tag: 0,
            retries: BTreeSet::new(),
            backing_off: BTreeSet::new(),
            awaiting_quorum: BTreeSet::new(),
            actions: VecDeque::new(),
            resends: 0,
            now: Time(0),
            next_tick: Time(0),
            newest_committed: Time(0),
        }
    }

    /// Names the validators that may be used, the most preferred first. What is in flight stays where it is.
    pub fn set_validators(&mut self, validators: Vec<V>) {
        self.balancer.validators = validators;
    }

    /// The validator that a new call would go to, if it had credit.
    pub fn preferred(&self, now: Time) -> Option<&V> {
        self.balancer.preferred(now)
    }

    /// Queues a call that takes `cost` of a lane's credit.
    pub fn push(&mut self, now: Time, cost: u32) -> Tag {
        if self.calls.is_empty() {
            self.next_tick = now + limits::TICK;
        }
        let tag = self.next_tag;
        self.next_tag += 1;
        self.calls.push(tag, Call::new(cost));
        tag
    }

    /// Sends the call to another validator than the usual one. If it has gone there already, one copy is sent.
    pub fn divert(&mut self, now: Time, tag: Tag) {
        let Some(call) = self.calls.get_mut(tag) else { return };
        match (call.sends, self.balancer.preferred(now)) {
            (0, Some(usual)) => call.mark_tried(usual),
            (1, _) if call.history().is_none() && self.balancer.has_alternative(tag, call) => {
                self.retries.insert(tag);
            }
            _ => {}
        }
    }

    /// Ends a call that is no longer wanted.
    pub fn cancel(&mut self, tag: Tag) {
        self.remove(tag);
    }

    /// Whether the call is on its way to some validator, or with one.
    pub fn is_in_flight(&self, tag: Tag) -> bool {
        self.balancer.lanes.iter().any(|lane| lane.carries(tag))
    }

    /// The validator whose answer the call waits for, unless it waits to be sent.
    pub fn awaited_from(&self, tag: Tag) -> Option<&V> {
        let call = self.calls.get(tag)?;
        let lane = self.balancer.lanes.iter().find(|lane| lane.id == call.lane && lane.carries(tag))?;
        (!self.retries.contains(&tag)).then_some(&lane.validator)
    }

    /// The calls that are in flight at one validator.
    pub fn in_flight_at(&self, validator: &V) -> Vec<Tag> {
        self.balancer
            .lane_index(validator)
            .map_or_else(Vec::new, |index| self.balancer.lanes[index].tags().collect())
    }

    /// A message has come from the validator, and is being verified. [`Self::on_credit`] must follow.
    pub fn on_message(&mut self, validator: &V) {
        if let Some(lane) = self.balancer.lane_mut(validator) {
            lane.on_message();
        }
    }

    /// The validator has stated its credit. That is also its heartbeat.
    pub fn on_credit(&mut self, now: Time, validator: &V, credit: u32) {
        let Some(index) = self.balancer.lane_index(validator) else { return };
        self.balancer.lanes[index].on_credit(credit);
        validator.health().on_heard(now);
        if self.kind == Kind::Submissions && self.balancer.lanes[index].is_short_of_credit() {
            validator.health().on_congestion(now);
        }
        if self.is_idle(now, index) {
            self.close(index);
        }
    }

    /// The validator gave an answer that verified under a ledger head at `head`. Returns how often the call was sent,
    /// unless it had ended before.
    pub fn on_answer(&mut self, now: Time, validator: &V, tag: Tag, head: Position) -> Option<u32> {
        let lane = self.balancer.lane_mut(validator)?;
        let sent = lane.on_reply(tag)?;
        let is_first_of_message = lane.last_served < now;
        lane.newest_answered = lane.newest_answered.max(sent);
        // A validator that sat on a request can still give its receipt, once another has done the work.
        let is_unaided = self.calls.get(tag)?.lane == lane.id;
        if is_unaided && is_first_of_message {
            lane.last_served = now;
            self.balancer.forgive(now, validator);
            if self.kind == Kind::Submissions {
                let rival = self.progress.rival_latency(now, validator.health(), now - sent);
                validator.health().on_latency(now, now - sent, self.progress.usual(), rival);
                validator.health().on_served(now);
            }
        }
        if self.kind == Kind::Submissions && is_first_of_message {
            self.progress.on_receipt(now, sent, head);
        }
        let call = self.remove(tag)?;
        if let Some(slow) = call.history().and_then(|history| history.overdue_at.as_ref())
            && !self.is_serving(now, slow, self.timeout())
        {
            self.balancer.penalty(slow).avoided_until = now + limits::EJECT_SLOW;
        }
        Some(call.sends)
    }

    /// The validator said why it gives no answer.
    pub fn on_refusal(&mut self, now: Time, validator: &V, tag: Tag, refusal: Refusal) {
        let Some(lane) = self.balancer.lane_mut(validator) else { return };
        let (lane_id, Some(_)) = (lane.id, lane.on_reply(tag)) else { return };
        if matches!(refusal, Refusal::Busy(_)) {
            lane.on_busy();
        }
        if self.kind == Kind::Unary {
            self.balancer.lanes.retain(|lane| lane.id != lane_id);
        }
        match refusal {
            Refusal::Busy(delay) => self.pause(now, validator, delay),
            Refusal::Unavailable | Refusal::NoQuorum => {
                validator.health().eject(now, Fault::Down);
                self.pause(now, validator, Duration::ZERO);
            }
            _ => {}
        }
        let Some(call) = self.calls.get_mut(tag) else { return };
        call.history_mut().refusals += 1;
        let refusals = call.history_mut().refusals;
        let mut delay = None;
        match refusal {
            Refusal::Busy(_) | Refusal::Unavailable | Refusal::NoQuorum => {}
            Refusal::Later(asked) => {
                if refusals % limits::REFUSALS == 0 {
                    call.mark_tried(validator);
                    // If another then serves the call, later ones do not go through the same wait.
                    if self.kind != Kind::Unary {
                        call.history_mut().overdue_at.get_or_insert_with(|| validator.clone());
                    }
                }
                delay = Some(asked);
            }
            Refusal::Elsewhere => {
                call.mark_tried(validator);
                delay = (refusals >= self.balancer.validators.len()).then_some(Duration::ZERO);
            }
            Refusal::Unsupported | Refusal::Declined => {
                let history = call.history_mut();
                history.excluded.push(validator.clone());
                history.declines[usize::from(validator.is_listed())] +=
                    usize::from(refusal == Refusal::Declined);
            }
        }
        if call.lane != lane_id {
            return;
        }
        self.retries.remove(&tag);
        if refusal == Refusal::NoQuorum && self.kind == Kind::Submissions && !self.progress.is_live(now) {
            self.awaiting_quorum.insert(tag);
        } else if let Some(at_least) = delay {
            let due = now + self.backoff(refusals - 1, at_least);
            self.backing_off.insert((due, tag));
        } else {
            self.retries.insert(tag);
        }
    }

    /// The lane to the validator has failed, and is closed. With a fault, all clients keep away from the validator.
    pub fn on_failure(&mut self, now: Time, validator: &V, fault: Option<Fault>) {
        if let Some(fault) = fault {
            validator.health().eject(now, fault);
        }
        self.pause(now, validator, Duration::ZERO);
        if let Some(index) = self.balancer.lane_index(validator) {
            self.abandon(index);
        }
    }

    /// The validators that it may use.
    pub fn validators(&self) -> &[V] {
        &self.balancer.validators
    }

    /// The next thing to do now.
    pub fn poll(&mut self, now: Time) -> Option<Action<V>> {
        self.now = now;
        if !self.calls.is_empty() && self.next_tick <= now {
            self.next_tick = now + limits::TICK;
            self.tick(now);
        }
        while let Some(&(_, tag)) = self.backing_off.first().filter(|(due, _)| *due <= now) {
            self.backing_off.pop_first();
            if self.calls.contains(tag) {
                self.retries.insert(tag);
            }
        }
        if self.actions.is_empty() && !self.send_again(now) {
            self.send_new(now);
        }
        self.actions.pop_front().or_else(|| self.balancer.checks.pop().map(Action::CheckHealth))
    }

    /// When to poll again if no input comes first. There is no need while there are no calls.
    pub fn deadline(&self) -> Option<Time> {
        if self.calls.is_empty() {
            return None;
        }
        let backoff = self.backing_off.first().map(|&(due, _)| due);
        [Some(self.next_tick), backoff, self.balancer.next_resumption(self.now)].into_iter().flatten().min()
    }

    /// Deals with the oldest call that must go again, and returns whether that led to an action. If it must wait, new
    /// calls may still use the lanes that it cannot.
    fn send_again(&mut self, now: Time) -> bool {
        while let Some(&tag) = self.retries.first() {
            let call = &self.calls[tag];
            if let Some(validators) = call.declined_by(&self.balancer.validators) {
                self.remove(tag);
                self.actions.push_back(Action::GiveUp(tag, validators));
                return true;
            }
            match self.balancer.choose(now, tag, call) {
                Choice::Use(validator) => {
                    self.retries.remove(&tag);
                    self.send(now, tag, validator);
                    return true;
                }
                Choice::Wait => return false,
                Choice::Nowhere => {
                    self.retries.remove(&tag);
                    self.backing_off.insert((now + limits::MAX_TIMEOUT, tag));
                }
            }
        }
        false
    }

    fn send_new(&mut self, now: Time) {
        let Some((tag, call)) = self.calls.first_from(self.unsent) else { return };
        let oldest = self.calls.oldest().expect("there is a call");
        self.unsent = tag;
        if tag - oldest < limits::MAX_CALLS
            && let Choice::Use(validator) = self.balancer.choose(now, tag, call)
        {
            self.unsent = tag + 1;
            self.send(now, tag, validator);
        }
    }

    fn send(&mut self, now: Time, tag: Tag, validator: V) {
        let index = self.balancer.lane_index(&validator).unwrap_or_else(|| {
            let lanes = self.balancer.lanes.len();
            if lanes == limits::MAX_LANES {
                // Failing an unused lane the newest goes, so that the older ones have time to give their reasons.
                self.close((0..lanes).rfind(|&index| !self.is_awaited(index)).unwrap_or(lanes - 1));
            }
            self.balancer.open(now, validator.clone())
        });
        let (lane, call) = (&mut self.balancer.lanes[index], self.calls.get_mut(tag).expect("it is queued"));
        lane.on_sent(now, tag, call.cost);
        if call.has_tried(&validator) {
            call.history_mut().tried.clear();
        }
        self.resends += u64::from(call.sends > 0);
        call.sends += 1;
        call.lane = lane.id;
        // Closing a lane, or an overdue timer, may have queued it once more.
        self.retries.remove(&tag);
        self.actions.push_back(Action::Send(validator, tag));
    }

    fn tick(&mut self, now: Time) {
        for index in (0..self.balancer.lanes.len()).rev() {
            if self.is_idle(now, index) {
                self.close(index);
            } else {
                self.inspect(now, index);
            }
        }
        self.newest_committed = self.progress.newest_committed();
        if self.progress.is_live(now) {
            self.retries.append(&mut self.awaiting_quorum);
        } else if !self.awaiting_quorum.is_empty() && self.progress.claim_probe(now, limits::PROBE_GAP) {
            self.retries.extend(self.awaiting_quorum.pop_first());
        }
    }

    /// Sends the validator nothing for a while. Refusals that come together count as one.
    fn pause(&mut self, now: Time, validator: &V, at_least: Duration) {
        let penalty = self.balancer.penalty(validator);
        if penalty.paused_until <= now {
            let pauses = penalty.pauses;
            penalty.pauses += 1;
            self.balancer.penalty(validator).paused_until = now + self.backoff(pauses, at_least);
        }
    }

    /// The delay after so many earlier failures. Up to half as much again is added at random, so that clients which
    /// were refused together do not come back together.
    fn backoff(&mut self, failures: usize, at_least: Duration) -> Duration {
        let doubled = limits::FIRST_BACKOFF * (1 << failures.min(16));
        let delay = doubled.max(at_least).min(limits::MIN_TIMEOUT);
        delay + Duration::from_micros(self.rng.random_range(0..=delay.as_micros() as u64 / 2))
    }

    fn is_awaited(&self, index: usize) -> bool {
        self.balancer.lanes[index].tags().any(|tag| self.calls.contains(tag))
    }

    fn is_idle(&self, now: Time, index: usize) -> bool {
        self.balancer.lanes[index].last_sent + limits::IDLE_LANE <= now && !self.is_awaited(index)
    }

    fn close(&mut self, index: usize) {
        self.actions.push_back(Action::Close(self.balancer.lanes[index].validator.clone()));
        self.abandon(index);
    }

    /// Forgets a lane, and queues again the calls that depended on it.
    fn abandon(&mut self, index: usize) {
        let lane = self.balancer.lanes.remove(index);
        let depends = |tag: &Tag| self.calls.get(*tag).is_some_and(|call| call.lane == lane.id);
        self.retries.extend(lane.tags().filter(depends));
    }

    fn remove(&mut self, tag: Tag) -> Option<Call<V>> {
        self.retries.remove(&tag);
        self.awaiting_quorum.remove(&tag);
        self.calls.remove(tag)
    }
}
