//! Catching up as a whole: getting a ledger, bringing it into this epoch, and filling in the history behind it.
//!
//! [`CatchUp`] owns the [`Mode`], and so the handle on the executor, which it lends to the others. Nothing else changes
//! the mode. Before a replay or a state sync begins, the replica undoes what has been executed speculatively.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use epochal_consensus::Safety;
use epochal_ledger::Damage;
use epochal_protocol::{
    Block, CertifiedCheckpoint, CommitProof, Height, LightClient, MemberId, Position, ProvedEntries,
    PublicKey, Time, VoteData,
};
use epochal_storage::ArchiveReport;

use super::backfill::{Backfill, Vouchable};
use super::mode::{Mode, ReplayEnd};
use super::range_fetch::RangeFetch;
use super::replay::Replay;
use super::replay_progress::ReplayProgress;
use super::state::{Mender, Repairs, Salvager, StateSyncClient, StateSyncJobResult};
use crate::blocks::HeldBlocks;
use crate::context::Context;
use crate::execution::{ExecutorHandle, Fatal, Lag};
use crate::ordering::committed_position;
use crate::outbox::Outbox;
use crate::peers::Peers;
use crate::{
    Committed, Message, Milestone, PeerStatus, RecoveredState, Role, StateSyncAnswer, StateSyncProgress,
    StateSyncResult,
};

/// The newest and the oldest of a run of checkpoints that the disk holds.
type KeptRun = (Arc<CertifiedCheckpoint>, Arc<CertifiedCheckpoint>);

/// Owns the ledger's handle, and every fetch by which the ledger and the history catch up with the log.
pub(crate) struct CatchUp {
    mode: Mode,
    lag: Lag,
    backfill: Backfill,
    /// What peers [lacked](Replay::lacked) when the last replay ended.
    lacked: Option<(Position, Time)>,
    /// The [width](Replay::width) of that replay.
    width: usize,
    replay_progress: ReplayProgress,
    repairs: Repairs,
    /// There is one while the node lacks a state, unless it gave up a sound one because that was too old.
    salvager: Option<Salvager>,
    /// Fetches the pages in which the scrub has found rot.
    pub mender: Mender,
    last_state_sync: Option<StateSyncProgress>,
    /// No block has been committed since that sync.
    has_just_synced: bool,
    /// The last vote on the signing record at the start. The disk may have lost any block that it voted for until then.
    vote_before_start: Option<VoteData>,
}

impl CatchUp {
    /// Opens the state that the disk holds, if it can, and returns the blocks that lie above it.
    pub fn new(
        cx: &Context,
        safety: &Safety,
        state: Option<RecoveredState>,
        gaps: Vec<Range<Position>>,
        checkpoints: Option<KeptRun>,
        out: &mut Outbox,
    ) -> (Self, Vec<Block>) {
        let (mut mode, mut blocks) = (Mode::StateSync(None), Vec::new());
        if let Some(state) = state {
            match ExecutorHandle::open(state.ledger, state.commit_proof, cx.now, out) {
                Ok(executor) => (mode, blocks) = (Mode::with(cx, Box::new(executor)), state.blocks),
                Err(damage) => tracing::error!("{damage}; checking every page against the peers'"),
            }
        }
        let catch_up = Self {
            mender: Mender::default(),
            salvager: mode.executor().is_none().then(|| Salvager::new(cx.now)),
            mode,
            lag: Lag::default(),
            lacked: None,
            width: 0,
            replay_progress: ReplayProgress::default(),
            backfill: Backfill::new(gaps, checkpoints, cx.checkpoint.clone()),
            repairs: Repairs::default(),
            last_state_sync: None,
            has_just_synced: false,
            vote_before_start: safety.last_vote(),
        };
        (catch_up, blocks)
    }

    /// The safety rules have taken up the cosigner's record, which may hold a later vote than the node's own did.
    pub fn on_record_taken_up(&mut self, safety: &Safety) {
        self.vote_before_start = safety.last_vote().or(self.vote_before_start);
    }

