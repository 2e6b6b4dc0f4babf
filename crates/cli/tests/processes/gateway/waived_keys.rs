//! No key pays again after the governors have waived entries of the gateway's own.

use std::cell::OnceCell;
use std::time::Duration;
use std::{fs, thread};

use epochal_protocol::KeyBook;
use rustix::process::Signal;
use serde_json::json;

use super::batches::{keyed, pay_all};
use super::harness::{Gateway, payment, with};
use super::lone_endpoint::{gateway_at, gateway_of, gateway_with};
use crate::cluster::Cluster;
use crate::command::{eventually, until};
use crate::waived_statements::after_losing_work;

#[test]
fn a_key_whose_entry_and_store_are_lost_gets_409_and_new_keys_pay_with_no_setting() {
    let pay = |gateway: &Gateway, key: &str, status| {
        gateway.api().post(status, "/v1/payments?wait=60", key, &payment("0", "1", "5.00"))
    };
    let work = |cluster: &Cluster, nth: usize| {
        pay(&gateway_at(cluster, 0), &nth.to_string(), 200);
        fs::remove_dir_all(cluster.path().join("store")).unwrap();
    };
    let cluster = after_losing_work(work, 0..1, Some("index-2"));
    let balance = || cluster.json("balance 1")["balance"].as_u64().unwrap();

    let (gateway, before) = (gateway_at(&cluster, 0), balance());
    gateway.api().get(409, "/v1/orders/0");
    for (key, status) in [("0", 409), ("1", 200), ("2", 200)] {
        pay(&gateway, key, status);
    }
    assert_eq!(balance(), before, "a key was paid again");
    gateway.api().get(404, "/v1/orders/new");
    pay(&gateway, "new", 200);
    assert_eq!(balance(), before + 500);
}

#[test]
fn an_order_that_a_backup_has_as_pending_gets_409_once_its_entry_is_waived() {
    let pay = |gateway: &Gateway, key: &str, wait: u32| {
        gateway
            .api()
            .try_post(&format!("/v1/payments?wait={wait}"), key, &payment("0", "1", "5.00"))
            .unwrap()
            .0
    };
    let work = |cluster: &Cluster, nth: usize| {
        if nth != 1 {
            cluster.succeeds("transfer --from 0 --to 1 --amount 5");
            return;
        }
        let mut gateway = gateway_at(cluster, 0);
        assert_eq!(pay(&gateway, "first", 60), 200);
        cluster.signal(0, Signal::STOP);
        assert_eq!(pay(&gateway, "key", 0), 202);
        gateway.kill();
        cluster.signal(0, Signal::CONT);
        cluster.copy_folder("store", "backup");
        gateway.start();
        assert_eq!(pay(&gateway, "key", 60), 200);
    };
    let cluster = after_losing_work(work, 1..2, Some("index-2"));
    fs::remove_dir_all(cluster.path().join("store")).unwrap();
    cluster.copy_folder("backup", "store");

    let (before, gateway) = (cluster.json("balance 1")["balance"].take(), gateway_at(&cluster, 0));
    assert_eq!(
        eventually("an answer", || Some(pay(&gateway, "key", 1)).filter(|it| ![202, 503].contains(it))),
        409
    );
    until("no order is overdue", || gateway.metric("overdue_orders") == 0);
    assert_eq!(cluster.json("balance 1")["balance"], before);
}

#[test]
fn requests_that_are_named_as_lost_are_read_if_the_log_has_them() {
    let mut cluster = Cluster::found(&[1000], "");
    cluster.start(0);
    for _ in 0..2 {
        let gateway = gateway_with(&cluster, 0, "lost_sequences = [[0, 9000000]]");
        gateway.api().post(200, "/v1/payments?wait=60", "rent", &payment("0", "1", "5.00"));
        drop(gateway);
        fs::remove_dir_all(cluster.path().join("store")).unwrap();
    }
    assert_eq!(cluster.json("balance 1")["balance"], 1_000_500, "the key paid again");
}

#[test]
fn a_run_that_is_named_as_lost_keeps_the_keys_after_its_first_missing_request() {
    let pay = |gateway: &Gateway, nth: usize| {
        gateway
            .api()
            .try_post("/v1/payments?wait=60", &nth.to_string(), &payment("0", "1", "5.00"))
            .unwrap()
            .0
    };
    let work = |cluster: &Cluster, nth| {
        assert_eq!(pay(&gateway_at(cluster, 0), nth), 200);
        fs::remove_dir_all(cluster.path().join("store")).unwrap();
    };
    let cluster = after_losing_work(work, 0..1, Some("index-2"));
    let balance = || cluster.json("balance 1")["balance"].clone();
    let (gateway, before) = (gateway_with(&cluster, 0, "lost_sequences = [[0, 9000000]]"), balance());
    eventually("it takes orders", || (pay(&gateway, 2) == 200).then_some(()));
    assert_eq!(balance(), before, "a key that the log still has was paid again");
}

