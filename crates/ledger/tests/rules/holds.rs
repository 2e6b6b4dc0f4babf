use epochal_ledger::limits::MAX_EXPIRIES_PER_BLOCK;
use epochal_protocol::Refusal::*;
use epochal_protocol::*;

use crate::fixture::*;

pub fn hold(from: u64, to: u64, amount: u64, seconds: u32) -> Operation {
    Operation::Hold { transfer: transfer(from, to, amount), counter: None, seconds }
}

/// Accepts a hold that must pay that much to that account.
pub fn accept_for(hold: HoldId, to: u64, amount: u64, counter: Option<CounterTransfer>) -> Operation {
    Operation::Accept {
        hold,
        exchange: counter.map(|counter| Exchange { to: AccountId(to), amount, counter }),
    }
}

pub fn accept(hold: HoldId) -> Operation {
    Operation::Accept { hold, exchange: None }
}

#[track_caller]
pub fn place(net: &mut Net, payer: u32, operation: Operation) -> HoldId {
    match net.send(client(payer), operation) {
        Outcome::Held { hold, .. } => hold,
        other => panic!("{other:?}"),
    }
}

fn expired(entries: &[Entry]) -> Vec<Hold> {
    let hold = |entry: &Entry| entry.content.expired().copied();
    entries.iter().filter_map(hold).collect()
}

#[test]
fn a_hold_is_resolved_once_and_only_by_its_payee() {
    let mut net = Net::new(&[10; 4]);
    let (first, second) = (place(&mut net, 1, hold(1, 2, 300, 10)), place(&mut net, 1, hold(1, 2, 40, 10)));
    assert_eq!((net.balance(1), net.account(1).held, net.balance(2)), (BALANCE - 340, 340, BALANCE));
    net.refuses(client(1), pay(1, 2, BALANCE - 339), InsufficientFunds);
    for stranger in [1, 3] {
        net.refuses(client(stranger), accept(first), NotPayee);
        net.refuses(client(stranger), Operation::Reject { hold: first }, NotPayee);
    }
    net.does(client(2), accept(first));
    net.does(client(2), Operation::Reject { hold: second });

    // It takes a slot that has just been freed, and neither old id reaches it.
    let third = place(&mut net, 1, hold(1, 2, 5, 10));
    for hold in [first, second] {
        net.refuses(client(2), accept(hold), HoldResolved);
        net.refuses(client(2), Operation::Reject { hold }, HoldResolved);
    }
    for unknown in [2, third.0 + (1 << 24), u64::MAX] {
        net.refuses(client(2), accept(HoldId(unknown)), UnknownHold);
    }
    assert_eq!((net.balance(1), net.account(1).held, net.balance(2)), (BALANCE - 305, 5, BALANCE + 300));
}

#[test]
fn a_hold_expires_at_its_deadline_by_an_entry_of_its_own() {
    let mut net = Net::new(&[10; 4]);
    let id = place(&mut net, 1, hold(1, 2, 300, 10));
    let deadline = Time(net.now.0 + 10 * SECOND);
    net.now = Time(deadline.0 - 2);
    assert_eq!(net.block(&[]).entries, []);
    let expected = Hold { id, transfer: transfer(1, 2, 300), counter: None, expires: deadline };
    assert_eq!(expired(&net.block(&[]).entries), [expected]);
    assert_eq!((net.balance(1), net.account(1).held, net.member(1).usage.holds), (BALANCE, 0, 0));

    place(&mut net, 1, hold(1, 2, 1, 10));
    net.refuses(client(2), accept(id), HoldExpired);
}

