//! What protocol version 4 does about time limits, silent payees and removed banks. Version 3's rules must never change.

use epochal_ledger::{Genesis, Skip};
use epochal_protocol::Operation::*;
use epochal_protocol::Refusal::*;
use epochal_protocol::*;

use crate::fixture::*;
use crate::holds::{accept, accept_for, hold, place};
use crate::listings::page;

fn version_3() -> Net {
    Net::founded(&Genesis { version: 3, ..genesis(&[10; 4]) })
}

/// Client 1's hold for account 2, under this sequence.
fn hold_until(sequence: u64, deadline: Time) -> Request {
    let id = RequestId { sender: client(1), sequence: Sequence(sequence) };
    let operation = hold(1, 2, 5, UNTIL_DEADLINE);
    Request::sign_until(NetworkId::ZERO, &key(client(1)), id, &operation, Some(deadline)).unwrap()
}

#[test]
fn a_hold_until_its_deadline_ends_then_however_late_it_is_placed() {
    let mut net = Net::newest();
    let limit = Time(net.now.0 + 10 * SECOND);
    net.wait(9);
    assert_eq!(net.submit(hold_until(0, limit)), Ok(Outcome::Held { hold: HoldId(0), expires: limit }));
    net.wait(1);
    net.refuses(client(2), accept(HoldId(0)), HoldExpired);
    assert_eq!(net.submit(hold_until(1, limit)), Ok(Outcome::Refused(Late)));
    let too_far = Time(net.now.0 + (u64::from(limits::MAX_HOLD_SECONDS) + 1) * SECOND);
    assert_eq!(net.submit(hold_until(2, too_far)), Ok(Outcome::Refused(HoldTooLong)));
    assert_eq!((net.balance(1), net.balance(2)), (BALANCE, BALANCE));
    assert_eq!(version_3().submit(hold_until(0, limit)), Err(Skip::LaterVersion));
}

/// Programs give a request a few seconds to reach the log, and its hold an hour.
#[test]
fn a_deadline_does_not_shorten_a_hold_of_so_many_seconds() {
    let mut net = Net::newest();
    let (id, deadline) = (RequestId { sender: client(1), sequence: Sequence(0) }, Time(net.now.0 + SECOND));
    let request =
        Request::sign_until(NetworkId::ZERO, &key(client(1)), id, &hold(1, 2, 5, 60), Some(deadline));
    let outcome = net.submit(request.unwrap());
    assert_eq!(outcome, Ok(Outcome::Held { hold: HoldId(0), expires: Time(net.now.0 + 60 * SECOND) }));
}

fn with_quota(mut net: Net, holds: u64) -> Net {
    net.enact(Motion::SetQuota { member: MemberId(1), quota: Quota { holds, ..Quota::default() } });
    net
}

/// Has bank 1 place holds for a bank until one is refused.
fn flood(net: &mut Net, payee: u64, seconds: u32) -> (Vec<HoldId>, Refusal) {
    let mut placed = Vec::new();
    loop {
        match net.send(client(1), hold(1, payee, 1, seconds)) {
            Outcome::Held { hold, .. } => placed.push(hold),
            Outcome::Refused(why) => return (placed, why),
            other => panic!("{other:?}"),
        }
    }
}

#[test]
fn a_silent_payee_leaves_half_of_the_quota_for_the_others() {
    let counts = |net| {
        let mut net = with_quota(net, 16);
        // Account 6 is bank 2's too.
        [2, 6, 3, 0].map(|payee| flood(&mut net, payee, 60)).map(|(placed, why)| (placed.len(), why))
    };
    assert_eq!(counts(version_3()), [16, 0, 0, 0].map(|count| (count, QuotaExceeded)));
    assert_eq!(counts(Net::newest()), [8, 0, 4, 2].map(|count| (count, PayeeBacklog)));
}

#[test]
fn a_payees_share_comes_back_however_its_holds_end_and_leaves_out_those_from_before_the_upgrade() {
    let mut net = with_quota(version_3(), 18);
    let old = [(); 2].map(|()| place(&mut net, 1, hold(1, 2, 1, 500)));
    net.upgrade();
    let (placed, _) = flood(&mut net, 2, 5);
    assert_eq!(placed.len(), 8);
    for hold in [old[0], old[1], placed[0]] {
        net.does(client(2), accept(hold));
    }
    net.does(client(2), Reject { hold: placed[1] });
    net.wait(5);
    assert_eq!(flood(&mut net, 2, 5).0.len(), 9);
}

