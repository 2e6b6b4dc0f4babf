//! Each test holds a close against the requests before it.

use epochal_checker::{Kind, check};
use epochal_protocol::Operation::*;
use epochal_protocol::*;

use crate::honest::{history, seat};

fn key(number: u8) -> SecretKey {
    SecretKey::from_seed(&[number; 32])
}

fn done(sender: Sender, signer: u8, operation: Operation) -> Content {
    let id = RequestId { sender, sequence: Sequence(0) };
    let request = Request::sign(NetworkId::ZERO, &key(signer), id, &operation).unwrap();
    Content::Request { request, outcome: Outcome::Done }
}

fn operator(member: u32, operation: Operation) -> Content {
    done(Sender::Operator(MemberId(member)), 0, operation)
}

/// Member 3 offers the voting key of seat 9, from the node with this key.
fn answer(signer: u8) -> Content {
    let (key, possession) = (seat(9).voting_key, BlsSignature::ZERO);
    done(Sender::Node(MemberId(3)), signer, Answer { epoch: Epoch(1), key, possession, newest_version: 1 })
}

/// Whether a close may seat the first three founders and `last` after these entries.
fn allows(before: &[Content], last: Option<Seat>) -> bool {
    let close = Content::Close { next: (0..3).map(seat).chain(last).collect(), next_version: 1 };
    let violations = check(&history([before, &[close]].concat()));
    violations.iter().all(|violation| violation.kind != Kind::WrongCommittee)
}

#[test]
fn a_leave_while_a_rise_is_unanswered_is_named() {
    let (leave, rise) =
        (operator(3, Leave), operator(0, SetStake { stake: Stake(11), account: AccountId(0) }));
    let cancel =
        done(Sender::Governor(GovernorId(0)), 0, Approve(Motion::CancelJoin { member: MemberId(0) }));
    assert!(!allows(&[leave.clone(), rise.clone(), Content::RollCall], None));
    assert!(allows(&[leave, rise, cancel, Content::RollCall], None));
}

#[test]
fn a_seat_whose_two_keys_are_on_different_nodes_is_named() {
    let rotation = operator(3, Operation::rotate_node_key(MemberId(3), &key(7)));
    let moved = Seat { node_key: key(7).public(), ..seat(3) };
    let rekeyed = Some(Seat { voting_key: seat(9).voting_key, ..moved.clone() });
    assert!(allows(&[rotation.clone(), Content::RollCall, answer(7)], rekeyed.clone()));
    assert!(!allows(&[rotation.clone(), Content::RollCall, answer(3)], rekeyed));
    assert!(!allows(&[rotation, Content::RollCall], Some(moved)));
}

#[test]
fn an_eviction_that_no_evidence_supports_is_named() {
    let evict = done(Sender::Governor(GovernorId(0)), 0, Approve(Motion::Evict { member: MemberId(3) }));
    assert!(!allows(&[evict, Content::RollCall], None));
}