    // ---- The ledger ----

    pub fn executor(&self) -> Option<&ExecutorHandle> {
        self.mode.executor()
    }

    pub fn executor_mut(&mut self) -> Option<&mut ExecutorHandle> {
        self.mode.executor_mut()
    }

    /// The executor, if it can execute this epoch's blocks.
    pub fn live(&self) -> Option<&ExecutorHandle> {
        if let Mode::Live(executor) = &self.mode { Some(executor) } else { None }
    }

    pub fn live_mut(&mut self) -> Option<&mut ExecutorHandle> {
        if let Mode::Live(executor) = &mut self.mode { Some(executor) } else { None }
    }

    pub fn is_live(&self) -> bool {
        self.mode.is_live()
    }

    /// The position of the committed ledger, or zero without one.
    pub fn position(&self) -> Position {
        self.mode.position()
    }

    pub fn observe_lag(&mut self, cx: &Context, safety: &Safety) {
        self.lag.observe(cx.now, committed_position(cx, safety), self.mode.position());
    }

    /// How long after the node hears of a commit its ledger gets there.
    pub fn lag(&self, now: Time) -> Duration {
        self.lag.at(now)
    }

    /// While the log is replayed: a time by which the node had heard of no commit that its ledger now lacks.
    pub fn replayed_until(&self) -> Option<Time> {
        (self.executor().is_some() && !self.is_live()).then(|| self.lag.seen_until())
    }

    pub fn on_block_committed(&mut self) {
        self.has_just_synced = false;
    }

    /// A ledger that stands at the close takes the new epoch's checkpoint as its commit proof.
    pub fn adopt_checkpoint(&mut self, cx: &Context, out: &mut Outbox) -> Option<Committed> {
        let executor = self.mode.executor_mut().filter(|executor| executor.head() == cx.initial_head())?;
        let commit_proof = CommitProof::Checkpoint(Arc::new(cx.initial_head()));
        executor.adopt(&commit_proof, cx.now, out).expect("it is our own head");
        Some(Committed { executions: Vec::new(), commit_proof: Some(commit_proof) })
    }

    /// Ends any replay, and looks again at whether the ledger is in this epoch.
    pub fn settle(&mut self, cx: &Context) {
        if let Some(replay) = self.mode.replay_mut() {
            (self.lacked, self.width) = (replay.lacked(), replay.width());
        }
        self.mode.settle(cx);
    }

    // ---- Replay ----

    /// What the executor has replayed since the last call.
    pub fn take_replayed(&mut self, now: Time) -> Option<Committed> {
        let executions = self.mode.executor_mut()?.take_replayed(now);
        (!executions.is_empty()).then_some(Committed { executions, commit_proof: None })
    }

    /// The replay that should now [begin](Self::begin_replay), if any.
    pub fn plan_replay(
        &self,
        cx: &Context,
        safety: &Safety,
        blocks: HeldBlocks,
        peer_timeout: Duration,
        out: &mut Outbox,
    ) -> Option<Replay> {
        if !self.mode.needs_replay(cx, safety, blocks, peer_timeout, out) {
            return None;
        }
        let mut replay = Replay::new(cx, safety, self.mode.position())?;
        replay.follows_sync = self.has_just_synced;
        replay.lacked_before = self.lacked;
        replay.resume_width(self.width);
        Some(replay)
    }

    pub fn begin_replay(&mut self, replay: Replay, out: &mut Outbox) {
        if replay.goal().position > self.mode.position() {
            out.reached(Milestone::ReplayBegan);
        }
        self.mode.begin_replay(replay);
    }

    /// Feeds the executor and asks for more. Returns how the replay ends, if it does.
    pub fn advance_replay(
        &mut self,
        cx: &Context,
        safety: &Safety,
        peers: &mut Peers,
        out: &mut Outbox,
    ) -> Result<Option<ReplayEnd>, Fatal> {
        let head = committed_position(cx, safety);
        let end = self.mode.advance_replay(cx, head, peers, out)?;
        if let Mode::Replaying(executor, _) = &self.mode {
            let wants_entries = executor.wants_entries() && !out.is_log_congested();
            if let Some(report) =
                self.replay_progress.observe(cx.now, executor.position(), head, wants_entries)
            {
                tracing::info!("replaying the log: {report}");
            }
        }
        Ok(end)
    }

