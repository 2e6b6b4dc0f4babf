//! The ledger keeps each member's latest revocations of credentials.

use epochal_protocol::limits::KEPT_REVOCATIONS;
use epochal_protocol::*;

use crate::fixture::*;
use crate::version_3::holds_from_version_3;

fn list_and_revoke(net: &mut Net, name: u64) -> PublicKey {
    let credential = credential(name, AccessRole::Member);
    net.does(operator(1), Operation::SetCredential { credential });
    net.does(operator(1), Operation::RevokeCredential { key: credential.key });
    credential.key
}

#[test]
fn a_revocation_is_kept_for_its_own_member_alone() {
    holds_from_version_3(|new| {
        let mut net = new();
        let key = list_and_revoke(&mut net, 0);
        let kept = net.ledger.committed().revocations();
        *kept[&MemberId(1)] == [key] && kept[&MemberId(0)].is_empty()
    });
}

#[test]
fn a_revocation_that_finds_no_room_takes_the_place_of_the_oldest() {
    let mut net = Net::newest();
    let keys = Vec::from_iter((0..=KEPT_REVOCATIONS).map(|name| list_and_revoke(&mut net, name)));
    let mut kept = net.ledger.committed().revocations()[&MemberId(1)].to_vec();
    kept.rotate_left(1);
    assert_eq!(kept, keys[1..]);
}
