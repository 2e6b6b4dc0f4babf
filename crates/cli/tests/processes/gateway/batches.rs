//! Many payments in one call, and calling a key off.

use std::collections::BTreeSet;

use serde_json::{Value, json};

use super::harness::{Api, Banks, payment, text, with};
use super::postgres::Postgres;
use super::siblings::{in_use, look_up, suspend};
use crate::command::{succeeds, until};

const BOOKED: &str = "store = 'store'\nkey_file = 'keys'";

pub fn keyed(key: impl ToString, payment: Value) -> Value {
    json!({ "key": key.to_string(), "payment": payment })
}

pub fn pay_all(api: &Api, options: &str, payments: &[Value]) -> Vec<Value> {
    let mut batch =
        api.post(200, &format!("/v1/batches?{options}"), "unused", &json!({ "payments": payments }));
    serde_json::from_value(batch["answers"].take()).unwrap()
}

fn statuses(answers: &[Value]) -> Vec<u64> {
    answers.iter().map(|answer| answer["status"].as_u64().unwrap()).collect()
}

fn each_payment_is_answered_as_a_single_call_is(settings: &str) {
    let banks = Banks::start();
    let gateway = banks.gateway_with(0, &format!("{settings}\n{}", banks.caller("few", "accounts = [2]")));
    let (api, rent) = (gateway.as_caller("few"), payment("2", "10", "1.00"));
    api.post(200, "/v1/payments", "before", &rent);
    let payments = [
        keyed("plain", rent.clone()),
        keyed("too much", payment("2", "10", "99999.00")),
        keyed("before", rent.clone()),
        keyed("before", payment("2", "10", "2.00")),
        keyed("not mine", payment("3", "10", "1.00")),
        keyed("malformed", payment("2", "10", "1.001")),
        keyed("detailed", with(rent.clone(), json!({ "details": "June" }))),
        keyed("late", with(rent.clone(), json!({ "deadline": "2020-01-01T00:00:00Z" }))),
        keyed("by bic", payment("2", "BANKDEFF", "1.00")),
    ];
    let answers = pay_all(&api, "wait=60", &payments);
    assert_eq!(statuses(&answers), [200, 402, 200, 422, 403, 400, 200, 402, 200], "{answers:#?}");
    assert_eq!(pay_all(&api, "wait=60&mixed=true", &payments), answers);
    for (item, answer) in payments.iter().zip(&answers) {
        let single = api.post(
            answer["status"].as_u64().unwrap() as u16,
            "/v1/payments",
            text(&item["key"]),
            &item["payment"],
        );
        assert_eq!(&single, answer.get("order").unwrap_or(&answer["problem"]));
    }
    assert_eq!(api.get(200, "/v1/orders/plain"), answers[0]["order"]);
    assert_eq!(banks.balance(10), 1_000_400);
    let events = api.events();
    assert!(
        [0, 6, 8].iter().all(|&nth| events.iter().any(|event| event["id"] == answers[nth]["order"]["id"]))
    );

    assert_eq!(
        statuses(&pay_all(&api, "", &["", "\u{1}x", "é"].map(|key| keyed(key, rent.clone())))),
        [400; 3]
    );
    for wrong in
        [json!({ "payments": [] }), json!({ "payments": vec![keyed(1, rent.clone()); 10_001] }), rent]
    {
        api.post(400, "/v1/batches", "unused", &wrong);
    }
}

#[test]
fn each_payment_is_answered_as_a_single_call_is_with_a_key_file() {
    each_payment_is_answered_as_a_single_call_is(BOOKED);
}

#[test]
fn each_payment_is_answered_as_a_single_call_is_under_permanent_tags() {
    each_payment_is_answered_as_a_single_call_is("store = 'store'");
}

