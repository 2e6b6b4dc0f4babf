//! A gateway and its callers move to a new network with the same clients and accounts, as they do after an export.

use std::cell::OnceCell;
use std::fs;
use std::path::Path;

use epochal_iso20022::samples::{pacs002, pacs008, pacs009, transfer, uetr};
use tempfile::TempDir;

use super::cursors::read_on;
use super::events::{receive, receiver};
use super::harness::{Banks, Gateway, column, payment, text};
use super::iso20022::{A, B, MESSAGES, STRANGER, about, all, hold_as_stranger, inbox, one, send, two_banks};
use super::lone_endpoint::{gateway_at, gateway_with};
use super::postgres::Postgres;
use crate::command::{json, until};
use crate::new_network::refounded;
use crate::shell;

const PAY: &str = "/v1/payments?wait=60";

/// A bank's gateway in the new network, which is told that it had no store in the old one.
fn newcomer(old: &Banks, new: &Banks, bank: usize) -> Gateway {
    new.gateway_with(bank, &format!("store = 'store-{bank}'\n{}", no_store_in(old.path())))
}

fn no_store_in(network: &Path) -> String {
    format!("no_store_in = '{:.8}'", text(&json(network, "trust show")["network"]))
}

#[test]
fn no_key_of_a_former_store_pays_again() {
    let (old, [mut gateway, _], [a, _]) = two_banks();
    let (body, offer, accept) =
        (payment("2", "3", "1.00"), pacs009(&uetr(2), "1.00", B, A), pacs002(&[uetr(2)], None));
    assert_eq!([send(&old.gateway(1).api(), &offer), send(&a, &accept)], ["ACSP", "ACSC"]);
    a.post(200, PAY, "forgotten", &body);
    gateway.kill();
    fs::remove_dir_all(old.path().join("store-0")).unwrap();
    gateway.start();
    a.post(200, PAY, "stored", &body);
    let keys = ["iso20022/accept/900", "iso20022/withhold/900"];
    for key in keys {
        a.post(200, PAY, key, &body);
    }
    assert_eq!(send(&a, &one(1, "5.00")), "ACSP");
    gateway.kill();

    let new = old.successor();
    let gateway =
        new.gateway_with(0, &format!("store = 'store'\nformer_stores = [{:?}]", old.path().join("store-0")));
    let a = gateway.api();
    for key in keys {
        a.post(409, PAY, key, &body);
    }
    for key in ["forgotten", "stored"] {
        a.get(409, &format!("/v1/orders/{key}"));
        a.post(409, PAY, key, &body);
    }
    assert_eq!((&*send(&a, &one(1, "5.00")), new.balance(3)), ("PDNG NARR", 1_000_000));
    assert_eq!(send(&a, &accept), "PDNG NOOR");
    a.post(200, PAY, "new", &body);
    assert_eq!([send(&newcomer(&old, &new, 1).api(), &offer), send(&a, &accept)], ["ACSP", "ACSC"]);
}

#[test]
fn no_delivery_has_the_id_of_an_earlier_networks() {
    let old = Banks::start();
    let (new, postgres) = (old.successor(), Postgres::new());
    old.gateway(0).kill();
    let (listener, settings) = receiver(&new, &postgres);
    let mut gateway =
        new.gateway_with(0, &format!("former_stores = [{:?}]\n{settings}", old.path().join("store-0")));
    let a = gateway.api();
    assert_eq!(send(&newcomer(&old, &new, 1).api(), &pacs009(&uetr(2), "1.00", B, A)), "ACSP");
    let offer = inbox(&a).remove(0);
    assert_eq!(send(&a, &about(&offer, &pacs002(&[uetr(2)], None))), "ACSC");
    a.post(200, PAY, "card", &payment("2", "5", "1.00"));
    let (hook, id, messages) = (receive(&new, &listener, 200).0, text(&offer["id"]), inbox(&a));
    for id in [id, hook.split_once('_').unwrap().0] {
        assert!(id.parse::<epochal_protocol::PaymentId>().is_err(), "any network may have {id}");
    }
    assert_eq!(column(&messages, "payment"), [id; 2]);
    assert_eq!(all(text(&offer["document"]), "MsgId"), [id]);
    assert_eq!(all(text(&messages[1]["document"]), "OrgnlMsgId"), [id]);
    assert_ne!(a.get(200, &format!("/treasury/search?text={id}"))["rows"], serde_json::json!([]));
    a.get(200, &format!("/v1/accounts/0/receipts/{id}"));

    gateway.kill();
    gateway.start();
    assert_eq!(inbox(&a), messages);
    gateway.kill();
    let waiver = no_store_in(old.path());
    assert_eq!(inbox(&new.gateway_with(0, &format!("{waiver}\n{settings}")).api()), messages);
    assert_eq!(inbox(&newcomer(&old, &new, 0).api()), messages);
}

#[test]
fn no_id_comes_again_in_a_new_network_though_the_former_store_is_lost() {
    let first = Banks::start();
    let second = first.successor();
    let [old, new] = [&first, &second].map(|banks| {
        let gateways = [0, 1].map(|bank| newcomer(&first, banks, bank));
        let [a, b] = gateways.each_ref().map(Gateway::api);
        assert_eq!(send(&a, &one(1, "5.00")), "ACSP");
        let id = inbox(&b)[0]["id"].clone();
        // Both logs come to every position, so only the rest of an id can tell them apart.
        text(&id).replace(text(&b.events().last().unwrap()["id"]), "")
    });
    assert_ne!(old, new, "the id came again");
}

