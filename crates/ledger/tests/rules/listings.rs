//! The directory, members' credentials, and the protocol version that brings them.

use std::sync::Arc;

use epochal_ledger::*;
use epochal_protocol::Operation::*;
use epochal_protocol::Refusal::*;
use epochal_protocol::{limits, *};

use crate::fixture::*;

const BIC: &str = "BANKDEFFXXX";

pub fn page(net: &mut Net, from: u32) -> (DirectoryPage, Hash) {
    let head = net.ledger.tip().ledger_head;
    let page = net.ledger.prove_directory(MemberId(from), CommitProof::Checkpoint(Arc::new(head))).unwrap();
    assert_eq!(page.verify(MemberId(from), &head.state_root), Ok(()));
    (page, head.state_root)
}

fn proved(net: &mut Net, member: u32) -> MemberListing {
    page(net, member).0.listings.into_iter().next().unwrap_or_default()
}

fn set_bic(member: u32, bic: Option<&str>) -> Motion {
    Motion::SetBic { member: MemberId(member), bic: bic.map(Into::into) }
}

#[test]
fn a_network_of_version_1_skips_the_new_operations_until_its_governors_move_it_on() {
    let mut net = Net::new(&[10; 4]);
    let endpoints = vec![endpoint("https://bank1.example", 500)];
    let listing = SetEndpoints { endpoints: endpoints.clone() };
    let root = page(&mut net, 0).1;
    assert_eq!(net.try_send(operator(1), listing.clone()), Err(Skip::LaterVersion));
    assert_eq!(net.try_send(governor(0), Approve(set_bic(1, Some(BIC)))), Err(Skip::LaterVersion));
    assert_eq!(page(&mut net, 0).1, root);

    net.upgrade();
    net.does(operator(1), listing);
    assert_eq!(proved(&mut net, 1).endpoints, endpoints);
}

#[test]
fn a_page_that_changes_or_leaves_out_anything_does_not_verify() {
    let mut net = Net::newest();
    net.does(operator(2), SetEndpoints { endpoints: vec![endpoint("https://bank2.example", 9)] });
    net.enact(Motion::SetOverseer { overseer: Some(overseer()) });
    let (honest, root) = page(&mut net, 0);
    let lies: [fn(&mut DirectoryPage); 5] = [
        |page| page.listings[2].endpoints[0].url = "https://thief.example".into(),
        |page| drop(page.listings.pop()),
        |page| drop((page.listings.pop(), page.digests.pop())),
        |page| page.overseer = None,
        |page| page.first = MemberId(1),
    ];
    for lie in lies {
        let mut forged = honest.clone();
        lie(&mut forged);
        assert_eq!(forged.verify(MemberId(0), &root), Err(Invalid::Proof));
    }
}

#[test]
fn a_long_directory_comes_in_pages() {
    let mut net = Net::newest();
    (4..70).for_each(|id| assert_eq!(net.enact(admission(id)), Outcome::Created(id.into())));
    net.does(operator(69), SetEncryptionKey { key: EncryptionKey([7; 32]) });
    assert_eq!([0, 64, 70, u32::MAX].map(|from| page(&mut net, from).0.listings.len()), [64, 6, 0, 0]);
}

#[test]
fn unsound_listings_are_refused_and_change_nothing() {
    let mut net = Net::newest();
    let accounts =
        |ids: &[u64]| SetSettlementAccounts { accounts: ids.iter().copied().map(AccountId).collect() };
    net.does(operator(0), accounts(&[0, DOLLARS]));
    let before = proved(&mut net, 0);
    assert_eq!(
        before.accounts[1],
        SettlementAccount { currency: currency("USD"), account: AccountId(DOLLARS) }
    );
    for endpoints in [
        vec![endpoint("bank.example:7200", 1)],
        vec![endpoint(&format!("https://{}", "a".repeat(128)), 1)],
        vec![endpoint("https://a.example", 1); 5],
        vec![endpoint("https://a.example", limits::MAX_ENDPOINTS_BYTES)],
    ] {
        net.refuses(operator(0), SetEndpoints { endpoints }, InvalidListing);
    }
    net.refuses(operator(0), accounts(&[0, 4]), InvalidListing);
    net.refuses(operator(0), accounts(&[1]), NotOwner);
    net.refuses(operator(0), SetEncryptionKey { key: EncryptionKey::ZERO }, WeakKey);
    assert_eq!(proved(&mut net, 0), before);
}

#[test]
fn the_encryption_key_before_stays_listed_until_the_next_is_named() {
    let mut net = Net::newest();
    let [a, b, c] = [1, 2, 3].map(|byte| EncryptionKey([byte; 32]));
    for (key, listed) in [(a, vec![a]), (b, vec![b, a]), (c, vec![c, b]), (c, vec![c])] {
        net.does(operator(3), SetEncryptionKey { key });
        assert_eq!(proved(&mut net, 3).encryption_keys, listed);
    }
}

