//! ISO 20022's rules across the elements of one transaction, which no schema can state. `groups` has those about groups.
//!
//! `docs/reference/iso20022-elements.md` lists them. Each comment gives the name that ISO's message definition has for the rule.

use crate::element::Element;
use crate::flaw::Flaw;
use crate::kind::Kind;
use crate::transaction::respell;
use crate::verdicts::UNSUPPORTED;

/// What a group header may say for all its transactions.
pub const SHARED: [&str; 4] = ["IntrBkSttlmDt", "PmtTpInf", "InstgAgt", "InstdAgt"];

/// The first element may come only with the second: IntermediaryAgent2Rule, IntermediaryAgent1AccountRule and their like.
const NEEDS: [(&str, &str); 12] = [
    ("PrvsInstgAgt1Acct", "PrvsInstgAgt1"),
    ("PrvsInstgAgt2", "PrvsInstgAgt1"),
    ("PrvsInstgAgt2Acct", "PrvsInstgAgt2"),
    ("PrvsInstgAgt3", "PrvsInstgAgt2"),
    ("PrvsInstgAgt3Acct", "PrvsInstgAgt3"),
    ("IntrmyAgt1Acct", "IntrmyAgt1"),
    ("IntrmyAgt2", "IntrmyAgt1"),
    ("IntrmyAgt2Acct", "IntrmyAgt2"),
    ("IntrmyAgt3", "IntrmyAgt2"),
    ("IntrmyAgt3Acct", "IntrmyAgt3"),
    ("DbtrAgtAcct", "DbtrAgt"),
    ("CdtrAgtAcct", "CdtrAgt"),
];

/// CBPR+ marks an advice in two more places than its settlement method.
const ADVICE: &str = "it marks an advice, which moves no money";

pub fn require(holds: bool, path: &str, problem: impl std::fmt::Display) -> Result<(), Flaw> {
    if holds { Ok(()) } else { Err(Flaw::new(path, problem)) }
}

fn require_support(holds: bool, path: &str, problem: &str) -> Result<(), Flaw> {
    require(holds, path, problem).map_err(|flaw| flaw.coded(UNSUPPORTED))
}

/// The rules about a whole message, which has so many transactions.
pub fn check_message(
    kind: Kind,
    head: &Element,
    business_headers: &[Element],
    count: usize,
) -> Result<(), Flaw> {
    let named = business_headers.last().and_then(|header| header.text_at("MsgDefIdr"));
    require(
        named.is_none_or(|name| Kind::named(name) == Some(kind)),
        "AppHdr/MsgDefIdr",
        format_args!("the document is a {}", kind.family()),
    )?;
    for service in business_headers.iter().flat_map(|header| header.all("BizSvc")) {
        let has = |word| service.text.split('.').any(|part| part.trim_ascii().eq_ignore_ascii_case(word));
        require_support(!has("adv"), "AppHdr/BizSvc", ADVICE)?;
        require_support(!has("test"), "AppHdr/BizSvc", "it marks a test, which orders nothing")?;
    }
    let is_batch = matches!(head.text_at("GrpHdr/BtchBookg").map(str::trim_ascii), Some("true" | "1"));
    require_support(!is_batch || count == 1, "GrpHdr/BtchBookg", "each transaction is booked by itself")
}

/// InstructedAgentRule and its like, as far as the two values differ. `shared` is what the group header gave.
pub fn check_shared(shared: &[Element], body: &Element) -> Result<(), Flaw> {
    let plain = |element: &Element| {
        let mut element = element.clone();
        respell(&mut element);
        element
    };
    shared.iter().try_for_each(|given| {
        let agrees = body.get(&given.name).is_none_or(|own| plain(own) == plain(given));
        require(agrees, &given.name, "GrpHdr gives another")
    })
}

/// Fails if a transaction is marked as an advice. It need not be well formed.
pub fn check_not_advice(body: &Element) -> Result<(), Flaw> {
    let instrument = "PmtTpInf/LclInstrm/Prtry";
    require_support(body.text_at(instrument) != Some("ADV"), instrument, ADVICE)
}

/// The rules about a transaction that has been given what its header says. The path of a flaw leaves out its name.
pub fn check_transaction(kind: Kind, head: &Element, body: &Element) -> Result<(), Flaw> {
    for parent in [Some(body), body.get("RtrChain"), body.get("UndrlygCstmrCdtTrf")].into_iter().flatten() {
        for (name, needed) in NEEDS {
            require(
                parent.get(name).is_none() || parent.get(needed).is_some(),
                name,
                format_args!("it may come only with {needed}"),
            )?;
        }
    }
    // StatusReasonRule, ReturnReasonRule
    for reason in body.all(kind.layout().reasons) {
        let is_explained = reason.text_at("Rsn/Cd") != Some("NARR") || reason.get("AddtlInf").is_some();
        require(is_explained, &reason.name, "the reason NARR needs an AddtlInf")?;
    }
    match kind {
        Kind::CustomerTransfer => check_customer_transfer(body),
        Kind::Resolution => require(
            !matches!(
                (head.text_at("Sts/Conf"), body.text_at("TxCxlSts")),
                (Some("CNCL"), Some("RJCR")) | (Some("RJCR"), Some("ACCR"))
            ),
            "TxCxlSts",
            "Sts/Conf says the opposite",
        ),
        _ => Ok(()),
    }
}

fn check_customer_transfer(body: &Element) -> Result<(), Flaw> {
    let currency = |path| body.get(path).and_then(|amount| amount.currency.as_deref());
    let (settled, instructed) = (currency("IntrBkSttlmAmt"), currency("InstdAmt"));
    // InstructedAmountAndExchangeRate1Rule to 3
    require(
        body.get("XchgRate").is_some() == (instructed.is_some() && instructed != settled),
        "XchgRate",
        "it must come just if InstdAmt is in another currency",
    )?;
    // ChargesInformationAndInstructedAmountRule, ChargesAmountRule, ChargeBearerAndChargesInformationRule
    for charge in body.all("ChrgsInf") {
        require(instructed.is_some(), "ChrgsInf", "it may come only with InstdAmt")?;
        let charged = charge.get("Amt").and_then(|amount| amount.currency.as_deref());
        require(charged == settled, "ChrgsInf/Amt", "it must be in the currency of IntrBkSttlmAmt")?;
    }
    let has_charges = body.get("ChrgsInf").is_some();
    require(has_charges || body.text_at("ChrgBr") != Some("CRED"), "ChrgBr", "CRED needs a ChrgsInf")?;
    // InstructionForCreditorAgentRule
    let is_cheque = body.all("InstrForCdtrAgt").any(|instruction| instruction.text_at("Cd") == Some("CHQB"));
    require(!is_cheque || body.get("CdtrAcct").is_none(), "CdtrAcct", "a payment by cheque has none")
}
