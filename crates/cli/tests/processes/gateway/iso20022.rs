//! ISO 20022 between two banks' gateways.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;
use std::time::Duration;

use epochal_client::{Client, Network, Options, Signer};
use epochal_iso20022::samples::*;
use epochal_protocol::{AccountId, ClientId, Operation, SecretKey, Sender, Sequence, Transfer};
use serde_json::{Value, json};

use super::harness::{Api, BICS, Banks, Gateway, column, payment, text, with};
use super::staged::Staged;
use crate::command::{DEADLINE, eventually, succeeds, until};

pub const MESSAGES: &str = "/v1/iso20022/messages";
pub const A: &str = BICS[0];
pub const B: &str = BICS[1];

/// Bank 0 pays from account 2, and bank 1 is paid at account 10. Each has 10,000.00 EUR.
pub fn two_banks() -> (Banks, [Gateway; 2], [Api; 2]) {
    let banks = Banks::start();
    succeeds(banks.path(), "member set-settlement-accounts 2 --as 0 --key localnet/operator-0.key");
    let gateways = [0, 1].map(|bank| banks.gateway(bank));
    // A call that comes while a new gateway makes its first marks may spend its whole wait on them.
    until("both take orders", || gateways.iter().all(Gateway::is_healthy));
    let apis = gateways.each_ref().map(Gateway::api);
    (banks, gateways, apis)
}

/// The texts of the elements with this name.
pub fn all<'a>(xml: &'a str, name: &str) -> Vec<&'a str> {
    let elements = xml.split('<').filter_map(|part| part.split_once('>'));
    elements.filter(|(tag, _)| tag.split(' ').next() == Some(name)).map(|(_, text)| text).collect()
}

/// Each status of a pacs.002, with its reason codes.
pub fn statuses(report: &str) -> String {
    let each =
        report.split("<TxInfAndSts>").skip(1).map(|it| [all(it, "TxSts"), all(it, "Cd")].concat().join(" "));
    Vec::from_iter(each).join(", ")
}

#[track_caller]
pub fn post(api: &Api, options: &str, message: &str) -> String {
    let (status, report) = api.send(&format!("{MESSAGES}?{options}"), &[], Some(message)).unwrap();
    assert_eq!(status, 200, "{report}");
    report
}

#[track_caller]
pub fn send(api: &Api, message: &str) -> String {
    statuses(&post(api, "wait=60", message))
}

pub fn one(number: u64, amount: &str) -> String {
    pacs008("M-1", &[transfer(&uetr(number), amount, A, B)])
}

pub fn inbox(api: &Api) -> Vec<Value> {
    let (mut messages, mut after) = (Vec::new(), String::from("0"));
    loop {
        let page = api.get(200, &format!("{MESSAGES}?after={after}"));
        match page["messages"].as_array().unwrap() {
            more if more.is_empty() => return messages,
            more => messages.extend_from_slice(more),
        }
        after = text(&page["next"]).into();
    }
}

pub fn report(api: &Api, account: u64, name: &str) -> String {
    let (status, xml) = api.send(&format!("/v1/iso20022/accounts/{account}/{name}"), &[], None).unwrap();
    assert_eq!(status, 200, "{xml}");
    xml
}

/// Carries out what neither a gateway nor the command would sign.
fn sign_as_payee(banks: &Banks, operation: &Operation) {
    let read = |file| std::fs::read_to_string(banks.path().join(file)).unwrap();
    let profile: toml::Table = read("bank-1.toml").parse().unwrap();
    let endpoints: Vec<String> = profile["endpoints"].clone().try_into().unwrap();
    let digest = profile["digest"].as_str().unwrap().parse().unwrap();
    let key = SecretKey::from_seed(&hex::decode(read("client-1.key").trim()).unwrap().try_into().unwrap());
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let network = Network::discover(digest, &endpoints).await.unwrap();
        let (client, sender) =
            (Client::new(network, endpoints, Options::default()), Sender::Client(ClientId(1)));
        let next = client.sequences(sender, DEADLINE).await.unwrap().next;
        let signer = Signer::new(client.network().id(), key, sender, Sequence(next.0 + 1000));
        assert!(client.submit(&signer.sign(operation).unwrap(), DEADLINE).await.unwrap().is_done());
    });
}

