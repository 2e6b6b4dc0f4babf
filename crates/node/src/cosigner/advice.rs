//! What an operator must do when a node that needs its cosigner cannot use it.

use epochal_replica::{CosignerState, Status};

/// Nothing, if the cosigner is ready or about to be, or if the node only observes. `failure` is why the link is down.
pub fn advice(status: &Status, failure: Option<String>) -> Option<String> {
    let own = status.members.iter().find(|member| Some(member.id) == status.member);
    let needs_one = status.committee.iter().any(|seat| Some(seat.member) == status.member)
        || own.is_some_and(|member| member.asked.is_some());
    let advice = match status.cosigner {
        CosignerState::Busy => "another copy of this node holds its cosigner; stop one of the two".into(),
        _ if !needs_one => return None,
        CosignerState::Ready | CosignerState::Opening => return None,
        CosignerState::Unpaired => {
            "it has no cosigner; run `epochal cosigner init` and `epochal cosigner` on a second machine, then stop this \
             node, run `epochal cosigner pair --home DIR --cosigner FILE`, and start it"
                .into()
        }
        CosignerState::Foreign => {
            "its cosigner holds the record of another home; restore this home's cosigner.pairing, or set up a new \
             cosigner and run `epochal cosigner pair --home DIR --cosigner FILE --replace`"
                .into()
        }
        CosignerState::Unreachable => failure.unwrap_or_else(|| {
            "its cosigner does not answer; check that `epochal cosigner` runs, and that its disk works".into()
        }),
    };
    Some(format!("this node cannot vote: {advice}"))
}
