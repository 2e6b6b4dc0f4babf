//! What protocol version 3 puts right. Each property holds there, on a new network and on one that has moved, and not under
//! version 2, whose rules must never change.

use epochal_ledger::Genesis;
use epochal_protocol::Operation::*;
use epochal_protocol::Outcome::Done;
use epochal_protocol::Refusal::*;
use epochal_protocol::*;

use crate::fixture::*;
use crate::spending::approve;

fn version_2() -> Net {
    Net::founded(&Genesis { version: 2, ..genesis(&[10; 4]) })
}

fn moved() -> Net {
    let mut net = version_2();
    net.upgrade();
    net
}

#[track_caller]
pub fn holds_from_version_3(property: impl Fn(fn() -> Net) -> bool) {
    assert_eq!([version_2, moved, Net::newest].map(property), [false, true, true]);
}

fn queue(net: &mut Net, transfer: Transfer) -> QueuedPayment {
    net.does(client(transfer.from.0 as u32 % 4), Queue { transfer, seconds: 9, others: Vec::new() });
    QueuedPayment { position: net.position(), transfer }
}

/// Gives each member `m` the encryption key `10 + m`.
fn with_keys(mut net: Net) -> Net {
    (0..4)
        .for_each(|id| net.does(operator(id), SetEncryptionKey { key: EncryptionKey([10 + id as u8; 32]) }));
    net
}

#[test]
fn the_refusal_of_a_set_is_the_same_whatever_anothers_balance_is() {
    for stopper in [transfer(1, 1, u64::MAX / 3), transfer(1, FULL, 1)] {
        holds_from_version_3(|new| {
            let [rich, poor] = [0, 1].map(|spent| {
                let mut net = new();
                net.does(client(2), pay(2, 3, spent));
                let payments =
                    [transfer(2, 1, BALANCE), stopper, stopper, stopper].map(|it| queue(&mut net, it)).into();
                net.send(client(1), SettleNet { payments })
            });
            rich == poor
        });
    }
}

#[test]
fn a_stranger_to_a_hold_gets_the_same_refusal_whichever_banks_it_is_between() {
    holds_from_version_3(|new| {
        let [guessed, other] = [2, 3].map(|payee| {
            let mut net = with_keys(new());
            let place = Operation::Hold { transfer: transfer(0, payee, 5), counter: None, seconds: 9 };
            let Outcome::Held { hold, .. } = net.send(client(0), place) else { panic!("it was not placed") };
            [Reject { hold }, Accept { hold, exchange: None }]
                .map(|probe| net.send(client(1), probe.with(sealed_to(&[10, 12], 0))))
        });
        guessed == other
    });
}

/// Client 1 offers client 2 an exchange whose counter-transfer debits this account.
fn offer_against(net: &mut Net, from: u64) -> (Outcome, Exchange) {
    let counter = CounterTransfer { from: AccountId(from), to: AccountId(1), amount: 1 };
    let place = Operation::Hold { transfer: transfer(1, 2, 5), counter: Some(counter), seconds: 9 };
    (net.send(client(1), place), Exchange { to: AccountId(2), amount: 5, counter })
}

#[test]
fn a_hold_has_the_same_outcome_whoever_owns_the_account_of_its_counter_transfer() {
    holds_from_version_3(|new| {
        let [payees, anothers] = [2, 3].map(|owner| {
            let mut net = new();
            net.send(client(owner), OpenAccount { currency: currency("EUR") });
            offer_against(&mut net, FULL + 1).0
        });
        assert!(matches!(payees, Outcome::Held { .. }));
        payees == anothers
    });
}

#[test]
fn a_counter_transfer_never_draws_on_the_payees_allowance() {
    let mut net = Net::newest();
    net.send(operator(2), RegisterClient { key: key(client(4)).public() });
    net.send(client(4), OpenAccount { currency: currency("EUR") });
    net.does(client(0), pay(0, FULL + 1, 9));
    net.does(client(4), allow(FULL + 1, 2, 9, 9));
    let (Outcome::Held { hold, .. }, exchange) = offer_against(&mut net, FULL + 1) else {
        panic!("it was not placed")
    };
    net.refuses(client(2), Accept { hold, exchange: Some(exchange) }, NotOwner);
    net.does(client(2), Reject { hold });
    assert_eq!([1, 2, FULL + 1].map(|account| net.balance(account)), [BALANCE, BALANCE, 9]);
}