#[test]
fn payments_are_accepted_rejected_recalled_and_returned_and_both_statements_agree() {
    let (banks, _gateways, [a, b]) = two_banks();
    let transfers = [(1, "100.00"), (2, "20"), (3, "7.77"), (4, "1.001"), (5, "99999.00")];
    let message = pacs008("M-1", &transfers.map(|(number, amount)| transfer(&uetr(number), amount, A, B)));
    assert_eq!(send(&a, &message), "ACSP, ACSP, ACSP, RJCT AM12, RJCT AM04");
    assert_eq!(send(&b, &pacs009(&uetr(6), "0.50", B, A)), "ACSP");

    let offers = inbox(&b);
    assert_eq!(column(&offers, "type"), ["pacs.008"; 3]);
    let first = text(&offers.iter().find(|offer| offer["uetr"] == uetr(1)).unwrap()["document"]);
    assert_eq!(all(first, "Nm"), ["Müller &amp; Söhne", "Anne Payée"]);
    assert_eq!(all(first, "BICFI"), ["BANKFRPPXXX", "BANKDEFFXXX", A, B]);

    assert_eq!(send(&b, &pacs004("R-0", &uetr(1), "1.00")), "RJCT NOOR");
    assert_eq!(send(&b, &pacs002(&[uetr(1)], None)), "ACSC");
    assert_eq!(send(&b, &pacs002(&[uetr(2), uetr(1), uetr(9)], Some("AC04"))), "RJCT AC04, ACSC, RJCT NOOR");
    assert_eq!(send(&a, &pacs002(&[uetr(6), uetr(3)], None)), "ACSC, RJCT NOOR");
    let asked = [1, 2, 3, 5, 9].map(|number| send(&a, &pacs028(&uetr(number))));
    assert_eq!(asked, ["ACSC", "RJCT AC04", "ACSP", "RJCT AM04", "PDNG NOOR"]);

    for _ in 0..2 {
        assert_eq!(send(&a, &camt056(&uetr(1), A, B)), "ACTC");
        assert_eq!(send(&b, &camt029(&uetr(1), B, A)), "ACTC");
        assert_eq!(send(&b, &pacs004("R-1", &uetr(1), "60.00")), "ACSC");
    }
    assert_eq!(send(&b, &pacs004("R-1", &uetr(1), "1.00")), "RJCT AM05");
    assert_eq!(send(&b, &pacs004("R-2", &uetr(1), "40.01")), "RJCT AM09");

    let received = inbox(&a);
    let documents = column(&received, "document");
    assert_eq!(
        column(&received, "type"),
        ["pacs.009", "pacs.002", "pacs.002", "pacs.002", "camt.029", "pacs.004"]
    );
    assert_eq!([documents[1], documents[2]].map(statuses), ["ACSC", "RJCT AC04"]);
    assert_eq!(["OrgnlMsgId", "AddtlInf"].map(|name| all(documents[2], name)), [["M-1"], ["Ask us"]]);
    assert_eq!(["RtrId", "RtrdIntrBkSttlmAmt"].map(|name| all(documents[5], name)), [["R-1"], ["60.00"]]);
    assert_eq!(column(&inbox(&b)[3..], "type"), ["pacs.002", "pacs.002", "pacs.002", "camt.056"]);

    let [ours, theirs] = [report(&a, 2, "camt.053"), report(&b, 10, "camt.053")];
    assert_eq!(all(&ours, "Amt")[..3], ["10000.00", "9960.50", "9952.73"]);
    assert_eq!(all(&theirs, "Amt")[..3], ["0.00", "10039.50", "10039.50"]);
    assert_eq!([2, 10].map(|account| banks.balance(account)), [995_273, 1_003_950]);
    for xml in [&ours, &theirs, &report(&a, 2, "camt.054")] {
        assert_eq!(all(xml, "UETR"), [1, 6, 1].map(uetr));
        assert_eq!(all(xml, "EndToEndId"), ["E2E-9e3779b9", "FUNDING", "E2E-9e3779b9"]);
    }
    // Three holds were open when the first payment settled.
    let moment = all(documents[1], "DtTm")[0].replace("+00:00", "Z");
    assert_eq!(
        all(&report(&a, 2, &format!("camt.053?until={moment}")), "Amt"),
        ["10000.00", "10000.00", "9872.23"]
    );
    assert_eq!(all(&report(&a, 2, &format!("camt.053?since={moment}")), "Amt"), all(&ours, "Amt"));
}

#[test]
fn a_uetr_pays_once_in_any_message_and_after_the_store_is_lost() {
    let (banks, [mut payer, _payee], [a, b]) = two_banks();
    let message = one(1, "9000.00");
    thread::scope(|scope| {
        for id in ["M-1", "M-1", "M-2", "M-3"] {
            scope.spawn(|| assert_eq!(send(&a, &message.replace("M-1", id)), "ACSP"));
        }
    });
    assert_eq!(send(&b, &pacs002(&[uetr(1), uetr(1)], None)), "ACSC, ACSC");
    payer.kill();
    std::fs::remove_dir_all(banks.path().join("store-0")).unwrap();
    payer.start();
    assert_eq!(send(&a, &message), "ACSC");
    for (other, expected) in
        [(message.replace("Anne", "Eve"), "RJCT AM05"), (message.replace("SLEV", "?"), "RJCT FF01")]
    {
        let refusal = post(&a, "wait=60", &other);
        assert_eq!((&*statuses(&refusal), all(&refusal, "OrgnlUETR")), (expected, vec![]));
    }
    assert_eq!(column(&inbox(&b), "type"), ["pacs.008", "pacs.002"]);
    assert_eq!(banks.balance(2), 100_000);
}

