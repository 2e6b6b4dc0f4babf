//! The close that follows a disaster.

use epochal_ledger::*;
use epochal_protocol::*;

use crate::fixture::*;

fn fresh_keys(members: &[u32]) -> FreshKeys {
    members.iter().map(|&id| (MemberId(id), voting_secret(id, 99).public())).collect()
}

fn recover(net: &mut Net, members: &[u32]) -> Execution {
    net.recover(&fresh_keys(members))
}

#[test]
fn a_lost_member_keeps_its_bond_and_gets_its_seat_back_when_it_answers() {
    let mut net = Net::new(&[10, 20, 30]);
    recover(&mut net, &[0, 1]);
    assert_eq!(net.seats(), [(0, 10), (1, 20)]);
    assert_eq!(net.checkpoint().unwrap().next[1].voting_key, voting_secret(1, 99).public());
    assert_eq!((net.member(2).bond, net.member(2).asked), (30, Some(Change::Join(Stake(30)))));
    assert_eq!(net.ledger.check_supply(), Ok(Ok(())));

    net.hand_over_without(&[2]);
    assert_eq!(net.seats(), [(0, 10), (1, 20)]);
    net.hand_over_without(&[]);
    assert_eq!(net.seats(), [(0, 10), (1, 20), (2, 30)]);
}

/// The governors need not know who will come back: one round of cancellations ends the wait for good.
#[test]
fn a_member_that_stays_lost_holds_up_joins_and_returns_only_until_it_is_cancelled_or_leaves() {
    for is_cancelled in [true, false] {
        let mut net = Net::new(&[10, 20, 30, 5]);
        recover(&mut net, &[0, 1]);
        let newcomer = net.newcomer(30);
        net.hand_over_without(&[2]);
        assert_eq!(net.seats(), [(0, 10), (1, 20)]);
        assert_eq!([3, newcomer].map(|id| net.member(id).waits_for), [Some(Wait::AbsentNewcomers); 2]);
        if is_cancelled {
            net.enact(Motion::CancelJoin { member: MemberId(2) });
            net.refuses(operator(2), set_stake(30, 2), Refusal::StakeAboveCeiling);
        } else {
            net.does(operator(2), Operation::Leave);
        }
        net.hand_over_without(&[2]);
        assert_eq!(net.seats(), [(0, 10), (1, 20), (3, 5), (newcomer, 30)]);
    }
}

/// Ten members have 10 each, and 0, 5 and 6 are Byzantine. Gives their stake and the total.
fn weigh(net: &Net) -> (u64, u64) {
    let seats = net.seats();
    let byzantine = seats.iter().filter(|(id, _)| [0, 5, 6].contains(id));
    (byzantine.map(|(_, stake)| stake).sum(), seats.iter().map(|(_, stake)| stake).sum())
}

/// Members 7 to 9 lose their keys, and 5 and 6 say that they have too. Then all five ask to return.
fn lose_five(net: &mut Net) {
    assert_eq!(weigh(net), (30, 100));
    recover(net, &[0, 1, 2, 3, 4]);
    assert_eq!(weigh(net), (10, 50));
}

/// The attackers gain nothing while these are absent, and have their old share once nobody is.
#[track_caller]
fn assert_waits_for(net: &mut Net, absent: &[u32]) {
    for _ in 0..3 {
        net.hand_over_without(absent);
        let (byzantine, total) = weigh(net);
        assert!(3 * byzantine < total, "Byzantine members have {byzantine} of {total}");
    }
    net.hand_over_without(&[]);
    assert_eq!(weigh(net), (30, 100));
}

#[test]
fn members_that_return_together_have_their_old_shares() {
    let mut net = Net::new(&[10; 10]);
    lose_five(&mut net);
    net.hand_over_without(&[]);
    assert_eq!(weigh(&net), (30, 100));
}

#[test]
fn a_minority_that_returns_first_stays_under_a_third() {
    let mut net = Net::new(&[10; 10]);
    lose_five(&mut net);
    assert_waits_for(&mut net, &[7, 8, 9]);
}

