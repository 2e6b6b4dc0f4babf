//! Messages as banks send them, good and bad. `../check` compares far more of them with the official schemas.

use std::io::Write;

use epochal_iso20022::samples::*;
use epochal_iso20022::*;
use epochal_protocol::{AccountId, Movement, MovementKind, PaymentId, Position, Time};

const A: &str = "BANKDEFF";
const B: &str = "BANKFRPP";

fn euro() -> Unit {
    Unit { currency: "EUR".parse().unwrap(), decimals: 2 }
}

fn payment() -> String {
    pacs008("M-1", &[transfer(&uetr(1), "12.50", A, B)])
}

fn read(bytes: impl AsRef<[u8]>) -> Result<Transaction, Flaw> {
    let mut message = Message::read(bytes.as_ref()).map_err(|unreadable| unreadable.flaw)?;
    assert_eq!(message.transactions.len(), 1);
    message.transactions.remove(0).map_err(|refused| refused.flaw)
}

/// A transaction that can be sent.
fn read_to_send(bytes: impl AsRef<[u8]>) -> Result<Transaction, Flaw> {
    read(bytes).and_then(|it| it.pack().map(|_| it))
}

fn with_remittance(lines: impl Iterator<Item = String>) -> String {
    payment().replace(
        "<RmtInf>",
        &lines.fold("<RmtInf>".to_string(), |all, line| all + "<Ustrd>" + &line + "</Ustrd>"),
    )
}

#[test]
fn every_kind_of_message_comes_out_of_its_sealed_form_unchanged() {
    let id = uetr(1);
    let others = [
        pacs002(&[&id], Some("AC04")),
        pacs028(&id),
        pacs004("R", &id, "1"),
        camt056(&id, A, B),
        camt029(&id, B, A),
    ];
    for message in [payment(), pacs009(&id, "5", A, B)].into_iter().chain(others) {
        let transaction = read(message).unwrap();
        assert_eq!(transaction.uetr().to_string(), id);
        assert_eq!(Message::unpack(&transaction.pack().unwrap()), Some(Ok(transaction)));
    }
}

#[test]
fn a_message_reads_the_same_however_it_was_saved() {
    let plain = payment();
    let utf16 = format!("\u{feff}{plain}").encode_utf16().flat_map(u16::to_le_bytes).collect();
    let texts = [
        format!(
            "\u{feff}<?xml version='1.0' encoding='UTF-8'?>\r\n<!-- saved -->{}\r\n",
            plain.replace("><", ">\r\n\t<")
        ),
        plain.replace('<', "<p:").replace("<p:/", "</p:").replace("xmlns=", "xmlns:p="),
        plain.replace(
            "<Document",
            r#"<Document xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance" xsi:schemaLocation="a b""#,
        ),
        format!(
            "<Envelope xmlns='urn:other'><AppHdr><BizMsgIdr>1</BizMsgIdr></AppHdr><Body>{plain}</Body></Envelope>"
        ),
        format!("<AppHdr/>{plain}"),
        plain
            .replace("Müller &amp; Söhne", "<![CDATA[Müller & ]]>S&#xF6;hne")
            .replace("12.50", " 12.<!-- -->50\n"),
        plain.replace("001.08", "001.12"),
    ];
    for saved in texts.map(String::into_bytes).into_iter().chain([utf16]) {
        assert_eq!(read(saved).unwrap(), read(&plain).unwrap());
    }
}

