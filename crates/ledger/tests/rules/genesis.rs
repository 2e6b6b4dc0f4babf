use std::sync::Arc;

use epochal_ledger::*;
use epochal_protocol::*;

use crate::fixture::*;

#[test]
fn every_field_is_checked() {
    type Spoil = fn(&mut Genesis);
    let cases: [(Spoil, &str); 14] = [
        (|g| g.name.clear(), "name"),
        (|g| g.rules.unbonding_seconds = g.rules.trusting_seconds, "unbonding_seconds"),
        (|g| g.rules.min_stake = Stake(11), "min_stake"),
        (|g| g.founders[1].ceiling = Some(Stake(9)), "above its ceiling"),
        (|g| g.governor_threshold = 4, "governor_threshold"),
        (|g| g.governors[1] = g.governors[0], "governors share"),
        (|g| g.founders.clear(), "founders"),
        (|g| g.founders[1].node_key = g.founders[0].node_key, "node key"),
        (|g| g.founders[1].voting_key = g.founders[0].voting_key, "voting key"),
        (|g| g.founders[1].possession = g.founders[0].possession, "has not proved"),
        (|g| g.founders[1].address = "nowhere".into(), "host:port"),
        (|g| g.clients[0].member = MemberId(2), "unknown member"),
        (|g| g.accounts[0].owners = 3, "unknown client"),
        (|g| g.accounts[0].count = u64::MAX, "too many"),
    ];
    for (spoil, complaint) in cases {
        let mut genesis = genesis(&[10; 2]);
        spoil(&mut genesis);
        let error = genesis.in_memory().err().unwrap().to_string();
        assert!(error.contains(complaint), "{error}");
    }
}

#[test]
fn imported_accounts_follow_the_runs_and_name_the_network() {
    let genesis = genesis(&[10; 2]);
    let account = |balance, owner| Account::new(balance, ClientId(owner), currency("CHF"));
    let pages = Arc::new(MemoryPages::new());
    let build = |owner| {
        genesis.build::<BadGenesis>(
            (0..300).map(|balance| Ok(epochal_ledger::Imported::Account(account(balance, owner)))),
            |index, page, _| {
                pages.insert(index, page);
                Ok(())
            },
        )
    };
    assert!(build(2).is_err());
    let checkpoint = build(1).unwrap();
    assert_ne!(checkpoint.network, genesis.in_memory().unwrap().0.network);
    let everywhere = "392a3edcf1b8ce63f088aab0d0f2438982b48f211a927c9eaa0b2ff835c9b0f5";
    assert_eq!(checkpoint.ledger_head.state_root.to_string(), everywhere, "the root differs on this machine");

    let tip = Tip { ledger_head: checkpoint.ledger_head, frontier: Default::default() };
    assert!(Ledger::open(pages.clone(), pages.hashes().into_iter().skip(1), tip.clone(), 1 << 20).is_err());
    let mut ledger = Ledger::open(pages.clone(), pages.hashes(), tip, 1 << 20).unwrap();
    assert_eq!(ledger.accounts(), FULL + 301);
    assert_eq!(ledger.account(AccountId(FULL + 300)).unwrap(), Some(account(299, 1)));
    assert_eq!(ledger.committed().checkpoint(checkpoint.network, Hash::ZERO), Some(checkpoint));
}
