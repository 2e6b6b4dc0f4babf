//! The components that each message's header and transactions are made of.
//!
//! No library has all the versions that banks exchange. But they share their components with pacs.008.001.08 and pacs.002.001.10,
//! which `mx20022-model` has, so only the outer levels are listed here. `check` compares them with the official schemas.

use mx20022_model::generated::pacs::{pacs_002_001_10 as report, pacs_008_001_08 as credit};

use crate::components::{check, plain_text_of, repeated, runs};
use crate::element::Element;
use crate::flaw::Flaw;
use Shape::{Codes, Component, Sequence};

/// What an element may hold.
#[derive(Clone, Copy)]
pub enum Shape {
    Component(fn(&Element) -> Result<(), Flaw>),
    Codes(&'static [&'static str]),
    /// The parts of all these lists, in order.
    Sequence(&'static [Parts]),
}

/// A name ends with `?` if it is optional, and with `*` if it may also be repeated.
type Parts = &'static [(&'static str, Shape)];

fn bare(name: &'static str) -> &'static str {
    if matches!(name.as_bytes().last(), Some(b'?' | b'*')) { &name[..name.len() - 1] } else { name }
}

impl Shape {
    fn parts(self) -> impl Iterator<Item = (&'static str, Shape)> + Clone {
        let lists = if let Sequence(lists) = self { lists } else { &[] };
        lists.iter().copied().flatten().copied()
    }

    /// The name and the shape of each part of a sequence.
    pub fn named_parts(self) -> impl Iterator<Item = (&'static str, Shape)> + Clone {
        self.parts().map(|(name, shape)| (bare(name), shape))
    }

    /// The path of a flaw begins with the element's name.
    pub fn check(self, element: &Element) -> Result<(), Flaw> {
        match self {
            Component(check) => check(element),
            _ => self.check_content(element).map_err(|flaw| flaw.within(&element.name)),
        }
    }

    /// For a sequence or a code. The path of a flaw leaves out the element's name.
    pub fn check_content(self, element: &Element) -> Result<(), Flaw> {
        if let Codes(codes) = self {
            let code = plain_text_of(element)?;
            return if codes.contains(&code) {
                Ok(())
            } else {
                Err(serde::de::Error::unknown_variant(code, codes))
            };
        }
        let mut runs = runs(element, self.named_parts().map(|(name, _)| name))?.into_iter().peekable();
        for (index, (name, shape)) in self.parts().enumerate() {
            match runs.next_if(|(at, _)| *at == index) {
                None if name == bare(name) => return Err(Flaw::missing(name)),
                None => {}
                Some((_, [_, _, ..])) if !name.ends_with('*') => return Err(repeated(bare(name))),
                Some((_, run)) => run.iter().try_for_each(|child| shape.check(child))?,
            }
        }
        Ok(())
    }

    /// Gives an element of this shape some children of one name, in their place, unless it has any.
    pub fn fill(self, element: &mut Element, children: impl IntoIterator<Item = Element>) {
        let mut children = children.into_iter().peekable();
        let Some(name) = children.peek().map(|first| first.name.clone()) else { return };
        if element.get(&name).is_none() {
            let earlier = self.named_parts().map(|(part, _)| part).take_while(|part| *part != name);
            let is_earlier = |child: &Element| earlier.clone().any(|part| part == child.name);
            let place = element.children.iter().rposition(is_earlier).map_or(0, |last| last + 1);
            element.children.splice(place..place, children);
        }
    }
}

const ID: Shape = Component(check::<credit::Max35Text>);
const TEXT: Shape = Component(check::<credit::Max140Text>);
const CODE: Shape = Component(check::<credit::Max4Text>);
const UETR: Shape = Component(check::<credit::UUIDv4Identifier>);
const COUNT: Shape = Component(check::<credit::Max15NumericText>);
const SUM: Shape = Component(check::<credit::DecimalNumber>);
const RATE: Shape = Component(check::<credit::BaseOneRate>);
const FLAG: Shape = Component(check::<bool>);
const DATE: Shape = Component(check::<credit::ISODate>);
const TIME: Shape = Component(check::<credit::ISODateTime>);
const AMOUNT: Shape = Component(check::<credit::ActiveOrHistoricCurrencyAndAmount>);
const AGENT: Shape = Component(check::<credit::BranchAndFinancialInstitutionIdentification6>);
const PARTY: Shape = Component(check::<credit::PartyIdentification135>);
const PARTY_OR_AGENT: Shape = Component(check::<Choice<report::Party40Choice>>);
const ACCOUNT: Shape = Component(check::<credit::CashAccount38>);
const BEARER: Shape = Component(check::<credit::ChargeBearerType1Code>);
const CHARGES: Shape = Component(check::<credit::Charges7>);
const PRIORITY: Shape = Component(check::<credit::Priority3Code>);
const PAYMENT_TYPE: Shape = Component(check::<credit::PaymentTypeInformation28>);
const PURPOSE: Shape = Component(check::<Choice<credit::Purpose2Choice>>);
const REMITTANCE: Shape = Component(check::<credit::RemittanceInformation16>);
const SETTLEMENT: Shape = Sequence(&[
    &[("SttlmMtd", Codes(&["INDA", "INGA", "COVE", "CLRG"])), ("SttlmAcct?", ACCOUNT)],
    &[("ClrSys?", Component(check::<Choice<credit::ClearingSystemIdentification3Choice>>))],
    &[("InstgRmbrsmntAgt?", AGENT), ("InstgRmbrsmntAgtAcct?", ACCOUNT)],
    &[("InstdRmbrsmntAgt?", AGENT), ("InstdRmbrsmntAgtAcct?", ACCOUNT)],
    &[("ThrdRmbrsmntAgt?", AGENT), ("ThrdRmbrsmntAgtAcct?", ACCOUNT)],
]);
const SETTLED_AT: Shape = Component(check::<credit::SettlementDateTimeIndication1>);
const TAX: Shape = Component(check::<credit::TaxInformation8>);
const FOR_CREDITOR_AGENT: Shape = Component(check::<credit::InstructionForCreditorAgent1>);
const FOR_NEXT_AGENT: Shape = Component(check::<credit::InstructionForNextAgent1>);
const DATE_OR_TIME: Shape = Component(check::<Choice<report::DateAndDateTime2Choice>>);
/// The reasons for a status, a return and a recall have one shape.
const REASON: Shape = Component(check::<report::StatusReasonInformation12>);
const ORIGINAL: Shape = Component(check::<report::OriginalTransactionReference28>);
const CASE: Shape = Sequence(&[&[("Id", ID), ("Cretr", PARTY_OR_AGENT), ("ReopCaseIndctn?", FLAG)]]);

type Choice<T> = mx20022_model::common::ChoiceWrapper<T>;

const MESSAGE_ID: Parts = &[("MsgId", ID), ("CreDtTm", TIME)];
const AGENTS: Parts = &[("InstgAgt?", AGENT), ("InstdAgt?", AGENT)];
const ORIGINAL_MESSAGE: Parts = &[("OrgnlMsgId", ID), ("OrgnlMsgNmId", ID), ("OrgnlCreDtTm?", TIME)];
const ORIGINAL_AMOUNT: Parts = &[("OrgnlIntrBkSttlmAmt?", AMOUNT), ("OrgnlIntrBkSttlmDt?", DATE)];
const ORIGINAL_IDS: Parts = &[
    ("OrgnlGrpInf?", Sequence(&[ORIGINAL_MESSAGE])),
    ("OrgnlInstrId?", ID),
    ("OrgnlEndToEndId?", ID),
    ("OrgnlTxId?", ID),
];
const PREVIOUS_AGENTS: Parts = &[
    ("PrvsInstgAgt1?", AGENT),
    ("PrvsInstgAgt1Acct?", ACCOUNT),
    ("PrvsInstgAgt2?", AGENT),
    ("PrvsInstgAgt2Acct?", ACCOUNT),
    ("PrvsInstgAgt3?", AGENT),
    ("PrvsInstgAgt3Acct?", ACCOUNT),
];
const INTERMEDIARIES: Parts = &[
    ("IntrmyAgt1?", AGENT),
    ("IntrmyAgt1Acct?", ACCOUNT),
    ("IntrmyAgt2?", AGENT),
    ("IntrmyAgt2Acct?", ACCOUNT),
    ("IntrmyAgt3?", AGENT),
    ("IntrmyAgt3Acct?", ACCOUNT),
];
const DEBTOR_AGENT: Parts = &[("DbtrAgt?", AGENT), ("DbtrAgtAcct?", ACCOUNT)];
const CREDITOR_AGENT: Parts = &[("CdtrAgt?", AGENT), ("CdtrAgtAcct?", ACCOUNT)];
const CUSTOMER_DEBTOR: Parts = &[
    ("UltmtDbtr?", PARTY),
    ("InitgPty?", PARTY),
    ("Dbtr", PARTY),
    ("DbtrAcct?", ACCOUNT),
    ("DbtrAgt", AGENT),
    ("DbtrAgtAcct?", ACCOUNT),
];
const CUSTOMER_CREDITOR: Parts = &[
    ("CdtrAgt", AGENT),
    ("CdtrAgtAcct?", ACCOUNT),
    ("Cdtr", PARTY),
    ("CdtrAcct?", ACCOUNT),
    ("UltmtCdtr?", PARTY),
];
const PAYMENT: Parts = &[
    ("PmtId", Component(check::<credit::PaymentIdentification7>)),
    ("PmtTpInf?", PAYMENT_TYPE),
    ("IntrBkSttlmAmt", AMOUNT),
    ("IntrBkSttlmDt?", DATE),
    ("SttlmPrty?", PRIORITY),
    ("SttlmTmIndctn?", SETTLED_AT),
    ("SttlmTmReq?", Component(check::<credit::SettlementTimeRequest2>)),
];
const UNDERLYING_END: Parts =
    &[("InstrForNxtAgt*", FOR_NEXT_AGENT), ("Tax?", TAX), ("RmtInf?", REMITTANCE), ("InstdAmt?", AMOUNT)];
const ASSIGNMENT: Parts = &[(
    "Assgnmt",
    Sequence(&[&[("Id", ID), ("Assgnr", PARTY_OR_AGENT), ("Assgne", PARTY_OR_AGENT), ("CreDtTm", TIME)]]),
)];

const TRANSFER_HEADER: Shape = Sequence(&[
    MESSAGE_ID,
    &[("BtchBookg?", FLAG), ("NbOfTxs", COUNT), ("CtrlSum?", SUM), ("TtlIntrBkSttlmAmt?", AMOUNT)],
    &[("IntrBkSttlmDt?", DATE), ("SttlmInf", SETTLEMENT), ("PmtTpInf?", PAYMENT_TYPE)],
    AGENTS,
]);

/// What pacs.008 and pacs.009 have before their transactions.
pub const TRANSFER_HEAD: Shape = Sequence(&[&[("GrpHdr", TRANSFER_HEADER)]]);

pub const CUSTOMER_TRANSFER: Shape = Sequence(&[
    PAYMENT,
    &[("AccptncDtTm?", TIME), ("PoolgAdjstmntDt?", DATE), ("InstdAmt?", AMOUNT), ("XchgRate?", RATE)],
    &[("ChrgBr", BEARER), ("ChrgsInf*", CHARGES)],
    PREVIOUS_AGENTS,
    AGENTS,
    INTERMEDIARIES,
    CUSTOMER_DEBTOR,
    CUSTOMER_CREDITOR,
    &[("InstrForCdtrAgt*", FOR_CREDITOR_AGENT), ("InstrForNxtAgt*", FOR_NEXT_AGENT), ("Purp?", PURPOSE)],
    &[("RgltryRptg*", Component(check::<credit::RegulatoryReporting3>)), ("Tax?", TAX)],
    &[("RltdRmtInf*", Component(check::<credit::RemittanceLocation7>)), ("RmtInf?", REMITTANCE)],
]);

const COVERED_TRANSFER: Shape = Sequence(&[
    CUSTOMER_DEBTOR,
    PREVIOUS_AGENTS,
    INTERMEDIARIES,
    CUSTOMER_CREDITOR,
    &[("InstrForCdtrAgt*", FOR_CREDITOR_AGENT)],
    UNDERLYING_END,
]);

pub const BANK_TRANSFER: Shape = Sequence(&[
    PAYMENT,
    PREVIOUS_AGENTS,
    AGENTS,
    INTERMEDIARIES,
    &[("UltmtDbtr?", AGENT), ("Dbtr", AGENT), ("DbtrAcct?", ACCOUNT)],
    DEBTOR_AGENT,
    CREDITOR_AGENT,
    &[("Cdtr", AGENT), ("CdtrAcct?", ACCOUNT), ("UltmtCdtr?", AGENT)],
    &[("InstrForCdtrAgt*", Sequence(&[&[("Cd?", Codes(&["PHOB", "TELB"])), ("InstrInf?", TEXT)]]))],
    &[("InstrForNxtAgt*", FOR_NEXT_AGENT), ("Purp?", PURPOSE)],
    &[("RmtInf?", Sequence(&[&[("Ustrd*", TEXT)]])), ("UndrlygCstmrCdtTrf?", COVERED_TRANSFER)],
]);

pub const STATUS_HEAD: Shape = Sequence(&[&[
    ("GrpHdr", Sequence(&[MESSAGE_ID, AGENTS])),
    ("OrgnlGrpInfAndSts*", Component(check::<report::OriginalGroupHeader17>)),
]]);

pub const STATUS: Shape = Sequence(&[
    &[("StsId?", ID)],
    ORIGINAL_IDS,
    &[("OrgnlUETR?", UETR), ("TxSts", CODE), ("StsRsnInf*", REASON), ("ChrgsInf*", CHARGES)],
    &[("AccptncDtTm?", TIME), ("FctvIntrBkSttlmDt?", DATE_OR_TIME), ("AcctSvcrRef?", ID), ("ClrSysRef?", ID)],
    AGENTS,
    &[("OrgnlTxRef?", ORIGINAL)],
]);

pub const ENQUIRY_HEAD: Shape = Sequence(&[&[
    ("GrpHdr", Sequence(&[MESSAGE_ID, AGENTS])),
    ("OrgnlGrpInf*", Sequence(&[ORIGINAL_MESSAGE, &[("OrgnlNbOfTxs?", COUNT), ("OrgnlCtrlSum?", SUM)]])),
]]);

pub const ENQUIRY: Shape = Sequence(&[
    &[("StsReqId?", ID)],
    ORIGINAL_IDS,
    &[("OrgnlUETR?", UETR), ("AccptncDtTm?", TIME), ("ClrSysRef?", ID)],
    AGENTS,
    &[("OrgnlTxRef?", ORIGINAL)],
]);

const RETURN_HEADER: Shape = Sequence(&[
    MESSAGE_ID,
    &[("BtchBookg?", FLAG), ("NbOfTxs", COUNT), ("CtrlSum?", SUM), ("GrpRtr?", FLAG)],
    &[("TtlRtrdIntrBkSttlmAmt?", AMOUNT), ("IntrBkSttlmDt?", DATE), ("SttlmInf", SETTLEMENT)],
    AGENTS,
]);

pub const RETURN_HEAD: Shape = Sequence(&[&[
    ("GrpHdr", RETURN_HEADER),
    ("OrgnlGrpInf?", Sequence(&[ORIGINAL_MESSAGE, &[("RtrRsnInf*", REASON)]])),
]]);

const RETURN_CHAIN: Shape = Sequence(&[
    &[("UltmtDbtr?", PARTY_OR_AGENT), ("Dbtr", PARTY_OR_AGENT), ("DbtrAcct?", ACCOUNT)],
    &[("InitgPty?", PARTY_OR_AGENT)],
    DEBTOR_AGENT,
    PREVIOUS_AGENTS,
    INTERMEDIARIES,
    CREDITOR_AGENT,
    &[("Cdtr", PARTY_OR_AGENT), ("CdtrAcct?", ACCOUNT), ("UltmtCdtr?", PARTY_OR_AGENT)],
]);

const RETURNED_COVERED_TRANSFER: Shape = Sequence(&[
    CUSTOMER_DEBTOR,
    PREVIOUS_AGENTS,
    INTERMEDIARIES,
    CUSTOMER_CREDITOR,
    &[("InstrForCdtrAgt*", Sequence(&[&[("Cd?", CODE), ("InstrInf?", TEXT)]]))],
    UNDERLYING_END,
]);

const MANDATE: Shape =
    Sequence(&[&[("DrctDbtMndt?", Component(check::<report::MandateRelatedInformation14>))]]);

const RETURNED_TRANSFER: Shape = Sequence(&[
    &[("IntrBkSttlmAmt?", AMOUNT), ("Amt?", Component(check::<Choice<report::AmountType4Choice>>))],
    &[("IntrBkSttlmDt?", DATE), ("ReqdColltnDt?", DATE), ("ReqdExctnDt?", DATE_OR_TIME)],
    &[("CdtrSchmeId?", PARTY), ("SttlmInf?", SETTLEMENT)],
    &[("PmtTpInf?", Component(check::<report::PaymentTypeInformation27>))],
    &[("PmtMtd?", Component(check::<report::PaymentMethod4Code>))],
    &[("MndtRltdInf?", MANDATE), ("RmtInf?", REMITTANCE)],
    &[("UltmtDbtr?", PARTY_OR_AGENT), ("Dbtr?", PARTY_OR_AGENT), ("DbtrAcct?", ACCOUNT)],
    DEBTOR_AGENT,
    CREDITOR_AGENT,
    &[("Cdtr?", PARTY_OR_AGENT), ("CdtrAcct?", ACCOUNT), ("UltmtCdtr?", PARTY_OR_AGENT)],
    &[("Purp?", PURPOSE), ("UndrlygCstmrCdtTrf?", RETURNED_COVERED_TRANSFER)],
]);

pub const RETURN: Shape = Sequence(&[
    &[("RtrId?", ID)],
    ORIGINAL_IDS,
    &[("OrgnlUETR?", UETR), ("OrgnlClrSysRef?", ID)],
    ORIGINAL_AMOUNT,
    &[("RtrdIntrBkSttlmAmt", AMOUNT), ("IntrBkSttlmDt?", DATE), ("SttlmPrty?", PRIORITY)],
    &[("SttlmTmIndctn?", SETTLED_AT), ("RtrdInstdAmt?", AMOUNT), ("XchgRate?", RATE)],
    &[("CompstnAmt?", AMOUNT), ("ChrgBr?", BEARER), ("ChrgsInf*", CHARGES), ("ClrSysRef?", ID)],
    AGENTS,
    &[("RtrChain?", RETURN_CHAIN), ("RtrRsnInf*", REASON), ("OrgnlTxRef?", RETURNED_TRANSFER)],
]);

pub const RECALL_HEAD: Shape = Sequence(&[
    ASSIGNMENT,
    &[("Case?", CASE), ("CtrlData?", Sequence(&[&[("NbOfTxs", COUNT), ("CtrlSum?", SUM)]]))],
]);

pub const RECALL: Shape = Sequence(&[
    &[("CxlId?", ID), ("Case?", CASE)],
    ORIGINAL_IDS,
    &[("OrgnlUETR?", UETR), ("OrgnlClrSysRef?", ID)],
    ORIGINAL_AMOUNT,
    &[("Assgnr?", AGENT), ("Assgne?", AGENT), ("CxlRsnInf*", REASON), ("OrgnlTxRef?", ORIGINAL)],
]);

pub const RESOLUTION_HEAD: Shape =
    Sequence(&[ASSIGNMENT, &[("RslvdCase?", CASE), ("Sts", Sequence(&[&[("Conf", CODE)]]))]]);

/// Its reason is a code or a proprietary text, as a purpose is.
const COMPENSATION: Shape =
    Sequence(&[&[("Amt", AMOUNT), ("DbtrAgt", AGENT), ("CdtrAgt", AGENT), ("Rsn", PURPOSE)]]);

const RESOLUTION_DATA: Shape = Sequence(&[
    &[("EndToEndId?", ID), ("TxId?", ID), ("UETR?", UETR), ("IntrBkSttlmAmt?", AMOUNT)],
    &[("IntrBkSttlmDt?", DATE), ("ClrChanl?", Component(check::<credit::ClearingChannel2Code>))],
    &[("Compstn?", COMPENSATION), ("Chrgs*", CHARGES)],
]);

pub const RESOLUTION: Shape = Sequence(&[
    &[("CxlStsId?", ID), ("RslvdCase?", CASE)],
    ORIGINAL_IDS,
    &[("OrgnlClrSysRef?", ID), ("OrgnlUETR?", UETR), ("TxCxlSts?", Codes(&["RJCR", "ACCR", "PDCR"]))],
    &[("CxlStsRsnInf*", REASON), ("RsltnRltdInf?", RESOLUTION_DATA)],
    ORIGINAL_AMOUNT,
    &[("Assgnr?", PARTY_OR_AGENT), ("Assgne?", PARTY_OR_AGENT), ("OrgnlTxRef?", ORIGINAL)],
]);