#[test]
fn two_callers_that_send_one_uetr_or_one_return_at_once_pay_once() {
    let banks = Banks::start();
    let gateways = [0, 1].map(|bank| {
        let twin = banks.caller("twin", &format!("clients = [{bank}]"));
        banks.gateway_with(bank, &format!("store = 'store-{bank}'\n{twin}"))
    });
    let race = |gateway: &Gateway, [first, second]: [String; 2]| {
        let mut answers = thread::scope(|scope| {
            let calls = [("bank", first), ("twin", second)].map(|(name, message)| {
                let api = gateway.as_caller(name);
                scope.spawn(move || send(&api, &message))
            });
            calls.map(|call| call.join().unwrap())
        });
        answers.sort();
        answers
    };
    let message = one(1, "50.00");
    let held = race(&gateways[0], [message.replace("Anne", "Eve"), message]);
    assert_eq!(send(&gateways[1].api(), &pacs002(&[uetr(1)], None)), "ACSC");
    assert_eq!(race(&gateways[1], [0, 1].map(|_| pacs004("R-1", &uetr(1), "20.00"))), ["ACSC"; 2]);
    assert_eq!((banks.balance(10), &*held.join(", ")), (1_003_000, "ACSP, RJCT AM05"));
}

#[test]
fn a_rejected_transaction_stays_so_when_a_duplicate_comes_after_the_cause_has_gone() {
    let (banks, _gateways, [a, b]) = two_banks();
    let (early_return, misrouted) = (pacs004("R-1", &uetr(1), "1.00"), one(2, "7.00").replace(B, "OTHRDEFF"));
    assert_eq!(send(&a, &one(1, "5.00")), "ACSP");
    assert_eq!([send(&b, &early_return), send(&a, &misrouted)], ["RJCT NOOR", "RJCT CNOR"]);
    assert_eq!(send(&b, &pacs002(&[uetr(1)], None)), "ACSC");
    assert_eq!(send(&b, &early_return), "RJCT NOOR");
    assert_eq!(send(&b, &pacs004("R-2", &uetr(1), "1.00")), "ACSC");
    succeeds(banks.path(), "governor set-bic 1 OTHRDEFF --as 0 --key localnet/governor.key");
    let again = post(&a, "", &misrouted.replace("M-1", "M-2"));
    assert!(statuses(&again) == "RJCT CNOR" && again.contains("rejected before"), "{again}");
    assert_eq!(banks.balance(2), 999_600);
}

pub fn set_bic(banks: &Banks, bank: usize, bic: &str) {
    succeeds(banks.path(), &format!("governor set-bic {bank} {bic} --as 0 --key localnet/governor.key"));
}

#[test]
fn what_was_said_of_a_payment_stays_when_its_banks_get_other_bics() {
    let (banks, mut gateways, [a, b]) = two_banks();
    let sent = [
        (&a, one(1, "5.00")),
        (&a, one(2, "6.00")),
        (&a, one(3, "7.00")),
        (&b, pacs002(&[uetr(1)], None)),
        (&b, pacs002(&[uetr(2)], Some("AC04"))),
        (&a, camt056(&uetr(1), A, B)),
        (&b, camt029(&uetr(1), B, A)),
        (&b, pacs004("R-1", &uetr(1), "1.00")),
    ];
    let send_all = || sent.each_ref().map(|(api, message)| send(api, message));
    assert_eq!(send_all(), ["ACSP", "ACSP", "ACSP", "ACSC", "RJCT AC04", "ACTC", "ACTC", "ACSC"]);
    let said = || {
        let body = |xml: String| xml[xml.rfind("</CreDtTm>").unwrap()..].to_owned();
        [(&a, 2), (&b, 10)].map(|(api, account)| {
            let ask =
                |number| if account == 2 { pacs028(&uetr(number)) } else { about_received(api, number) };
            let asked = [1, 2, 3].map(|number| body(post(api, "", &ask(number))));
            (inbox(api), asked, body(report(api, account, "camt.054")))
        })
    };
    let before = (send_all(), said());

    set_bic(&banks, 0, "OTHRFRPP");
    set_bic(&banks, 1, "OTHRDEFF");
    gateways.iter_mut().for_each(Gateway::kill);
    gateways.iter_mut().for_each(Gateway::start);
    assert_eq!(column(&inbox(&b), "type"), column(&before.1[1].0, "type"));
    assert_eq!((send_all(), said()), before);

    assert_eq!(send(&b, &pacs002(&[uetr(3)], None)), "ACSC");
    assert_eq!(send(&a, &camt056(&uetr(3), "OTHRFRPP", "OTHRDEFF")), "ACTC");
    assert_eq!(send(&a, &camt056(&uetr(3), "BANKITMM", "OTHRDEFF")), "RJCT RC01");
    assert_eq!(send(&a, &one(4, "1.00")), "RJCT CNOR");
    assert_eq!(send(&a, &one(5, "1.00").replace("BANK", "OTHR")), "ACSP");
    let (now, earlier) = (inbox(&b), &before.1[1].0);
    assert_eq!(now[..earlier.len()], earlier[..]);
    assert_eq!(column(&now[earlier.len()..], "type"), ["pacs.002", "camt.056", "pacs.008"]);
}

