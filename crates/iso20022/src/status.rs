//! Writes pacs.002, which is the gateway's answer to every message.

use crate::element::Element;
use crate::flaw::Flaw;
use crate::kind::Kind;
use crate::values::{Bic, Stamp, Uetr, date_time};
use crate::xml;

/// A reason's text is split into lines of this many characters, and cut after so many lines.
const LINE: usize = 105;
const MAX_LINES: usize = 8;

/// What names a transaction.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Ids {
    /// The id and the kind of the message that had it.
    pub message: Option<(String, Kind)>,
    /// Its `InstrId`.
    pub instruction: Option<String>,
    /// Its `EndToEndId`.
    pub end_to_end: Option<String>,
    /// A payment's `TxId`, or another transaction's own id, such as `RtrId`.
    pub transaction: Option<String>,
    /// The UETR of the payment that it is, or concerns.
    pub uetr: Option<Uetr>,
    /// The BICs of a payment's `DbtrAgt` and `CdtrAgt`. Its ids may be unique only at the first.
    pub customers_banks: [Option<Bic>; 2],
}

/// The text, if a report may repeat it as an id.
pub fn id(text: Option<&str>) -> Option<String> {
    text.filter(|text| (1..=35).contains(&text.chars().count()) && !text.contains(xml::is_forbidden))
        .map(String::from)
}

/// The BICs of the `DbtrAgt` and the `CdtrAgt` in a payment, or in an `OrgnlTxRef`.
pub(crate) fn customers_banks(parent: &Element) -> [Option<Bic>; 2] {
    ["DbtrAgt/FinInstnId/BICFI", "CdtrAgt/FinInstnId/BICFI"].map(|path| parent.text_at(path).map(Bic::new))
}

impl Ids {
    /// Takes whichever are well formed, since the transaction may not be.
    pub(crate) fn of(kind: Kind, message: &str, transaction: &Element) -> Self {
        let at = |path| id(transaction.text_at(path));
        Self {
            message: Some((message.into(), kind)),
            instruction: at("PmtId/InstrId"),
            end_to_end: at("PmtId/EndToEndId"),
            transaction: at(kind.layout().id),
            uetr: transaction.text_at(kind.layout().uetr).and_then(Uetr::parse),
            customers_banks: customers_banks(transaction),
        }
    }

    /// Appends them as those of the original.
    pub(crate) fn append_to(&self, parent: Element) -> Element {
        let group = |(id, kind): &(String, Kind)| {
            Element::new("OrgnlGrpInf").with_text("OrgnlMsgId", &**id).with_text("OrgnlMsgNmId", kind.name())
        };
        parent
            .with(self.message.as_ref().map(group))
            .with_text("OrgnlInstrId", self.instruction.as_deref())
            .with_text("OrgnlEndToEndId", self.end_to_end.as_deref())
            .with_text("OrgnlTxId", self.transaction.as_deref())
            .with(self.uetr.map(|uetr| Element::leaf("OrgnlUETR", uetr.to_string())))
    }
}

/// How far a transaction has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum State {
    /// `PDNG`: there is no answer yet, and it may still settle.
    Pending,
    /// `ACSP`: the money is on hold, and the other bank has yet to answer.
    Held,
    /// `ACSC`: the money has moved, finally.
    Settled,
    /// The money has moved, finally, and the payee's bank has said what it did with it.
    Reported(Posting),
    /// `ACTC`: a message that moves no money is in the log.
    Passed,
    /// `RJCT`: it moved no money, and never will.
    Rejected,
}

/// What a payee's bank did with a payment that has settled.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Posting {
    /// `ACCC`: it has credited its customer.
    Credited,
    /// `ACWC`: it has changed something, such as the date.
    Changed,
    /// `ACWP`: it has not credited its customer yet.
    Unposted,
    /// `BLCK`: it neither credits the money nor returns it.
    Blocked,
}

impl State {
    /// Its code.
    pub fn code(self) -> &'static str {
        match self {
            Self::Pending => "PDNG",
            Self::Held => "ACSP",
            Self::Settled => "ACSC",
            Self::Reported(Posting::Credited) => "ACCC",
            Self::Reported(Posting::Changed) => "ACWC",
            Self::Reported(Posting::Unposted) => "ACWP",
            Self::Reported(Posting::Blocked) => "BLCK",
            Self::Passed => "ACTC",
            Self::Rejected => "RJCT",
        }
    }
}

