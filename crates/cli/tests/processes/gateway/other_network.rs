//! A gateway and its callers move to a new network with the same clients and accounts, as they do after an export.

use epochal_iso20022::samples::{pacs002, pacs009, uetr};

use super::cursors::read_on;
use super::harness::{Banks, payment};
use super::iso20022::{A, B, MESSAGES, one, send, two_banks};
use super::lone_endpoint::gateway_at;
use crate::cluster::Cluster;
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
