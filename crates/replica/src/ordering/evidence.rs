//! Turns an equivocation into an accusation for the log.

use std::collections::BTreeSet;

use epochal_protocol::{Equivocation, Evidence, Invalid, SeatIndex};

use crate::Milestone;
use crate::context::Context;
use crate::outbox::Outbox;

/// The seats that this node has accused in this epoch. One accusation of each is enough.
#[derive(Debug, Default)]
pub(crate) struct Accuser {
    accused: BTreeSet<SeatIndex>,
}

/// The seat whose voting key a peer's evidence names.
pub(crate) fn accused_seat(cx: &Context, evidence: &Evidence) -> Result<SeatIndex, Invalid> {
    cx.committee.indices().find(|&seat| cx.committee[seat].voting_key == evidence.key).ok_or(Invalid::Signers)
}

impl Accuser {
    pub fn has_accused(&self, seat: SeatIndex) -> bool {
        self.accused.contains(&seat)
    }

    /// Returns the evidence if the signatures bear it out, and the seat has not been accused yet. If they do not, the caller
    /// bans their sender for a while: that bounds the pairings that it can cost us.
    pub fn accuse(
        &mut self,
        cx: &Context,
        seat: SeatIndex,
        equivocation: Equivocation,
        out: &mut Outbox,
    ) -> Result<Option<Box<Evidence>>, Invalid> {
        if self.has_accused(seat) {
            return Ok(None);
        }
        let evidence = Evidence { key: cx.committee[seat].voting_key, equivocation };
        evidence.verify(cx.committee.network())?;
        tracing::warn!(member = %cx.committee[seat].member, %evidence, "a validator signed twice");
        self.accused.insert(seat);
        out.reached(Milestone::FoundEvidence);
        Ok(Some(Box::new(evidence)))
    }
}

#[cfg(test)]
mod tests {
    use epochal_protocol::View;

    use super::*;
    use crate::testing::Fixture;

    /// The leader of view 1, and two blocks that it has signed at one height.
    fn equivocation(fixture: &mut Fixture) -> (SeatIndex, Equivocation) {
        let (root, justify) = (fixture.tree.root(), fixture.root_qc());
        let blocks = [(); 2].map(|()| fixture.block(1, root, &justify).proposal);
        (fixture.cx.committee.leader(View(1)), Equivocation::TwoBlocks(Box::new(blocks)))
    }

    #[test]
    fn an_equivocator_is_accused_once() {
        let (mut fixture, mut accuser) = (Fixture::new(), Accuser::default());
        let (leader, first) = equivocation(&mut fixture);
        let accusation = accuser.accuse(&fixture.cx, leader, first, &mut fixture.out);
        let Ok(Some(evidence)) = accusation else { panic!("{accusation:?}") };
        assert_eq!(evidence.key, fixture.cx.committee[leader].voting_key);

        let (_, second) = equivocation(&mut fixture);
        assert_eq!(accuser.accuse(&fixture.cx, leader, second, &mut fixture.out), Ok(None));
    }

    #[test]
    fn false_evidence_neither_accuses_a_seat_nor_shields_it_from_true_evidence() {
        let (mut fixture, mut accuser) = (Fixture::new(), Accuser::default());
        let (leader, equivocation) = equivocation(&mut fixture);
        let innocent = SeatIndex((leader.0 + 1) % 4);
        let accusation = accuser.accuse(&fixture.cx, innocent, equivocation, &mut fixture.out);
        assert_eq!(accusation, Err(Invalid::Signature));
        assert!(!accuser.has_accused(innocent));
    }
}
