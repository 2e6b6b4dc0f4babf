use epochal_protocol::Refusal::*;
use epochal_protocol::*;

use crate::currencies::{issue, redeem};
use crate::fixture::*;
use crate::holds::{accept, accept_for, hold, place};

const DEBITS: Freeze = Freeze { debits: true, credits: false };
const CREDITS: Freeze = Freeze { debits: false, credits: true };
const BOTH: Freeze = Freeze { debits: true, credits: true };

fn freeze(account: u64, freeze: Freeze) -> Operation {
    Operation::FreezeAccount { account: AccountId(account), freeze }
}

#[test]
fn a_bank_freezes_the_debits_or_the_credits_of_its_own_accounts() {
    let mut net = Net::new(&[10; 4]);
    net.refuses(operator(2), freeze(1, DEBITS), NotOwner);
    net.does(operator(1), freeze(1, DEBITS));
    net.refuses(client(1), pay(1, 2, 1), DebitsFrozen);
    net.refuses(client(1), hold(1, 2, 1, 1), DebitsFrozen);
    net.does(client(2), pay(2, 1, 1));
    net.does(operator(1), freeze(1, CREDITS));
    net.refuses(client(2), pay(2, 1, 1), CreditsFrozen);
    net.refuses(client(2), hold(2, 1, 1, 1), CreditsFrozen);
    net.does(client(1), pay(1, 2, 1));

    net.does(operator(0), freeze(DOLLARS, BOTH));
    net.refuses(client(0), issue(DOLLARS, 1), CreditsFrozen);
    net.refuses(client(0), redeem(DOLLARS, 1), DebitsFrozen);
}

#[test]
fn only_the_governors_lift_a_members_freeze_and_it_stops_payments_alone() {
    let mut net = Net::new(&[10; 4]);
    net.send(client(1), Operation::OpenAccount { currency: currency("USD") });
    let (out, into) = (place(&mut net, 0, hold(0, 1, 5, 60)), place(&mut net, 1, hold(1, 0, 7, 60)));
    let counter = Some(CounterTransfer { from: AccountId(DOLLARS), to: AccountId(FULL + 1), amount: 1 });
    let exchange = place(&mut net, 1, Operation::Hold { transfer: transfer(1, 0, 1), counter, seconds: 60 });
    net.enact(Motion::FreezeMember { member: MemberId(0), freeze: BOTH });

    net.does(operator(0), freeze(0, Freeze::default()));
    net.refuses(client(0), pay(0, 1, 1), DebitsFrozen);
    net.refuses(client(1), pay(1, 4, 1), CreditsFrozen);
    net.refuses(client(0), issue(FULL + 1, 1), DebitsFrozen);
    net.does(client(1), pay(1, 2, 1));

    // Earlier holds still resolve, but a counter-transfer is a new payment.
    net.does(client(1), accept(out));
    net.does(client(0), accept(into));
    net.refuses(client(0), accept_for(exchange, 0, 1, counter), DebitsFrozen);

    net.does(operator(0), set_stake(15, 0));
    net.hand_over_without(&[]);
    assert_eq!((net.seats()[0], net.member(0).frozen), ((0, 15), BOTH));
    net.enact(Motion::FreezeMember { member: MemberId(0), freeze: Freeze::default() });
    net.does(client(0), pay(0, 1, 1));
}

#[test]
fn only_an_empty_account_closes_and_nothing_reaches_it_afterwards() {
    let mut net = Net::new(&[10; 4]);
    let close = || Operation::CloseAccount { account: AccountId(1) };
    net.refuses(client(1), close(), NotEmpty);
    let (out, into) = (place(&mut net, 1, hold(1, 2, BALANCE, 60)), place(&mut net, 2, hold(2, 1, 5, 60)));
    net.refuses(client(1), close(), NotEmpty);
    net.does(client(2), accept(out));
    net.refuses(client(2), close(), NotOwner);
    net.does(client(1), close());

    net.refuses(client(1), close(), AccountClosed);
    net.refuses(client(1), accept(into), AccountClosed);
    net.refuses(client(1), pay(1, 2, 0), AccountClosed);
    net.refuses(client(2), pay(2, 1, 1), AccountClosed);
    net.does(operator(1), Operation::Leave);
    net.hand_over_without(&[]);
    net.wait(RULES_SECONDS[2]);
    net.refuses(operator(1), Operation::Withdraw { account: AccountId(1) }, AccountClosed);
    assert_eq!((net.balance(1), net.balance(2)), (0, 2 * BALANCE));
}
