//! The pacemaker: how long a view may last, and how fast blocks may follow one another.
//!
//! Every input to those two decisions is a method here, and so is every wait that the rest of the node derives from them.
//! It signs nothing, so a wrong answer costs time and never agreement.

use std::time::Duration;

use epochal_consensus::{Safety, ViewCertificate};
use epochal_protocol::{
    BlockRef, Header, Invalid, PublicKey, Qc, SeatIndex, Tc, Time, Timeout, Verified, View,
};

use super::collector::Source;
use super::complaints::Complaints;
use super::stay::Stay;
use super::timing::{Recorder, Speed, Timing};
use super::view_timer::{Expiry, ViewTimer};
use super::watch::{Seen, Watch};
use crate::context::Context;
use crate::mempool::Placed;
use crate::outbox::Outbox;
use crate::peers::{Peers, Suspicion};
use crate::{Condition, Grievance};

/// Owns the present view's timer, and the measurements from which its length follows.
pub(crate) struct Pacemaker {
    view_timer: ViewTimer,
    timing: Timing,
    watch: Watch,
}

/// What the node has measured of itself and its peers.
impl Pacemaker {
    pub fn new(view: View, now: Time) -> Self {
        Self { view_timer: ViewTimer::new(view, now), timing: Timing::default(), watch: Watch::new(now) }
    }

    /// Something that was `due` has only now happened.
    pub fn on_delay(&mut self, due: Time, now: Time) {
        self.timing.on_delay(due, now);
    }

    /// A worker or the executor has ended a step that a vote waits for.
    pub fn on_step(&mut self, began: Time, now: Time) {
        self.timing.on_step(began, now);
        self.timing.on_computed(now - began, now);
    }

    /// Signatures that were handed to a recorder when this `began` are on its disk.
    pub fn on_recorded(&mut self, recorder: Recorder, began: Time, now: Time) {
        self.on_delay(began, now);
        self.timing.on_step(began, now);
        self.timing.on_recorded(recorder, now - began);
    }

    /// A recorder has owed this node a sync `since` then, or none owes one.
    pub fn on_recording(&mut self, since: Option<Time>) {
        self.timing.on_recording(since);
    }

    /// A block's check has ended, having `waited` for a worker.
    pub fn on_block_checked(&mut self, began: Time, waited: Duration, now: Time) {
        self.on_step(began, now);
        self.timing.on_block_checked(now - began, waited, now);
    }

    pub fn on_mode(&mut self, cx: &Context, is_live: bool) {
        self.timing.on_mode(cx, is_live);
    }

    /// The present leader will leave requests behind.
    pub fn on_backlog(&mut self) {
        self.timing.on_backlog();
    }

    pub fn on_connected(&mut self, cx: &Context, peer: &PublicKey) {
        self.view_timer.on_connected(cx, peer);
    }

    /// Takes in what a round of pings has shown.
    pub fn measure(&mut self, cx: &Context, peers: &Peers) {
        self.timing.measure_quorum(cx, peers, self.view_timer.clock_allowance());
        self.timing.compare_steps(self.view_timer.complaints.quorum_step(cx));
    }

    /// A pong has come, after so much `queueing` at either end.
    pub fn on_pong(&mut self, queueing: Duration, now: Time) {
        self.view_timer.complaints.on_pong(queueing, now);
    }

    /// A peer has said how it is faring in `view`.
    pub fn on_condition(&mut self, cx: &Context, from: &PublicKey, view: View, condition: Condition) {
        self.view_timer.complaints.on_condition(cx, from, view, condition);
    }
}

/// What has happened in consensus.
impl Pacemaker {
    pub(super) fn on_header(&mut self, cx: &Context, at: BlockRef, header: &Header, view: View) {
        self.timing.on_header(at, header, view, cx.now);
        self.view_timer.on_header(header, cx.now);
        if header.view == view && !cx.full_term.is_zero() {
            self.watch.on_header(header, cx.now);
        }
    }

    /// A block that held this much has been executed. What was `skipped` counts as others' requests, since it keeps nodes as busy.
    pub fn on_placed(&mut self, block: Placed, skipped: usize) {
        self.watch.on_placed(Placed { total: block.total + skipped, ..block });
    }

    /// The leader has served everyone for another span, and stays.
    pub(super) fn on_renewed(&mut self, cx: &Context) {
        self.view_timer.on_renewed(cx);
        self.timing.on_renewed();
    }

    pub(super) fn stay_mut(&mut self) -> &mut Stay {
        &mut self.view_timer.stay
    }

    /// Takes a QC that outranks the highest in `safety`.
    pub(super) fn on_high_qc(&mut self, cx: &Context, qc: &Qc, source: Source, safety: &Safety) {
        self.timing.on_qc(cx, qc, source, safety);
        if qc.vote_data.view >= safety.view() {
            self.view_timer.on_progress(cx.now);
        }
    }