#[test]
fn a_bad_message_is_refused_with_the_name_of_its_element() {
    let long = "n".repeat(141);
    for (old, new, named) in [
        ("<ChrgBr>SLEV</ChrgBr>", "", "CdtTrfTxInf[1]/ChrgBr: it is missing"),
        ("SLEV", "FREE", "CdtTrfTxInf[1]/ChrgBr: `FREE` is none of"),
        ("Anne Payée", &long, "CdtTrfTxInf[1]/Cdtr/Nm: "),
        ("FR14200", "fr14200", "CdtTrfTxInf[1]/CdtrAcct/Id/IBAN: "),
        ("<Ctry>FR</Ctry>", "<Land>FR</Land>", "CdtTrfTxInf[1]/Cdtr/PstlAdr/Land: there is no such"),
        (
            "<Ctry>FR</Ctry>",
            "<Ctry>FR</Ctry><Flr>1</Flr>",
            "CdtTrfTxInf[1]/Cdtr/PstlAdr/Flr: it is out of order",
        ),
        (
            "<Ctry>FR</Ctry>",
            &"<AdrLine>a</AdrLine>".repeat(8),
            "CdtTrfTxInf[1]/Cdtr/PstlAdr/AdrLine: it may come 7",
        ),
        ("12.50", "12,50", "CdtTrfTxInf[1]/IntrBkSttlmAmt: write it like"),
        ("12.50", "-12.50", "CdtTrfTxInf[1]/IntrBkSttlmAmt: write it like"),
        ("12.50", "1e3", "CdtTrfTxInf[1]/IntrBkSttlmAmt: write it like"),
        ("2027-01-08<", "2027-02-30<", "CdtTrfTxInf[1]/IntrBkSttlmDt: "),
        (
            &format!("<TxId>TX-9e3779b9</TxId><UETR>{}</UETR>", uetr(1)),
            "",
            "CdtTrfTxInf[1]/PmtId/UETR: it is missing",
        ),
        ("Anne", "&#1;", "CdtTrfTxInf/Cdtr/Nm: it has a character"),
        ("</Cdtr>", "", "CdtTrfTxInf/Cdtr: "),
        ("<NbOfTxs>1", "<NbOfTxs>2", "GrpHdr/NbOfTxs: it says 2"),
        ("</NbOfTxs>", "</NbOfTxs><CtrlSum>12.51</CtrlSum>", "GrpHdr/CtrlSum: it is not the sum"),
        ("pacs.008", "pain.001", "Document: pain.001.001.08 is none of"),
        ("</Document>", "", "the message is cut short"),
    ] {
        let flaw = read(payment().replace(old, new)).unwrap_err().to_string();
        assert!(flaw.starts_with(named), "{flaw}");
    }
}

#[test]
fn each_transaction_gets_what_its_header_says_and_a_bad_one_spoils_no_other() {
    let transfers = [transfer(&uetr(1), "0.1", A, "bad"), transfer(&uetr(2), "0.20", A, B)];
    let message = pacs008("M-1", &transfers)
        .replace("</NbOfTxs>", "</NbOfTxs><CtrlSum>0.3</CtrlSum>")
        .replace("</GrpHdr>", &(agent("InstdAgt", "BANKITMM") + "</GrpHdr>"));
    let [bad, good] = Message::read(message.as_bytes()).unwrap().transactions.try_into().unwrap();
    assert_eq!(bad.unwrap_err().flaw.path, "CdtTrfTxInf[1]/CdtrAgt/FinInstnId/BICFI");
    let alone = read(good.unwrap().to_xml()).unwrap();
    assert_eq!(
        (alone.minor_units(euro()), alone.next_agent()),
        (Ok(20), Ok((Bic::new("BANKITMM"), "InstdAgt")))
    );
}

#[test]
fn a_business_header_names_the_next_bank_if_the_document_does_not() {
    let header = format!("<AppHdr><To>{}</To></AppHdr>", agent("FIId", "BANKITMM"));
    let mut transaction = read(format!("<E>{header}{}</E>", payment())).unwrap();
    assert_eq!(transaction.next_agent().unwrap().0, Bic::new("BANKITMMXXX"));
    assert_eq!(transaction.address(&Bic::new(A), &Bic::new(B)).unwrap_err().path, "CdtTrfTxInf/InstdAgt");
}

#[test]
fn an_amount_is_exact_or_refused() {
    let minor_units =
        |amount| read(payment().replace("12.50", amount)).unwrap().minor_units(euro()).map_err(|it| it.code);
    // A double would make this one a cent more.
    assert_eq!(minor_units("9999999999999999.99"), Ok(999_999_999_999_999_999));
    assert_eq!([".5", "+7.", "007"].map(minor_units), [Ok(50), Ok(700), Ok(700)]);
    assert_eq!(["1.005", "2.5010", "0.00"].map(minor_units), [Err("AM12"), Err("AM12"), Err("AM01")]);
}

