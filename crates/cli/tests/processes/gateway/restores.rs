//! A store that is lost, or goes back to an older copy.

use std::fs;

use epochal_iso20022::samples::{pacs008, transfer, uetr};
use epochal_protocol::limits::FENCE_STEP;
use serde_json::{Value, json};

use super::harness::{BICS, Banks, payment, text, with};
use super::postgres::Postgres;
use crate::command::{self, eventually, succeeds, until};
use crate::shell;

pub fn run(banks: &Banks, script: &str) {
    shell::succeeds(shell::shell(banks.path(), script));
}

#[test]
fn a_key_keeps_its_outcome_when_the_store_is_restored_and_when_it_is_lost() {
    let banks = Banks::start();
    let mut gateway = banks.gateway(0);
    let (api, mut orders) = (gateway.api(), Vec::new());
    let mut order = |status, path: &str, body: Value| {
        let answer = api.post(status, path, &orders.len().to_string(), &body);
        orders.push((status, path.to_owned(), body, answer.clone()));
        answer
    };
    order(200, "/v1/payments", payment("2", "10", "1.00"));
    gateway.stop();
    run(&banks, "cp -a store-0 backup");
    gateway.start();
    order(200, "/v1/payments", with(payment("2", BICS[1], "1.00"), json!({ "details": "Rent" })));
    order(402, "/v1/payments", payment("2", "10", "15000.00"));
    let held = order(200, "/v1/holds", with(payment("3", "2", "9000.00"), json!({ "seconds": 600 })));
    order(200, &format!("/v1/holds/{}/accept", text(&held["hold"])), json!({}));

    for loss in ["rm -r store-0; mv backup store-0", "rm -r store-0"] {
        gateway.kill();
        run(&banks, loss);
        gateway.start();
        api.post(200, "/v1/payments", loss, &payment("2", "10", "1.00"));
        for (key, (status, path, body, answer)) in orders.iter().enumerate() {
            if key == 2 {
                api.post(422, path, "2", &payment("2", "10", "5.00"));
            }
            assert_eq!(api.post(*status, path, &key.to_string(), body), *answer);
        }
    }
    assert_eq!(banks.balance(10), 1_000_400);
}

#[test]
fn an_order_with_its_callers_reference_keeps_its_outcome_and_a_like_one_is_new() {
    let banks = Banks::start();
    let mut gateway = banks.gateway(0);
    let (api, body) = (gateway.api(), with(payment("2", "3", "9.00"), json!({ "reference": uetr(1) })));
    let paid = api.post(200, "/v1/payments", "pay", &body);
    let (back, part) =
        (format!("/v1/payments/{}/return", text(&paid["id"])), json!({ "amount": "2", "currency": "EUR" }));
    let returned = api.post(200, &back, "return", &part);
    gateway.kill();
    fs::remove_dir_all(banks.path().join("store-0")).unwrap();
    gateway.start();

    for (path, body, first) in [("/v1/payments", &body, &paid), (&back, &part, &returned)] {
        assert_eq!(api.post(200, path, text(&first["key"]), body), *first);
    }
    assert_eq!(banks.balance(3), 1_000_700);
    let second = api.post(200, "/v1/payments?new=true", "another", &body);
    assert_eq!(api.post(200, "/v1/payments", "another", &body), second);
    assert_eq!(banks.balance(3), 1_001_600);
}

