//! Passing over seats that have not lately voted. The QC in each committed `last` block says who has, and
//! decides who may lead from a few views on, by when everyone should have committed it.

use std::collections::{BTreeMap, BTreeSet};

use epochal_protocol::{Committee, Header, SeatIndex, View};

const LAG: u64 = 4;
const KEPT: usize = 32;

#[derive(Debug, Default)]
pub(crate) struct Reputation(BTreeMap<View, BTreeSet<SeatIndex>>);

impl Reputation {
    pub fn committed(&mut self, header: &Header) {
        if header.last {
            self.0.insert(View(header.view.0 + LAG), header.justify.quorum.signers().collect());
            if self.0.len() > KEPT {
                self.0.pop_first();
            }
        }
    }

    pub fn leader(&self, committee: &Committee, view: View) -> SeatIndex {
        let voters = self.0.range(..=view).next_back().map(|(_, voters)| voters);
        let mut draws = (0..64).map(|draw| committee.leader(View(view.0.wrapping_add(draw * 1009))));
        draws.find(|seat| voters.is_none_or(|voters| voters.contains(seat))).unwrap_or(committee.leader(view))
    }
}
