//! Putting double signing on the log.

use epochal_protocol::{Evidence, Offence, Operation, SeatIndex};

use crate::{Milestone, Replica};

impl Replica {
    /// Accuses a seat if the signatures bear it out. A seat gets one such hearing in an epoch, since each
    /// costs pairings, and only a liar can bring one about.
    pub(crate) fn accuse(&mut self, seat: SeatIndex, offence: Offence) {
        let evidence = Evidence { key: self.committee[seat].voting_key, offence };
        if self.attendance.accused.insert(seat) && evidence.verify(self.committee.network()).is_ok() {
            tracing::warn!(member = %self.committee[seat].member, %evidence, "a validator signed twice");
            self.out.reached(Milestone::FoundEvidence);
            self.say(&Operation::Accuse(Box::new(evidence)));
        }
    }
}
