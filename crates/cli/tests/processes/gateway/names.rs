//! A key, a caller and a payee each mean one thing, or the gateway says that it cannot tell.

use std::fs;

use serde_json::json;

use super::batches::{keyed, pay_all};
use super::harness::{BICS, Banks, Gateway, payment, text, token_of, with};
use super::lone_endpoint::gateway_at;
use crate::command::succeeds;
use crate::new_network::refounded;

const PAY: &str = "/v1/payments?wait=60";

#[test]
fn a_key_that_is_spelled_in_another_way_is_neither_denied_nor_paid_again() {
    let banks = Banks::start();
    let gateway = banks.gateway(0);
    let (api, rent) = (gateway.api(), payment("2", "10", "1.00"));
    let paid = ["INV17   ", "\"INV18\"", "INV/19", "\"INV20 \""].map(|key| api.post(200, PAY, key, &rent));
    for path in ["INV17%20%20%20", "%22INV18%22", "INV/19", "INV/", "", "%C3%A9"] {
        api.get(400, &format!("/v1/orders/{path}"));
    }
    assert_eq!(
        ["INV17", "INV18", "INV%2F19", "INV20%20"].map(|key| api.get(200, &format!("/v1/orders/{key}"))),
        paid
    );

    api.post(400, PAY, r#""new\\21""#, &rent);
    // Release 0.4.0 took the header in quotes for this key.
    let paid = api.post(200, PAY, r"ops\\17", &rent);
    assert_eq!(api.post(200, PAY, r#""ops\\17""#, &rent), paid);
    api.get(409, "/v1/orders/ops%5C17");
    assert_eq!(pay_all(&api, "wait=60", &[keyed(r"ops\17", rent.clone())])[0]["status"], 409);
    assert_eq!(banks.balance(10), 1_000_500);
    api.get(404, "/v1/orders/new%5C21");
    api.post(200, PAY, r"new\21", &rent);
}

/// Has bank 1 be paid at a new account, whose number is 11.
fn move_settlement_account(banks: &Banks) {
    succeeds(banks.path(), "account open EUR --as 1 --key client-1.key");
    succeeds(banks.path(), "member set-settlement-accounts 11 --as 1 --key localnet/operator-1.key");
}

#[test]
fn a_renamed_caller_is_not_told_that_its_key_is_free_and_does_not_pay_a_bics_new_account() {
    let (banks, rent) = (Banks::start(), payment("2", BICS[1], "1.00"));
    let start =
        |name| banks.gateway_with(0, &format!("store = 'store'\n{}", banks.caller(name, "accounts = [2]")));
    start("payments").as_caller("payments").post(200, PAY, "rent", &rent);
    move_settlement_account(&banks);
    let gateway = start("core");
    let api = gateway.as_caller("core");
    for _ in ["before the DELETE", "after it"] {
        api.post(409, PAY, "rent", &rent);
        api.get(409, "/v1/orders/rent");
        assert_eq!(api.delete("rent"), 409);
    }
    assert_eq!([10, 11].map(|account| banks.balance(account)), [1_000_100, 0]);
    api.get(404, "/v1/orders/unused");
    assert_eq!(api.delete("unused"), 204);
}

#[test]
fn an_order_to_a_bic_does_not_pass_for_one_to_another_account_of_that_bank() {
    let banks = Banks::start();
    move_settlement_account(&banks);
    let mut gateway = banks.gateway(0);
    let (api, to_the_bank) = (gateway.api(), payment("2", BICS[1], "1.00"));
    api.post(200, PAY, "customer", &payment("2", "10", "1.00"));
    let paid = api.post(200, PAY, "bank", &to_the_bank);
    gateway.kill();
    gateway.start();
    api.post(409, PAY, "customer", &to_the_bank);
    api.post(422, PAY, "customer", &payment("2", BICS[1], "2.00"));
    assert_eq!((api.post(200, PAY, "bank", &to_the_bank), banks.balance(11)), (paid, 100));
}

#[test]
fn a_caller_that_is_renamed_at_an_export_pays_no_key_again() {
    let rent = payment("0", "1", "5.00");
    let new = refounded(|old| _ = gateway_at(old, 0).api().post(200, PAY, "rent", &rent));
    new.use_nodes([0]);
    fs::write(new.path().join("core.token"), token_of("core")).unwrap();
    let settings =
        "store = 'new-store'\ncallers = [{ name = 'core', token_file = 'core.token', clients = [0] }]";
    let gateway = Gateway::new(new.path(), "epochal.toml --trust-file new.trust", settings);
    let api = gateway.as_caller("core");
    let answer = crate::command::eventually("an answer", || {
        api.try_post(PAY, "rent", &rent).ok().filter(|it| it.0 != 503)
    });
    assert_eq!((answer.0, new.json("balance 1")["balance"].as_u64()), (409, Some(1_000_500)), "{answer:?}");
    assert!(answer.1.to_string().contains("`bank`"), "{answer:?}");
    api.post(200, PAY, "wages", &rent);
}

#[test]
fn an_id_of_an_earlier_network_names_no_payment_and_no_hold() {
    let banks = Banks::start_with(&format!("--no-gateway --predecessor {}", "1".repeat(64)));
    let mut gateway = banks.gateway(0);
    gateway.give_up_keys();
    let (api, rent) = (gateway.api(), payment("2", "3", "1.00"));
    let paid = api.post(200, PAY, "rent", &rent);
    let held = api.post(200, "/v1/holds?wait=60", "hold", &with(rent, json!({ "seconds": 600 })));
    let (id, hold) = (text(&paid["id"]), text(&held["hold"]));
    let bare = format!("P{}-0", paid["position"]);
    for path in [format!("payments/{bare}/return"), "holds/0/accept".into(), "holds/0-11111111/reject".into()]
    {
        api.post(400, &format!("/v1/{path}"), "stale", &json!({}));
    }
    api.get(400, &format!("/v1/accounts/3/receipts/{bare}"));
    assert_eq!(banks.balance(3), 1_000_100);

    assert!(api.events().iter().any(|event| event["id"] == id));
    assert_eq!(api.get(200, "/v1/holds")["holds"][0]["hold"], hold);
    api.post(200, &format!("/v1/holds/{hold}/accept?wait=60"), "accept", &json!({}));
    api.post(200, &format!("/v1/payments/{id}/return?wait=60"), "return", &json!({}));
    let lines = api.get(200, "/v1/accounts/3/statement")["lines"].take();
    assert_eq!(lines.as_array().unwrap().last().unwrap()["original"], id);
}
