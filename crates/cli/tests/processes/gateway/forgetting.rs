//! The log alone says what became of each key, whatever happens to a store, a signing key or a caller's name.

use std::thread;

use epochal_iso20022::samples::uetr;
use serde_json::{Value, json};

use super::harness::{Api, BICS, Banks, Gateway, payment, text, with};
use super::postgres::Postgres;
use super::restores::run;
use crate::command::{eventually, fails, succeeds, until};
use crate::shell;

const PAY: &str = "/v1/payments";

fn restart_after(banks: &Banks, gateway: &mut Gateway, script: &str) {
    gateway.kill();
    run(banks, script);
    gateway.start();
}

/// Replaces the key of bank 0's client. A gateway has the new one from its next start.
fn replace_key(banks: &Banks) {
    let key = succeeds(banks.path(), "keygen new.key");
    succeeds(banks.path(), &format!("member rotate-client 0 {key} --as 0 --key localnet/operator-0.key"));
    run(banks, "mv new.key localnet/client.key");
}

/// Repeats a payment for as long as the guide says to.
fn settle(api: &Api, key: &str, body: &Value) -> (u16, Value) {
    eventually("an outcome", || api.try_post(PAY, key, body).ok().filter(|it| ![202, 503].contains(&it.0)))
}

fn in_a_run(to: &str, amount: &str) -> Value {
    with(payment("2", to, amount), json!({ "reference": uetr(1) }))
}

#[test]
fn every_kind_of_order_has_its_first_answer_after_the_store_is_lost_and_no_other_body_has() {
    let banks = Banks::start();
    let mut gateway = banks.gateway(0);
    let (api, mut orders) = (gateway.api(), Vec::new());
    let mut order = |status, path: &str, body: Value, changes: Value| {
        let answer = api.post(status, path, &orders.len().to_string(), &body);
        orders.push((status, path.to_owned(), body, changes, answer.clone()));
        answer
    };
    let [soon, later] = ["2100-01-01T00:00:00Z", "2101-01-01T00:00:00Z"];
    let paid = order(200, PAY, in_a_run("3", "5"), json!({ "to": "4", "amount": "6", "deadline": soon }));
    let whole =
        order(200, PAY, in_a_run("4", "5"), json!({ "from": "3", "reference": uetr(2), "details": "" }));
    order(200, "/v1/payments?new=true", in_a_run("4", "5"), json!({ "currency": "USD" }));
    order(200, PAY, payment("2", BICS[1], "1"), json!({ "to": BICS[0] }));
    order(200, PAY, with(in_a_run("4", "5"), json!({ "deadline": soon })), json!({ "deadline": later }));
    order(402, PAY, with(in_a_run("4", "5"), json!({ "deadline": "1971-01-01T00:00:00Z" })), json!({}));
    let hold = with(payment("3", "2", "9"), json!({ "seconds": 600, "details": "May" }));
    for verb in ["accept", "reject"] {
        let held = order(200, "/v1/holds", hold.clone(), json!({ "seconds": 60, "details": "Jun" }));
        for status in [200, 402] {
            order(
                status,
                &format!("/v1/holds/{}/{verb}", text(&held["hold"])),
                json!({}),
                json!({ "reason": "X" }),
            );
        }
    }
    let back = |paid: &Value| format!("/v1/payments/{}/return", text(&paid["id"]));
    for status in [200, 200, 402] {
        order(status, &back(&paid), json!({ "amount": "2", "currency": "EUR" }), json!({ "amount": "1" }));
    }
    order(200, &back(&whole), json!({}), json!({ "reason": "AC04" }));
    order(
        200,
        "/v1/messages",
        json!({ "from": "2", "to": "10", "reference": uetr(1) }),
        json!({ "to": "3" }),
    );
    let events = api.events().len();

    succeeds(banks.path(), "governor set-bic 1 OTHRDEFF --as 0 --key localnet/governor.key");
    for is_asked_first in [true, false] {
        restart_after(&banks, &mut gateway, "rm -r store-0");
        for (status, path, body, changes, answer) in &orders {
            let key = text(&answer["key"]);
            if is_asked_first {
                assert_eq!(api.get(*status, &format!("/v1/orders/{key}")), *answer);
            }
            for (field, value) in changes.as_object().unwrap() {
                api.post(422, path, key, &with(body.clone(), json!({ field: value })));
            }
            assert_eq!(api.post(*status, path, key, body), *answer);
        }
        api.get(404, "/v1/orders/unused");
    }
    assert_eq!(api.events().len(), events);
}

