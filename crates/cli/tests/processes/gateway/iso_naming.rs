//! A message moves only the payment that it names, and no name stands for two transactions.

use epochal_iso20022::samples::*;
use serde_json::json;

use super::harness::{Api, Banks, column, payment, text, with};
use super::iso_sepa::{by_id, third_bank};
use super::iso_status::naming;
use super::iso_whose::with_other;
use super::iso20022::{A, B, STRANGER, about, inbox, one, post, send, statuses, to, two_banks};
use crate::command::succeeds;

/// The `TxId` of the payment with this number.
fn tx_id(number: u64) -> String {
    format!("TX-{}", &uetr(number)[..8])
}

fn accept(number: u64) -> String {
    pacs002(&[uetr(number)], None)
}

/// The answer, with more of its payment in an `OrgnlTxRef`.
fn describing(elements: &str, answer: &str) -> String {
    answer.replace("</TxInfAndSts>", &format!("<OrgnlTxRef>{elements}</OrgnlTxRef></TxInfAndSts>"))
}

#[test]
fn a_transaction_reaches_only_the_payment_that_all_its_names_fit() {
    let (banks, _gateways, [a, b]) = two_banks();
    an_id_that_fits_two_payments_of_the_named_bank_moves_neither(&banks, &a, &b);
    a_head_office_names_the_payment_of_its_branch_by_its_id(&a, &b);
    one_payments_uetr_with_anothers_id_moves_neither(&a, &b);
    a_message_id_that_only_looks_like_a_deliverys_hides_no_status(&a, &b);
    a_hold_within_the_bank_hides_no_later_payment_from_its_payer(&a, &b);
}

#[test]
fn no_name_stands_for_two_transactions() {
    let (banks, _gateways, [a, b]) = two_banks();
    a_word_for_the_lack_of_an_id_makes_no_two_returns_or_recalls_one(&banks, &a, &b);
    a_payment_that_may_be_a_second_with_its_id_never_gets_the_status_of_the_first(&banks, &a, &b);
    a_uetr_pays_through_json_or_through_iso_20022_and_never_through_both(&banks, &a);
}

#[test]
#[epochal_known_bug::known_bug("K5007", fails_with = "another debtor's bank cannot use the id")]
fn two_debtors_banks_that_one_member_serves_may_use_one_id() {
    let banks = Banks::start();
    let gateway = banks.gateway(0);
    let pay = |bank| send(&gateway.api(), &by_id(1, &pacs008("M-1", &[transfer(&uetr(1), "1.00", bank, B)])));
    assert_eq!(pay("SUBXFRPP"), "ACSP");
    assert_eq!(pay("SUBYFRPP"), "ACSP", "another debtor's bank cannot use the id");
}

