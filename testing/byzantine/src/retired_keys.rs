//! Voting keys that should have been erased, and the histories that can be forged with them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use epochal_consensus::Keyring;
use epochal_consensus::cosigning::Halves;
use epochal_protocol::log_tree::RangeProof;
use epochal_protocol::{
    BlockId, BlockRef, Certifiable, CertifiedCheckpoint, Checkpoint, Commit, CommitProof, Committee, Entry,
    Hash, Height, LedgerHead, MemberId, Position, QuorumSignature, Receipt, Seat, SignatureAggregator, View,
    VoteData, VotingKey, VotingSecret,
};

/// The voting keys that an attacker has kept, of any number of seats and epochs.
#[derive(Debug, Default)]
pub struct RetiredKeys(BTreeMap<VotingKey, VotingSecret>);

impl RetiredKeys {
    /// Copies a keyring's secrets, each with its other half if the cosigner's `halves` have that.
    pub fn steal(&mut self, keyring: &Keyring, halves: &Halves) {
        for secret in keyring.secrets() {
            // A whole key that was stolen earlier is worth more than the half that is left of it.
            if halves.secret(secret.public()).is_some() || !self.0.contains_key(&secret.public()) {
                self.0.insert(secret.public(), halves.join(secret));
            }
        }
    }

    /// Every key that has been kept.
    pub fn secrets(&self) -> impl Iterator<Item = &VotingSecret> {
        self.0.values()
    }

    /// The secret half of this key, if it has been kept.
    pub fn get(&self, key: &VotingKey) -> Option<&VotingSecret> {
        self.0.get(key)
    }

    /// Forges a certificate. It is valid if the keys make a quorum of the committee. With fewer keys it claims
    /// every seat and does not verify, and with none the result is `None`.
    pub fn certify<T: Certifiable + Clone>(
        &self,
        committee: &Committee,
        subject: &T,
    ) -> Option<T::Certificate> {
        let held =
            || committee.indices().filter_map(|seat| Some((seat, self.get(&committee[seat].voting_key)?)));
        let (mut aggregator, message) =
            (SignatureAggregator::new(subject.clone()), subject.message(committee));
        let certified = held().find_map(|(seat, key)| {
            aggregator.add(committee, seat, &key.share(&message), &mut BTreeSet::new())
        });
        certified.map(|certified| certified.into_inner()).or_else(|| {
            let mut signers = vec![0; committee.seats().len().div_ceil(8)];
            committee.indices().for_each(|seat| signers[usize::from(seat.0 / 8)] |= 1 << (seat.0 % 8));
            let signature =
                held().next()?.1.prove_possession(committee.network(), MemberId(0), committee.epoch());
            Some(subject.certified_by(QuorumSignature { signers, signature }))
        })
    }

    /// Forges up to `epochs` checkpoints after `fork`, which seat only the members whose keys have been kept.
    pub fn rival_history(&self, fork: &Checkpoint, epochs: usize) -> Vec<CertifiedCheckpoint> {
        let successor = |parent: &Checkpoint| {
            let ledger_head = LedgerHead {
                epoch: parent.epoch().next(),
                position: parent.ledger_head.position.next(),
                time: parent.ledger_head.time.next(),
                log_root: Hash([0xba; 32]),
                ..parent.ledger_head
            };
            let next: Vec<Seat> =
                parent.next.iter().filter(|seat| self.0.contains_key(&seat.voting_key)).cloned().collect();
            let rival = Checkpoint { ledger_head, next, previous: parent.digest(), ..parent.clone() };
            self.certify(&parent.next_committee().ok()?, &rival)
        };
        std::iter::successors(successor(fork), |parent| successor(&parent.checkpoint)).take(epochs).collect()
    }

    /// Forges a receipt for a log that holds only this entry, in the name of the committee that `seating` seated.
    pub fn rival_receipt(&self, seating: &Checkpoint, entry: &Entry) -> Option<Receipt> {
        let committee = seating.next_committee().ok()?;
        let (epoch, position) = (committee.epoch(), Position(1));
        let entry = Entry { epoch, position, ..entry.clone() };
        let ledger_head =
            LedgerHead { epoch, position, time: entry.time, log_root: entry.hash(), ..seating.ledger_head };
        let block = BlockRef { height: Height(1), id: BlockId::ZERO };
        let vote_data = VoteData {
            epoch,
            view: View(1),
            block,
            last: false,
            commits: Some(Commit { block, ledger_head }),
        };
        let commit_proof = CommitProof::Commit(Arc::new(self.certify(&committee, &vote_data)?));
        Some(Receipt { entry, proof: RangeProof::default(), commit_proof })
    }
}
