//! The short way to a commit. A later block would carry a QC to the voters and bring back the commit certificate,
//! but only at the speed of its payload. So the QC is sent alone as well, and voters confirm it at once.

use epochal_consensus::{Counted, Votes};
use epochal_protocol::{BlockRef, Offence, PublicKey, Rank, View, Vote};

use crate::outbox::stage;
use crate::replica::Fatal;
use crate::{Message, Replica};

#[derive(Debug, Default)]
pub(crate) struct Confirmations {
    /// The latest view that we led. The count outlasts the term, for the sake of its `last` block.
    led: View,
    votes: Votes,
    /// The highest QC that we have thought of confirming.
    considered: Rank,
}

impl Confirmations {
    /// Begins the count for a block of our own.
    pub fn open(&mut self, view: View, block: BlockRef) {
        if std::mem::replace(&mut self.led, view) != view {
            self.votes = Votes::default();
        }
        self.votes.open(block);
    }
}

impl Replica {
    /// A block that is small enough to be sent whole travels as fast as a QC, and saves a pairing.
    pub(crate) fn wants_confirming(&self, block: BlockRef) -> bool {
        let is_striped = self.proposal_at(block).is_some_and(|proposal| proposal.header.striping.is_some());
        self.tuning.confirm && is_striped && block.height > self.safety.sealed_height()
    }

    /// Only the highest QC is worth confirming, since its commit is that of every block before it.
    pub(crate) fn confirm(&mut self) -> Result<(), Fatal> {
        let ballot = self.safety.high_qc().ballot;
        let is_new = ballot.rank() > self.ordering.confirmations.considered;
        if !is_new || !self.can_vote() || !self.ordering.chain.holds(ballot.block) {
            return Ok(());
        }
        self.ordering.confirmations.considered = ballot.rank();
        if self.wants_confirming(ballot.block) {
            self.execute_to(ballot.block, usize::MAX)?;
            match self.safety.confirm(&self.ordering.chain) {
                Ok(pledge) => self.out.pledge(pledge),
                Err(why) => tracing::trace!(block = ?ballot.block, %why, "no confirmation"),
            }
        }
        Ok(())
    }

    pub(crate) fn on_confirmation(&mut self, from: PublicKey, vote: Vote) {
        let wanted = vote.ballot.view == self.ordering.confirmations.led
            && vote.ballot.block.height > self.safety.sealed_height();
        let Some(seat) = self.committee.seat_of(&from).filter(|_| wanted) else { return };
        let votes = &mut self.ordering.confirmations.votes;
        match votes.count(&self.committee, seat, vote, &mut self.ordering.forgers) {
            Counted::Nothing => {}
            Counted::Twice(votes) => self.accuse(seat, Offence::TwoVotes(votes)),
            Counted::Certified(qc) => {
                self.out.send_all(self.peers.connected(), Message::certificate(&qc));
                stage("sealed", qc.ballot.block.height);
                self.observe_qc(*qc);
            }
        }
    }
}
