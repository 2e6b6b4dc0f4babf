//! Messages with no UETR, which go by a `TxId` or by the id of a delivery.

use epochal_iso20022::samples::*;
use serde_json::Value;

use super::harness::{Banks, Gateway, column, text};
use super::iso_meaning::told;
use super::iso20022::{
    A, B, STRANGER, all, inbox, one, post, report, send, set_bic, statuses, to, two_banks,
};
use crate::command::succeeds;

/// The message, with the `TxId` of the payment with this number in place of its UETR.
pub fn by_id(number: u64, message: &str) -> String {
    let uetr = uetr(number);
    let id = format!("<OrgnlTxId>TX-{}</OrgnlTxId>", &uetr[..8]);
    message
        .replace(&format!("<UETR>{uetr}</UETR>"), "")
        .replace(&format!("<OrgnlUETR>{uetr}</OrgnlUETR>"), &id)
}

/// A pacs.002 for whole deliveries, each with what its group says.
fn for_groups(groups: &[(&Value, &str)]) -> String {
    let each = groups.iter().map(|(delivery, rest)| {
        let names = format!(
            "<OrgnlMsgId>{}</OrgnlMsgId><OrgnlMsgNmId>pacs.008</OrgnlMsgNmId>",
            text(&delivery["id"])
        );
        format!("<OrgnlGrpInfAndSts>{names}{rest}</OrgnlGrpInfAndSts>")
    });
    pacs002(&[""; 0], None).replace("</GrpHdr>", &format!("</GrpHdr>{}", String::from_iter(each)))
}

#[test]
fn a_payment_with_no_uetr_goes_by_its_id_through_its_whole_life_and_is_paid_once() {
    let (banks, mut gateways, [a, b]) = two_banks();
    let (id, ask) = (uetr(1), by_id(1, &pacs028(&uetr(1))));
    let life = [
        (&a, one(1, "5.00")),
        (&b, pacs002(&[&id], None)),
        (&a, camt056(&id, A, B)),
        (&b, camt029(&id, B, A)),
        (&b, pacs004("R-1", &id, "1.00")),
    ];
    let live = || life.each_ref().map(|(api, message)| send(api, &by_id(1, message)));
    let early = by_id(1, &pacs004("R-0", &id, "1.00"));
    assert_eq!([&early, &to(A, &early)].map(|it| send(&b, it)), ["PDNG NOOR", "RJCT NOOR"]);
    assert_eq!(send(&a, &ask), "PDNG NOOR");
    assert_eq!(live(), ["ACSP", "ACSC", "ACTC", "ACTC", "ACSC"]);

    set_bic(&banks, 0, "OTHRFRPP");
    for (bank, gateway) in gateways.iter_mut().enumerate() {
        gateway.kill();
        std::fs::remove_dir_all(banks.path().join(format!("store-{bank}"))).unwrap();
        gateway.start();
    }
    assert_eq!(live(), ["ACSC", "ACSC", "ACTC", "ACTC", "ACSC"]);
    assert_eq!([send(&a, &by_id(1, &one(1, "6.00"))), send(&b, &early)], ["RJCT AM05", "RJCT NOOR"]);
    let answer = post(&a, "", &ask);
    assert_eq!((&*statuses(&answer), all(&answer, "OrgnlTxId")), ("ACSC", vec!["TX-9e3779b9"]));
    let received = [inbox(&a), inbox(&b)].concat();
    let kinds = ["pacs.002", "camt.029", "pacs.004", "pacs.008", "pacs.002", "camt.056"];
    assert_eq!(column(&received, "type"), kinds);
    assert_eq!(column(&received, "uetr"), all(&answer, "OrgnlUETR").repeat(kinds.len()));
    assert_eq!(
        (all(&report(&b, 10, "camt.054"), "TxId"), banks.balance(10)),
        (vec!["TX-9e3779b9"; 2], 1_000_400)
    );

    let flawed = by_id(2, &one(2, "1.00").replace("SLEV", "?"));
    assert_eq!([&flawed, &flawed.replace('?', "SLEV")].map(|it| send(&a, it)), ["RJCT FF01"; 2]);
}