#[test]
fn an_entry_has_one_payees_payments_unless_the_caller_lets_them_mix() {
    let banks = Banks::start();
    let [gateway] = in_use(&banks, |_| BOOKED.into());
    let entries = |options: &str| {
        let one = |nth: usize| keyed(format!("{options} {nth}"), payment("2", ["3", "10"][nth % 2], "0.01"));
        let answers = pay_all(&gateway.api(), options, &Vec::from_iter((0..200).map(one)));
        let entry = |it: &Value| (it["order"]["position"].as_u64().unwrap(), it["order"]["to"].to_string());
        let pairs = BTreeSet::from_iter(answers.iter().map(entry));
        (pairs.len(), BTreeSet::from_iter(pairs.iter().map(|pair| pair.0)).len())
    };
    assert_eq!([entries("wait=60"), entries("wait=60&mixed=true")], [(2, 2), (2, 1)]);
}

#[test]
fn a_sibling_sends_a_pending_batch_but_for_the_payment_that_is_called_off() {
    let (banks, postgres) = (Banks::start(), Postgres::new());
    let [mut doomed, other] =
        in_use(&banks, |nth| format!("{}\nkey_file = 'keys-{nth}'", postgres.setting()));
    let payments = Vec::from_iter((0..300).map(|nth| keyed(nth, payment("2", "10", "0.01"))));
    let resume = suspend(&banks);
    assert_eq!(statuses(&pay_all(&doomed.api(), "wait=0", &payments)), [202; 300]);
    doomed.kill();
    resume();
    let is_called_off = other.api().delete("7") == 204;
    let paid = 300 - u64::from(is_called_off);
    until("they are paid, though nobody asks", || banks.balance(10) == 1_000_000 + paid);
    let answers = statuses(&pay_all(&other.api(), "wait=60", &payments));
    assert_eq!(answers.iter().filter(|&&status| status == 200).count() as u64, paid);
    assert_eq!(banks.balance(10), 1_000_000 + paid);
}

#[test]
fn a_key_that_is_called_off_never_pays_and_one_that_has_paid_is_not_called_off() {
    for settings in [BOOKED, "store = 'store'"] {
        let banks = Banks::start();
        let gateway =
            banks.gateway_with(0, &format!("{settings}\n{}", banks.caller("other", "clients = [0]")));
        let (api, rent) = (gateway.api(), payment("2", "10", "1.00"));
        api.post(200, "/v1/payments", "paid", &rent);
        assert_eq!(["paid", "unknown", "unknown"].map(|key| api.delete(key)), [409, 204, 204]);
        assert!(api.post(402, "/v1/payments", "unknown", &rent).to_string().contains("called_off"));
        assert_eq!((look_up(&api, "unknown"), banks.balance(10)), (410, 1_000_100));
        gateway.as_caller("other").post(200, "/v1/payments", "unknown", &rent);
    }
}

#[test]
fn a_void_calls_a_pending_batch_off_while_its_gateway_is_down() {
    let banks = Banks::start();
    let [mut gateway] = in_use(&banks, |_| BOOKED.into());
    let payments = Vec::from_iter((0..3).map(|nth| keyed(nth, payment("2", "10", "1.00"))));
    let resume = suspend(&banks);
    let pending = pay_all(&gateway.api(), "wait=0", &payments);
    assert_eq!(statuses(&pending), [202; 3]);
    gateway.kill();
    resume();
    let sequence = &pending[0]["order"]["sequence"];
    succeeds(banks.path(), &format!("void client:0 {sequence} --key localnet/client.key"));
    gateway.start();
    let answers = pay_all(&gateway.api(), "wait=60", &payments);
    assert_eq!((statuses(&answers), banks.balance(10)), (vec![402; 3], 1_000_000), "{answers:?}");
}

#[test]
fn a_key_that_a_header_reads_as_another_does_not_pay_again_in_a_batch() {
    let banks = Banks::start();
    let gateway = banks.gateway(0);
    let (api, rent, keys) = (gateway.api(), payment("2", "10", "1.00"), ["padded  ", " led", "\"quoted\""]);
    keys.iter().for_each(|key| _ = api.post(200, "/v1/payments?wait=60", key, &rent));
    let answers = pay_all(&api, "wait=60", &keys.map(|key| keyed(key, rent.clone())));
    assert_eq!((statuses(&answers), banks.balance(10)), (vec![400; 3], 1_000_300), "{answers:?}");
    assert_eq!(api.delete("padded%20%20"), 400, "it says that a key which has paid never will");
}