#[test]
fn a_client_cannot_tell_whether_another_of_its_bank_has_a_payment_in_the_queue() {
    holds_from_version_3(|new| {
        let waits = Queue { transfer: transfer(0, 1, 5), seconds: 9, others: Vec::new() };
        let [queued, paid] = [waits, pay(0, 1, 5)].map(|secret| {
            let mut net = new();
            net.send(operator(0), RegisterClient { key: key(client(4)).public() });
            net.does(client(0), secret);
            net.send(client(4), Unqueue { position: net.position() })
        });
        queued == paid
    });
}

#[test]
fn a_client_cannot_test_a_guess_at_who_paid_another_of_its_bank() {
    holds_from_version_3(|new| {
        let [guessed, other] = [1, 2].map(|payer| {
            let mut net = new();
            net.send(operator(0), RegisterClient { key: key(client(4)).public() });
            net.does(client(payer), pay(payer.into(), 0, 5));
            let original = PaymentId { position: net.position(), index: 0 };
            net.does(client(0), net.proof_of(original));
            net.send(client(4), Return { transfer: transfer(0, 1, 1), original })
        });
        guessed == other
    });
}

#[test]
fn a_payment_or_a_deal_that_no_set_can_hold_is_not_queued() {
    let half = transfer(0, 1, 1 << 62);
    for (transfer, others) in [(transfer(0, 1, 1 << 63), vec![]), (half, vec![half])] {
        holds_from_version_3(|new| {
            let mut net = new();
            queue(&mut net, Transfer { amount: limits::MAX_NETTED_CREDIT, ..transfer });
            let too_large = Queue { transfer, seconds: 9, others: others.clone() };
            net.send(client(0), too_large) == Outcome::Refused(Overflow)
        });
    }
}

#[test]
fn a_queued_payment_ends_at_its_requests_deadline() {
    holds_from_version_3(|new| {
        let (mut net, transfer) = (new(), transfer(0, 1, 5));
        let [timely, late] = [0, 1].map(|sequence| {
            let id = RequestId { sender: client(0), sequence: Sequence(sequence) };
            let queue = Queue { transfer, seconds: 9, others: Vec::new() };
            let body = Request::body_of(id, &queue, Some(Time(net.now.0 + 2 * SECOND)));
            assert_eq!(
                net.submit(Request::assemble(key(client(0)).public(), &body, Signature::ZERO).unwrap()),
                Ok(Done)
            );
            SettleNet { payments: vec![QueuedPayment { position: net.position(), transfer }] }
        });
        net.wait(1);
        net.does(client(1), timely);
        net.wait(1);
        net.send(client(1), late) == Outcome::BatchRefused(0, NotQueued)
    });
}

#[test]
fn the_governors_can_uphold_the_owner_again_after_they_have_upheld_the_thief() {
    holds_from_version_3(|new| {
        let mut net = new();
        net.does(operator(0), Operation::set_recovery_key(&key(recovery(0))));
        let (owners, thiefs) =
            (Operation::recover_operator_key(&key("owner")), Operation::set_recovery_key(&key("thief")));
        net.send(recovery(0), owners.clone());
        net.send(operator(0), thiefs.clone());
        let [owner, thief] =
            [(KeyRole::Operator, "owner"), (KeyRole::Recovery, "thief")].map(|(replaces, name)| {
                Motion::UpholdKeyChange { member: MemberId(0), replaces, key: key(name).public() }
            });
        assert_eq!([net.enact(owner.clone()), net.enact(thief.clone())], [Done, Done]);
        if net.send(governor(0), Approve(owner.clone())) != Outcome::Approvals(1) {
            return false;
        }
        net.does(governor(1), Approve(owner.clone()));
        net.refuses(governor(2), Approve(owner), AlreadyApproved);
        net.wait(RECOVERY_SECONDS);
        net.refuses(operator(0), thiefs, Disputed);
        net.send(recovery(0), owners) == Done
    });
}

