//! Whether the node has a ledger, and whether that ledger can execute this epoch's blocks.
//!
//! ```text
//!                     the state is complete                 the ledger reaches a commit proof of this epoch
//!   StateSync  ─────────────────────────────▶  Replaying  ─────────────────────────────────────────────────▶  Live
//!       ▲                                        │   ▲                                                         │ │
//!       ├────── too far behind to replay ────────┘   └──── far behind, or left behind by a handover ───────────┘ │
//!       └─────────────────────────────────────── a damaged page ─────────────────────────────────────────────────┘
//! ```

use std::time::Duration;

use epochal_consensus::Safety;
use epochal_protocol::{CommitProof, Position};

use super::replay::Replay;
use super::state::StateSyncClient;
use crate::blocks::{self, HeldBlocks};
use crate::context::Context;
use crate::execution::{ExecutorHandle, Fatal};
use crate::outbox::Outbox;
use crate::peers::Peers;

/// What the node does to keep up with the log.
pub(crate) enum Mode {
    /// Fetching the state from peers. The client starts only once the log lane and the executor have drained, since
    /// nothing of the old state may land after the new one.
    StateSync(Option<Box<StateSyncClient>>),
    /// Executing committed entries. There is no replay until some commit proof is known that the ledger has not passed.
    Replaying(Box<ExecutorHandle>, Option<Box<Replay>>),
    /// Executing blocks. The committed ledger stands at the root of the block tree.
    Live(Box<ExecutorHandle>),
}

/// How a replay ends.
pub(crate) enum ReplayEnd {
    /// The ledger stands at the head that this proof certifies.
    Reached(CommitProof),
    /// A state sync would be quicker, or the entries are not to be had.
    Abandoned,
}

impl Mode {
    /// The mode for a ledger that is not in the middle of a replay.
    pub fn with(cx: &Context, executor: Box<ExecutorHandle>) -> Self {
        if executor.is_in_epoch(cx) { Self::Live(executor) } else { Self::Replaying(executor, None) }
    }

    /// Ends any replay, and looks again at whether the ledger is in this epoch.
    pub fn settle(&mut self, cx: &Context) {
        self.with_executor(|executor| Self::with(cx, executor));
    }

    /// A live node replays if it lacks a block that is too far below the last commit to fetch, or that has not come. It does
    /// not if it holds them all: after a power loss of every node, they may be the only form in which the entries exist.
    pub fn needs_replay(
        &self,
        cx: &Context,
        safety: &Safety,
        HeldBlocks { tree, pending, fetcher }: HeldBlocks,
        peer_timeout: Duration,
        out: &mut Outbox,
    ) -> bool {
        let executor = match self {
            Self::StateSync(_) => return false,
            // The next replay starts where the last one ends, which is not known until the executor has drained.
            Self::Replaying(executor, replay) => return replay.is_none() && !executor.is_replaying(),
            Self::Live(executor) => executor,
        };
        let Some(commit) = safety.commit_qc().and_then(|qc| qc.vote_data.commits) else { return false };
        if commit.block.height <= tree.root().height {
            return false;
        }
        let Some(gap) = pending.gap_below(commit.block, tree) else { return false };
        gap <= blocks::replay_height(cx, safety)
            || (fetcher.is_failing() && out.poll(executor.committed_at() + peer_timeout / 2))
    }

    /// Gives the executor the entries that a replay has fetched, and asks for more. Returns how the replay ends, if it does.
    /// The log is known to be committed up to the `head`.
    pub fn advance_replay(
        &mut self,
        cx: &Context,
        head: Position,
        peers: &mut Peers,
        out: &mut Outbox,
    ) -> Result<Option<ReplayEnd>, Fatal> {
        let Self::Replaying(executor, replay) = self else { return Ok(None) };
        // A close ends the replay, and leaves the executor with all that it had been given.
        if executor.replay_outlasts(cx.tuning.copy.longest_replay(executor.state_bytes()), head) {
            return Ok(Some(ReplayEnd::Abandoned));
        }
        let Some(replay) = replay else { return Ok(None) };
        if replay.prefers_state_sync(cx, executor.position()..head, executor.state_bytes()) {
            return Ok(Some(ReplayEnd::Abandoned));
        }
        replay.shift();
        while !out.awaits_barrier() && !out.is_log_congested() && executor.wants_entries() {
            let blocks = replay.take_blocks();
            if blocks.is_empty() {
                break;
            }
            blocks.into_iter().for_each(|entries| executor.replay(entries, cx.now, out));
        }
        if executor.position() < replay.goal().position {
            // A fetch has its own back-off. Byzantine leaders must not lengthen its waits by slow rounds or failed views.
            let timeout = Duration::from_millis(cx.tuning.timeout_ms) + cx.round_trip;
            replay.poll(cx, peers, timeout, out);
            return Ok(None);
        }
        executor.adopt(replay.commit_proof(), cx.now, out)?;
        Ok(Some(ReplayEnd::Reached(replay.commit_proof().clone())))
    }

