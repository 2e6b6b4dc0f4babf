//! The pacemaker, in HotStuff's sense: it decides when to time out in a view, and collects timeouts into a
//! TC.
//!
//! It affects only liveness. The caller estimates the timeouts from the latency of QCs. Here they back off
//! exponentially after repeated failures, up to a cap. Byzantine leaders can slow QCs and fail views at will, so
//! that works only below [`Timeouts::ceiling`]. Beyond it they follow [`Timeouts::needed`], which has no limit.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use epochal_protocol::{Committee, Qc, SeatIndex, Tc, Time, Timeout, TimeoutAggregator, Verified, View};

/// How many views ahead timeouts are kept for. Views with dead leaders are skipped in quick succession, so
/// peers can be several views ahead.
const VIEWS_AHEAD: u64 = 8;
/// How many views in a row may time out before the back-off starts. A short run of failures is more likely
/// due to faulty leaders than to a slow network.
const BAD_LUCK: u32 = 3;
/// Each further failure multiplies the timeout by 1.5, at most this many times.
const MAX_BACK_OFF: u32 = 5;
/// The back-off counter is in fixed point. This is what one view adds if it lasts its full timeout.
const WHOLE: u32 = 10_000;
/// How many waits a leader that has proposed is given for its first QC. The last leader may have kept its blocks from
/// validators whose votes are now needed, and catching up takes them several round trips. A Byzantine leader gains
/// nothing, since the limit on its turn stays as it is.
const FIRST_QC_WAITS: u32 = 3;

/// The base timeouts of a view, before any back-off.
#[derive(Clone, Copy, Debug)]
pub struct Timeouts {
    /// How long a leader may go without a new QC.
    pub stall: Duration,
    /// How long a leader's term lasts, however well it progresses.
    pub term: Duration,
    /// How long after its term a leader may take to have its `last` block certified. It must not grow with that
    /// leader's own QC latency, which a Byzantine leader controls.
    pub grace: Duration,
    /// The limit on a turn or a wait after the back-off. Byzantine leaders alone must be unable to raise it.
    pub ceiling: Duration,
    /// How long a QC would take if every validator were as slow as this one. No timeout is shorter than this.
    pub least: Duration,
    /// What a turn needs beyond its term, where the back-off is not enough. Byzantine leaders alone must be unable to raise it.
    pub needed: Duration,
}

/// One validator's view timer, and the timeouts that it has received.
#[derive(Debug)]
pub struct Pacemaker {
    view: View,
    entered: Time,
    progressed: Time,
    stage: Stage,
    /// How many views have failed lately, in units of [`WHOLE`].
    backoff: u32,
    /// What the commits of this view have taken off that.
    decayed: u32,
    /// When we gave up on this view, if we have, and the wait that applied.
    failing: Option<(Time, Duration)>,
    timeouts: BTreeMap<View, TimeoutAggregator>,
    /// The seats whose timeouts have had a false share. They are ignored, so that each can cause only one search.
    forgers: BTreeSet<SeatIndex>,
}

/// How far the present view has got.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Stage {
    Entered,
    Proposed,
    Certified,
}

impl Pacemaker {
    /// A pacemaker that enters `view` at `now`, with no back-off.
    pub fn new(view: View, now: Time) -> Self {
        Self {
            view,
            entered: now,
            progressed: now,
            stage: Stage::Entered,
            backoff: 0,
            decayed: 0,
            failing: None,
            timeouts: BTreeMap::new(),
            forgers: BTreeSet::new(),
        }
    }

    /// The current view.
    pub fn view(&self) -> View {
        self.view
    }

    /// When the current view was entered.
    pub fn entered(&self) -> Time {
        self.entered
    }

    /// Enters a later view. If we had given up on the previous one, the back-off grows, and its commits no longer count.
    /// Otherwise any client could keep turns too short for the other requests, with a trickle of its own.
    pub fn enter(&mut self, view: View, now: Time) {
        let decayed = std::mem::take(&mut self.decayed);
        if let Some((gave_up, wait)) = self.failing.take() {
            let backoff = |span: Duration, most: u32| {
                (span.div_duration_f64(wait).min(most.into()) * f64::from(WHOLE)) as u32
            };
            // Forming a TC takes one hop and no leader. If that was slow, the network is to blame, so it counts more.
            let more = backoff(gave_up - self.entered, 1) + backoff(now - gave_up, BAD_LUCK);
            self.backoff = (self.backoff + decayed + more).min((BAD_LUCK + MAX_BACK_OFF) * WHOLE);
        }
        (self.view, self.entered, self.progressed, self.stage) = (view, now, now, Stage::Entered);
        self.timeouts = self.timeouts.split_off(&view);
    }

    /// When the stall timer last began.
    pub fn progressed(&self) -> Time {
        self.progressed
    }

    /// Starts the view's timers again, as if it had only now been entered.
    pub fn restart(&mut self, now: Time) {
        (self.entered, self.progressed) = (now, now);
    }

    /// Notes that the leader has proposed a block.
    pub fn proposed(&mut self) {
        self.stage = self.stage.max(Stage::Proposed);
    }