#[test]
fn a_withheld_payment_stays_so_when_its_false_bic_comes_true() {
    let (banks, [_payer, mut payee], [a, b]) = two_banks();
    let lie = one(1, "1.00").replace("<Dbtr>", &(agent("InstgAgt", "BANKITMM") + "<Dbtr>"));
    let terms = json!({ "reference": uetr(1), "details": lie, "seconds": 600 });
    a.post(200, "/v1/holds", "lie", &with(payment("2", "10", "1.00"), terms));
    assert_eq!(column(&inbox(&b), "type"), ["withheld"]);
    set_bic(&banks, 0, "BANKITMM");
    payee.kill();
    payee.start();
    assert_eq!(column(&inbox(&b), "type"), ["withheld"]);
}

#[test]
fn a_store_that_is_built_again_after_a_bic_changed_delivers_the_same_payments() {
    let (banks, [_payer, mut payee], [a, b]) = two_banks();
    assert_eq!(send(&a, &one(1, "5.00")), "ACSP");
    assert_eq!(send(&b, &pacs002(&[uetr(1)], None)), "ACSC");
    set_bic(&banks, 0, "OTHRFRPP");
    payee.kill();
    std::fs::remove_dir_all(banks.path().join("store-1")).unwrap();
    payee.start();
    assert_eq!(column(&inbox(&b), "type"), ["pacs.008", "pacs.002"], "the settled payment was withheld");
}

#[test]
fn a_gateway_that_was_down_while_a_bic_changed_judges_each_payment_by_the_bic_of_its_time() {
    let (banks, [_payer, mut payee], [a, b]) = two_banks();
    payee.kill();
    assert_eq!(send(&a, &one(1, "5.00")), "ACSP");
    let lie = one(2, "1.00").replace("<Dbtr>", &(agent("InstgAgt", "OTHRFRPP") + "<Dbtr>"));
    let terms = json!({ "reference": uetr(2), "details": lie, "seconds": 600 });
    a.post(200, "/v1/holds", "lie", &with(payment("2", "10", "1.00"), terms));
    set_bic(&banks, 0, "OTHRFRPP");
    payee.start();
    until("both have come", || inbox(&b).len() == 2);
    assert_eq!(column(&inbox(&b), "type"), ["pacs.008", "withheld"]);
    assert_eq!(send(&b, &pacs002(&[uetr(1)], None)), "ACSC");
}

pub const STRANGER: &str = "BANKITMM";

/// Bank 2 offers bank 1 a cent, under the first UETR.
pub fn hold_as_stranger(banks: &Banks, details: &str) {
    let run = |line: &str| succeeds(banks.path(), line);
    set_bic(banks, 2, STRANGER);
    run(&format!("member register-client {} --as 2 --key localnet/operator-2.key", run("keygen third.key")));
    run("account open EUR --as 2 --key third.key");
    run("issue --to 11 --amount 0.01");
    banks.write("details", details);
    run(&format!(
        "hold --from 11 --to 10 --amount 0.01 --reference {} --details details --as 2 --key third.key",
        uetr(1)
    ));
}

pub fn pay_as_stranger(banks: &Banks) {
    hold_as_stranger(banks, &pacs008("M-1", &[transfer(&uetr(1), "0.01", STRANGER, B)]));
}

/// The message, with the bank that it is for.
pub fn to(bank: &str, message: &str) -> String {
    message.replace("</GrpHdr>", &(agent("InstdAgt", bank) + "</GrpHdr>"))
}

/// The message, with the id of the delivery that it answers.
pub fn about(delivery: &Value, message: &str) -> String {
    let ids = format!(
        "<OrgnlMsgId>{}</OrgnlMsgId><OrgnlMsgNmId>{}</OrgnlMsgNmId>",
        text(&delivery["id"]),
        text(&delivery["type"])
    );
    message.replace("<OrgnlUETR>", &format!("<OrgnlGrpInf>{ids}</OrgnlGrpInf><OrgnlUETR>"))
}