#[test]
fn a_new_order_that_a_backup_has_as_pending_is_not_paid_again_after_a_fence_moved_it() {
    let banks = Banks::start();
    let mut gateway = banks.gateway(0);
    let (api, body) = (gateway.api(), payment("2", "10", "9.00"));
    api.post(200, "/v1/payments", "first", &payment("2", "10", "1.00"));
    let banks = banks.while_down(|| {
        api.post(202, "/v1/payments?new=true&wait=0", "key", &body);
        gateway.kill();
    });
    run(&banks, "cp -a store-0 backup");
    banks.gateway_with(0, "store = 'other'").api().post(
        200,
        "/v1/payments",
        "fence",
        &payment("4", "5", "1"),
    );
    gateway.start();
    let paid = api.post(200, "/v1/payments?new=true", "key", &body);
    gateway.kill();
    run(&banks, "rm -r store-0; mv backup store-0");
    gateway.start();

    let call = || api.try_post("/v1/payments?new=true", "key", &body).ok();
    let status = || eventually("an answer", || call().filter(|(status, _)| ![202, 503].contains(status))).0;
    assert_eq!((status(), status(), banks.balance(10)), (200, 200, 1_001_000));
    assert_eq!(api.get(200, "/v1/orders/key"), paid);
    api.post(200, "/v1/payments?new=true", "another", &body);
}

#[test]
fn a_forgotten_refusal_is_not_tried_again_and_hides_no_attempt_that_paid() {
    let banks = Banks::start();
    let mut gateway =
        banks.gateway_with(0, &format!("store = 'store-0'\n{}", banks.caller("both", "clients = [0, 1]")));
    let (api, body) =
        (gateway.as_caller("both"), with(payment("2", "3", "15000.00"), json!({ "reference": uetr(1) })));
    let first = api.post(402, "/v1/payments", "first", &body);
    api.post(200, "/v1/payments", "funding", &payment("4", "2", "9000.00"));
    let second = api.post(200, "/v1/payments", "second", &body);
    let held = api.post(200, "/v1/holds", "hold", &with(payment("2", "10", "1"), json!({ "seconds": 600 })));
    let accept = format!("/v1/holds/{}/accept", text(&held["hold"]));
    assert_eq!(api.post(402, &accept, "accept", &json!({}))["refusal"], "not_payee");
    gateway.kill();
    fs::remove_dir_all(banks.path().join("store-0")).unwrap();
    gateway.start();
    assert_eq!(api.post(402, &accept, "accept", &json!({}))["refusal"], "not_payee");
    assert_eq!(api.post(402, "/v1/payments", "first", &body), first);
    assert_eq!(api.post(200, "/v1/payments", "second", &body), second);
}

/// Repeats an order whose first request, one sequence beyond the next, comes only afterwards. Returns the cents that were paid.
fn paid_with_a_late_request(is_overtaken: bool) -> u64 {
    let banks = Banks::start();
    let first = banks.gateway(0).api().post(200, "/v1/payments", "first", &payment("4", "5", "1.00"));
    let late = first["sequence"].as_u64().unwrap() + 2;
    let pay = format!("transfer --from 2 --to 10 --amount 1.00 --reference {}", uetr(1));
    succeeds(banks.path(), &format!("{pay} --sequence {late} --sign-to late.json"));
    if is_overtaken {
        succeeds(banks.path(), &format!("void client:0 {} --key localnet/client.key", late + 1));
    }
    let body = with(payment("2", "10", "1.00"), json!({ "reference": uetr(1) }));
    banks.gateway(0).api().post(200, "/v1/payments", "repeated", &body);
    let late = command::run(banks.path(), "submit late.json");
    assert!(late.2.contains("the sequence went to a fence"), "{late:?}");
    banks.balance(10) - 1_000_000
}

#[test]
fn a_forgotten_request_that_a_later_one_overtook_cannot_settle_beside_its_repetition() {
    assert_eq!(paid_with_a_late_request(true), 100);
}

#[test]
fn a_forgotten_request_of_which_the_ledger_shows_no_sign_cannot_settle_beside_its_repetition() {
    assert_eq!(paid_with_a_late_request(false), 100, "it was paid twice");
}