    /// A peer has sent the entries from `first` on, proved `under` a length of the log, for the replay or the backfill.
    pub fn on_entries(
        &mut self,
        now: Time,
        from: PublicKey,
        (first, under): (Position, Position),
        proved: Option<ProvedEntries>,
        peers: &mut Peers,
        out: &mut Outbox,
    ) {
        peers.on_page_answered(&from);
        if let Some(range) = self.range_at(first) {
            range.on_page(now, from, under, proved, peers, out);
        }
    }

    /// A peer is too busy to send them.
    pub fn on_entries_not_now(
        &mut self,
        now: Time,
        from: PublicKey,
        (first, under): (Position, Position),
        peers: &mut Peers,
    ) {
        peers.on_page_answered(&from);
        if let Some(range) = self.range_at(first) {
            range.on_not_now(now, from, under, peers);
        }
    }

    /// The fetch whose next page begins here.
    fn range_at(&mut self, first: Position) -> Option<&mut RangeFetch> {
        let replayed = self.mode.replay_mut().and_then(|replay| replay.range_at(first));
        let awaited = self.salvager.as_mut().and_then(Salvager::awaited_entries).filter(|it| it.wants(first));
        replayed.or(awaited).or(self.backfill.range_at(first))
    }

    pub fn on_entries_verified(
        &mut self,
        cx: &Context,
        from: Position,
        page: Option<ProvedEntries>,
        peers: &mut Peers,
    ) {
        let awaited = self.salvager.as_mut().and_then(Salvager::awaited_entries).filter(|it| it.awaits(from));
        match (self.mode.replay_mut().filter(|replay| replay.awaits(from)), awaited) {
            (Some(replay), _) => replay.on_verified(cx, from, page, peers),
            (None, Some(range)) => _ = range.on_verified(cx, page, peers),
            (None, None) => self.backfill.on_verified(cx, from, page, peers),
        }
    }

    /// The mean size of the entries that are being replayed, or zero.
    pub fn mean_bytes(&mut self) -> u64 {
        self.mode.replay_mut().map_or(0, |replay| replay.mean_bytes())
    }

    // ---- State sync ----

    /// Notes a damaged page, and returns whether there is a ledger to give up for it.
    pub fn on_damage(&mut self, now: Time, damage: &Damage) -> bool {
        let has_ledger = self.mode.executor().is_some();
        if has_ledger {
            self.repairs.on_damage(now, damage);
            self.salvager = Some(Salvager::new(now));
        }
        has_ledger
    }

    /// Drops the ledger. The node keeps its blocks, its history and its signing record.
    pub fn begin_state_sync(&mut self, out: &mut Outbox) {
        out.close_ledger();
        self.mode = Mode::StateSync(None);
    }