#[test]
fn a_false_hold_is_rejected_though_an_earlier_networks_had_its_number() {
    let withhold = |banks: &Banks, settings: &str| {
        let gateway = banks.gateway_with(1, &format!("store = 'store'\n{settings}"));
        hold_as_stranger(banks, &pacs008("M-1", &[transfer(&uetr(1), "9.00", STRANGER, B)]));
        assert_eq!(column(&inbox(&gateway.api()), "type"), ["withheld"]);
        until("the hold is rejected", || column(&gateway.api().events(), "kind").contains(&"reject"));
    };
    let old = Banks::start();
    withhold(&old, "");
    withhold(&Banks::start(), &format!("former_stores = [{:?}]", old.path().join("store")));
}

#[test]
fn a_gateway_is_unhealthy_while_a_former_store_is_out_of_reach() {
    let (new, mut postgres) = (Banks::start(), Postgres::new());
    Banks::start().gateway_with(0, &postgres.setting()).kill();
    let former = postgres.setting().replace("store = ", "");
    let gateway = new.gateway_with(0, &format!("store = 'store'\nformer_stores = [{former}]"));
    let health = || gateway.api().send("/health", &[], None).unwrap().0;
    until("it is healthy", || health() == 200);
    postgres.crash();
    until("it is unhealthy", || health() == 503);
    postgres.start();
    until("it is healthy again", || health() == 200);
}

#[test]
fn a_former_store_needs_no_right_to_write() {
    let (old, postgres, body) = (Banks::start(), Postgres::new(), payment("2", "3", "1.00"));
    // The second store reads the order from the log.
    for store in ["store = 'lost'", &postgres.setting()] {
        old.gateway_with(0, store).api().post(200, PAY, "old", &body);
    }
    shell::succeeds(postgres.psql("CREATE USER reader; GRANT SELECT ON epochal_gateway TO reader"));
    let former = postgres.setting().replace("store = ", "").replace("bank@", "reader@");
    let new = old.successor();
    let gateway = new.gateway_with(0, &format!("store = 'store'\nformer_stores = [{former}]"));
    gateway.api().post(409, PAY, "old", &body);
    gateway.api().post(200, PAY, "new", &body);
}

#[test]
fn neither_of_two_networks_takes_the_others_cursor() {
    let networks = [(); 2].map(|()| Banks::start());
    let gateways = networks.each_ref().map(|banks| banks.gateway(0));
    let cursors = gateways.each_ref().map(|gateway| read_on(&gateway.api(), "0").1);
    for (gateway, cursor) in gateways.iter().zip(cursors.iter().rev()) {
        for path in ["/v1/events?", &format!("{MESSAGES}?"), &format!("/v1/search?reference={}&", uetr(1))] {
            gateway.api().get(400, &format!("{path}after={cursor}"));
        }
    }
}

fn pay_rent(gateway: &Gateway) -> u16 {
    gateway.api().try_post(PAY, "rent", &payment("0", "1", "5.00")).unwrap().0
}

#[test]
fn after_an_export_a_gateway_does_not_start_without_its_former_store() {
    let kept = TempDir::new().unwrap();
    let new = refounded(|old| {
        assert_eq!(pay_rent(&gateway_at(old, 0)), 200);
        fs::rename(old.path().join("store"), kept.path().join("store")).unwrap();
    });
    let setting = format!("former_stores = [{:?}]", kept.path().join("store"));
    let mut gateway = gateway_with(&new, 0, &setting);
    assert_eq!(pay_rent(&gateway), 409);
    gateway.kill();

    let config = new.path().join(format!("{}.toml", gateway.host));
    let settings = fs::read_to_string(&config).unwrap();
    for instead in ["", "former_stores = []", "no_store_in = '00000000'"] {
        fs::write(&config, settings.replace(&setting, instead)).unwrap();
        new.fails(&gateway.line, 1, "descends from an export");
    }
    assert_eq!(new.json("balance 1")["balance"], 1_000_500);
}

#[test]
#[epochal_known_bug::known_bug("A501", fails_with = "the key paid again")]
fn a_key_does_not_pay_again_after_an_export_though_its_former_store_is_behind() {
    let kept = TempDir::new().unwrap();
    let new = refounded(|old| {
        gateway_at(old, 0).stop();
        fs::rename(old.path().join("store"), kept.path().join("store")).unwrap();
        assert_eq!(pay_rent(&gateway_at(old, 0)), 200);
    });
    pay_rent(&gateway_with(&new, 0, &format!("former_stores = [{:?}]", kept.path().join("store"))));
    assert_eq!(new.json("balance 1")["balance"], 1_000_500, "the key paid again");
}

#[test]
#[epochal_known_bug::known_bug("A501", fails_with = "the key paid again")]
fn a_key_does_not_pay_again_after_an_export_though_its_former_store_is_lost() {
    let waiver = OnceCell::new();
    let new = refounded(|old| {
        assert_eq!(pay_rent(&gateway_at(old, 0)), 200);
        waiver.set(no_store_in(old.path())).unwrap();
    });
    pay_rent(&gateway_with(&new, 0, waiver.get().unwrap()));
    assert_eq!(new.json("balance 1")["balance"], 1_000_500, "the key paid again");
}
