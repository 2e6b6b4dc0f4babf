//! `queue resolve` settles a funded payment, whatever else is queued.

use epochal_protocol::{AccountId, Operation, Outcome, Reference, Transfer};
use futures_util::future::try_join_all;

use crate::cluster::Cluster;
use crate::command::DEADLINE;

/// Has client 0 queue so many payments of one cent to account 2.
fn queue_many(cluster: &Cluster, from: u64, count: usize) {
    let client = cluster.client([0]);
    let signer = cluster.signer(&client);
    let transfer =
        Transfer { from: AccountId(from), to: AccountId(2), amount: 1, reference: Reference::ZERO };
    let queue = Operation::Queue { transfer, seconds: 3600, others: Vec::new() };
    let requests = Vec::from_iter((0..count).map(|_| signer.sign(&queue).unwrap()));
    let sent = try_join_all(requests.iter().map(|request| client.submit(request, DEADLINE)));
    assert!(cluster.runtime.block_on(sent).unwrap().iter().all(|it| *it.outcome() == Outcome::Done));
}

/// Registers a client that may pay from account 4, and returns the options that sign as it.
fn other_client(cluster: &Cluster) -> String {
    let registered = cluster.as_operator(0, &format!("member register-client {}", cluster.keygen("other")));
    let other = &registered["created"];
    cluster.succeeds(&format!("limit allow 4 --client {other} --per-payment 9.00 --per-day 9.00"));
    format!("--as {other} --key other.key")
}

#[test]
fn payments_settle_though_more_than_a_request_holds_were_queued_before_their_funding() {
    let cluster = Cluster::running(&[1000], "");
    let other = other_client(&cluster);
    let payroll = cluster.json("account open EUR")["outcome"]["created"].as_u64().unwrap();
    queue_many(&cluster, payroll, 600);
    cluster.succeeds(&format!("queue add --from 4 --to {payroll} --amount 6.00 {other}"));
    cluster.succeeds(&format!("queue resolve {other}"));
    assert_eq!(cluster.succeeds("queue list").lines().count(), 0);
}

#[test]
fn the_payments_of_a_frozen_account_or_a_revoked_key_spoil_no_set() {
    for stop in ["freeze 0 --debits", "freeze 2 --credits", "member revoke-client 0"] {
        let cluster = Cluster::running(&[1000], "");
        let other = other_client(&cluster);
        queue_many(&cluster, 0, 40);
        cluster.as_operator(0, stop);
        let queued = cluster.json(&format!("queue add --from 4 --to 5 --amount 5.00 {other}"));
        let settled = cluster.json(&format!("queue resolve {other}"));
        assert_eq!(settled["position"], queued["position"].as_u64().unwrap() + 1, "after {stop}");
        assert_eq!(cluster.json("balance 5")["balance"], 1_000_500);
    }
}
