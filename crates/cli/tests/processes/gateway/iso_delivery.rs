//! Each ISO 20022 message reaches the bank that it names, once, whatever else comes to that bank.

use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use epochal_iso20022::samples::*;
use serde_json::{Value, json};

use super::freshness::gateway_of_bank_behind;
use super::harness::{Api, Banks, Gateway, column, payment, text, with};
use super::iso_sepa::third_bank;
use super::iso20022::{A, B, MESSAGES, STRANGER, all, inbox, one, post, send, set_bic, statuses, two_banks};
use super::postgres::Postgres;
use crate::command::{own_address, succeeds, until};

#[test]
fn a_payment_for_a_listed_branch_never_goes_to_its_head_office() {
    let (banks, _gateways, [a, b]) = two_banks();
    set_bic(&banks, 2, "BANKDEFF500");
    assert_eq!(send(&a, &one(1, "5.00").replace(B, "BANKDEFF500")), "RJCT CNOR");
    assert_eq!(send(&a, &one(2, "5.00").replace(B, "BANKDEFF600")), "ACSP");
    assert_eq!(column(&inbox(&b), "uetr"), [uetr(2)]);
}

#[test]
fn recalls_and_answers_that_differ_only_in_their_assignment_are_each_delivered_once() {
    let (_banks, _gateways, [a, b]) = two_banks();
    assert_eq!(send(&a, &one(1, "5.00")), "ACSP");
    let (named, answer) = (camt056(&uetr(1), A, B), camt029(&uetr(1), B, A));
    let unnamed = named.replace("<CxlId>CXL-1</CxlId>", "");
    for (case, status) in [("C-1", "RJCR"), ("C-2", "PDCR"), ("C-3", "RJCR")].repeat(2) {
        for (api, message) in [(&a, &named), (&a, &unnamed), (&b, &answer.replace("RJCR", status))] {
            assert_eq!(send(api, &message.replace("CASE-1", case)), "ACTC");
        }
    }
    assert_eq!(all(&column(&inbox(&a), "document").concat(), "Conf"), ["RJCR", "PDCR", "RJCR"]);
    assert_eq!(column(&inbox(&b)[1..], "type"), ["camt.056"; 4]);
}

/// Bank 0's gateway, with just these decryption keys.
pub fn payer_with(banks: &Banks, keys: &str) -> Gateway {
    let caller = banks.caller("bank", "clients = [0]");
    Gateway::new(
        banks.path(),
        "bank-0.toml",
        &format!("decryption_keys = [{keys}]\nstore = 'store-0'\n{caller}"),
    )
}

#[test]
fn an_inbox_stops_at_what_its_gateway_has_no_key_for_and_goes_on_once_it_has() {
    let (banks, [mut payer, _payee], [a, b]) = two_banks();
    assert_eq!(send(&b, &pacs009(&uetr(9), "0.50", B, A)), "ACSP");
    let key = succeeds(banks.path(), "keygen --encryption new.key");
    succeeds(banks.path(), &format!("member set-encryption-key {key} --as 0 --key localnet/operator-0.key"));
    payer.kill();
    payer.start();
    assert_eq!(send(&a, &one(1, "5.00")), "ACSP");
    assert_eq!(send(&b, &pacs002(&[uetr(1)], None)), "ACSC");
    assert_eq!(send(&b, &pacs004("R-1", &uetr(1), "1.00")), "ACSC");
    payer.kill();
    payer.start();

    let first = a.get(200, &format!("{MESSAGES}?after=0"));
    assert_eq!(column(first["messages"].as_array().unwrap(), "type"), ["pacs.009"]);
    let rest = format!("{MESSAGES}?after={}", text(&first["next"]));
    assert!(a.get(503, &rest).to_string().contains("`decryption_keys`"));
    a.get(503, "/v1/iso20022/accounts/2/camt.054");
    payer.kill();
    let payer = payer_with(&banks, "'new.key', 'localnet/encryption-0.key'");
    let rest = payer.api().get(200, &rest);
    assert_eq!(column(rest["messages"].as_array().unwrap(), "type"), ["pacs.002", "pacs.004"]);
}

#[test]
fn a_gateway_with_no_keys_knows_the_repeat_of_its_settled_payment_from_another_payment() {
    let banks = Banks::start();
    let (payer, payee) = (payer_with(&banks, ""), banks.gateway(1));
    let (a, message) = (payer.api(), one(1, "5.00"));
    assert_eq!(send(&a, &message), "ACSP");
    assert_eq!(send(&payee.api(), &pacs002(&[uetr(1)], None)), "ACSC");
    assert_eq!([send(&a, &pacs028(&uetr(1))), send(&a, &message)], ["ACSC"; 2]);
    let other = post(&a, "", &message.replace("Anne", "Eve"));
    assert!(statuses(&other) == "PDNG NARR" && other.contains("`decryption_keys`"), "{other}");
}