/// An enquiry about the first payment that the bank received under this UETR.
pub fn about_received(api: &Api, number: u64) -> String {
    let is_offer = |it: &Value| it["uetr"] == uetr(number) && it["role"] == "payee";
    about(&inbox(api).into_iter().find(is_offer).unwrap(), &pacs028(&uetr(number)))
}

#[test]
fn a_third_banks_hold_does_not_use_up_the_uetr_of_a_payment_that_follows() {
    let (banks, _gateways, [a, b]) = two_banks();
    hold_as_stranger(&banks, "anything");
    assert_eq!(send(&a, &one(1, "5.00")), "ACSP");
    assert_eq!(column(&inbox(&b), "type"), ["pacs.008"], "the true payment was withheld");
    assert_eq!(send(&b, &pacs002(&[uetr(1)], None)), "ACSC");
    assert_eq!(banks.balance(10), 1_000_500);
}

#[test]
fn of_two_banks_payments_under_one_uetr_an_answer_reaches_only_the_one_that_it_names() {
    let (banks, [_payer, mut payee], [a, b]) = two_banks();
    pay_as_stranger(&banks);
    assert_eq!(send(&a, &one(1, "5.00")), "ACSP");
    let offers = inbox(&b);
    assert_eq!(column(&offers, "type"), ["pacs.008"; 2]);

    let (accept, ask, pay_back) =
        (pacs002(&[uetr(1)], None), pacs028(&uetr(1)), pacs004("R-1", &uetr(1), "0.01"));
    let is_ambiguous = |message: &String| {
        let refusal = post(&b, "wait=60", message);
        let expected = if *message == pay_back { "RJCT RC01" } else { "PDNG RC01" };
        assert_eq!((&*statuses(&refusal), all(&refusal, "OrgnlUETR")), (expected, vec![]));
    };
    is_ambiguous(&accept);
    assert_eq!(send(&b, &to("OTHRDEFF", &accept)), "RJCT NOOR");
    assert_eq!(send(&b, &to(A, &about(&offers[0], &accept))), "RJCT RC01");
    assert_eq!(send(&b, &to(A, &accept)), "ACSC");
    assert_eq!(banks.balance(10), 1_000_500);
    [&accept, &pay_back].into_iter().for_each(is_ambiguous);
    assert_eq!([&ask, &to(STRANGER, &ask), &to(A, &ask)].map(|it| send(&b, it)), ["PDNG NOOR"; 3]);
    assert_eq!([0, 1].map(|nth| send(&b, &about(&offers[nth], &ask))), ["ACSP", "ACSC"]);
    assert_eq!(send(&b, &about(&offers[0], &pacs002(&[uetr(1)], Some("AC04")))), "RJCT AC04");

    assert_eq!(send(&a, &camt056(&uetr(1), A, B)), "ACTC");
    assert_eq!(send(&b, &camt029(&uetr(1), B, A)), "ACTC");
    assert_eq!(send(&b, &about(&offers[1], &pay_back)), "RJCT RC01");
    assert_eq!(send(&b, &about(&offers[1], &pay_back.replace(">R-1", ">R-2"))), "ACSC");
    assert_eq!(column(&inbox(&a), "type"), ["pacs.002", "camt.029", "pacs.004"]);
    assert_eq!([2, 10, 11].map(|account| banks.balance(account)), [999_501, 1_000_499, 1]);
    assert_eq!(all(&report(&b, 10, "camt.054"), "EndToEndId"), ["E2E-9e3779b9"; 2]);

    let received = inbox(&b);
    assert_eq!(column(&received, "payment"), [0, 1, 1, 0, 1].map(|nth| text(&offers[nth]["id"])));
    payee.kill();
    std::fs::remove_dir_all(banks.path().join("store-1")).unwrap();
    payee.start();
    is_ambiguous(&accept);
    assert_eq!(inbox(&b), received);
}

#[test]
fn an_enquiry_that_names_one_bank_is_not_answered_with_the_payment_of_another() {
    let (banks, _gateways, [a, b]) = two_banks();
    pay_as_stranger(&banks);
    assert_eq!(send(&b, &pacs002(&[uetr(1)], None)), "ACSC");
    let ask = about_received(&b, 1);
    assert_eq!([STRANGER, A].map(|bank| send(&b, &to(bank, &ask))), ["ACSC", "PDNG NOOR"]);
    assert_eq!(send(&a, &one(1, "5.00")), "ACSP");
    let second = about(&inbox(&b)[2], &pacs028(&uetr(1)));
    assert_eq!([ask, second].map(|it| send(&b, &to(A, &it))), ["PDNG NOOR", "ACSP"]);
}

