//! Tells a node's own troubles from the leader's faults, before it does anything that cannot be taken back. See journal 3020.
//!
//! A stall of its own looks to a node just like one of the leader's, and among 150 some node is always stalled. But a timeout costs its
//! vote for the rest of the view, and an [objection](super::stay) ends the term. So a node that finds fault first *complains* to every
//! seat, which binds nobody. It goes further only
//!
//! - once it is *seconded*, by the complaints of a blocking set. The view has no quorum without one of them; or
//! - once the fault has outlasted its *patience*. It then objects alone, so a node that is singled out needs nobody's help.
//!
//! Patience is a budget for the whole term, and is shorter than the tenure that a leader has against a lone objection anyway. It grows
//! only for a node that leader after leader has failed.
//! Liars that second everything get what they would get if there were no complaints.
//!
//! The same message says whether its sender is saturated, and how quick it is. So the others can tell a slow quorum from a slow
//! leader, and a seat can tell whether it is fit to lead.

use std::collections::BTreeMap;
use std::time::Duration;

use epochal_protocol::{PublicKey, SeatIndex, Time, View};

use super::stay::{TENURE, patience};
use crate::context::Context;
use crate::outbox::Outbox;
use crate::peers::{LEADERS_WATCHED, PING_PERIOD, Peers};
use crate::quantile::ByStake;
use crate::{Condition, Message};

/// Good service makes up for one part in so many of its length.
const FORGIVING: u32 = 10;
/// If more leaders in a row than this have each used up a node's patience, the fault is probably its own. Each further one doubles
/// its patience, at most so often. All that is forgotten once it has found no fault for a while, or none in a whole term.
const BAD_LUCK: u32 = 2;
const MOST_DOUBLINGS: u32 = 5;
const WELL_SERVED: Duration = Duration::from_secs(10);
/// A node with a fault to find wakes this often. A longer gap between two steps was a stall of its own, and does not count.
const TICK: Duration = Duration::from_millis(25);
/// Every node pings some seats this often, at the least.
const BETWEEN_PONGS: Duration = PING_PERIOD.saturating_add(PROMPT);
/// A node whose pings all take this much longer than they can is slow itself, and only one part in so many of that time counts.
const PROMPT: Duration = Duration::from_millis(40);
const DOUBTING: u32 = 4;
/// A fault must last this long to be worth a complaint. A leader that has had a hiccup catches up sooner than another could take over.
/// And a complaint stands for a while, in which it would second any node that has troubles of its own. See journal 3221.
const HICCUP: Duration = Duration::from_millis(120);
/// The least time for which a complaint stands, before it is taken back.
const REPEAT: Duration = Duration::from_millis(250);
/// What a seat has said lapses after so many such periods.
const LIFETIME: u32 = 3;

/// What the seats of one epoch say of their condition, and what this node has said.
#[derive(Debug, Default)]
pub(crate) struct Complaints {
    /// The latest that each seat has said, in which view, and when.
    heard: BTreeMap<SeatIndex, (Condition, View, Time)>,
    /// The latest time at which a blocking set was known to be saturated.
    saturated_at: Option<Time>,
    /// What we last told every seat, in which view, and when.
    told: (Condition, View),
    told_at: Time,
    next_for_leaders: Time,
    /// How long the present leader has served us badly, less what has been forgiven.
    grudge: Duration,
    /// How many leaders in a row have used up our patience, and when we last found fault.
    failed_leaders: u32,
    failed_at: Time,
    /// The view of the last step, when we first saw it, and when that step was.
    view: (View, Time),
    polled_at: Time,
    /// Since when we have found fault without a break.
    found_since: Option<Time>,
    /// When a ping last came back promptly.
    prompt_at: Time,
}

fn lifetime(cx: &Context) -> Duration {
    LIFETIME * cx.repeat_period(REPEAT).max(PING_PERIOD)
}

impl Complaints {
    /// Whether seats exchange complaints. Under rotation a false alarm costs little, and a vast committee cannot afford them.
    pub fn are_exchanged(cx: &Context) -> bool {
        cx.has_complaints() && !cx.is_vast()
    }

    pub fn on_condition(&mut self, cx: &Context, from: &PublicKey, view: View, condition: Condition) {
        let Some(seat) = cx.committee.seat_of(from) else { return };
        let before = self.heard.insert(seat, (condition, view, cx.now));
        if condition.is_saturated || before.is_some_and(|(before, ..)| before.is_saturated) {
            let saturated = self.standing(cx).filter(|(_, condition, _)| condition.is_saturated);
            let stake = cx.committee.weigh(saturated.map(|(seat, ..)| seat));
            self.saturated_at = (cx.committee.blocking() <= stake).then_some(cx.now);
        }
    }

    /// A pong has come, after so much `queueing` at either end.
    pub fn on_pong(&mut self, queueing: Duration, now: Time) {
        if queueing < PROMPT {
            self.prompt_at = now;
        }
    }

    fn standing(&self, cx: &Context) -> impl Iterator<Item = (SeatIndex, Condition, View)> {
        let (now, lifetime) = (cx.now, lifetime(cx));
        let fresh = self.heard.iter().filter(move |(_, (.., at))| now - *at < lifetime);
        fresh.map(|(&seat, &(condition, view, _))| (seat, condition, view))
    }

