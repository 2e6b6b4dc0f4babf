//! What a token reaches, and how it is protected on its way.

use serde_json::json;

use super::harness::{Api, Banks, column, payment, text, with};
use crate::command::{fails, until};

#[test]
fn a_caller_reaches_only_its_own_accounts_keys_holds_and_events() {
    let banks = Banks::start();
    let callers =
        banks.caller("cards", "accounts = [2]") + &banks.caller("audit", "accounts = [10]\nread_only = true");
    let gateway = banks.gateway_with(0, &format!("store = 'store'\n{callers}"));
    let [bank, cards, audit, stranger] =
        ["bank", "cards", "audit", "stranger"].map(|name| gateway.as_caller(name));
    let paid = bank.post(200, "/v1/payments", "key", &payment("3", "4", "1.00"));
    let held =
        bank.post(200, "/v1/holds", "hold", &with(payment("3", "4", "1.00"), json!({ "seconds": 600 })));
    let (id, hold) = (text(&paid["id"]), text(&held["hold"]));

    bank.get(403, &format!("/v1/accounts/{}", epochal_protocol::state_tree::supply_account(0)));
    cards.get(404, "/v1/orders/key");
    cards.post(403, "/v1/payments", "key", &payment("3", "4", "1.00"));
    cards.post(403, "/v1/messages", "key", &json!({ "from": "3", "to": "4" }));
    for path in
        [format!("holds/{hold}/accept"), format!("holds/{hold}/reject"), format!("payments/{id}/return")]
    {
        cards.post(404, &format!("/v1/{path}"), "key", &json!({}));
    }
    for path in ["3".into(), "3/statement".into(), format!("3/receipts/{id}"), "99".into()] {
        cards.get(403, &format!("/v1/accounts/{path}"));
    }
    cards.get(404, &format!("/v1/accounts/2/receipts/{id}"));
    assert_eq!(
        cards.get(200, &format!("/v1/search?reference={}", text(&paid["reference"])))["events"],
        json!([])
    );
    assert_eq!(cards.get(200, "/v1/holds")["holds"], json!([]));

    let own = cards.post(200, "/v1/payments", "key", &payment("2", "10", "5.00"));
    assert_ne!(own["reference"], paid["reference"]);
    assert_eq!(column(&cards.events(), "change"), ["-5.00"]);
    assert_eq!(
        column(cards.get(200, "/v1/accounts")["accounts"].as_array().unwrap(), "balance"),
        ["9995.00"]
    );
    // This account is another client's, so its events come from a second feed.
    assert_eq!(column(&audit.events(), "change"), ["10000.00", "5.00"]);
    audit.post(403, "/v1/payments", "key", &payment("10", "2", "1.00"));

    for (path, methods) in bank.get(200, "/openapi.json")["paths"].as_object().unwrap() {
        for method in methods.as_object().unwrap().keys() {
            assert_eq!(stranger.send(path, &[], (method == "post").then_some("")).unwrap().0, 401, "{path}");
        }
    }
}

#[test]
fn a_gateway_serves_tls_health_and_metrics_and_keeps_its_store_to_itself() {
    let banks = Banks::start();
    let made = rcgen::generate_simple_self_signed(["gateway.test".into()]).unwrap();
    banks.write("tls.pem", &made.cert.pem());
    banks.write("tls.key", &made.signing_key.serialize_pem());
    let mut gateway =
        banks.gateway_with(0, "store = 'store'\ntls = { certificate = 'tls.pem', key = 'tls.key' }");
    let (plain, address) = (gateway.api(), format!("{}:17600", gateway.host).parse().unwrap());
    let trusted = reqwest::Certificate::from_der(made.cert.der()).unwrap();
    let http =
        reqwest::Client::builder().no_proxy().tls_certs_only([trusted]).resolve("gateway.test", address);
    let secure =
        Api { http: http.build().unwrap(), url: "https://gateway.test:17600".into(), ..plain.clone() };
    secure.post(200, "/v1/payments", "key", &payment("2", "3", "1.00"));
    assert!(plain.send("/v1/accounts", &[], None).is_err());

    let admin = Api { url: format!("http://{}:17601", gateway.host), ..plain };
    until("it is healthy", || admin.send("/health", &[], None).unwrap().0 == 200);
    assert!(admin.send("/metrics", &[], None).unwrap().1.contains("epochal_gateway_signed_total 1\n"));
    secure.get(404, "/metrics");

    fails(banks.path(), &gateway.line, 1, "another gateway is using it");
    gateway.stop();
    fails(banks.path(), &gateway.line.replace("bank-0", "bank-1"), 1, "belongs to client 0");
}

#[test]
fn a_forgotten_answer_to_a_hold_that_no_caller_has_any_longer_is_told_with_its_outcome() {
    let banks = Banks::start();
    crate::command::succeeds(banks.path(), "account open EUR --as 1 --key client-1.key");
    crate::command::succeeds(banks.path(), "hold --from 10 --to 11 --amount 1.00 --as 1 --key client-1.key");
    let accept = |status, store: &str, rights| {
        let gateway = banks.gateway_with(0, &format!("store = '{store}'\n{}", banks.caller("core", rights)));
        gateway.as_caller("core").post(status, "/v1/holds/0/accept", "key", &serde_json::json!({}))
    };
    accept(402, "first", "accounts = [11]");
    assert!(accept(409, "second", "accounts = [2]").to_string().contains("refused"));
}
