//! Indirect participants, their limits, and members without a node.

use std::collections::BTreeMap;

use epochal_ledger::*;
use epochal_protocol::Operation::*;
use epochal_protocol::Refusal::*;
use epochal_protocol::*;

use crate::fixture::*;
use crate::histories::copy_of;
use crate::listings::page;
use crate::scheme::hold;

const SMALL: &str = "SMALDEFFXXX";
const OTHER: &str = "OTHRDEFFXXX";
const SPONSOR: &str = "BANKDEFFXXX";

fn directory(net: &mut Net) -> MemberDirectory {
    let DirectoryPage { overseer, listings, annex, .. } = page(net, 0).0;
    MemberDirectory { overseer, members: listings, removed: annex.removed, scheme: annex.scheme }
}

/// Member 1 has account 1, and sponsors a bank with account 5.
fn sponsoring() -> Net {
    let mut net = Net::newest();
    net.enact(Motion::SetBic { member: MemberId(1), bic: Some(SPONSOR.into()) });
    net.does(operator(1), SetSettlementAccounts { accounts: vec![AccountId(1)] });
    net.refuses(operator(1), list_for(SMALL, &[5]), UnknownParticipant);
    assert_eq!(net.enact(add_participant(1, SMALL)), Outcome::Done);
    net.does(operator(1), list_for(SMALL, &[5]));
    net
}

#[test]
fn a_bic_has_one_holder_and_an_account_one_bic() {
    let mut net = sponsoring();
    net.enact(add_participant(1, OTHER));
    net.refuses(governor(2), Approve(add_participant(1, SMALL)), AlreadyApproved);
    [SMALL, SPONSOR]
        .into_iter()
        .for_each(|bic| net.refuses(governor(0), Approve(add_participant(2, bic)), BicInUse));
    net.refuses(
        governor(0),
        Approve(Motion::SetBic { member: MemberId(2), bic: Some(SMALL.into()) }),
        BicInUse,
    );
    net.refuses(governor(0), Approve(add_participant(1, "small")), InvalidListing);
    net.refuses(governor(0), Approve(add_participant(9, "NONEDEFFXXX")), UnknownMember);
    net.refuses(operator(2), list_for(SMALL, &[2]), UnknownParticipant);
    net.refuses(operator(1), list_for(OTHER, &[2]), NotOwner);
    net.refuses(operator(1), list_for(OTHER, &[9, 13]), InvalidListing);
    [1, 5].into_iter().for_each(|taken| net.refuses(operator(1), list_for(OTHER, &[taken]), AccountListed));
    net.refuses(operator(1), SetSettlementAccounts { accounts: vec![AccountId(5)] }, AccountListed);
}

#[test]
fn the_directory_proves_whose_an_account_was_at_every_position() {
    let mut net = sponsoring();
    let mut expected =
        vec![(Position(net.position().0 - 1), [SPONSOR; 2]), (net.position(), [SMALL, SPONSOR])];
    net.does(operator(1), list_for(SMALL, &[9]));
    expected.push((net.position(), [SPONSOR, SMALL]));
    net.enact(add_participant(1, OTHER));
    net.does(operator(1), list_for(OTHER, &[5]));
    expected.push((net.position(), [OTHER, SMALL]));
    net.enact(Motion::DropParticipant { bic: SMALL.into() });
    expected.push((net.position(), [OTHER, SPONSOR]));
    net.enact(add_participant(2, SMALL));

    let directory = directory(&mut net);
    for (position, bics) in expected {
        assert_eq!([5, 9].map(|id| directory.bic_at(MemberId(1), AccountId(id), position)), bics.map(Some));
    }
    assert_eq!(directory.reach(SMALL), Some((MemberId(2), &[][..])));
    let (mut forged, root) = page(&mut net, 0);
    assert_eq!(forged.leaf.record(DIRECTORY_RECORD, &root), Ok(directory.digest().0));
    forged.annex.scheme.participants[0].accounts[0].account = AccountId(2);
    assert!(forged.verify(MemberId(0), &root).is_err());
    forged.annex.scheme = Scheme::default();
    assert!(forged.verify(MemberId(0), &root).is_err());
    page(&mut net, 1);
}

#[test]
fn a_participant_signs_off_alone_or_with_its_sponsor() {
    let mut net = sponsoring();
    let takes = |net: &mut Net| [1, 5].map(|to| net.send(client(2), hold(2, to, 1, 9)).is_done());
    net.refuses(client(2), sign_off(Some(SMALL), true), UnknownParticipant);
    net.does(client(1), sign_off(Some(SMALL), true));
    assert_eq!(takes(&mut net), [true, false]);
    net.does(operator(1), sign_off(Some(SMALL), false));
    assert_eq!(takes(&mut net), [true, true]);
    net.does(operator(1), sign_off(None, true));
    assert_eq!(takes(&mut net), [false, false]);
}