#[test]
fn a_bic_belongs_to_one_member_at_a_time() {
    let mut net = Net::newest();
    assert_eq!(net.enact(set_bic(1, Some(BIC))), Outcome::Done);
    net.refuses(governor(2), Approve(set_bic(1, Some(BIC))), AlreadyApproved);
    net.refuses(governor(0), Approve(set_bic(2, Some(BIC))), BicInUse);
    net.refuses(governor(0), Approve(set_bic(9, None)), UnknownMember);
    for bic in ["BANKDEFF", "bankdeffxxx", "BANK12FFXXX", &"A".repeat(4_000)] {
        net.refuses(governor(0), Approve(set_bic(2, Some(bic))), InvalidListing);
    }
    for motion in [set_bic(1, None), set_bic(2, Some(BIC)), set_bic(2, None), set_bic(1, Some(BIC))] {
        assert_eq!(net.enact(motion), Outcome::Done);
    }
    assert_eq!([1, 2].map(|member| proved(&mut net, member).bic), [Some(BIC.into()), None]);
}

#[test]
fn a_listing_proves_the_bic_that_its_member_had_at_every_position() {
    let mut net = Net::newest();
    let changes = [Some(BIC), None, Some("OTHRDEFFXXX"), Some(BIC)].map(|bic| {
        assert_eq!(net.enact(set_bic(1, bic)), Outcome::Done);
        (net.position(), bic)
    });
    let (listing, mut before) = (proved(&mut net, 1), None);
    for (position, bic) in changes {
        assert_eq!([Position(position.0 - 1), position].map(|at| listing.bic_at(at)), [before, bic]);
        before = bic;
    }
}

#[test]
fn a_member_whose_history_of_bics_is_full_gets_no_other_but_can_lose_its_last() {
    let mut net = Net::newest();
    for branch in 0..limits::MAX_BIC_CHANGES {
        assert_eq!(net.enact(set_bic(1, Some(&format!("BANKDEFF{branch:03}")))), Outcome::Done);
    }
    net.refuses(governor(0), Approve(set_bic(1, Some(BIC))), TooMany);
    assert_eq!(net.enact(set_bic(1, None)), Outcome::Done);
    net.refuses(governor(0), Approve(set_bic(1, Some(BIC))), TooMany);
}

#[test]
fn a_member_lists_credentials_only_for_itself_and_its_own_clients() {
    let mut net = Net::newest();
    let list = |role| SetCredential { credential: credential("service", role) };
    let pays = |id| AccessRole::Pay { client: ClientId(id) };
    net.refuses(operator(1), list(AccessRole::Overseer), RoleReserved);
    net.refuses(operator(1), list(pays(2)), UnknownClient);
    let weak = ListedCredential { key: PublicKey::ZERO, ..credential("", AccessRole::Member) };
    net.refuses(operator(1), SetCredential { credential: weak }, WeakKey);
    net.does(operator(1), list(AccessRole::Member));
    net.does(operator(1), list(pays(1)));

    let revocation = RevokeCredential { key: key("service").public() };
    net.refuses(operator(2), revocation.clone(), UnknownCredential);
    assert_eq!(net.ledger.committed().credentials(), [(Some(MemberId(1)), credential("service", pays(1)))]);
    net.does(operator(1), revocation);
    assert_eq!(net.ledger.committed().credentials(), []);
}

#[test]
fn a_member_lists_a_bounded_number_of_credentials_and_loses_them_when_it_is_removed() {
    let mut net = Net::newest();
    net.enact(admission(4));
    net.does(operator(4), SetEndpoints { endpoints: vec![endpoint("https://a.example", 7_000)] });
    let list = |name| SetCredential { credential: credential(name, AccessRole::Member) };
    (0..limits::MAX_CREDENTIALS).for_each(|name| net.does(operator(4), list(name)));
    net.refuses(operator(4), list(limits::MAX_CREDENTIALS), TooMany);
    net.does(operator(4), list(0));
    assert_eq!(net.ledger.committed().credentials().len(), limits::MAX_CREDENTIALS);
    net.enact(Motion::Remove { member: MemberId(4) });
    assert_eq!(net.ledger.committed().credentials(), []);
}

#[test]
fn genesis_lists_the_overseer_and_the_founders_by_the_same_rules() {
    let own = credential("bank", AccessRole::Member);
    let listing = GenesisListing {
        member: MemberId(2),
        bic: Some(BIC.into()),
        credentials: vec![own],
        ..Default::default()
    };
    let directory =
        GenesisDirectory { overseer: Some(overseer()), members: vec![listing], ..Default::default() };
    let sound = Genesis { version: VERSION, directory, ..genesis(&[10; 4]) };
    let mut net = Net::founded(&sound);
    assert_eq!(net.checkpoint().unwrap().next_version, VERSION);
    assert_eq!((page(&mut net, 0).0.overseer, proved(&mut net, 2).bic), (Some(overseer()), Some(BIC.into())));
    let overseers = (None, credential("overseer", AccessRole::Overseer));
    assert_eq!(net.ledger.committed().credentials(), [overseers, (Some(MemberId(2)), own)]);

    let slips: [fn(&mut Genesis); 6] = [
        |genesis| genesis.version = 1,
        |genesis| genesis.version = VERSION + 1,
        |genesis| genesis.directory.members[0].member = MemberId(4),
        |genesis| genesis.directory.members.extend_from_within(..),
        |genesis| genesis.directory.members[0].credentials[0].role = AccessRole::Pay { client: ClientId(1) },
        |genesis| genesis.directory.overseer.as_mut().unwrap().encryption_key = EncryptionKey::ZERO,
    ];
    for slip in slips {
        let mut genesis = sound.clone();
        slip(&mut genesis);
        assert!(genesis.validate().is_err(), "{:?}", genesis.directory);
    }
}
