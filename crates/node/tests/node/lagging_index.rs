//! A load that keeps the index behind the ledger delays a feed, and does not stop it.

use std::sync::atomic::Ordering::Relaxed;

use epochal_node::Statements;

use crate::solo::Solo;

#[test]
fn a_feed_is_served_though_the_index_never_reaches_the_ledger() {
    let mut solo = Solo::founded(|config| {
        config.statements = Some(Statements { genesis: "genesis.json".into(), accounts_csv: None });
    });
    std::fs::write(solo.home.path().join("genesis.json"), serde_json::to_vec(&solo.genesis).unwrap())
        .unwrap();
    solo.log_end.store(0, Relaxed);
    solo.start();
    let served = (0..40).find_map(|saved| {
        assert_eq!(solo.submit(solo.transfer(saved, 1).bytes()).0, 200);
        solo.log_end.store(saved, Relaxed);
        let (status, answer) = solo.post("get_feed", r#"{"client": 0, "from": "1", "min_position": "3"}"#);
        (status == 200).then(|| answer["position"].as_str().unwrap().parse::<u64>().unwrap())
    });
    assert!(served.is_some_and(|position| position >= 3), "{served:?}");
}