#[test]
fn a_bank_that_passes_a_payment_on_under_its_uetr_can_ask_about_either_leg() {
    let (banks, _gateways, [a, b]) = two_banks();
    pay_as_stranger(&banks);
    assert_eq!(send(&b, &pacs002(&[uetr(1)], None)), "ACSC");
    assert_eq!(send(&b, &pacs009(&uetr(1), "0.01", B, A)), "ACSP");
    assert_eq!(send(&a, &pacs002(&[uetr(1)], Some("AC04"))), "RJCT AC04");
    let ask = pacs028(&uetr(1));
    let enquiries = [to(STRANGER, &ask), about(&inbox(&b)[0], &ask), to(A, &ask), ask];
    let answers = || enquiries.each_ref().map(|enquiry| send(&b, enquiry));
    assert_eq!(answers(), ["PDNG NOOR", "ACSC", "RJCT AC04", "RJCT AC04"]);
    // The next bank cannot hide the leg that it rejected behind one of its own.
    assert_eq!(send(&a, &one(1, "5.00")), "ACSP");
    assert_eq!(answers(), ["PDNG NOOR", "ACSC", "RJCT AC04", "RJCT AC04"]);
}

#[test]
fn a_forgotten_return_that_settles_just_before_the_fence_is_not_reported_as_rejected() {
    let (banks, [_payer, mut payee], [a, b]) = two_banks();
    assert_eq!(send(&a, &one(1, "5.00")), "ACSP");
    assert_eq!(send(&b, &pacs002(&[uetr(1)], None)), "ACSC");
    let (settled, pay_back) = (inbox(&b).remove(1), pacs004("R-1", &uetr(1), "1.00"));
    banks.write("details", &pay_back);
    payee.kill();

    let restored = Staged::start(&banks, 1, "store = 'empty'\nshares_client = true");
    let (b, snare) =
        (restored.api.clone(), restored.snare(|request| request.operation() == Operation::Fence));
    let repeat =
        || eventually("an answer", || Some(send(&b, &pay_back)).filter(|it| !it.starts_with("PDNG")));
    let answer = thread::scope(|scope| {
        let repetition = scope.spawn(repeat);
        let fence = snare.caught();
        // A search that does not wait for the fence has time to find no such return.
        thread::sleep(Duration::from_secs(1));
        let forgotten = "--amount 1.00 --details details --as 1 --key client-1.key";
        succeeds(banks.path(), &format!("return {} {forgotten}", text(&settled["id"])));
        drop(fence);
        repetition.join().unwrap()
    });
    assert_eq!((&*answer, banks.balance(10)), ("ACSC", 1_000_400));
    assert_eq!(send(&b, &pacs004("R-2", &uetr(1), "1.00")), "ACSC");
}

#[test]
fn a_settled_return_keeps_its_answer_when_a_third_bank_takes_up_its_uetr() {
    let (banks, _gateways, [a, b]) = two_banks();
    let pay_back = pacs004("R-1", &uetr(1), "0.01");
    assert_eq!(send(&a, &one(1, "5.00")), "ACSP");
    assert_eq!(send(&b, &pacs002(&[uetr(1)], None)), "ACSC");
    assert_eq!(send(&b, &pay_back), "ACSC");
    pay_as_stranger(&banks);
    assert_eq!(inbox(&b)[2]["type"], "pacs.008");
    assert_eq!(send(&b, &to(STRANGER, &pacs002(&[uetr(1)], None))), "ACSC");
    assert_eq!(send(&b, &pay_back), "ACSC");
    assert_eq!(send(&b, &to(STRANGER, &pay_back)), "RJCT AM05");
    assert_eq!([2, 11].map(|account| banks.balance(account)), [999_501, 0]);
}

#[test]
fn a_payment_is_pending_while_the_ledger_is_down_and_one_that_nobody_answers_expires() {
    let (banks, _gateways, [a, b]) = two_banks();
    assert_eq!(statuses(&post(&a, "expires_in=10&wait=60", &super::limits::made_now(1))), "ACSP");
    let banks = banks.while_down(|| {
        thread::scope(|scope| {
            for message in [one(2, "2.00"), pacs028(&uetr(2))] {
                let a = &a;
                scope.spawn(move || assert_eq!(statuses(&post(a, "wait=0", &message)), "PDNG NARR"));
            }
        });
    });
    until("it is held", || send(&a, &one(2, "2.00")) == "ACSP");
    until("the other has expired", || send(&b, &about_received(&b, 1)) == "RJCT AB05");
    assert_eq!(send(&b, &pacs002(&[uetr(1), uetr(2)], None)), "RJCT AB05, ACSC");
    assert_eq!(
        Vec::from_iter(column(&inbox(&a), "document").into_iter().map(statuses)),
        ["RJCT AB05", "ACSC"]
    );
    assert_eq!(banks.balance(2), 999_800);
}

