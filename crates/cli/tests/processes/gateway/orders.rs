//! Each kind of order, and what an idempotency key means.

use std::fs;

use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use tempfile::TempDir;

use super::harness::{Api, BICS, Banks, column, payment, text, with};
use crate::command::{self, DEADLINE, eventually, succeeds, until};
use crate::{localnet, shell};

#[test]
fn a_key_pays_once_and_is_refused_with_another_body() {
    let banks = Banks::start();
    let mut gateway = banks.gateway(0);
    let (api, body) = (gateway.api(), payment("2", BICS[1], "19.99"));
    let paid = api.post(200, "/v1/payments", "invoice/17", &body);
    assert_eq!([&paid["status"], &paid["to"], &paid["amount"]], ["done", "EP68-10", "19.99"]);

    // The repetition gets the first answer, though the BIC now leads nowhere.
    succeeds(banks.path(), "governor set-bic 1 OTHRDEFF --as 0 --key localnet/governor.key");
    gateway.stop();
    gateway.start();
    assert_eq!(api.post(200, "/v1/payments", "\"invoice/17\"", &body), paid);
    assert_eq!(api.get(200, "/v1/orders/invoice%2F17"), paid);
    api.post(400, "/v1/payments", "invoice/18", &body);
    for other in [json!({ "amount": "19.98" }), json!({ "to": "3" }), json!({ "details": "" })] {
        api.post(422, "/v1/payments", "invoice/17", &with(body.clone(), other));
    }
    api.post(422, "/v1/holds", "invoice/17", &with(body, json!({ "seconds": 60 })));

    // A refusal is as final as a payment.
    let large = payment("2", "3", "10000.00");
    let refused = api.post(402, "/v1/payments", "large", &large);
    assert_eq!([&refused["status"], &refused["refusal"]], ["refused", "insufficient_funds"]);
    succeeds(banks.path(), "transfer --from 4 --to 2 --amount 100.00");
    assert_eq!(api.post(402, "/v1/payments", "large", &large), refused);

    // The command has used the sequence that the gateway takes next.
    let proved = api.post(200, "/v1/payments?receipt=true", "next", &payment("2", "10", "1"));
    banks.write(
        "receipt.json",
        &json!({ "receipt": proved["receipt"], "position": proved["position"] }).to_string(),
    );
    succeeds(banks.path(), "receipt verify receipt.json");
    assert_eq!([2, 10].map(|account| banks.balance(account)), [1_010_000 - 2_099, 1_002_099]);
}

#[test]
fn two_banks_hold_accept_reject_and_return_and_their_statements_agree() {
    let banks = Banks::start();
    let gateways = [0, 1].map(|bank| banks.gateway(bank));
    let [payer, payee] = gateways.each_ref().map(|gateway| gateway.api());
    let hold = |key, amount, seconds: u32| {
        let body = with(payment("2", BICS[1], amount), json!({ "seconds": seconds, "details": "Für Zoë" }));
        payer.post(200, "/v1/holds", key, &body)
    };
    let [accepted, rejected] = [hold("a", "50.00", 600), hold("b", "7.00", 600)];
    let answer = |held: &Value, verb| format!("/v1/holds/{}/{verb}", text(&held["hold"]));
    let open = |api: &Api| api.get(200, "/v1/holds")["holds"].as_array().unwrap().clone();
    assert_eq!(column(&open(&payee), "details"), ["Für Zoë"; 2]);
    assert_eq!(payer.get(200, "/v1/accounts/2")["held"], "57.00");

    payer.post(404, &answer(&accepted, "accept"), "own", &json!({}));
    let paid = payee.post(200, &answer(&accepted, "accept"), "a", &json!({}));
    payee.post(200, &answer(&rejected, "reject"), "b", &json!({ "reason": "AC04" }));
    assert_eq!(payee.post(402, &answer(&rejected, "accept"), "c", &json!({}))["refusal"], "hold_resolved");

    let (back, part) =
        (format!("/v1/payments/{}/return", text(&paid["id"])), json!({ "amount": "30", "currency": "EUR" }));
    let returned = payee.post(200, &back, "r", &part);
    assert_eq!(payee.post(200, &back, "r", &part), returned);
    assert_eq!(payee.post(402, &back, "again", &part)["refusal"], "return_too_large");
    payer.post(404, &back, "r", &part);
    let recall = json!({ "from": "2", "to": BICS[1], "reference": accepted["reference"], "reason": "DUPL" });
    payer.post(200, "/v1/messages", "m", &recall);

    let story = |held: &Value| {
        let found = payer.get(200, &format!("/v1/search?reference={}", text(&held["reference"])));
        found["events"].as_array().unwrap().clone()
    };
    assert_eq!(column(&story(&accepted), "kind"), ["hold", "accept", "return", "message"]);
    assert_eq!(story(&rejected)[1]["reason"], "AC04");
    let forgotten = hold("d", "1.00", 1);
    until("the hold expires", || column(&story(&forgotten), "kind") == ["hold", "expire"]);
    assert!(open(&payer).is_empty() && open(&payee).is_empty());

    let statement = payer.get(200, "/v1/accounts/2/statement");
    let changes = column(statement["lines"].as_array().unwrap(), "change");
    assert_eq!(changes, ["-50.00", "-7.00", "0.00", "7.00", "30.00", "0.00", "-1.00", "1.00"]);
    assert_eq!(statement["closing"], "9980.00");
    assert_eq!(
        payer.get(200, "/v1/accounts/2/statement?since=2020-01-01T00:00:00+01:00")["lines"],
        statement["lines"]
    );
    let later = payer.get(200, &format!("/v1/accounts/2/statement?mark={}", text(&statement["mark"])));
    assert_eq!((&later["opening"], &later["lines"]), (&statement["closing"], &json!([])));
    assert_eq!(payee.get(200, "/v1/accounts")["accounts"][0]["balance"], "10020.00");
    banks.write(
        "receipt.json",
        &payer.get(200, &format!("/v1/accounts/2/receipts/{}", text(&paid["id"]))).to_string(),
    );
    assert_eq!(command::json(banks.path(), "receipt verify receipt.json")["position"], paid["position"]);
}