    pub fn begin_replay(&mut self, replay: Replay) {
        self.with_executor(|executor| Self::Replaying(executor, Some(Box::new(replay))));
    }

    fn with_executor(&mut self, next: impl FnOnce(Box<ExecutorHandle>) -> Self) {
        *self = match std::mem::replace(self, Self::StateSync(None)) {
            Self::Replaying(executor, _) | Self::Live(executor) => next(executor),
            syncing => syncing,
        };
    }

    pub fn is_live(&self) -> bool {
        matches!(self, Self::Live(_))
    }

    pub fn executor(&self) -> Option<&ExecutorHandle> {
        match self {
            Self::Replaying(executor, _) | Self::Live(executor) => Some(executor),
            Self::StateSync(_) => None,
        }
    }

    pub fn executor_mut(&mut self) -> Option<&mut ExecutorHandle> {
        match self {
            Self::Replaying(executor, _) | Self::Live(executor) => Some(executor),
            Self::StateSync(_) => None,
        }
    }

    pub fn replay_mut(&mut self) -> Option<&mut Replay> {
        if let Self::Replaying(_, replay) = self { replay.as_deref_mut() } else { None }
    }

    pub fn state_sync_mut(&mut self) -> Option<&mut StateSyncClient> {
        if let Self::StateSync(client) = self { client.as_deref_mut() } else { None }
    }

    /// The position of the committed ledger, or zero without one.
    pub fn position(&self) -> Position {
        self.executor().map(ExecutorHandle::position).unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use epochal_protocol::CommitProof;

    use super::*;
    use crate::testing::Fixture;

    /// An executor at genesis, with or without the proof that it stands there.
    fn executor(is_proved: bool) -> Box<ExecutorHandle> {
        let Fixture { cx, ledger, mut out, .. } = Fixture::new();
        let commit_proof = is_proved.then(|| CommitProof::Checkpoint(Arc::new(cx.initial_head())));
        Box::new(ExecutorHandle::open(ledger, commit_proof, cx.now, &mut out).unwrap())
    }

    fn replay(fixture: &Fixture) -> Replay {
        Replay::new(&fixture.cx, &fixture.safety, Position(0)).unwrap()
    }

    #[test]
    fn a_ledger_is_live_only_at_a_commit_proof_of_this_epoch() {
        let mut fixture = Fixture::new();
        assert!(!Mode::with(&fixture.cx, executor(false)).is_live());
        let mut mode = Mode::with(&fixture.cx, executor(true));
        assert!(mode.is_live());

        fixture.enter_next_epoch();
        mode.settle(&fixture.cx);
        assert!(matches!(mode, Mode::Replaying(_, None)));
    }

    #[test]
    fn a_replay_keeps_the_ledger_from_being_live_until_it_settles() {
        let fixture = Fixture::new();
        let mut mode = Mode::with(&fixture.cx, executor(true));
        mode.begin_replay(replay(&fixture));
        assert!(!mode.is_live() && mode.replay_mut().is_some() && mode.executor().is_some());
        mode.settle(&fixture.cx);
        assert!(mode.is_live());
    }

    #[test]
    fn a_state_sync_goes_on_through_a_handover() {
        let mut fixture = Fixture::new();
        let start = epochal_storage::SyncStart::Resume;
        let client = StateSyncClient::new(fixture.cx.me, &fixture.cx.tuning.copy, start, fixture.cx.now);
        let mut mode = Mode::StateSync(Some(Box::new(client)));
        fixture.enter_next_epoch();
        mode.settle(&fixture.cx);
        assert!(mode.state_sync_mut().is_some());
    }
}