    /// Enters the view that `safety` is in, and returns whether it is a new one.
    pub(super) fn follow_view(&mut self, cx: &Context, safety: &Safety) -> bool {
        let (view, left) = (safety.view(), self.view_timer.view());
        if view == left {
            return false;
        }
        let is_by_tc = matches!(safety.view_certificate(), ViewCertificate::Tc(_));
        self.view_timer.enter(cx, &self.timing, view, is_by_tc);
        self.timing.on_views_ended(view.0 - left.0, safety.high_qc().vote_data.view >= left, cx.now);
        self.watch.on_view(safety.high_qc().vote_data.block.height);
        true
    }

    /// The `last` block of this view is committed. A QC is not enough: the view may have a TC as well, on which the next
    /// leader can abandon that block.
    pub(super) fn on_stepped_down(&mut self, cx: &Context, view: View) {
        if self.view_timer.on_stepped_down(cx, view) {
            self.timing.on_stepped_down();
        }
    }

    /// A certificate of this view has committed entries, or a `last` block.
    pub(super) fn on_commit(&mut self, view: View) {
        self.view_timer.on_commit(view);
    }

    /// This node has signed a timeout, for so many peers. Returns whether it is its first in the view.
    pub(super) fn on_timed_out(&mut self, cx: &Context, copies: usize, out: &mut Outbox) -> bool {
        self.view_timer.on_timed_out(cx, &self.timing, copies, out)
    }

    /// The network has rested until now, so the leader's term and our wait for it begin afresh.
    pub(super) fn on_rested(&mut self, now: Time) {
        self.view_timer.on_rested(now);
    }

    /// Counts a seat's timeout, and returns the TC that it completes.
    pub(super) fn on_timeout(
        &mut self,
        cx: &Context,
        timeout: Timeout,
        high_qc: &Verified<Qc>,
    ) -> Result<Option<Verified<Tc>>, Invalid> {
        self.view_timer.on_timeout(cx, timeout, high_qc)
    }

    /// Starts the first view of the epoch that `cx` now names. What failed views have shown about timeouts is kept.
    pub fn begin_epoch(&mut self, cx: &Context, view: View) {
        self.timing.on_views_ended(1, true, cx.now);
        let last = std::mem::replace(&mut self.view_timer, ViewTimer::new(view, cx.now));
        self.view_timer.inherit(cx, last);
        self.watch.on_epoch();
    }
}

/// What is due, and when.
impl Pacemaker {
    /// Whether the leader has been quiet for long enough to be pinged. `waiting` says that requests are in flight.
    pub fn poll_probe(&mut self, cx: &Context, waiting: bool, out: &mut Outbox) -> bool {
        self.view_timer.poll_probe(cx, &self.timing, waiting, out)
    }

    /// Whether every seat should be pinged, to find out if this leader's view still has a quorum.
    pub fn poll_census(&mut self, cx: &Context, out: &mut Outbox) -> bool {
        self.view_timer.poll_census(cx, &self.timing, out)
    }

    /// Whether those pings have shown that it has none.
    pub fn lacks_quorum(&self, cx: &Context, peers: &Peers, out: &mut Outbox) -> bool {
        self.view_timer.lacks_quorum(cx, peers, out)
    }

    /// Whether a pause in the blocks would be a sign of trouble, and not the gap between two terms.
    pub fn expects_blocks(&self, cx: &Context) -> bool {
        self.view_timer.expects_blocks(cx)
    }

    /// Why it is time to give up on the view, if it is.
    pub fn poll(&mut self, cx: &Context, leader: Option<Suspicion>, out: &mut Outbox) -> Option<Expiry> {
        self.view_timer.poll(cx, &self.timing, leader, out)
    }