/// The gateway of the bank `STRANGER`, which has 5.00 in account 11.
pub fn third_bank(banks: &Banks) -> Gateway {
    let run = |line: &str| succeeds(banks.path(), line);
    set_bic(banks, 2, STRANGER);
    run(&format!(
        "member register-client {} --as 2 --key localnet/operator-2.key",
        run("keygen client-2.key")
    ));
    run("account open EUR --as 2 --key client-2.key");
    run("issue --to 11 --amount 5.00");
    let profile = std::fs::read_to_string(banks.path().join("bank-1.toml")).unwrap();
    banks.write("bank-2.toml", &profile.replace("client = 1", "client = 2").replace("client-1", "client-2"));
    banks.gateway(2)
}

#[test]
fn an_id_alone_reaches_no_strangers_payment_if_one_with_a_uetr_has_it_too() {
    let (banks, [_payer, mut payee], [a, b]) = two_banks();
    let (third, paid) = (third_bank(&banks), one(1, "5.00"));
    assert_eq!(send(&a, &paid), "ACSP");
    // The stranger even claims that its debtor is at the other bank.
    let cent = by_id(1, &one(1, "0.01"));
    assert_eq!(statuses(&post(&third.api(), "account=11&wait=60", &cent)), "ACSP");
    let (accept, back) = (by_id(1, &pacs002(&[uetr(1)], None)), by_id(1, &pacs004("R-1", &uetr(1), "0.01")));
    let of_debtors_bank = format!("<OrgnlTxRef>{}</OrgnlTxRef></TxInfAndSts>", agent("DbtrAgt", A));
    let about_return =
        "<OrgnlGrpInf><OrgnlMsgId>M</OrgnlMsgId><OrgnlMsgNmId>pacs.004</OrgnlMsgNmId></OrgnlGrpInf>";
    let ask = by_id(1, &pacs028(&uetr(1))).replace("<TxInf>", &format!("<TxInf>{about_return}"));
    for _ in 0..2 {
        for message in [&accept, &accept.replace("</TxInfAndSts>", &of_debtors_bank), &back, &ask] {
            assert_eq!(send(&b, message), "PDNG RC01");
        }
        payee.kill();
        std::fs::remove_dir_all(banks.path().join("store-1")).unwrap();
        payee.start();
    }
    assert_eq!(banks.balance(10), 1_000_000);
    assert_eq!([pacs002(&[uetr(1)], None), to(STRANGER, &accept)].map(|it| send(&b, &it)), ["ACSC"; 2]);
    assert_eq!(banks.balance(10), 1_000_501);
}

#[test]
fn two_banks_may_use_one_id_and_an_answer_reaches_only_the_one_that_it_names() {
    let (banks, _gateways, [a, b]) = two_banks();
    let (third, paid) = (third_bank(&banks), by_id(1, &one(1, "5.00")));
    assert_eq!(statuses(&post(&third.api(), "account=11&wait=60", &paid.replace(A, STRANGER))), "ACSP");
    assert_eq!(send(&a, &paid), "ACSP");
    let accept = by_id(1, &pacs002(&[uetr(1)], None));
    let of_debtors_bank = format!("<OrgnlTxRef>{}</OrgnlTxRef></TxInfAndSts>", agent("DbtrAgt", A));
    assert_eq!(
        [&accept, &accept.replace("</TxInfAndSts>", &of_debtors_bank)].map(|it| send(&b, it)),
        ["PDNG RC01", "ACSC"]
    );
    assert_eq!(send(&b, &to(STRANGER, &by_id(1, &pacs002(&[uetr(1)], Some("AC04"))))), "RJCT AC04");
    assert_eq!([2, 10, 11].map(|account| banks.balance(account)), [999_500, 1_000_500, 500]);
}

