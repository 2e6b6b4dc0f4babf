use epochal_ledger::{Change, Skip};
use epochal_protocol::Operation::*;
use epochal_protocol::*;

use crate::fixture::*;

fn ask(net: &mut Net, member: u32) -> Result<Outcome, Skip> {
    // The mempool goes by the time of the last block.
    net.block(&[]);
    net.try_send(node(member), RequestRekey { epoch: net.epoch })
}

fn rekey(net: &mut Net, member: u32, absent: &[u32]) {
    net.wait(REKEY_SECONDS);
    assert_eq!(ask(net, member), Ok(Outcome::Done));
    assert!(net.ledger.committed().roll_call().unwrap().rekeys_only);
    net.close_without(absent);
}

#[test]
fn a_rekeying_close_renews_the_voting_keys_and_changes_nothing_else() {
    let mut net = Net::new(&[10; 4]);
    let newcomer = net.newcomer(10);
    net.does(operator(0), Leave);
    net.does(operator(1), SetAddress { address: "elsewhere:1".into() });
    rekey(&mut net, 0, &[3]);

    let keys: Vec<_> = net.checkpoint().unwrap().next.iter().map(|seat| seat.voting_key).collect();
    assert_eq!(keys, [(0, 1), (1, 1), (2, 1), (3, 0)].map(|(id, epoch)| voting_secret(id, epoch).public()));
    assert_eq!((net.member(0).asked, net.member(0).unbonding), (Some(Change::Leave), vec![]));
    assert_eq!(net.member(newcomer).stake, None);
    assert_eq!((&*net.member(1).address, net.member(3).absences), ("bank1:7000", 0));

    net.hand_over_without(&[]);
    assert_eq!(net.seats(), [(1, 10), (2, 10), (3, 10), (4, 10)]);
}

#[test]
fn a_waiting_node_key_alone_asks_for_a_rekeying_and_takes_the_seat_by_its_answer() {
    let mut net = Net::new(&[10; 4]);
    (0..2).for_each(|id| net.does(operator(id), Operation::rotate_node_key(MemberId(id), &key(id))));
    net.wait(REKEY_SECONDS);
    assert_eq!(ask(&mut net, 0), Err(Skip::WrongKey));
    assert_eq!(net.send_with(&key(0), node(0), RequestRekey { epoch: net.epoch }), Ok(Outcome::Done));
    assert_eq!(net.answer_with(0, 0), Ok(Outcome::Done));
    net.close_without(&[1]);
    assert_eq!([0, 1].map(|id| net.member(id).node_key), [key(0).public(), key(node(1)).public()]);
}

#[test]
fn the_rate_is_bounded_for_the_network_and_for_each_member() {
    let mut net = Net::new(&[10; 4]);
    assert_eq!(ask(&mut net, 0), Err(Skip::Moot));
    rekey(&mut net, 0, &[]);
    net.wait(REKEY_SECONDS - 1);
    assert_eq!(ask(&mut net, 1), Err(Skip::Moot));
    net.wait(1);
    assert_eq!(ask(&mut net, 0), Err(Skip::Moot));
    rekey(&mut net, 1, &[]);
    net.hand_over_without(&[]);
    rekey(&mut net, 0, &[]);
}

#[test]
fn only_a_seated_member_in_good_standing_may_ask_and_not_during_a_roll_call() {
    let mut net = Net::new(&[10; 4]);
    let newcomer = net.newcomer(10);
    net.does(node(0), accusation(voting_secret(3, 0).public(), 1));
    net.wait(REKEY_SECONDS);
    assert_eq!([newcomer, 3].map(|member| ask(&mut net, member)), [Err(Skip::Moot), Err(Skip::Moot)]);
    assert_eq!(net.try_send(node(0), RequestRekey { epoch: Epoch(2) }), Err(Skip::Moot));
    net.open_roll_call();
    assert_eq!(ask(&mut net, 0), Err(Skip::Moot));
}

#[test]
fn members_that_take_turns_to_ask_cannot_put_off_the_scheduled_close() {
    let mut net = Net::new(&[10; 4]);
    (0..4).for_each(|member| rekey(&mut net, member, &[]));
    net.wait(RULES_SECONDS[0] - 4 * REKEY_SECONDS);
    assert_eq!(net.block(&[]).entries[0].content, Content::RollCall);
    assert!(!net.ledger.committed().roll_call().unwrap().rekeys_only);
}

#[test]
fn a_rekeying_close_neither_voids_nor_hastens_a_removal() {
    let (mut net, remove) = (Net::new(&[10; 4]), Approve(Motion::Remove { member: MemberId(3) }));
    (0..2).for_each(|_| net.hand_over_without(&[3]));
    net.send(governor(0), remove.clone());
    rekey(&mut net, 0, &[3]);
    net.does(governor(1), remove);
    rekey(&mut net, 1, &[3]);
    assert_eq!(net.seats().len(), 4);
    net.hand_over_without(&[3]);
    assert_eq!(net.seats().len(), 3);
}

#[test]
fn a_member_that_answers_only_its_own_rekeying_roll_calls_can_still_be_removed() {
    let (mut net, remove) = (Net::new(&[10; 4]), Approve(Motion::Remove { member: MemberId(3) }));
    for _ in 0..2 {
        net.hand_over_without(&[3]);
        rekey(&mut net, 3, &[]);
    }
    assert_eq!(net.member(3).absences, 2);

    // Its answer neither refuses an approval, nor voids one, nor lifts the decision.
    net.wait(REKEY_SECONDS);
    assert_eq!(ask(&mut net, 0), Ok(Outcome::Done));
    net.answer(3);
    assert_eq!(net.send(governor(0), remove.clone()), Outcome::Approvals(1));
    net.close_without(&[]);
    net.does(governor(1), remove);
    rekey(&mut net, 1, &[]);
    net.hand_over_without(&[3]);
    assert_eq!(net.seats().len(), 3);
}

#[test]
fn a_rekeying_close_cannot_bind_a_leaver_to_a_longer_unbonding_period_or_put_off_its_close() {
    let mut net = Net::new(&[10; 4]);
    let (epoch_seconds, unbonding_seconds) = (Some(500), Some(1_000_000));
    net.enact(Motion::SetRules(RuleChange { epoch_seconds, unbonding_seconds, ..RuleChange::default() }));
    net.does(operator(0), Leave);
    rekey(&mut net, 3, &[]);
    assert_eq!(net.ledger.committed().governance().rules.unbonding_seconds, RULES_SECONDS[2]);

    net.hand_over_without(&[]);
    assert_eq!(net.member(0).unbonding[0].until.0, net.now.0 + RULES_SECONDS[2] * SECOND);
    assert_eq!(net.ledger.committed().governance().rules.unbonding_seconds, 1_000_000);
}
