//! Decides when to give up on a view's leader, and gathers the timeouts of those who have into a TC.

use std::time::Duration;

use epochal_consensus::{Pacemaker, Timeouts};
use epochal_protocol::{
    Header, Invalid, MemberId, PublicKey, Qc, SeatIndex, Tc, Time, Timeout, Verified, View,
};

use super::doubts::Doubts;
use super::failure_clock::FailureClock;
use super::timing::{Demand, Timing};
use super::turn_ceiling::TurnCeiling;
use crate::context::{Context, REPEAT_PER_COPY};
use crate::outbox::Outbox;
use crate::peers::{MAX_ROUND_TRIP, ONE_SITE, Suspicion};

/// The longest QC latency that timeouts and terms allow for.
const MAX_ALLOWANCE: Duration = Duration::from_millis(600);
/// A change of leader stops proposals for about one round, so a term lasts at least this many, up to a limit.
const ROUNDS_IN_A_TERM: u32 = 5;
/// That limit, which is also the length of a term while leaders have backlogs.
const LONG_TERM: Duration = Duration::from_millis(1400);
/// All that slow rounds and failed views may add to one leader's turn, so that one Byzantine leader cannot cost a client
/// five seconds. Only the [`TurnCeiling`] allows more.
const MAX_EXTENSION: Duration = Duration::from_millis(3000);
/// A round passes through about this many threads and disks, one after another.
const DELAYS_IN_A_ROUND: u32 = 5;
/// A view's first proposal and its votes each wait for the sync that is under way, and then for their own.
const SYNCS_IN_A_ROUND: u32 = 4;
/// The longest round that our own delays excuse, until views fail. A turn lasts three such rounds and a term, so a
/// Byzantine leader cannot use a hiccup that all have shared to cost a client five seconds.
const MAX_EXCUSED: Duration = Duration::from_secs(1);
/// A view's commits undo no more back-off than one failed view adds. A Byzantine leader has its accomplices' votes, so it
/// can commit as often as it likes while honest leaders fail for want of time. But it leads less than a third of the views.
const DECAYS_PER_VIEW: u32 = 2;

/// The clock of the present view.
#[derive(Debug)]
pub(crate) struct ViewTimer {
    pacemaker: Pacemaker,
    ceiling: TurnCeiling,
    failures: FailureClock,
    doubts: Doubts,
    /// How long the last leader outstayed its term. It is taken off the present term, so that Byzantine leaders in a
    /// row get little more than a grace each.
    overtime: Duration,
    /// Once we have timed out in this view: when to send our timeout again.
    resend_at: Option<Time>,
    /// When the leader's last block was seen, or when we last pinged it for want of one. QCs say less, since collectors
    /// go on making them for a round after the leader has stopped.
    quiet_since: Time,
    /// How many commits have reduced the back-off in this view.
    commits: u32,
    /// When a block with requests was last seen.
    payload_seen: Time,
}

/// Why a timeout must be sent.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Expiry {
    /// The leader is known to be away, or was silent already when its view began.
    LeaderAbsent,
    /// The leader has fallen silent, has made no progress, or has outstayed its turn. The load may be to blame.
    NoProgress,
    /// We have timed out already, and the view has still not ended.
    Resend,
}

/// A term as all validators reckon it.
fn term_length(cx: &Context, timing: &Timing, is_long: bool) -> Duration {
    let grown = if is_long { LONG_TERM } else { LONG_TERM.min(ROUNDS_IN_A_TERM * timing.usual_round()) };
    grown.max(Duration::from_millis(cx.tuning.term_ms))
}

/// What this validator allows beyond that on grounds of its own: the leader may have counted one more backlog, and
/// processors may have become scarce only lately. It never lengthens our own term, so nobody need agree with it.
fn leeway(cx: &Context, timing: &Timing) -> Duration {
    let [short, long] = [false, true].map(|is_long| term_length(cx, timing, is_long));
    let doubt = if timing.demand() == Demand::Borderline { long - short } else { Duration::ZERO };
    doubt + 2 * (2 * timing.check_delay(cx.now)).min(MAX_ALLOWANCE)
}

fn leading_member(cx: &Context, view: View) -> MemberId {
    cx.committee[cx.committee.leader(view)].member
}

impl ViewTimer {
    pub fn new(view: View, now: Time) -> Self {
        Self {
            pacemaker: Pacemaker::new(view, now),
            ceiling: TurnCeiling::default(),
            failures: FailureClock::default(),
            doubts: Doubts::default(),
            overtime: Duration::ZERO,
            resend_at: None,
            quiet_since: now,
            commits: 0,
            payload_seen: Time(0),
        }
    }

    /// Takes over what failed views have shown in the last epoch. Attackers could otherwise keep timeouts from growing, by
    /// committing one close after another in their own views. It is kept by member, so giving up a seat clears no record.
    pub fn inherit(&mut self, cx: &Context, last: Self) {
        (self.ceiling, self.failures, self.doubts) = (last.ceiling, last.failures, last.doubts);
        self.ceiling.on_new_committee(&cx.committee);
    }

