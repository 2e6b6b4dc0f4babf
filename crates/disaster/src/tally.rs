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
    /// The members whose reports count for nothing, since neither the cosigner that the ledger knows nor the operator vouches.
    pub unvouched: Vec<MemberId>,
    /// The witnesses' stake.
    pub witnessed: u128,
    /// The committee's blocking set. Nothing is lost if the honest witnesses have this much stake.
    pub needed: u128,
    /// The committee's stake.
    pub total: u128,
}

impl Tally {
    /// A report counts by the key that it erased, and not by who made it. A member that had lost its key may have signed
    /// anything with it, and one that reported in an earlier epoch may have been given another since.
    ///
    /// `sitting` are the latest seats. A member whose node key changed in mid-handover has one report for both
    /// committees, so its new key speaks for its old seat too. The old key, which may be stolen, never speaks for the new.
    ///
    /// The `evicted` members have signed twice, so one record does not cover all that they signed.
    pub(crate) fn of(
        committee: &Committee,
        sitting: &[Seat],
        evicted: &[MemberId],
        reports: &[&Report],
    ) -> Self {
        let is_witness = |seat: &Seat| {
            let mut own = sitting.iter().filter(|later| later.member == seat.member).chain([seat]);
            own.any(|own| {
                reports
                    .iter()
                    .any(|report| report.node_key == own.node_key && report.erased.contains(&seat.voting_key))
            })
        };
        let seats: Vec<SeatIndex> = committee
            .indices()
            .filter(|&seat| is_witness(&committee[seat]) && !evicted.contains(&committee[seat].member))
            .collect();
        Self {
            epoch: committee.epoch(),
            witnesses: seats.iter().map(|&seat| committee[seat].member).collect(),
            unvouched: Vec::new(),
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

#[cfg(test)]
mod tests {
    use epochal_protocol::{Checkpoint, PublicKey};

    use super::*;
    use crate::branch::tests::{genesis, report_of_branch};

    #[test]
    fn an_evicted_member_is_no_witness() {
        let seating = genesis();
        let Seat { member, node_key, voting_key, .. } = seating.next[0];
        let report = Report { node_key, erased: vec![voting_key], ..report_of_branch(1, 0) };
        let witnesses = |evicted: &[MemberId]| {
            Tally::of(&seating.next_committee().unwrap(), &[], evicted, &[&report]).witnesses
        };
        assert_eq!((witnesses(&[]), witnesses(&[member])), (vec![member], vec![]));
    }

    #[test]
    fn a_new_node_key_speaks_for_the_old_seat_and_not_the_other_way_round() {
        let (old, mut new) = (genesis(), genesis());
        new.next[0].node_key = PublicKey([7; 32]);
        let is_witness = |seating: &Checkpoint, signer: &Checkpoint| {
            let Seat { node_key, voting_key, .. } = signer.next[0];
            let report = Report { node_key, erased: vec![voting_key], ..report_of_branch(1, 0) };
            Tally::of(&seating.next_committee().unwrap(), &new.next, &[], &[&report]).margin().is_some()
        };
        assert!(is_witness(&old, &old) && is_witness(&old, &new) && is_witness(&new, &new));
        assert!(!is_witness(&new, &old));
    }
}
