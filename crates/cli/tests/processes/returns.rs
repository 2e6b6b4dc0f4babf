//! A return names one payment, and the command makes it once.

use std::fs;
use std::time::Duration;

use serde_json::{Value, json};
use tempfile::TempDir;

use crate::cluster::Cluster;
use crate::command::{self, Child, epochal};
use crate::localnet;

#[test]
fn each_line_has_the_id_that_returns_it_and_a_batch_is_never_guessed_at() {
    let folder = TempDir::new().unwrap();
    let ((_localnet, ..), here) = (localnet::start(folder.path()), folder.path());
    let rows = format!("from,to,amount,reference\n0,2,1.00,\n0,999999,2.00,\n0,3,3.00,{:032}\n", 17);
    fs::write(here.join("batch.csv"), rows).unwrap();
    command::fails(here, "transfer --batch batch.csv", 5, "position 2");

    assert!(command::succeeds(here, "statement 3").contains(" P2-2 "));
    let csv = command::succeeds(here, "statement 3 --csv");
    assert!(csv.contains(",00000000-0000-0000-0000-000000000017,,3.00,3.00,10003.00,EUR,P2-2\n"), "{csv}");
    for line in ["statement 3 --json", "feed --json"] {
        assert!(command::succeeds(here, line).contains(r#""id":"P2-2""#), "{line}");
    }
    let feed = command::succeeds(here, "feed");
    assert!(feed.lines().any(|line| line.contains(" P2-2 ") && line.contains(" -3.00 EUR ")), "{feed}");

    command::fails(here, "return 2", 1, "has 3 payments");
    command::fails(here, "return P2-1", 1, "P2-1 is not a payment that was made");
    command::succeeds(here, "return P2-2 --amount 1.00");
    command::fails(here, "return P2-2 --amount 1.00", 1, "give --already-returned 1.00EUR");
    command::fails(here, "return P2-2 --amount 2.01 --already-returned 1.00", 1, "2.00 EUR would be left");
    command::succeeds(here, "return P2-2 --already-returned 1.00EUR");
    for again in
        ["P2-2", "2 --index 2", "P2-2 --sign-to r.json", "P2-2 --sequence 99", "P2-2 --idempotency-key k"]
    {
        command::fails(here, &format!("return {again}"), 1, "P2-2 was already returned, by P4-0, P5-0");
    }
    let balance = |account| command::json(here, &format!("balance {account}"))["balance"].take();
    assert_eq!([balance(2), balance(3)], [1_000_100, 1_000_000]);

    // The key `k` took an entry, to ask whether one of those returns was its own.
    let keyed = || command::json(here, "return P2-0 --idempotency-key refund")["position"].take();
    assert_eq!([keyed(), keyed(), balance(2)], [8, 8, 1_000_000]);
}

/// A folder with a profile and a key, and nothing that an earlier command has left.
fn fresh_host(cluster: &Cluster) -> TempDir {
    let host = TempDir::new().unwrap();
    for name in ["epochal.toml", "client-0.key"] {
        fs::copy(cluster.path().join(name), host.path().join(name)).unwrap();
    }
    host
}

fn pay(cluster: &Cluster) -> Value {
    cluster.json("transfer --from 0 --to 1 --amount 10.00")["position"].take()
}

/// No node of this network keeps statements.
#[test]
fn hosts_that_race_or_are_killed_return_a_payment_once() {
    let cluster = Cluster::running(&[1000], "");
    for round in 0..12 {
        let line = format!("return {}", pay(&cluster));
        let hosts = [(); 4].map(|()| fresh_host(&cluster));
        let start = |nth: usize| {
            let key = if nth.is_multiple_of(2) { "" } else { "--idempotency-key refund" };
            Child(epochal(hosts[nth].path(), &format!("{line} {key}")).spawn().unwrap())
        };
        let [killed, killed_with_key, mut rival, mut rival_with_key] = [0, 1, 2, 3].map(start);
        std::thread::sleep(Duration::from_millis(5 * round));
        drop((killed, killed_with_key));
        let mut reruns = [0, 1].map(start);
        for child in reruns.iter_mut().chain([&mut rival, &mut rival_with_key]) {
            assert!(matches!(child.0.wait().unwrap().code(), Some(0 | 1)));
        }
        cluster.fails(&format!("{line} --json"), 1, r#""reason":"already_returned""#);
        assert_eq!(cluster.json("balance 1")["balance"], 1_000_000, "in round {round}");
    }
}

#[test]
fn a_return_that_was_signed_for_later_cannot_follow_another() {
    let cluster = Cluster::running(&[1000], "");
    let line = format!("return {}", pay(&cluster));
    cluster.succeeds(&format!("{line} --sign-to later.json"));
    cluster.fails(&format!("{line} --timeout 3s"), 4, "submit that or void the sequence");
    command::succeeds(fresh_host(&cluster).path(), &line);
    cluster.fails("submit later.json", 1, "the sequence went to another request");
    assert_eq!(cluster.json("balance 1")["balance"], json!(1_000_000));
}

#[test]
fn a_return_under_a_chosen_sequence_needs_the_payment_proved_first() {
    let cluster = Cluster::running(&[1000], "");
    let line = format!("return {}", pay(&cluster));
    cluster.fails(&format!("{line} --sequence 1"), 3, "--prove-only");
    cluster.succeeds(&format!("{line} --sign-to later.json"));
    cluster.succeeds(&format!("{line} --prove-only"));
    cluster.succeeds("submit later.json");
    assert_eq!(cluster.json("balance 1")["balance"], 1_000_000);
    cluster.succeeds("audit genesis.json");
}

#[test]
fn a_return_by_another_client_is_refused_in_words_that_fit_a_return() {
    let folder = TempDir::new().unwrap();
    let ((_localnet, ..), here) = (localnet::start(folder.path()), folder.path());
    let key = command::succeeds(here, "keygen other.key");
    let register = format!("member register-client {key} --as 1 --key localnet/operator-1.key");
    let other = command::json(here, &register)["outcome"]["created"].take();
    let paid = command::json(here, "transfer --from 0 --to 1 --amount 1.00")["position"].take();
    let (status, out, why) = command::run(here, &format!("return {paid} --as {other} --key other.key"));
    assert!(status != 0 && format!("{out}{why}").contains("or return a payment"), "{out}{why}");
}
