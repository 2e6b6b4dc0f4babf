use epochal_ledger::Skip;
use epochal_protocol::*;

use crate::fixture::*;

/// Against the key with which a member that answers every roll call sits in `epoch`.
fn accuse(member: u32, epoch: u64) -> Operation {
    accusation(voting_secret(member, epoch - 1).public(), epoch)
}

#[test]
fn evidence_forfeits_all_stake_at_once_and_the_seat_at_the_close() {
    let mut net = Net::new(&[10; 4]);
    net.does(operator(3), set_stake(6, 3));
    net.hand_over_without(&[]);
    net.does(operator(3), set_stake(50, 3));
    net.open_roll_call();
    net.does(node(0), accuse(3, 2));
    assert_eq!(net.try_send(node(1), accuse(3, 1)), Err(Skip::Moot));
    assert_eq!((net.ledger.forfeited(), net.member(3).bond, net.member(3).unbonding), (54, 0, vec![]));
    assert_eq!((net.seats()[3], net.ledger.committed().contacts().len()), ((3, 6), 4));

    // Evictions do not wait for the absent.
    net.close_without(&[2]);
    assert_eq!((net.seats().len(), net.ledger.committed().contacts().len()), (3, 4));
    // It may connect until the others hold its history.
    let (epoch, through) = net.ledger.committed().history_wanted(epochal_protocol::MemberId(0)).unwrap();
    (0..3).for_each(|id| {
        net.does(node(id), epochal_protocol::Operation::HoldHistory { epoch, through, revision: 0 })
    });
    assert_eq!(net.ledger.committed().contacts().len(), 3);
    net.refuses(operator(3), set_stake(10, 3), Refusal::Evicted);
}

#[test]
fn evidence_must_name_the_whole_key_that_sat_in_its_epoch() {
    let mut net = Net::new(&[10; 4]);
    net.hand_over_without(&[]);
    let [first, second] = [0, 1].map(|epoch| voting_secret(3, epoch).public());
    let mixed = VotingKey { ed25519: second.ed25519, ..first };
    for (key, epoch) in
        [(first, 0), (first, 2), (second, 1), (second, 3), (mixed, 1), (mixed, 2), (first, u64::MAX)]
    {
        assert_eq!(net.try_send(node(0), accusation(key, epoch)), Err(Skip::Moot));
    }
    net.does(node(0), accusation(first, 1));
}

#[test]
fn a_leaver_answers_for_its_epoch_exactly_until_it_can_withdraw() {
    let mut net = Net::new(&[10; 4]);
    (2..4).for_each(|id| net.does(operator(id), Operation::Leave));
    net.hand_over_without(&[]);
    let until = net.member(3).unbonding[0].until;
    net.now = Time(until.0 - 4);
    net.does(node(0), accuse(2, 1));
    net.enact(Motion::Evict { member: MemberId(2) });
    let too_late = signed(&key(node(0)), node(0), 0, &accuse(3, 1));
    let withdrawal =
        signed(&key(operator(3)), operator(3), 1, &Operation::Withdraw { account: AccountId(3) });
    assert_eq!(net.block(&[too_late, withdrawal]).skipped, [(0, Skip::Moot)]);
    assert_eq!((net.ledger.forfeited(), net.balance(3)), (10, BALANCE + 10));
}

#[test]
fn a_committee_evicted_whole_sits_on_until_there_is_a_successor() {
    let mut net = Net::new(&[10; 2]);
    (0..2).for_each(|id| net.does(node(0), accuse(id, 1)));
    net.hand_over_without(&[]);
    assert_eq!(net.seats().len(), 2);
    net.newcomer(5);
    net.hand_over_without(&[]);
    assert_eq!(net.seats(), [(2, 5)]);
}

#[test]
fn evidence_against_a_retired_key_freezes_the_deposit_and_moves_no_voting_power() {
    let mut net = Net::new(&[10; 4]);
    net.does(operator(3), set_stake(6, 3));
    net.hand_over_without(&[]);
    net.does(node(0), accuse(3, 1));
    assert_eq!(net.try_send(node(1), accuse(3, 1)), Err(Skip::Moot));
    net.does(operator(3), set_stake(8, 3));
    net.hand_over_without(&[]);
    assert_eq!((net.seats()[3], net.ledger.forfeited(), net.member(3).accused), ((3, 8), 0, true));

    net.wait(RULES_SECONDS[2]);
    net.refuses(operator(3), Operation::Withdraw { account: AccountId(3) }, Refusal::BondFrozen);
    net.enact(Motion::Acquit { member: MemberId(3) });
    net.does(operator(3), Operation::Withdraw { account: AccountId(3) });
}

#[test]
fn an_acquittal_covers_every_key_that_has_retired_and_no_other() {
    let mut net = Net::new(&[10; 4]);
    let [evict, acquit] = [Motion::Evict { member: MemberId(3) }, Motion::Acquit { member: MemberId(3) }];
    net.refuses(governor(0), Operation::Approve(evict.clone()), Refusal::NotAccused);
    (0..2).for_each(|_| net.hand_over_without(&[]));
    net.does(node(0), accuse(3, 1));
    assert_eq!(net.send(governor(0), Operation::Approve(evict.clone())), Outcome::Approvals(1));
    assert_eq!(net.enact(acquit), Outcome::Done);
    (1..=2).for_each(|epoch| assert_eq!(net.try_send(node(0), accuse(3, epoch)), Err(Skip::Moot)));

    net.hand_over_without(&[]);
    net.does(node(0), accuse(3, 3));
    assert_eq!(net.enact(evict), Outcome::Done, "the approval from before the acquittal does not count");
    net.hand_over_without(&[]);
    assert_eq!((net.seats().len(), net.ledger.forfeited()), (3, 10));
}

#[test]
fn a_key_that_an_absent_member_still_sits_with_has_not_retired() {
    let mut net = Net::new(&[10; 4]);
    net.hand_over_without(&[3]);
    net.does(node(0), accuse(3, 1));
    assert!(net.member(3).evicted);
}
