//! The figures and the search behind the treasurer's page. `crates/gateway/page/check` uses the page in a browser.

use std::thread;

use epochal_iso20022::samples::uetr;
use serde_json::json;

use super::harness::{Banks, column, payment, with};
use super::iso20022::{one, send};
use crate::command::succeeds;

#[test]
fn the_totals_never_change_while_money_moves_between_the_treasurers_own_accounts() {
    let banks = Banks::start();
    let treasurer = banks.caller("treasurer", "clients = [0, 1]\nread_only = true");
    let gateway = banks.gateway_with(0, &format!("store = 'store'\n{treasurer}"));
    let (api, treasurer) = (&gateway.api(), gateway.as_caller("treasurer"));
    let totals = || treasurer.get(200, "/treasury/overview")["positions"][0].take();
    let booked = totals()["booked"].take();
    let transfer = payment("2", "10", "1.00");
    let hold = with(transfer.clone(), json!({ "seconds": 1 }));
    thread::scope(|scope| {
        let movers = [("payments", transfer), ("holds", hold)].map(|(path, order)| {
            let give =
                move |nth| _ = api.post(200, &format!("/v1/{path}?wait=60"), &format!("{path}{nth}"), &order);
            scope.spawn(move || (0..300).for_each(give))
        });
        while !movers.iter().all(|mover| mover.is_finished()) {
            let now = totals();
            assert_eq!((&now["booked"], &now["offered"]), (&booked, &now["held"]));
        }
    });
}

#[test]
fn the_search_lists_a_netted_payment_once_and_finds_an_id_that_looks_like_a_reference() {
    let banks = Banks::start();
    let gateways = [0, 1].map(|bank| banks.gateway(bank));
    succeeds(banks.path(), "queue add --from 7 --to 10 --amount 123.45");
    succeeds(banks.path(), "queue resolve");
    let id = "5e".repeat(16);
    assert_eq!(send(&gateways[0].api(), &one(1, "5.00").replace("E2E-9e3779b9", &id)), "ACSP");
    for gateway in &gateways {
        for (words, amount) in [("123.45", "123.45"), (&id, "5.00"), (&uetr(1), "5.00")] {
            let found = gateway.api().get(200, &format!("/treasury/search?text={words}"));
            assert_eq!(column(found["rows"].as_array().unwrap(), "amount"), [amount], "{words}");
        }
    }
}