#[test]
fn a_bad_request_names_its_cause_and_leaves_its_key_unused() {
    let banks = Banks::start();
    let gateway = banks.gateway(0);
    let (api, sound) = (gateway.api(), payment("2", "3", "2.50"));
    for (wrong, cause) in [
        (json!({ "amount": 2.5 }), "amount: invalid type"),
        (json!({ "amount": "2.500" }), "2 decimals"),
        (json!({ "amount": "2,50" }), "like 2.50"),
        (json!({ "amount": "-2.50" }), "like 2.50"),
        (json!({ "amount": "0.00" }), "above 0"),
        (json!({ "amount": "9".repeat(30) }), "too large"),
        (json!({ "currency": "USD" }), "the account is in EUR"),
        (json!({ "currency": "JPY" }), "no currency JPY"),
        (json!({ "to": "EP95-2" }), "typing error"),
        (json!({ "to": "NONEDEFF" }), "no bank has the BIC"),
        (json!({ "reference": "INV-17" }), "reference: "),
        (json!({ "refrence": "" }), "unknown field `refrence`"),
        (json!({ "deadline": "soon" }), "deadline: "),
        (json!({ "details": "x".repeat(4097) }), "up to 4096 bytes"),
    ] {
        let problem = api.post(400, "/v1/payments", "key", &with(sound.clone(), wrong));
        assert!(text(&problem["message"]).contains(cause), "{problem}");
    }
    api.post(400, "/v1/holds", "key", &with(sound.clone(), json!({ "seconds": 0 })));
    api.post(400, "/v1/payments?wiat=1", "key", &sound);
    api.post(400, "/v1/payments", &"k".repeat(256), &sound);
    api.post(404, "/v1/payments/P99999-0/return", "key", &json!({}));
    api.get(400, "/v1/events?after=99999");
    assert_eq!(api.send("/v1/payments", &[], Some(&sound.to_string())).unwrap().0, 400);

    let saved_on_windows = format!("\u{feff}{sound}\r\n");
    assert_eq!(
        api.send("/v1/payments", &[("Idempotency-Key", "key")], Some(&saved_on_windows)).unwrap().0,
        200
    );
    let late = with(sound, json!({ "deadline": "2020-01-01T00:00:00+02:00" }));
    assert_eq!(api.post(402, "/v1/payments", "late", &late)["refusal"], "late");
    assert_eq!(banks.balance(3), 1_000_250);
}

#[test]
fn localnets_line_pays_and_an_order_in_a_halt_is_pending_and_then_settles_unasked() {
    let folder = TempDir::new().unwrap();
    let (_localnet, validators, suggestions) = localnet::start_in_full(folder.path());
    let curl = suggestions.lines().find(|line| line.trim().starts_with("curl")).unwrap();
    assert!(shell::succeeds(shell::shell(folder.path(), curl)).contains(r#""status":"done""#));

    let read = |file| fs::read_to_string(folder.path().join("localnet").join(file)).unwrap().trim().into();
    let http = reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
    let api = Api { http, url: read("gateway.url"), token: read("gateway.token"), timeout: DEADLINE };
    let signal_two = |signal| {
        for validator in &validators[2..] {
            kill_process(Pid::from_raw(validator["pid"].as_i64().unwrap() as i32).unwrap(), signal).unwrap();
        }
    };
    signal_two(Signal::STOP);
    let answer = api.try_post("/v1/payments?wait=1", "halted", &payment("0", "2", "1.00"));
    signal_two(Signal::CONT);
    assert_eq!(
        answer.map(|(status, order)| (status, order["status"].clone())).unwrap(),
        (202, json!("pending"))
    );
    until("it settles", || command::json(folder.path(), "balance 2")["balance"] == 1_000_350);
    eventually("the gateway knows", || {
        api.send("/v1/orders/halted", &[], None).ok().filter(|it| it.0 == 200)
    });
}

#[test]
fn a_return_whose_proof_the_ledger_refuses_gets_402_since_something_was_sent() {
    let banks = Banks::start();
    let gateway =
        banks.gateway_with(0, &format!("store = 'store'\n{}", banks.caller("watcher", "accounts = [10]")));
    let paid = gateway.api().post(200, "/v1/payments?wait=60", "key", &payment("2", "10", "1.00"));
    let path = format!("/v1/payments/{}/return?wait=60", text(&paid["id"]));
    gateway.as_caller("watcher").post(402, &path, "back", &json!({}));
}
