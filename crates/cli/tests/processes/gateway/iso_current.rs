//! No status is older than one that the bank has been given, at any of its gateways.

use std::thread;

use epochal_iso20022::samples::*;
use serde_json::json;

use super::freshness::gateway_of_bank_behind;
use super::harness::{Api, Banks, Gateway, column, text};
use super::iso_meaning::{status, told};
use super::iso_sepa::third_bank;
use super::iso_whose::with_other;
use super::iso20022::{A, STRANGER, all, inbox, one, post, send, set_bic, statuses, two_banks};
use super::stale_node::StaleNode;

/// A further gateway of a bank's, with a store of its own, and the one node that it reaches.
fn other_site(banks: &Banks, bank: usize) -> (Gateway, [StaleNode; 1]) {
    let settings = format!("decryption_keys = ['localnet/encryption-{bank}.key']\nstore = 'site'");
    gateway_of_bank_behind(banks, bank, &settings)
}

#[test]
fn a_site_with_its_own_store_accepts_no_strangers_cent_for_a_payment_that_it_has_yet_to_see() {
    let (banks, _gateways, [a, b]) = two_banks();
    let (stranger, (lagging, [node])) = (third_bank(&banks), other_site(&banks, 1));
    post(&stranger.api(), "account=11&wait=60", &one(1, "0.01").replace(A, STRANGER));
    assert_eq!(inbox(&lagging.api()).len(), 1);
    node.lose_the_quorum();
    assert_eq!((send(&a, &one(1, "5.00")), inbox(&b).len()), ("ACSP".into(), 2));
    let answer = send(&lagging.api(), &pacs002(&[uetr(1)], None));
    assert!(answer.starts_with("PDNG"), "{answer}");
    assert_eq!(banks.balance(10), 1_000_000);
}

#[test]
fn a_site_that_lags_says_of_no_settled_payment_that_it_is_on_hold_or_rejected() {
    let (banks, _gateways, [a, b]) = two_banks();
    let (lagging, [node]) = other_site(&banks, 0);
    assert_eq!(send(&lagging.api(), &one(9, "1.00")), "ACSP");
    node.lose_the_quorum();
    for number in [1, 2] {
        assert_eq!([send(&a, &one(number, "5.00")), send(&b, &status(number, "ACCP", ""))], ["ACSP", "ACSC"]);
    }
    let is_true = |answer: &str| answer == "ACSC" || answer.starts_with("PDNG");
    let answer = send(&lagging.api(), &one(1, "5.00"));
    assert!(is_true(&answer), "{answer}");
    set_bic(&banks, 0, "OTHRFRPP");
    let answer = send(&lagging.api(), &one(2, "5.00"));
    assert!(is_true(&answer), "{answer}");
}

#[test]
fn each_status_is_judged_with_all_before_it_whichever_caller_gave_those() {
    let (banks, [_payer, mut payee], [a, _]) = two_banks();
    payee.kill();
    let gateway = with_other(&banks, 1, "clients = [1]");
    let [first, second] = [gateway.api(), gateway.as_caller("other")];
    let body = |message: String| {
        message[message.find("<TxInfAndSts>").unwrap()..message.find("</FITo").unwrap()].to_owned()
    };
    for number in 0..4 {
        assert_eq!(
            [send(&a, &one(number, "1.00")), send(&first, &status(number, "ACCP", ""))],
            ["ACSP", "ACSC"]
        );
        let pending = body(status(number, "PDNG", "RR04"));
        let both = status(number, "ACWP", "").replace("</FITo", &format!("{pending}</FITo"));
        assert_eq!(send(&second, &both), "ACSC, ACSC");
    }
    assert_eq!(told(&a), ["ACSC", "ACWP", "ACWP RR04"].repeat(4));
    a_status_that_races_with_its_holds_end_is_said_to_be_passed_on_only_if_it_is_delivered(&a, &first);
}

fn a_status_that_races_with_its_holds_end_is_said_to_be_passed_on_only_if_it_is_delivered(a: &Api, b: &Api) {
    let mut passed_on = Vec::new();
    for number in 10..16 {
        assert_eq!(send(a, &one(number, "1.00")), "ACSP");
        let answer = thread::scope(|scope| {
            scope.spawn(|| assert_eq!(send(b, &status(number, "ACCP", "")), "ACSC"));
            post(b, "wait=60", &status(number, "PDNG", "RR04"))
        });
        if all(&answer, "AddtlInf").concat().contains("was passed on") {
            passed_on.push(uetr(number));
        }
    }
    let is_interim = |it: &_| statuses(text(it)) == "ACSP RR04";
    let delivered = inbox(a).into_iter().filter(|it| it["type"] == "pacs.002" && is_interim(&it["document"]));
    assert_eq!(column(&Vec::from_iter(delivered), "uetr"), passed_on);
}

#[test]
fn statuses_that_depend_on_an_earlier_one_take_no_more_work_to_read_than_others() {
    const STATUSES: usize = 320;
    let (_banks, [payer, _payee], [a, b]) = two_banks();
    let mut after = json!("0");
    let [credited, pending] = [(1, "ACCC"), (2, "PDNG")].map(|(number, code)| {
        assert_eq!([send(&a, &one(number, "0.01")), send(&b, &status(number, "ACWP", ""))], ["ACSP", "ACSC"]);
        let words = status(number, code, "RR04")
            .replace("</Rsn>", &format!("</Rsn>{}", "<AddtlInf>In review</AddtlInf>".repeat(100)));
        let (b, message) =
            (&b, &json!({ "from": "10", "to": "2", "reference": uetr(number), "details": words }));
        thread::scope(|scope| {
            for first in 0..32 {
                let say =
                    move |nth| _ = b.post(200, "/v1/messages?wait=60", &format!("{code}{nth}"), message);
                scope.spawn(move || (first..STATUSES).step_by(32).for_each(say));
            }
        });
        assert!(
            send(&a, &pacs028(&uetr(9))).starts_with("PDNG"),
            "the stream has them all once this is answered"
        );
        let (before, mut read) = (payer.processor_time(), Vec::new());
        while read.len() <= STATUSES {
            let mut page = a.get(200, &format!("/v1/iso20022/messages?limit=1000&after={}", text(&after)));
            after = page["next"].take();
            read.append(page["messages"].as_array_mut().unwrap());
        }
        assert_eq!(column(&read, "type"), ["pacs.002"; STATUSES + 1]);
        payer.processor_time() - before
    });
    assert!(pending < 10 * credited + 100, "{pending} ticks against {credited}");
}