#[test]
fn a_sealed_message_that_the_ledger_contradicts_is_never_delivered() {
    let (banks, _gateways, [a, b]) = two_banks();
    assert_eq!(send(&a, &one(1, "5.00")), "ACSP");
    assert_eq!(send(&b, &pacs002(&[uetr(1)], None)), "ACSC");
    let settlement = text(&inbox(&b)[1]["id"]).to_owned();
    let lies = [
        (1, one(1, "1.00"), "CdtTrfTxInf/PmtId/UETR: an earlier payment"),
        (2, one(2, "1000.00"), "CdtTrfTxInf/IntrBkSttlmAmt: it is not the hold's"),
        (3, one(3, "1.00").replace("EUR", "USD"), "CdtTrfTxInf/IntrBkSttlmAmt: the payment is in EUR"),
        (
            4,
            one(4, "1.00").replace("<Dbtr>", &(agent("InstgAgt", "BANKITMM") + "<Dbtr>")),
            "CdtTrfTxInf/InstgAgt",
        ),
        (5, one(6, "1.00"), "CdtTrfTxInf/PmtId/UETR: it is not the hold's"),
        (7, one(7, "1.00").replace("SLEV", "?"), "CdtTrfTxInf[1]/ChrgBr"),
    ];
    // A gateway would not send the first of these, since its UETR is used.
    banks.write("details", &lies[0].1);
    succeeds(
        banks.path(),
        &format!("hold --from 2 --to 10 --amount 1.00 --reference {} --details details", uetr(1)),
    );
    for (number, lie, _) in &lies[1..] {
        let hold = with(
            payment("2", "10", "1.00"),
            json!({ "reference": uetr(*number), "details": lie, "seconds": 600 }),
        );
        a.post(200, "/v1/holds", &format!("lie-{number}"), &hold);
    }
    assert_eq!(send(&b, &pacs002(&[uetr(2)], None)), "RJCT NOOR");
    for (from, lie) in [("2", one(1, "5.00")), ("3", camt056(&uetr(1), A, B))] {
        a.post(
            200,
            "/v1/messages",
            from,
            &json!({ "from": from, "to": "10", "reference": uetr(1), "details": lie }),
        );
    }
    let withheld = &inbox(&b)[2..];
    let expected = lies
        .iter()
        .map(|lie| lie.2)
        .chain(["Document: a pacs.008 came with no money", "TxInf/OrgnlUETR: its sender"]);
    assert_eq!(column(withheld, "type"), ["withheld"; 8]);
    for (problem, expected) in column(withheld, "problem").into_iter().zip(expected) {
        assert!(problem.starts_with(expected), "{problem}");
    }
    until("the false holds are rejected", || banks.balance(2) == 999_500);

    let lie = json!({ "amount": "0.01", "currency": "EUR", "details": pacs004("R-1", &uetr(1), "5.00") });
    b.post(200, &format!("/v1/payments/{settlement}/return"), "lie", &lie);
    let last = inbox(&a).pop().unwrap();
    assert_eq!(
        (all(text(&last["document"]), "RtrdIntrBkSttlmAmt"), text(&last["uetr"])),
        (vec!["0.01"], &*uetr(1))
    );
    // Its reference is no more believed than its message.
    let reference = epochal_input::parse_reference(&uetr(2)).unwrap();
    let transfer = Transfer { from: AccountId(10), to: AccountId(2), amount: 2, reference };
    sign_as_payee(&banks, &Operation::Return { transfer, original: settlement.parse().unwrap() });
    let last = inbox(&a).pop().unwrap();
    assert_eq!(
        (all(text(&last["document"]), "RtrdIntrBkSttlmAmt"), text(&last["uetr"])),
        (vec!["0.02"], &*uetr(1))
    );
}

