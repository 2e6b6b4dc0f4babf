//! Decides when to give up on a view's leader, and gathers the timeouts of those who have into a TC.

use std::time::Duration;

use epochal_consensus::{Pacemaker, Timeouts};
use epochal_protocol::{
    Header, Invalid, MemberId, PublicKey, Qc, SeatIndex, Tc, Time, Timeout, Verified, View,
};

use super::complaints::Complaints;
use super::lull::REST;
use super::patience::Patience;
use super::stay::Stay;
use super::timing::{Demand, Timing};
use super::watch::Allowed;
use crate::context::{Context, REPEAT_PER_COPY};
use crate::outbox::Outbox;
use crate::peers::{MAX_ROUND_TRIP, ONE_SITE, Peers, Suspicion};

/// The longest QC latency that timeouts and terms allow for.
const MAX_ALLOWANCE: Duration = Duration::from_millis(600);
/// A change of leader stops proposals for about one round, so a term lasts at least this many, up to a limit.
const ROUNDS_IN_A_TERM: u32 = 5;
/// That limit, which is also the length of a term while leaders have backlogs.
const LONG_TERM: Duration = Duration::from_millis(1400);
/// All that slow rounds and failed views may add to one leader's turn, so that one Byzantine leader cannot cost a client
/// five seconds. Only [`Patience`] allows more.
const MAX_EXTENSION: Duration = Duration::from_millis(3000);
/// A leader is pinged once it has sent no block for one part in so many of the silence that it is allowed.
const QUIET_PART: u32 = 4;
/// A round passes through about this many threads and disks, one after another.
const DELAYS_IN_A_ROUND: u32 = 5;
/// A turn must have room for the block that the view builds on, for its first block and for its `last`.
const ROUNDS_IN_A_TURN: u32 = 3;
/// A view's first proposal and its votes each wait for the sync that is under way, and then for their own.
const SYNCS_IN_A_ROUND: u32 = 4;
/// The longest round that our own delays excuse, until views fail. A turn lasts three such rounds and a term, so a
/// Byzantine leader cannot use a hiccup that all have shared to cost a client five seconds.
const MAX_EXCUSED: Duration = Duration::from_secs(1);
/// A view's commits undo no more back-off than one failed view adds. A Byzantine leader has its accomplices' votes, so it
/// can commit as often as it likes while honest leaders fail for want of time. But it leads less than a third of the views.
const DECAYS_PER_VIEW: u32 = 2;
/// Before it objects, a node allows so many gaps between blocks: for its own batching, for the leader's, and for one that was just missed.
const BLOCKS_OF_MARGIN: u32 = 3;
const SLACK_PARTS: u32 = 4;
/// Another view is called for once the seats that have timed out hold one part in so many of a blocking set's stake.
const LEFT_OUT_PARTS: u128 = 4;

/// The clock of the present view.
#[derive(Debug)]
pub(crate) struct ViewTimer {
    pacemaker: Pacemaker,
    patience: Patience,
    pub stay: Stay,
    pub complaints: Complaints,
    /// Whether the last poll found the view failing, so that we should complain.
    is_stalled: bool,
    /// Whether we gave up on this view for a reason that others may not have, so that they need our complaint.
    was_in_doubt: bool,
    /// How long the last leader outstayed its term. It is taken off the present term, so that Byzantine leaders in a
    /// row get little more than a grace each.
    overtime: Duration,
    /// Once we have timed out in this view: when to send our timeout again.
    resend_at: Option<Time>,
    /// When we first did.
    timed_out_at: Time,
    /// When the leader's last block was seen, or when we last pinged it for want of one. QCs say less, since collectors
    /// go on making them for a round after the leader has stopped.
    quiet_since: Time,
    /// How many commits have reduced the back-off in this view.
    commits: u32,
    /// When a block with requests was last seen.
    payload_seen: Time,
    /// Whether the leader has proposed its `last` block.
    has_seen_last: bool,
    /// When the view began, or last had a new QC.
    progressed: Time,
    /// When it had last done so, at the latest commit.
    served: Time,
    /// When we, as its leader, pinged every seat because the view has stopped since then.
    census: Option<Time>,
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

/// A short term as all validators reckon it.
fn term_length(cx: &Context, timing: &Timing, is_long: bool) -> Duration {
    let grown = if is_long { LONG_TERM } else { LONG_TERM.min(ROUNDS_IN_A_TERM * timing.usual_round()) };
    grown.max(Duration::from_millis(cx.tuning.term_ms))
}

/// What this validator allows beyond that on grounds of its own: the leader may have counted one more backlog, and
/// processors may have become scarce only lately. It never lengthens our own term, so nobody need agree with it.
fn leeway(cx: &Context, timing: &Timing) -> Duration {
    let [short, long] = [false, true].map(|is_long| term_length(cx, timing, is_long));
    let disputed = if timing.demand() == Demand::Borderline { long - short } else { Duration::ZERO };
    disputed + 2 * (2 * timing.check_delay(cx.now)).min(MAX_ALLOWANCE)
}

/// What a leader is allowed for hiccups: a part of the timeout, and more where we or the honest validators' disks are slow.
fn slack(cx: &Context, timing: &Timing) -> Duration {
    Duration::from_millis(cx.tuning.timeout_ms) / SLACK_PARTS
        + 2 * (timing.local_delay(cx.now) + timing.honest_sync())
}

fn leading_member(cx: &Context, view: View) -> MemberId {
    cx.committee[cx.committee.leader(view)].member
}

impl ViewTimer {
    pub fn new(view: View, now: Time) -> Self {
        Self {
            pacemaker: Pacemaker::new(view, now),
            patience: Patience::default(),
            stay: Stay::new(view, now),
            complaints: Complaints::default(),
            is_stalled: false,
            was_in_doubt: false,
            overtime: Duration::ZERO,
            resend_at: None,
            timed_out_at: now,
            quiet_since: now,
            commits: 0,
            payload_seen: Time(0),
            has_seen_last: false,
            progressed: now,
            served: now,
            census: None,
        }
    }

