//! Voting keys that should have been erased, and the histories that can be forged with them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use epochal_consensus::Keyring;
use epochal_protocol::log_tree::RangeProof;
use epochal_protocol::{
    Ballot, BlockId, BlockRef, Certifiable, CertifiedCheckpoint, Checkpoint, Commit, Committee, Entry, Hash,
    Height, MemberId, Position, QuorumSignature, Receipt, Seal, Seat, Statement, Tally, View, VotingKey,
    VotingSecret,
};

#[derive(Debug, Default)]
pub struct Hoard(BTreeMap<VotingKey, VotingSecret>);

impl Hoard {
    /// Copies the secrets, with which a keyring's encoding ends.
    pub fn steal(&mut self, keyring: &Keyring) {
        let bytes = keyring.encode();
        let seeds = bytes.as_rchunks().1.iter().rev().take(keyring.public_keys().count());
        self.0.extend(seeds.map(VotingSecret::from_seed).map(|secret| (secret.public(), secret)));
    }

    pub fn secrets(&self) -> impl Iterator<Item = &VotingSecret> {
        self.0.values()
    }

    pub fn get(&self, key: &VotingKey) -> Option<&VotingSecret> {
        self.0.get(key)
    }

    /// A true certificate if the hoard holds a quorum of the committee's keys. With fewer it is a bluff,
    /// which claims every seat; with none there is nothing.
    pub fn certify<T: Certifiable + Clone>(
        &self,
        committee: &Committee,
        subject: &T,
    ) -> Option<T::Certificate> {
        let held =
            || committee.indices().filter_map(|seat| Some((seat, self.get(&committee[seat].voting_key)?)));
        let (mut tally, message) = (Tally::new(subject.clone()), subject.message(committee));
        let certified = held()
            .find_map(|(seat, key)| tally.add(committee, seat, &key.share(&message), &mut BTreeSet::new()));
        certified.map(|certified| certified.into_inner()).or_else(|| {
            let mut signers = vec![0; committee.seats().len().div_ceil(8)];
            committee.indices().for_each(|seat| signers[usize::from(seat.0 / 8)] |= 1 << (seat.0 % 8));
            let signature =
                held().next()?.1.prove_possession(committee.network(), MemberId(0), committee.epoch());
            Some(subject.certified_by(QuorumSignature { signers, signature }))
        })
    }

    /// So many checkpoints after `fork`, in which the seats whose keys are hoarded stay on for ever.
    pub fn rival_history(&self, fork: &Checkpoint, epochs: usize) -> Vec<CertifiedCheckpoint> {
        let successor = |parent: &Checkpoint| {
            let statement = Statement {
                epoch: parent.epoch().next(),
                position: parent.statement.position.next(),
                time: parent.statement.time.next(),
                log_root: Hash([0xba; 32]),
                ..parent.statement
            };
            let next: Vec<Seat> =
                parent.next.iter().filter(|seat| self.0.contains_key(&seat.voting_key)).cloned().collect();
            let rival = Checkpoint { statement, next, previous: parent.digest(), ..parent.clone() };
            self.certify(&parent.next_committee().ok()?, &rival)
        };
        std::iter::successors(successor(fork), |parent| successor(&parent.checkpoint)).take(epochs).collect()
    }

    /// A receipt by which this entry is the whole log, under the committee that `seating` seated.
    pub fn rival_receipt(&self, seating: &Checkpoint, entry: &Entry) -> Option<Receipt> {
        let committee = seating.next_committee().ok()?;
        let (epoch, position) = (committee.epoch(), Position(1));
        let entry = Entry { epoch, position, ..entry.clone() };
        let statement =
            Statement { epoch, position, time: entry.time, log_root: entry.hash(), ..seating.statement };
        let block = BlockRef { height: Height(1), id: BlockId::ZERO };
        let ballot =
            Ballot { epoch, view: View(1), block, last: false, commits: Some(Commit { block, statement }) };
        let seal = Seal::Commit(Arc::new(self.certify(&committee, &ballot)?));
        Some(Receipt { entry, proof: RangeProof::default(), seal })
    }
}