    /// Starts the client once the old ledger is gone, and runs it if the ledger `may_follow` this epoch. Its pings
    /// carry `status`.
    pub fn sync_state(
        &mut self,
        cx: &Context,
        may_follow: bool,
        status: PeerStatus,
        peers: &mut Peers,
        out: &mut Outbox,
    ) {
        if matches!(self.mode, Mode::StateSync(None)) && !out.awaits_barrier() && !out.is_closing_ledger() {
            let mut client = StateSyncClient::new(cx.me, &cx.tuning.copy, self.repairs.take_start(), cx.now);
            peers.connected().into_iter().for_each(|peer| client.connected(peer));
            self.mode = Mode::StateSync(Some(Box::new(client)));
        }
        let (true, Some(client)) = (may_follow, self.mode.state_sync_mut()) else { return };
        if self.salvager.as_ref().is_some_and(Salvager::is_adopting) {
            return;
        }
        // No peer will ever serve a waived entry, so the sync must not be held for one.
        if let Some(awaited) =
            self.salvager.as_mut().and_then(Salvager::awaited_entries).filter(|it| it.is_lost(cx))
        {
            client.waivers(cx.now).iter().for_each(|waived| awaited.skip(waived));
        }
        let leap = client.leap_over_blocks();
        client.is_held =
            self.salvager.as_mut().is_some_and(|salvager| salvager.holds_sync(cx, leap, peers, out));
        let actions = client.advance(cx.now);
        out.wake_at(client.deadline());
        if client.wants_probe(cx.now) {
            client.locate(peers.neighbours(cx).into_iter().collect(), cx.round_trip);
            if let Some(peer) = peers.pick_server(cx, &mut out.rng) {
                peers.ping(vec![peer], status, cx.now, out);
            }
        }
        actions.into_iter().for_each(|action| action.emit(out));
        if let Some(salvager) = &mut self.salvager {
            let fetched = client.progress(cx.now).done_bytes;
            salvager.poll(cx.now, client.is_held || !peers.can_commit_without_us(cx), fetched, peers, out);
        }
    }

    /// Whether a state sync has started, so that answers to it are worth reading.
    pub fn is_fetching_state(&self) -> bool {
        matches!(self.mode, Mode::StateSync(Some(_)))
    }

    /// Takes a server's answer, from whose commit proof `safety` has already learned.
    pub fn on_state_answer(
        &mut self,
        cx: &Context,
        safety: &Safety,
        (from, id, answer): (PublicKey, u64, StateSyncAnswer),
        light_client: &LightClient,
        peers: &mut Peers,
        out: &mut Outbox,
    ) {
        let Some(client) = self.mode.state_sync_mut() else { return };
        if let Some(salvager) = self.salvager.as_mut().filter(|salvager| salvager.has_asked(id)) {
            return salvager.on_answer(cx.now, from, answer);
        }
        // The sync can need a commit that only its first server had heard of. If the network is also waiting for our
        // vote, the other servers will hear of it from nobody but us. So any that refuses, or answers from before it, is told.
        if let Some(commit_proof) = answer.commit_proof() {
            let known = committed_position(cx, safety);
            if let Some(qc) = safety.commit_qc()
                && commit_proof.ledger_head().is_some_and(|head| head.position < known)
                && peers.take_hint(&from, cx.now)
            {
                out.send(from, Message::certificate(qc));
            }
        } else if let (StateSyncAnswer::NotNow, Some(qc)) = (&answer, safety.commit_qc()) {
            out.send(from, Message::certificate(qc));
        }
        client.answered(cx.now, from, id, answer, light_client);
    }

    pub fn on_state_checked(&mut self, now: Time, result: StateSyncJobResult) {
        if let Some(client) = self.mode.state_sync_mut() {
            client.worked(now, result);
        }
    }

    pub fn on_state_stored(&mut self, now: Time, result: StateSyncResult, out: &mut Outbox) {
        match (result, self.mode.state_sync_mut(), &mut self.salvager) {
            (StateSyncResult::Salvage(need), Some(_), Some(salvager)) => salvager.on_need(now, need, out),
            (result, Some(client), _) => client.stored(now, result),
            (_, None, _) => {}
        }
    }

