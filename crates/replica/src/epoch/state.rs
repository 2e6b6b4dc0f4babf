//! All that starts afresh with each epoch.

use std::collections::BTreeSet;

use epochal_consensus::{BlockSizeLimit, BlockTree, Safety};
use epochal_protocol::{CommitProof, SeatIndex};

use super::carryover::Carryover;
use super::checkpoints::CheckpointFetcher;
use super::early::EarlyMessages;
use super::evidence::Accuser;
use super::handover::Handover;
use super::own_requests::OwnRequests;
use super::roll_call::RollCallState;
use crate::blocks::{BlockBuilder, BlockFetcher, EarlyBlocks, PendingBlocks};
use crate::context::Context;
use crate::ordering::{Collector, Proposer, UnverifiedQcs, ViewTimer, Voter};

/// The parts whose state is of one epoch. The value is replaced whole at a handover, so none can be forgotten.
#[derive(Debug)]
pub(crate) struct EpochState {
    pub tree: BlockTree,
    pub early_blocks: EarlyBlocks,
    pub pending: PendingBlocks,
    pub fetcher: BlockFetcher,
    pub unverified_qcs: UnverifiedQcs,
    pub voter: Voter,
    pub view_timer: ViewTimer,
    pub proposer: Proposer,
    pub builder: BlockBuilder,
    pub block_size: BlockSizeLimit,
    pub collector: Collector,
    /// Seats that have sent a false signature share. Theirs are not counted again.
    pub forgers: BTreeSet<SeatIndex>,
    pub governance: Governance,
    pub handover: Handover,
    pub carryover: Carryover,
    pub checkpoints: CheckpointFetcher,
    pub early: EarlyMessages,
}

/// The parts by which this node speaks on the log. They follow the ledger, and are dropped with it.
#[derive(Debug, Default)]
pub(crate) struct Governance {
    pub roll_call: RollCallState,
    pub accuser: Accuser,
    pub own_requests: OwnRequests,
}

impl EpochState {
    /// The tree is rooted at the ledger's last commit if that is of this epoch, and otherwise at the checkpoint.
    pub fn new(cx: &Context, safety: &Safety, last_commit: Option<&CommitProof>) -> Self {
        let commit = match last_commit {
            Some(CommitProof::Commit(qc)) if qc.vote_data.epoch == cx.epoch() => qc.vote_data.commits,
            _ => None,
        };
        let tree = match commit {
            Some(commit) => BlockTree::new(commit.block, commit.ledger_head),
            None => BlockTree::new(cx.checkpoint.checkpoint.root(), cx.initial_head()),
        };
        Self {
            tree,
            early_blocks: EarlyBlocks::default(),
            pending: PendingBlocks::default(),
            fetcher: BlockFetcher::default(),
            unverified_qcs: UnverifiedQcs::default(),
            voter: Voter::new(safety),
            view_timer: ViewTimer::new(safety.view(), cx.now),
            proposer: Proposer::default(),
            builder: BlockBuilder::default(),
            block_size: BlockSizeLimit::default(),
            collector: Collector::default(),
            forgers: BTreeSet::new(),
            governance: Governance::default(),
            handover: Handover::default(),
            carryover: Carryover::default(),
            checkpoints: CheckpointFetcher::default(),
            early: EarlyMessages::default(),
        }
    }

    /// Becomes the state of the epoch that `cx` now names, and returns the messages that came early for it. Two things
    /// are carried over: the payloads that missed the close, and accusations, since one of signing two checkpoints is
    /// always made after it.
    pub fn begin_next(&mut self, cx: &Context, safety: &Safety) -> EarlyMessages {
        let old = std::mem::replace(self, Self::new(cx, safety, None));
        self.governance.own_requests = old.governance.own_requests.into_accusations();
        self.carryover = old.carryover;
        old.early
    }
}
