//! ISO 20022 where the gateway knows only a part: after an upgrade, without a key, or of a leg that was never placed.

use epochal_iso20022::samples::*;
use epochal_known_bug::known_bug;
use serde_json::json;

use super::harness::{Banks, Gateway, column, payment, text, with};
use super::iso_delivery::payer_with;
use super::iso_status::naming;
use super::iso20022::{A, B, MESSAGES, STRANGER, hold_as_stranger, inbox, one, send, to, two_banks};
use crate::command::{succeeds, until};

#[test]
fn a_header_with_no_bic_stops_a_new_payment_but_no_repeat_and_no_return() {
    let (_banks, _gateways, [a, b]) = two_banks();
    let party = "<FIId><FinInstnId><Nm>A bank</Nm></FinInstnId></FIId>";
    let headed = |xml: String| format!("<E><AppHdr><To>{party}</To></AppHdr>{xml}</E>");
    assert_eq!([send(&a, &one(1, "5.00")), send(&b, &pacs002(&[uetr(1)], None))], ["ACSP", "ACSC"]);
    assert_eq!(send(&a, &headed(one(1, "5.00"))), "ACSC");
    assert_eq!(send(&b, &headed(pacs004("R-1", &uetr(1), "1.00"))), "ACSC");
    assert_eq!(send(&a, &headed(one(2, "5.00"))), "RJCT RC01");
}

#[test]
#[known_bug("I312", fails_with = "the repeat was refused")]
fn a_payment_that_was_taken_under_a_false_encoding_can_be_repeated() {
    let (_banks, _gateways, [a, _]) = two_banks();
    // Release 02233261 sealed the same for both of these.
    let message = one(1, "5.00");
    let document = &message[message.find("<Document").unwrap()..];
    let declared = format!(r#"<?xml version="1.0" encoding="ISO-8859-1"?>{document}"#);
    assert_eq!(send(&a, &message), "ACSP");
    assert_eq!(a.send(MESSAGES, &[], Some(&declared)).unwrap().0, 200, "the repeat was refused");
}

#[test]
fn an_enquiry_that_fits_a_settled_leg_never_gets_the_rejection_of_the_onward_leg() {
    let (_banks, _gateways, [a, b]) = two_banks();
    let amount = r#"<OrgnlTxRef><IntrBkSttlmAmt Ccy="EUR">5.00</IntrBkSttlmAmt></OrgnlTxRef></TxInf>"#;
    for (number, payee, onward, answer) in
        [(1, STRANGER, "RJCT CNOR", "PDNG RC01"), (2, A, "RJCT AM04", "ACSC")]
    {
        let ask = pacs028(&uetr(number));
        assert_eq!(send(&a, &one(number, "5.00")), "ACSP");
        assert_eq!(send(&b, &pacs002(&[uetr(number)], None)), "ACSC");
        assert_eq!(send(&b, &pacs009(&uetr(number), "99999.00", B, payee)), onward);
        assert_eq!([send(&b, &ask.replace("</TxInf>", amount)), send(&b, &ask)], [answer, onward]);
    }
    let by_id = naming("<OrgnlTxId>TX-9e3779b9</OrgnlTxId>", &pacs028(&uetr(1)));
    assert_eq!([send(&b, &by_id), send(&b, &to(A, &by_id))], ["PDNG RC01", "ACSC"]);
}

#[test]
fn a_hold_that_was_never_delivered_answers_no_enquiry() {
    let (banks, _gateways, [_, b]) = two_banks();
    hold_as_stranger(&banks, "hello");
    assert_eq!(send(&b, &pacs028(&uetr(1))), "PDNG NOOR");
}

#[test]
fn details_for_a_watched_account_at_another_bank_do_not_stop_the_inbox() {
    let (banks, [mut payer, _payee], [_, b]) = two_banks();
    payer.kill();
    let watcher = banks.caller("watcher", "accounts = [2, 10]");
    let gateway = banks.gateway_with(0, &format!("store = 'watching'\n{watcher}"));
    hold_as_stranger(&banks, "hello");
    assert_eq!(send(&b, &pacs009(&uetr(2), "1.00", B, A)), "ACSP");
    assert_eq!(column(&inbox(&gateway.as_caller("watcher")), "uetr"), [uetr(2)]);
}

/// How often an inbox stops over a payment that was sealed to a lost key and then expired, if each named cursor is passed.
fn stops_after_a_lost_key() -> usize {
    let banks = Banks::start();
    let gateways = [payer_with(&banks, ""), banks.gateway(1)];
    let [a, b] = gateways.each_ref().map(Gateway::api);
    let terms = json!({ "reference": uetr(1), "details": "hello", "seconds": 1 });
    b.post(200, "/v1/holds?wait=60", "cent", &with(payment("10", "2", "0.01"), terms));
    until("it has expired", || send(&a, &pacs028(&uetr(1))) == "RJCT AB05");
    let key = succeeds(banks.path(), "keygen --encryption new.key");
    succeeds(banks.path(), &format!("member set-encryption-key {key} --as 0 --key localnet/operator-0.key"));
    let mut after = String::from("0");
    for stops in 0..5 {
        let (status, answer) = a.send(&format!("{MESSAGES}?after={after}"), &[], None).unwrap();
        if status == 200 {
            return stops;
        }
        after = answer.split_once("cursor ").unwrap().1.chars().take_while(char::is_ascii_digit).collect();
    }
    panic!("the cursors go round in a circle");
}

#[test]
fn the_cursor_that_a_stopped_inbox_names_leads_past_the_stop() {
    assert!((1..=2).contains(&stops_after_a_lost_key()));
}

#[test]
#[known_bug("I314", fails_with = "it stopped again")]
fn a_payment_under_a_lost_key_stops_the_inbox_once_at_most() {
    assert!(stops_after_a_lost_key() <= 1, "it stopped again");
}

/// How many recalls are delivered, if one with no `CxlId` is sealed as by release 02233261, and its like is made at this time.
fn recalls_across_the_upgrade(case: &str, created: &str) -> usize {
    let (_banks, _gateways, [a, b]) = two_banks();
    assert_eq!(send(&a, &one(1, "5.00")), "ACSP");
    let recall = camt056(&uetr(1), A, B).replace("<CxlId>CXL-1</CxlId>", "");
    // That release put the payment's id in place of the assignment's.
    assert_eq!(send(&a, &recall.replace("CASE-1", text(&inbox(&b)[0]["id"]))), "ACTC");
    assert_eq!(send(&a, &recall.replace("CASE-1", case).replace("2027-01-08T09:30:00Z", created)), "ACTC");
    inbox(&b).len() - 1
}

#[test]
fn a_new_recall_in_local_time_is_not_taken_for_one_from_before_the_upgrade() {
    assert_eq!(recalls_across_the_upgrade("CASE-1", "2020-01-08T09:30:00Z"), 1);
    assert_eq!(recalls_across_the_upgrade("CASE-2", "2020-01-08T09:30:00"), 2);
}

#[test]
#[known_bug("I313", fails_with = "it came twice")]
fn a_recall_in_local_time_that_is_repeated_across_the_upgrade_comes_once() {
    assert_eq!(recalls_across_the_upgrade("CASE-1", "2020-01-08T09:30:00"), 1, "it came twice");
}
