//! One poll: the endpoints that a client was given, and then the committee's if too few of those vouch.
//!
//! A forger may well be the fastest, so the first answers show nothing. A poll ends early only once most of the profile has
//! vouched. If it rests on anything less, every endpoint that was asked first gets its time to tell of a close.

use std::time::Duration;

use epochal_protocol::Time;

use super::limits::{CALL_TIMEOUT, MAX_PAUSE, POLL_GRACE, POLL_WIDTH, TURN_TO_COMMITTEE};
use super::{Shortfall, Way, Witnesses};
use crate::policy::Validator;

/// What came of asking one endpoint. The caller has already given any checkpoints that it sent to the light client.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Answer {
    /// It has lately heard from a quorum, and knows of no later close.
    Vouches,
    /// It cannot tell whether there has been a later close.
    Unsure,
    /// It rejects the client's token.
    Rejects,
    /// It could not be reached, lied, or let a call last for [`CALL_TIMEOUT`].
    Fails,
}

/// What the caller must do next.
#[derive(Debug)]
pub enum Step<V> {
    /// Ask each of these, and report to [`Round::on_answer`].
    Ask(Vec<V>),
    /// Call again after the next answer, or at this time, which may be [`Time::NEVER`].
    Wait(Time),
    /// The poll is over. Those that have yet to answer may still be compared, but do not count.
    End(Outcome<V>),
}

/// What a poll has found.
#[derive(Debug)]
pub struct Outcome<V> {
    /// Whether enough vouch, unless only some of the profile were asked.
    pub verdict: Option<Result<Way, Shortfall>>,
    /// Whether any endpoint gave its checkpoints.
    pub was_answered: bool,
    /// Those that vouch, the fastest first.
    pub vouching: Vec<V>,
    /// Those of the profile that reject the token.
    pub rejecting: Vec<V>,
    /// How long to wait before the poll counts as ended. The next follows one that failed at once, so this bounds the rate of new
    /// connections.
    pub pause: Duration,
}

/// Endpoints that were asked together.
#[derive(Debug)]
struct Group<V> {
    asked_at: Time,
    asked: usize,
    open: Vec<V>,
    /// A liar may be as slow as it likes. So once most have ended, the rest get only the time of one call.
    patience: Time,
}

impl<V: Validator> Group<V> {
    fn new(asked_at: Time, open: Vec<V>) -> Self {
        Self { asked_at, asked: open.len(), open, patience: Time::NEVER }
    }

    /// Returns whether the endpoint was among those awaited.
    fn close(&mut self, now: Time, endpoint: &V, was_answered: bool) -> bool {
        let found = self.open.iter().position(|each| each.is(endpoint)).map(|at| self.open.swap_remove(at));
        if was_answered && 2 * self.open.len() < self.asked {
            self.patience = self.patience.min(now + CALL_TIMEOUT);
        }
        found.is_some()
    }

    fn is_over(&self, now: Time) -> bool {
        self.open.is_empty() || now >= self.patience
    }
}

/// A poll in progress.
#[derive(Debug)]
pub struct Round<V> {
    witnesses: Witnesses<V>,
    own: Group<V>,
    committee: Option<Group<V>>,
    has_begun: bool,
    /// Set once the answer is known, when the rest get a last moment.
    ends_at: Option<Time>,
    was_answered: bool,
    vouching: Vec<V>,
    own_vouching: usize,
    rejecting: Vec<V>,
}

impl<V: Validator> Round<V> {
    /// A poll that starts with these endpoints of the profile, as [`Schedule::claim`](super::Schedule::claim) chose them.
    pub fn new(now: Time, witnesses: Witnesses<V>, asked: Vec<V>) -> Self {
        assert!(asked.len() <= witnesses.profile.len(), "only the profile is asked first");
        Self {
            witnesses,
            own: Group::new(now, asked),
            committee: None,
            has_begun: false,
            ends_at: None,
            was_answered: false,
            vouching: Vec::new(),
            own_vouching: 0,
            rejecting: Vec::new(),
        }
    }

    /// Takes the answer of an endpoint that it has asked. A second answer is ignored.
    pub fn on_answer(&mut self, now: Time, endpoint: V, answer: Answer) {
        self.was_answered |= matches!(answer, Answer::Vouches | Answer::Unsure);
        let is_own = self.own.close(now, &endpoint, self.was_answered);
        let is_listed = self.committee.as_mut().is_some_and(|it| it.close(now, &endpoint, self.was_answered));
        match answer {
            Answer::Vouches if is_own || is_listed => {
                self.own_vouching += usize::from(is_own);
                self.vouching.push(endpoint);
            }
            Answer::Rejects if is_own => self.rejecting.push(endpoint),
            _ => {}
        }
    }

    /// What to do now.
    pub fn poll(&mut self, now: Time) -> Step<V> {
        if !std::mem::replace(&mut self.has_begun, true) {
            return Step::Ask(self.own.open.clone());
        }
        if self.ends_at.is_none()
            && let Some(step) = self.carry_on(now)
        {
            return step;
        }
        let ends_at = *self.ends_at.get_or_insert(now + POLL_GRACE);
        if now < ends_at && self.groups().any(|group| !group.open.is_empty()) {
            return Step::Wait(ends_at);
        }
        let verdict = self.asks_all().then(|| self.witnesses.judge(&self.vouching));
        let asked: usize = self.groups().map(|group| group.asked).sum();
        let pause = match verdict {
            Some(Err(_)) => (POLL_GRACE * asked.div_ceil(POLL_WIDTH) as u32).min(MAX_PAUSE),
            _ => Duration::ZERO,
        };
        let (vouching, rejecting) = (self.vouching.clone(), self.rejecting.clone());
        Step::End(Outcome { verdict, was_answered: self.was_answered, vouching, rejecting, pause })
    }

    /// The next step, unless no further answer is needed.
    fn carry_on(&mut self, now: Time) -> Option<Step<V>> {
        let is_own_over = self.own.is_over(now);
        if 2 * self.own_vouching > self.own.asked || (is_own_over && !self.asks_all()) {
            return None;
        }
        let verdict = self.witnesses.judge(&self.vouching);
        let is_all_over = self.committee.as_ref().is_some_and(|committee| committee.is_over(now));
        if is_own_over && (verdict == Ok(Way::Profile) || is_all_over) {
            return None;
        }
        let mut wake = Time::NEVER;
        if self.committee.is_none() && self.asks_all() && verdict != Ok(Way::Profile) {
            if self.witnesses.why_no_quorum_can().is_none() {
                wake = self.own.asked_at + TURN_TO_COMMITTEE;
            }
            if is_own_over || now >= wake {
                let others = self.witnesses.committee.others.clone();
                self.committee = Some(Group::new(now, others.clone()));
                return Some(Step::Ask(others));
            }
        }
        if verdict.is_ok() {
            // A node tells of a close in its first two calls. Beyond those, even most of the endpoints must not hold the poll up.
            let last_asked = self.committee.as_ref().unwrap_or(&self.own).asked_at;
            wake = wake.min(last_asked + 2 * CALL_TIMEOUT);
        }
        let patience = self.groups().filter(|group| !group.is_over(now)).map(|group| group.patience);
        (now < wake).then(|| Step::Wait(patience.fold(wake, Time::min)))
    }

    fn asks_all(&self) -> bool {
        self.own.asked == self.witnesses.profile.len()
    }

    fn groups(&self) -> impl Iterator<Item = &Group<V>> {
        [&self.own].into_iter().chain(&self.committee)
    }
}
