//! A gateway that cannot tell says so, and gives no stale answer and no verdict.

use std::fs;
use std::io::{Read, Write};
use std::net::{Shutdown, TcpStream};

use super::cursors::read_on;
use super::harness::{Banks, Gateway, payment};
use super::postgres::Postgres;
use super::stale_node::StaleNode;
use crate::command::{succeeds, until};

/// A gateway of bank 0 that reaches only the first nodes, each through a proxy.
pub fn gateway_behind<const N: usize>(banks: &Banks, store: &str) -> (Gateway, [StaleNode; N]) {
    gateway_of_bank_behind(banks, 0, store)
}

pub fn gateway_of_bank_behind<const N: usize>(
    banks: &Banks,
    bank: usize,
    store: &str,
) -> (Gateway, [StaleNode; N]) {
    let mut profile: toml::Table =
        fs::read_to_string(banks.path().join(format!("bank-{bank}.toml"))).unwrap().parse().unwrap();
    let nodes =
        std::array::from_fn(|nth| StaleNode::before(profile["endpoints"][nth].as_str().unwrap().into()));
    profile["endpoints"] = Vec::from_iter(nodes.iter().map(|node: &StaleNode| &*node.url)).into();
    profile.insert("follow_committee".into(), false.into());
    banks.write("site.toml", &profile.to_string());
    let settings = format!("{store}\n{}", banks.caller("bank", &format!("clients = [{bank}]")));
    (Gateway::new(banks.path(), "site.toml --trust-file site.trust", &settings), nodes)
}

#[test]
fn a_site_whose_node_is_behind_gives_no_balance_older_than_an_event_that_it_served() {
    let (banks, postgres) = (Banks::start(), Postgres::new());
    let first = banks.gateway_with(0, &postgres.setting());
    let (second, [node]) = gateway_behind(&banks, &postgres.setting());
    let (_, cursor) = read_on(&second.api(), "0");
    second.api().get(200, "/v1/accounts/2");

    node.fall_behind();
    let paid = first.api().post(200, "/v1/payments", "invoice", &payment("2", "3", "1.00"));
    let page = second.api().get(200, &format!("/v1/events?after={cursor}&wait=60"));
    assert_eq!(page["events"][0]["id"], paid["id"]);
    second.api().get(503, "/v1/accounts/2");
}

#[test]
fn a_site_whose_first_node_is_behind_gives_no_balance_older_than_the_other_sites_outcome() {
    let (banks, postgres) = (Banks::start(), Postgres::new());
    let first = banks.gateway_with(0, &postgres.setting());
    let (second, nodes) = gateway_behind::<4>(&banks, &postgres.setting());
    let [payer, reader] = [first.api(), second.api()];
    payer.post(200, "/v1/payments", "before", &payment("2", "3", "1.00"));
    // After this, it would next ask all its nodes in a second.
    reader.events();
    reader.get(200, "/v1/accounts/2");
    nodes[0].fall_behind();
    payer.post(200, "/v1/payments", "invoice", &payment("2", "3", "1.00"));
    assert_eq!(reader.get(200, "/v1/accounts/2")["balance"], "9998.00");
}

#[test]
fn a_site_that_is_cut_off_does_not_say_that_a_payment_does_not_exist() {
    let banks = Banks::start();
    let (gateway, [own, others @ ..]) = gateway_behind::<4>(&banks, "store = 'store'");
    let (api, reference) = (gateway.api(), "2".repeat(32));
    api.events();

    own.fall_behind();
    drop(others);
    succeeds(banks.path(), &format!("transfer --from 2 --to 3 --amount 1.00 --reference {reference}"));
    api.get(503, &format!("/v1/search?reference={reference}"));
    until("the gateway is unhealthy", || api.send("/health", &[], None).unwrap().0 == 503);
}

#[test]
fn a_body_that_does_not_come_whole_gets_no_verdict() {
    let banks = Banks::start();
    let gateway = banks.gateway(0);
    for path in ["/v1/payments", "/v1/iso20022/messages"] {
        let (mut socket, mut answer) = (TcpStream::connect((&*gateway.host, 17600)).unwrap(), [0; 12]);
        let headers = format!("Authorization: Bearer {}\r\nIdempotency-Key: a", gateway.api().token);
        write!(socket, "POST {path} HTTP/1.1\r\n{headers}\r\nContent-Length: 99\r\n\r\n{{").unwrap();
        socket.shutdown(Shutdown::Write).unwrap();
        socket.read_exact(&mut answer).unwrap();
        assert_eq!(str::from_utf8(&answer), Ok("HTTP/1.1 503"));
    }
}
