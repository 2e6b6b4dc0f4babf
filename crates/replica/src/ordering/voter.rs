//! Follows certificates, and decides which blocks to vote for and to confirm.
//!
//! A QC normally reaches the voters inside a later block, whose votes commit it. The final blocks of a term have no
//! such successor, and would wait two rounds for the next leader's. So a leader may mark a block to be
//! confirmed: its QC is then sent alone, and answered with a second vote, which is PBFT's commit vote.

use std::collections::VecDeque;

use epochal_consensus::{BlockTree, Safety, SafetyError};
use epochal_protocol::{BlockRef, Commit, Header, Height, Position, Qc, Rank, Tc, Time, Verified, View};

use super::slew::Slew;
use super::view_budget::ViewBudget;
use crate::context::Context;
use crate::limits;
use crate::outbox::Outbox;

/// The certificates of one epoch that are still of use.
#[derive(Debug)]
pub(crate) struct Voter {
    /// The QCs that were verified most recently, so that none costs a second pairing.
    known: VecDeque<Verified<Qc>>,
    /// Commit certificates for blocks above the tree's root, lowest first. A lower one may be usable sooner.
    commits: VecDeque<Verified<Qc>>,
    /// The highest QC whose block we have considered confirming.
    considered: Rank,
    slew: Slew,
    /// The latest view in which a block could not be shown to descend from our last vote, as after a replay.
    barred_in: Option<View>,
}

/// A block that can still use our vote.
#[derive(Clone, Copy, Debug)]
struct Candidate {
    at: BlockRef,
    /// Whether the vote must sign the outcome of an ancestor that has yet to be executed.
    awaits_execution: bool,
    /// The vote must wait until our clock shows this time.
    not_before: Time,
}

/// How far the log is known to be committed, whether or not our own ledger has got there.
pub(crate) fn committed_position(cx: &Context, safety: &Safety) -> Position {
    let commit = safety.commit_qc().and_then(|qc| qc.vote_data.commits);
    commit.map_or(cx.initial_head(), |commit| commit.ledger_head).position
}

/// Whether the QC commits entries that were not known to be committed.
pub(super) fn commits_entries(cx: &Context, safety: &Safety, qc: &Qc) -> bool {
    qc.vote_data.commits.is_some_and(|commit| commit.ledger_head.position > committed_position(cx, safety))
}

fn committed_height(qc: &Qc) -> Option<Height> {
    qc.vote_data.commits.map(|commit| commit.block.height)
}

impl Voter {
    pub fn new(safety: &Safety) -> Self {
        let commits = safety.commit_qc().cloned().into_iter().collect();
        Self {
            known: VecDeque::new(),
            commits,
            considered: Rank::default(),
            slew: Slew::default(),
            barred_in: None,
        }
    }

    /// Whether this node can vote again only in another view, although it has not timed out.
    pub fn is_barred(&self, safety: &Safety) -> bool {
        !safety.may_leave_branch() && self.barred_in == Some(safety.view())
    }

    /// Whether the QC would raise the high QC or the committed height. One that would not needs no verifying.
    pub fn is_news(safety: &Safety, qc: &Qc) -> bool {
        committed_height(qc) > Some(safety.committed_height()) || qc.rank() > safety.high_qc().rank()
    }

    /// Whether the TC would open a later view, or allow a first block on its QC in the present one.
    ///
    /// A leader that holds it builds on nothing lower. Liars can invent any number of ever lower reports, each of them
    /// costly to verify, but they cannot invent QCs.
    pub fn is_tc_news(safety: &Safety, tc: &Tc) -> bool {
        let (opens, view) = (tc.view.next(), safety.view());
        opens > view || (opens == view && safety.lowers_floor(tc.high_qc.rank()))
    }

    /// The first view whose leader can still take a request. The present one cannot once its `last` block is `executed`.
    pub fn first_open_view(safety: &Safety, tree: &BlockTree, executed: Option<BlockRef>) -> View {
        let (view, executed) = (safety.view(), executed.and_then(|block| tree.get(block)));
        let is_term_over = executed.is_some_and(|node| node.header().last && node.header().view == view);
        View(view.0.saturating_add(is_term_over.into()))
    }

