//! An index that is not this log's is never served, and one that has failed says so and comes back.

use std::fs;
use std::time::Duration;

use epochal_node::Statements;
use serde_json::{Value, json};

use crate::solo::Solo;

fn keeping_statements() -> Solo {
    let solo = Solo::founded(|config| {
        config.statements = Some(Statements { genesis: "genesis.json".into(), accounts_csv: None });
    });
    fs::write(solo.home.path().join("genesis.json"), serde_json::to_vec(&solo.genesis).unwrap()).unwrap();
    solo
}

fn pay(solo: &Solo, sequences: std::ops::Range<u64>, amount: u64) {
    sequences.for_each(|sequence| assert_eq!(solo.submit(solo.transfer(sequence, amount).bytes()).0, 200));
}

/// The first answer within so many tries.
fn statement(solo: &Solo, query: &Value, tries: usize) -> Option<Value> {
    (0..tries).find_map(|_| {
        std::thread::sleep(Duration::from_millis(100));
        let (status, answer) = solo.post("get_statement", &query.to_string());
        (status == 200).then_some(answer)
    })
}

fn lines_through(solo: &Solo, position: u64) -> Vec<Value> {
    let query = json!({"account": 1, "from": "1", "min_position": position.to_string()});
    statement(solo, &query, 600).expect("the index catches up")["lines"].as_array().unwrap().clone()
}

/// So it is when `data/` is replaced after a disaster that gave up the end of the log, and `statements/` stays.
#[test]
fn an_index_of_a_longer_log_is_not_served_and_is_built_again() {
    let [mut given_up, mut solo] = [(); 2].map(|()| keeping_statements());
    given_up.start();
    pay(&given_up, 0..5, 7);
    lines_through(&given_up, 5);
    given_up.halt();
    fs::rename(given_up.home.path().join("statements"), solo.home.path().join("statements")).unwrap();

    solo.start();
    pay(&solo, 0..1, 1);
    let early = statement(&solo, &json!({"account": 1, "from": "1", "limit": 1}), 5);
    assert_eq!(early.map(|answer| (answer["position"].clone(), answer["lines"].clone())), None);
    pay(&solo, 1..6, 1);
    let lines = lines_through(&solo, 6);
    assert!(lines.len() == 6 && lines.iter().all(|line| line["credit"] == "1"), "{lines:?}");
}

#[test]
fn rows_that_disagree_with_the_log_give_no_statement_and_are_built_again() {
    let mut solo = keeping_statements();
    solo.start();
    pay(&solo, 0..1, 1);
    let lines = lines_through(&solo, 1);
    solo.halt();
    {
        let database = fjall::Database::builder(solo.home.path().join("statements")).open().unwrap();
        let rows = database.keyspace("by_account", fjall::KeyspaceCreateOptions::default).unwrap();
        let (key, row) = rows.prefix(1u64.to_be_bytes()).next().unwrap().into_inner().unwrap();
        let mut row = row.to_vec();
        *row.last_mut().unwrap() ^= 1;
        rows.insert(key, row).unwrap();
    }
    solo.start();
    assert_eq!(lines_through(&solo, 1), lines);
    let is_deleted = (0..100).any(|_| {
        std::thread::sleep(Duration::from_millis(100));
        !solo.home.path().join("statements/set-aside-first").exists()
    });
    assert!(is_deleted, "with no waiver the old store only takes room");
}

/// A lock that is held stands for any want of space, descriptors or rights.
#[test]
fn an_index_that_fails_for_a_while_says_so_and_comes_back() {
    let mut solo = keeping_statements();
    solo.start();
    pay(&solo, 0..1, 1);
    let lines = lines_through(&solo, 1);
    solo.halt();
    let lock = fs::File::open(solo.home.path().join("statements/lock")).unwrap();
    lock.lock().unwrap();

    solo.start();
    let is_troubled = || solo.admin("/status").1.contains("statements_trouble");
    let has_said = (0..300).any(|_| {
        std::thread::sleep(Duration::from_millis(100));
        is_troubled()
    });
    let (status, answer) = solo.post("get_statement", &json!({"account": 1}).to_string());
    assert_eq!(answer["problem"]["code"], "NOT_YET", "{status}: {answer}");
    drop(lock);
    assert_eq!(lines_through(&solo, 1), lines);
    assert!(has_said && !is_troubled());
}
