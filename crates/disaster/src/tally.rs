//! Counts the witnesses of a committee.

use epochal_protocol::{Committee, Epoch, MemberId, Seat, SeatIndex};
use serde::Serialize;

use crate::Report;

/// How much of one committee has stood down. It cannot tell which witnesses are honest.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Tally {
    /// The committee's epoch.
    pub epoch: Epoch,
    /// The members that report having erased the voting key of their seat.
    pub witnesses: Vec<MemberId>,
    /// Their stake.
    pub witnessed: u128,
    /// The committee's blocking set. Nothing is lost if the honest witnesses have this much stake.
    pub needed: u128,
    /// The committee's stake.
    pub total: u128,
}

impl Tally {
    /// A report counts by the key that it erased, and not by who made it. A member that had lost its key may have signed
    /// anything with it, and one that reported in an earlier epoch may have been given another since.
    pub(crate) fn of(committee: &Committee, reports: &[&Report]) -> Self {
        let is_witness = |seat: &Seat| {
            reports
                .iter()
                .any(|report| report.node_key == seat.node_key && report.erased.contains(&seat.voting_key))
        };
        let seats: Vec<SeatIndex> =
            committee.indices().filter(|&seat| is_witness(&committee[seat])).collect();
        Self {
            epoch: committee.epoch(),
            witnesses: seats.iter().map(|&seat| committee[seat].member).collect(),
            witnessed: committee.weigh(seats),
            needed: committee.blocking(),
            total: committee.total_stake(),
        }
    }

    /// The most Byzantine stake among the witnesses with which nothing is lost, or `None` if there are too few.
    pub fn margin(&self) -> Option<u128> {
        self.witnessed.checked_sub(self.needed)
    }
}
