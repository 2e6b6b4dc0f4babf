//! The answers that the SDK returns as fact.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;

use epochal_protocol::log_tree::{RangeProof, Subtree, cover};
use epochal_protocol::{
    Account, CommitProof, Domain, Entry, Epoch, Freeze, Hash, Invalid, LedgerHead, Operation, Outcome,
    Position, ProvedEntries, Receipt, Refusal, Request, RequestId, Time, codec,
};

/// An account as it stood after the entry at `position`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct VerifiedBalance {
    /// The epoch of the committee that certified it.
    pub epoch: Epoch,
    /// The last entry that it reflects.
    pub position: Position,
    /// The ledger's time there. Every later entry has a later one.
    pub time: Time,
    /// `None` if it is proved that there is no such account.
    pub account: Option<Account>,
    /// The part of the account's `frozen` that its bank has set.
    pub frozen_by_bank: Freeze,
    /// The part that the governors have set, for all the accounts at that bank.
    pub frozen_by_governors: Freeze,
}

/// A request's entry, which is final. The ledger may still have refused it: see [`VerifiedReceipt::outcome`].
#[derive(Clone)]
pub struct VerifiedReceipt {
    /// The request, its outcome and its place in the log.
    pub entry: Entry,
    /// How often the request was sent or asked for again.
    pub retries: u32,
    run: Arc<Run>,
}

/// Consecutive entries that were verified with one proof. Their receipts share it.
pub struct Run {
    proved: ProvedEntries,
    commit_proof: CommitProof,
    /// The position of the ledger head under which they are proved.
    pub head: Position,
}

impl Run {
    /// `head` must be what `commit_proof` was verified to make final.
    pub fn verify(
        proved: ProvedEntries,
        commit_proof: CommitProof,
        head: &LedgerHead,
    ) -> Result<Arc<Self>, Invalid> {
        proved.verify(head)?;
        Ok(Arc::new(Self { proved, commit_proof, head: head.position }))
    }

    pub(crate) fn len(&self) -> usize {
        self.proved.entries.len()
    }

    /// The receipt of the entry at this index, which must be that of a request with this id, or of the fence that voided it.
    pub(crate) fn receipt(self: Arc<Self>, index: usize, id: RequestId) -> Result<VerifiedReceipt, Invalid> {
        let entry = self.proved.entries[index].clone();
        if !entry.uses(id) {
            return Err(Invalid::Shape("the receipt is for another sequence"));
        }
        Ok(VerifiedReceipt { entry, retries: 0, run: self })
    }

    /// Its encoding as a [`LogPage`](epochal_protocol::LogPage).
    pub fn encode(&self) -> Vec<u8> {
        codec::encode(&(&self.proved, &self.commit_proof))
    }

    /// The proof of each entry alone, in order.
    pub fn proofs(&self) -> Vec<RangeProof> {
        let mut known = self.subtrees();
        self.proved.entries.iter().map(|entry| self.proof_of(entry.position, &mut known)).collect()
    }

    /// The run's entries and its proof cover the whole tree between them, so every subtree that a proof needs is one of these or
    /// is made of them.
    fn subtrees(&self) -> BTreeMap<Subtree, Hash> {
        let ProvedEntries { entries, proof } = &self.proved;
        let first = entries[0].position.0 - 1;
        let leaves = (first..).zip(entries).map(|(index, entry)| (Subtree { level: 0, index }, entry.hash()));
        let before = cover(0..first).zip(proof.before.iter().copied());
        let after = cover(first + entries.len() as u64..self.head.0).zip(proof.after.iter().copied());
        before.chain(leaves).chain(after).collect()
    }

    fn proof_of(&self, position: Position, known: &mut BTreeMap<Subtree, Hash>) -> RangeProof {
        let Ok(proof) = RangeProof::build(position.0 - 1..position.0, self.head.0, |subtree| {
            Ok::<_, Infallible>(hash_of(subtree, known))
        });
        proof
    }
}

fn hash_of(subtree: Subtree, known: &mut BTreeMap<Subtree, Hash>) -> Hash {
    if let Some(hash) = known.get(&subtree) {
        return *hash;
    }
    let [left, right] = [0, 1]
        .map(|side| hash_of(Subtree { level: subtree.level - 1, index: 2 * subtree.index + side }, known));
    *known.entry(subtree).or_insert(Domain::LOG_NODE.join(&left, &right))
}

impl VerifiedReceipt {
    /// The epoch of the checkpoint on which its commit proof rests.
    pub(crate) fn verified_at(&self) -> Epoch {
        match &self.run.commit_proof {
            CommitProof::Checkpoint(head) => head.epoch,
            commit => Epoch(commit.ledger_head().map_or(0, |head| head.epoch.0.saturating_sub(1))),
        }
    }

    /// The proof of this entry alone, for anyone who trusts the same checkpoints. Entries arrive with proofs that they
    /// share, so this one is derived on demand.
    pub fn receipt(&self) -> Receipt {
        let proof = self.run.proof_of(self.entry.position, &mut self.run.subtrees());
        Receipt { entry: self.entry.clone(), proof, commit_proof: self.run.commit_proof.clone() }
    }

    /// The entries with which it was proved.
    pub fn run(&self) -> &Arc<Run> {
        &self.run
    }

    /// Whether all that was asked was done. If not, the ledger refused the request or some of its transfers.
    pub fn is_done(&self) -> bool {
        self.outcome().is_done()
    }

    /// The request, as it was signed.
    pub fn request(&self) -> &Request {
        self.entry.request().expect("only a request's entry is saved").0
    }

    /// What came of the request. It is certified, and final.
    pub fn outcome(&self) -> &Outcome {
        self.entry.request().expect("only a request's entry is saved").1
    }

    /// Why the request's transfer at this index was not made, or `None` if it was. In an all-or-nothing request, the reason
    /// may be another transfer's. A void or a fence that took the request's sequence made no such payment.
    pub fn refusal_of(&self, index: u32) -> Option<Refusal> {
        match self.outcome() {
            Outcome::Refused(why) | Outcome::BatchRefused(_, why) => Some(*why),
            Outcome::PartlyRefused(refused) => {
                refused.iter().find(|(at, _)| *at == index).map(|&(_, why)| why)
            }
            Outcome::Repeated { .. } => Some(Refusal::KeyInUse),
            _ if self.request().transfer_count() > 0 => None,
            _ => matches!(self.request().operation(), Operation::Void | Operation::Fence)
                .then_some(Refusal::UnknownPayment),
        }
    }

    pub(crate) fn after(self, retries: u32) -> Self {
        Self { retries, ..self }
    }
}

impl std::fmt::Debug for VerifiedReceipt {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let mut fields = f.debug_struct("VerifiedReceipt");
        fields.field("entry", &self.entry).field("retries", &self.retries).finish_non_exhaustive()
    }
}