    pub fn view(&self) -> View {
        self.pacemaker.view()
    }

    /// The seats whose timeouts in this view have been counted.
    pub fn timed_out(&self) -> impl Iterator<Item = SeatIndex> {
        self.pacemaker.timed_out()
    }

    /// When the view began.
    pub fn entered(&self) -> Time {
        self.pacemaker.entered()
    }

    /// The timeouts before any back-off. Slow rounds excuse a leader's silences, but only those under earlier leaders
    /// lengthen its turn, since it decides how long its own take.
    pub fn timeouts(&self, cx: &Context, timing: &Timing) -> Timeouts {
        let [timeout, configured] = [cx.tuning.timeout_ms, cx.tuning.term_ms].map(Duration::from_millis);
        let term = term_length(cx, timing, timing.demand() == Demand::High);
        // No round is shorter than a round trip, which is known sooner.
        let grace = timeout + 2 * timing.usual_round().max(cx.round_trip).min(MAX_ALLOWANCE);
        let lowest_ceiling = configured + 2 * (timeout + cx.round_trip) + MAX_EXTENSION;
        // While an honest validator is out of reach, the quickest quorum may include one that lies about its syncs.
        let for_syncs = (SYNCS_IN_A_ROUND * timing.quorum_sync()).min(lowest_ceiling);
        Timeouts {
            stall: timeout + cx.round_trip + 2 * timing.qc_latency().min(MAX_ALLOWANCE),
            term: term.saturating_sub(self.overtime.min(grace)),
            grace: grace + leeway(cx, timing),
            ceiling: self.ceiling.at_least(lowest_ceiling),
            least: (DELAYS_IN_A_ROUND * timing.local_delay(cx.now))
                .min(self.pacemaker.back_off(MAX_EXCUSED))
                .max(for_syncs),
            needed: (DELAYS_IN_A_ROUND * timing.quorum_delay()).max(self.failures.allowance()),
        }
    }

    /// How long a peer may be silent before it is given up on.
    pub fn peer_timeout(&self, cx: &Context, timing: &Timing) -> Duration {
        self.pacemaker.wait(self.timeouts(cx, timing))
    }

    /// How long a leader may leave a ping unanswered. A pong needs no disk, no quorum and no block, so this can be far
    /// shorter than the wait for a QC: two round trips, with a floor for the delays of a busy machine.
    pub fn ping_timeout(&self, cx: &Context, timing: &Timing) -> Duration {
        let timeouts = self.timeouts(cx, timing);
        let floor = Duration::from_millis(cx.tuning.timeout_ms) / 2;
        let expected = floor.max(2 * cx.round_trip).max(2 * timing.qc_latency());
        self.pacemaker
            .back_off(expected)
            .max(timeouts.least)
            .max(timeouts.needed)
            .min(self.pacemaker.wait(timeouts))
    }

    /// Whether to ping the leader now, because several blocks are overdue. They are if we know of `waiting` requests, and
    /// also just after a block with requests: others probably have more, and cannot time the leader out without us.
    pub fn poll_probe(&mut self, cx: &Context, timing: &Timing, waiting: bool, out: &mut Outbox) -> bool {
        let ping_timeout = self.ping_timeout(cx, timing);
        let is_busy = waiting || cx.now < self.payload_seen + ping_timeout;
        let quiet = (3 * timing.pace(cx)).max(ping_timeout / 4);
        let is_due = is_busy && self.resend_at.is_none() && out.poll(self.quiet_since + quiet);
        if is_due {
            self.quiet_since = cx.now;
            out.wake_at(cx.now + quiet);
        }
        is_due
    }

    /// When the leader should propose its `last` block.
    pub fn term_ends(&self, cx: &Context, timing: &Timing) -> Time {
        self.pacemaker.term_ends(self.timeouts(cx, timing))
    }

    /// Whether a request that is forwarded now may reach the leader after its `last` block, because of the distance.
    pub fn is_ending(&self, cx: &Context, timing: &Timing) -> bool {
        let round_trip = cx.distance.min(MAX_ROUND_TRIP).max(cx.round_trip);
        round_trip >= ONE_SITE && cx.now + round_trip >= self.term_ends(cx, timing)
    }

    /// How far back the views that have failed let a leader date its blocks, for the sake of one slow clock.
    pub fn clock_allowance(&self) -> Duration {
        self.failures.clock_allowance()
    }

    /// How many whole terms may pass, after the present one, before a request that is forwarded now has arrived. This errs
    /// on the long side, since a leader keeps what comes early and has no use for what comes late.
    pub fn terms_in_transit(&self, cx: &Context, timing: &Timing) -> u64 {
        let beyond = (3 * cx.distance / 2).saturating_sub(self.term_ends(cx, timing) - cx.now);
        let term = self.timeouts(cx, timing).term.max(Duration::from_millis(cx.tuning.term_ms));
        beyond.div_duration_f64(term) as u64
    }