    /// Opens the state that has been copied. Returns its commit proof and the blocks above it, unless it must be
    /// copied again.
    pub fn on_state_synced(
        &mut self,
        cx: &Context,
        state: Option<RecoveredState>,
        out: &mut Outbox,
    ) -> Option<(Option<CommitProof>, Vec<Block>)> {
        let (now, client) = (cx.now, self.mode.state_sync_mut()?);
        let opened = state.and_then(|RecoveredState { ledger, commit_proof, blocks }| {
            Some((ExecutorHandle::open(ledger, None, now, out).ok()?, commit_proof, blocks))
        });
        let Some((executor, commit_proof, blocks)) = opened else {
            tracing::error!("the copied pages do not give the certified root; the disk may be failing");
            client.begin_pass();
            self.salvager = Some(Salvager::new(now));
            return None;
        };
        let is_salvaged = self.salvager.take().is_some_and(|salvager| salvager.is_adopting());
        let progress = client.progress(now).finished();
        tracing::info!("copied the state: {progress}");
        (self.last_state_sync, self.has_just_synced) = (Some(progress), true);

        // The network has gone on since that commit, perhaps to another epoch. A replay joins the two up.
        out.on_logged(executor.position(), executor.position());
        // A state that was salvaged, or has blocks above it, goes on from its own commit, as at a start. Later entries may
        // exist only as blocks.
        let own = commit_proof.clone().filter(|proof| {
            (is_salvaged || !blocks.is_empty())
                && (cx.qc_in(proof).is_some()
                    || *proof == CommitProof::Checkpoint(Arc::new(cx.initial_head())))
        });
        let replay = own.and_then(|own| Replay::to(cx, own, executor.position()));
        self.mode = Mode::Replaying(Box::new(executor), replay.map(Box::new));
        Some((commit_proof, blocks))
    }

    /// Whether this is the node's first copy of the state, and it keeps up with the effects up to the log's `head`.
    pub fn keeps_up_with_first_copy(&mut self, head: Position) -> bool {
        self.last_state_sync.is_none()
            && self.mode.state_sync_mut().is_some_and(|client| !client.is_outrun(head))
    }

    // ---- History ----

    /// The fetcher of the history from before the state. It is a state machine of its own, which no mode concerns.
    pub fn backfill(&mut self) -> &mut Backfill {
        &mut self.backfill
    }

    pub fn has_history_to_fetch(&self) -> bool {
        self.backfill.has_work()
    }

    pub fn fill_in_history(&mut self, cx: &Context, peers: &mut Peers, timeout: Duration, out: &mut Outbox) {
        if let Some(executor) = self.mode.executor() {
            self.backfill.poll(cx, executor.head(), peers, timeout, out);
        }
    }

    /// Has the disk read as much of the history again as the ledger wants this member to vouch for.
    pub fn reread_history(&mut self, member: MemberId, out: &mut Outbox) {
        let wanted = self.mode.executor().and_then(|executor| executor.committed().history_wanted(member));
        if let Some((_, through)) = wanted {
            self.backfill.reread(through, out);
        }
    }

    /// Takes the policy on history from the committed ledger.
    pub fn on_governance(&mut self, out: &mut Outbox) {
        if let Some(executor) = self.mode.executor() {
            self.backfill.on_policy(executor.committed().history_policy(), out);
        }
    }

    // ---- Links ----

    pub fn on_connected(&mut self, peer: PublicKey) {
        if let Some(client) = self.mode.state_sync_mut() {
            client.connected(peer);
        }
    }

    pub fn on_disconnected(&mut self, now: Time, peer: PublicKey) {
        if let Some(client) = self.mode.state_sync_mut() {
            client.disconnected(now, peer);
        }
    }

    /// A ping has queued for this long behind what is being fetched.
    pub fn on_queueing(&mut self, queueing: Duration) {
        match self.mode.state_sync_mut() {
            Some(client) => client.delayed(queueing),
            None => self.backfill.delayed(queueing),
        }
    }

    // ---- Questions. They change nothing. ----

    /// Whether the node has made up for whatever its disk may have lost, given the height that it has `committed`.
    ///
    /// It must hold the history. And a block must have committed at or above the last vote that it cast before it started:
    /// until then, a QC that a leader has kept to itself may depend on blocks that only the other voters still have.
    pub fn has_made_up_for_losses(&self, cx: &Context, safety: &Safety, committed: Height) -> bool {
        let is_overtaken = |vote: VoteData| {
            vote.epoch < cx.epoch()
                || (safety.commit_qc().is_some_and(|qc| qc.rank() >= vote.rank())
                    && committed >= vote.block.height)
        };
        self.backfill.vouchable().history && self.vote_before_start.is_none_or(is_overtaken)
    }

