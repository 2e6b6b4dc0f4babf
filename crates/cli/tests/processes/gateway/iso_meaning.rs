//! An ISO 20022 message does what it says, or is refused.

use epochal_iso20022::samples::*;
use serde_json::json;

use super::harness::{Api, Banks, Gateway, column, payment, text, with};
use super::iso_status::naming;
use super::iso20022::{A, B, about, all, inbox, one, post, send, statuses, two_banks};

fn copied(message: &str) -> String {
    format!("<E><AppHdr><CpyDplct>COPY</CpyDplct></AppHdr>{message}</E>")
}

/// The message, with the id and the name of the one that it is about.
fn concerning(id: &str, name: &str, message: &str) -> String {
    about(&json!({ "id": id, "type": name }), message)
}

/// A pacs.002 for the payment with this number. The reason is left out if it is empty.
pub fn status(number: u64, code: &str, reason: &str) -> String {
    pacs002(&[uetr(number)], Some(reason).filter(|it| !it.is_empty()))
        .replace("RJCT", code)
        .replace("ACCP", code)
}

/// Checks that a message is refused with this code, by this element's name, and with no word on its payment.
#[track_caller]
fn is_refused(api: &Api, message: &str, code: &str, element: &str) {
    let answer = post(api, "wait=60", message);
    assert_eq!((statuses(&answer), all(&answer, "OrgnlUETR")), (format!("RJCT {code}"), vec![]));
    assert!(all(&answer, "AddtlInf").concat().contains(element), "{answer}");
}

/// The statuses in a bank's inbox.
pub fn told(api: &Api) -> Vec<String> {
    let reports = inbox(api).into_iter().filter(|it| it["type"] == "pacs.002");
    reports.map(|it| statuses(text(&it["document"]))).collect()
}

#[test]
fn an_advice_or_a_copy_moves_no_money_and_leaves_its_name_to_the_true_one() {
    let (banks, _gateways, [a, b]) = two_banks();
    let (paid, back, accept) = (one(1, "5.00"), pacs004("R-1", &uetr(1), "1.00"), status(1, "ACCP", ""));
    let refuse_its_likes = |api, message: &str| {
        for method in ["COVE", "INDA", "INGA"] {
            is_refused(api, &message.replace("CLRG", method), "AG03", "SttlmMtd");
        }
        is_refused(api, &copied(message), "AG03", "CpyDplct");
        is_refused(api, &copied(&message.replace("Ccy=\"EUR\"", "")), "AG03", "CpyDplct");
    };
    refuse_its_likes(&a, &paid);
    is_refused(&a, &format!("<E><AppHdr><BizSvc>TEST</BizSvc></AppHdr>{paid}</E>"), "AG03", "BizSvc");
    assert_eq!((send(&a, &pacs028(&uetr(1))), banks.balance(2)), ("PDNG NOOR".into(), 1_000_000));
    assert_eq!(send(&a, &pacs009(&uetr(1), "5.00", A, B)), "ACSP");
    is_refused(&a, &paid.replace("CLRG", "COVE"), "AG03", "SttlmMtd");
    // The advice may have come by another way, and its acknowledgement must not settle the cover.
    is_refused(&b, &concerning("NOTPROVIDED", "pacs.008.001.08", &accept), "NOOR", "OrgnlMsgNmId");
    is_refused(&b, &copied(&accept), "AG03", "CpyDplct");
    is_refused(&a, &copied(&camt056(&uetr(1), A, B)), "AG03", "CpyDplct");
    assert_eq!(send(&b, &accept), "ACSC");
    refuse_its_likes(&b, &back);
    assert_eq!(banks.balance(10), 1_000_500);
    assert_eq!([send(&b, &back), send(&b, &copied(&back))], ["ACSC"; 2]);
    assert_eq!(send(&a, &copied(&pacs009(&uetr(1), "5.00", A, B))), "ACSC");
    assert_eq!((banks.balance(10), column(&inbox(&b), "type")), (1_000_400, vec!["pacs.009", "pacs.002"]));
}