#[test]
fn many_holds_expire_oldest_first_and_a_bounded_number_in_each_block() {
    const COUNT: u64 = 2 * MAX_EXPIRIES_PER_BLOCK as u64 + 7;
    let (mut net, mut replay) = (Net::new(&[10; 4]), Net::new(&[10; 4]).ledger);
    let seconds = |nth: u64| 1 + (nth * 37 % 50) as u32;
    let requests: Vec<_> =
        (0..COUNT).map(|nth| signed(&key(client(1)), client(1), nth, &hold(1, 2, 1, seconds(nth)))).collect();
    let mut holds: Vec<_> = net.block(&requests).entries.iter().filter_map(Entry::hold_placed).collect();
    replay.execute(net.epoch, net.now, &requests).unwrap();
    holds.sort_by_key(|hold| (hold.expires, hold.id));

    net.wait(60);
    let too_late = [signed(&key(client(2)), client(2), 0, &accept(holds.last().unwrap().id))];
    let first = net.block(&too_late);
    assert_eq!(first.entries.last().unwrap().request().unwrap().1, &Outcome::Refused(HoldExpired));
    // A block that is replayed in pieces expires no more than it did whole.
    replay.execute(net.epoch, net.now, &[]).unwrap();
    assert_eq!(
        replay.execute(net.epoch, net.now, &too_late).unwrap().ledger_head.state_root,
        first.ledger_head.state_root
    );

    let blocks = [first, net.block(&[]), net.block(&[])].map(|block| expired(&block.entries));
    assert!(blocks.iter().eq(holds.chunks(MAX_EXPIRIES_PER_BLOCK)));
    assert_eq!((net.balance(1), net.ledger.holds().unwrap()), (BALANCE, vec![]));
}

#[test]
#[epochal_known_bug::known_bug("K503", fails_with = "a hold outlived the first block after its deadline")]
fn every_hold_expires_in_the_first_block_after_its_deadline_however_many_are_due() {
    let mut net = Net::newest();
    let place = |nth| signed(&key(client(1)), client(1), nth, &hold(1, 2, 1, 1));
    let requests = Vec::from_iter((0..=MAX_EXPIRIES_PER_BLOCK as u64).map(place));
    assert_eq!(net.block(&requests).entries.iter().filter_map(Entry::hold_placed).count(), requests.len());
    net.wait(60);
    let expired = expired(&net.block(&[]).entries);
    assert_eq!(expired.len(), requests.len(), "a hold outlived the first block after its deadline");
}

#[test]
fn a_dealer_pays_only_for_the_amount_and_the_account_that_it_agreed_to() {
    let mut net = Net::new(&[10; 4]);
    net.send(client(1), Operation::OpenAccount { currency: currency("USD") });
    let counter = Some(CounterTransfer { from: AccountId(DOLLARS), to: AccountId(FULL + 1), amount: 94 });
    let offer = |to, amount| Operation::Hold { transfer: transfer(1, to, amount), counter, seconds: 10 };
    // The deal is 100 into account 0. Account 4 is the dealer's too.
    for (to, amount) in [(0, 1), (4, 100)] {
        let hold = place(&mut net, 1, offer(to, amount));
        net.refuses(client(0), accept_for(hold, 0, 100, counter), TermsDiffer);
    }
    assert_eq!(net.balance(FULL + 1), 0);
    let hold = place(&mut net, 1, offer(0, 100));
    net.does(client(0), accept_for(hold, 0, 100, counter));
    assert_eq!(net.balance(FULL + 1), 94);
}

#[test]
fn both_legs_of_an_exchange_settle_or_neither_does() {
    let mut net = Net::new(&[10; 4]);
    let dollars = FULL + 1;
    net.send(client(1), Operation::OpenAccount { currency: currency("USD") });
    let leg = |from, to, amount| Some(CounterTransfer { from: AccountId(from), to: AccountId(to), amount });
    let offer = |counter| Operation::Hold { transfer: transfer(1, 0, 900), counter, seconds: 10 };
    net.refuses(client(1), offer(leg(2, 1, 1)), NotOwner);
    net.refuses(client(1), offer(leg(DOLLARS, 1, 1)), CurrencyMismatch);
    net.refuses(client(1), offer(leg(DOLLARS, 99, 1)), UnknownAccount);

    let counter = leg(DOLLARS, dollars, BALANCE + 1);
    let hold = place(&mut net, 1, offer(counter));
    let before = [0, 1, DOLLARS, dollars].map(|id| net.account(id));
    net.refuses(client(0), accept(hold), TermsDiffer);
    net.refuses(client(0), accept_for(hold, 0, 900, leg(DOLLARS, dollars, 1)), TermsDiffer);
    net.refuses(client(0), accept_for(hold, 0, 900, counter), InsufficientFunds);
    assert_eq!([0, 1, DOLLARS, dollars].map(|id| net.account(id)), before);

    net.does(client(0), Operation::Issue { to: AccountId(DOLLARS), amount: 1, reference: Reference::ZERO });
    net.does(client(0), accept_for(hold, 0, 900, counter));
    assert_eq!(
        [0, 1, DOLLARS, dollars].map(|id| net.balance(id)),
        [BALANCE + 900, BALANCE - 900, 0, BALANCE + 1]
    );
}

