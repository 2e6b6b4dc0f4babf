//! All that starts afresh with each epoch.

use std::collections::BTreeSet;

use epochal_consensus::{BlockSizeLimit, BlockTree, Safety};
use epochal_ledger::Execution;
use epochal_protocol::{BlockId, CommitProof, Equivocation, Evidence, Invalid, Operation, Qc, SeatIndex};

use super::carryover::Carryover;
use super::checkpoints::CheckpointFetcher;
use super::early::EarlyMessages;
use super::evidence::Accuser;
use super::handover::Handover;
use super::own_requests::OwnRequests;
use super::roll_call::RollCallState;
use crate::blocks::{BlockBuilder, BlockFetcher, PendingBlocks};
use crate::context::Context;
use crate::ordering::{Collector, Proposer, Timing, UnverifiedQcs, ViewBudget, ViewTimer, Voter};
use crate::outbox::Outbox;

/// The parts whose state is of one epoch. The value is replaced whole at a handover, so none can be forgotten.
#[derive(Debug)]
pub(crate) struct EpochState {
    pub tree: BlockTree,
    pub pending: PendingBlocks,
    pub fetcher: BlockFetcher,
    pub unverified_qcs: UnverifiedQcs,
    pub voter: Voter,
    pub view_timer: ViewTimer,
    pub proposer: Proposer,
    pub builder: BlockBuilder,
    pub block_size: BlockSizeLimit,
    pub budget: ViewBudget,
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

impl Governance {
    /// Makes an accusation for the log, and returns its evidence, unless the seat has been accused already.
    pub fn take_evidence(
        &mut self,
        cx: &Context,
        seat: SeatIndex,
        equivocation: Equivocation,
        out: &mut Outbox,
    ) -> Result<Option<Box<Evidence>>, Invalid> {
        let evidence = self.accuser.accuse(cx, seat, equivocation, out)?;
        if let Some(evidence) = &evidence {
            self.own_requests.sign(cx, &Operation::Accuse(evidence.clone()), out);
        }
        Ok(evidence)
    }
}

impl EpochState {
    /// The tree is rooted at the ledger's last commit if that is of this epoch, and otherwise at the checkpoint.
    pub fn new(cx: &Context, safety: &Safety, last_commit: Option<&CommitProof>) -> Self {
        let commit = last_commit.and_then(|commit_proof| cx.qc_in(commit_proof)?.vote_data.commits);
        let tree = match commit {
            Some(commit) => BlockTree::new(commit.block, commit.ledger_head),
            None => BlockTree::new(cx.checkpoint.checkpoint.root(), cx.initial_head()),
        };
        Self {
            tree,
            pending: PendingBlocks::default(),
            fetcher: BlockFetcher::default(),
            unverified_qcs: UnverifiedQcs::default(),
            voter: Voter::new(safety),
            view_timer: ViewTimer::new(safety.view(), cx.now),
            proposer: Proposer::default(),
            builder: BlockBuilder::default(),
            block_size: BlockSizeLimit::default(),
            budget: ViewBudget::new(cx.seats()),
            collector: Collector::default(),
            forgers: BTreeSet::new(),
            governance: Governance::default(),
            handover: Handover::default(),
            carryover: Carryover::default(),
            checkpoints: CheckpointFetcher::default(),
            early: EarlyMessages::default(),
        }
    }

    /// The bytes of requests that our next block should carry.
    pub fn block_bytes(&self) -> usize {
        self.block_size.bytes().min(self.budget.for_block())
    }

    /// The ledger has committed by this certificate. `executions` are those of the blocks that made entries.
    ///
    /// A handover keeps timeouts short only now that its `last` block is committed. A QC is not enough: the view may have a TC as
    /// well, on which the next leader can abandon that block.
    pub fn on_commit(
        &mut self,
        cx: &Context,
        qc: &Qc,
        executions: &[(Option<BlockId>, Execution)],
        timing: &mut Timing,
    ) {
        let (commit, now) = (qc.vote_data.commits.expect("a commit certificate commits"), cx.now);
        for node in self.tree.path_to(commit.block).into_iter().filter_map(|at| self.tree.get(at)) {
            if node.header().last && self.view_timer.on_handed_over(cx, node.header().view) {
                timing.on_handed_over();
            }
        }
        self.tree.commit(commit.block, commit.ledger_head);
        self.voter.on_committed(commit.block.height);
        if !executions.is_empty() || qc.vote_data.last {
            self.view_timer.on_commit(qc.vote_data.view, now);
        }
        if !executions.is_empty() {
            let entries = executions.iter().map(|(_, execution)| execution.entries.len()).sum();
            self.block_size.committed(entries, now);
        }
    }

    /// Becomes the state of the epoch that `cx` now names, and returns the messages that came early for it. Two things
    /// are carried over: the payloads that missed the close, and accusations, since one of signing two checkpoints is
    /// always made after it. So is what failed views have shown about timeouts.
    pub fn begin_next(&mut self, cx: &Context, safety: &Safety) -> EarlyMessages {
        let old = std::mem::replace(self, Self::new(cx, safety, None));
        self.view_timer.inherit(cx, old.view_timer);
        self.governance.own_requests = old.governance.own_requests.into_accusations();
        self.carryover = old.carryover;
        old.early
    }
}
