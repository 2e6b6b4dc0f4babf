use epochal_protocol::Refusal::*;
use epochal_protocol::*;

use crate::fixture::*;

#[test]
fn a_transfer_moves_money_and_is_proved_under_the_new_root() {
    let mut net = Net::new(&[10; 4]);
    net.does(client(1), pay(1, 2, 300));
    assert_eq!((net.balance(1), net.balance(2)), (BALANCE - 300, BALANCE + 300));
    let root = net.ledger.tip().statement.state_root;
    let mut proved = |id| {
        net.ledger.prove(AccountId(id)).unwrap().map(|proof| proof.account(AccountId(id), &root).unwrap())
    };
    assert_eq!(proved(2).unwrap().unwrap().balance, BALANCE + 300);
    assert_eq!((proved(1 << 30), proved(u64::MAX)), (Some(None), None));
}

#[test]
fn a_bad_transfer_is_an_entry_that_says_why_and_moves_nothing() {
    let mut net = Net::new(&[10; 4]);
    net.refuses(client(0), pay(0, 1, BALANCE + 1), InsufficientFunds);
    net.refuses(client(0), pay(0, 0, BALANCE + 1), InsufficientFunds);
    net.refuses(client(0), pay(0, FULL + 1, 1), UnknownAccount);
    net.refuses(client(0), pay(u64::MAX, 0, 1), UnknownAccount);
    net.refuses(client(0), pay(1, 0, 1), NotOwner);
    net.refuses(client(0), pay(0, DOLLARS, 1), CurrencyMismatch);
    net.refuses(client(0), pay(0, FULL, 1), Overflow);
    net.does(client(0), pay(0, 0, BALANCE));
    net.does(client(0), pay(FULL, FULL, 1));
    assert_eq!([0, 1, DOLLARS, FULL].map(|id| net.balance(id)), [BALANCE, BALANCE, BALANCE, u64::MAX]);
    assert_eq!(net.ledger.tip().statement.position, Position(9));
}

#[test]
fn a_batch_runs_in_order_and_is_undone_whole_only_on_request() {
    let mut net = Net::new(&[10; 4]);
    let transfers =
        vec![transfer(0, 4, BALANCE), transfer(4, 1, 2 * BALANCE), transfer(0, 1, 1), transfer(8, 1, 1)];
    let batch = |all_or_nothing| Operation::Transfers { all_or_nothing, transfers: transfers.clone() };

    assert_eq!(net.send(client(0), batch(true)), Outcome::BatchRefused(2, InsufficientFunds));
    assert_eq!([0, 1, 4, 8].map(|id| net.balance(id)), [BALANCE; 4]);

    assert_eq!(net.send(client(0), batch(false)), Outcome::PartlyRefused(vec![(2, InsufficientFunds)]));
    assert_eq!([0, 1, 4, 8].map(|id| net.balance(id)), [0, 3 * BALANCE + 1, 0, BALANCE - 1]);
}

#[test]
fn accounts_are_numbered_densely_and_open_empty() {
    let mut net = Net::new(&[10; 4]);
    for id in FULL + 1..FULL + 4 {
        assert_eq!(
            net.send(client(2), Operation::OpenAccount { currency: currency("USD") }),
            Outcome::Created(id)
        );
    }
    net.does(client(0), pay(DOLLARS, FULL + 3, 5));
    let expected = Account { balance: 5, owner: ClientId(2), currency: currency("USD") };
    assert_eq!(net.ledger.account(AccountId(FULL + 3)).unwrap(), Some(expected));
}
