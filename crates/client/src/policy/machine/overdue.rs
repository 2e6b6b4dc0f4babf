//! When a call has waited too long, and whether that is the fault of its validator.

use std::time::Duration;

use epochal_protocol::Time;

use super::{Kind, Policy};
use crate::policy::{Fault, Tag, Validator, limits};

impl<V: Validator> Policy<V> {
    /// Queues again those of a lane's calls that are overdue. They also stay in flight, and the first answer wins.
    pub(super) fn inspect(&mut self, now: Time, index: usize) {
        let validator = self.balancer.lanes[index].validator.clone();
        // In an overload every call is late, so a validator gets the greatest timeout. Fair queues also let other clients'
        // calls overtake this one's, so that is no evidence against a validator which is serving them.
        let is_overloaded =
            self.kind != Kind::Unary && self.balancer.are_alternatives_congested(now, &validator);
        let timeout = if is_overloaded { limits::MAX_TIMEOUT } else { self.timeout() };
        let is_excused = is_overloaded
            && validator.health().has_served(now, timeout)
            && !self.balancer.is_avoided(now, &validator);
        if self.kind != Kind::Unary {
            let usual = self.timeout().min(limits::MAX_SILENCE);
            self.balancer.lanes[index].count_silence(now, usual, is_overloaded);
        }
        let is_frozen = self.balancer.lanes[index].is_frozen;

        while let Some((tag, sent)) = self.oldest_timer(index) {
            let is_overtaken = self.kind != Kind::Submissions || self.newest_committed > sent + limits::TICK;
            // This is noted a tick early, so that at the onset of an overload all clients know of it before any moves.
            if self.kind == Kind::Submissions
                && is_overtaken
                && validator.health().has_served(now, self.timeout())
                && self.due(now, index, tag, sent, self.timeout()) <= now + limits::TICK
            {
                validator.health().on_congestion(now);
            }
            if sent == now || (!is_frozen && now < self.due(now, index, tag, sent, timeout)) {
                return;
            }
            if !self.balancer.has_alternative(tag, &self.calls[tag]) {
                self.balancer.lanes[index].restart_oldest_timer(now);
                continue;
            }
            if !is_frozen {
                let is_excused = is_excused && now < sent + limits::QUEUE_TIMEOUTS * limits::MAX_TIMEOUT;
                if is_overtaken && !is_excused {
                    self.penalise_slowness(now, &validator, timeout);
                } else if !self.probe(
                    now,
                    tag,
                    &validator,
                    if is_excused { timeout } else { limits::PROBE_GAP },
                ) {
                    return;
                }
            }
            self.balancer.lanes[index].stop_oldest_timer();
            self.retries.insert(tag);
        }
    }

    /// A latency that is unusually long at present.
    pub(super) fn timeout(&self) -> Duration {
        match self.kind {
            Kind::Submissions => self.progress.timeout(),
            // A node that is a step behind, or at the head of the log, itself waits for the least timeout.
            Kind::Unary => limits::MIN_TIMEOUT + 2 * limits::TICK,
            // A busy node makes reads give way to submissions, so they are given as long as those.
            Kind::Reads => self.progress.timeout().max(limits::MIN_TIMEOUT + 2 * limits::TICK),
        }
    }

    /// Whether the validator has given this client an answer of its own making within the timeout.
    pub(super) fn is_serving(&self, now: Time, validator: &V, timeout: Duration) -> bool {
        let last_served =
            self.balancer.lane_index(validator).map(|index| self.balancer.lanes[index].last_served);
        last_served.is_some_and(|last| last > Time(0) && now < last + timeout)
    }

    /// The oldest call that depends on the lane and may yet time out, and when it was sent.
    fn oldest_timer(&mut self, index: usize) -> Option<(Tag, Time)> {
        let lane = &mut self.balancer.lanes[index];
        let id = lane.id;
        lane.oldest_timer(|tag| self.calls.get(tag).is_some_and(|call| call.lane == id))
    }

    /// When a call becomes overdue. A validator that answers in order is working through a queue, and gets longer. One that
    /// passes a call over has lost it. One that is far behind another gets no margin, since its own lag has widened that.
    fn due(&self, now: Time, index: usize, tag: Tag, sent: Time, timeout: Duration) -> Time {
        let lane = &self.balancer.lanes[index];
        if self.kind == Kind::Submissions && self.balancer.is_far_behind(now, &lane.validator) {
            sent + self.progress.usual().max(limits::MIN_TIMEOUT).min(timeout)
        } else if self.is_serving(now, &lane.validator, timeout) && lane.newest_answered < sent + timeout {
            sent + lane.queueing_limit(tag)
        } else {
            sent + timeout.saturating_mul(self.calls[tag].sends).min(limits::MAX_TIMEOUT)
        }
    }

    /// Makes the call a probe, unless the process has sent one too lately. If another validator then answers it first, the
    /// slow one is avoided.
    fn probe(&mut self, now: Time, tag: Tag, slow: &V, gap: Duration) -> bool {
        let is_allowed = self.progress.claim_probe(now, gap);
        if is_allowed {
            let call = self.calls.get_mut(tag).expect("it is overdue");
            call.history_mut().overdue_at.get_or_insert_with(|| slow.clone());
        }
        is_allowed
    }

    /// This client avoids the validator until it next serves a call. All clients do if it serves none of them.
    fn penalise_slowness(&mut self, now: Time, validator: &V, timeout: Duration) {
        self.balancer.penalty(validator).avoided_until = now + limits::EJECT_SLOW;
        if self.kind == Kind::Submissions && !validator.health().has_served(now, timeout) {
            validator.health().eject(now, Fault::Slow);
        }
    }
}
