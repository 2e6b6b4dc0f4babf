//! What this node has measured of its own speed and the network's. It outlives epochs, and bears only on progress.

mod backlogs;
mod leader_health;
mod local_delay;
mod own_delay;
mod pacer;
mod step_time;
mod sync_time;
mod usual_round;

use std::time::Duration;

use epochal_consensus::Safety;
use epochal_protocol::{BlockRef, Header, Qc, Time, View};

use self::backlogs::Backlogs;
pub(super) use self::backlogs::Demand;
use self::leader_health::LeaderHealth;
use self::local_delay::LocalDelay;
use self::own_delay::OwnDelay;
use self::pacer::{LONGEST_ROUND, Pacer};
pub(super) use self::step_time::Speed;
use self::step_time::StepTime;
pub(crate) use self::sync_time::Recorder;
use self::sync_time::SyncTime;
use self::usual_round::UsualRound;
use super::collector::Source;
use super::voter::commits_entries;
use crate::context::Context;
use crate::peers::{ONE_SITE, Peers};

/// Blocks are empty in a lull, and after views have failed. That does not show that there are processors to spare.
const LONGEST_LULL: Duration = Duration::from_secs(30);
/// A node is starved if the mean check of a block waits this long for a processor.
const STARVED: Duration = Duration::from_millis(5);

/// Takes what was seen when, and gives the pace of blocks and the allowances for timeouts.
#[derive(Debug, Default)]
pub(crate) struct Timing {
    pacer: Pacer,
    health: LeaderHealth,
    delay: LocalDelay,
    check_delay: LocalDelay,
    last_checked: Time,
    usual_round: UsualRound,
    backlogs: Backlogs,
    own_delay: OwnDelay,
    step_time: StepTime,
    quorum_delay: Duration,
    slowest_delay: Duration,
    own_sync: SyncTime,
    quorum_sync: Duration,
    /// The same for the quickest quorum that does without this node, if one is present.
    others_sync: Option<Duration>,
    honest_sync: Duration,
    clock_lead: Duration,
    /// How far our clock is ahead of the slowest in the best quorum.
    lead_over_quorum: Duration,
}

impl Timing {
    /// A block's round begins when its header is first seen.
    pub fn on_header(&mut self, block: BlockRef, header: &Header, view: View, now: Time) {
        self.pacer.on_header(block, header.confirm, now);
        self.usual_round.on_header(block, header, view, now);
    }

    /// It ends with a new high QC, which the safety rules have yet to see. That says how long it took only if the QC was sent
    /// as soon as it was made, which it is if it commits entries or if its block is to be confirmed.
    pub fn on_qc(&mut self, cx: &Context, qc: &Qc, source: Source, safety: &Safety) {
        self.own_sync.note_quorum_synced(Time(cx.now.0.saturating_sub(cx.round_trip.as_micros() as u64)));
        let was_timed = !qc.vote_data.is_confirmation()
            && self.pacer.on_qc(qc.vote_data.block, commits_entries(cx, safety, qc), cx.now);
        // Our vote reaches ourselves in time however slow our links are.
        let is_telling = source != Source::Own || cx.round_trip >= ONE_SITE;
        if was_timed && is_telling && qc.vote_data.view == safety.view() {
            let was_overtaken =
                safety.seat().is_some() && safety.last_vote().is_none_or(|voted| voted.rank() < qc.rank());
            // One collector can choose the signers of every QC, so where there are collectors only our own record counts.
            let was_late = if cx.round_trip < ONE_SITE && source != Source::Collector {
                safety.seat().is_some_and(|seat| qc.quorum.signers().all(|signer| signer != seat))
            } else {
                was_overtaken
            };
            self.health.on_round(qc.vote_data.block.height, was_late, was_overtaken);
        }
    }

    /// Checking a block's signatures `took` so long, and `waited` for a processor for part of that.
    pub fn on_block_checked(&mut self, took: Duration, waited: Duration, now: Time) {
        self.check_delay.note(waited.max(took.saturating_sub(waited)), now);
        self.last_checked = now;
        self.pacer.on_block_checked(waited);
    }

