//! Receipts for entries that have just committed, made from memory.

use epochal_ledger::Execution;
use epochal_protocol::log_tree::{NewNodes, RangeProof};
use epochal_protocol::{BlockId, CommitProof, Entry, Receipt, RequestId};

use crate::CallId;

/// Up to this many proofs take a quarter of a millisecond, which is less than they might wait for a worker.
const SMALL_BATCH: usize = 128;

/// The entries of one commit that calls are waiting on, with all that is needed to prove them on any thread.
#[derive(Debug)]
pub(crate) struct ReceiptBatch {
    awaited: Vec<(CallId, Entry)>,
    new_nodes: Vec<NewNodes>,
    commit_proof: CommitProof,
}

impl ReceiptBatch {
    /// Finds the calls that wait on these entries, if any do. The proof is the one that committed the last of them.
    pub fn gather(
        executions: &[(Option<BlockId>, Execution)],
        commit_proof: &CommitProof,
        mut waiting_on: impl FnMut(RequestId) -> Vec<CallId>,
    ) -> Option<Self> {
        let mut awaited = Vec::new();
        for entry in executions.iter().flat_map(|(_, execution)| &execution.entries) {
            let Some((request, _)) = entry.request() else { continue };
            awaited.extend(waiting_on(request.id()).into_iter().map(|call_id| (call_id, entry.clone())));
        }
        if awaited.is_empty() {
            return None;
        }
        let new_nodes = executions.iter().map(|(_, execution)| execution.new_nodes.clone()).collect();
        Some(Self { awaited, new_nodes, commit_proof: commit_proof.clone() })
    }

    /// Whether its proofs should be made on a worker, so that no vote waits for them.
    pub fn is_large(&self) -> bool {
        self.awaited.len() > SMALL_BATCH
    }

    /// A receipt for each call.
    pub fn prove(self) -> Vec<(CallId, Receipt)> {
        let leaves = self.new_nodes.last().expect("there is an entry").after().leaves();
        let subtree = |subtree| self.new_nodes.iter().find_map(|nodes| nodes.get(subtree)).ok_or(());
        let prove = |(call_id, entry): (CallId, Entry)| {
            let leaf = entry.position.0 - 1;
            let proof = RangeProof::build(leaf..leaf + 1, leaves, subtree).expect(
                "between them, the executions know every subtree that a proof of their entries needs",
            );
            (call_id, Receipt { entry, proof, commit_proof: self.commit_proof.clone() })
        };
        self.awaited.into_iter().map(prove).collect()
    }
}
