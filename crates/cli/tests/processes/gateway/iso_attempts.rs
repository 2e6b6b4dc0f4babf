//! Which attempts a rejection ends, and which it must leave open.

use epochal_iso20022::samples::*;
use serde_json::json;

use super::harness::{Api, Banks, Gateway, payment, with};
use super::iso_whose::with_other;
use super::iso20022::{A, B, STRANGER, inbox, one, send, set_bic, to, two_banks};
use crate::command::{json, succeeds};

/// Has this caller of bank 1 accept the first UETR, and calls that off. Its gateway must then restart, with a new key.
fn call_off_an_acceptance(banks: &Banks, b: &Api) -> String {
    let (accept, run) = (pacs002(&[uetr(1)], None), |line: &str| succeeds(banks.path(), line));
    let last = b.post(200, "/v1/payments?wait=60", "before", &payment("10", "3", "1.00"))["sequence"].take();
    run(&format!("member rotate-client 1 {} --as 1 --key localnet/operator-1.key", run("keygen new.key")));
    assert_eq!(send(b, &accept), "PDNG NARR");
    run(&format!("void client:1 {} --key new.key", last.as_u64().unwrap() + 1));
    std::fs::copy(banks.path().join("new.key"), banks.path().join("client-1.key")).unwrap();
    accept
}

#[test]
fn an_acceptance_that_was_called_off_stays_so_once_its_caller_has_left() {
    let (banks, [_payer, mut payee], [a, _]) = two_banks();
    assert_eq!(send(&a, &one(1, "5.00")), "ACSP");
    payee.kill();
    let mut payee = with_other(&banks, 1, "clients = [1]");
    let accept = call_off_an_acceptance(&banks, &payee.as_caller("other"));
    payee.kill();
    payee.start();
    assert_eq!(send(&payee.api(), &accept), "ACSP DS02");
    payee.kill();
    let payee = banks.gateway_with(1, "store = 'store-1'");
    let status = send(&payee.api(), &accept);
    assert_ne!(status, "ACSC", "it settled after its call-off");
    assert_eq!(status, "ACSP DS02");
}

#[test]
fn an_acceptance_that_was_called_off_stays_so_and_one_with_a_new_id_settles() {
    repeat_a_called_off_acceptance(|_, mut payee, _| {
        payee.start();
        payee
    });
}

#[test]
fn an_acceptance_that_was_called_off_stays_so_for_a_second_caller_too() {
    repeat_a_called_off_acceptance(|banks, _, accept| {
        let payee = with_other(banks, 1, "clients = [1]");
        assert_eq!(send(&payee.as_caller("other"), accept), "ACSP DS02");
        payee
    });
}

/// `restart` is given the payee's stopped gateway and the acceptance.
fn repeat_a_called_off_acceptance(restart: impl FnOnce(&Banks, Gateway, &str) -> Gateway) {
    let (banks, [_payer, mut payee], [a, b]) = two_banks();
    assert_eq!(send(&a, &one(1, "5.00")), "ACSP");
    let accept = call_off_an_acceptance(&banks, &b);
    payee.kill();
    let payee = restart(&banks, payee, &accept);
    let b = payee.api();
    let anew = accept.replace("<OrgnlUETR>", "<StsId>2</StsId><OrgnlUETR>");
    assert_eq!(
        [&accept, &accept, &anew, &accept].map(|it| send(&b, it)),
        ["ACSP DS02", "ACSP DS02", "ACSC", "ACSC"]
    );
    assert_eq!(banks.balance(10), 1_000_400);
}

/// Bank 0 has been paid at account 2 under the first UETR. Its caller `other` has only account 5.
fn paid_to_one_of_two_callers() -> (Banks, Gateway) {
    let (banks, [mut payer, _payee], [_, b]) = two_banks();
    payer.kill();
    let gateway = with_other(&banks, 0, "accounts = [5]");
    assert_eq!(send(&b, &pacs009(&uetr(1), "1.00", B, A)), "ACSP");
    assert_eq!(send(&gateway.api(), &pacs002(&[uetr(1)], None)), "ACSC");
    (banks, gateway)
}

/// A third bank offers account 5 a payment under that UETR.
fn offer_from_a_third_bank(banks: &Banks) {
    let run = |line: &str| succeeds(banks.path(), line);
    set_bic(banks, 2, STRANGER);
    run(&format!(
        "member register-client {} --as 2 --key localnet/operator-2.key",
        run("keygen client-2.key")
    ));
    let account = &json(banks.path(), "account open EUR --as 2 --key client-2.key")["outcome"]["created"];
    run(&format!("issue --to {account} --amount 1.00"));
    let profile = std::fs::read_to_string(banks.path().join("bank-1.toml")).unwrap();
    banks.write("bank-2.toml", &profile.replace("client = 1", "client = 2").replace("client-1", "client-2"));
    let terms =
        json!({ "reference": uetr(1), "details": pacs009(&uetr(1), "1.00", STRANGER, A), "seconds": 600 });
    banks.gateway(2).api().post(
        200,
        "/v1/holds?wait=60",
        "offer",
        &with(payment(&account.to_string(), "5", "1.00"), terms),
    );
}

