//! A gateway and its callers move to a new network with the same clients and accounts, as they do after an export.

use std::cell::OnceCell;
use std::fs;
use std::path::Path;

use epochal_iso20022::samples::{pacs002, pacs004, pacs008, pacs009, transfer, uetr};
use epochal_node::{Config, Statements};
use epochal_replica::Role;
use rustix::process::Signal;
use tempfile::TempDir;

use super::cursors::read_on;
use super::events::{receive, receiver};
use super::harness::{Banks, Gateway, column, payment, text};
use super::iso20022::{
    A, B, MESSAGES, STRANGER, about, all, hold_as_stranger, inbox, one, post, send, statuses,
};
use super::lone_endpoint::{gateway_at, gateway_of, gateway_with};
use super::postgres::Postgres;
use crate::cluster::Cluster;
use crate::command::{json, until};
use crate::new_network::{refounded, refounded_from};

const PAY: &str = "/v1/payments?wait=60";

/// A bank's gateway in the new network, which is told that it had no store in the old one.
fn newcomer(new: &Banks, bank: usize) -> Gateway {
    let mut gateway = new.gateway(bank);
    assert!(gateway.give_up_keys().contains("descends from an export"));
    gateway
}

/// A setting of release 486dc0ef, which now gives nothing up.
fn no_store_in(network: &Path) -> String {
    format!("no_store_in = '{:.8}'", text(&json(network, "trust show")["network"]))
}

/// Lists two banks, and starts their gateways. Bank 0 has client 0 and account 0, and bank 1 has client 2 and account 6.
fn list_two_banks(cluster: &Cluster, resolve: impl Fn(&str)) -> [Gateway; 2] {
    [(0, 0, 0, A), (1, 2, 6, B)].map(|(bank, client, account, bic)| {
        resolve(&format!("set-bic {bank} {bic}"));
        let file = format!("details-{bank}-{:.8}.key", cluster.genesis.to_string());
        let key = cluster.succeeds(&format!("keygen --encryption {file}"));
        cluster.as_operator(bank, &format!("member set-encryption-key {key}"));
        cluster.as_operator(bank, &format!("member set-settlement-accounts {account}"));
        gateway_of(cluster, client, &format!("store = 'store-{bank}'\ndecryption_keys = ['{file}']"))
    })
}

#[test]
fn a_repeated_payment_of_an_earlier_network_is_pending_and_says_where_to_look() {
    let (body, accept) = (payment("6", "1", "0.01"), |nth| pacs002(&[uetr(nth)], None));
    let like_a_holds = ["iso20022/accept/0", "iso20022/withhold/0"];
    let back = pacs004("R-1", &uetr(1), "0.01");
    let new = refounded(|old| {
        let (home, statements) =
            (old.home(0), Statements { genesis: "../genesis.json".into(), accounts_csv: None });
        old.terminate(0);
        home.set_config(&Config { statements: Some(statements), ..home.config().unwrap() }).unwrap();
        old.start(0);
        old.await_role(0, Role::Voting);
        old.use_nodes([0]);
        old.as_operator(1, &format!("member register-client {}", old.keygen("client-2")));
        old.succeeds("account open EUR --as 2 --key client-2.key");
        let gateways = list_two_banks(old, |motion| _ = old.resolve(motion));
        let [a, b] = gateways.each_ref().map(Gateway::api);
        assert_eq!([send(&a, &one(1, "5.00")), send(&b, &accept(1))], ["ACSP", "ACSC"]);
        assert_eq!([send(&a, &one(2, "5.00")), send(&a, &one(3, "5.001"))], ["ACSP", "RJCT AM12"]);
        assert_eq!(send(&b, &back), "ACSC");
        like_a_holds.iter().for_each(|key| _ = b.post(200, PAY, key, &body));
    });
    let resolve = |motion: &str| _ = new.succeeds(&format!("governor {motion} --as 0 --key governor.key"));
    let gateways = list_two_banks(&new, resolve);
    let [a, b] = gateways.each_ref().map(Gateway::api);
    for nth in 1..=3 {
        let report = post(&a, "wait=60", &one(nth, "5.00"));
        let words = all(&report, "AddtlInf").concat();
        assert_eq!(statuses(&report), "PDNG NARR");
        assert!(
            words.contains("holds.csv") && !words.contains("carried out") && !words.contains("again"),
            "{words}"
        );
    }
    assert_eq!(send(&b, &accept(1)), "PDNG NOOR");
    // An earlier release paid returns with any method, so the second may have settled just as it is.
    assert_eq!([send(&b, &back), send(&b, &back.replace("CLRG", "INDA"))], ["PDNG NARR"; 2]);
    like_a_holds.iter().for_each(|key| _ = b.post(409, PAY, key, &body));
    // This hold has the number of the first one in the old network.
    assert_eq!([send(&a, &one(4, "5.00")), send(&b, &accept(4))], ["ACSP", "ACSC"]);
    assert_eq!(new.json("balance 6")["balance"], 997);
}

