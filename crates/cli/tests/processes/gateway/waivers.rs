//! A gateway begins on an empty store after the governors have waived entries of its own.

use std::fs;
use std::thread::sleep;
use std::time::Duration;

use epochal_known_bug::known_bug;
use serde_json::Value;

use super::harness::{Gateway, column, text, token_of};
use super::lone_endpoint::{gateway_at, gateway_with};
use super::postgres::Postgres;
use crate::cluster::Cluster;
use crate::command::eventually;
use crate::waived_statements::{after_losing_some_of, after_losing_work};

/// What an answer's message has between two texts.
fn advice<'a>(answer: &'a Value, before: &str, after: &str) -> Option<&'a str> {
    answer["message"].as_str()?.rsplit_once(before)?.1.split(after).next()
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

/// A network whose second of three payments is waived.
fn without_a_payment() -> Cluster {
    let work = |cluster: &Cluster, _| _ = cluster.succeeds("transfer --from 0 --to 1 --amount 5");
    after_losing_work(work, 1..2, Some("index-2"))
}

/// The setting that a gateway asks for once its feed has stalled.
fn setting_for(gateway: &Gateway) -> String {
    eventually("it names the waiver", || {
        let answer = gateway.api().get(503, "/v1/events");
        let last = advice(&answer, "add ", " to the gateway's `waived_through`")?;
        Some(format!("waived_through = [{last}]"))
    })
}

/// The first answer that is not 503.
fn once_served(gateway: &Gateway, path: &str) -> Value {
    eventually("the feed goes on", || {
        let (status, body) = gateway.api().send(path, &[], None).unwrap();
        (status != 503).then(|| body.parse().unwrap())
    })
}

#[test]
fn a_stalled_site_goes_on_once_another_has_copied_the_feed() {
    let (cluster, postgres) = (without_a_payment(), Postgres::new());
    drop(gateway_at(&cluster, 0));
    let start = |more: &str| {
        let callers = "callers = [{ name = 'bank', token_file = 'bank.token', clients = [0] }]";
        let settings = format!("{more}\n{}\n{callers}", postgres.setting());
        Gateway::new(cluster.path(), "site.toml --trust-file site.trust", &settings)
    };
    let stalled = start("");
    let other = start(&setting_for(&stalled));
    let page = once_served(&other, "/v1/events");
    assert_eq!(once_served(&stalled, "/v1/events")["events"], page["events"]);
}

#[test]
#[known_bug("J642", fails_with = "sound events were dropped")]
fn a_named_waiver_does_not_take_the_events_of_an_earlier_outage() {
    let mut cluster = without_a_payment();
    let setting = setting_for(&gateway_at(&cluster, 0));
    fs::remove_dir_all(cluster.path().join("store")).unwrap();
    let files = fs::read_dir(cluster.home(0).data()).unwrap().map(|file| file.unwrap().path());
    let is_log = |file: &std::path::PathBuf| file.file_name().unwrap().to_str().unwrap().starts_with("log-");
    let (first, away) = (files.filter(is_log).min().unwrap().with_extension(""), cluster.path().join("away"));

    cluster.terminate(0);
    fs::rename(&first, &away).unwrap();
    cluster.start(0);
    let gateway = gateway_with(&cluster, 0, &setting);
    // The outage outlasts the ten seconds for which a page is asked for.
    sleep(Duration::from_secs(20));
    cluster.terminate(0);
    fs::rename(&away, &first).unwrap();
    cluster.start(0);
    let page = once_served(&gateway, "/v1/events");
    assert_eq!(page["events"].as_array().map(Vec::len), Some(2), "sound events were dropped: {page}");
}

#[test]
fn the_inbox_passes_the_return_of_a_waived_payment() {
    let paid = std::cell::OnceCell::new();
    let work = |cluster: &Cluster, nth| match nth {
        0 => _ = cluster.succeeds("transfer --from 0 --to 1 --amount 5"),
        1 => paid.set(cluster.json("transfer --from 0 --to 1 --amount 5")["position"].clone()).unwrap(),
        _ => _ = cluster.succeeds(&format!("return {} --amount 1", paid.get().unwrap())),
    };
    let cluster = after_losing_work(work, 1..2, Some("index-2"));
    let setting = setting_for(&gateway_at(&cluster, 0));
    let gateway = gateway_with(&cluster, 0, &setting);
    let page = once_served(&gateway, "/v1/events");
    let gap = gateway.api().get(400, &format!("/v1/events?after={}", text(&page["next"])));
    let inbox = format!("/v1/iso20022/messages?after={}", advice(&gap, "after=", " ").unwrap());
    let messages = gateway.api().get(200, &inbox)["messages"].clone();
    assert_eq!(column(messages.as_array().unwrap(), "type"), ["withheld"]);
}