/// Bank 3 leaves, and the governors remove it.
fn remove(net: &mut Net) {
    net.does(operator(3), Leave);
    net.hand_over_without(&[]);
    net.does(client(1), pay(1, 3, 1));
    assert_eq!(net.enact(Motion::Remove { member: MemberId(3) }), Outcome::Done);
}

fn listed_as_removed(net: &mut Net) -> Vec<u32> {
    page(net, 0).0.annex.removed.iter().map(|member| member.0).collect()
}

#[test]
fn no_other_bank_can_pay_a_removed_one_by_any_path() {
    let mut net = Net::newest();
    let dollars = AccountId(FULL + 1);
    net.send(client(3), OpenAccount { currency: currency("USD") });
    net.does(client(3), pay(3, 1, 9));
    let original = PaymentId { position: net.position(), index: 0 };
    net.does(client(1), net.proof_of(original));
    let open = place(&mut net, 1, hold(1, 3, 7, 500));
    net.does(client(1), Queue { transfer: transfer(1, 3, 1), seconds: 500, others: Vec::new() });
    let queued = QueuedPayment { position: net.position(), transfer: transfer(1, 3, 1) };
    let counter = Some(CounterTransfer { from: AccountId(1), to: AccountId(7), amount: 1 });
    let offer = place(&mut net, 3, Operation::Hold { transfer: transfer(3, 1, 1), counter, seconds: 500 });
    remove(&mut net);

    let before = [3, 7, dollars.0].map(|account| net.balance(account));
    for (sender, operation) in [
        (1, pay(1, 3, 1)),
        (1, hold(1, 3, 1, 9)),
        (1, Return { transfer: transfer(1, 3, 9), original }),
        (1, Queue { transfer: transfer(1, 3, 1), seconds: 9, others: Vec::new() }),
        (1, accept_for(offer, 1, 1, counter)),
        (3, accept(open)),
        (0, Issue { to: dollars, amount: 1, reference: Reference::ZERO }),
    ] {
        net.refuses(client(sender), operation, PayeeRemoved);
    }
    assert_eq!(
        net.send(client(2), SettleNet { payments: vec![queued] }),
        Outcome::BatchRefused(0, PayeeRemoved)
    );
    assert_eq!([3, 7, dollars.0].map(|account| net.balance(account)), before);
    net.does(client(3), Reject { hold: open });
}

#[test]
fn a_removed_bank_can_gather_and_pay_out_its_money_and_a_ceiling_lets_it_be_paid_again() {
    let mut net = Net::newest();
    remove(&mut net);
    assert_eq!(listed_as_removed(&mut net), [3]);
    let (mut forged, root) = page(&mut net, 0);
    assert_eq!(codec::decode(&codec::encode(&forged)).as_ref(), Ok(&forged));
    forged.annex.removed.clear();
    assert_eq!(forged.verify(MemberId(0), &root), Err(Invalid::Proof));

    net.does(client(3), pay(7, 3, BALANCE));
    net.does(client(3), pay(3, 1, 2 * BALANCE));
    net.enact(Motion::SetCeiling { member: MemberId(3), ceiling: Stake(10) });
    net.does(client(1), pay(1, 3, 1));
    assert_eq!(listed_as_removed(&mut net), []);
}

#[test]
fn an_evicted_bank_can_be_paid_only_until_its_seat_ends() {
    let mut net = Net::newest();
    net.does(node(0), accusation(voting_secret(3, 0).public(), 1));
    net.does(client(1), pay(1, 3, 1));
    net.hand_over_without(&[3]);
    net.refuses(client(1), pay(1, 3, 1), PayeeRemoved);
    assert_eq!(listed_as_removed(&mut net), [3]);
}

#[test]
fn a_removal_under_version_3_counts_from_the_first_entry_of_version_4() {
    let mut net = version_3();
    remove(&mut net);
    net.does(client(1), pay(1, 3, 1));
    net.upgrade();
    // Nodes that know only version 3 execute the close too, and a replay has no empty blocks.
    assert_eq!((net.block(&[]).entries, listed_as_removed(&mut net)), (vec![], vec![]));
    net.refuses(client(1), pay(1, 3, 1), PayeeRemoved);
    assert_eq!(listed_as_removed(&mut net), [3]);
}
