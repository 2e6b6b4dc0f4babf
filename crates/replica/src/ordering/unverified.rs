//! The votes, and the QCs on their own, that peers have sent since the last turn, none of them verified yet.
//!
//! A QC costs a pairing, and a later one makes the earlier ones useless. A node that verified them in order of arrival
//! would pay for all of them however far behind it was, and a slow one would never reach the end of its inbox. So they
//! wait for the end of the turn's events, and the most useful go first. The rest are then seldom news.

use std::cmp::Reverse;
use std::sync::Arc;

use epochal_protocol::{PublicKey, Qc, Vote};

/// Holds no more than the events of one turn, which the links' flow control bounds.
#[derive(Debug, Default)]
pub(crate) struct Unverified {
    qcs: Vec<(PublicKey, Arc<Qc>)>,
    votes: Vec<(PublicKey, Vote)>,
}

impl Unverified {
    pub fn push(&mut self, from: PublicKey, qc: Arc<Qc>) {
        self.qcs.push((from, qc));
    }

    pub fn push_vote(&mut self, from: PublicKey, vote: Vote) {
        self.votes.push((from, vote));
    }

    /// Takes the votes: first those that would commit most, and then by rank.
    pub fn take_votes(&mut self) -> Vec<(PublicKey, Vote)> {
        let mut votes = std::mem::take(&mut self.votes);
        votes.sort_by_key(|(_, Vote { vote_data, .. })| {
            Reverse((vote_data.commits.map(|commit| commit.block.height), vote_data.rank()))
        });
        votes
    }

    /// Takes the QCs: first the one that claims the highest commit, and then by rank.
    pub fn take(&mut self) -> Vec<(PublicKey, Arc<Qc>)> {
        let mut qcs = std::mem::take(&mut self.qcs);
        qcs.sort_by_key(|(_, qc)| Reverse(qc.rank()));
        let committed = |qc: &Qc| qc.vote_data.commits.map(|commit| commit.block.height);
        if let Some(highest) = (0..qcs.len()).min_by_key(|&index| Reverse(committed(&qcs[index].1))) {
            qcs[..=highest].rotate_right(1);
        }
        qcs
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{Fixture, node};

    #[test]
    fn the_highest_commit_goes_first_then_the_highest_rank_and_equals_keep_their_order() {
        let mut fixture = Fixture::new();
        let first = fixture.block(1, fixture.tree.root(), &fixture.root_qc());
        let second = fixture.block(1, first.header().reference(), &fixture.root_qc());
        let arrivals =
            [fixture.qc(&first), fixture.qc(&second), fixture.commit_qc(&first), fixture.qc(&second)];
        let mut unverified = Unverified::default();
        for (seat, qc) in (0..).zip(arrivals) {
            unverified.push(node(seat), Arc::new(qc.into_inner()));
        }
        let senders: Vec<_> = unverified.take().into_iter().map(|(from, _)| from).collect();
        assert_eq!(senders, [2, 1, 3, 0].map(node));
        assert!(unverified.take().is_empty());
    }
}