#[test]
fn a_message_about_another_banks_payment_with_the_same_id_reaches_none() {
    let (banks, _gateways, [a, b]) = two_banks();
    let (id, served, other) = (uetr(1), "SUBXFRPP123", "SUBYFRPP");
    let paid_for = |bank| by_id(1, &pacs008("M-1", &[transfer(&id, "5.00", bank, B)]));
    assert_eq!([served, other].map(|bank| send(&a, &paid_for(bank))), ["ACSP", "RJCT AM05"]);
    let naming = |role, bank, message: &str| {
        let original = format!("<OrgnlTxRef>{}</OrgnlTxRef></TxInf", agent(role, bank));
        by_id(1, message).replace("</TxInf", &original)
    };
    let (accept, back) = (to(A, &pacs002(&[&id], None)), |name| to(A, &pacs004(name, &id, "1.00")));
    for role in ["DbtrAgt", "CdtrAgt"] {
        assert_eq!(send(&b, &naming(role, other, &accept)), "RJCT NOOR");
    }
    assert_eq!(send(&b, &naming("CdtrAgt", B, &accept)), "ACSC");
    let asked =
        [other, "SUBXFRPP456", served, "SUBXFRPP"].map(|it| send(&a, &naming("DbtrAgt", it, &pacs028(&id))));
    assert_eq!(asked, ["PDNG NOOR", "PDNG NOOR", "ACSC", "ACSC"]);
    for (bank, answers) in [(other, ["RJCT NOOR"; 2]), (served, ["ACTC", "ACSC"])] {
        let messages = [(&a, camt056(&id, A, B)), (&b, back(bank))];
        assert_eq!(messages.map(|(api, message)| send(api, &naming("DbtrAgt", bank, &message))), answers);
    }
    assert_eq!(banks.balance(10), 1_000_400);
}

#[test]
fn a_status_for_a_whole_group_answers_that_delivery() {
    let (banks, _gateways, [a, b]) = two_banks();
    assert_eq!([1, 2].map(|number| send(&a, &one(number, "5.00"))), ["ACSP"; 2]);
    let (offers, unknown) = (inbox(&b), serde_json::json!({ "id": format!("P{}-0", u64::MAX) }));
    let count = |code| {
        format!("<NbOfTxsPerSts><DtldNbOfTxs>1</DtldNbOfTxs><DtldSts>{code}</DtldSts></NbOfTxsPerSts>")
    };
    let of_two = format!("<GrpSts>ACCP</GrpSts>{}{}", count("ACCP"), count("RJCT"));
    for (delivery, rest, refusal) in [
        (&offers[0], &*of_two, "RJCT FF01"),
        (&offers[0], "<OrgnlNbOfTxs>2</OrgnlNbOfTxs><GrpSts>ACCP</GrpSts>", "RJCT FF01"),
        (&offers[0], "<OrgnlCtrlSum>5.01</OrgnlCtrlSum><GrpSts>ACCP</GrpSts>", "RJCT NOOR"),
        (&offers[0], "<GrpSts>PART</GrpSts>", "RJCT FF01"),
        (&unknown, "<GrpSts>ACCP</GrpSts>", "RJCT NOOR"),
    ] {
        assert_eq!(send(&b, &for_groups(&[(delivery, rest)])), refusal);
    }
    let accepted =
        (&offers[0], "<OrgnlNbOfTxs>1</OrgnlNbOfTxs><OrgnlCtrlSum>5</OrgnlCtrlSum><GrpSts>ACCP</GrpSts>");
    let rejected = (&offers[1], "<GrpSts>RJCT</GrpSts><StsRsnInf><Rsn><Cd>AC04</Cd></Rsn></StsRsnInf>");
    assert_eq!(send(&a, &for_groups(&[accepted])), "RJCT NOOR");
    assert_eq!(
        [&[accepted][..], &[accepted, rejected]].map(|it| send(&b, &for_groups(it))),
        ["ACSC", "ACSC, RJCT AC04"]
    );
    assert_eq!((told(&a), banks.balance(10)), (vec!["ACSC".into(), "RJCT AC04".into()], 1_000_500));
}