    /// Whether a blocking set complains of this view or a later one. This node counts among them, as do those that have `timed_out`.
    pub fn is_seconded(&self, cx: &Context, view: View, timed_out: impl Iterator<Item = SeatIndex>) -> bool {
        let complaints = self.standing(cx).filter(|(_, condition, its)| condition.complains && *its >= view);
        let mut seats = Vec::from_iter(complaints.map(|(seat, ..)| seat).chain(timed_out));
        seats.extend(cx.committee.seat_of(&cx.me));
        seats.sort_unstable();
        seats.dedup();
        let stake = cx.committee.weigh(seats);
        stake >= cx.committee.blocking()
    }

    /// Whether a fault `is_found`, and is more than a hiccup. It must be called in every step.
    pub fn poll_lasting(&mut self, now: Time, is_found: bool, out: &mut Outbox) -> bool {
        self.found_since = is_found.then(|| self.found_since.unwrap_or(now));
        self.found_since.is_some_and(|since| out.poll(since + HICCUP))
    }

    /// Whether a blocking set is saturated, so that no leader could have blocks certified sooner. One of those seats is honest, and
    /// liars could hold the network to its speed anyway, by not voting.
    pub fn is_quorum_saturated(&self, cx: &Context) -> bool {
        self.saturated_at.is_some_and(|at| cx.now - at < lifetime(cx))
    }

    /// The step within which the quickest quorum of the other seats stays. Only those that lead, or soon may, are sure to hear enough.
    pub fn quorum_step(&self, cx: &Context) -> Option<Duration> {
        let known = self.standing(cx).filter(|(_, condition, _)| condition.step_us > 0);
        let steps = BTreeMap::from_iter(known.map(|(seat, condition, _)| {
            (cx.committee[seat].member, Duration::from_micros(condition.step_us.into()))
        }));
        ByStake::of(&cx.committee, |seat| steps.get(&seat.member).copied().map(Some))
            .within(cx.committee.quorum())
    }

    /// Whether the leader of `view` has used up this node's patience, and still `is_failing` it. It must be called in every step.
    ///
    /// Time counts only while the node runs and hears from some seat. If it is cut off from all, no leader could do better.
    pub fn poll_patience(
        &mut self,
        cx: &Context,
        view: View,
        is_failing: bool,
        peers: &Peers,
        out: &mut Outbox,
    ) -> bool {
        let at = std::mem::replace(&mut self.polled_at, cx.now);
        if self.view.0 != view {
            let (_, began) = std::mem::replace(&mut self.view, (view, cx.now));
            // Liars and one honest objector can leave every honest leader no more than this.
            let short_term = Duration::from_millis(cx.tuning.term_ms);
            if std::mem::take(&mut self.grudge) >= patience(cx) {
                self.failed_leaders += 1;
            } else if self.failed_at < began + TENURE / 4 && cx.now - began >= short_term {
                self.failed_leaders = 0;
            }
        }
        if cx.now - self.failed_at >= WELL_SERVED {
            self.failed_leaders = 0;
        }
        if !is_failing {
            self.grudge = self.grudge.saturating_sub((cx.now - at) / FORGIVING);
            return false;
        }
        self.failed_at = cx.now;
        let patience = patience(cx) * (1 << self.failed_leaders.saturating_sub(BAD_LUCK).min(MOST_DOUBLINGS));
        let is_heard = |key: &PublicKey| peers.was_heard_within(key, BETWEEN_PONGS, cx.now);
        if cx.committee.seats().iter().any(|seat| seat.node_key != cx.me && is_heard(&seat.node_key)) {
            let part = if cx.now - self.prompt_at <= BETWEEN_PONGS { 1 } else { DOUBTING };
            self.grudge = patience.min(self.grudge + (cx.now - at).min(2 * TICK) / part);
        }
        let is_spent = self.grudge >= patience;
        if !is_spent {
            out.wake_at(cx.now + TICK);
        }
        is_spent
    }

    /// Tells every seat at once of a new complaint or saturation, and repeats that before it lapses, until it is over. The coming leaders
    /// are told regularly while the node `is_loaded`.
    pub fn tell(
        &mut self,
        cx: &Context,
        view: View,
        own: Condition,
        is_loaded: bool,
        peers: &Peers,
        out: &mut Outbox,
    ) {
        if !cx.has_complaints() || cx.committee.seat_of(&cx.me).is_none() {
            return;
        }
        // A vast committee's seats say only how quick they are, which goes to few.
        let own = if Self::are_exchanged(cx) {
            own
        } else {
            Condition { step_us: own.step_us, ..Condition::default() }
        };
        let (told, told_in) = self.told;
        let told = Condition { complains: told.complains && told_in == view, step_us: own.step_us, ..told };
        let either = Condition {
            complains: own.complains || told.complains,
            is_saturated: own.is_saturated || told.is_saturated,
            ..own
        };
        let wait = if own == told { lifetime(cx) * 2 / 3 } else { cx.repeat_period(REPEAT) };
        let is_due = (either.complains || either.is_saturated) && out.poll(self.told_at + wait);
        let (condition, to) = if is_due || either != told {
            self.told = (if is_due { own } else { either }, view);
            self.told_at = cx.now;
            out.wake_at(cx.now + cx.repeat_period(REPEAT));
            (self.told.0, peers.connected_seats(cx))
        } else if is_loaded && cx.now >= self.next_for_leaders {
            self.next_for_leaders = cx.now + cx.repeat_period(PING_PERIOD);
            let leaders = (0..=LEADERS_WATCHED).map(|ahead| cx.leader(View(view.0.saturating_add(ahead))));
            (told, super::routes::distinct(leaders.filter(|leader| peers.is_connected(leader))))
        } else {
            return;
        };
        out.send_all(to, Message::Condition { epoch: cx.epoch(), view, condition });
    }
}