#[test]
fn zeros_that_pad_an_amount_change_nothing_and_are_passed_on() {
    let plain = read(payment()).unwrap();
    for padded in ["12.5", "12.5000", "12.500000", "+000000000000000012.50"] {
        let sum = format!("</NbOfTxs><CtrlSum>{padded}</CtrlSum>");
        let message = read(payment().replace("12.50", padded).replace("</NbOfTxs>", &sum)).unwrap();
        assert_eq!((message.minor_units(euro()), message.text("IntrBkSttlmAmt")), (Ok(1250), Some(padded)));
        assert!(message.repeats(&plain));
    }
    assert_eq!(read(payment().replace("12.50", "1200.000")).unwrap().minor_units(euro()), Ok(120_000));
    assert!(!read(payment().replace("12.50", "125.0")).unwrap().repeats(&plain));
}

#[test]
fn a_business_header_is_followed_by_its_any_bic_and_is_never_passed_over() {
    let next = |party: &str, document: String| {
        let message = read_to_send(format!("<E><AppHdr><To>{party}</To></AppHdr>{document}</E>"));
        message.and_then(|it| it.next_agent()).map(|(bic, _)| bic).map_err(|flaw| flaw.code)
    };
    let by_bic = "<OrgId><Id><OrgId><AnyBIC>BANKITMM</AnyBIC></OrgId></Id></OrgId>";
    let by_name = "<FIId><FinInstnId><Nm>A bank</Nm></FinInstnId></FIId>";
    assert_eq!(next(by_bic, payment()), Ok(Bic::new("BANKITMM")));
    assert_eq!(next(by_name, payment()), Err("RC01"));
    assert_eq!(
        next(by_name, payment().replace("<Dbtr>", &(agent("InstdAgt", B) + "<Dbtr>"))),
        Ok(Bic::new(B))
    );
    assert_eq!(next(by_bic, format!("<AppHdr/>{}", payment())), Err("FF01"));
}

#[test]
fn a_message_is_refused_if_its_declared_encoding_would_read_it_as_other_text() {
    let declared =
        |name, document: &str| read_to_send(format!("<?xml version='1.0' encoding='{name}'?>{document}"));
    for name in ["GBK", "windows-1252", "ISO-8859-1"] {
        assert!(declared(name, &payment()).unwrap_err().problem.contains(name));
        assert!(declared(name, &pacs028(&uetr(1))).is_ok());
    }
    assert_eq!(declared("utf-8", &payment()), read(payment()));
}

#[test]
fn an_external_entity_is_never_read() {
    let mut file = tempfile::NamedTempFile::new().unwrap();
    write!(file, "the file's words").unwrap();
    let doctype = format!("<!DOCTYPE Document [<!ENTITY x SYSTEM 'file://{}'>]>", file.path().display());
    let body = payment().replace("Anne", "&x;");
    assert_eq!(read(doctype + &body).unwrap_err().to_string(), "a message may have no DOCTYPE (line 1)");
    assert!(read(body).unwrap_err().problem.starts_with("it has an unknown entity"));
}

#[test]
fn deep_nesting_and_details_that_inflate_without_end_are_refused() {
    assert!(read("<a>".repeat(1_000_000)).unwrap_err().problem.contains("nested too deeply"));
    let mut bomb = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::best());
    bomb.write_all(with_remittance((0..50_000).map(|_| "a".into())).as_bytes()).unwrap();
    assert!(matches!(Message::unpack(&bomb.finish().unwrap()), Some(Err(_))));
    assert_eq!(Message::unpack(b"invoice 17"), None);
}