    /// Takes over what failed views have shown in the last epoch.
    pub fn inherit(&mut self, cx: &Context, last: Self) {
        self.patience = last.patience;
        self.patience.weigh(&cx.committee);
    }

    pub fn view(&self) -> View {
        self.pacemaker.view()
    }

    /// The seats whose timeouts in this view have been counted.
    pub fn timed_out(&self) -> impl Iterator<Item = SeatIndex> {
        self.pacemaker.timed_out()
    }

    /// Whether blocks should be coming on a beat, as they do across sites between a leader's first block and its `last`.
    pub fn expects_blocks(&self, cx: &Context) -> bool {
        cx.round_trip >= ONE_SITE && self.pacemaker.has_proposal() && !self.has_seen_last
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
        // A vast quorum's rounds vary with its stragglers, and its failed views cost more than one round.
        let rounds = if cx.is_vast() { 3 } else { 2 };
        // No round is shorter than a round trip, which is known sooner.
        let grace = timeout + rounds * timing.usual_round().max(cx.round_trip).min(MAX_ALLOWANCE);
        let ceiling = configured + 2 * (timeout + cx.round_trip) + MAX_EXTENSION;
        let for_syncs = (SYNCS_IN_A_ROUND * timing.honest_sync()).min(ceiling);
        // A leader needs no slow validator's help to propose, and one that is slow itself can be done without.
        let slowest = if self.pacemaker.has_proposal() { timing.slowest_delay() } else { Duration::ZERO };
        let [quorum, slowest] =
            [timing.quorum_delay(), slowest].map(|step| ROUNDS_IN_A_TURN * DELAYS_IN_A_ROUND * step);
        Timeouts {
            stall: timeout + cx.round_trip + 2 * timing.qc_latency().min(MAX_ALLOWANCE),
            term: term.saturating_sub(self.overtime.min(grace)),
            grace: grace + leeway(cx, timing),
            ceiling,
            least: (DELAYS_IN_A_ROUND * timing.local_delay(cx.now))
                .min(self.pacemaker.back_off(MAX_EXCUSED))
                .max(for_syncs)
                .max(self.patience.without_a_claim()),
            needed: self.patience.grant(quorum, slowest),
        }
    }

    /// How long a peer may be silent before it is given up on.
    pub fn peer_timeout(&self, cx: &Context, timing: &Timing) -> Duration {
        self.pacemaker.wait(self.timeouts(cx, timing))
    }

    /// How long a leader may be silent, pings and all. A pong needs no disk, no quorum and no block, so this can be far
    /// shorter than the wait for a QC.
    fn silence(&self, cx: &Context, timing: &Timing) -> Duration {
        let timeouts = self.timeouts(cx, timing);
        let expected = cx.least_silence().max(2 * timing.qc_latency());
        self.pacemaker
            .back_off(expected)
            .max(timeouts.least)
            .max(self.patience.grant(DELAYS_IN_A_ROUND * timing.quorum_delay(), Duration::ZERO))
            .min(self.pacemaker.wait(timeouts))
    }

