//! Queued payments, and the sets in which they settle.

use epochal_protocol::Operation::*;
use epochal_protocol::Outcome::{BatchRefused, Done};
use epochal_protocol::Refusal::*;
use epochal_protocol::*;

use crate::fixture::*;
use crate::spending::{APPROVER, CLERK, REVOKE, approve, bank};

fn queue_in(net: &mut Net, by: u32, transfer: Transfer, others: &[Transfer]) -> QueuedPayment {
    net.does(client(by), Queue { transfer, seconds: 9, others: others.into() });
    QueuedPayment { position: net.position(), transfer }
}

fn queue(net: &mut Net, from: u64, to: u64, amount: u64) -> QueuedPayment {
    queue_in(net, from as u32 % 4, transfer(from, to, amount), &[])
}

fn settle(net: &mut Net, payments: &[QueuedPayment]) -> Outcome {
    net.send(client(3), SettleNet { payments: payments.into() })
}

#[test]
fn payments_that_no_payer_can_afford_alone_settle_once_if_each_net_sum_is_covered() {
    let mut net = Net::newest();
    let (out, short) = (queue(&mut net, 0, 1, 10 * BALANCE), queue(&mut net, 1, 0, 9 * BALANCE - 1));
    let enough = queue(&mut net, 1, 0, 9 * BALANCE);
    assert_eq!(settle(&mut net, &[short, out]), Outcome::Refused(InsufficientFunds));
    assert_eq!(net.account(0), Account::new(BALANCE, ClientId(0), currency("EUR")));
    assert_eq!(settle(&mut net, &[out, enough]), Done);
    assert_eq!(
        [0, 1].map(|id| net.account(id)).map(|it| (it.balance, it.postings)),
        [(0, 4), (2 * BALANCE, 4)]
    );
    assert_eq!(settle(&mut net, &[out, enough]), BatchRefused(0, NotQueued));
    assert_eq!(net.ledger.check_supply().unwrap(), Ok(()));
}

#[test]
fn a_resolver_can_neither_repeat_nor_alter_nor_invent_a_payment() {
    let mut net = Net::newest();
    let payment = queue(&mut net, 0, 1, 5);
    assert_eq!(settle(&mut net, &[payment, payment]), BatchRefused(1, NotQueued));
    for transfer in [transfer(0, 3, 5), transfer(0, 1, 6), transfer(4, 1, 5), transfer(2, 1, 5)] {
        assert_eq!(settle(&mut net, &[QueuedPayment { transfer, ..payment }]), BatchRefused(0, NotQueued));
    }
    assert_eq!(settle(&mut net, &[payment]), Done);
}

#[test]
fn the_legs_of_a_deal_settle_only_all_together_in_any_order() {
    let mut net = Net::newest();
    let legs = [transfer(0, 1, 5), transfer(1, 2, 6), transfer(2, 0, 7)];
    let [a, b, c] = [0, 1, 2]
        .map(|nth| queue_in(&mut net, nth as u32, legs[nth], &[1, 2].map(|on| legs[(nth + on) % 3])));
    let other = queue(&mut net, 3, 0, 1);
    for set in [&[a][..], &[a, b], &[a, b, other], &[a, b, c, other]] {
        assert_eq!(settle(&mut net, set), BatchRefused(0, NotQueued));
    }
    assert_eq!(settle(&mut net, &[c, a, b]), Done);
}

#[test]
fn a_deal_can_be_queued_with_as_many_legs_as_can_settle_together_and_no_more() {
    let (mut net, leg) = (Net::newest(), transfer(0, 1, 0));
    let legs = Vec::from_iter(
        (0..limits::MAX_NETTED).map(|_| queue_in(&mut net, 0, leg, &[leg; limits::MAX_NETTED - 1])),
    );
    assert_eq!(settle(&mut net, &legs), Done);
    let too_long = Queue { transfer: leg, seconds: 9, others: vec![leg; limits::MAX_NETTED] };
    let id = RequestId { sender: client(0), sequence: Sequence(0) };
    assert!(Request::sign(NetworkId::ZERO, &key("any"), id, &too_long).is_err());
}

#[test]
fn a_leg_that_was_queued_twice_is_paid_only_as_often_as_its_deal_has_it() {
    let mut net = Net::newest();
    let (out, back) = (transfer(0, 1, 5), transfer(1, 0, 6));
    let [first, again] = [(); 2].map(|()| queue_in(&mut net, 0, out, &[back]));
    let other = queue_in(&mut net, 1, back, &[out]);
    assert_eq!(settle(&mut net, &[first, again, other]), BatchRefused(0, NotQueued));
    assert_eq!(settle(&mut net, &[first, other]), Done);
    assert_eq!(settle(&mut net, &[again]), BatchRefused(0, NotQueued));
}

