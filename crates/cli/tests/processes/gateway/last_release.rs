//! All that the programs of release 0.4.0 stored opens whole, and gives the same answers, before and after the move to protocol version 5.
//!
//! `fixtures/last_release.py` made it: a node's home with its index, two gateways' stores, a key file, an outbox and a trust file.

use std::fs;

use serde::Deserialize;
use serde_json::Value;

use super::importing::{Call, assert_paid_once, start_from};
use super::lone_endpoint::gateway_of;
use crate::cluster::Cluster;
use crate::command::until;

/// What the old programs answered.
#[derive(Deserialize)]
struct Told {
    commands: Vec<Command>,
    gateways: [OfGateway; 2],
}

#[derive(Deserialize)]
struct Command {
    line: String,
    printed: Vec<Value>,
}

#[derive(Deserialize)]
struct OfGateway {
    calls: Vec<Call>,
    events: Value,
}

/// Whether a value has all of an old one. A later release may add fields to an object.
fn keeps(new: &Value, old: &Value) -> bool {
    match (new, old) {
        (Value::Object(_), Value::Object(old)) => old.iter().all(|(name, old)| keeps(&new[name], old)),
        (Value::Array(new), Value::Array(old)) => {
            new.len() == old.len() && new.iter().zip(old).all(|(new, old)| keeps(new, old))
        }
        _ => new == old,
    }
}

fn assert_same_answers(cluster: &Cluster, stores: &[String; 2], told: &Told) {
    for Command { line, printed } in &told.commands {
        let now = cluster.succeeds(&format!("--json {line}"));
        assert_eq!(now.lines().count(), printed.len(), "{line}");
        for (now, mut old) in now.lines().zip(printed.iter().cloned()) {
            // A receipt may have a later proof, and a read is of a later position.
            let is_of_an_entry = old.get("receipt").or(old.get("id")).is_some();
            let moving = if is_of_an_entry { &["receipt"][..] } else { &["epoch", "position", "mark"] };
            old.as_object_mut().unwrap().retain(|name, _| !moving.contains(&name.as_str()));
            assert!(keeps(&serde_json::from_str(now).unwrap(), &old), "`{line}` gave {old}, and now {now}");
        }
    }
    for (client, (store, told)) in stores.iter().zip(&told.gateways).enumerate() {
        let gateway = &gateway_of(cluster, client, &format!("{store}\ndecryption_keys = ['details.key']"));
        until("the gateway is healthy", || gateway.is_healthy());
        assert_paid_once(cluster, gateway, client, &told.calls);
        // The order that was pending has two events more.
        let old = told.events["events"].as_array().unwrap();
        until("the gateway has every event", || gateway.api().events().len() == old.len() + 2);
        let events = gateway.api().events();
        assert!(events.iter().zip(old).all(|(new, old)| keeps(new, old)), "{events:?}");
        let found = gateway.api().get(200, &format!("/v1/search?reference={}", "1".repeat(32)));
        assert_eq!(found["events"].as_array().unwrap().len(), 2, "{found}");
    }
    cluster.succeeds("audit genesis.json");
}

#[test]
fn what_release_0_4_0_stored_gives_the_same_answers_before_and_after_the_move() {
    let (cluster, postgres) = start_from("release-0.4.0");
    let told: Told = serde_json::from_slice(&fs::read(cluster.path().join("told.json")).unwrap()).unwrap();
    let stores = ["store = 'store'".into(), format!("{}\nkey_file = 'keys'", postgres.setting())];
    assert_eq!(cluster.status(0).version, 4);
    assert_same_answers(&cluster, &stores, &told);

    // The identity begins with the store's format, and release 0.4.0 opens none above 3.
    let identity =
        postgres.psql("SELECT 'format ' || get_byte(value, 0) FROM epochal_gateway WHERE key = 'i'").output();
    assert!(String::from_utf8(identity.unwrap().stdout).unwrap().contains("format 4"));

    cluster.resolve("allow-version 5");
    cluster.resolve("close 2");
    until("the network has moved", || cluster.status(0).version == 5);
    cluster.resolve("set-time-limit 20s");
    assert_same_answers(&cluster, &stores, &told);
}