    /// Complains of whatever this node has against the leader, and returns a grievance once it is worth an objection.
    pub(super) fn poll_grievance(
        &mut self,
        cx: &Context,
        seen: Seen,
        peers: &Peers,
        out: &mut Outbox,
    ) -> Option<Grievance> {
        let Self { view_timer, timing, watch } = self;
        let (view, has_timed_out) = (view_timer.view(), view_timer.has_timed_out());
        let distance = if cx.leads(view) { Duration::ZERO } else { peers.distance(&cx.leader(view)) };
        let allowed = view_timer.allowed(cx, timing, distance);
        // A node that is sent more than it can execute finds everything late, whoever leads. But it can still tell that the blocks leave
        // its requests out, once it has got to them. While its lag grows, that can take twice as long as it has measured.
        let is_swamped = watch.is_saturated() && seen.lag >= allowed.committing;
        let lag = if is_swamped { 2 * seen.lag } else { seen.lag } + 2 * timing.qc_latency();
        let is_quorum_saturated = view_timer.complaints.is_quorum_saturated(cx);
        let found = watch.poll(cx, Seen { lag, is_quorum_saturated, ..seen }, allowed, out);
        let is_left_out = has_timed_out && view_timer.poll_left_out(cx, timing, out);
        // A node that cannot keep up would only time out again in the next view.
        let could_vote = seen.is_ready && seen.lag < allowed.committing;
        // Under protocol version 4 nobody could second a complaint, so each node objects at once.
        if !cx.full_term.is_zero() && !cx.has_complaints() {
            if has_timed_out {
                return found.or(could_vote.then_some(Grievance::TimedOut)).filter(|_| is_left_out);
            }
            let found = found.or((seen.is_barred && could_vote).then_some(Grievance::MissedBlocks));
            return found.or(view_timer.poll_outstayed(cx, timing, out).then_some(Grievance::TermOver));
        }
        let is_stalled = view_timer.take_stall(cx, timing, out);
        let stall = is_stalled.then_some(Grievance::Silence);
        let fault = found.filter(|found| !found.is_seen_by_all()).or(stall).or(found);
        // A view that this node has just given up is probably about to end.
        let fault = fault.filter(|_| is_left_out || !has_timed_out);
        let is_lasting = view_timer.complaints.poll_lasting(cx.now, fault.and(found).is_some(), out);

        let own = Condition {
            complains: is_lasting || is_stalled || view_timer.is_pong_late(cx, timing, peers),
            is_saturated: seen.is_ready && watch.is_saturated(),
            step_us: timing.mean_step().as_micros().try_into().unwrap_or(u32::MAX),
        };
        view_timer.complaints.tell(cx, view, own, watch.is_loaded(), peers, out);
        let may_be_alone = fault.is_some_and(|it| match is_swamped {
            true => watch.is_passed_over(),
            false => !it.is_seen_by_all() || !Complaints::are_exchanged(cx),
        });
        let is_spent = view_timer.complaints.poll_patience(cx, view, may_be_alone, peers, out);
        if is_spent {
            return fault;
        }
        // A stall that is seconded leads to a timeout instead.
        if is_lasting && view_timer.is_seconded(cx) {
            return found;
        }
        // In a large committee only the leader hears every timeout.
        let has_word =
            could_vote && if has_timed_out { is_left_out } else { cx.is_large() && cx.leads(view) };
        if has_word && view_timer.misses_many(cx) {
            return Some(Grievance::TimedOut);
        }
        view_timer.poll_outstayed(cx, timing, out).then_some(Grievance::TermOver)
    }

    /// Whether this node, which leads, knows that another would do better.
    pub(super) fn should_give_way(&self, cx: &Context) -> bool {
        let is_slow = match self.timing.speed() {
            Speed::Crawling => true,
            Speed::Sluggish => self.view_timer.is_seconded(cx),
            Speed::Fit => false,
        };
        is_slow || self.timing.should_sit_out()
    }

    pub(super) fn stay(&self) -> &Stay {
        &self.view_timer.stay
    }

    /// Whether the leader stays, and the load explains how long this node's requests have waited for it.
    pub fn is_wait_explained(&self, cx: &Context) -> bool {
        !cx.full_term.is_zero() && !self.watch.is_unserved()
    }

    /// The share of the time for which a leader must keep this node busy while its requests queue.
    pub fn demanded(&self) -> f64 {
        self.watch.demanded()
    }

    /// The measurements, by which blocks and batches are paced.
    pub fn timing(&self) -> &Timing {
        &self.timing
    }

    /// Whether this node has given up the present view since it started.
    pub fn has_timed_out(&self) -> bool {
        self.view_timer.has_timed_out()
    }

    /// When the present view began.
    pub fn entered(&self) -> Time {
        self.view_timer.entered()
    }

    /// The seats that have timed out in the present view.
    pub fn timed_out(&self) -> impl Iterator<Item = SeatIndex> {
        self.view_timer.timed_out()
    }

    /// How long a leader's short term is.
    pub fn term(&self, cx: &Context) -> Duration {
        self.view_timer.timeouts(cx, &self.timing).term
    }

    /// How long a view may go without progress.
    pub fn stall_timeout(&self, cx: &Context) -> Duration {
        self.view_timer.timeouts(cx, &self.timing).stall
    }

    pub fn peer_timeout(&self, cx: &Context) -> Duration {
        self.view_timer.peer_timeout(cx, &self.timing)
    }

    /// How long the leader of `view`, which is at this `distance`, may leave a ping unanswered.
    pub(super) fn ping_timeout(&self, cx: &Context, view: View, distance: Duration) -> Duration {
        self.view_timer.ping_timeout(cx, &self.timing, view, distance)
    }

    pub(super) fn vote_period(&self, cx: &Context) -> Option<Duration> {
        self.view_timer.vote_period(cx, &self.timing)
    }

    pub(super) fn term_ends(&self, cx: &Context) -> Time {
        self.view_timer.term_ends(cx, &self.timing)
    }

    /// Whether the leader may have stepped down by the time that a message reaches it.
    pub fn is_term_ending(&self, cx: &Context) -> bool {
        self.view_timer.is_ending(cx, &self.timing)
    }

    /// Who will be leading when a message arrives, if the term of this view ends first.
    pub fn leader_on_arrival(&self, cx: &Context, view: View) -> PublicKey {
        let passed = self.view_timer.terms_in_transit(cx, &self.timing);
        cx.leader(View(view.next().0.saturating_add(passed)))
    }
}
