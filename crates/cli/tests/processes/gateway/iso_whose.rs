//! Whose payment a message is about: which caller's, which bank's, and which leg.

use epochal_iso20022::samples::*;
use serde_json::json;

use super::harness::{Banks, Gateway, column, payment, text, with};
use super::iso_status::naming;
use super::iso20022::{A, B, STRANGER, about_received, inbox, one, send, set_bic, to, two_banks};
use crate::command::succeeds;

/// A bank's gateway on its usual store, with one more caller, `other`.
pub fn with_other(banks: &Banks, bank: usize, rights: &str) -> Gateway {
    banks.gateway_with(bank, &format!("store = 'store-{bank}'\n{}", banks.caller("other", rights)))
}

#[test]
fn a_watched_account_at_another_bank_makes_no_payment_of_the_banks_own() {
    let (banks, [mut payer, _payee], [_, b]) = two_banks();
    payer.kill();
    let gateway = with_other(&banks, 0, "accounts = [2, 10]");
    let watcher = gateway.as_caller("other");
    assert_eq!([send(&watcher, &one(1, "5.00")), send(&b, &pacs009(&uetr(2), "1.00", B, A))], ["ACSP"; 2]);
    assert_eq!(column(&inbox(&watcher), "uetr"), [uetr(2)]);
    assert_eq!(send(&watcher, &one(2, "1.00")), "ACSP");
}

#[test]
fn no_other_order_under_the_key_of_an_acceptance_answers_for_it() {
    let (banks, [mut payer, _payee], [_, b]) = two_banks();
    payer.kill();
    let gateway = with_other(&banks, 0, "accounts = [5]");
    let (a, other) = (gateway.api(), gateway.as_caller("other"));
    for number in 0..4 {
        assert_eq!(send(&b, &pacs009(&uetr(number), "1.00", B, A)), "ACSP");
    }
    let (key, accept) = (|hold| format!("iso20022/accept/{hold}"), |it| pacs002(&[uetr(it)], None));
    other.post(200, "/v1/payments?wait=60", &key(0), &payment("5", "6", "0.01"));
    other.post(402, "/v1/payments?wait=60", &key(1), &payment("5", "6", "99999.00"));
    let hold = with(payment("6", "5", "0.01"), json!({ "seconds": 600 }));
    let own = a.post(200, "/v1/holds?wait=60", "own", &hold)["hold"].take();
    other.post(200, &format!("/v1/holds/{}/accept?wait=60", text(&own)), &key(2), &json!({}));
    assert_eq!(send(&other, &accept(0)), "RJCT NOOR");
    let before = banks.balance(2);
    assert_eq!([0, 1, 2].map(|it| send(&a, &accept(it))), ["ACSC"; 3]);
    assert_eq!(banks.balance(2), before + 300);

    a.post(200, "/v1/payments?wait=60", &key(3), &payment("5", "6", "0.01"));
    assert_eq!([send(&a, &accept(3)), send(&other, &accept(3))], ["ACSC", "RJCT NOOR"]);
    assert_eq!(banks.balance(2), before + 400);
}

#[test]
fn a_caller_without_the_account_ends_neither_a_return_nor_a_uetr() {
    let (banks, [mut payer, _payee], [_, b]) = two_banks();
    payer.kill();
    let gateway = with_other(&banks, 0, "accounts = [5]");
    let (a, other) = (gateway.api(), gateway.as_caller("other"));
    assert_eq!(send(&b, &pacs009(&uetr(1), "1.00", B, A)), "ACSP");
    assert_eq!(send(&a, &pacs002(&[uetr(1)], None)), "ACSC");
    let (back, paid) = (pacs004("R-1", &uetr(1), "1.00"), one(2, "5.00"));
    for message in [
        &back,
        &back.replace("1.00", "x"),
        &paid.replace(B, STRANGER),
        &paid.replace("5.00", "5.001"),
        &paid.replace("5.00", "x"),
    ] {
        assert!(send(&other, message).starts_with("RJCT"));
    }
    assert_eq!([send(&a, &back), send(&a, &paid)], ["ACSC", "ACSP"]);
}