#[test]
fn holds_that_share_a_reference_take_no_longer_to_read_than_others() {
    const HOLDS: u64 = 3200;
    let banks = Banks::start();
    let reader = banks.caller("reader", "clients = [1]\nread_only = true");
    let (payer, payee) = (banks.gateway(0), banks.gateway_with(1, &format!("store = 'store-1'\n{reader}")));
    let (a, b, mut after) = (&payer.api(), payee.as_caller("reader"), json!("0"));
    let [apart, shared] = [false, true].map(|is_shared| {
        let offer = move |nth| {
            let number = if is_shared { HOLDS } else { nth };
            let details = pacs009(&uetr(number), "0.01", A, B);
            let terms = json!({ "reference": uetr(number), "details": details, "seconds": 3600 });
            a.post(
                200,
                "/v1/holds?wait=60",
                &format!("{is_shared}{nth}"),
                &with(payment("2", "10", "0.01"), terms),
            );
        };
        thread::scope(|scope| {
            for first in 0..64 {
                scope.spawn(move || (first..HOLDS).step_by(64).for_each(offer));
            }
        });
        b.get(200, &format!("/v1/search?reference={}", uetr(0)));
        let (began, mut read) = (Instant::now(), 0);
        while read < HOLDS as usize {
            let mut page = b.get(200, &format!("{MESSAGES}?after={}", text(&after)));
            read += page["messages"].as_array().unwrap().len();
            after = page["next"].take();
        }
        began.elapsed()
    });
    println!("{apart:?} apart, {shared:?} shared");
    assert!(shared < 3 * apart + Duration::from_secs(3), "{apart:?} apart, {shared:?} shared");
}

#[test]
fn an_empty_read_of_the_inbox_ends_while_an_endpoint_is_silent_and_transfers_keep_coming() {
    let (banks, silent) = (Banks::start(), std::net::TcpListener::bind((own_address(), 0)).unwrap());
    let profile = std::fs::read_to_string(banks.path().join("bank-1.toml")).unwrap();
    let listed = format!("endpoints = [\"http://{}\", ", silent.local_addr().unwrap());
    banks.write("bank-1.toml", &profile.replace("endpoints = [", &listed));
    let (payer, payee, is_read) = (banks.gateway(0), banks.gateway(1), AtomicBool::new(false));
    let (a, b) = (payer.api(), Api { timeout: Duration::from_secs(45), ..payee.api() });
    let answer = thread::scope(|scope| {
        scope.spawn(|| {
            for nth in (0..).take_while(|_| !is_read.load(Ordering::Relaxed)) {
                a.post(200, "/v1/payments?wait=60", &format!("{nth}"), &payment("2", "10", "0.01"));
                thread::sleep(Duration::from_millis(100));
            }
        });
        let answer = b.send(&format!("{MESSAGES}?after=0&wait=5"), &[], None);
        is_read.store(true, Ordering::Relaxed);
        answer
    });
    let (status, page) = answer.unwrap();
    assert_eq!((status, &page.parse::<Value>().unwrap()["messages"]), (200, &json!([])), "{page}");
}

#[test]
fn a_site_that_lags_accepts_no_strangers_cent_for_a_payment_that_the_other_site_has_delivered() {
    let (banks, postgres) = (Banks::start(), Postgres::new());
    let (payer, stranger) = (banks.gateway(0), third_bank(&banks));
    let current = banks.gateway_with(1, &postgres.setting());
    let store = format!("decryption_keys = ['localnet/encryption-1.key']\n{}", postgres.setting());
    let (lagging, [node]) = gateway_of_bank_behind(&banks, 1, &store);

    post(&stranger.api(), "account=11&wait=60", &one(1, "0.01").replace(A, STRANGER));
    assert_eq!(inbox(&lagging.api()).len(), 1);
    node.fall_behind();
    post(&payer.api(), "account=2&wait=60", &one(1, "5.00"));
    assert_eq!(inbox(&current.api()).len(), 2);
    assert!(send(&lagging.api(), &pacs002(&[uetr(1)], None)).starts_with("PDNG"));
    assert_eq!(banks.balance(10), 1_000_000);
}

#[test]
fn a_second_payment_under_a_uetr_is_not_delivered_while_the_store_refuses_it() {
    let (banks, postgres) = (Banks::start(), Postgres::new());
    let (payer, stranger) = (banks.gateway(0), third_bank(&banks));
    let payee = banks.gateway_with(1, &postgres.setting());
    post(&stranger.api(), "account=11&wait=60", &one(1, "0.01").replace(A, STRANGER));
    let (api, cent) = (payee.api(), inbox(&payee.api()).remove(0));
    // This waits for the store.
    api.get(200, "/v1/holds");
    postgres.sql(
        "CREATE FUNCTION refuse() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_sleep(2); RAISE disk_full; END'; \
         CREATE TRIGGER refuse BEFORE INSERT ON epochal_gateway FOR EACH ROW \
         WHEN (NEW.key >= 'E' AND NEW.key < 'F') EXECUTE FUNCTION refuse()",
    );
    let next = format!("{MESSAGES}?after={}&wait=60", text(&cent["cursor"]));
    std::thread::scope(|scope| {
        scope.spawn(|| api.get(503, &next));
        post(&payer.api(), "account=2&wait=60", &one(1, "5.00"));
    });
    postgres.sql("DROP TRIGGER refuse ON epochal_gateway");
    until("the inbox goes on", || api.send(&next, &[], None).unwrap().0 == 200);
    assert_eq!(inbox(&api).len(), 2);
}