/// The lost members were about to leave, and so do not ask to return. The disaster strikes before a roll call, in it or after it.
#[test]
fn a_return_waits_for_the_successors_of_lost_leavers() {
    for steps in 0..3 {
        let mut net = Net::new(&[10; 10]);
        let successors = [10; 3].map(|stake| net.newcomer(stake));
        (7..10).for_each(|id| net.does(operator(id), Operation::Leave));
        (steps > 0).then(|| net.open_roll_call());
        (steps > 1).then(|| net.close_without(&successors));
        lose_five(&mut net);
        assert_waits_for(&mut net, &successors);
    }
}

#[test]
fn a_return_waits_for_those_that_another_recovery_unseated() {
    for (first, second) in [([7, 8, 9], [5, 6, 6]), ([5, 6, 6], [7, 8, 9])] {
        for has_roll_call_between in [false, true] {
            let mut net = Net::new(&[10; 10]);
            let mut survivors = Vec::from_iter((0..10).filter(|id| !first.contains(id)));
            // Member 0 is unseated too, or the attackers would have a third between the two.
            survivors.remove(0);
            recover(&mut net, &survivors);
            has_roll_call_between.then(|| net.hand_over_without(&[&first[..], &[0]].concat()));
            survivors.retain(|id| !second.contains(id));
            recover(&mut net, &survivors);
            assert_waits_for(&mut net, &[7, 8, 9]);
        }
    }
}

#[test]
fn a_member_whose_rise_was_once_cancelled_is_awaited_like_the_others() {
    let mut net = Net::new(&[10; 10]);
    (7..10).for_each(|id| _ = net.enact(Motion::CancelJoin { member: MemberId(id) }));
    lose_five(&mut net);
    assert_waits_for(&mut net, &[7, 8, 9]);
}

/// The runbook's steps, with a roll call after each, from which the successors are kept out.
#[test]
fn a_recovered_committee_replaces_members_that_are_lost_for_good() {
    let mut net = Net::new(&[10; 10]);
    lose_five(&mut net);
    let mut absent = vec![7, 8, 9];
    net.hand_over_without(&absent);
    absent.extend([10; 3].map(|stake| net.newcomer(stake)));
    net.hand_over_without(&absent);
    for id in [0, 5, 6] {
        net.enact(Motion::SetCeiling { member: MemberId(id), ceiling: Stake(11) });
        net.hand_over_without(&absent);
    }
    (7..10).for_each(|id| _ = net.enact(Motion::CancelJoin { member: MemberId(id) }));
    assert_waits_for(&mut net, &absent);
}

/// The governors shut out the lost members, whose node keys may have been stolen, once their successors have asked.
#[test]
fn a_return_waits_for_the_successors_of_lost_members_that_were_removed() {
    let mut net = Net::new(&[10; 10]);
    lose_five(&mut net);
    net.hand_over_without(&[7, 8, 9]);
    let successors = [10; 3].map(|stake| net.newcomer(stake));
    (7..10).for_each(|id| _ = net.enact(Motion::Remove { member: MemberId(id) }));
    assert_waits_for(&mut net, &successors);
}

/// No governor signs, and member 9 has lost its operator key too. It had named a recovery key.
#[test]
fn a_recovery_key_ends_the_wait_for_a_lost_member_without_the_governors() {
    let mut net = Net::new(&[10; 10]);
    net.does(operator(9), Operation::set_recovery_key(&key(recovery(9))));
    recover(&mut net, &[0, 1, 2, 3, 4]);
    net.hand_over_without(&[9]);
    assert_eq!(net.seats().len(), 5);
    net.send(recovery(9), Operation::recover_operator_key(&key("new")));
    net.wait(RECOVERY_SECONDS);
    net.does(recovery(9), Operation::recover_operator_key(&key("new")));
    assert_eq!(net.send_with(&key("new"), operator(9), Operation::Leave), Ok(Outcome::Done));
    // The scheduled roll call may have opened meanwhile.
    net.ledger.committed().roll_call().is_some().then(|| net.close_without(&[9]));
    net.hand_over_without(&[9]);
    assert_eq!(net.seats().len(), 9);
}