    /// What our own thread or disk owed us at `due` has come only now.
    pub fn on_delay(&mut self, due: Time, now: Time) {
        self.delay.note(now - due, now);
    }

    /// Our disk, a worker or the executor has done a step that a vote waits for, which `began` then.
    pub fn on_step(&mut self, began: Time, now: Time) {
        self.own_delay.note(began, now);
    }

    /// One that needed only processors `took` so long.
    pub fn on_computed(&mut self, took: Duration, now: Time) {
        self.step_time.note(took, now);
    }

    /// The mean of those steps.
    pub fn mean_step(&self) -> Duration {
        self.step_time.mean()
    }

    /// Takes the same figure of the quickest quorum that does without this node, if that is known.
    pub fn compare_steps(&mut self, quorum: Option<Duration>) {
        self.step_time.compare(quorum);
    }

    /// Whether this node should leave a long term to a quicker one.
    pub fn is_sluggish(&self) -> bool {
        self.speed() <= Speed::Sluggish
    }

    /// How it compares with a quorum. While many views are vacant, any node will do.
    pub fn speed(&self) -> Speed {
        if self.health.has_leaders_to_spare() { self.step_time.speed() } else { Speed::Fit }
    }

    pub fn on_recorded(&mut self, recorder: Recorder, took: Duration) {
        self.own_sync.note(recorder, took);
    }

    /// Our disk or our cosigner has owed us a sync `since` then, or neither owes one.
    pub fn on_recording(&mut self, since: Option<Time>) {
        self.own_sync.note_pending(since);
    }

    /// A vote also waits for a replay or a state sync, which is under way unless the ledger `is_live`.
    pub fn on_mode(&mut self, cx: &Context, is_live: bool) {
        self.own_delay.note_behind((!is_live).then(|| cx.epoch()), cx.now);
    }

    /// A leader that may be honest has stepped down.
    pub fn on_stepped_down(&mut self) {
        self.own_delay.on_stepped_down();
    }

    /// Takes the peers' latest figures. Any one slow clock counts as if the quorum needed it, up to the `clock_allowance`.
    pub fn measure_quorum(&mut self, cx: &Context, peers: &Peers, clock_allowance: Duration) {
        let own = self.own_delay();
        [self.quorum_delay, self.slowest_delay] =
            [peers.quorum_delay(cx, own), peers.slowest_delay(cx).max(own)]
                .map(|delay| if delay > LONGEST_ROUND { delay } else { Duration::ZERO });
        self.honest_sync = peers.honest_sync(cx, self.own_sync());
        self.quorum_sync = peers.quorum_sync(cx, self.own_sync());
        self.others_sync = peers.others_sync(cx);
        self.own_sync.note_round_of_pings();
        self.lead_over_quorum = peers.lead_over_quorum(cx);
        let lead = self.lead_over_quorum.max(peers.lead_over_all(cx).min(clock_allowance));
        let drift = Duration::from_millis(cx.tuning.clock_drift_ms);
        self.clock_lead = if lead > drift { lead - drift / 2 } else { Duration::ZERO };
    }

    /// What we tell our peers of our own speed.
    pub fn own_delay(&self) -> Duration {
        self.own_delay.get()
    }

    /// What we tell them of our disk's and our cosigner's.
    pub fn own_sync(&self) -> Duration {
        self.own_sync.get()
    }

    /// A time that some honest validator takes to put a signature on record.
    pub fn honest_sync(&self) -> Duration {
        self.honest_sync
    }

    /// The part of a round that is distance, or slow syncs.
    pub fn fixed_delay(&self, cx: &Context) -> Duration {
        pacer::fixed_delay(cx.round_trip, self.quorum_sync)
    }