#[test]
fn a_governor_can_be_given_a_key_that_it_has_had_before() {
    holds_from_version_3(|new| {
        let mut net = new();
        let replace = |name| Motion::replace_governor(GovernorId(2), &key(name));
        for name in ["a", "b", "a"] {
            assert_eq!(net.enact(replace(name)), Done);
        }
        net.send(governor(0), Approve(replace("b")));
        net.send(governor(1), Approve(replace("b"))) == Done
    });
}

#[test]
fn longer_unbonding_spares_a_leave_or_a_cut_that_undoes_what_the_open_roll_call_makes() {
    for is_newcomer in [true, false] {
        holds_from_version_3(|new| {
            let mut net = new();
            let (member, undo) = if is_newcomer { (net.newcomer(10), Leave) } else { (1, set_stake(11, 1)) };
            net.does(operator(1), set_stake(12, 1));
            net.open_roll_call();
            net.does(operator(member), undo);
            net.enact(Motion::SetRules(RuleChange {
                unbonding_seconds: Some(9_000),
                ..RuleChange::default()
            }));
            net.close_without(&[]);
            net.hand_over_without(&[]);
            assert_eq!(net.ledger.committed().governance().rules.unbonding_seconds, 9_000);
            (net.member(member).unbonding[0].until.0 - net.now.0) / SECOND == RULES_SECONDS[2]
        });
    }
}

#[test]
fn details_for_the_overseers_key_before_are_taken_until_the_next_motion() {
    holds_from_version_3(|new| {
        let mut net = with_keys(new());
        let mut pays_after = |name: &str, key, sealed_key| {
            let overseer =
                Overseer { name: name.into(), encryption_key: EncryptionKey([key; 32]), ..overseer() };
            assert_eq!(net.enact(Motion::SetOverseer { overseer: Some(overseer) }), Done);
            net.send(client(0), pay(0, 1, 5).with(sealed_to(&[10, 11, sealed_key], 0))) == Done
        };
        assert!(pays_after("A", 90, 90));
        let is_taken = pays_after("A", 91, 90);
        assert!(!pays_after("A", 92, 90) && !pays_after("B", 93, 92));
        is_taken
    });
}

#[test]
fn the_same_ceiling_again_lifts_a_cap() {
    holds_from_version_3(|new| {
        let (mut net, member) = (new(), MemberId(1));
        assert_eq!(net.enact(Motion::CancelJoin { member }), Done);
        let lift = Approve(Motion::SetCeiling { member, ceiling: Stake(10) });
        let outcomes = [0, 1, 2].map(|id| net.send(governor(id), lift.clone()));
        assert_eq!(outcomes[2], Outcome::Refused(AlreadyApproved));
        net.does(operator(1), set_stake(8, 1));
        net.hand_over_without(&[]);
        net.send(operator(1), set_stake(10, 1)).is_done()
    });
}

#[test]
fn an_approval_from_before_the_move_can_be_used_once_or_withdrawn() {
    let (mut net, approver) = (version_2(), client(4));
    net.send(operator(0), RegisterClient { key: key(approver).public() });
    net.does(operator(0), require_approval(0, 4, 0));
    (1..=3).for_each(|amount| net.does(approver, approve(0, transfer(0, 1, amount), 900)));
    net.upgrade();
    for (amount, seconds) in [(2, 900), (3, 0), (4, 900)] {
        net.does(approver, approve(0, transfer(0, 1, amount), seconds));
    }
    [1, 2, 4].into_iter().for_each(|amount| net.does(client(0), pay(0, 1, amount)));
    (1..=4).for_each(|amount| net.refuses(client(0), pay(0, 1, amount), NotApproved));
}
