//! ISO 20022 where the gateway knows only a part: after an upgrade, without a key, or of a leg that was never placed.

use epochal_iso20022::samples::*;
use serde_json::json;

use super::harness::{Banks, Gateway, column, payment, text, with};
use super::iso_delivery::payer_with;
use super::iso_status::naming;
use super::iso20022::{
    A, B, MESSAGES, STRANGER, about, about_received, all, hold_as_stranger, inbox, one, report, send, to,
    two_banks,
};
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
fn a_payment_that_was_taken_under_a_false_encoding_can_be_repeated() {
    let (_banks, _gateways, [a, _]) = two_banks();
    // Release 02233261 sealed the same for both of these.
    let message = one(1, "5.00");
    let document = &message[message.find("<Document").unwrap()..];
    let declared = format!(r#"<?xml version="1.0" encoding="ISO-8859-1"?>{document}"#);
    assert_eq!(send(&a, &message), "ACSP");
    assert_eq!(a.send(MESSAGES, &[], Some(&declared)).unwrap().0, 200, "the repeat was refused");
    let headed = format!("<E><AppHdr/><AppHdr/>{document}</E>");
    for (number, doubtful) in [(2, declared), (3, headed)] {
        assert_eq!(send(&a, &doubtful), "ACSP");
        assert_eq!(send(&a, &doubtful.replace(&uetr(1), &uetr(number))), "RJCT FF01");
    }
}

#[test]
fn a_payment_or_return_that_was_taken_without_regard_to_an_any_bic_can_be_repeated() {
    let (_banks, _gateways, [a, b]) = two_banks();
    let headed = |bic: &str, xml: String| {
        format!(
            "<E><AppHdr><To><OrgId><Id><OrgId><AnyBIC>{bic}</AnyBIC></OrgId></Id></OrgId></To></AppHdr>{xml}</E>"
        )
    };
    let (paid, returned) = (one(1, "5.00"), pacs004("R-1", &uetr(1), "1.00"));
    assert_eq!(
        [send(&a, &paid), send(&b, &pacs002(&[uetr(1)], None)), send(&b, &returned)],
        ["ACSP", "ACSC", "ACSC"]
    );
    assert_eq!([send(&a, &headed(STRANGER, paid)), send(&b, &headed(STRANGER, returned))], ["ACSC"; 2]);
    // Where the header chose the bank, another header makes another payment.
    let routed = one(2, "5.00").replace(B, STRANGER);
    assert_eq!(
        [send(&a, &headed(B, routed.clone())), send(&a, &headed(STRANGER, routed))],
        ["ACSP", "RJCT AM05"]
    );
}

#[test]
fn an_enquiry_that_fits_a_settled_leg_never_gets_the_rejection_of_the_onward_leg() {
    let (_banks, _gateways, [a, b]) = two_banks();
    let amount = r#"<OrgnlTxRef><IntrBkSttlmAmt Ccy="EUR">5.00</IntrBkSttlmAmt></OrgnlTxRef></TxInf>"#;
    for (number, payee, onward, answer) in
        [(1, STRANGER, "RJCT CNOR", "PDNG RC01"), (2, A, "RJCT AM04", "PDNG NOOR")]
    {
        let ask = pacs028(&uetr(number));
        assert_eq!(send(&a, &one(number, "5.00")), "ACSP");
        assert_eq!(send(&b, &pacs002(&[uetr(number)], None)), "ACSC");
        assert_eq!(send(&b, &pacs009(&uetr(number), "99999.00", B, payee)), onward);
        assert_eq!([send(&b, &ask.replace("</TxInf>", amount)), send(&b, &ask)], [answer, onward]);
        assert_eq!(send(&b, &about_received(&b, number).replace("</TxInf>", amount)), "ACSC");
    }
    let by_id = naming("<OrgnlTxId>TX-9e3779b9</OrgnlTxId>", &pacs028(&uetr(1)));
    assert_eq!([send(&b, &by_id), send(&b, &to(A, &by_id))], ["PDNG RC01"; 2]);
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
    let hold = b.post(200, "/v1/holds?wait=60", "cent", &with(payment("10", "2", "0.01"), terms));
    let ask = about(&json!({ "id": hold["id"], "type": "pacs.008" }), &pacs028(&uetr(1)));
    until("it has expired", || send(&a, &ask) == "RJCT AB05");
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
fn a_payment_under_a_lost_key_stops_the_inbox_once_at_most() {
    assert!(stops_after_a_lost_key() <= 1, "it stopped again");
}

/// A gateway of bank 0 on a new store.
fn with_its_key_lost(banks: &Banks) -> Gateway {
    let mut keyless = payer_with(banks, "");
    let error = keyless.api().get(503, "/v1/iso20022/accounts/2/camt.054").to_string();
    let named =
        error.split_once("the one of ").unwrap().1.split_once(" that").unwrap().0.replace(", ", "', '");
    keyless.kill();
    let settings =
        format!("store = 'lost'\nlost_keys = ['{named}']\n{}", banks.caller("bank", "clients = [0]"));
    Gateway::new(banks.path(), "bank-0.toml", &settings)
}

#[test]
fn a_lost_key_neither_swaps_two_legs_nor_hides_a_settled_return() {
    let (banks, [mut payer, _payee], [a, b]) = two_banks();
    let instructed =
        |id: &str, xml: String| xml.replace("<PmtId>", &format!("<PmtId><InstrId>{id}</InstrId>"));
    let back = pacs004("R-1", &uetr(1), "1.00");
    for (api, message, status) in [
        (&b, instructed("IN", pacs009(&uetr(1), "5.00", B, A)), "ACSP"),
        (&a, pacs002(&[uetr(1)], None), "ACSC"),
        (&a, instructed("OUT", one(1, "5.00")), "ACSP"),
        (&b, pacs002(&[uetr(1)], Some("AC01")), "RJCT AC01"),
        (&a, back.clone(), "ACSC"),
    ] {
        assert_eq!(send(api, &message), status);
    }
    payer.kill();
    let gateway = with_its_key_lost(&banks);
    let ask = naming("<OrgnlInstrId>IN</OrgnlInstrId>", &pacs028(&uetr(1)));
    let answers = [&ask, &back, &back.replace("1.00", "2.00")].map(|it| send(&gateway.api(), it));
    assert_eq!(answers, ["PDNG RC01", "ACSC", "PDNG NARR"]);
}

#[test]
fn nothing_waits_for_a_key_that_is_declared_lost() {
    let (banks, [mut payer, _payee], [a, b]) = two_banks();
    assert_eq!([send(&a, &one(1, "5.00")), send(&b, &pacs002(&[uetr(1)], None))], ["ACSP", "ACSC"]);
    assert_eq!(
        [send(&b, &pacs004("R-1", &uetr(1), "1.00")), send(&b, &pacs009(&uetr(2), "1.00", B, A))],
        ["ACSC", "ACSP"]
    );
    payer.kill();
    let gateway = with_its_key_lost(&banks);
    let a = gateway.api();
    assert_eq!(column(&inbox(&a), "type"), ["pacs.002", "pacs.004", "withheld"]);
    assert_eq!(all(&report(&a, 2, "camt.054"), "Ntry").len(), 2);
    // It cannot tell a repeat from another payment, and so must not reject it.
    assert_eq!([send(&a, &one(1, "5.00")), send(&a, &pacs028(&uetr(1)))], ["PDNG NARR", "ACSC"]);
    let ask = about(&json!({ "id": inbox(&a)[2]["id"], "type": "pacs.009" }), &pacs028(&uetr(2)));
    let ask = naming("<OrgnlEndToEndId>FUNDING</OrgnlEndToEndId>", &ask);
    assert_eq!(
        [pacs002(&[uetr(2)], None), pacs004("R-2", &uetr(2), "1.00"), ask].map(|it| send(&a, &it)),
        ["ACSC"; 3]
    );
}

#[test]
fn a_recall_like_one_from_before_the_upgrade_is_neither_doubled_nor_confirmed_in_doubt() {
    let (_banks, _gateways, [a, b]) = two_banks();
    assert_eq!(send(&a, &one(1, "5.00")), "ACSP");
    let named = camt056(&uetr(1), A, B);
    let recall = named.replace("<CxlId>CXL-1</CxlId>", "");
    // Release 02233261 put the payment's id in place of the assignment's.
    assert_eq!(send(&a, &recall.replace("CASE-1", text(&inbox(&b)[0]["id"]))), "ACTC");
    for (created, answer) in [
        ("2020-01-08T09:30:00Z", "ACTC"),
        ("2020-01-08T09:30:00", "PDNG AM05"),
        ("2999-01-08T09:30:00Z", "PDNG AM05"),
    ] {
        assert_eq!(send(&a, &recall.replace("2027-01-08T09:30:00Z", created)), answer);
        assert_eq!(inbox(&b).len(), 2, "it came twice");
    }
    // That answer advises an id for a new one.
    assert_eq!([send(&a, &named), send(&a, &named)], ["ACTC"; 2]);
    assert_eq!(column(&inbox(&b), "type"), ["pacs.008", "camt.056", "camt.056"]);
}
