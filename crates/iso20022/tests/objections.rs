//! Messages that are valid by their schemas, and say what cannot be carried out.

use epochal_iso20022::samples::*;
use epochal_iso20022::{Message, Transaction, Uetr};
use epochal_protocol::MemberId;

const A: &str = "BANKDEFF";
const B: &str = "BANKFRPP";

fn read(message: &str) -> Vec<Transaction> {
    Message::read(message.as_bytes()).unwrap().transactions.into_iter().map(Result::unwrap).collect()
}

/// Checks that each change makes the message one that cannot be sent, because of the element at the end of this path.
#[track_caller]
fn check(message: &str, changes: &[(&str, &str, &str)]) {
    assert_eq!(read(message)[0].objection(), None);
    for (old, new, path) in changes {
        let changed = read(&message.replace(old, new)).remove(0);
        assert!(
            changed.objection().is_some_and(|flaw| flaw.path.ends_with(path)),
            "{new}: {:?}",
            changed.objection()
        );
        assert!(changed.pack().is_err());
    }
}

fn payment() -> String {
    pacs008("M-1", &[1, 2].map(|number| transfer(&uetr(number), "12.50", A, B)))
}

#[test]
fn a_payment_that_says_it_settles_otherwise_cannot_be_sent() {
    let header = |content: &str| format!("<AppHdr>{content}</AppHdr><Document");
    check(
        &payment(),
        &[
            ("CLRG", "COVE", "SttlmMtd"),
            ("</SttlmMtd>", &format!("</SttlmMtd>{}", agent("InstdRmbrsmntAgt", B)), "InstdRmbrsmntAgt"),
            ("<PmtTpInf>", "<PmtTpInf><ClrChanl>BOOK</ClrChanl>", "ClrChanl"),
            ("<Cd>INST</Cd>", "<Prtry>ADV</Prtry>", "LclInstrm/Prtry"),
            ("<Document", &header("<BizSvc>swift.cbprplus.adv.02</BizSvc>"), "BizSvc"),
            ("<Document", &header("<BizSvc>SWIFT.CBPRPLUS.ADV.02</BizSvc>"), "BizSvc"),
            ("<Document", &header("<BizSvc>TEST</BizSvc>"), "BizSvc"),
            ("<Document", &header("<BizSvc>PROD</BizSvc><BizSvc>TEST</BizSvc>"), "BizSvc"),
            ("<NbOfTxs>", "<BtchBookg>true</BtchBookg><NbOfTxs>", "BtchBookg"),
            ("<Document", &header("<CpyDplct>DUPL</CpyDplct>"), "AppHdr/CpyDplct"),
            ("<Document", &header("<Dup><Ref>1</Ref></Dup>"), "AppHdr/Dup"),
            ("<Document", &header("<MsgDefIdr>pacs.009.001.08</MsgDefIdr>"), "MsgDefIdr"),
        ],
    );
    check(&pacs004("R", &uetr(1), "1"), &[("<SttlmInf>", "<GrpRtr>true</GrpRtr><SttlmInf>", "GrpRtr")]);
}

#[test]
fn a_payment_that_breaks_a_rule_across_elements_cannot_be_sent() {
    let charge = |code| format!(r#"<ChrgsInf><Amt Ccy="{code}">1</Amt>{}</ChrgsInf>"#, agent("Agt", A));
    let (bearer, instructed) = ("<ChrgBr>SLEV</ChrgBr>", r#"<InstdAmt Ccy="EUR">13.50</InstdAmt>"#);
    check(
        &payment().replace("<Dbtr>", &(agent("InstdAgt", B) + "<Dbtr>")),
        &[
            ("</GrpHdr>", &(agent("InstdAgt", "BANKITMM") + "</GrpHdr>"), "InstdAgt"),
            ("<SttlmInf>", "<IntrBkSttlmDt>2099-01-01</IntrBkSttlmDt><SttlmInf>", "IntrBkSttlmDt"),
            ("<Dbtr>", &(agent("IntrmyAgt2", B) + "<Dbtr>"), "IntrmyAgt2"),
            (bearer, &format!("<XchgRate>2</XchgRate>{bearer}"), "XchgRate"),
            (bearer, &(instructed.replace("EUR", "USD") + bearer), "XchgRate"),
            (bearer, &format!("{bearer}{}", charge("EUR")), "ChrgsInf"),
            (bearer, &format!("{instructed}{bearer}{}", charge("USD")), "ChrgsInf/Amt"),
            ("SLEV", "CRED", "ChrgBr"),
            ("<RmtInf>", "<InstrForCdtrAgt><Cd>CHQB</Cd></InstrForCdtrAgt><RmtInf>", "CdtrAcct"),
        ],
    );
    let agreeing = payment().replace("</GrpHdr>", &(agent("InstdAgt", "BANKFRPPXXX") + "</GrpHdr>"));
    check(&agreeing.replace("<Dbtr>", &(agent("InstdAgt", B) + "<Dbtr>")), &[]);
    check(
        &camt029(&uetr(1), B, A),
        &[
            ("</OrgnlUETR>", "</OrgnlUETR><TxCxlSts>ACCR</TxCxlSts>", "TxCxlSts"),
            ("CUST", "NARR", "CxlStsRsnInf"),
        ],
    );
}

#[test]
fn each_status_is_held_against_its_own_group() {
    let names = |id| format!("<OrgnlMsgId>{id}</OrgnlMsgId><OrgnlMsgNmId>pacs.008.001.08</OrgnlMsgNmId>");
    let group =
        |id, code| format!("<OrgnlGrpInfAndSts>{}<GrpSts>{code}</GrpSts></OrgnlGrpInfAndSts>", names(id));
    let groups = group("P1-0", "RJCT") + &group("P2-0", "ACSP");
    let unnamed = pacs002(&[uetr(1)], None).replace("</GrpHdr>", &format!("</GrpHdr>{groups}"));
    assert_eq!(Message::read(unnamed.as_bytes()).unwrap_err().flaw.path, "TxInfAndSts[1]/OrgnlGrpInf");
    let message =
        unnamed.replace("<OrgnlUETR>", &format!("<OrgnlGrpInf>{}</OrgnlGrpInf><OrgnlUETR>", names("P2-0")));
    assert_eq!(Vec::from_iter(read(&message).iter().map(Transaction::status_code)), ["ACCP", "RJCT"]);
    let counted =
        "ACSP</GrpSts><NbOfTxsPerSts><DtldNbOfTxs>1</DtldNbOfTxs><DtldSts>RJCT</DtldSts></NbOfTxsPerSts>";
    check(
        &message,
        &[
            ("ACSP", "RJCT", "TxSts"),
            ("ACSP", "RCVD", "TxSts"),
            ("ACCP", "RJCT", "TxSts"),
            ("ACSP</GrpSts>", counted, "TxSts"),
            (&group("P2-0", "ACSP"), "", "OrgnlGrpInf"),
        ],
    );
    check(&message.replace("ACSP", "PDNG"), &[("ACCP", "RJCT", "TxSts")]);
}

#[test]
fn the_uetr_that_follows_from_an_id_never_changes() {
    // Another would pay each repeat again after an upgrade.
    assert_eq!(Uetr::derived(MemberId(1), "TX-1").to_string(), "4bc6d8e4-b399-411c-b770-0ca9d3c46c70");
    assert_ne!(Uetr::derived(MemberId(2), "TX-1"), Uetr::derived(MemberId(1), "TX-1"));
}
