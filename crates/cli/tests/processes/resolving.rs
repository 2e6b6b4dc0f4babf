//! `queue resolve` settles a funded payment, whatever else is queued.

use epochal_client::Signer;
use epochal_protocol::{AccountId, Operation, Outcome, Reference, Transfer, VERSION};
use epochal_replica::Role;
use futures_util::future::try_join_all;

use crate::cluster::Cluster;
use crate::command::{DEADLINE, until};

/// Has client 1 queue so many payments from its account 4 to account 5.
fn queue_many(cluster: &Cluster, signer: &Signer, amount: u64, count: usize) {
    let client = cluster.client([0]);
    let transfer = Transfer { from: AccountId(4), to: AccountId(5), amount, reference: Reference::ZERO };
    let queue = Operation::Queue { transfer, seconds: 3600, others: Vec::new() };
    let requests = Vec::from_iter((0..count).map(|_| signer.sign(&queue).unwrap()));
    let sent = try_join_all(requests.iter().map(|request| client.submit(request, DEADLINE)));
    assert!(cluster.runtime.block_on(sent).unwrap().iter().all(|it| *it.outcome() == Outcome::Done));
}

#[test]
fn payments_settle_though_more_than_a_request_holds_were_queued_before_their_funding() {
    let cluster = Cluster::running(&[1000], "");
    let signer = cluster.signer(&cluster.client([0]));
    queue_many(&cluster, &signer, 1_000_000, 1);
    cluster.succeeds("queue resolve");
    queue_many(&cluster, &signer, 1, 600);
    cluster.succeeds("queue add --from 0 --to 4 --amount 6.00");
    cluster.succeeds("queue resolve");
    assert_eq!(cluster.succeeds("queue list").lines().count(), 0);
}

#[test]
fn the_payments_of_a_frozen_account_or_a_revoked_key_spoil_no_set() {
    for stop in ["freeze 4 --debits", "freeze 5 --credits", "member revoke-client 1"] {
        let cluster = Cluster::running(&[1000], "");
        let signer = cluster.signer(&cluster.client([0]));
        queue_many(&cluster, &signer, 1, 40);
        cluster.as_operator(0, stop);
        let queued = cluster.json("queue add --from 0 --to 1 --amount 5.00");
        let settled = cluster.json("queue resolve");
        assert_eq!(settled["position"], queued["position"].as_u64().unwrap() + 1, "after {stop}");
        assert_eq!(cluster.json("balance 1")["balance"], 1_000_500);
    }
}

#[test]
fn a_client_that_trusts_only_a_later_epoch_lists_what_the_ledger_would_still_settle() {
    let version = |number| format!("\"version\": {number}");
    let mut cluster =
        Cluster::found_with(&[1000], "", |genesis| genesis.replace(&version(VERSION), &version(2)));
    cluster.start(0);
    cluster.await_role(0, Role::Voting);
    let add = "queue add --from 0 --to 1 --amount 5.00 --deadline 5s";
    let under_version_2 = cluster.json(add);
    cluster.resolve("allow-version 3");
    cluster.close_epoch();
    cluster.succeeds(add);
    cluster.close_epoch();
    until("the second ends", || cluster.succeeds("queue list --account 0").lines().count() == 1);
    cluster.succeeds("transfer --from 0 --to 1 --amount 5");
    cluster.succeeds(&format!("trust renew {}", cluster.json("trust show")["digest"].as_str().unwrap()));
    let listed = cluster.json("queue list");
    assert_eq!(listed["position"], under_version_2["position"]);
    assert_eq!(listed, cluster.json("queue list --account 0"));
}

#[test]
fn a_payment_that_was_netted_alone_is_returned_by_its_position() {
    let cluster = Cluster::running(&[1000], "");
    cluster.succeeds("queue add --from 0 --to 1 --amount 5.00");
    cluster.succeeds(&format!("return {}", cluster.json("queue resolve")["position"]));
    assert_eq!(cluster.json("balance 1")["balance"], 1_000_000);
}