    pub fn vouchable(&self) -> Vouchable {
        self.backfill.vouchable()
    }

    /// The node's role, if a state sync or a replay decides it.
    pub fn role(&self) -> Option<Role> {
        match self.mode {
            Mode::StateSync(_) => Some(Role::StateSync),
            Mode::Replaying(_, Some(_)) => Some(Role::Replaying),
            Mode::Replaying(_, None) | Mode::Live(_) => None,
        }
    }

    /// The state sync that is under way, or else the last one.
    pub fn state_sync(&self, now: Time) -> Option<StateSyncProgress> {
        match &self.mode {
            Mode::StateSync(Some(client)) => Some(client.progress(now)),
            Mode::StateSync(None) => Some(StateSyncProgress::default()),
            _ => self.last_state_sync.clone(),
        }
    }

    /// Whether entries or checkpoints that this node must hold are missing, or cannot be read.
    pub fn lacks_history(&self) -> bool {
        !self.backfill.vouchable().history
    }

    pub fn history_gap(&self) -> Option<Range<Position>> {
        self.backfill.gap()
    }

    pub fn archives(&self) -> ArchiveReport {
        self.backfill.archives()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::Fixture;

    fn state(fixture: &Fixture) -> RecoveredState {
        let commit_proof = Some(CommitProof::Checkpoint(Arc::new(fixture.cx.initial_head())));
        RecoveredState { ledger: Fixture::new().ledger, commit_proof, blocks: Vec::new() }
    }

    fn open(fixture: &mut Fixture, gaps: Vec<Range<Position>>) -> CatchUp {
        let state = Some(state(fixture));
        CatchUp::new(&fixture.cx, &fixture.safety, state, gaps, None, &mut fixture.out).0
    }

    #[test]
    fn a_state_sync_starts_only_once_the_old_ledger_is_closed_and_ends_in_a_replay() {
        let mut fixture = Fixture::new();
        let (mut catch_up, status, copied) =
            (open(&mut fixture, Vec::new()), fixture.peer_status(), state(&fixture));
        let Fixture { cx, safety, peers, out, tree, .. } = &mut fixture;
        assert!(catch_up.is_live());

        catch_up.begin_state_sync(out);
        catch_up.sync_state(cx, true, status, peers, out);
        assert!(catch_up.executor().is_none() && !catch_up.is_fetching_state());
        out.on_ledger_closed();
        catch_up.sync_state(cx, true, status, peers, out);
        assert!(catch_up.is_fetching_state());

        assert!(
            catch_up.on_state_synced(cx, None, out).is_none(),
            "pages that give no root are copied again"
        );
        assert!(catch_up.on_state_synced(cx, Some(copied), out).is_some());
        assert!(catch_up.executor().is_some() && !catch_up.is_live());
        let blocks = HeldBlocks { tree, pending: &Default::default(), fetcher: &Default::default() };
        let replay = catch_up.plan_replay(cx, safety, blocks, Duration::ZERO, out);
        assert!(replay.is_some_and(|replay| replay.follows_sync));
    }

    #[test]
    fn a_node_with_a_gap_in_its_history_has_not_made_up_for_its_losses() {
        let made_up = [None, Some(Position(1)..Position(2))].map(|gap| {
            let mut fixture = Fixture::new();
            let mut catch_up = open(&mut fixture, gap.into_iter().collect());
            catch_up.backfill().on_archives(ArchiveReport { is_readable: true, ..Default::default() });
            catch_up.has_made_up_for_losses(&fixture.cx, &fixture.safety, Height(0))
        });
        assert_eq!(made_up, [true, false]);
    }

    #[test]
    fn a_node_lacks_the_history_that_it_cannot_read_from_its_archive() {
        let mut catch_up = open(&mut Fixture::new(), Vec::new());
        for is_readable in [true, false, true] {
            catch_up.backfill().on_archives(ArchiveReport { is_readable, ..Default::default() });
            assert_eq!(catch_up.lacks_history(), !is_readable);
        }
    }
}
