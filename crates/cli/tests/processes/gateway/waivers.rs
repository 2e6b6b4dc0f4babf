//! A gateway begins on an empty store after the governors have waived entries of its own.

use std::fs;
use std::path::Path;

use rustix::process::Signal;
use serde_json::Value;

use super::harness::{Gateway, column, text, token_of};
use super::lone_endpoint::gateway_at;
use super::postgres::Postgres;
use super::two_reads::while_flipping;
use crate::cluster::Cluster;
use crate::command::{eventually, until};
use crate::waived_statements::{after_losing_some_of, after_losing_work};

/// What an answer's message has between two texts.
fn advice<'a>(answer: &'a Value, before: &str, after: &str) -> Option<&'a str> {
    answer["message"].as_str()?.rsplit_once(before)?.1.split(after).next()
}

/// A gateway with these settings too, whose caller `other` has no account that anything has named.
fn with_two_callers(cluster: &Cluster, more: &str) -> Gateway {
    drop(gateway_at(cluster, 0));
    fs::write(cluster.path().join("other.token"), token_of("other")).unwrap();
    let callers = "{ name = 'bank', token_file = 'bank.token', clients = [0] }, \
                   { name = 'other', token_file = 'other.token', clients = [77] }";
    let settings = format!("{more}\nstore = 'store'\ncallers = [{callers}]");
    Gateway::new(cluster.path(), "site.toml --trust-file site.trust", &settings)
}

fn events(gateway: &Gateway, caller: &str, after: &str) -> (u16, Value) {
    let (status, body) =
        gateway.as_caller(caller).send(&format!("/v1/events?after={after}"), &[], None).unwrap();
    (status, body.parse().unwrap())
}

#[test]
fn a_waived_movement_is_passed_and_only_its_own_callers_are_told_of_it() {
    let work = |cluster: &Cluster, _| _ = cluster.succeeds("transfer --from 0 --to 1 --amount 5");
    let cluster = after_losing_work(work, 1..2, Some("index-2"));
    let start = |more| with_two_callers(&cluster, more);

    // That is a setting of 486dc0ef.
    let gateway = start("waived_through = [1]");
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
fn the_overview_is_shown_while_a_payment_waits_whose_queuing_was_waived() {
    let pay = "transfer --from 0 --to 1 --amount 5";
    let cluster =
        after_losing_some_of(["queue add --from 0 --to 1 --amount 5", pay, pay], 1, Some("index-2"));
    let (status, page) = gateway_at(&cluster, 0).api().send("/treasury/overview", &[], None).unwrap();
    assert_eq!(status, 200, "the page has no overview: {page}");
    let page: Value = page.parse().unwrap();
    assert!(
        page["queued"]["count"].is_null() && text(&page["queued"]["unknown"]).contains("does not hold"),
        "{page}"
    );
    assert_ne!(page["accounts"]["count"], 0);
}

/// A network whose second of three payments is waived.
fn without_a_payment() -> Cluster {
    let work = |cluster: &Cluster, _| _ = cluster.succeeds("transfer --from 0 --to 1 --amount 5");
    after_losing_work(work, 1..2, Some("index-2"))
}

/// Takes the first segment of a running node away, and returns what puts it back.
fn without_first_segment(cluster: &mut Cluster) -> impl FnOnce(&mut Cluster) + use<> {
    let files = fs::read_dir(cluster.home(0).data()).unwrap().map(|file| file.unwrap().path());
    let is_log = |file: &std::path::PathBuf| file.file_name().unwrap().to_str().unwrap().starts_with("log-");
    let (first, away) = (files.filter(is_log).min().unwrap().with_extension(""), cluster.path().join("away"));
    let shift = |cluster: &mut Cluster, from: &Path, to: &Path| {
        cluster.terminate(0);
        fs::rename(from, to).unwrap();
        cluster.start(0);
    };
    shift(cluster, &first, &away);
    move |cluster| shift(cluster, &away, &first)
}

/// Waits until a gateway says that its feed has stalled at an entry which is not waived.
fn await_stall(gateway: &Gateway) {
    until("the feed stalls", || {
        let (status, answer) = events(gateway, "bank", "0");
        assert_eq!(status, 503, "sound events were dropped: {answer}");
        text(&answer["message"]).contains("which is not waived")
    });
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
    let (mut cluster, postgres) = (without_a_payment(), Postgres::new());
    drop(gateway_at(&cluster, 0));
    let start = |cluster: &Cluster| {
        let callers = "callers = [{ name = 'bank', token_file = 'bank.token', clients = [0] }]";
        let settings = format!("{}\n{callers}", postgres.setting());
        Gateway::new(cluster.path(), "site.toml --trust-file site.trust", &settings)
    };
    let put_back = without_first_segment(&mut cluster);
    let stalled = start(&cluster);
    await_stall(&stalled);
    stalled.signal(Signal::STOP);
    put_back(&mut cluster);
    let page = once_served(&start(&cluster), "/v1/events");
    let _never_put_back = without_first_segment(&mut cluster);
    stalled.signal(Signal::CONT);
    assert_eq!(once_served(&stalled, "/v1/events")["events"], page["events"]);
}

#[test]
fn an_outage_before_a_waiver_stalls_only_its_own_callers_and_takes_none_of_their_events() {
    let mut cluster = without_a_payment();
    let put_back = without_first_segment(&mut cluster);
    let gateway = with_two_callers(&cluster, "");
    await_stall(&gateway);
    eventually("the other caller is served", || (events(&gateway, "other", "0").0 == 200).then_some(()));
    gateway.as_caller("other").get(200, "/treasury/overview");
    put_back(&mut cluster);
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
    let gateway = gateway_at(&cluster, 0);
    let page = once_served(&gateway, "/v1/events");
    let gap = gateway.api().get(400, &format!("/v1/events?after={}", text(&page["next"])));
    let inbox = format!("/v1/iso20022/messages?after={}", advice(&gap, "after=", " ").unwrap());
    let messages = gateway.api().get(200, &inbox)["messages"].clone();
    assert_eq!(column(messages.as_array().unwrap(), "type"), ["withheld"]);
}

#[test]
fn pruning_changes_no_answer_around_a_gap() {
    let (cluster, postgres) = (without_a_payment(), Postgres::new());
    drop(gateway_at(&cluster, 0));
    let callers = "callers = [{ name = 'bank', token_file = 'bank.token', clients = [0] }]";
    let settings = format!("{}\n{callers}", postgres.setting());
    let mut gateway = Gateway::new(cluster.path(), "site.toml --trust-file site.trust", &settings);
    let before = text(&once_served(&gateway, "/v1/events")["next"]).to_owned();
    let beyond = advice(&events(&gateway, "bank", &before).1, "after=", " ").unwrap().to_owned();
    let answers = |gateway: &Gateway| ["0", &before, &beyond].map(|after| events(gateway, "bank", after));
    let kept = answers(&gateway);
    assert_eq!(kept.each_ref().map(|(status, _)| *status), [200, 400, 200]);

    // Nor is the gap passed unawares if the store goes back to before it during a call.
    postgres.sql("CREATE TABLE other (LIKE epochal_gateway)");
    while_flipping(&postgres, || (0..40).for_each(|_| assert_ne!(events(&gateway, "bank", &before).0, 200)));

    gateway.restart_with("keep_events_for = '1s'");
    let stored = "SELECT count(*) FROM epochal_gateway WHERE key >= 'E' AND key < 'F'";
    until("the store has no event", || postgres.sql(stored) == "0");
    assert_eq!(answers(&gateway), kept);
}