    /// How long the leader of `view`, which is at this `distance`, may leave a ping unanswered. One whose blocks have stopped
    /// has used up some of its silence by the time that it is pinged.
    ///
    /// In a vast committee a leader is busiest before its first block, so its distance is then allowed on top. Otherwise the
    /// farthest site would be the first to give up, and a timeout cannot be taken back.
    pub fn ping_timeout(&self, cx: &Context, timing: &Timing, view: View, distance: Duration) -> Duration {
        let silence = self.silence(cx, timing);
        if view != self.view() || !self.pacemaker.has_proposal() {
            return if cx.is_vast() { silence + distance.min(silence) } else { silence };
        }
        let quiet = silence / QUIET_PART;
        (distance + quiet).clamp(silence - quiet, silence)
    }

    /// Whether to ping the leader now, because several blocks are overdue. They are if we know of `waiting` requests, and
    /// also just after a block with requests: others probably have more, and cannot time the leader out without us.
    pub fn poll_probe(&mut self, cx: &Context, timing: &Timing, waiting: bool, out: &mut Outbox) -> bool {
        let silence = self.silence(cx, timing);
        let is_busy = waiting || cx.now < self.payload_seen + silence;
        let quiet = (3 * timing.pace(cx)).max(silence / QUIET_PART);
        let is_due = is_busy && self.resend_at.is_none() && out.poll(self.quiet_since + quiet);
        if is_due {
            self.quiet_since = cx.now;
            out.wake_at(cx.now + quiet);
        }
        is_due
    }

    /// Whether we should ping every seat now, because we lead, some seat has timed out, and no QC has come for a while.
    ///
    /// A seat that has timed out votes no more. If others are away too, the rest may be no quorum, although too few have timed
    /// out for anyone to join them. Only the leader hears every timeout, and everyone follows when it gives up.
    pub fn poll_census(&mut self, cx: &Context, timing: &Timing, out: &mut Outbox) -> bool {
        let is_due = cx.leads(self.view())
            && self.census.is_none()
            && self.resend_at.is_none()
            && self.timed_out().next().is_some()
            && out.poll(self.progressed + self.silence(cx, timing));
        if is_due {
            self.census = Some(cx.now);
        }
        is_due
    }

    /// Whether a census has shown that the seats which have yet to time out, and are there, are no quorum. Byzantine seats
    /// alone cannot make that so.
    pub fn lacks_quorum(&self, cx: &Context, peers: &Peers, out: &mut Outbox) -> bool {
        let Some(census) = self.census else { return false };
        // That is when a pong becomes overdue.
        out.poll(census + cx.least_silence());
        let is_lost = |&seat: &SeatIndex| {
            let key = &cx.committee[seat].node_key;
            self.pacemaker.has_timed_out(seat)
                || (*key != cx.me && (!peers.is_present(cx, key) || peers.has_fallen_silent(cx, key)))
        };
        cx.committee.weigh(cx.committee.indices().filter(is_lost)) >= cx.committee.blocking()
    }

    /// How often to repeat a vote that no QC has followed, if the view may last too long to let a lost one fail it.
    pub fn vote_period(&self, cx: &Context, timing: &Timing) -> Option<Duration> {
        let Timeouts { needed, ceiling, .. } = self.timeouts(cx, timing);
        (needed > ceiling && self.resend_at.is_none()).then_some(ceiling / 4)
    }

    /// When the leader should propose its `last` block.
    pub fn term_ends(&self, cx: &Context, timing: &Timing) -> Time {
        self.pacemaker.term_ends(self.timeouts(cx, timing)).max(self.stay.ends(cx))
    }

    /// When to give up on the leader, unless it makes progress. It can stay only once it has had a block certified.
    fn deadline(&self, cx: &Context, timing: &Timing, timeouts: Timeouts) -> Time {
        let grace = self.pacemaker.turn(timeouts) - timeouts.term;
        let round = timing.fixed_delay(cx).max(timing.usual_round()).max(timing.qc_latency());
        let brief = (round + slack(cx, timing)).max(timeouts.needed);
        self.pacemaker.deadline(timeouts, self.stay.deadline(cx, grace, brief, self.payload_seen))
    }

    /// How long the leader, which is at this `distance`, may take before we object.
    ///
    /// Slow rounds count only as far as earlier leaders had them too. So a network that has turned slow changes leader a few times.
    pub fn allowed(&self, cx: &Context, timing: &Timing, distance: Duration) -> Allowed {
        let fixed = timing.fixed_delay(cx);
        let queueing = timing.usual_round().min(timing.qc_latency()).saturating_sub(fixed);
        let pace = timing.pace(cx).min(timing.beat(cx) + 2 * queueing);
        let margin = BLOCKS_OF_MARGIN * pace + slack(cx, timing);
        let [heartbeat, drift] =
            [cx.tuning.heartbeat_ms, cx.tuning.clock_drift_ms].map(Duration::from_millis);
        Allowed {
            opened: self.entered() + 2 * (fixed + queueing),
            placing: distance + cx.round_trip / 2 + queueing + margin,
            committing: 2 * (fixed + queueing) + margin,
            idling: 2 * (heartbeat + self.peer_timeout(cx, timing)),
            backdating: drift + timing.lead_over_quorum(),
        }
    }