#[test]
fn what_each_transaction_gets_from_outside_the_document_is_short_however_long_that_was() {
    let (long, transfers) = ("A".repeat(100_000), (0..200).map(|nth| transfer(&uetr(nth), "1.00", A, B)));
    let message = pacs008("M-1", &Vec::from_iter(transfers));
    for outside in [format!("<AppHdr><{long}/></AppHdr>"), format!("<?xml version='1.0' encoding='{long}'?>")]
    {
        for transaction in Message::read((outside + &message).as_bytes()).unwrap().transactions {
            let length = transaction.unwrap().pack().unwrap_err().to_string().len();
            assert!(length < 2000, "each transaction has a flaw of {length} bytes");
        }
    }
    let header = format!("<AppHdr><To>{}</To></AppHdr>", agent("FIId", &long));
    let flaw = Message::read((header + &message).as_bytes()).map(drop).unwrap_err().flaw;
    assert_eq!(flaw.to_string(), "GrpHdr: it is too long for so many transactions");
}

#[test]
fn a_long_transaction_is_compressed_and_one_that_still_cannot_fit_is_refused() {
    let invoices = |count| with_remittance((0..count).map(|nth| format!("Invoice {}", &uetr(nth)[..8])));
    let long = read(invoices(300)).unwrap();
    assert!(long.to_xml().len() > 10_000);
    assert_eq!(Message::unpack(&long.pack().unwrap()), Some(Ok(long)));
    let flaw = read(invoices(1500)).unwrap().pack().unwrap_err();
    assert!(flaw.path == "CdtTrfTxInf/RmtInf" && flaw.problem.ends_with("the ledger carries 4096"), "{flaw}");
}

#[test]
fn the_length_of_a_long_transaction_does_not_show_whether_one_value_repeats_another() {
    let [right, wrong] = ["FR1420041010050500013M02606", "NL1726598173645091827354091"].map(|guess| {
        let lines = (0..200).map(|_| "Invoice for goods and services".into()).chain([guess.into()]);
        read(with_remittance(lines)).unwrap().pack().unwrap().len()
    });
    assert_eq!(right, wrong);
}

#[test]
fn a_users_text_stays_text() {
    let name = "</Nm><Nm>]]>&amp;\r";
    let sent = read(payment().replace("Anne Payée", "&lt;/Nm>&lt;Nm>]]&gt;&amp;amp;&#13;")).unwrap();
    assert_eq!(read(sent.to_xml()).unwrap().text("Cdtr/Nm"), Some(name));
    let status = Status {
        ids: sent.ids(),
        state: State::Rejected,
        reasons: vec![Reason::new("NARR", name)],
        line: None,
    };
    let report = status_report(&Stamp { id: "1".into(), time: Time(0) }, &[status]);
    assert_eq!(read(report).unwrap().text("StsRsnInf/AddtlInf"), Some(name));
}

#[test]
fn a_statement_books_a_hold_when_it_is_accepted_and_counts_open_ones_in_its_balance() {
    use MovementKind::{Accept, Expire, Hold, Transfer};
    let (ours, theirs) = (AccountId(1), AccountId(2));
    let mut entries = String::new();
    let mut report = Report::new(ours, euro(), epochal_protocol::BusinessDays::in_utc(0), 10_000, 300);
    for (nth, (kind, amount)) in
        (0..).zip([(Accept, 300), (Hold, 50), (Expire, 50), (Hold, 777), (Transfer, 1)])
    {
        let [from, to] = if kind == Transfer { [theirs, ours] } else { [ours, theirs] }.map(Some);
        let movement =
            Movement { kind, from, to, amount, reference: None, hold: None, original: None, index: 0 };
        let id = PaymentId { position: Position(nth), index: 0 };
        report.count(&movement);
        report.write_entry(
            &Booking { id, time: Time(nth), movement, banks: [None, None], payment: None },
            &mut entries,
        );
    }
    let xml = report
        .statement(&Stamp { id: "1".into(), time: Time(9) }, [Time(0), Time(9)], true)
        .unwrap()
        .join(&entries);
    let amounts =
        Vec::from_iter(xml.split(r#"<Amt Ccy="EUR">"#).skip(1).map(|rest| rest.split('<').next().unwrap()));
    assert_eq!(amounts, ["103.00", "100.01", "92.24", "3.00", "3.00", "0.01", "0.01"]);
}
