//! Tells a bank's own report from one that a thief has made with a copy of its home.
//!
//! Both have the node key's signature. So from protocol version 4, a report makes a witness and takes a seat only if the cosigner
//! that the ledger knows vouches for it, or the operator does. `spec/handover/src/endorsing.rs` is the model.

use std::collections::BTreeMap;

use epochal_ledger::{Ledger, MemberStatus};
use epochal_protocol::{ENDORSED_FROM_VERSION, MemberId, PublicKey, Seat};

use crate::{Report, SignedReport};

/// Who has vouched for the report of each node key.
pub struct Endorsers(BTreeMap<PublicKey, PublicKey>);

impl Endorsers {
    /// The reports must have been verified.
    pub fn of(reports: &[SignedReport]) -> Self {
        let endorser = |signed: &SignedReport| Some((signed.report.node_key, signed.voucher?.by()));
        Self(reports.iter().filter_map(endorser).collect())
    }

    /// The reports from the nodes of these seats that count, and the members whose reports do not.
    pub fn sort<'a>(
        &self,
        ledger: &Ledger,
        seats: &[&Seat],
        reports: &[&'a Report],
    ) -> (Vec<&'a Report>, Vec<MemberId>) {
        let state = ledger.committed();
        let (members, (version, _)) = (state.members(), state.seating());
        let is_vouched = |member: &MemberStatus, node_key| {
            // The ledger forgets a key that has been replaced. One that was replaced in place has passed its cosigner on.
            let cosigner =
                state.cosigner_of(member.id, node_key).or(state.cosigner_of(member.id, member.node_key));
            version < ENDORSED_FROM_VERSION
                || self.0.get(&node_key).is_some_and(|&by| by == member.operator_key || Some(by) == cosigner)
        };
        let (mut vouched, mut doubted) = (Vec::new(), Vec::new());
        for &report in reports {
            let seat = seats.iter().find(|seat| seat.node_key == report.node_key);
            match seat.and_then(|seat| members.iter().find(|member| member.id == seat.member)) {
                Some(member) if is_vouched(member, report.node_key) => vouched.push(report),
                Some(member) => doubted.push(member.id),
                None => {}
            }
        }
        (vouched, doubted)
    }
}