fn pay_new(gateway: &Gateway, key: &str) {
    gateway.api().post(200, "/v1/payments?wait=60", key, &payment("0", "1", "5.00"));
}

/// A gateway that was frozen, once it had been idle for so long, while a fence voided its sequences. That entry has been waived.
fn frozen_during_a_lost_fence(idle: Duration) -> (Cluster, Gateway) {
    let standby = OnceCell::new();
    let work = |cluster: &Cluster, nth: usize| match nth {
        0 => {
            cluster.use_nodes([0]);
            let standby = standby.get_or_init(|| gateway_of(cluster, 0, "store = 'standby'"));
            pay_new(standby, "first");
            thread::sleep(idle);
            standby.signal(Signal::STOP);
        }
        // Its start commits a fence.
        1 => pay_new(&gateway_at(cluster, 0), "second"),
        _ => _ = cluster.succeeds("transfer --from 0 --to 1 --amount 5"),
    };
    (after_losing_work(work, 1..2, Some("index-2")), standby.into_inner().unwrap())
}

#[test]
fn a_standby_whose_sequences_a_lost_fence_has_voided_does_not_call_a_new_order_off() {
    // It stops watching the window once it has been idle for ten seconds.
    let (_cluster, standby) = frozen_during_a_lost_fence(Duration::from_secs(11));
    standby.signal(Signal::CONT);
    thread::scope(|scope| {
        scope.spawn(|| pay_new(&standby, "new"));
        // This one goes into the journal at once, with whatever sequence it has.
        _ = standby.api().try_post("/v1/payments?wait=0", "hasty", &payment("0", "1", "5.00"));
        pay_new(&standby, "hasty");
    });
}

#[test]
#[epochal_known_bug::known_bug("G903", fails_with = "called_off")]
fn such_a_standby_does_not_call_off_an_order_that_it_took_in_a_halt() {
    let (cluster, standby) = frozen_during_a_lost_fence(Duration::ZERO);
    cluster.signal(0, Signal::STOP);
    standby.signal(Signal::CONT);
    standby.api().post(202, "/v1/payments?wait=0", "hasty", &payment("0", "1", "5.00"));
    cluster.signal(0, Signal::CONT);
    pay_new(&standby, "hasty");
}

#[test]
fn a_gateway_that_has_lost_its_key_file_stops_at_a_waived_key_and_gives_up_only_that() {
    let start = |cluster: &Cluster, folder: &str| gateway_with(cluster, 0, &format!("key_file = '{folder}'"));
    let pay = |gateway: &Gateway, key: &str| {
        gateway.api().try_post("/v1/payments?wait=60", key, &payment("0", "1", "5.00")).unwrap().0
    };
    let settle = |gateway: &Gateway, key: &str| {
        eventually("an answer", || Some(pay(gateway, key)).filter(|it| ![202, 503].contains(it)))
    };
    let work = |cluster: &Cluster, nth: usize| {
        let gateway = start(cluster, "keys");
        assert_eq!(settle(&gateway, &nth.to_string()), 200);
        // Late payments push those three keys out of the ring.
        let (late, mut keys) =
            (with(payment("0", "1", "1"), json!({ "deadline": "2020-01-01T00:00:00Z" })), 3..);
        while nth == 2 && gateway.metric("keys") < KeyBook::RING + 10 {
            let batch = Vec::from_iter(keys.by_ref().take(10_000).map(|key: u32| keyed(key, late.clone())));
            pay_all(&gateway.api(), "wait=60", &batch);
        }
    };
    let cluster = after_losing_work(work, 1..2, Some("index-2"));
    let balance = || cluster.json("balance 1")["balance"].as_u64().unwrap();
    let before = balance();
    fs::remove_dir_all(cluster.path().join("store")).unwrap();

    let mut without = start(&cluster, "empty");
    assert_eq!(["1", "new"].map(|key| pay(&without, key)), [503; 2]);
    let asked = without.give_up_keys();
    assert!(asked.contains("lacks 1 keys") && asked.contains("waived"), "{asked}");
    assert_eq!(["0", "2", "3", "new"].map(|key| settle(&without, key)), [200, 200, 422, 200]);
    without.api().get(409, "/v1/orders/1");
    drop(without);
    let with_its_file = start(&cluster, "keys");
    assert_eq!(["0", "1", "2", "new"].map(|key| settle(&with_its_file, key)), [200, 409, 200, 200]);
    assert_eq!(balance(), before + 500);
}
