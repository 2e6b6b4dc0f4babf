use std::net::TcpListener;
use std::os::unix::fs::PermissionsExt;

use epochal_node::{Error, Home, Import, Statements, run};
use epochal_protocol::{NetworkId, VotingSecret};

use crate::solo::{Solo, voting_key};

#[test]
fn a_home_that_cannot_run_says_why() {
    let solo = Solo::new(|config| config.localnet = false);
    let why = |home: &Home| run(home, None).unwrap_err().to_string();
    assert!(why(&Home::at(solo.home.data())).contains("is not a node's home"));
    assert!(why(&solo.home).contains("give it a genesis or a checkpoint"));
    solo.home.found(&solo.genesis, None, voting_key()).unwrap();
    assert!(why(&solo.home).contains("the client API needs `api_tls`"));
    std::fs::write(solo.home.config_file(), "peer_listen = 7100").unwrap();
    assert!(why(&solo.home).contains("config.toml: TOML parse error at line 1"));
}

#[test]
fn a_port_in_use_is_named_by_its_setting() {
    let taken = TcpListener::bind("127.0.0.1:0").unwrap();
    let solo = Solo::founded(|config| config.api_listen = taken.local_addr().unwrap());
    assert!(matches!(run(&solo.home, None), Err(Error::PortInUse { setting: "api_listen", .. })));
}

#[test]
fn a_home_serves_one_node_at_a_time_and_keeps_its_receipts() {
    let mut solo = Solo::ready();
    assert!(matches!(run(&solo.home, None), Err(Error::HomeInUse(_))));
    let (_, first) = solo.submit(solo.transfer(0, 5).bytes());
    assert!(matches!(solo.halt(), Some(Error::Halted(reason)) if reason == "the test says so"));
    solo.start();
    let (status, again) = solo.post("get_receipt", r#"{"sender": "client:0", "sequence": 0}"#);
    assert_eq!((status, &again["position"]), (200, &first["position"]));
}

#[test]
fn founding_goes_on_after_a_bad_row_is_mended_but_is_never_repeated() {
    let mut solo = Solo::new(|_| {});
    let csv = solo.home.path().join("accounts.csv");
    let found = |rows: &str, key| {
        std::fs::write(&csv, format!("owner,currency,balance\n{rows}")).unwrap();
        solo.home.found(&solo.genesis, Some(Import::open(&csv, &solo.genesis)?), key)
    };
    assert!(matches!(found("", VotingSecret::from_seed(&[9; 64])), Err(Error::NotAFounder)));
    assert!(matches!(found("0,CHF,70\n0,CHF,-1\n", voting_key()), Err(Error::BadRow { line: 3, .. })));
    found("0,CHF,70\n0,CHF,1\n", voting_key()).unwrap();
    assert!(found("", voting_key()).unwrap_err().to_string().contains("has a network already"));
    solo.start();
    assert_eq!(solo.post("get_balance", r#"{"account": 2}"#).1["balance"], "70");
}

#[test]
fn trust_is_never_moved_to_another_network() {
    let solo = Solo::founded(|_| {});
    let mut foreign = solo.home.trusted().unwrap();
    foreign.checkpoint.network = NetworkId::ZERO;
    assert!(matches!(solo.home.trust(&foreign), Err(Error::OtherNetwork)));
}

/// A home that was made beforehand, as a volume is, keeps its own mode.
#[test]
fn the_config_and_the_statements_are_private_whatever_the_mode_of_the_home() {
    let mut solo = Solo::founded(|config| {
        config.statements = Some(Statements { genesis: "genesis.json".into(), accounts_csv: None })
    });
    std::fs::write(solo.home.path().join("genesis.json"), serde_json::to_vec(&solo.genesis).unwrap())
        .unwrap();
    solo.start();
    let others_rights = |name| Some(solo.home.path().join(name).metadata().ok()?.permissions().mode() & 0o77);
    assert_eq!(["config.toml", "statements", "data", "keys"].map(others_rights), [Some(0); 4]);
}
