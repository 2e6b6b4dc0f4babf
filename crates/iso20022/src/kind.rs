//! The messages that a bank may send, and where each keeps what they all have.

use crate::shape::{self, Shape};

/// A message that a bank may send.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// pacs.008, a payment for a customer.
    CustomerTransfer,
    /// pacs.009, a payment between banks.
    BankTransfer,
    /// pacs.002, which accepts or rejects a payment.
    Status,
    /// pacs.028, which asks what became of a payment.
    Enquiry,
    /// pacs.004, which pays one back.
    Return,
    /// camt.056, which asks for that.
    Recall,
    /// camt.029, which answers a recall.
    Resolution,
}

pub struct Layout {
    pub name: &'static str,
    /// The one child of `Document`.
    pub root: &'static str,
    /// All that comes before the transactions.
    pub head: Shape,
    /// The paths of the message's id and time.
    pub stamp: [&'static str; 2],
    /// The element that groups transactions, if any.
    pub group: Option<&'static str>,
    pub transaction: &'static str,
    pub shape: Shape,
    /// The rest are paths within a transaction.
    pub id: &'static str,
    pub uetr: &'static str,
    pub amount: Option<&'static str>,
    pub reasons: &'static str,
}

const CUSTOMER_TRANSFER: Layout = Layout {
    name: "pacs.008.001.08",
    root: "FIToFICstmrCdtTrf",
    head: shape::TRANSFER_HEAD,
    stamp: ["GrpHdr/MsgId", "GrpHdr/CreDtTm"],
    group: None,
    transaction: "CdtTrfTxInf",
    shape: shape::CUSTOMER_TRANSFER,
    id: "PmtId/TxId",
    uetr: "PmtId/UETR",
    amount: Some("IntrBkSttlmAmt"),
    reasons: "StsRsnInf",
};
const BANK_TRANSFER: Layout =
    Layout { name: "pacs.009.001.08", root: "FICdtTrf", shape: shape::BANK_TRANSFER, ..CUSTOMER_TRANSFER };
const STATUS: Layout = Layout {
    name: "pacs.002.001.10",
    root: "FIToFIPmtStsRpt",
    head: shape::STATUS_HEAD,
    transaction: "TxInfAndSts",
    shape: shape::STATUS,
    id: "StsId",
    uetr: "OrgnlUETR",
    amount: None,
    ..CUSTOMER_TRANSFER
};
const ENQUIRY: Layout = Layout {
    name: "pacs.028.001.03",
    root: "FIToFIPmtStsReq",
    head: shape::ENQUIRY_HEAD,
    transaction: "TxInf",
    shape: shape::ENQUIRY,
    id: "StsReqId",
    ..STATUS
};
const RETURN: Layout = Layout {
    name: "pacs.004.001.10",
    root: "PmtRtr",
    head: shape::RETURN_HEAD,
    shape: shape::RETURN,
    id: "RtrId",
    amount: Some("RtrdIntrBkSttlmAmt"),
    reasons: "RtrRsnInf",
    ..ENQUIRY
};
const RECALL: Layout = Layout {
    name: "camt.056.001.08",
    root: "FIToFIPmtCxlReq",
    head: shape::RECALL_HEAD,
    stamp: ["Assgnmt/Id", "Assgnmt/CreDtTm"],
    group: Some("Undrlyg"),
    shape: shape::RECALL,
    id: "CxlId",
    reasons: "CxlRsnInf",
    ..ENQUIRY
};
const RESOLUTION: Layout = Layout {
    name: "camt.029.001.09",
    root: "RsltnOfInvstgtn",
    head: shape::RESOLUTION_HEAD,
    group: Some("CxlDtls"),
    transaction: "TxInfAndSts",
    shape: shape::RESOLUTION,
    id: "CxlStsId",
    reasons: "CxlStsRsnInf",
    ..RECALL
};

impl Kind {
    pub(crate) const ALL: [Self; 7] = [
        Self::CustomerTransfer,
        Self::BankTransfer,
        Self::Status,
        Self::Enquiry,
        Self::Return,
        Self::Recall,
        Self::Resolution,
    ];

    /// The kind with this name in any version, or with the name of the Swift MT message that it replaced.
    pub(crate) fn named(name: &str) -> Option<Self> {
        let name = name.trim_ascii().to_ascii_lowercase();
        match name.strip_prefix("mt").map(|number| number.trim_ascii_start().as_bytes()) {
            Some([b'1', b'0', b'2' | b'3', ..]) => Some(Self::CustomerTransfer),
            Some([b'2', b'0', b'0'..=b'3' | b'5', ..]) => Some(Self::BankTransfer),
            _ => Self::ALL.into_iter().find(|kind| name.starts_with(kind.family())),
        }
    }

    pub(crate) fn layout(self) -> &'static Layout {
        match self {
            Self::CustomerTransfer => &CUSTOMER_TRANSFER,
            Self::BankTransfer => &BANK_TRANSFER,
            Self::Status => &STATUS,
            Self::Enquiry => &ENQUIRY,
            Self::Return => &RETURN,
            Self::Recall => &RECALL,
            Self::Resolution => &RESOLUTION,
        }
    }

    /// Its name, with the version that is written, such as `pacs.008.001.08`.
    pub fn name(self) -> &'static str {
        self.layout().name
    }

    /// Its name without a version, such as `pacs.008`.
    pub fn family(self) -> &'static str {
        &self.name()[..8]
    }

    /// Whether it is a pacs.008 or a pacs.009.
    pub fn is_payment(self) -> bool {
        matches!(self, Self::CustomerTransfer | Self::BankTransfer)
    }
}