#[test]
fn a_queued_payment_settles_only_while_its_sender_could_still_make_it() {
    let freeze = FreezeAccount { account: AccountId(0), freeze: Freeze { debits: true, credits: false } };
    for (sender, change, refusal) in [
        (operator(0), REVOKE, NotOwner),
        (operator(0), freeze, DebitsFrozen),
        (operator(0), require_approval(0, APPROVER, 4), NotApproved),
        (operator(0), RevokeClient { client: ClientId(CLERK) }, NotQueued),
        (operator(0), RotateClient { client: ClientId(CLERK), key: key("new").public() }, NotQueued),
        (client(CLERK), pay(0, 1, 5), AboveDailyCap),
    ] {
        let mut net = bank();
        net.does(client(0), allow(0, CLERK, 9, 9));
        let payment = queue_in(&mut net, CLERK, transfer(0, 1, 5), &[]);
        net.does(sender, change);
        assert_eq!(settle(&mut net, &[payment]), BatchRefused(0, refusal));
    }
}

#[test]
fn one_set_cannot_use_an_allowance_or_an_approval_twice() {
    let mut net = bank();
    net.does(client(0), allow(0, CLERK, 9, 9));
    net.does(operator(0), require_approval(4, APPROVER, 0));
    net.does(client(APPROVER), approve(0, transfer(4, 1, 5), 9));
    for (by, from, refusal) in [(CLERK, 0, AboveDailyCap), (0, 4, NotApproved)] {
        let payments = [(); 2].map(|()| queue_in(&mut net, by, transfer(from, 1, 5), &[]));
        assert_eq!(settle(&mut net, &payments), BatchRefused(1, refusal));
        assert_eq!(settle(&mut net, &payments[1..]), Done);
    }
}

#[test]
fn a_payment_leaves_the_queue_at_its_deadline_or_when_its_own_side_cancels_it() {
    let mut net = bank();
    let [cancelled, lapsed] = [(); 2].map(|()| queue(&mut net, 0, 1, 5));
    let cancel = Unqueue { position: cancelled.position };
    net.refuses(client(1), cancel.clone(), NotQueued);
    net.refuses(client(CLERK), cancel.clone(), NotQueued);
    net.does(client(0), cancel);
    assert_eq!(settle(&mut net, &[cancelled]), BatchRefused(0, NotQueued));
    net.wait(9);
    assert_eq!(settle(&mut net, &[lapsed]), BatchRefused(0, NotQueued));
}

#[test]
fn sums_beyond_64_bits_are_refused_and_a_netted_payment_can_be_returned() {
    let mut net = Net::newest();
    let huge = [0, 1, 0, 1, 0, 1].map(|from| queue(&mut net, from, 1 - from, limits::MAX_NETTED_CREDIT));
    assert_eq!(settle(&mut net, &huge), BatchRefused(2, Overflow));
    let payments = [queue(&mut net, 0, 0, 7), queue(&mut net, 0, 1, 5)];
    assert_eq!(settle(&mut net, &payments), Done);
    let original = PaymentId { position: net.position(), index: 1 };
    net.refuses(client(1), net.proof_of(PaymentId { index: 3, ..original }), UnknownPayment);
    net.does(client(1), net.proof_of(original));
    net.does(client(1), Return { transfer: transfer(1, 0, 5), original });
}

#[test]
fn a_set_that_its_sender_cannot_cover_tells_it_nothing_of_the_payees_balance() {
    let mut net = Net::newest();
    let [fits, overflows] = [0, 1].map(|more| {
        let probe = [0, 0, BALANCE - more].map(|less| queue(&mut net, 0, 1, u64::MAX / 3 - less));
        settle(&mut net, &probe)
    });
    assert_eq!(fits, overflows);
}

#[test]
fn a_set_that_its_sender_cannot_cover_tells_it_nothing_of_what_another_payer_lacks() {
    let mut net = Net::newest();
    let owed = queue(&mut net, 1, 2, 10 * BALANCE);
    let [covered, short] = [0, 1].map(|less| {
        let probe = queue(&mut net, 0, 1, 9 * BALANCE - less);
        settle(&mut net, &[owed, probe])
    });
    assert_eq!(covered, short);
}
