//! What the operator of a node and the owner of an account see of freezes and holds.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::sync::OnceLock;
use std::time::Duration;

use bytes::Bytes;
use epochal_api::BalanceBatch;
use epochal_node::Home;
use epochal_protocol::{AccountId, Freeze};
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::cluster::Cluster;
use crate::proxy::{self, rewrite};
use crate::{command, localnet};

fn admin_page(folder: &TempDir, path: &str) -> String {
    let config = Home::at(folder.path().join("localnet/validator-0")).config().unwrap();
    let mut socket = TcpStream::connect(config.admin_listen.unwrap()).unwrap();
    write!(socket, "GET {path} HTTP/1.0\r\nhost: localhost\r\n\r\n").unwrap();
    let mut answer = String::new();
    socket.read_to_string(&mut answer).unwrap();
    answer.split_once("\r\n\r\n").unwrap().1.into()
}

#[test]
fn a_freeze_by_the_governors_shows_wherever_an_account_does() {
    let folder = TempDir::new().unwrap();
    let ((_localnet, ..), here) = (localnet::start(folder.path()), folder.path());
    command::succeeds(here, "freeze --member 0 --debits --key localnet/governor.key");
    command::succeeds(here, "freeze 1 --credits --as 0 --key localnet/operator-0.key");

    let listed = command::succeeds(here, "account list --json");
    let looked_up: Value = serde_json::from_str(&admin_page(&folder, "/accounts/EP95-1")).unwrap();
    let listed: Value = serde_json::from_str(listed.lines().nth(1).unwrap()).unwrap();
    for account in [&command::json(here, "balance 1"), &listed, &looked_up["account"]] {
        assert_eq!(account["frozen"], json!({ "debits": true, "credits": true }));
        assert_eq!(account["frozen_by_bank"], json!({ "debits": false, "credits": true }));
        assert_eq!(account["frozen_by_governors"], json!({ "debits": true, "credits": false }));
    }
    for line in ["balance 0", "account list"] {
        assert!(command::succeeds(here, line).contains("frozen for debits by the governors"), "{line}");
    }
    assert!(command::succeeds(here, "status").contains("its accounts are frozen for debits"));

    command::succeeds(here, "unfreeze --member 0 --key localnet/governor.key");
    assert!(!command::succeeds(here, "balance 0").contains("frozen"));
}

#[test]
fn a_node_cannot_hide_a_freeze_by_the_governors_from_the_sdk() {
    static FIRST: OnceLock<Vec<Bytes>> = OnceLock::new();
    let cluster = Cluster::running(&[1000], "");
    let replays = proxy::start(&cluster, 0, |method, message| match method {
        "BalanceBatches" => rewrite(message, |batch: &mut BalanceBatch| {
            if !batch.leaves.is_empty() {
                batch.leaves = FIRST.get_or_init(|| batch.leaves.clone()).clone();
            }
        }),
        _ => message,
    });
    let omits = proxy::start(&cluster, 0, |method, message| match method {
        "BalanceBatches" => rewrite(message, |batch: &mut BalanceBatch| {
            batch.answers.iter_mut().for_each(|answer| answer.freeze_leaves.clear());
        }),
        _ => message,
    });
    let swaps = proxy::start(&cluster, 0, |method, message| match method {
        "BalanceBatches" => rewrite(message, |batch: &mut BalanceBatch| {
            for answer in &mut batch.answers {
                // The client's leaf is true, and has just been verified, but for another address.
                if let [_, client, member] = &mut answer.freeze_leaves[..] {
                    *member = *client;
                }
            }
        }),
        _ => message,
    });
    let frozen = |endpoint: &String| {
        let client = cluster.client([0]);
        client.set_endpoints(vec![endpoint.clone()]);
        let read = cluster.runtime.block_on(client.balance(AccountId(0), Duration::from_secs(5)));
        read.ok().map(|read| read.account.unwrap().frozen)
    };
    assert_eq!(frozen(&replays), Some(Freeze::default()));
    for n in 0..2 {
        cluster.succeeds(&format!("freeze --member 0 --debits --as {n} --key governor-{n}.key"));
    }
    assert_eq!(frozen(&cluster.endpoint(0)), Some(Freeze { debits: true, credits: false }));
    assert_eq!((frozen(&replays), frozen(&omits), frozen(&swaps)), (None, None, None));
}

#[test]
fn accepted_holds_and_returns_count_as_transfers() {
    let folder = TempDir::new().unwrap();
    let ((_localnet, ..), here) = (localnet::start(folder.path()), folder.path());
    let legs = "--to 1 --amount 1.00 --counter-from 1 --counter-to 0 --counter-amount 2.00";
    let hold = |terms: &str| {
        command::json(here, &format!("hold --from 0 {terms}"))["outcome"]["held"]["hold"].take()
    };
    command::succeeds(here, &format!("reject {}", hold(legs)));
    command::succeeds(here, &format!("accept {} {legs}", hold(legs)));
    let paid = command::json(here, &format!("accept {}", hold("--to 1 --amount 1.00")))["position"].take();
    command::succeeds(here, &format!("return {paid}"));
    // The localnet's own first payment, two legs, one hold and its return.
    command::until("all are counted", || {
        admin_page(&folder, "/metrics").contains("\nepochal_transfers_total 5\n")
    });
}