#[test]
fn an_order_that_was_called_off_stays_so_when_the_store_goes_back_or_is_lost() {
    let banks = Banks::start();
    let mut gateway = banks.gateway(0);
    let (api, body) = (gateway.api(), with(payment("2", "10", "9"), json!({ "details": "Rent" })));
    api.post(200, PAY, "first", &payment("4", "5", "1"));
    replace_key(&banks);
    let pending = api.post(202, PAY, "key", &body);
    succeeds(banks.path(), &format!("void client:0 {} --key localnet/client.key", pending["sequence"]));
    restart_after(&banks, &mut gateway, "cp -a store-0 backup");
    let called_off = api.post(402, PAY, "key", &body);
    assert_eq!(called_off["status"], "called_off");
    for loss in ["rm -r store-0", "rm -r store-0; mv backup store-0"] {
        restart_after(&banks, &mut gateway, loss);
        assert_eq!(api.post(402, PAY, "key", &body), called_off);
    }
    assert_eq!(banks.balance(10), 1_000_000);
}

#[test]
fn an_order_that_waited_beside_the_commands_like_payment_gets_an_outcome_which_a_backup_cannot_change() {
    let banks = Banks::start();
    let mut gateway = banks.gateway(0);
    let api = gateway.api();
    api.post(200, PAY, "first", &payment("4", "5", "1"));
    replace_key(&banks);
    api.post(202, PAY, "key", &in_a_run("3", "6000"));
    succeeds(banks.path(), &format!("transfer --from 2 --to 4 --amount 6000.00 --reference {}", uetr(1)));
    restart_after(&banks, &mut gateway, "cp -a store-0 backup");
    let outcome =
        || eventually("an outcome", || api.send("/v1/orders/key", &[], None).ok().filter(|it| it.0 != 202));
    let refused = outcome();
    assert_eq!(refused.0, 402, "{refused:?}");

    api.post(200, PAY, "funds", &payment("4", "2", "6000"));
    restart_after(&banks, &mut gateway, "rm -r store-0; mv backup store-0");
    assert_eq!((outcome(), banks.balance(3)), (refused, 1_000_000));
}

#[test]
fn a_gateway_with_a_replaced_key_fails_its_probe_and_the_other_site_finishes_its_order_unasked() {
    let (banks, postgres) = (Banks::start(), Postgres::new());
    let stale = banks.gateway_with(0, &postgres.setting());
    stale.api().post(200, PAY, "first", &payment("4", "5", "1"));
    let health = |gateway: &Gateway| gateway.api().send("/health", &[], None).unwrap().0;
    until("it is healthy", || health(&stale) == 200);
    replace_key(&banks);
    let fresh = banks.gateway_with(0, &postgres.setting());
    fresh.api().post(200, PAY, "second", &payment("4", "5", "1"));

    stale.api().post(202, "/v1/payments?wait=0", "key", &payment("2", "10", "9"));
    until("the order is paid", || banks.balance(10) == 1_000_900);
    until("only the stale one fails its probe", || (health(&stale), health(&fresh)) == (503, 200));
}

#[test]
fn a_renamed_caller_pays_no_key_again_and_two_callers_keep_their_keys_apart() {
    let banks = Banks::start();
    let settings = format!("store = 'store'\n{}", banks.caller("old", "clients = [0]"));
    let mut gateway = banks.gateway_with(0, &settings);
    let (api, body, config) =
        (gateway.as_caller("old"), payment("2", "10", "1"), format!("{}.toml", gateway.host));
    let paid = api.post(200, PAY, "key", &body);
    gateway.kill();
    run(&banks, &format!("sed -i \"s/name = 'old'/name = 'new'/\" {config}"));
    fails(banks.path(), &gateway.line, 1, "add `id = \"old\"`");

    // With a new token too, only the like order under the same key gives it away.
    let api = Api { token: "another-token-of-the-same-system".into(), ..api };
    banks.write("old.token", &api.token);
    for loss in ["true", "rm -r store"] {
        restart_after(&banks, &mut gateway, loss);
        // The kill may have come before the outcome was stored.
        let names = [text(&paid["id"]).to_owned(), format!("sequence {}", paid["sequence"])];
        let doubt = api.post(409, PAY, "key", &body);
        assert!(names.iter().any(|name| text(&doubt["message"]).contains(name)), "{doubt}");
    }
    restart_after(&banks, &mut gateway, &format!("sed -i \"/name = 'new'/a id = 'old'\" {config}"));
    gateway.api().get(404, "/v1/orders/key");
    assert_ne!(gateway.api().post(200, PAY, "key", &body)["id"], paid["id"]);
    assert_eq!(api.post(200, PAY, "key", &body), paid);
    assert_eq!(banks.balance(10), 1_000_200);
}