fn an_id_that_fits_two_payments_of_the_named_bank_moves_neither(banks: &Banks, a: &Api, b: &Api) {
    let passed_on = one(2, "5.00").replace(&tx_id(2), &tx_id(1));
    assert_eq!([send(a, &by_id(1, &one(1, "900.00"))), send(a, &passed_on)], ["ACSP"; 2]);
    let answer = to(A, &by_id(1, &accept(1)));
    let of_amount =
        |sum| describing(&format!(r#"<IntrBkSttlmAmt Ccy="EUR">{sum}</IntrBkSttlmAmt>"#), &answer);
    assert_eq!([send(b, &answer), send(b, &of_amount("5.00"))], ["PDNG RC01"; 2]);
    assert_eq!((send(b, &of_amount("900.00")), banks.balance(10)), ("ACSC".into(), 1_090_000));
}

fn a_head_office_names_the_payment_of_its_branch_by_its_id(a: &Api, b: &Api) {
    assert_eq!(send(a, &by_id(11, &one(11, "5.00").replace(A, "BANKFRPP123"))), "ACSP");
    assert_eq!(send(b, &describing(&agent("DbtrAgt", A), &by_id(11, &accept(11)))), "ACSC");
}

fn one_payments_uetr_with_anothers_id_moves_neither(a: &Api, b: &Api) {
    let without_id = one(22, "5.00").replace(&format!("<TxId>{}</TxId>", tx_id(22)), "");
    assert_eq!([send(a, &one(21, "5.00")), send(a, &without_id)], ["ACSP"; 2]);
    let with_id = |id: &str, message| naming(&format!("<OrgnlTxId>{id}</OrgnlTxId>"), message);
    let (answer, back) = (accept(22), pacs004("R-1", &uetr(22), "1.00"));
    let messages = [with_id(&tx_id(21), &answer), with_id("nobody's", &answer), with_id(&tx_id(21), &back)];
    assert_eq!(messages.map(|it| send(b, &it)), ["PDNG RC01", "ACSC", "RJCT RC01"]);
}

#[test]
fn an_id_fits_the_earlier_payments_of_an_account_that_the_gateway_has_gained() {
    let (banks, [mut payer, _payee], [_, b]) = two_banks();
    let (run, stranger) = (|line: &str| succeeds(banks.path(), line), third_bank(&banks));
    let pay_as_b = |it| send(&b, &by_id(it, &pacs008("M-1", &[transfer(&uetr(it), "1.00", B, A)])));
    assert_eq!([1, 2].map(pay_as_b), ["ACSP"; 2]);
    run(&format!("member register-client {} --as 0 --key localnet/operator-0.key", run("keygen new.key")));
    run("account open EUR --as 3 --key new.key");
    run("member set-settlement-accounts 12 --as 0 --key localnet/operator-0.key");
    let cent = pacs008("M-1", &[transfer(&uetr(1), "0.01", STRANGER, A)]);
    assert_eq!(statuses(&post(&stranger.api(), "account=11&wait=60", &cent)), "ACSP");
    // The second of these brings the index to an event after the stranger's payment.
    for _ in 0..2 {
        assert_eq!(send(&payer.api(), &by_id(2, &accept(2))), "ACSC");
        inbox(&payer.api());
    }
    payer.kill();
    let gateway = with_other(&banks, 0, "clients = [0, 3]");
    assert_eq!(send(&gateway.as_caller("other"), &by_id(1, &pacs002(&[uetr(1)], Some("AC04")))), "PDNG RC01");
}

#[test]
fn a_return_that_names_a_delivery_stays_rejected_once_its_caller_has_the_account() {
    let (banks, [_payer, mut payee], [a, b]) = two_banks();
    assert_eq!([send(&a, &one(1, "5.00")), send(&b, &accept(1))], ["ACSP", "ACSC"]);
    let (offer, back) = (inbox(&b).remove(0), |id| to(A, &pacs004(id, &uetr(1), "1.00")));
    let named = |id| by_id(1, &about(&offer, &back(id)));
    // Release 0.4.0 ended this key for a return whose delivery its caller could not see.
    assert_eq!([by_id(1, &back("R-0")), named("R-0")].map(|it| send(&b, &it)), ["RJCT NOOR"; 2]);
    succeeds(banks.path(), "account open EUR --as 1 --key client-1.key");
    payee.kill();
    for rights in ["accounts = [11]", "clients = [1]"] {
        assert_eq!(send(&with_other(&banks, 1, rights).as_caller("other"), &named("R-1")), "RJCT NOOR");
    }
    assert_eq!((send(&banks.gateway(1).api(), &named("R-2")), banks.balance(10)), ("ACSC".into(), 1_000_400));
}

fn a_message_id_that_only_looks_like_a_deliverys_hides_no_status(a: &Api, b: &Api) {
    let ask = |number, name| about(&json!({ "id": "P20270110-001", "type": name }), &pacs028(&uetr(number)));
    assert_eq!([one(31, "5.00"), one(32, "99999.00")].map(|it| send(a, &it)), ["ACSP", "RJCT AM04"]);
    assert_eq!([accept(31), pacs004("R-1", &uetr(31), "1.00")].map(|it| send(b, &it)), ["ACSC"; 2]);
    let about_return = naming("<OrgnlInstrId>R-1</OrgnlInstrId>", &ask(31, "pacs.004"));
    assert_eq!([send(a, &ask(32, "pacs.008")), send(b, &about_return)], ["RJCT AM04", "ACSC"]);
}

fn a_word_for_the_lack_of_an_id_makes_no_two_returns_or_recalls_one(banks: &Banks, a: &Api, b: &Api) {
    let back = |number, sum| pacs004("NOTPROVIDED", &uetr(number), sum);
    for number in 1..=3 {
        assert_eq!([send(a, &one(number, "5.00")), send(b, &accept(number))], ["ACSP", "ACSC"]);
    }
    let answers = [back(1, "1.00"), back(1, "1.00"), back(2, "5.00"), back(2, "5.00")].map(|it| send(b, &it));
    assert_eq!(
        (answers, banks.balance(10)),
        (["RJCT FF01", "RJCT FF01", "ACSC", "ACSC"].map(String::from), 1_001_000)
    );

    // Release 0.4.0 paid such a one.
    let old = json!({ "amount": "1.00", "currency": "EUR", "details": back(3, "1.00") });
    b.post(200, &format!("/v1/payments/{}/return?wait=60", text(&inbox(b)[5]["id"])), "old", &old);
    assert_eq!(send(b, &back(3, "1.00")), "PDNG AM05");

    let recall = camt056(&uetr(1), A, B).replace("CXL-1", "NOTPROVIDED");
    assert_eq!(["C-1", "C-2", "C-1"].map(|case| send(a, &recall.replace("CASE-1", case))), ["ACTC"; 3]);
    assert_eq!(column(&inbox(b)[6..], "type"), ["camt.056"; 2]);
}

fn a_payment_that_may_be_a_second_with_its_id_never_gets_the_status_of_the_first(
    banks: &Banks,
    a: &Api,
    b: &Api,
) {
    let before = banks.balance(2);
    let dated = |number| by_id(number, &one(number, "5.00"));
    let undated = dated(11).replace("<IntrBkSttlmDt>2027-01-08</IntrBkSttlmDt>", "");
    let later = |message: &str| message.replace("01-08T09", "01-09T09").replace("M-1", "M-2");
    assert_eq!([send(a, &undated), send(b, &by_id(11, &accept(11)))], ["ACSP", "ACSC"]);
    assert_eq!(
        [later(&undated), undated.replace("M-1", "M-2")].map(|it| send(a, &it)),
        ["PDNG AM05", "ACSC"]
    );
    assert_eq!([dated(12), later(&dated(12))].map(|it| send(a, &it)), ["ACSP"; 2]);
    let twice = by_id(13, &pacs008("M-3", &vec![transfer(&uetr(13), "5.00", A, B); 2]));
    assert_eq!((send(a, &twice), banks.balance(2)), ("ACSP, PDNG AM05".into(), before - 1500));
}

fn a_hold_within_the_bank_hides_no_later_payment_from_its_payer(a: &Api, b: &Api) {
    let terms = json!({ "reference": uetr(41), "details": "being screened", "seconds": 600 });
    a.post(200, "/v1/holds?wait=60", "earmark", &with(payment("2", "3", "5.00"), terms));
    assert_eq!(send(a, &one(41, "5.00")), "ACSP");
    assert_eq!([accept(41), pacs004("R-1", &uetr(41), "1.00")].map(|it| send(b, &it)), ["ACSC"; 2]);
    assert_eq!(column(inbox(a).iter().filter(|it| it["uetr"] == uetr(41)), "type"), ["pacs.002", "pacs.004"]);
    let messages = [pacs028(&uetr(41)), one(41, "5.00").replace("M-1", "M-2"), camt056(&uetr(41), A, B)];
    assert_eq!(messages.map(|it| send(a, &it)), ["ACSC", "ACSC", "ACTC"]);
}

fn a_uetr_pays_through_json_or_through_iso_20022_and_never_through_both(banks: &Banks, first: &Api) {
    let (sibling, before) = (banks.gateway_with(0, "store = 'sibling'"), banks.balance(2));
    let second = sibling.api();
    let hold = |status, number, sum| {
        let terms = json!({ "reference": uetr(number), "details": one(number, sum), "seconds": 600 });
        first.post(status, "/v1/holds?wait=60", &uetr(number), &with(payment("2", "10", sum), terms));
    };
    let pay = |number, sum| send(&second, &one(number, sum));
    assert_eq!(pay(21, "5.00"), "ACSP");
    hold(400, 21, "5.00");
    for _ in 0..2 {
        hold(200, 22, "5.00");
        assert_eq!([pay(22, "5.00"), pay(22, "6.00")], ["ACSP", "RJCT AM05"]);
    }
    // The log has no hold with this UETR, just as if that were still on its way.
    hold(402, 23, "99999.00");
    assert_eq!([pay(23, "5.00"), send(&second, &pacs028(&uetr(23)))], ["PDNG NARR"; 2]);
    assert_eq!(banks.balance(2), before - 1000);
}