    /// The longest step of the quickest quorum, if that is beyond what the other measures allow for.
    pub fn quorum_delay(&self) -> Duration {
        self.quorum_delay
    }

    /// The same for the slowest seat of all.
    pub fn slowest_delay(&self) -> Duration {
        self.slowest_delay
    }

    /// The time for our next block. It is that of our clock, unless no quorum would vote for that yet.
    pub fn block_time(&self, now: Time) -> Time {
        Time(now.0.saturating_sub(self.clock_lead.as_micros() as u64))
    }

    /// `count` views have ended. The first was `led` if any block of it was certified.
    pub fn on_views_ended(&mut self, count: u64, led: bool, now: Time) {
        self.health.end_views(count, led);
        self.usual_round.end_view(now);
        self.backlogs.end_view(led);
    }

    /// The present view has been renewed. Its rounds still count only once it has ended, or its leader would set its own limits.
    pub fn on_renewed(&mut self) {
        self.health.end_views(1, true);
        self.backlogs.end_view(true);
        self.own_delay.on_stepped_down();
    }

    pub fn lead_over_quorum(&self) -> Duration {
        self.lead_over_quorum
    }

    /// The present leader says that its term is ending with a backlog.
    pub fn on_backlog(&mut self) {
        self.backlogs.on_report();
    }

    /// What earlier leaders have said of their backlogs.
    pub fn demand(&self) -> Demand {
        self.backlogs.demand()
    }

    /// The longest that checking a block has lately waited for a processor, or run on one.
    pub fn check_delay(&self, now: Time) -> Duration {
        self.check_delay.at(now)
    }

    /// A check's mean wait for a processor. It is nothing once no block has long needed checking, since there is then no ordering to give way to.
    pub fn processor_wait(&self, now: Time) -> Duration {
        if now - self.last_checked < LONGEST_LULL { self.pacer.starved() } else { Duration::ZERO }
    }

    /// The recent mean time from a block's header to its QC.
    pub fn qc_latency(&self) -> Duration {
        self.pacer.qc_latency()
    }

    /// The same, but no less than the distances make it. An idle network times no round, and must not seem to be a near one.
    pub fn expected_qc_latency(&self, cx: &Context) -> Duration {
        self.qc_latency().max(cx.round_trip)
    }

    /// How long earlier leaders waited for a QC. The present one has had no influence on it.
    pub fn usual_round(&self) -> Duration {
        self.usual_round.get()
    }

    pub fn local_delay(&self, now: Time) -> Duration {
        self.delay.at(now)
    }

    /// The time between blocks while nothing queues.
    pub fn beat(&self, cx: &Context) -> Duration {
        pacer::beat(&cx.tuning, cx.seats(), self.fixed_delay(cx))
    }

    /// The time between blocks, as things stand.
    pub fn pace(&self, cx: &Context) -> Duration {
        self.pacer.pace(self.beat(cx), self.fixed_delay(cx))
    }

    /// How many blocks may be in flight, depending on whether there are enough requests to fill them.
    pub fn window(&self, cx: &Context, are_full: bool) -> u64 {
        let window = pacer::window(&cx.tuning, cx.seats(), self.fixed_delay(cx));
        if are_full && cx.tuning.window.is_none() {
            self.pacer.full_window(window, self.fixed_delay(cx))
        } else {
            window
        }
    }

    pub fn favours_confirming(&self, cx: &Context) -> bool {
        self.pacer.favours_confirming(cx.least_pace(), cx.round_trip)
    }

    /// Whether this node is too slow to lead.
    ///
    /// Slow syncs count however many views are vacant, since a turn with them would fail too. Liars cannot keep everyone else
    /// from leading that way: the quicker quorum holds a third of the stake that is honest, and that third leads.
    pub fn should_sit_out(&self) -> bool {
        let is_starved = self.pacer.starved() >= STARVED;
        self.health.should_sit_out(is_starved)
            || self.others_sync.is_some_and(|quorum| self.own_sync.is_far_slower_than(quorum))
    }
}
