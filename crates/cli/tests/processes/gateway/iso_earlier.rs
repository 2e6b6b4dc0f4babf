//! What was sent in an earlier network is not carried out anew, and reaches no payment of the new one.

use epochal_iso20022::samples::*;
use epochal_node::{Config, Statements};
use epochal_replica::Role;
use serde_json::json;

use super::harness::{Api, Banks, Gateway, text};
use super::iso_sepa::by_id;
use super::iso20022::{A, B, about, inbox, one, send, to};
use super::limits::made_now;
use super::lone_endpoint::gateway_of;
use crate::cluster::Cluster;
use crate::new_network::refounded_by;

/// Starts the gateways of two members. The first has client 0 and account 0, and the second client 2 and account 6.
fn two_banks_of(cluster: &Cluster, members: [usize; 2], resolve: impl Fn(&str)) -> [Gateway; 2] {
    [(members[0], 0, 0, A), (members[1], 2, 6, B)].map(|(bank, client, account, bic)| {
        resolve(&format!("set-bic {bank} {bic}"));
        let file = format!("details-{bank}-{:.8}.key", cluster.genesis.to_string());
        let key = cluster.succeeds(&format!("keygen --encryption {file}"));
        cluster.as_operator(bank, &format!("member set-encryption-key {key}"));
        cluster.as_operator(bank, &format!("member set-settlement-accounts {account}"));
        gateway_of(cluster, client, &format!("store = 'store-{bank}'\ndecryption_keys = ['{file}']"))
    })
}

#[test]
fn a_payment_with_no_uetr_is_not_paid_again_where_its_bank_has_another_number() {
    let mut old = Cluster::running(&[1000, 200], "");
    let (home, statements) =
        (old.home(0), Statements { genesis: "../genesis.json".into(), accounts_csv: None });
    old.terminate(0);
    home.set_config(&Config { statements: Some(statements), ..home.config().unwrap() }).unwrap();
    old.start(0);
    old.await_role(0, Role::Voting);
    old.use_nodes([0]);
    old.as_operator(1, &format!("member register-client {}", old.keygen("client-2")));
    old.succeeds("account open EUR --as 2 --key client-2.key");
    let back = to(A, &by_id(1, &pacs004("R-1", &uetr(1), "0.25")));
    let gateways = two_banks_of(&old, [0, 1], |motion| _ = old.resolve(motion));
    let [a, b] = gateways.each_ref().map(Gateway::api);
    assert_eq!(send(&a, &by_id(1, &one(1, "1.00"))), "ACSP");
    assert_eq!([send(&b, &by_id(1, &pacs002(&[uetr(1)], None))), send(&b, &back)], ["ACSC"; 2]);
    drop(gateways);
    old.close_epoch();

    let new = refounded_by(old, &[1, 0]);
    let resolve = |motion: &str| _ = new.succeeds(&format!("governor {motion} --as 0 --key governor.key"));
    let gateways = two_banks_of(&new, [1, 0], resolve);
    let [a, b] = gateways.each_ref().map(Gateway::api);
    for repeat in [one(1, "1.00"), made_now(1), one(1, "1.00").replace("SLEV", "?")] {
        assert_eq!(send(&a, &by_id(1, &repeat)), "PDNG NARR");
    }
    assert_eq!(send(&b, &back), "PDNG NOOR");
    // This one never reached the old log, however old it is.
    assert_eq!(send(&a, &by_id(2, &one(2, "1.00"))), "ACSP");
}

#[test]
fn what_may_be_of_an_earlier_network_waits_where_that_has_left_no_keys() {
    let new = Banks::start().successor();
    let mut gateways = [0, 1].map(|bank| new.gateway(bank));
    gateways.iter_mut().for_each(|gateway| _ = gateway.give_up_keys());
    let [a, b] = gateways.each_ref().map(Gateway::api);
    the_id_of_an_earlier_networks_delivery_reaches_no_payment_at_its_position(&a, &b);
    a_payment_with_no_uetr_that_is_older_than_the_network_waits_if_its_banks_former_number_is_unknown(&a);
}

fn a_payment_with_no_uetr_that_is_older_than_the_network_waits_if_its_banks_former_number_is_unknown(
    a: &Api,
) {
    assert_eq!(
        [by_id(11, &one(11, "1.00")), by_id(12, &made_now(12))].map(|it| send(a, &it)),
        ["PDNG NARR", "ACSP"]
    );
}

fn the_id_of_an_earlier_networks_delivery_reaches_no_payment_at_its_position(a: &Api, b: &Api) {
    assert_eq!(send(a, &one(1, "5.00")), "ACSP");
    let offer = inbox(b).remove(0);
    let (line, suffix) = text(&offer["id"]).rsplit_once('-').unwrap();
    let accept = |id: &str| {
        let answer = about(&json!({ "id": id, "type": "pacs.008" }), &pacs002(&[uetr(1)], None));
        send(b, &answer.replace(&format!("<OrgnlUETR>{}</OrgnlUETR>", uetr(1)), ""))
    };
    let ids = [line, &format!("{line}-{}", "0".repeat(suffix.len())), text(&offer["id"])];
    assert_eq!(ids.map(accept), ["PDNG NOOR", "PDNG NOOR", "ACSC"]);
}