#[test]
fn a_caller_that_was_given_a_new_account_can_repeat_what_it_said_and_gets_no_uetr_twice() {
    let (banks, [mut payer, _payee], [_, b]) = two_banks();
    payer.kill();
    let (mut gateway, offer) = (with_other(&banks, 0, "accounts = [2]"), pacs009(&uetr(1), "1.00", B, A));
    assert_eq!([send(&b, &offer), send(&gateway.api(), &one(2, "5.00"))], ["ACSP"; 2]);
    let said = [pacs002(&[uetr(1)], None), camt056(&uetr(2), A, B)];
    assert_eq!(said.each_ref().map(|it| send(&gateway.as_caller("other"), it)), ["ACSC", "ACTC"]);
    gateway.kill();
    succeeds(banks.path(), "member set-settlement-accounts 3 --as 0 --key localnet/operator-0.key");
    let gateway = with_other(&banks, 0, "accounts = [3]");
    let other = gateway.as_caller("other");
    assert_eq!(said.each_ref().map(|it| send(&other, it)), ["ACSC", "ACTC"]);
    let unsaid =
        [said[0].replace("ACCP", "PDNG"), said[0].replace("ACCP", "RJCT"), said[1].replace("CXL-1", "CXL-2")];
    assert_eq!(unsaid.map(|it| send(&other, &it)), ["RJCT NOOR"; 3]);

    // A gateway would not send it again.
    banks.write("details", &offer);
    let terms = format!("--amount 1.00 --reference {} --details details", uetr(1));
    succeeds(banks.path(), &format!("hold --from 10 --to 3 {terms} --as 1 --key client-1.key"));
    assert_eq!(column(&inbox(&other), "type"), ["withheld"]);
}

#[test]
fn an_enquiry_with_the_ids_or_the_bank_of_one_leg_never_gets_the_status_of_the_other() {
    let (banks, _gateways, [a, b]) = two_banks();
    set_bic(&banks, 2, STRANGER);
    let instructed =
        |id: &str, xml: String| xml.replace("<PmtId>", &format!("<PmtId><InstrId>{id}</InstrId>"));
    assert_eq!(send(&a, &instructed("IN", one(1, "5.00"))), "ACSP");
    assert_eq!(send(&b, &pacs002(&[uetr(1)], None)), "ACSC");
    assert_eq!(send(&b, &instructed("OUT", pacs009(&uetr(1), "5.00", B, A))), "ACSP");
    let ask = pacs028(&uetr(1));
    for (name, id, status) in
        [("TxId", "TX-9e3779b9", "PDNG RC01"), ("InstrId", "IN", "PDNG NOOR"), ("InstrId", "OUT", "ACSP")]
    {
        assert_eq!(send(&b, &naming(&format!("<Orgnl{name}>{id}</Orgnl{name}>"), &ask)), status);
    }
    assert_eq!([send(&b, &to(STRANGER, &ask)), send(&b, &ask)], ["PDNG NOOR", "ACSP"]);
    let received = |id| naming(&format!("<OrgnlInstrId>{id}</OrgnlInstrId>"), &about_received(&b, 1));
    assert_eq!(["IN", "OUT"].map(|id| send(&b, &received(id))), ["ACSC", "PDNG NOOR"]);
}

#[test]
fn a_rejection_that_answers_a_bare_enquiry_holds_for_the_banks_own_payment_too() {
    let (_banks, _gateways, [a, b]) = two_banks();
    assert_eq!(send(&b, &pacs009(&uetr(1), "0.01", B, A)), "ACSP");
    assert_eq!(send(&a, &pacs002(&[uetr(1)], Some("AC04"))), "RJCT AC04");
    let answers = [send(&a, &pacs028(&uetr(1))), send(&a, &one(1, "5.00"))];
    assert_ne!(answers, ["RJCT AC04", "ACSP"], "it was placed after its RJCT");
    assert_eq!(answers, ["PDNG NOOR", "ACSP"]);
    // Nor does the very bank that is to be paid make a payment read as settled, by sending its like.
    assert_eq!(send(&b, &pacs008("M-1", &[transfer(&uetr(2), "5.00", B, A)])), "ACSP");
    assert_eq!(send(&a, &pacs002(&[uetr(2)], None)), "ACSC");
    let ask = pacs028(&uetr(2));
    let by_id = to(B, &naming("<OrgnlTxId>TX-3c6ef372</OrgnlTxId>", &ask));
    assert_eq!(
        [ask, by_id, about_received(&a, 2)].map(|it| send(&a, &it)),
        ["PDNG NOOR", "PDNG NOOR", "ACSC"]
    );
}

