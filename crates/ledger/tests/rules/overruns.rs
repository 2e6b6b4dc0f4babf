//! A leap of block time shortens no delay that protects anyone, and each still ends.

use epochal_ledger::Skip;
use epochal_protocol::*;

use crate::fixture::*;
use crate::version_3::holds_from_version_3;

const MONTH: u64 = 30 * 86_400;

/// Whether something that is due in so many seconds waits through a leap and its close, and for just that long afterwards.
fn waits_out_a_leap(net: &mut Net, seconds: u64, mut is_due: impl FnMut(&mut Net) -> bool) -> bool {
    net.wait(MONTH);
    net.block(&[]);
    let in_the_roll_call = is_due(net);
    net.close_without(&[]);
    net.wait(seconds - 1);
    let too_soon = is_due(net);
    net.wait(1);
    !in_the_roll_call && !too_soon && is_due(net)
}

#[test]
fn stake_stays_bonded_through_a_leap() {
    holds_from_version_3(|new| {
        let mut net = new();
        net.does(operator(3), Operation::Leave);
        net.hand_over_without(&[]);
        waits_out_a_leap(&mut net, RULES_SECONDS[2], |net| {
            net.send(operator(3), Operation::Withdraw { account: AccountId(3) }) == Outcome::Moved(10)
        })
    });
}

#[test]
fn a_seat_that_ends_just_after_a_leap_unbonds_for_no_longer_than_any_other() {
    let mut net = Net::newest();
    net.does(operator(3), Operation::Leave);
    net.wait(MONTH);
    net.hand_over_without(&[]);
    assert_eq!(net.member(3).unbonding[0].until.0, net.now.0 + RULES_SECONDS[2] * SECOND);
}

#[test]
fn evidence_still_counts_after_a_leap() {
    holds_from_version_3(|new| {
        let mut net = new();
        let evidence = accusation(voting_secret(3, net.epoch.0 - 1).public(), net.epoch.0);
        let request = signed(&key(node(0)), node(0), 0, &evidence);
        net.hand_over_without(&[]);
        waits_out_a_leap(&mut net, RULES_SECONDS[2], |net| {
            net.block(&[]);
            let skip: Option<Skip> = net.ledger.eligibility(&request).unwrap();
            skip.is_some()
        })
    });
}

#[test]
fn a_recovery_key_waits_its_whole_delay_through_a_leap() {
    holds_from_version_3(|new| {
        let mut net = new();
        let (own, new) = (key(recovery(0)), key("new"));
        net.does(operator(0), Operation::set_recovery_key(&own));
        let recover = || Operation::recover_operator_key(&new);
        assert!(matches!(net.send(recovery(0), recover()), Outcome::Scheduled { .. }));
        waits_out_a_leap(&mut net, RECOVERY_SECONDS, |net| net.send(recovery(0), recover()) == Outcome::Done)
    });
}

/// The leap is as long as an epoch, so the log is that of an epoch in which nobody sent anything.
#[test]
#[epochal_known_bug::known_bug("K211", fails_with = "the stake was free an epoch early")]
fn stake_stays_bonded_through_a_leap_that_ends_at_the_scheduled_close() {
    let ([epoch, _, unbonding], mut net) = (RULES_SECONDS, Net::newest());
    net.does(operator(3), Operation::Leave);
    net.hand_over_without(&[]);
    net.wait(epoch);
    net.block(&[]);
    net.close_without(&[]);
    // Only from here on does time truly pass.
    (1..unbonding / epoch).for_each(|_| net.hand_over_without(&[]));
    let outcome = net.send(operator(3), Operation::Withdraw { account: AccountId(3) });
    assert_ne!(outcome, Outcome::Moved(10), "the stake was free an epoch early");
}