#[test]
fn an_advice_that_an_earlier_release_placed_keeps_its_status_and_cannot_be_accepted() {
    let (banks, _gateways, [a, b]) = two_banks();
    let advice = one(1, "5.00").replace("CLRG", "COVE");
    let terms = json!({ "reference": uetr(1), "details": advice, "seconds": 600 });
    a.post(200, "/v1/holds?wait=60", "old", &with(payment("2", "10", "5.00"), terms));
    assert_eq!(column(&inbox(&b), "type"), ["pacs.008"]);
    is_refused(&b, &status(1, "ACCP", ""), "AG03", "SttlmMtd");
    assert_eq!(send(&a, &advice), "ACSP");
    assert_eq!((send(&b, &status(1, "RJCT", "AG03")), banks.balance(2)), ("RJCT AG03".into(), 1_000_000));
}

#[test]
fn a_flawed_advice_or_copy_leaves_its_name_to_the_true_one_too() {
    let (_banks, _gateways, [a, _]) = two_banks();
    let paid = one(1, "5.00");
    is_refused(
        &a,
        &paid.replace("<Cd>INST</Cd>", "<Prtry>ADV</Prtry>").replace("SLEV", "?"),
        "AG03",
        "Prtry",
    );
    is_refused(&a, &copied(&format!("<AppHdr/>{paid}")), "AG03", "CpyDplct");
    assert_eq!(send(&a, &paid), "ACSP");
}

#[test]
fn a_hold_that_an_earlier_release_placed_is_not_accepted_after_its_messages_limit() {
    let (banks, _gateways, [a, b]) = two_banks();
    let limited = |number, date| {
        let times = format!("{date}</IntrBkSttlmDt><SttlmTmReq><RjctTm>12:00:00Z</RjctTm></SttlmTmReq>");
        let message = one(number, "5.00").replace("2027-01-08</IntrBkSttlmDt>", &times);
        let terms = json!({ "reference": uetr(number), "details": message, "seconds": 600 });
        a.post(200, "/v1/holds?wait=60", date, &with(payment("2", "10", "5.00"), terms));
    };
    limited(1, "2020-01-01");
    limited(2, "2999-01-01");
    assert_eq!(column(&inbox(&b), "type"), ["pacs.008"; 2]);
    assert_eq!([1, 2].map(|number| send(&b, &status(number, "ACCP", ""))), ["ACSP AB03", "ACSC"]);
    assert_eq!((send(&b, &status(1, "RJCT", "AB05")), banks.balance(2)), ("RJCT AB05".into(), 999_500));
}

#[test]
fn only_a_status_that_fits_a_payment_in_every_field_ends_its_hold() {
    let (banks, _gateways, [a, b]) = two_banks();
    let instructed = one(1, "5.00").replace("<PmtId>", "<PmtId><InstrId>I-1</InstrId>");
    assert_eq!([send(&a, &instructed), send(&a, &one(2, "5.00"))], ["ACSP"; 2]);
    assert_eq!(send(&a, &camt056(&uetr(1), A, B)), "ACTC");
    let (received, accept) = (inbox(&b), status(1, "ACCP", ""));
    let line = |nth: usize| format!("<ClrSysRef>{}</ClrSysRef></TxInfAndSts>", text(&received[nth]["id"]));
    let group = |code: &str| {
        let names = "<OrgnlMsgId>M-1</OrgnlMsgId><OrgnlMsgNmId>pacs.008.001.08</OrgnlMsgNmId>";
        format!("</GrpHdr><OrgnlGrpInfAndSts>{names}<GrpSts>{code}</GrpSts></OrgnlGrpInfAndSts>")
    };
    for (message, code, element) in [
        (concerning("CASE-1", "camt.056.001.08", &accept), "NOOR", "camt.029"),
        (about(&received[2], &status(1, "RJCT", "AC04")), "NOOR", "camt.029"),
        (concerning("RTR-1", "pacs.004.001.10", &accept), "NOOR", "OrgnlMsgNmId"),
        (concerning("DD-1", "pacs.003.001.08", &accept), "NOOR", "OrgnlMsgNmId"),
        (concerning("another", "pacs.008.001.08", &accept), "NOOR", "OrgnlMsgId"),
        (naming("<OrgnlInstrId>I-2</OrgnlInstrId>", &accept), "NOOR", "OrgnlInstrId"),
        (accept.replace("</TxInfAndSts>", &line(1)), "NOOR", "ClrSysRef"),
        (accept.replace("</GrpHdr>", &group("RJCT")), "FF01", "GrpSts"),
        (status(1, "RJCT", "AC04").replace("</GrpHdr>", &group("ACCP")), "FF01", "GrpSts"),
    ] {
        is_refused(&b, &message, code, element);
    }
    assert_eq!((send(&a, &pacs028(&uetr(1))), banks.balance(10)), ("ACSP".into(), 1_000_000));
    let fitting = naming("<OrgnlInstrId>I-1</OrgnlInstrId>", &accept.replace("</TxInfAndSts>", &line(0)));
    assert_eq!(send(&b, &fitting.replace("</GrpHdr>", &group("ACCP"))), "ACSC");
}