#[test]
fn a_bad_message_or_a_caller_without_the_right_moves_nothing_and_is_told_why() {
    let banks = Banks::start();
    let others =
        banks.caller("reader", "clients = [0]\nread_only = true") + &banks.caller("other", "accounts = [3]");
    let (gateway, before) = (banks.gateway_with(0, &format!("store = 'store'\n{others}")), banks.balance(0));
    let (api, message) = (gateway.api(), one(1, "1.00"));
    banks.write("private.txt", "the file's words");
    let entity = format!("<!DOCTYPE d [<!ENTITY x SYSTEM 'file://{}/private.txt'>]>", banks.path().display());
    for (bad, named) in [
        (entity + &message.replace("Anne", "&x;"), "a message may have no DOCTYPE (line 1)"),
        (message.replace("<NbOfTxs>1", "<NbOfTxs>2"), "GrpHdr/NbOfTxs: it says 2, and the message has 1"),
    ] {
        let (status, refusal) = api.send(MESSAGES, &[], Some(&bad)).unwrap();
        assert_eq!(
            (status, all(&refusal, "GrpSts"), all(&refusal, "AddtlInf")),
            (400, vec!["RJCT"], vec![named])
        );
    }
    let refusal = post(&api, "wait=60", &one(3, "1.00").replace(B, "BANKITMM"));
    assert_eq!(all(&refusal, "AddtlInf"), ["CdtTrfTxInf/CdtrAgt: no bank has the BIC BANKITMMXXX"]);
    assert_eq!(send(&api, &one(4, "1.00").replace("EUR", "XXX")), "RJCT AM03");
    for name in ["reader", "other"] {
        let refusal = post(&gateway.as_caller(name), "wait=60", &message);
        assert_eq!((&*statuses(&refusal), all(&refusal, "OrgnlUETR").len()), ("RJCT AG01", 0));
    }
    assert_eq!(gateway.as_caller("nobody").send(MESSAGES, &[], Some(&message)).unwrap().0, 401);
    assert_eq!(banks.balance(0), before);

    assert_eq!(send(&api, &message.replace(B, "BANKDEFF370")), "ACSP");
    assert_eq!(send(&gateway.as_caller("other"), &pacs028(&uetr(1))), "PDNG NOOR");
    assert_eq!(statuses(&post(&gateway.as_caller("other"), "account=3&wait=60", &one(2, "1.00"))), "ACSP");
    assert_eq!(banks.balance(3), 999_900);
    assert_eq!(send(&gateway.as_caller("other"), &message), "RJCT AM05");
    gateway.as_caller("other").get(400, &format!("/v1/orders/%00iso20022%2Fpay%2F{}", uetr(1)));
    gateway.as_caller("other").get(403, "/v1/iso20022/accounts/0/camt.053");
}

#[test]
fn nothing_is_paid_or_delivered_twice_while_both_gateways_are_killed() {
    const BATCHES: u64 = 60;
    const EACH: u64 = 5;
    let (banks, mut gateways, [a, b]) = two_banks();
    let insist = |api: &Api, message: &str| {
        eventually("there is an answer", || {
            let (_, report) = api.send(MESSAGES, &[], Some(message)).ok()?;
            assert!(!report.contains("RJCT"), "{report}");
            (!report.contains("PDNG")).then_some(())
        })
    };
    // Reads from a cursor, as a bank's system does, until it has the outcome of every payment.
    let follow = |api: &Api| {
        let (mut seen, mut after) = (Vec::<Value>::new(), String::from("0"));
        while seen.iter().filter(|it| it["type"] == "pacs.002").count() < (BATCHES * EACH) as usize {
            let page = eventually("more messages come", || {
                let page: Value =
                    api.send(&format!("{MESSAGES}?after={after}&wait=1"), &[], None).ok()?.1.parse().ok()?;
                page["messages"].get(0).is_some().then_some(page)
            });
            let messages = page["messages"].as_array().unwrap();
            let offered = column(messages.iter().filter(|it| it["type"] == "pacs.008"), "uetr");
            if !offered.is_empty() {
                insist(api, &pacs002(&offered, None));
            }
            seen.extend_from_slice(messages);
            after = text(&page["next"]).into();
        }
        seen
    };
    let (sent, mut kills) = (AtomicU64::new(0), 0);
    let followed = thread::scope(|scope| {
        let sender = scope.spawn(|| {
            for batch in 0..BATCHES {
                let transfers = (0..EACH).map(|nth| transfer(&uetr(batch * EACH + nth), "0.01", A, B));
                insist(&a, &pacs008(&format!("M-{batch}"), &Vec::from_iter(transfers)));
                sent.fetch_add(1, Ordering::Relaxed);
            }
        });
        let followers = [&a, &b].map(|api| scope.spawn(|| follow(api)));
        while !sender.is_finished() {
            let goal = sent.load(Ordering::Relaxed) + 2;
            until("more is sent", || sent.load(Ordering::Relaxed) >= goal || sender.is_finished());
            thread::sleep(Duration::from_millis(kills * 7 % 20));
            let victims = &mut gateways[[0..2, 0..1, 1..2][kills as usize % 3].clone()];
            victims.iter_mut().for_each(Gateway::kill);
            victims.iter_mut().for_each(Gateway::start);
            kills += 1;
        }
        followers.map(|follower| follower.join().unwrap())
    });

    let uetrs = BTreeSet::from_iter((0..BATCHES * EACH).map(uetr));
    for (seen, api, kinds) in [(&followed[0], &a, 1), (&followed[1], &b, 2)] {
        let mut by_kind = BTreeMap::<_, BTreeSet<_>>::new();
        for message in seen {
            assert!(
                by_kind.entry(text(&message["type"])).or_default().insert(text(&message["uetr"]).to_owned())
            );
        }
        assert!(by_kind.len() == kinds && by_kind.values().all(|each| *each == uetrs));
        assert!(*seen == inbox(api), "a second reading differs");
    }
    assert_eq!(
        [2, 10].map(|account| banks.balance(account)),
        [1_000_000 - BATCHES * EACH, 1_000_000 + BATCHES * EACH]
    );
    println!("{kills} kills");
}