/// Member 9 has no key left at all, and nor have enough governors. The log is the same as if attackers kept it out, so no
/// rule may end the wait. The others found a new network instead.
#[test]
fn no_close_or_recovery_ends_the_wait_for_a_lost_member_without_the_governors() {
    let mut net = Net::new(&[10; 10]);
    recover(&mut net, &[0, 1, 2, 3, 4]);
    net.does(operator(4), Operation::Leave);
    (0..10).for_each(|_| net.hand_over_without(&[9]));
    recover(&mut net, &[0, 1, 2, 3, 4]);
    (0..10).for_each(|_| net.hand_over_without(&[9]));
    assert_eq!(net.seats(), [0, 1, 2, 3, 4].map(|id| (id, 10)));
    assert_eq!((5..10).map(|id| net.member(id).bond).sum::<u64>(), 50);
}

/// What is promised, and what the test above shows that no rule can safely give.
#[test]
#[epochal_known_bug::known_bug("K218", fails_with = "the members that came back still wait")]
fn members_return_after_a_disaster_that_took_the_governors_keys() {
    let mut net = Net::new(&[10; 4]);
    recover(&mut net, &[0, 1]);
    (0..10).for_each(|_| net.hand_over_without(&[3]));
    assert_eq!(net.seats().len(), 3, "the members that came back still wait");
}

#[test]
fn an_open_roll_call_is_called_off_and_nobody_gains_weight() {
    let mut net = Net::new(&[10, 20, 30, 40]);
    let newcomer = net.newcomer(5);
    net.does(operator(0), set_stake(15, 0));
    net.does(operator(3), Operation::Leave);
    net.open_roll_call();
    [0, newcomer].into_iter().for_each(|member| net.answer(member));

    recover(&mut net, &[0, 1, 2, newcomer]);
    assert_eq!(net.seats(), [(0, 10), (1, 20), (2, 30)]);
    assert_eq!(net.ledger.committed().roll_call(), None);
    assert_eq!((net.member(3).bond, net.member(3).asked), (0, None));
    net.hand_over_without(&[]);
    assert_eq!(net.seats(), [(0, 15), (1, 20), (2, 30), (newcomer, 5)]);
}

#[test]
fn a_newcomer_is_seated_only_in_place_of_a_committee_that_is_lost() {
    for (survivor, is_seated) in [(0, true), (1, false)] {
        let mut net = Net::new(&[10, 11, 9]);
        let newcomer = net.newcomer(5);
        recover(&mut net, &[survivor, newcomer]);
        assert_eq!(net.seats().contains(&(newcomer, 5)), is_seated);
        assert_eq!(net.ledger.check_supply(), Ok(Ok(())));
    }
}

#[test]
fn a_recovery_undoes_no_eviction_and_no_removal() {
    let mut net = Net::new(&[100, 2, 2]);
    (0..2).for_each(|_| net.hand_over_without(&[2]));
    net.enact(Motion::Remove { member: MemberId(2) });
    net.does(node(0), accusation(voting_secret(1, 2).public(), 3));
    recover(&mut net, &[0, 1]);
    assert_eq!(net.seats(), [(0, 100)]);
    assert_eq!([1, 2].map(|id| net.member(id).asked), [None, None]);
    assert_eq!(net.member(2).ceiling, Stake(0));
}

#[test]
fn a_recoverys_block_ends_the_day_like_any_other_and_can_be_replayed_from_its_entries() {
    let [mut net, mut follower] = [(); 2].map(|()| Net::new(&[10, 20, 30]));
    net.wait(86_400);
    let execution = recover(&mut net, &[0, 2]);
    let contents: Vec<_> = execution.entries.iter().map(|entry| &entry.content).collect();
    assert!(matches!(
        contents[..],
        [Content::DayEnd { .. }, Content::DisasterRecovery, Content::Close { .. }]
    ));
    let replayed = follower.ledger.replay(&execution.entries, &[]).unwrap();
    assert_eq!((replayed.entries, replayed.ledger_head), (execution.entries, execution.ledger_head));
}

/// Members 0 and 1 are no quorum before the disaster, and are all that sits after it, perhaps with empty disks.
#[test]
fn claims_from_before_a_disaster_release_no_leaver() {
    let mut net = Net::new(&[10; 5]);
    net.does(operator(4), Operation::Leave);
    net.hand_over_without(&[]);
    let (epoch, through) = net.ledger.committed().history_wanted(MemberId(0)).unwrap();
    (0..2).for_each(|id| net.does(node(id), Operation::HoldHistory { epoch, through, revision: 0 }));
    recover(&mut net, &[0, 1]);
    assert!(!net.member(4).safe_to_switch_off);
}
