//! Checked returns.

use epochal_ledger::limits::RETURN_PERIOD;
use epochal_protocol::Operation::*;
use epochal_protocol::Refusal::*;
use epochal_protocol::*;

use crate::fixture::*;

/// Pays 100 from account 0 to account 1.
fn paid(net: &mut Net) -> PaymentId {
    net.does(client(0), pay(0, 1, 100));
    PaymentId { position: net.position(), index: 0 }
}

fn back(original: PaymentId, amount: u64) -> Operation {
    Return { transfer: transfer(1, 0, amount), original }
}

#[test]
fn the_returns_of_a_payment_never_add_up_to_more_however_often_it_is_proved() {
    let mut net = Net::newest();
    let id = paid(&mut net);
    net.refuses(client(1), back(id, 1), UnknownPayment);
    net.does(client(1), net.proof_of(id));
    net.refuses(client(1), back(id, 101), ReturnTooLarge);
    net.does(client(1), back(id, 60));
    net.does(client(1), net.proof_of(id));
    net.refuses(client(1), back(id, 41), ReturnTooLarge);
    net.does(client(1), back(id, 40));
    net.does(client(1), net.proof_of(id));
    net.refuses(client(1), back(id, 1), ReturnTooLarge);
    assert_eq!([net.balance(0), net.balance(1)], [BALANCE; 2]);
}

#[test]
fn only_the_payee_returns_a_payment_and_only_the_way_it_came() {
    let mut net = Net::newest();
    net.send(operator(1), RegisterClient { key: key(client(4)).public() });
    let original = paid(&mut net);
    [0, 2, 4].into_iter().for_each(|other| net.refuses(client(other), net.proof_of(original), NotPayee));
    net.does(client(1), net.proof_of(original));
    net.refuses(client(4), back(original, 1), UnknownPayment);
    for (sender, from, to) in [(2, 1, 0), (2, 2, 0), (1, 5, 0), (1, 1, 2)] {
        net.refuses(client(sender), Return { transfer: transfer(from, to, 1), original }, UnknownPayment);
    }
}

#[test]
fn a_return_that_is_refused_for_want_of_funds_is_not_counted() {
    let mut net = Net::newest();
    let id = paid(&mut net);
    net.does(client(1), net.proof_of(id));
    net.does(client(1), pay(1, 5, BALANCE + 1));
    net.refuses(client(1), back(id, 100), InsufficientFunds);
    net.does(client(1), pay(5, 1, 1));
    net.does(client(1), back(id, 100));
}

#[test]
fn a_proof_that_the_log_outgrew_pins_a_hash_which_the_next_reaches_however_the_log_grows() {
    let mut net = Net::newest();
    let id = paid(&mut net);
    let stale = net.proof_of(id);
    paid(&mut net);
    assert_eq!(net.send(client(1), stale.clone()), Outcome::Pinned);
    net.refuses(client(1), back(id, 1), UnknownPayment);
    net.refuses(client(1), stale, NotProved);
    let second = net.proof_of(id);
    (0..70).for_each(|_| _ = paid(&mut net));
    net.does(client(1), second);
    net.does(client(1), back(id, 100));
}

#[test]
fn an_altered_entry_or_a_refused_transfer_is_never_proved() {
    let mut net = Net::newest();
    let transfers = vec![transfer(0, 1, 2 * BALANCE), transfer(0, 1, 5)];
    net.send(client(0), Transfers { all_or_nothing: false, transfers });
    let [refused, made, absent] = [0, 1, 2].map(|index| PaymentId { position: net.position(), index });
    [refused, absent].into_iter().for_each(|id| net.refuses(client(1), net.proof_of(id), UnknownPayment));

    let request = net.log[0].request().unwrap().0.clone();
    let forged =
        Entry { content: Content::Request { request, outcome: Outcome::Done }, ..net.log[0].clone() };
    let show = |net: &mut Net, entry| {
        let ProvePayment { proof, .. } = net.proof_of(refused) else { unreachable!() };
        net.send(client(1), ProvePayment { index: 0, entry, proof })
    };
    assert_eq!(show(&mut net, codec::encode(&forged)), Outcome::Pinned);
    assert_eq!(show(&mut net, codec::encode(&forged)), Outcome::Refused(NotProved));
    let elsewhere =
        [0, 99, u64::MAX].map(|at| codec::encode(&Entry { position: Position(at), ..forged.clone() }));
    for entry in elsewhere.into_iter().chain([vec![1, 2, 3]]) {
        assert_eq!(show(&mut net, entry), Outcome::Refused(UnknownPayment));
    }
    net.refuses(client(1), back(refused, 1), UnknownPayment);
    net.does(client(1), net.proof_of(made));
}

#[test]
fn the_largest_entry_fits_a_request_with_the_proof_of_a_very_long_log() {
    let mut net = Net::newest();
    let transfers = vec![transfer(0, 1, BALANCE); limits::MAX_TRANSFERS];
    net.send(client(0), Transfers { all_or_nothing: false, transfers });
    let proof = log_tree::RangeProof { before: vec![Hash::ZERO; 40], after: vec![Hash::ZERO; 40] };
    net.does(client(1), ProvePayment { index: 0, entry: codec::encode(&net.log[0]), proof });
}

#[test]
fn a_payment_can_be_neither_proved_nor_returned_once_its_count_is_forgotten() {
    let mut net = Net::newest();
    let id = paid(&mut net);
    net.wait(RETURN_PERIOD.as_secs() - 1);
    net.block(&[]);
    net.does(client(1), net.proof_of(id));
    net.does(client(1), back(id, 99));
    net.wait(1);
    net.refuses(client(1), back(id, 1), UnknownPayment);
    net.refuses(client(1), net.proof_of(id), TooOld);
}

#[test]
fn a_payment_that_may_have_been_returned_under_version_1_is_not_returned_again() {
    let mut net = Net::new(&[10; 4]);
    let old = paid(&mut net);
    net.does(client(1), back(old, 100));
    net.upgrade();
    net.refuses(client(1), net.proof_of(old), TooOld);
    net.refuses(client(1), back(old, 100), UnknownPayment);
    let new = paid(&mut net);
    net.does(client(1), net.proof_of(new));
    (0..2).for_each(|_| net.hand_over_without(&[]));
    net.refuses(client(1), net.proof_of(old), TooOld);
    net.does(client(1), net.proof_of(new));
}

#[test]
fn every_count_is_kept_as_its_table_grows() {
    let mut net = Net::newest();
    let mut ids = Vec::new();
    for _ in 0..400 {
        let id = paid(&mut net);
        ids.push(id);
        net.does(client(1), net.proof_of(id));
        net.does(client(1), back(id, 100));
    }
    ids.into_iter().for_each(|id| net.refuses(client(1), back(id, 1), ReturnTooLarge));
}