/// One reason for a status or a return.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Reason(pub(crate) Vec<Element>);

impl Reason {
    /// A code of up to four characters, and a text that may be empty.
    pub fn new(code: &str, text: &str) -> Self {
        let Self(mut parts) = Self::note(text);
        parts.insert(0, Element::leaf("Rsn/Cd", code));
        Self(parts)
    }

    /// The code that the other bank gave, where the status itself must be the ledger's.
    pub fn quoting(code: &str) -> Self {
        Self(vec![Element::leaf("Rsn/Prtry", code)])
    }

    /// A text with no code, which explains a status and does not qualify it.
    pub fn note(mut text: &str) -> Self {
        let mut parts = Vec::new();
        while !text.is_empty() && parts.len() < MAX_LINES {
            let end = match text.char_indices().nth(LINE) {
                Some((limit, _)) => text[..limit].rfind(' ').map_or(limit, |space| space + 1),
                None => text.len(),
            };
            // A parser's complaint may quote a character that XML does not allow.
            parts.push(Element::leaf("AddtlInf", text[..end].replace(xml::is_forbidden, "\u{fffd}")));
            text = &text[end..];
        }
        Self(parts)
    }

    pub(crate) fn named(&self, name: &'static str) -> Element {
        Element::new(name).with_all(self.0.clone())
    }
}

impl From<&Flaw> for Reason {
    fn from(flaw: &Flaw) -> Self {
        Self::new(flaw.code, &flaw.to_string())
    }
}

/// What a report says of one transaction.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Status {
    /// Which one.
    pub ids: Ids,
    /// How far it has come.
    pub state: State,
    /// Why.
    pub reasons: Vec<Reason>,
    /// The id and the time of the line in the ledger that brought it to that state.
    pub line: Option<Stamp>,
}

impl Status {
    /// Refuses a transaction without having sent it. It leaves out the UETR, since a status beside a UETR is always that
    /// of the payment, which may stand.
    pub fn refused(ids: Ids, flaw: &Flaw) -> Self {
        Self {
            ids: Ids { uetr: None, ..ids },
            state: State::Rejected,
            reasons: vec![flaw.into()],
            line: None,
        }
    }

    pub(crate) fn element(&self) -> Element {
        self.ids
            .append_to(Element::new("TxInfAndSts"))
            .with_text("TxSts", self.state.code())
            .with_all(self.reasons.iter().map(|reason| reason.named("StsRsnInf")))
            .with(match (&self.line, self.state) {
                (Some(Stamp { time, .. }), State::Settled | State::Reported(_)) => {
                    Some(Element::leaf("FctvIntrBkSttlmDt/DtTm", date_time(*time)))
                }
                _ => None,
            })
            .with_text("ClrSysRef", self.line.as_ref().map(|line| line.id.as_str()))
    }
}

pub(crate) fn report(stamp: &Stamp, content: impl IntoIterator<Item = Element>) -> String {
    let root = Element::new(Kind::Status.layout().root).with(stamp.group_header()).with_all(content);
    xml::file("Document", Kind::Status.name(), &[root])
}

/// A pacs.002 with these statuses, in order.
pub fn status_report(stamp: &Stamp, statuses: &[Status]) -> String {
    report(stamp, statuses.iter().map(Status::element))
}

/// A pacs.002 that refuses a whole message, given its id and its name as far as they could be read.
pub fn refusal(stamp: &Stamp, id: Option<&str>, name: Option<&str>, flaw: &Flaw) -> String {
    let group = Element::new("OrgnlGrpInfAndSts")
        .with_text("OrgnlMsgId", id.unwrap_or("NOTPROVIDED"))
        .with_text("OrgnlMsgNmId", name.unwrap_or("NOTPROVIDED"))
        .with_text("GrpSts", State::Rejected.code())
        .with(Reason::from(flaw).named("StsRsnInf"));
    report(stamp, [group])
}
