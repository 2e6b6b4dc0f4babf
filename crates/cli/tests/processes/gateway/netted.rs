//! A netted payment keeps the details with which it was queued.

use super::harness::{Banks, column, text};
use super::lone_endpoint::gateway_at;
use crate::command::{fails, json, succeeds};
use crate::waived_statements::after_losing_some_of;

#[test]
fn the_gateway_and_the_command_open_the_details_of_each_payment_in_a_set() {
    let banks = Banks::start();
    for (name, reason) in [("Ada", "SALA"), ("Bo", "RENT")] {
        banks.write("text", name);
        succeeds(
            banks.path(),
            &format!("queue add --from 2 --to 10 --amount 1.00 --details text --reason {reason}"),
        );
    }
    let (set, key) = (json(banks.path(), "queue resolve"), "--key localnet/encryption-1.key");
    fails(banks.path(), &format!("details {} {key}", set["position"]), 1, "give the id of one");
    let gateway = banks.gateway(1);
    let mut events = gateway.api().events();
    events.retain(|event| text(&event["id"]).starts_with(&format!("P{}-", set["position"])));
    assert_eq!(column(&events, "details"), ["Ada", "Bo"].repeat(2));
    assert_eq!(column(&events, "reason"), ["SALA", "RENT"].repeat(2));
    for event in &events {
        assert_eq!(
            succeeds(banks.path(), &format!("details {} {key}", text(&event["id"]))),
            event["details"]
        );
    }
}

#[test]
fn events_go_on_past_a_netted_payment_whose_queuing_was_waived() {
    let lines =
        ["queue add --from 0 --to 1 --amount 5", "queue resolve", "transfer --from 0 --to 1 --amount 7"];
    let cluster = after_losing_some_of(lines, 1, Some("index-2"));
    let gateway = gateway_at(&cluster, 0);
    let page = gateway.api().get(200, "/v1/events?wait=60");
    assert_eq!(column(page["events"].as_array().unwrap(), "kind").last(), Some(&"transfer"), "{page}");
}
