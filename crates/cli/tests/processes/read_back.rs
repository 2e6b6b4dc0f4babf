//! An account's limits and its queue, read back through the command.

use serde_json::{Value, json};

use crate::cluster::Cluster;

#[test]
fn an_accounts_limits_are_shown_as_they_are_set_spent_and_ended() {
    let cluster = Cluster::running(&[1000], "");
    let shown = |account: u64| {
        let limits = cluster.json(&format!("limit show {account}"));
        json!([limits["allowances"], limits["approval"], limits["treasury"]])
    };
    assert_eq!(shown(0), json!([[], null, null]));
    cluster.succeeds("limit allow 0 --client 1 --per-payment 1.00 --per-day 3.00");
    cluster.succeeds("transfer --from 0 --to 1 --amount 0.70 --as 1 --key client-1.key");
    cluster.as_operator(0, "limit require-approval 0 --approver 1 --above 9.00");
    cluster.as_operator(0, "limit set-treasury 0");
    let allowance = json!({ "client": 1, "caps": { "per_payment": 100, "per_day": 300 }, "spent_today": 70 });
    assert_eq!(shown(0), json!([[allowance], { "approver": 1, "above": 900 }, 0]));
    assert_eq!(shown(1), json!([[], null, 0]));
    assert!(cluster.succeeds("limit show 0").contains("3.00 EUR a day, of which 0.70 EUR is spent"));

    cluster.succeeds("limit revoke 0 --client 1");
    cluster.as_operator(0, "limit lift-approval 0");
    assert_eq!(shown(0), json!([[], null, 0]));
    cluster.fails("limit show 99", 1, "there is no account 99");
}

#[test]
fn an_accounts_queue_has_only_its_own_payments_that_still_wait() {
    let cluster = Cluster::running(&[1000], "");
    let add =
        |from: u64| cluster.json(&format!("queue add --from {from} --to 4 --amount 1.00"))["position"].take();
    let [settled, waiting, _, cancelled, later] = [0, 0, 1, 0, 0].map(add);
    cluster.succeeds(&format!("queue settle {settled}"));
    cluster.succeeds(&format!("queue cancel {cancelled}"));
    let position = |line| serde_json::from_str::<Value>(line).unwrap()["position"].take();
    let listed = cluster.succeeds("queue list --account 0 --json");
    assert_eq!(Vec::from_iter(listed.lines().map(position)), [waiting, later]);
    assert_eq!(cluster.succeeds("queue list --account 4"), "");
}

#[test]
fn a_deal_is_resolved_though_a_stray_leg_names_it_too() {
    let cluster = Cluster::running(&[1000], "");
    for (from, to) in [(0, 1), (0, 1), (1, 0)] {
        let deal = format!("--with {to}:{from}:1.00 --reference {}", "7".repeat(32));
        cluster.succeeds(&format!("queue add --from {from} --to {to} --amount 1.00 {deal}"));
    }
    cluster.succeeds("queue resolve");
    assert_eq!(cluster.succeeds("queue list --account 1"), "", "the deal still waits");
}

#[test]
fn a_deal_with_two_equal_legs_takes_two_of_the_three_that_were_queued() {
    let cluster = Cluster::running(&[1000], "");
    for _ in 0..3 {
        cluster.succeeds(&format!(
            "queue add --from 0 --to 1 --amount 1.00 --with 0:1:1.00 --reference {}",
            "7".repeat(32)
        ));
    }
    cluster.succeeds("queue resolve");
    assert_eq!(cluster.succeeds("queue list --account 0").lines().count(), 1);
}
