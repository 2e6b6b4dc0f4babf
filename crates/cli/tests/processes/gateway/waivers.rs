//! A gateway begins on an empty store after the governors have waived entries of its own.

use epochal_known_bug::known_bug;

use super::harness::payment;
use super::lone_endpoint::gateway_at;
use crate::cluster::Cluster;
use crate::waived_statements::{after_losing_some_of, after_losing_work};

#[test]
#[known_bug("Q606", fails_with = "it took no order")]
fn a_gateway_takes_new_orders_though_an_earlier_one_was_waived() {
    let pay = |cluster: &Cluster, key: &str| {
        let body = payment("0", "1", "5.00");
        let answer = gateway_at(cluster, 0).api().try_post("/v1/payments?wait=60", key, &body).unwrap();
        std::fs::remove_dir_all(cluster.path().join("store")).unwrap();
        answer
    };
    let work = |cluster: &Cluster, nth: usize| assert_eq!(pay(cluster, &nth.to_string()).0, 200);
    let (status, answer) = pay(&after_losing_work(work, 1, Some("index-2")), "new");
    assert_eq!(status, 200, "it took no order: {answer}");
}

#[test]
#[known_bug("Q607", fails_with = "it gave no events")]
fn events_go_on_past_a_payment_that_was_waived() {
    let cluster = after_losing_some_of(["transfer --from 0 --to 1 --amount 5"; 3], 1, Some("index-2"));
    let (status, page) = gateway_at(&cluster, 0).api().send("/v1/events?wait=10", &[], None).unwrap();
    assert!(status == 200 && page.contains("transfer"), "it gave no events: {page}");
}