    /// Whether it has, or a QC has come in this view.
    pub fn has_proposal(&self) -> bool {
        self.stage > Stage::Entered
    }

    /// Notes that the high QC rose, which restarts the stall timer.
    pub fn progress(&mut self, now: Time) {
        (self.progressed, self.stage) = (now, Stage::Certified);
    }

    /// Reduces the back-off by half a view, after entries were committed or an idle term ended normally.
    /// Steady progress soon undoes a back-off, but one lucky commit does not.
    ///
    /// A QC of `view` showed that. The one that ends a term is seen in the next view, whose failure must not take it back.
    pub fn decay(&mut self, view: View) {
        let less = self.backoff.min(WHOLE / 2);
        self.backoff -= less;
        if view == self.view {
            self.decayed += less;
        }
    }

    /// Takes one failed view off the back-off for good, since the leader has served everyone for about as long as a term.
    pub fn renew(&mut self) {
        (self.backoff, self.decayed) = (self.backoff.saturating_sub(WHOLE), 0);
    }

    /// Notes that we have timed out on a leader that may be honest. The view will add to the back-off in
    /// proportion to how long it lasted, because views that are skipped quickly say nothing about the
    /// network's delay.
    pub fn give_up(&mut self, view_timeouts: Timeouts, now: Time) {
        self.failing = Some((now, self.wait(view_timeouts)));
    }

    /// The current stall timeout: how long a leader, or a peer that was pinged, may be silent.
    pub fn wait(&self, view_timeouts: Timeouts) -> Duration {
        let Timeouts { stall, needed, ceiling, least, .. } = view_timeouts;
        self.back_off(stall).min(ceiling).max(needed).max(least)
    }

    /// Lengthens a duration by the current back-off.
    pub fn back_off(&self, span: Duration) -> Duration {
        let times = (self.backoff / WHOLE).saturating_sub(BAD_LUCK);
        (0..times).fold(span, |span, _| span * 3 / 2)
    }

    /// When the leader should propose its last block.
    pub fn term_ends(&self, view_timeouts: Timeouts) -> Time {
        self.entered + view_timeouts.term
    }

    /// When to time out: once the leader has stalled or has overstayed its turn, whichever comes first. If it has had a block
    /// certified, that turn lasts at least until it may `stay`.
    pub fn deadline(&self, view_timeouts: Timeouts, stay: Time) -> Time {
        let waits = if self.stage == Stage::Proposed { FIRST_QC_WAITS } else { 1 };
        let turn_ends = self.entered + self.turn(view_timeouts);
        let turn_ends = if self.stage == Stage::Certified { turn_ends.max(stay) } else { turn_ends };
        (self.progressed + waits * self.wait(view_timeouts)).min(turn_ends)
    }

    /// How long a view may last, however well it progresses.
    pub fn turn(&self, view_timeouts: Timeouts) -> Duration {
        let Timeouts { stall, term, grace, ceiling, least, needed } = view_timeouts;
        // Opening a term and ending it take two QCs, and each gets what the back-off has added to the wait for one.
        let turn = (term + grace + 2 * (self.back_off(stall) - stall)).min(ceiling).max(term + needed);
        // Our own delays excuse a third, for the block that the view builds on.
        turn.max(term + 3 * least)
    }

    /// Whether this timeout would be counted, and so is worth verifying. It must report no higher a QC than we hold,
    /// or one Byzantine validator could spoil every TC.
    pub fn wants(&self, timeout: &Timeout, high_qc: &Verified<Qc>) -> bool {
        timeout.view.0.checked_sub(self.view.0).is_some_and(|ahead| ahead <= VIEWS_AHEAD)
            && timeout.high <= high_qc.rank()
            && !self.forgers.contains(&timeout.seat)
            && self.timeouts.get(&timeout.view).is_none_or(|counted| !counted.has(timeout.seat))
    }

    /// Counts a timeout, if it is [wanted](Self::wants).
    pub fn count(&mut self, timeout: Verified<Timeout>, high_qc: &Verified<Qc>) {
        if self.wants(&timeout, high_qc) {
            self.timeouts
                .entry(timeout.view)
                .or_insert_with_key(|&view| TimeoutAggregator::new(view))
                .add(timeout);
        }
    }

    /// Whether a timeout from this seat has been counted in the current view.
    pub fn has_timed_out(&self, seat: SeatIndex) -> bool {
        self.timeouts.get(&self.view).is_some_and(|counted| counted.has(seat))
    }

    /// The seats from which a timeout has been counted in the current view.
    pub fn timed_out(&self) -> impl Iterator<Item = SeatIndex> {
        self.timeouts.get(&self.view).into_iter().flat_map(TimeoutAggregator::seats)
    }

    /// The stake that has timed out in the current view.
    pub fn stake_timed_out(&self, committee: &Committee) -> u128 {
        committee.weigh(self.timed_out())
    }

    /// The TC of the latest view for which there is one.
    pub fn certificate(&mut self, committee: &Committee, high_qc: &Verified<Qc>) -> Option<Verified<Tc>> {
        let mut views = self.timeouts.values_mut().rev();
        views.find_map(|counted| counted.certificate(committee, high_qc, &mut self.forgers))
    }
}