    /// Whether a block of this view with requests has yet to be certified, in the tree or among those that are `pending`.
    pub fn has_uncertified_payload<'a>(
        safety: &Safety,
        tree: &'a BlockTree,
        pending: impl Iterator<Item = &'a Header>,
    ) -> bool {
        let (view, certified) = (safety.view(), safety.high_qc().rank());
        let mut headers = tree.ancestry(tree.head()).map(|node| node.header()).chain(pending);
        headers.any(|header| header.view == view && header.rank() > certified && header.payload_len > 0)
    }

    /// A QC on the same votes as this one that we have verified already, perhaps with other signers.
    pub fn known(&self, qc: &Qc) -> Option<&Verified<Qc>> {
        self.known.iter().find(|known| known.vote_data == qc.vote_data)
    }

    /// Remembers a QC. The block tree is rooted at height `root`.
    pub fn observe(&mut self, qc: Verified<Qc>, root: Height) {
        let height = committed_height(&qc);
        if height > Some(root)
            && let Err(place) = self.commits.binary_search_by_key(&height, |qc| committed_height(qc))
        {
            self.commits.insert(place, qc.clone());
            if self.commits.len() > limits::KNOWN_QCS {
                // The lowest stays, so that an executor which is far behind has a commit that it can reach.
                self.commits.remove(1);
            }
        }
        self.known.push_front(qc);
        self.known.truncate(limits::KNOWN_QCS);
    }

    /// The highest commit certificate whose block is in the tree, is not yet its root, and `is_usable`.
    pub fn next_commit(
        &self,
        tree: &BlockTree,
        is_usable: impl Fn(BlockRef) -> bool,
    ) -> Option<(&Qc, Commit)> {
        let mut commits = self.commits.iter().rev().filter_map(|qc| Some((&**qc, qc.vote_data.commits?)));
        commits.find(|(_, commit)| {
            commit.block != tree.root() && tree.holds(commit.block) && is_usable(commit.block)
        })
    }

    /// The block towards which to execute. That is the tree's head, unless a commit or a confirmation waits for a block
    /// on another branch.
    pub fn execution_goal(&self, safety: &Safety, tree: &BlockTree) -> BlockRef {
        let committed = self.next_commit(tree, |_| true).map(|(_, commit)| commit.block);
        let awaited = committed.or(self.requested_block(safety, tree));
        awaited.filter(|&block| !tree.descends(tree.head(), block)).unwrap_or(tree.head())
    }

    /// The ledger has committed up to this height.
    pub fn on_committed(&mut self, height: Height) {
        self.commits.retain(|qc| committed_height(qc) > Some(height));
    }

    /// The blocks of this view, on the way to the tree's head, that are above our last vote and the high QC. Oldest first.
    fn candidates(
        &mut self,
        cx: &Context,
        safety: &Safety,
        tree: &BlockTree,
        budget: &ViewBudget,
    ) -> Vec<Candidate> {
        let voted = safety.last_vote().map(|vote_data| vote_data.rank());
        let settled = voted.unwrap_or_default().max(safety.high_qc().rank());
        let mut candidates = Vec::new();
        for node in tree.ancestry(tree.head()) {
            let (header, justify) = (node.header(), &node.header().justify.vote_data);
            if header.view != safety.view() || header.rank() <= settled {
                break;
            }
            if node.view_bytes > budget.for_votes() {
                continue;
            }
            self.slew.on_certified(tree.time_of(justify.block), cx.now);
            let drift = cx.tuning.clock_drift_ms.saturating_mul(1000);
            let not_before =
                Time(header.time.0.saturating_sub(drift)).min(self.slew.allows_from(header.time));
            candidates.push(Candidate {
                at: node.at,
                awaits_execution: justify.view == header.view
                    && tree.ledger_head(justify.block).is_none()
                    && tree.holds(justify.block)
                    && tree.descends(node.at, justify.block),
                not_before,
            });
        }
        candidates.reverse();
        candidates
    }

    /// Votes for every block that is ready for it, as far as the safety rules allow.
    pub fn vote(
        &mut self,
        cx: &Context,
        safety: &mut Safety,
        tree: &BlockTree,
        budget: &ViewBudget,
        out: &mut Outbox,
    ) {
        if safety.has_timed_out() {
            return;
        }
        for Candidate { at, awaits_execution, not_before } in self.candidates(cx, safety, tree, budget) {
            if !out.poll(not_before) || awaits_execution {
                break;
            }
            let voted = safety.vote(tree, tree.get(at).expect("candidates are in the tree"));
            self.barred_in = (voted == Err(SafetyError::ForsakesLastVote)).then_some(safety.view());
            if let Err(why) = voted {
                tracing::trace!(block = ?at, %why, "no vote");
            }
        }
    }

    /// The block that its leader asks us to confirm, if we have yet to. Only the high QC's is worth it, since its commit is
    /// that of every block before it.
    fn requested_block(&self, safety: &Safety, tree: &BlockTree) -> Option<BlockRef> {
        let high = safety.high_qc().vote_data;
        let is_open = high.rank() > self.considered && high.block.height > safety.committed_height();
        let is_asked =
            tree.holds(high.block) && tree.get(high.block).is_some_and(|node| node.header().confirm);
        (is_open && is_asked).then_some(high.block)
    }

    /// Returns true at most once for each QC, when the block to [confirm](Self::confirm) has been executed.
    pub fn take_confirmation(&mut self, safety: &Safety, tree: &BlockTree) -> bool {
        let is_due =
            self.requested_block(safety, tree).is_some_and(|block| tree.ledger_head(block).is_some());
        if is_due {
            self.considered = safety.high_qc().rank();
        }
        is_due
    }

    /// Confirms the high QC's block, if the safety rules allow it.
    pub fn confirm(safety: &mut Safety, tree: &BlockTree) {
        if let Err(why) = safety.confirm(tree) {
            tracing::trace!(block = ?safety.high_qc().vote_data.block, %why, "no confirmation");
        }
    }
}