#[test]
fn a_hold_can_always_go_back_to_its_payer() {
    let mut net = Net::new(&[10; 4]);
    let (out, into) = (place(&mut net, 0, hold(FULL, 1, 5, 1)), place(&mut net, 1, hold(1, FULL, 5, 1)));
    net.refuses(client(1), pay(1, FULL, 1), Overflow);
    net.refuses(client(0), accept(into), Overflow);
    net.does(client(1), Operation::Reject { hold: out });
    let own = place(&mut net, 0, hold(FULL, FULL, 7, 1));
    net.does(client(0), accept(own));
    assert_eq!((net.balance(FULL), net.account(FULL).held), (u64::MAX, 0));
}

#[test]
fn open_holds_count_against_the_quota_of_the_payers_member() {
    let mut net = Net::new(&[10; 4]);
    net.enact(Motion::SetQuota { member: MemberId(1), quota: Quota { holds: 1, ..Quota::default() } });
    let first = place(&mut net, 1, hold(1, 2, 1, 10));
    net.refuses(client(1), hold(1, 2, 1, 10), QuotaExceeded);
    place(&mut net, 2, hold(2, 1, 1, 10));
    net.does(client(2), accept(first));
    place(&mut net, 1, hold(1, 2, 1, 10));
}

#[test]
fn a_return_is_a_transfer_that_names_an_earlier_position() {
    let mut net = Net::new(&[10; 4]);
    net.does(client(1), pay(1, 2, 300));
    let back = |position| Operation::Return {
        transfer: transfer(2, 1, 100),
        original: PaymentId { position: Position(position), index: 0 },
    };
    net.refuses(client(2), back(2), UnknownPayment);
    net.refuses(client(2), back(0), UnknownPayment);
    net.refuses(client(1), back(1), NotOwner);
    net.does(client(2), back(1));
    assert_eq!(net.balance(1), BALANCE - 200);
}

/// The table of holds and a client's replay window both grow on the heap. If the order in which they did so depended
/// on skipped requests, or on where a block is cut, then whoever replays the entries would reach another state root.
#[test]
fn a_hold_and_a_far_sequence_replay_to_the_same_root_however_the_block_was_padded_or_is_cut() {
    let placed = signed(&key(client(1)), client(1), 0, &hold(1, 2, 1, 10));
    let far_ahead = signed(&key(client(2)), client(2), 1000, &Operation::Void);
    let root_after = |pieces: &[&[Request]]| {
        let Net { mut ledger, epoch, now, .. } = Net::new(&[10; 4]);
        let executions = pieces.iter().map(|piece| ledger.execute(epoch, now.next(), piece).unwrap());
        let head = executions.collect::<Vec<_>>().pop().unwrap().ledger_head;
        (head.log_root, head.state_root)
    };
    let replayed = root_after(&[&[placed.clone(), far_ahead.clone()]]);

    let mut padded = vec![placed.clone(); 1000];
    padded.push(far_ahead.clone());
    assert_eq!(root_after(&[&padded]), replayed, "the repeats are skipped, so a replay lacks them");
    assert_eq!(root_after(&[&[placed], &[far_ahead]]), replayed, "a page of the log may end anywhere");
}