#[test]
fn two_gateways_that_share_no_store_pay_each_key_once() {
    let banks = Banks::start();
    let gateways = ["a", "b"].map(|store| banks.gateway_with(0, &format!("store = '{store}'")));
    let apis = gateways.each_ref().map(Gateway::api);
    thread::scope(|scope| {
        for caller in 0..8 {
            let apis = &apis;
            scope.spawn(move || {
                for nth in 0..4 {
                    let at = |site: usize| {
                        settle(&apis[site % 2], &format!("{caller}-{nth}"), &payment("2", "10", "1"))
                    };
                    assert_eq!(at(caller), (200, at(caller + 1).1));
                }
            });
        }
    });
    assert_eq!(banks.balance(10), 1_003_200);
}

#[test]
fn a_dump_that_is_loaded_under_two_running_gateways_pays_no_key_again() {
    go_back_under_two_gateways(
        &[r"\c store", "CREATE TABLE dump AS TABLE epochal_gateway"],
        &[r"\c store", "TRUNCATE epochal_gateway; INSERT INTO epochal_gateway TABLE dump"],
    );
}

#[test]
fn a_database_that_is_made_again_from_a_template_under_two_running_gateways_pays_no_key_again() {
    let back_up = [
        "ALTER DATABASE store ALLOW_CONNECTIONS false",
        "SELECT pg_sleep(1)",
        "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE datname = 'store'",
        "CREATE DATABASE copy TEMPLATE store",
        "ALTER DATABASE store ALLOW_CONNECTIONS true",
    ];
    go_back_under_two_gateways(
        &back_up,
        &["DROP DATABASE store (FORCE)", "CREATE DATABASE store TEMPLATE copy"],
    );
}

/// The gateways use the database `store`, and the statements are run from another.
fn go_back_under_two_gateways(back_up: &[&str], restore: &[&str]) {
    let (banks, postgres) = (Banks::start(), Postgres::new());
    let run = |statements: &[&str]| {
        let mut psql = postgres.psql(r"\set ON_ERROR_STOP on");
        psql.args(statements.iter().flat_map(|statement| ["-c", statement]));
        shell::succeeds(psql);
    };
    run(&["CREATE DATABASE store"]);
    let gateways =
        [0, 1].map(|_| banks.gateway_with(0, &postgres.setting().replace("/postgres'", "/store'")));
    let ([busy, idle], body) = (gateways.each_ref().map(Gateway::api), payment("2", "10", "9"));
    for (key, api) in [("a", &busy), ("b", &idle)] {
        api.post(200, PAY, key, &payment("2", "5", "1"));
    }
    run(back_up);
    let (_, paid) = settle(&busy, "key", &body);
    let banks = banks.while_down(|| {
        run(restore);
        // Both come before the first can learn that its sequence is taken.
        let hasty = Api { timeout: std::time::Duration::from_secs(1), ..idle.clone() };
        _ = hasty.try_post("/v1/payments?wait=0", "another", &payment("2", "5", "1"));
        _ = hasty.try_post("/v1/payments?wait=0", "key", &body);
    });
    assert_eq!(settle(&idle, "key", &body), (200, paid));
    assert_eq!(banks.balance(10), 1_000_900);
}

#[test]
fn an_order_that_was_paid_and_that_the_promoted_standby_lacks_is_not_paid_again() {
    let (banks, mut postgres) = (Banks::start(), Postgres::new());
    let gateway = banks.gateway_with(0, &postgres.setting());
    let (api, body) = (gateway.api(), in_a_run("10", "9"));
    api.post(200, PAY, "may", &body);
    postgres.restart_after("cp -a data standby");
    let (status, paid) = settle(&api, "june", &body);
    postgres.restart_after("rm -r data; mv standby data");
    assert_eq!((status, settle(&api, "june", &body)), (200, (200, paid)));
    assert_eq!(banks.balance(10), 1_001_800);
}
