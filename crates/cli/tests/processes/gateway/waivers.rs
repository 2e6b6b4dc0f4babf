//! A gateway begins on an empty store after the governors have waived entries of its own.

use std::fs;

use epochal_known_bug::known_bug;
use serde_json::Value;

use super::harness::{Gateway, column, payment, text, token_of};
use super::lone_endpoint::{gateway_at, gateway_with};
use crate::cluster::Cluster;
use crate::command::eventually;
use crate::waived_statements::{after_losing_some_of, after_losing_work};

/// What an answer's message has between two texts.
fn advice<'a>(answer: &'a Value, before: &str, after: &str) -> Option<&'a str> {
    answer["message"].as_str()?.rsplit_once(before)?.1.split(after).next()
}

#[test]
fn a_gateway_takes_new_orders_once_it_is_told_which_of_its_requests_are_lost() {
    let pay = |gateway: &Gateway, key: &str| {
        gateway.api().try_post("/v1/payments?wait=60", key, &payment("0", "1", "5.00")).unwrap()
    };
    let work = |cluster: &Cluster, nth: usize| {
        assert_eq!(pay(&gateway_at(cluster, 0), &nth.to_string()).0, 200);
        fs::remove_dir_all(cluster.path().join("store")).unwrap();
    };
    let cluster = after_losing_work(work, 0..1, Some("index-2"));
    let balance = || cluster.json("balance 1")["balance"].as_u64().unwrap();

    let gateway = gateway_at(&cluster, 0);
    let lost = eventually("it names the lost sequences", || {
        let (status, answer) = pay(&gateway, "0");
        assert_eq!(status, 503, "{answer}");
        advice(&answer, "add ", " to the gateway's `lost_sequences`").map(String::from)
    });
    drop(gateway);

    let (gateway, before) = (gateway_with(&cluster, 0, &format!("lost_sequences = [{lost}]")), balance());
    for kept in ["1", "2"] {
        let (status, answer) = pay(&gateway, kept);
        assert_eq!(status, 200, "{answer}");
    }
    assert_eq!(balance(), before, "a key that the log still has was paid again");
    assert_eq!(pay(&gateway, "new").0, 200);
    assert_eq!(balance(), before + 500);
    gateway.api().get(409, "/v1/orders/0");
}

#[test]
fn a_waived_movement_stops_only_its_own_callers_who_are_told_of_it_once_events_go_on() {
    let work = |cluster: &Cluster, _| _ = cluster.succeeds("transfer --from 0 --to 1 --amount 5");
    let cluster = after_losing_work(work, 1..2, Some("index-2"));
    drop(gateway_at(&cluster, 0));
    fs::write(cluster.path().join("other.token"), token_of("other")).unwrap();
    let start = |more: &str| {
        let callers = "{ name = 'bank', token_file = 'bank.token', clients = [0] }, \
                       { name = 'other', token_file = 'other.token', clients = [77] }";
        let settings = format!("{more}\nstore = 'store'\ncallers = [{callers}]");
        Gateway::new(cluster.path(), "site.toml --trust-file site.trust", &settings)
    };
    let events = |gateway: &Gateway, caller: &str, after: &str| {
        let (status, body) =
            gateway.as_caller(caller).send(&format!("/v1/events?after={after}"), &[], None).unwrap();
        (status, body.parse::<Value>().unwrap())
    };

    let gateway = start("");
    eventually("the other caller is served", || (events(&gateway, "other", "0").0 == 200).then_some(()));
    gateway.as_caller("other").get(200, "/treasury/overview");
    let stalled = gateway.api().get(503, "/v1/events");
    let last = advice(&stalled, "add ", " to the gateway's `waived_through`").unwrap();
    drop(gateway);

    let gateway = start(&format!("waived_through = [{last}]"));
    let (_, page) =
        eventually("the feed goes on", || Some(events(&gateway, "bank", "0")).filter(|it| it.0 != 503));
    assert_eq!(page["events"].as_array().map(Vec::len), Some(2), "it lacks those before the gap: {page}");
    let at_gap = format!("/v1/events?after={}", text(&page["next"]));
    let gap = gateway.api().get(400, &at_gap);
    let (status, page) = events(&gateway, "bank", advice(&gap, "after=", " ").unwrap());
    assert_eq!(status, 200, "{page}");
    assert_eq!(column(page["events"].as_array().unwrap(), "kind"), ["transfer"; 2]);
    gateway.api().get(400, &format!("/v1/search?reference={}", "3".repeat(32)));
    assert_eq!(events(&gateway, "other", "0").0, 200);
    drop(gateway);

    let gateway = start("");
    assert_eq!(text(&gateway.api().get(400, &at_gap)["message"]), text(&gap["message"]));
    gateway.api().get(200, "/treasury/overview");
}

#[test]
#[known_bug("G623", fails_with = "does not hold that part of the history")]
fn the_overview_is_shown_while_a_payment_waits_whose_queuing_was_waived() {
    let pay = "transfer --from 0 --to 1 --amount 5";
    let cluster =
        after_losing_some_of(["queue add --from 0 --to 1 --amount 5", pay, pay], 1, Some("index-2"));
    let (status, page) = gateway_at(&cluster, 0).api().send("/treasury/overview", &[], None).unwrap();
    assert_eq!(status, 200, "the page has no overview: {page}");
}
