//! Reason codes, sealed details and messages.

use epochal_ledger::Skip;
use epochal_protocol::Operation::*;
use epochal_protocol::Refusal::*;
use epochal_protocol::*;

use crate::fixture::*;

const OVERSEER: u8 = 99;

/// Each member `m` but the last has the key `10 + m`.
fn with_keys() -> Net {
    let mut net = Net::newest();
    (0..3).for_each(|member| list_key(&mut net, member, 10 + member as u8));
    net
}

fn list_key(net: &mut Net, member: u32, key: u8) {
    net.does(operator(member), SetEncryptionKey { key: EncryptionKey([key; 32]) });
}

#[test]
fn a_payment_is_made_only_if_its_details_name_just_the_two_banks_and_the_overseer() {
    let mut net = with_keys();
    net.does(client(0), pay(0, 1, 5).with(sealed_to(&[11, 10], limits::MAX_DETAILS_BYTES)));
    net.enact(Motion::SetOverseer { overseer: Some(overseer()) });
    for keys in [&[10, 11][..], &[10, OVERSEER], &[11, OVERSEER], &[10, 12, OVERSEER]] {
        net.refuses(client(0), pay(0, 1, 5).with(sealed_to(keys, 9)), WrongRecipients);
    }
    net.refuses(client(0), pay(0, 4, 5).with(sealed_to(&[10, 11, OVERSEER], 9)), WrongRecipients);
    net.refuses(client(0), pay(0, 3, 5).with(sealed_to(&[10, OVERSEER], 9)), WrongRecipients);
    net.does(client(0), pay(0, 1, 5).with(sealed_to(&[10, 11, OVERSEER], 9)));
    assert_eq!([net.balance(0), net.balance(1)], [BALANCE - 10, BALANCE + 10]);
}

#[test]
fn details_for_the_key_before_are_taken_until_the_bank_retires_it() {
    let mut net = with_keys();
    let payment = |key| pay(0, 1, 5).with(sealed_to(&[10, key], 9));
    list_key(&mut net, 1, 21);
    [11, 21].into_iter().for_each(|key| net.does(client(0), payment(key)));
    list_key(&mut net, 1, 21);
    net.refuses(client(0), payment(11), WrongRecipients);
}

#[test]
fn a_rejection_is_sealed_to_the_banks_of_its_hold() {
    let mut net = with_keys();
    let place = Operation::Hold { transfer: transfer(2, 1, 5), counter: None, seconds: 9 };
    let Outcome::Held { hold, .. } = net.send(client(2), place.with(sealed_to(&[11, 12], 9))) else {
        panic!()
    };
    net.refuses(client(1), Reject { hold }.with(sealed_to(&[10, 11], 9)), WrongRecipients);
    net.refuses(client(0), Reject { hold }.with(sealed_to(&[11, 12], 9)), NotPayee);
    net.does(
        client(1),
        Reject { hold }.with(Details { reason: Some("AC04".into()), ..sealed_to(&[11, 12], 9) }),
    );
    assert_eq!(net.balance(2), BALANCE);
}

#[test]
fn a_message_reaches_a_frozen_account_in_another_currency_and_moves_nothing() {
    let mut net = with_keys();
    net.does(
        operator(1),
        FreezeAccount { account: AccountId(1), freeze: Freeze { debits: true, credits: true } },
    );
    let feed = |net: &mut Net| net.ledger.list(ListId::Feed(ClientId(1))).unwrap();
    net.refuses(client(2), message(DOLLARS, 1), NotOwner);
    net.refuses(client(1), message(1, 999), UnknownAccount);
    assert_eq!(feed(&mut net), List::default());
    net.does(client(0), message(DOLLARS, 1).with(sealed_to(&[10, 11], 9)));
    assert_ne!(feed(&mut net), List::default());
    assert_eq!([DOLLARS, 1].map(|id| net.account(id)).map(|it| (it.balance, it.postings)), [(BALANCE, 1); 2]);
}

#[test]
fn details_and_messages_get_no_entry_under_version_1() {
    for operation in [pay(0, 1, 5).with(Details::default()), message(0, 1)] {
        assert_eq!(Net::new(&[10; 4]).try_send(client(0), operation), Err(Skip::LaterVersion));
    }
}