#[test]
fn only_the_operator_caps_an_owner_and_only_its_treasury_is_exempt() {
    let mut net = sponsoring();
    net.refuses(client(1), allow(5, 1, 100, 150), UnknownClient);
    net.does(operator(1), allow(5, 1, 100, 150));
    let lift = SetAllowance { account: AccountId(5), client: ClientId(1), caps: None };
    net.refuses(client(1), lift.clone(), UnknownClient);
    net.refuses(client(1), pay(5, 2, 101), AbovePaymentCap);
    let Outcome::Held { hold: open, .. } = net.send(client(1), hold(5, 2, 100, 9)) else { panic!() };
    net.refuses(client(1), pay(5, 1, 51), AboveDailyCap);
    net.does(client(2), Reject { hold: open });
    net.does(client(1), pay(5, 2, 100));
    net.does(client(1), pay(1, 2, 1000));
    net.does(operator(1), SetTreasury { client: Some(ClientId(1)) });
    net.does(client(1), pay(5, 1, 1000));
    net.refuses(client(1), pay(5, 2, 51), AboveDailyCap);
    net.does(operator(1), lift);
    net.does(client(1), pay(5, 2, 1000));
}

#[test]
fn what_another_client_pays_under_an_allowance_counts_against_the_accounts_caps() {
    let mut net = sponsoring();
    let held = |net: &mut Net, amount| match net.send(client(4), hold(5, 2, amount, 9)) {
        Outcome::Held { hold, .. } => hold,
        other => panic!("{other:?}"),
    };
    net.send(operator(1), RegisterClient { key: key(client(4)).public() });
    net.does(client(1), allow(5, 4, 1000, 1000));
    let uncounted = held(&mut net, 500);
    net.does(operator(1), allow(5, 1, 100, 150));
    net.refuses(client(4), pay(5, 2, 101), AbovePaymentCap);
    let counted = held(&mut net, 100);
    net.does(client(2), Reject { hold: uncounted });
    for payer in [1, 4] {
        net.refuses(client(payer), pay(5, 2, 51), AboveDailyCap);
    }
    net.does(client(2), Reject { hold: counted });
    held(&mut net, 100);
    net.wait(10);
    net.does(client(4), pay(5, 2, 100));
    net.does(client(1), pay(5, 2, 50));
    net.refuses(client(4), pay(5, 2, 1), AboveDailyCap);
}

#[test]
fn a_member_without_a_node_pays_and_gets_no_seat_until_it_has_one() {
    let mut net = Net::newest();
    assert_eq!(net.enact(admission_without_node(4)), Outcome::Created(4));
    net.refuses(governor(2), Approve(admission_without_node(4)), AlreadyApproved);
    net.send(operator(4), RegisterClient { key: key(client(4)).public() });
    let Outcome::Created(account) = net.send(client(4), OpenAccount { currency: currency("EUR") }) else {
        panic!()
    };
    net.does(client(0), pay(0, account, 100));
    net.does(client(4), pay(account, 1, 50));
    net.enact(Motion::SetCeiling { member: MemberId(4), ceiling: Stake(10) });
    net.refuses(operator(4), set_stake(10, account), NoNode);
    net.does(operator(4), Operation::rotate_node_key(MemberId(4), &key(node(4))));
    net.does(operator(4), SetAddress { address: "bank4:7000".into() });
    net.does(operator(4), set_stake(10, account));
}

#[test]
fn a_scheme_of_many_slots_is_read_back_whole() {
    let mut net = sponsoring();
    for nth in 0..300 {
        net.enact(add_participant(2, &format!("MANYDEFF{nth:03}")));
    }
    net.does(operator(3), sign_off(None, true));
    net.enact(Motion::DropParticipant { bic: "MANYDEFF000".into() });
    let before = directory(&mut net);
    assert_eq!(before.scheme.participants.len(), 300);
    let (genesis, mut pages) = (Genesis { version: VERSION, ..genesis(&[10; 4]) }, BTreeMap::new());
    let keep = |index, page: &Page, _| {
        pages.insert(index, *page);
        Ok::<_, BadGenesis>(())
    };
    genesis.build(std::iter::empty(), keep).unwrap();
    let mut replay = Net::founded(&genesis);
    for (request, _) in net.log.iter().filter_map(Entry::request) {
        for (index, offset, word) in replay.block(std::slice::from_ref(request)).effects.words() {
            pages.entry(index).or_insert([0; PAGE_BYTES])[offset..][..8].copy_from_slice(&word);
        }
    }
    net.ledger = copy_of(&pages, replay.ledger.tip().clone());
    assert_eq!(directory(&mut net), before);
}