#[test]
fn no_delivery_has_the_id_of_an_earlier_networks() {
    let old = Banks::start();
    let (new, postgres) = (old.successor(), Postgres::new());
    old.gateway(0).api().post(200, PAY, "old", &payment("2", "3", "1.00"));
    let (listener, settings) = receiver(&new, &postgres);
    let mut gateway =
        new.gateway_with(0, &format!("former_stores = [{:?}]\n{settings}", old.path().join("store-0")));
    let a = gateway.api();
    assert_eq!(send(&newcomer(&new, 1).api(), &pacs009(&uetr(2), "1.00", B, A)), "ACSP");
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
    assert_eq!(inbox(&new.gateway(0).api()), messages);
}

#[test]
fn no_id_comes_again_in_a_new_network_though_the_former_store_is_lost() {
    let first = Banks::start();
    let second = first.successor();
    let [old, new] = [&first, &second].map(|banks| {
        let gateways =
            [0, 1].map(
                |bank| if std::ptr::eq(banks, &first) { banks.gateway(bank) } else { newcomer(banks, bank) },
            );
        let [a, b] = gateways.each_ref().map(Gateway::api);
        assert_eq!(send(&a, &one(1, "5.00")), "ACSP");
        let id = inbox(&b)[0]["id"].clone();
        // Both logs come to every position, so only the rest of an id can tell them apart.
        let last = b.events().pop().unwrap();
        text(&id).replace(&Vec::from_iter(text(&last["id"]).split('-').take(2)).join("-"), "")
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
fn after_an_export_a_gateway_takes_no_order_until_it_knows_of_its_former_keys() {
    let (old, body) = (Banks::start(), payment("2", "3", "1.00"));
    let new = old.successor();
    for setting in ["", "former_stores = []", &no_store_in(old.path()), "give_up_keys = '00000000'"] {
        let gateway = new.gateway_with(0, &format!("store = 'store'\n{setting}"));
        assert!(gateway.api().post(503, PAY, "key", &body).to_string().contains("descends from an export"));
        until("it is unhealthy", || !gateway.is_healthy());
    }
    assert_eq!(new.balance(3), 1_000_000);
    newcomer(&new, 0).api().post(200, PAY, "key", &body);
    // The ledger remembers that.
    new.gateway_with(0, "store = 'another'").api().post(200, PAY, "next", &body);
}

#[test]
fn no_key_pays_again_after_two_exports_with_no_store() {
    let second = refounded(|old| assert_eq!(pay_rent(&gateway_at(old, 0)), 200));
    fs::remove_dir_all(second.path().join("export")).unwrap();
    fs::remove_file(second.path().join("governor.key")).unwrap();
    let setting = no_store_in(second.path());
    let third = refounded_from(second, 2);
    let gateway = gateway_with(&third, 0, &setting);
    gateway.api().get(404, "/v1/orders/wages");
    gateway.api().post(200, PAY, "wages", &payment("0", "1", "1.00"));

    // While another order is pending under the key, the key's own is not told that it differs.
    third.signal(0, Signal::STOP);
    for (status, amount) in [(202, "6.00"), (503, "5.00")] {
        gateway.api().post(status, "/v1/payments?wait=0", "rent", &payment("0", "1", amount));
    }
    third.signal(0, Signal::CONT);
    assert_eq!(pay_rent(&gateway), 409);
    gateway.api().get(409, "/v1/orders/rent");
    assert_eq!(third.json("balance 1")["balance"], 1_000_600);
    until("no order is overdue", || gateway.metric("overdue_orders") == 0);
}

#[test]
fn a_key_does_not_pay_again_after_an_export_though_its_former_store_is_behind() {
    let kept = TempDir::new().unwrap();
    let new = refounded(|old| {
        gateway_at(old, 0).stop();
        fs::rename(old.path().join("store"), kept.path().join("store")).unwrap();
        assert_eq!(pay_rent(&gateway_at(old, 0)), 200);
    });
    let status =
        pay_rent(&gateway_with(&new, 0, &format!("former_stores = [{:?}]", kept.path().join("store"))));
    assert_eq!(new.json("balance 1")["balance"], 1_000_500, "the key paid again");
    assert_eq!(status, 409);
}

#[test]
fn a_key_does_not_pay_again_after_an_export_though_its_former_store_is_lost() {
    let waiver = OnceCell::new();
    let new = refounded(|old| {
        assert_eq!(pay_rent(&gateway_at(old, 0)), 200);
        waiver.set(no_store_in(old.path())).unwrap();
    });
    let status = pay_rent(&gateway_with(&new, 0, waiver.get().unwrap()));
    assert_eq!(new.json("balance 1")["balance"], 1_000_500, "the key paid again");
    assert_eq!(status, 409);
}
