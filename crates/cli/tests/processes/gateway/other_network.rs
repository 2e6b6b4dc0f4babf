//! A gateway and its callers move to a new network with the same clients and accounts, as they do after an export.

use epochal_iso20022::samples::{pacs002, pacs008, pacs009, transfer, uetr};

use super::cursors::read_on;
use super::events::{receive, receiver};
use super::harness::{Banks, column, payment, text};
use super::iso20022::{A, B, MESSAGES, STRANGER, about, all, hold_as_stranger, inbox, one, send, two_banks};
use super::lone_endpoint::gateway_at;
use super::postgres::Postgres;
use crate::cluster::Cluster;
use crate::command::until;
use crate::new_network::refounded;

const PAY: &str = "/v1/payments?wait=60";

#[test]
fn no_key_of_a_former_store_pays_again() {
    let (old, [mut gateway, _], [a, _]) = two_banks();
    let (body, offer, accept) =
        (payment("2", "3", "1.00"), pacs009(&uetr(2), "1.00", B, A), pacs002(&[uetr(2)], None));
    assert_eq!([send(&old.gateway(1).api(), &offer), send(&a, &accept)], ["ACSP", "ACSC"]);
    a.post(200, PAY, "forgotten", &body);
    gateway.kill();
    std::fs::remove_dir_all(old.path().join("store-0")).unwrap();
    gateway.start();
    a.post(200, PAY, "stored", &body);
    assert_eq!(send(&a, &one(1, "5.00")), "ACSP");
    gateway.kill();

    let new = Banks::start();
    let gateway =
        new.gateway_with(0, &format!("store = 'store'\nformer_stores = [{:?}]", old.path().join("store-0")));
    let a = gateway.api();
    for key in ["forgotten", "stored"] {
        a.get(409, &format!("/v1/orders/{key}"));
        a.post(409, PAY, key, &body);
    }
    assert_eq!((&*send(&a, &one(1, "5.00")), new.balance(3)), ("PDNG NARR", 1_000_000));
    a.post(200, PAY, "new", &body);
    assert_eq!([send(&new.gateway(1).api(), &offer), send(&a, &accept)], ["ACSP", "ACSC"]);
}

#[test]
fn no_delivery_has_the_id_of_an_earlier_networks() {
    let (old, new, postgres) = (Banks::start(), Banks::start(), Postgres::new());
    old.gateway(0).kill();
    let (listener, settings) = receiver(&new, &postgres);
    let mut gateway =
        new.gateway_with(0, &format!("former_stores = [{:?}]\n{settings}", old.path().join("store-0")));
    let a = gateway.api();
    assert_eq!(send(&new.gateway(1).api(), &pacs009(&uetr(2), "1.00", B, A)), "ACSP");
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

    gateway.kill();
    assert_eq!(inbox(&new.gateway_with(0, &settings).api()), messages);
}

#[test]
#[epochal_known_bug::known_bug("J501", fails_with = "the id came again")]
fn no_id_comes_again_in_a_new_network_though_the_former_store_is_lost() {
    let [old, new] = [(); 2].map(|()| {
        let (_banks, _gateways, [a, b]) = two_banks();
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

#[test]
#[epochal_known_bug::known_bug("A501", fails_with = "the key paid again")]
fn a_key_does_not_pay_again_after_an_export_and_the_loss_of_its_store() {
    let pay = |cluster: &Cluster| {
        gateway_at(cluster, 0).api().try_post(PAY, "rent", &payment("0", "1", "5.00")).unwrap().0
    };
    let new = refounded(|old| assert_eq!(pay(old), 200));
    let before = new.json("balance 1")["balance"].take();
    pay(&new);
    assert_eq!(new.json("balance 1")["balance"], before, "the key paid again");
}