#[test]
fn a_strangers_hold_does_not_let_one_caller_end_anothers_return() {
    let (banks, gateway) = paid_to_one_of_two_callers();
    offer_from_a_third_bank(&banks);
    let back = to(B, &pacs004("R-1", &uetr(1), "1.00"));
    assert_eq!(
        [gateway.as_caller("other"), gateway.api()].map(|api| send(&api, &back)),
        ["RJCT NOOR", "ACSC"]
    );
}

#[test]
fn a_return_that_was_rejected_for_one_caller_stays_so_once_that_caller_is_paid_too() {
    let (banks, mut gateway) = paid_to_one_of_two_callers();
    let (other, back) = (gateway.as_caller("other"), pacs004("R-1", &uetr(1), "1.00"));
    assert_eq!(send(&other, &back), "RJCT NOOR");
    gateway.kill();
    std::fs::remove_dir_all(banks.path().join("store-0")).unwrap();
    offer_from_a_third_bank(&banks);
    gateway.start();
    assert_eq!(send(&other, &pacs002(&[uetr(1)], None)), "ACSC");
    assert_eq!([send(&other, &back), send(&other, &back.replace("R-1", "R-2"))], ["RJCT NOOR", "ACSC"]);
}

#[test]
fn repeating_a_return_that_was_rejected_for_one_caller_does_not_end_anothers() {
    let (banks, gateway) = paid_to_one_of_two_callers();
    let (other, back) = (gateway.as_caller("other"), pacs004("R-1", &uetr(1), "1.00"));
    assert_eq!(send(&other, &back), "RJCT NOOR");
    offer_from_a_third_bank(&banks);
    assert_eq!(send(&other, &pacs002(&[uetr(1)], None)), "ACSC");
    assert_eq!([send(&other, &back), send(&gateway.api(), &to(B, &back))], ["RJCT NOOR", "ACSC"]);
}

#[test]
fn a_return_is_not_said_to_have_settled_because_another_callers_like_one_has() {
    let (banks, gateway) = paid_to_one_of_two_callers();
    let (other, back) = (gateway.as_caller("other"), |id| pacs004(id, &uetr(1), "1.00"));
    assert_eq!(send(&gateway.api(), &back("R-1")), "ACSC");
    offer_from_a_third_bank(&banks);
    assert_eq!(send(&other, &pacs002(&[uetr(1)], None)), "ACSC");
    let paid = banks.balance(5);
    assert_eq!([send(&other, &back("R-1")), send(&gateway.api(), &back("R-1"))], ["PDNG AM05", "ACSC"]);
    assert_eq!((send(&other, &back("R-2")).as_str(), banks.balance(5)), ("ACSC", paid - 100));
}

#[test]
fn what_was_rejected_for_one_caller_stays_so_once_that_caller_has_the_account() {
    let (banks, mut gateway) = paid_to_one_of_two_callers();
    let messages = [pacs004("R-1", &uetr(1), "1.00"), one(2, "5.00")];
    let statuses = |api: Api| messages.each_ref().map(|message| send(&api, message));
    assert_eq!(statuses(gateway.as_caller("other")), ["RJCT NOOR", "RJCT AG01"]);
    gateway.kill();
    std::fs::remove_dir_all(banks.path().join("store-0")).unwrap();
    let gateway = with_other(&banks, 0, "clients = [0]");
    assert_eq!(statuses(gateway.as_caller("other")), ["RJCT NOOR", "RJCT AG01"]);
    assert_eq!(statuses(gateway.api()), ["ACSC", "ACSP"]);
}

#[test]
fn an_answer_may_name_the_new_bic_of_one_of_two_payers_at_once() {
    let (banks, [mut payer, _payee], [_, b]) = two_banks();
    payer.kill();
    let gateway = with_other(&banks, 0, "accounts = [5]");
    assert_eq!(send(&b, &pacs009(&uetr(1), "1.00", B, A)), "ACSP");
    offer_from_a_third_bank(&banks);
    assert_eq!(inbox(&gateway.api()).len(), 2);
    for number in 0..12 {
        let bic = format!("BANKDEFF{number:03}");
        set_bic(&banks, 1, &bic);
        let answer = to(&bic, &pacs002(&[uetr(1)], None)).replace("ACCP", "RCVD");
        assert_eq!(send(&gateway.api(), &answer), "ACSP");
    }
}

#[test]
fn a_message_may_name_its_banks_new_bic_at_once() {
    let (banks, _gateways, [a, _]) = two_banks();
    assert_eq!(send(&a, &one(99, "1.00")), "ACSP");
    for number in 0..12 {
        let bic = format!("BANKFRPP{number:03}");
        let sender = format!("</SttlmInf>{}", agent("InstgAgt", &bic));
        set_bic(&banks, 0, &bic);
        match number % 2 {
            0 => assert_eq!(send(&a, &one(number, "1.00").replace("</SttlmInf>", &sender)), "ACSP"),
            _ => assert_eq!(send(&a, &camt056(&uetr(99), &bic, B)), "ACTC"),
        }
    }
}
