//! Receipts for entries that have just committed, made from memory.
//!
//! The replica only finds who waits for each entry. The shell builds the proofs, on its own threads, since it alone knows
//! which neighbours in the log go to the same stream and can share one.

use std::ops::Range;

use epochal_ledger::Execution;
use epochal_protocol::log_tree::{NewNodes, RangeProof};
use epochal_protocol::{CommitProof, Entry, LedgerHead, Receipt};

use crate::{CallId, Reply, Response};

/// The entries of one commit that calls are waiting on, with all that is needed to prove them on any thread.
#[derive(Debug)]
pub struct Receipts {
    calls: Vec<CallId>,
    /// The entry of each call.
    entries: Vec<Entry>,
    new_nodes: Vec<NewNodes>,
    commit_proof: CommitProof,
}

impl Receipts {
    /// Takes calls and the entry of each, which are among those of the `executions`. The proof is the one that committed the last
    /// of those.
    pub(crate) fn new<'a>(
        calls: Vec<CallId>,
        entries: Vec<Entry>,
        executions: impl Iterator<Item = &'a Execution>,
        commit_proof: &CommitProof,
    ) -> Self {
        let new_nodes = executions.map(|execution| execution.new_nodes.clone()).collect();
        Self { calls, entries, new_nodes, commit_proof: commit_proof.clone() }
    }

    /// The calls, in the order of the log.
    pub fn calls(&self) -> &[CallId] {
        &self.calls
    }

    /// The entry of each. Its request shares the buffer of a whole block, so whoever keeps one must copy it.
    pub fn entries(&self) -> &[Entry] {
        &self.entries
    }

    /// What makes them all final.
    pub fn commit_proof(&self) -> &CommitProof {
        &self.commit_proof
    }

    /// The ledger head under which they are proved.
    pub fn head(&self) -> &LedgerHead {
        self.commit_proof.ledger_head().expect("a commit proof commits")
    }

    /// The proof of a run of the [entries](Self::entries).
    ///
    /// # Panics
    /// Unless their positions are consecutive.
    pub fn prove(&self, run: Range<usize>) -> RangeProof {
        let leaves = self.entries[run.start].position.0 - 1..self.entries[run.end - 1].position.0;
        assert_eq!(leaves.end - leaves.start, run.len() as u64, "a run has no gap");
        let subtree = |subtree| self.new_nodes.iter().find_map(|nodes| nodes.get(subtree)).ok_or(());
        RangeProof::build(leaves, self.head().position.0, subtree)
            .expect("between them, the executions know every subtree that a proof of their entries needs")
    }

    /// The reply to one of the calls, with a proof of its own.
    pub fn reply(&self, nth: usize) -> Reply {
        let (entry, commit_proof) = (self.entries[nth].clone(), self.commit_proof.clone());
        let receipt = Receipt { entry, proof: self.prove(nth..nth + 1), commit_proof };
        Reply {
            epoch: self.head().epoch,
            position: self.head().position,
            answer: Ok(Response::Receipt(receipt)),
        }
    }
}