    pub fn enter(&mut self, cx: &Context, timing: &Timing, view: View) {
        assert!(view > self.view(), "views only rise");
        self.overtime = cx.now - (self.term_ends(cx, timing) + timing.usual_round() + leeway(cx, timing));
        (self.resend_at, self.quiet_since, self.commits) = (None, cx.now, 0);
        self.failures.on_view_ended((cx.now - self.entered()).min(self.timeouts(cx, timing).ceiling));
        self.ceiling.end_view(&cx.committee, leading_member(cx, self.view()), cx.now - self.entered());
        self.pacemaker.enter(view, cx.now);
    }

    /// The `last` block of this view has been committed. Returns whether that counts, as Byzantine leaders' do only once each.
    pub fn on_handed_over(&mut self, cx: &Context, view: View) -> bool {
        let counts = self.failures.on_handed_over(&cx.committee, leading_member(cx, view));
        if counts {
            self.doubts.on_handed_over();
        }
        counts
    }

    /// This view has ended in a TC.
    pub fn on_failed(&mut self, cx: &Context, view: View) {
        self.doubts.on_failed(&cx.committee, leading_member(cx, view));
    }

    /// Notes the seats that are present, and returns whether timeouts should follow the slowest of them.
    pub fn on_present(&mut self, seats: &[MemberId], slowest: Option<MemberId>, now: Time) -> bool {
        self.doubts.on_present(seats, slowest, now)
    }

    /// A peer has connected, as it does when it starts. Its challenge would not show that, since one that attackers keep behind
    /// sends another in every epoch.
    pub fn on_connected(&mut self, cx: &Context, peer: &PublicKey) {
        if let Some(seat) = cx.committee.seat_of(peer) {
            self.failures.on_started(cx.committee[seat].member);
        }
    }

    /// The high QC has risen, in this view or a later one.
    pub fn on_progress(&mut self, now: Time) {
        self.pacemaker.progress(now);
    }

    pub fn on_rested(&mut self, now: Time) {
        (self.quiet_since, self.overtime) = (now, Duration::ZERO);
        self.pacemaker.restart(now);
    }

    /// A new block of this view has been seen.
    pub fn on_header(&mut self, header: &Header, now: Time) {
        if header.view == self.view() {
            self.quiet_since = now;
            self.pacemaker.proposed();
            if header.payload_len > 0 {
                self.payload_seen = now;
            }
        }
    }

    /// Entries have committed, or an idle term has ended in good order, by a QC of `view`.
    pub fn on_commit(&mut self, view: View, now: Time) {
        if view == self.view() {
            self.ceiling.on_outcome(now - self.entered());
        }
        if self.commits < DECAYS_PER_VIEW {
            self.commits += 1;
            self.pacemaker.decay(view);
        }
    }

    /// Whether to send a timeout now.
    pub fn poll(
        &mut self,
        cx: &Context,
        timing: &Timing,
        leader: Option<Suspicion>,
        out: &mut Outbox,
    ) -> Option<Expiry> {
        if let Some(resend_at) = self.resend_at {
            return out.poll(resend_at).then_some(Expiry::Resend);
        }
        let timeouts = self.timeouts(cx, timing);
        // An honest leader sees each QC first, and so is the first to time out when they stop.
        let is_hopeless = leader.is_some()
            || self.pacemaker.has_timed_out(cx.committee.leader(self.view()))
            || self.pacemaker.stake_timed_out(&cx.committee) >= cx.committee.blocking();
        if !is_hopeless && !out.poll(self.pacemaker.deadline(timeouts)) {
            return None;
        }
        self.ceiling.on_timeout(cx.now - self.entered());
        if leader != Some(Suspicion::Certain) {
            self.pacemaker.give_up(timeouts, cx.now);
        }
        let was_absent = match leader {
            Some(Suspicion::Certain) => true,
            Some(Suspicion::Likely) => cx.now - self.entered() < self.ping_timeout(cx, timing),
            None => false,
        };
        Some(if was_absent { Expiry::LeaderAbsent } else { Expiry::NoProgress })
    }

    /// We have signed a timeout. Returns whether it is the first in this view.
    pub fn on_timed_out(&mut self, cx: &Context, timing: &Timing, copies: usize, out: &mut Outbox) -> bool {
        let resend_at = cx.now + self.timeouts(cx, timing).stall.max(REPEAT_PER_COPY * copies as u32);
        out.wake_at(resend_at);
        self.resend_at.replace(resend_at).is_none()
    }

    /// Counts a validator's timeout, and returns the TC if there now is one.
    pub fn on_timeout(
        &mut self,
        cx: &Context,
        timeout: Timeout,
        high_qc: &Verified<Qc>,
    ) -> Result<Option<Verified<Tc>>, Invalid> {
        if !self.pacemaker.wants(&timeout, high_qc) {
            return Ok(None);
        }
        self.pacemaker.count(timeout.verify(&cx.committee)?, high_qc);
        Ok(self.pacemaker.certificate(&cx.committee, high_qc))
    }
}