    pub fn has_timed_out(&self) -> bool {
        self.resend_at.is_some()
    }

    /// Whether the leader will have ignored a ping for too long by the time that a complaint could arrive.
    pub fn is_pong_late(&self, cx: &Context, timing: &Timing, peers: &Peers) -> bool {
        let leader = cx.leader(self.view());
        let distance = peers.distance(&leader);
        let timeout = self.ping_timeout(cx, timing, self.view(), distance);
        let early = (cx.round_trip / 2).min(timeout.saturating_sub(distance) / 2);
        !self.has_timed_out() && peers.suspicion(&leader, cx.epoch(), cx.now, timeout - early).is_some()
    }

    /// Whether a blocking set would complain of this view, if this node did.
    pub fn is_seconded(&self, cx: &Context) -> bool {
        self.complaints.is_seconded(cx, self.view(), self.timed_out())
    }

    /// Whether to complain of a stall. A [poll](Self::poll) since the last call has found one, or we have timed out and no TC has come.
    pub fn take_stall(&mut self, cx: &Context, timing: &Timing, out: &mut Outbox) -> bool {
        let awaits_others = self.has_timed_out()
            && (self.was_in_doubt || self.poll_left_out(cx, timing, out))
            && !self.poll_passed_by(cx, timing, out);
        std::mem::take(&mut self.is_stalled) || awaits_others
    }

    /// Whether the view goes on without so many seats that the quorum should have them back. A few are not worth a change of leader.
    pub fn misses_many(&self, cx: &Context) -> bool {
        self.served > self.stay.began()
            && LEFT_OUT_PARTS * self.pacemaker.stake_timed_out(&cx.committee) >= cx.committee.blocking()
    }

    /// Whether we have timed out under a leader that stays, and its view is going well without us. Our timeout can wait until it is needed.
    fn poll_passed_by(&self, cx: &Context, timing: &Timing, out: &mut Outbox) -> bool {
        let progressed = self.pacemaker.progressed();
        self.has_timed_out()
            && self.stay.is_calm(cx)
            && progressed > self.timed_out_at
            && !out.poll(progressed + self.timeouts(cx, timing).stall)
    }

    /// Whether the view has long gone on since we timed out.
    pub fn poll_left_out(&self, cx: &Context, timing: &Timing, out: &mut Outbox) -> bool {
        out.poll(self.timed_out_at + self.timeouts(cx, timing).stall)
    }

    /// Whether the leader should have stepped down by now at the end of its full term, even if it was resting.
    pub fn poll_outstayed(&self, cx: &Context, timing: &Timing, out: &mut Outbox) -> bool {
        let rest = if cx.is_large() { REST } else { Duration::ZERO };
        out.poll(self.stay.began() + cx.full_term + rest + self.pacemaker.turn(self.timeouts(cx, timing)))
    }

    /// The view has been renewed, which undoes as much of what failed views have done as a step-down would.
    pub fn on_renewed(&mut self, cx: &Context) {
        self.patience.on_renewed(&cx.committee, leading_member(cx, self.view()));
        self.pacemaker.renew();
        self.served = self.progressed;
    }

    /// Whether a request that is forwarded now may reach the leader after its `last` block, because of the distance.
    pub fn is_ending(&self, cx: &Context, timing: &Timing) -> bool {
        let round_trip = cx.distance.min(MAX_ROUND_TRIP).max(cx.round_trip);
        round_trip >= ONE_SITE && cx.now + round_trip >= self.term_ends(cx, timing)
    }

    /// How far back the views that have failed let a leader date its blocks, for the sake of one slow clock.
    pub fn clock_allowance(&self) -> Duration {
        self.patience.clock_allowance()
    }

    /// How many whole terms may pass, after the present one, before a request that is forwarded now has arrived. This errs
    /// on the long side, since a leader keeps what comes early and has no use for what comes late.
    pub fn terms_in_transit(&self, cx: &Context, timing: &Timing) -> u64 {
        let beyond = (3 * cx.distance / 2).saturating_sub(self.term_ends(cx, timing) - cx.now);
        let term = self.timeouts(cx, timing).term.max(Duration::from_millis(cx.tuning.term_ms));
        beyond.div_duration_f64(term) as u64
    }

