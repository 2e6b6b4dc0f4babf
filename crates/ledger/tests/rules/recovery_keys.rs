use epochal_ledger::Skip;
use epochal_protocol::Operation::*;
use epochal_protocol::Refusal::*;
use epochal_protocol::*;

use crate::fixture::*;

/// Member 0 has named its recovery key.
fn prepared() -> Net {
    let mut net = Net::new(&[10; 4]);
    net.does(operator(0), Operation::set_recovery_key(&key(recovery(0))));
    net
}

fn recover(name: &str) -> Operation {
    Operation::recover_operator_key(&key(name))
}

fn set_recovery(name: &str) -> Operation {
    Operation::set_recovery_key(&key(name))
}

fn uphold(replaces: KeyRole, name: &str) -> Motion {
    Motion::UpholdKeyChange { member: MemberId(0), replaces, key: key(name).public() }
}

#[track_caller]
fn schedules(net: &mut Net, sender: Sender, operation: Operation) {
    let outcome = net.send(sender, operation);
    assert_eq!(outcome, Outcome::Scheduled { due: Time(net.now.0 + RECOVERY_SECONDS * SECOND) });
}

#[test]
fn a_lost_operator_key_is_replaced_after_the_delay() {
    let mut net = prepared();
    schedules(&mut net, recovery(0), recover("new"));
    assert_eq!(net.member(0).key_changes[0].key, key("new").public());
    net.wait(RECOVERY_SECONDS - 1);
    net.refuses(recovery(0), recover("new"), NotDue);
    net.wait(1);
    net.does(recovery(0), recover("new"));
    assert_eq!(net.try_send(operator(0), Void), Err(Skip::WrongKey));
    assert_eq!(net.send_with(&key("new"), operator(0), Void), Ok(Outcome::Done));
    assert_eq!(net.member(0).key_changes, []);
}

#[test]
fn only_the_key_that_was_named_can_recover_and_the_governors_alone_never_can() {
    let mut net = prepared();
    assert_eq!(net.try_send(recovery(1), recover("new")), Err(Skip::WrongKey));
    assert_eq!(net.send_with(&key(operator(0)), recovery(0), recover("new")), Err(Skip::WrongKey));
    net.refuses(governor(0), Approve(uphold(KeyRole::Operator, "governors'")), NoKeyChange);
    schedules(&mut net, recovery(0), recover("new"));
    net.refuses(governor(0), Approve(uphold(KeyRole::Operator, "governors'")), NoKeyChange);
    net.refuses(governor(0), Approve(uphold(KeyRole::Recovery, "new")), NoKeyChange);
    net.enact(uphold(KeyRole::Operator, "new"));
    net.refuses(recovery(0), recover("new"), NotDue);
}

#[test]
fn naming_another_key_starts_the_delay_again_and_loses_the_governors_support() {
    let mut net = prepared();
    schedules(&mut net, recovery(0), recover("new"));
    net.enact(uphold(KeyRole::Operator, "new"));
    net.wait(RECOVERY_SECONDS);
    schedules(&mut net, recovery(0), recover("other"));
    assert!(!net.member(0).key_changes[0].upheld);
    net.refuses(recovery(0), Operation::recover_operator_key(&key(recovery(0))), KeyInUse);
}

#[test]
fn a_thief_of_the_operator_key_cannot_keep_the_member() {
    let mut net = prepared();
    let mut thief = |net: &mut Net, operation| net.send_with(&key("thief"), operator(0), operation).unwrap();
    net.does(operator(0), Operation::rotate_operator_key(&key("thief")));
    assert!(matches!(thief(&mut net, set_recovery("thief's")), Outcome::Scheduled { .. }));
    schedules(&mut net, recovery(0), recover("new"));
    net.wait(RECOVERY_SECONDS);
    assert_eq!(thief(&mut net, set_recovery("thief's")), Outcome::Refused(Disputed));
    net.refuses(recovery(0), recover("new"), Disputed);

    // Nothing that the thief does voids the governors' approvals, or their decision.
    let wriggle = |net: &mut Net, thief: &mut dyn FnMut(&mut Net, Operation) -> Outcome| {
        assert_eq!(thief(net, CancelKeyChange), Outcome::Done);
        thief(net, set_recovery("new"));
        thief(net, Operation::rotate_operator_key(&key("thief")));
    };
    net.send(governor(0), Approve(uphold(KeyRole::Operator, "new")));
    wriggle(&mut net, &mut thief);
    net.does(governor(1), Approve(uphold(KeyRole::Operator, "new")));
    wriggle(&mut net, &mut thief);
    net.does(recovery(0), recover("new"));
    let member = net.member(0);
    assert_eq!((member.operator_key, member.key_changes), (key("new").public(), vec![]));
    assert_eq!(member.recovery_key, Some(key(recovery(0)).public()));
}

#[test]
fn a_thief_of_the_recovery_key_gets_nothing_from_a_bank_that_answers_within_the_delay() {
    let mut net = prepared();
    schedules(&mut net, recovery(0), recover("thief"));
    net.wait(RECOVERY_SECONDS - 1);
    schedules(&mut net, operator(0), set_recovery("new"));
    net.does(operator(0), Operation::rotate_operator_key(&key(operator(0))));
    net.wait(RECOVERY_SECONDS);
    net.refuses(recovery(0), recover("thief"), Disputed);

    // The governors can correct a mistake until the change is completed.
    net.enact(uphold(KeyRole::Operator, "thief"));
    net.enact(uphold(KeyRole::Recovery, "new"));
    net.refuses(recovery(0), recover("thief"), Disputed);
    net.does(operator(0), set_recovery("new"));
    assert_eq!(net.try_send(recovery(0), recover("thief")), Err(Skip::WrongKey));
}

#[test]
fn each_key_withdraws_only_its_own_request() {
    let mut net = prepared();
    schedules(&mut net, recovery(0), recover("new"));
    net.refuses(operator(0), CancelKeyChange, NoKeyChange);
    net.does(recovery(0), CancelKeyChange);
    assert_eq!(net.member(0).key_changes, []);
}

#[test]
fn the_two_keys_count_their_sequences_apart() {
    let mut net = prepared();
    let next = |net: &mut Net, sender| net.ledger.sequences(sender).unwrap().unwrap().next.0;
    assert_eq!([operator(0), recovery(0), operator(1)].map(|sender| next(&mut net, sender)), [1, 0, 0]);
}
