//! A load that keeps the index behind the ledger delays a feed, and does not stop it.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use epochal_node::Statements;

use crate::solo::Solo;

fn with_its_index_held_back() -> Solo {
    let mut solo = Solo::founded(|config| {
        config.statements = Some(Statements { genesis: "genesis.json".into(), accounts_csv: None });
    });
    std::fs::write(solo.home.path().join("genesis.json"), serde_json::to_vec(&solo.genesis).unwrap())
        .unwrap();
    solo.log_end.store(0, Relaxed);
    solo.start();
    solo
}

#[test]
fn a_list_that_has_not_changed_is_served_however_far_behind_the_index_is() {
    let solo = with_its_index_held_back();
    assert_eq!(solo.submit(solo.transfer(0, 1).bytes()).0, 200);
    let ask = |method| solo.post(method, r#"{"client": 0, "min_position": "1"}"#);
    // The index may still be reading genesis.
    let again = |_| {
        std::thread::sleep(Duration::from_millis(100));
        ask("get_accounts")
    };
    let (_, answer) = (0..100).map(again).find(|(status, _)| *status == 200).unwrap();
    assert_eq!(answer["accounts"].as_array().unwrap().len(), 2);
    assert_eq!(ask("get_feed").1["problem"]["code"], "NOT_YET");
}

#[test]
fn a_feed_is_served_though_the_index_never_reaches_the_ledger() {
    let solo = with_its_index_held_back();
    let served = (0..100).find_map(|saved| {
        std::thread::sleep(Duration::from_millis(100));
        assert_eq!(solo.submit(solo.transfer(saved, 1).bytes()).0, 200);
        solo.log_end.store(saved, Relaxed);
        let (status, answer) = solo.post("get_feed", r#"{"client": 0, "from": "1", "min_position": "3"}"#);
        (status == 200).then(|| answer["position"].as_str().unwrap().parse::<u64>().unwrap())
    });
    assert!(served.is_some_and(|position| position >= 3), "{served:?}");
}

#[test]
fn a_statement_lacks_nothing_from_before_it_was_first_asked_for_though_the_index_never_reaches_the_ledger() {
    let solo = with_its_index_held_back();
    (0..10).for_each(|sequence| assert_eq!(solo.submit(solo.transfer(sequence, 1).bytes()).0, 200));
    let served = (0..100).find_map(|indexed| {
        solo.log_end.store(indexed, Relaxed);
        let (status, answer) = solo.post("get_statement", r#"{"account": 1, "from": "1"}"#);
        assert_eq!(solo.submit(solo.transfer(10 + indexed, 1).bytes()).0, 200);
        (status == 200).then(|| answer["lines"].as_array().map_or(0, Vec::len))
    });
    assert!(served.is_some_and(|lines| lines >= 10), "{served:?}");
}