    pub fn enter(&mut self, cx: &Context, timing: &Timing, view: View, is_by_tc: bool) {
        assert!(view > self.view(), "views only rise");
        let timeouts = self.timeouts(cx, timing);
        // Any more than a turn was an outage, ours or the quorum's, and says nothing of the time that a view needs.
        // A leader that stayed is judged by its last short term. In a view that failed, all since the last commit counts.
        let has_failed = is_by_tc || self.resend_at.is_some();
        let stayed_until = self.term_ends(cx, timing).min(if has_failed { self.served } else { cx.now });
        let stayed = (stayed_until - self.entered()).saturating_sub(timeouts.term);
        let lasted = (cx.now - (self.entered() + stayed)).min(self.pacemaker.turn(timeouts));
        let used = if has_failed { lasted } else { lasted.saturating_sub(timeouts.term) };
        self.patience.end_view(&cx.committee, leading_member(cx, self.view()), used, lasted);
        self.overtime = cx.now - (self.term_ends(cx, timing) + timing.usual_round() + leeway(cx, timing));
        (self.resend_at, self.quiet_since, self.commits, self.has_seen_last) = (None, cx.now, 0, false);
        (self.progressed, self.census, self.was_in_doubt) = (cx.now, None, false);
        self.pacemaker.enter(view, cx.now);
        self.stay.enter(cx, view);
    }

    /// The `last` block of this view has been committed. Returns whether that counts, as Byzantine leaders' do only once each.
    pub fn on_stepped_down(&mut self, cx: &Context, view: View) -> bool {
        self.patience.on_stepped_down(&cx.committee, leading_member(cx, view))
    }

    /// A peer has connected, as it does when it starts. Its challenge would not show that, since one that attackers keep behind
    /// sends another in every epoch.
    pub fn on_connected(&mut self, cx: &Context, peer: &PublicKey) {
        if let Some(seat) = cx.committee.seat_of(peer) {
            self.patience.on_returned(cx.committee[seat].member, cx.now - self.entered());
        }
    }

    /// The high QC has risen, in this view or a later one.
    pub fn on_progress(&mut self, now: Time) {
        (self.progressed, self.census) = (now, None);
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
            self.has_seen_last |= header.last;
            self.pacemaker.proposed();
            self.stay.on_block(now);
            if header.payload_len > 0 {
                self.payload_seen = now;
            }
        }
    }

    /// Entries have committed, or an idle term has ended in good order, by a QC of `view`.
    pub fn on_commit(&mut self, view: View) {
        self.served = self.progressed;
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
            let is_due = out.poll(resend_at) && !self.poll_passed_by(cx, timing, out);
            return is_due.then_some(Expiry::Resend);
        }
        let timeouts = self.timeouts(cx, timing);
        // An honest leader sees each QC first, and so is the first to time out when they stop.
        let is_hopeless = leader.is_some_and(|it| it == Suspicion::Certain || cx.leads(self.view()))
            || self.pacemaker.has_timed_out(cx.committee.leader(self.view()))
            || self.pacemaker.stake_timed_out(&cx.committee) >= cx.committee.blocking();
        if !is_hopeless {
            let deadline = if leader.is_some() { cx.now } else { self.deadline(cx, timing, timeouts) };
            // Complaints leave early enough to have arrived by then.
            let warning = Time(deadline.0.saturating_sub(cx.round_trip.as_micros() as u64));
            self.is_stalled = Complaints::are_exchanged(cx) && out.poll(warning);
            if !out.poll(deadline) || (self.is_stalled && !self.is_seconded(cx)) {
                return None;
            }
        }
        self.was_in_doubt = !is_hopeless;
        if leader != Some(Suspicion::Certain) {
            self.pacemaker.give_up(timeouts, cx.now);
        }
        let was_absent = match leader {
            Some(Suspicion::Certain) => true,
            Some(Suspicion::Likely) => cx.now - self.entered() < self.silence(cx, timing),
            None => false,
        };
        Some(if was_absent { Expiry::LeaderAbsent } else { Expiry::NoProgress })
    }

    /// We have signed a timeout. Returns whether it is the first in this view.
    pub fn on_timed_out(&mut self, cx: &Context, timing: &Timing, copies: usize, out: &mut Outbox) -> bool {
        let resend_at = cx.now + self.timeouts(cx, timing).stall.max(REPEAT_PER_COPY * copies as u32);
        out.wake_at(resend_at);
        let is_first = self.resend_at.replace(resend_at).is_none();
        if is_first {
            self.timed_out_at = cx.now;
        }
        is_first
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