#[test]
fn a_repetition_waits_out_a_halt_and_the_farthest_request_that_a_lost_store_could_sign_never_settles() {
    let banks = Banks::start();
    let mut gateway = banks.gateway(0);
    let (api, body) = (gateway.api(), with(payment("2", "10", "1.00"), json!({ "reference": uetr(1) })));
    let first = api.post(200, "/v1/payments", "first", &payment("4", "5", "1.00"));
    let late = first["sequence"].as_u64().unwrap() + FENCE_STEP;
    let pay = format!("transfer --from 2 --to 10 --amount 1.00 --reference {}", uetr(1));
    succeeds(banks.path(), &format!("{pay} --sequence {late} --sign-to late.json"));
    gateway.kill();
    run(&banks, "rm -r store-0");
    gateway.start();
    api.get(200, "/v1/accounts/2");
    let banks = banks.while_down(|| _ = api.post(503, "/v1/payments", "repeated", &body));
    let is_paid = || api.try_post("/v1/payments", "repeated", &body).is_ok_and(|(status, _)| status == 200);
    until("it is paid", is_paid);
    command::run(banks.path(), "submit late.json");
    assert_eq!(banks.balance(10), 1_000_100);
}

#[test]
fn a_gateway_fences_past_a_sequence_that_the_command_took_and_the_commands_waiting_key_pays_once() {
    let banks = Banks::start();
    let pay = "transfer --from 2 --to 10 --amount 1.00 --idempotency-key waiting";
    succeeds(banks.path(), &format!("{pay} --sign-to waiting.json"));
    succeeds(banks.path(), &format!("void client:0 {} --key localnet/client.key", 2 * FENCE_STEP));
    let paid = banks.gateway(0).api().post(200, "/v1/payments", "key", &payment("4", "5", "1.00"));
    assert_eq!(paid["sequence"].as_u64().unwrap() / FENCE_STEP, 3);
    (0..2).for_each(|_| _ = succeeds(banks.path(), pay));
    assert_eq!(banks.balance(10), 1_000_100);
}

#[test]
fn a_database_that_fails_over_to_a_lagging_copy_pays_nothing_again_and_hides_no_event() {
    let (banks, mut postgres) = (Banks::start(), Postgres::new());
    let gateways = [0, 1].map(|_| banks.gateway_with(0, &postgres.setting()));
    let apis = gateways.each_ref().map(|gateway| gateway.api());
    let call = |site: usize, path: &str, key: &str, body: Option<&str>| {
        eventually("an answer", || {
            let (status, answer) = apis[site].send(path, &[("Idempotency-Key", key)], body).ok()?;
            (![202, 503].contains(&status) && !answer.contains("PDNG")).then_some(answer)
        })
    };
    let pay = |site, key: &str| call(site, "/v1/payments", key, Some(&payment("2", "10", "1").to_string()));
    let message = pacs008("M-1", &[transfer(&uetr(1), "5.00", BICS[0], BICS[1])]);
    let send = |site| call(site, "/v1/iso20022/messages?account=2", "", Some(&message));
    pay(1, "before");
    postgres.restart_after("cp -a data standby");
    let paid = pay(0, "lost");
    assert!(send(0).contains("ACSP"));
    let events = [0, 1].map(|site| call(site, "/v1/events", "", None));

    postgres.restart_after("rm -r data; mv standby data");
    assert_eq!([0, 1].map(|site| call(site, "/v1/events", "", None)), events);
    assert_eq!(pay(1, "lost"), paid);
    assert!(send(1).contains("ACSP"));
    assert_eq!(banks.balance(2), 999_300);
}

#[test]
fn a_store_that_is_built_again_gives_the_events_of_two_clients_the_same_cursors() {
    let banks = Banks::start();
    let settings = format!("store = 'store'\n{}", banks.caller("both", "clients = [0, 1]"));
    let mut gateway = banks.gateway_with(0, &settings);
    let (api, mut events) = (gateway.as_caller("both"), Vec::new());
    for key in ["a", "b", "c"] {
        api.post(200, "/v1/payments", key, &payment("2", "10", "1.00"));
        events = api.events();
    }
    gateway.kill();
    fs::remove_dir_all(banks.path().join("store")).unwrap();
    gateway.start();
    assert_eq!(
        api.get(200, &format!("/v1/events?after={}", events[2]["cursor"].as_str().unwrap()))["events"],
        json!(events[3..])
    );
    assert_eq!(api.events(), events);
}
