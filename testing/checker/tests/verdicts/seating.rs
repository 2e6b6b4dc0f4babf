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
fn a_rise_is_made_unless_its_ceiling_may_count_on_one_that_is_unanswered() {
    let rise = |member| operator(member, SetStake { stake: Stake(20), account: AccountId(0) });
    let raise = governors(Motion::SetCeiling { member: MemberId(3), ceiling: Stake(20) });
    let call = [rise(0), rise(3), Content::RollCall, answer(3)];
    let kept = Seat { voting_key: seat(9).voting_key, node_key: key(3).public(), ..seat(3) };
    let verdicts = |before: &[Content]| {
        let risen = Seat { stake: Stake(20), ..kept.clone() };
        [kept.clone(), risen].map(|seat| allows(&[before, &call].concat(), Some(seat)))
    };
    assert_eq!(verdicts(&[]), [false, true]);
    assert_eq!(verdicts(&[raise]), [true, false]);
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

fn governors(motion: Motion) -> Content {
    done(Sender::Governor(GovernorId(0)), 0, Approve(motion))
}

fn close(last: Option<Seat>) -> Content {
    Content::Close { next: (0..3).map(seat).chain(last).collect(), next_version: 1 }
}

/// What the checker says of member 3's seats. It finds much else wrong with these histories.
fn complaints(contents: &[Content]) -> Vec<String> {
    let violations = check(&history(contents.to_vec())).into_iter();
    violations.flat_map(|violation| violation.examples).filter(|text| text.contains("member 3 ")).collect()
}

#[test]
fn an_answer_to_a_rekeying_does_not_make_a_removal_wrong() {
    let rekey = done(Sender::Node(MemberId(3)), 3, RequestRekey { epoch: Epoch(1) });
    let rekeyed = Seat { voting_key: seat(9).voting_key, node_key: key(3).public(), ..seat(3) };
    let answered = [Content::RollCall, answer(3), close(Some(rekeyed)), Content::RollCall, close(None)];
    let removal = governors(Motion::Remove { member: MemberId(3) });
    assert_eq!(complaints(&[&[removal.clone(), rekey], &answered[..]].concat()), [""; 0]);
    assert_eq!(complaints(&[&[removal], &answered[..]].concat()).len(), 1);
}

#[test]
fn a_capped_member_that_a_disaster_unseated_may_return() {
    let returned = Seat { voting_key: seat(9).voting_key, node_key: key(3).public(), ..seat(3) };
    let cancel = governors(Motion::CancelJoin { member: MemberId(3) });
    let lost = [cancel, Content::DisasterRecovery, close(None)];
    let returns = [Content::RollCall, answer(3), close(Some(returned))];
    assert_eq!(complaints(&[&lost[..], &returns].concat()), complaints(&lost));
}

#[test]
fn a_return_while_another_is_missing_is_named() {
    let close =
        |last: Option<Seat>| Content::Close { next: (0..2).map(seat).chain(last).collect(), next_version: 1 };
    let returned = Seat { voting_key: seat(9).voting_key, node_key: key(3).public(), ..seat(3) };
    let lost = [Content::DisasterRecovery, close(None)];
    let count = |last| complaints(&[&lost[..], &[Content::RollCall, answer(3), close(last)]].concat()).len();
    assert_eq!([count(None), count(Some(returned))], [0, 1].map(|more| complaints(&lost).len() + more));
}

#[test]
fn a_removal_while_a_rise_is_unanswered_is_named() {
    let removal = governors(Motion::Remove { member: MemberId(3) });
    let rise = operator(0, SetStake { stake: Stake(11), account: AccountId(0) });
    assert!(allows(&[removal.clone(), Content::RollCall], None));
    assert!(!allows(&[removal, rise, Content::RollCall], None));
}

/// Member 3's ceiling may count on the rise of member 0, in whose place member 1 asks a roll call later.
#[test]
fn a_rise_without_the_stake_that_replaces_a_withdrawn_one_is_named() {
    let ask = |member, stake| operator(member, SetStake { stake: Stake(stake), account: AccountId(0) });
    let raise = governors(Motion::SetCeiling { member: MemberId(3), ceiling: Stake(20) });
    let first = [ask(0, 50), raise, Content::RollCall, close(Some(seat(3))), ask(1, 50)];
    let risen =
        Seat { stake: Stake(20), voting_key: seat(9).voting_key, node_key: key(3).public(), ..seat(3) };
    let second = [ask(3, 20), Content::RollCall, answer(3), close(Some(risen))];
    let count = |end: Content| complaints(&[&first[..], &[end], &second].concat()).len();
    assert_eq!(count(ask(0, seat(0).stake.0)), 1);
    assert_eq!(count(governors(Motion::CancelJoin { member: MemberId(0) })), 0);
    assert!(count(governors(Motion::Remove { member: MemberId(0) })) > 0);
}

#[test]
fn a_leave_outlasts_the_cancellation_of_a_rise_that_was_asked_for_in_its_roll_call() {
    let rise = operator(3, SetStake { stake: Stake(11), account: AccountId(0) });
    let cancel = governors(Motion::CancelJoin { member: MemberId(3) });
    let put_off = [operator(3, Leave), Content::RollCall, rise, cancel, close(Some(seat(3)))];
    assert_eq!(complaints(&[&put_off[..], &[Content::RollCall, close(None)]].concat()), [""; 0]);
}

/// Member 2 rises by a harmless 1 while member 0 is absent. Member 3's ceiling is of genesis.
#[test]
fn an_old_ceiling_may_not_be_used_while_stake_is_missing_that_a_harmless_rise_did_not_wait_for() {
    let rise = |member, stake| operator(member, SetStake { stake: Stake(stake), account: AccountId(0) });
    let offer = Answer {
        epoch: Epoch(1),
        key: seat(2).voting_key,
        possession: BlsSignature::ZERO,
        newest_version: 1,
    };
    let close = |last| {
        let next = vec![seat(0), seat(1), Seat { stake: Stake(11), ..seat(2) }, last];
        Content::Close { next, next_version: 1 }
    };
    let risen =
        Seat { stake: Stake(20), voting_key: seat(9).voting_key, node_key: key(3).public(), ..seat(3) };
    let first = [rise(0, 50), rise(2, 11), Content::RollCall, done(Sender::Node(MemberId(2)), 2, offer)];
    let second = [close(seat(3)), rise(3, 20), Content::RollCall, answer(3), close(risen)];
    let raise = governors(Motion::SetCeiling { member: MemberId(2), ceiling: Stake(11) });
    assert_eq!(complaints(&[&first[..], &second].concat()), [""; 0]);
    assert_eq!(complaints(&[&[raise], &first[..], &second].concat()).len(), 1);
}