#[test]
fn an_enquiry_changes_nothing_and_only_the_payments_own_callers_learn_of_its_rejection() {
    let (banks, [mut payer, _payee], [_, b]) = two_banks();
    payer.kill();
    let gateway = with_other(
        &banks,
        0,
        &format!("accounts = [5]\n{}", banks.caller("reader", "accounts = [2]\nread_only = true")),
    );
    let (a, rejection) = (gateway.api(), pacs002(&[uetr(1)], Some("AC04")));
    assert_eq!([send(&b, &pacs009(&uetr(1), "0.01", B, A)), send(&a, &rejection)], ["ACSP", "RJCT AC04"]);
    let (ask, callers) =
        (about_received(&a, 1), ["reader", "bank", "other"].map(|name| gateway.as_caller(name)));
    assert_eq!(callers.each_ref().map(|api| send(api, &ask)), ["RJCT AC04", "RJCT AC04", "PDNG NOOR"]);
    assert_eq!(
        [send(&gateway.as_caller("other"), &rejection), send(&a, &one(1, "5.00"))],
        ["RJCT NOOR", "ACSP"]
    );
}

#[test]
fn a_payment_that_was_rejected_before_its_account_was_listed_stays_rejected() {
    let (banks, [mut payer, _payee], _) = two_banks();
    payer.kill();
    succeeds(banks.path(), "account open USD");
    let (gateway, dollars) = (with_other(&banks, 0, "accounts = [11]"), one(1, "5.00").replace("EUR", "USD"));
    assert_eq!(send(&gateway.as_caller("other"), &dollars), "RJCT AM03");
    succeeds(banks.path(), "member set-settlement-accounts 2 11 --as 0 --key localnet/operator-0.key");
    assert_eq!(send(&gateway.as_caller("other"), &dollars), "RJCT AM03");
}

#[test]
fn another_callers_hold_with_the_uetr_hides_no_payment() {
    let (banks, [mut payer, _payee], [_, b]) = two_banks();
    payer.kill();
    let gateway = with_other(&banks, 0, "accounts = [2]");
    let terms = json!({ "reference": uetr(1), "details": "invoice 42", "seconds": 600 });
    gateway.api().post(200, "/v1/holds?wait=60", "funds", &with(payment("5", "2", "5.00"), terms));
    let (a, paid) = (gateway.as_caller("other"), one(1, "5.00"));
    assert_eq!([send(&a, &pacs028(&uetr(1))), send(&a, &paid)], ["PDNG NOOR", "ACSP"]);
    assert_eq!(
        [pacs002(&[uetr(1)], None), pacs004("R-1", &uetr(1), "1.00")].map(|it| send(&b, &it)),
        ["ACSC"; 2]
    );
    assert_eq!([send(&a, &pacs028(&uetr(1))), send(&a, &paid)], ["ACSC"; 2]);
    assert_eq!(column(&inbox(&a), "type"), ["pacs.002", "pacs.004"]);
    assert_eq!([pacs028(&uetr(1)), paid].map(|it| send(&gateway.api(), &it)), ["ACSC"; 2]);
}

#[test]
fn a_status_never_goes_back_and_a_respelled_recall_comes_once() {
    let (_banks, _gateways, [a, b]) = two_banks();
    for number in 0..8 {
        let accept = pacs002(&[uetr(number)], None);
        assert_eq!(send(&a, &one(number, "5.00")), "ACSP");
        assert_eq!([send(&b, &accept), send(&b, &accept.replace("ACCP", "PDNG"))], ["ACSC"; 2]);
    }
    assert_eq!([B, "BANKDEFFXXX"].map(|bic| send(&a, &camt056(&uetr(1), A, bic))), ["ACTC"; 2]);
    assert_eq!(inbox(&b).iter().filter(|it| it["type"] == "camt.056").count(), 1);
}

#[test]
fn a_bic_never_stands_for_an_account_that_it_had_before_a_position_which_the_gateway_has_shown() {
    let (banks, _gateways, [_, b]) = two_banks();
    for account in 3..9 {
        succeeds(
            banks.path(),
            &format!("member set-settlement-accounts {account} --as 0 --key localnet/operator-0.key"),
        );
        // An empty page shows how far the log has come.
        b.events();
        let paid = b.post(200, "/v1/payments?wait=60", &format!("key-{account}"), &payment("10", A, "1.00"));
        assert!(text(&paid["to"]).ends_with(&format!("-{account}")), "{paid}");
    }
}