#[test]
fn a_recall_is_granted_only_once_its_hold_cannot_settle() {
    let (_banks, _gateways, [a, b]) = two_banks();
    assert_eq!([send(&a, &one(1, "5.00")), send(&a, &camt056(&uetr(1), A, B))], ["ACSP", "ACTC"]);
    let grant = camt029(&uetr(1), B, A).replace("RJCR", "CNCL");
    is_refused(&b, &grant, "NARR", "reject it");
    let grant = about(&inbox(&b)[1], &grant);
    assert_eq!([send(&b, &status(1, "RJCT", "FOCR")), send(&b, &grant)], ["RJCT FOCR", "ACTC"]);
    assert_eq!(column(&inbox(&a), "type"), ["pacs.002", "camt.029"]);
}

#[test]
fn an_enquiry_about_a_return_or_a_recall_gets_that_ones_state() {
    let (_banks, _gateways, [a, b]) = two_banks();
    assert_eq!([send(&a, &one(1, "5.00")), send(&b, &status(1, "ACCP", ""))], ["ACSP", "ACSC"]);
    let ask = |api: &Api, name: &str, id: &str| {
        let own =
            naming(&format!("<OrgnlInstrId>{id}</OrgnlInstrId>"), &concerning("X", name, &pacs028(&uetr(1))));
        let answer = post(api, "wait=60", &own);
        assert_eq!((all(&answer, "OrgnlUETR"), all(&answer, "OrgnlTxId")), (vec![], vec![id]));
        statuses(&answer)
    };
    assert_eq!([ask(&a, "camt.056", "CXL-1"), ask(&b, "pacs.004", "R-1")], ["PDNG NOOR"; 2]);
    assert_eq!(send(&a, &camt056(&uetr(1), A, B)), "ACTC");
    assert_eq!(
        [("R-1", "1.00"), ("R-2", "9.00")].map(|(id, sum)| send(&b, &pacs004(id, &uetr(1), sum))),
        ["ACSC", "RJCT AM09"]
    );
    assert_eq!(["CXL-1", "CXL-2"].map(|id| ask(&a, "camt.056", id)), ["ACTC", "PDNG NOOR"]);
    assert_eq!(["R-1", "R-2", "R-3"].map(|id| ask(&b, "pacs.004", id)), ["ACSC", "RJCT AM09", "PDNG NOOR"]);
    let of_amount = |amount: &str| {
        let own = naming("<OrgnlTxId>R-1</OrgnlTxId>", &concerning("X", "pacs.004", &pacs028(&uetr(1))));
        let terms =
            format!(r#"<OrgnlTxRef><IntrBkSttlmAmt Ccy="EUR">{amount}</IntrBkSttlmAmt></OrgnlTxRef>"#);
        send(&b, &own.replace("</TxInf>", &(terms + "</TxInf>")))
    };
    assert_eq!(["1.00", "2.00"].map(of_amount), ["ACSC", "PDNG NOOR"]);
    // Neither bank sent what the other did, and each can ask about what it received by its delivery.
    assert_eq!([ask(&b, "camt.056", "CXL-1"), ask(&a, "pacs.004", "R-1")], ["PDNG NOOR"; 2]);
    let last = |api| send(api, &about(&inbox(api).pop().unwrap(), &pacs028(&uetr(1))));
    assert_eq!([last(&a), last(&b)], ["ACSC", "ACTC"]);
}

#[test]
fn a_status_reaches_the_payer_as_it_was_given_and_once() {
    let (banks, mut gateways, [a, b]) = two_banks();
    let paid = one(1, "5.00");
    assert_eq!(send(&a, &paid), "ACSP");
    let steps = [
        (status(1, "PDNG", "RR04"), "ACSP", "ACSP"),
        (status(1, "ACWP", "RR04"), "ACSC", "ACWP RR04"),
        (status(1, "PDNG", "RR01"), "ACSC", "ACWP RR04"),
        (status(1, "BLCK", ""), "ACSC", "BLCK"),
        (status(1, "ACCC", ""), "ACSC", "ACCC"),
    ];
    for (message, answer, state) in &steps {
        assert_eq!(
            [send(&b, message), send(&a, &pacs028(&uetr(1))), send(&a, &paid)],
            [*answer, state, state]
        );
    }
    let received = inbox(&a);
    assert_eq!(told(&a), ["ACSP RR04", "ACWP RR04", "ACWP RR01", "BLCK", "ACCC"]);
    assert_eq!(
        ["Prtry", "AddtlInf"].map(|name| all(text(&received[0]["document"]), name)),
        [["PDNG"], ["Ask us"]]
    );
    for (bank, gateway) in gateways.iter_mut().enumerate() {
        gateway.kill();
        std::fs::remove_dir_all(banks.path().join(format!("store-{bank}"))).unwrap();
        gateway.start();
    }
    assert_eq!(steps.each_ref().map(|(message, ..)| send(&b, message)), ["ACSC"; 5]);
    assert_eq!((inbox(&a), told(&b), banks.balance(10)), (received, vec!["ACSC".into()], 1_000_500));

    // A status that loses the race to accept still follows, and so does one that comes in the same message.
    let both =
        pacs002(&[uetr(2), uetr(2), uetr(2)], None).replacen("ACCP", "ACSC", 1).replacen("ACCP", "ACWP", 1);
    assert_eq!(
        [send(&a, &one(2, "1.00")), send(&b, &both.replace("ACCP", "BLCK"))],
        ["ACSP", "ACSC, ACSC, ACSC"]
    );
    assert_eq!(told(&a)[5..], ["ACSC", "ACWP", "BLCK"]);
}

#[test]
fn a_status_that_has_no_effect_says_so_and_none_can_contradict_the_ledger() {
    let (_banks, _gateways, [a, b]) = two_banks();
    let is_idle = |code: &str, reason: &str, state: &str| {
        let answer = post(&b, "wait=60", &status(1, code, reason));
        assert!(
            statuses(&answer) == state && all(&answer, "AddtlInf").concat().contains("no effect"),
            "{answer}"
        );
    };
    let lie = |code: &str| {
        let message =
            json!({ "from": "10", "to": "2", "reference": uetr(1), "details": status(1, code, "AC04") });
        b.post(200, "/v1/messages?wait=60", code, &message);
    };
    assert_eq!(send(&a, &one(1, "5.00")), "ACSP");
    ["ACTC", "RCVD", "PDNG", "BLCK"].into_iter().for_each(|code| is_idle(code, "", "ACSP"));
    lie("ACCC");
    assert_eq!(send(&b, &status(1, "ACCP", "")), "ACSC");
    ["RJCT", "PDNG", "ACSP", "WHAT"].into_iter().for_each(|code| is_idle(code, "AC04", "ACSC"));
    assert!(all(&post(&b, "wait=60", &copied(&status(1, "ACCP", ""))), "AddtlInf")[0].contains("no effect"));
    lie("RJCT");
    assert_eq!(column(&inbox(&a), "type"), ["withheld", "pacs.002", "withheld"]);
    assert_eq!(send(&a, &pacs028(&uetr(1))), "ACSC");
}

#[test]
fn the_settings_let_actc_accept_and_name_this_ledger() {
    let banks = Banks::start();
    let gateways = [0, 1].map(|bank| {
        let settings = "iso20022 = { accept_with_actc = true, clearing_systems = ['FDN'] }";
        banks.gateway_with(bank, &format!("store = 'store-{bank}'\n{settings}"))
    });
    let [a, b] = gateways.each_ref().map(Gateway::api);
    let through = |name: &str, message: String| {
        message.replace("</SttlmMtd>", &format!("</SttlmMtd><ClrSys><Cd>{name}</Cd></ClrSys>"))
    };
    assert_eq!(
        [("FDN", 1), ("TGT", 2)].map(|(name, it)| send(&a, &through(name, one(it, "5.00")))),
        ["ACSP", "RJCT AG03"]
    );
    assert_eq!([send(&b, &status(1, "ACTC", "")), send(&a, &one(2, "5.00"))], ["ACSC", "RJCT AG03"]);
    assert_eq!(send(&b, &through("TGT", pacs004("R-1", &uetr(1), "1.00"))), "RJCT AG03");
    assert_eq!((told(&a), banks.balance(10)), (vec!["ACSC".into()], 1_000_500));
}
