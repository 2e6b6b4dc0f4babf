//! One transaction with all that its message said of it, as it travels through the log.

use std::io::Write;

use epochal_protocol::limits::MAX_DETAILS_BYTES;
use epochal_protocol::{BusinessDays, Currency, Time, is_reason};
use flate2::{Compression, GzBuilder};

use crate::components::value_of;
use crate::element::Element;
use crate::flaw::Flaw;
use crate::kind::Kind;
use crate::status::{Ids, Reason};
use crate::values::{Bic, Stamp, Uetr, Unit, business_date, date_time};
use crate::verdicts::UNSUPPORTED;
use crate::xml;

/// The most that sealed details may inflate to. It bounds the work that another bank can cause with one entry.
pub const MAX_UNPACKED_BYTES: usize = 64 << 10;

/// A transaction that is valid as a message by itself.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Transaction {
    pub(crate) kind: Kind,
    /// It is `None` until the gateway has [named](Self::name) one that came without.
    pub(crate) uetr: Option<Uetr>,
    /// The message's root, without transactions.
    pub(crate) head: Element,
    pub(crate) body: Element,
    pub(crate) envelope: Envelope,
}

/// What a transaction has from outside its document. That can stop it from being sent, but never hides that it was sent before.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Envelope {
    /// Why its sender may have meant something else than was read.
    pub doubt: Option<Box<Flaw>>,
    /// What it says that cannot be carried out. This follows from the message alone, so each copy of it is refused too.
    pub objection: Option<Box<Flaw>>,
    /// The amount that a status or an enquiry for a whole group gives.
    pub control_sum: Option<Box<Element>>,
    /// Whether its business header has an addressee with no BIC.
    pub is_payee_in_doubt: bool,
    /// The agents that only an `AnyBIC` of that header names.
    pub organisations: [Option<&'static str>; 2],
    /// Whether the gateway gave it its UETR.
    pub was_named: bool,
}

/// The paths at which a later transaction gives a payment's ids, and those ids.
fn original_ids(original: &Ids) -> [(&'static str, Option<&str>); 2] {
    [("OrgnlEndToEndId", original.end_to_end.as_deref()), ("OrgnlTxId", original.transaction.as_deref())]
}

/// Whether an id is one, and not a scheme's word for the lack of one.
pub(crate) fn is_given(id: &str) -> bool {
    !matches!(id, "NOTPROVIDED" | "NONREF")
}

/// Gives each number and each BIC its one spelling.
pub(crate) fn respell(element: &mut Element) {
    element.text = match &*element.name {
        "BICFI" | "AnyBIC" => Bic::new(&element.text).as_str().into(),
        _ => value_of(element).into(),
    };
    element.children.iter_mut().for_each(respell);
}

impl Transaction {
    /// The pacs.004 for a return that came with none, or with a false one. Returns `None` if the original has no UETR, or if
    /// ISO 20022 cannot state the amount.
    pub fn plain_return(
        stamp: &Stamp,
        days: &BusinessDays,
        original: &Ids,
        unit: Unit,
        amount: u64,
        reason: &Reason,
    ) -> Option<Self> {
        let header = stamp.group_header().with_text("NbOfTxs", "1").with_text("SttlmInf/SttlmMtd", "CLRG");
        let body = original
            .append_to(Element::leaf("TxInf/RtrId", &stamp.id))
            .with(unit.amount("RtrdIntrBkSttlmAmt", amount.into())?)
            .with(Element::leaf("IntrBkSttlmDt", business_date(days, stamp.time)))
            .with(reason.named("RtrRsnInf"));
        let head = Element::new(Kind::Return.layout().root).with(header);
        Some(Self {
            kind: Kind::Return,
            uetr: Some(original.uetr?),
            head,
            body,
            envelope: Envelope::default(),
        })
    }

    /// The kind of its message.
    pub fn kind(&self) -> Kind {
        self.kind
    }

    /// The UETR of the payment that it is, or concerns. One that [lacks it](Self::lacks_uetr) must be named first.
    pub fn uetr(&self) -> Uetr {
        self.uetr.expect("a transaction is named before it is used")
    }

    /// Whether it came with no UETR, and has yet to be named.
    pub fn lacks_uetr(&self) -> bool {
        self.uetr.is_none()
    }

    /// Writes a UETR into one that lacks it. So all that is sealed has one, and its reader need not know how it came by it.
    pub fn name(&mut self, uetr: Uetr) {
        assert!(self.uetr.replace(uetr).is_none(), "a transaction keeps the UETR that it came with");
        self.envelope.was_named = true;
        match self.body.get_mut("PmtId") {
            Some(ids) => {
                let place = ids.children.iter().take_while(|id| id.name != "ClrSysRef").count();
                ids.children.insert(place, Element::leaf("UETR", uetr.to_string()));
            }
            None => {
                self.kind.layout().shape.fill(&mut self.body, [Element::leaf("OrgnlUETR", uetr.to_string())])
            }
        }
    }

    /// Whether it came with no UETR, and has been named since.
    pub fn was_named(&self) -> bool {
        self.envelope.was_named
    }

    /// What it says that cannot be carried out, such as that it is only an advice.
    pub fn objection(&self) -> Option<&Flaw> {
        self.envelope.objection.as_deref()
    }

    /// Puts it in doubt if it names a clearing system, and not by one of these names, which stand for this ledger.
    pub fn expect_clearing_by(&mut self, names: &[String]) {
        let path = "GrpHdr/SttlmInf/ClrSys";
        let named = self.head.get(path).and_then(|choice| choice.children.first());
        if let Some(other) = named.filter(|name| !names.iter().any(|own| *own == name.text)) {
            let problem = format!("{} is none of the gateway's `clearing_systems`", other.text);
            self.envelope.doubt.get_or_insert(Flaw::new(path, problem).coded(UNSUPPORTED).into());
        }
    }

    /// Whether it is a camt.029 which says that the payment is cancelled.
    pub fn grants_recall(&self) -> bool {
        self.text("TxCxlSts") == Some("ACCR") || self.head.text_at("Sts/Conf") == Some("CNCL")
    }

    /// What names it.
    pub fn ids(&self) -> Ids {
        Ids::of(self.kind, self.head.text_at(self.kind.layout().stamp[0]).unwrap_or_default(), &self.body)
    }

    /// When its sender says that its message was made. A time with no zone is local, and so says nothing.
    pub fn created(&self) -> Option<Time> {
        let text = self.head.text_at(self.kind.layout().stamp[1])?;
        let has_zone = text.split_once('T')?.1.contains(['Z', '+', '-']);
        epochal_input::parse_time(text).ok().filter(|_| has_zone)
    }

    /// A payment's `TxId`, or another transaction's own id such as `RtrId`, unless it says that it has none.
    pub fn own_id(&self) -> Option<&str> {
        self.given_id(self.kind.layout().id)
    }

    /// The id at a path within the transaction, unless it says that it has none.
    pub fn given_id(&self, path: &str) -> Option<&str> {
        self.text(path).filter(|id| is_given(id))
    }

    /// The text at a path within the transaction, such as `Cdtr/Nm`.
    pub fn text(&self, path: &str) -> Option<&str> {
        self.body.text_at(path)
    }

    /// A flaw at a path within the transaction.
    pub fn flaw(&self, code: &'static str, path: &str, problem: impl std::fmt::Display) -> Flaw {
        Flaw::new(path, problem).within(&self.body.name).coded(code)
    }

    /// A flaw in the amount that it moves.
    pub fn flaw_in_amount(&self, code: &'static str, problem: impl std::fmt::Display) -> Flaw {
        self.flaw(code, self.kind.layout().amount.unwrap_or_default(), problem)
    }

    fn amount(&self) -> Option<&Element> {
        self.body.get(self.kind.layout().amount?)
    }

    /// The currency that it moves, if it moves money.
    pub fn currency(&self) -> Option<Currency> {
        self.amount()?.currency.as_ref()?.parse().ok()
    }

    /// The amount that it moves, in minor units of this currency. It never rounds.
    pub fn minor_units(&self, unit: Unit) -> Result<u64, Flaw> {
        let Some(amount) = self.amount().filter(|_| self.currency() == Some(unit.currency)) else {
            return Err(self.flaw_in_amount("AM03", format_args!("the payment is in {}", unit.currency)));
        };
        match unit.read(amount) {
            Ok(0) => Err(self.flaw_in_amount("AM01", "it is zero")),
            Ok(minor_units) => Ok(minor_units),
            Err(problem) => Err(self.flaw_in_amount("AM12", problem)),
        }
    }

    /// The BIC of the bank that it says it is for, if it says so.
    pub fn addressee(&self) -> Option<Bic> {
        let named = self.text("InstdAgt/FinInstnId/BICFI");
        named.or(self.head.text_at("Assgnmt/Assgne/Agt/FinInstnId/BICFI")).map(Bic::new)
    }

    /// The bank that a payment is from, if it names that by a BIC: the last agent on the way from the debtor.
    pub fn first_agent(&self) -> Option<Bic> {
        let agent = ["InstgAgt", "DbtrAgt", "Dbtr"].into_iter().find_map(|name| self.body.get(name))?;
        agent.text_at("FinInstnId/BICFI").map(Bic::new)
    }

    /// The bank that a payment is for, and the element that names it: the first agent on the way to the creditor.
    pub fn next_agent(&self) -> Result<(Bic, &'static str), Flaw> {
        if self.envelope.is_payee_in_doubt && self.body.get("InstdAgt").is_none() {
            let problem = "it is needed, since the business header's To names no bank by a BIC";
            return Err(self.flaw("RC01", "InstdAgt", problem));
        }
        let way = ["InstdAgt", "IntrmyAgt1", "CdtrAgt", "Cdtr"];
        let name = way.into_iter().find(|name| self.body.get(name).is_some()).unwrap_or(way[0]);
        match self.body.get(name).and_then(|agent| agent.text_at("FinInstnId/BICFI")) {
            Some(bic) => Ok((Bic::new(bic), name)),
            None => Err(self.flaw("RC01", name, "it needs a FinInstnId/BICFI, since banks are found by it")),
        }
    }

    /// Checks that it names no other sender or receiver than these banks, and names them where it was silent.
    pub fn address(&mut self, from: &Bic, to: &Bic) -> Result<(), Flaw> {
        for (bank, instructs, assigns) in [(from, "InstgAgt", "Assgnr"), (to, "InstdAgt", "Assgne")] {
            let assignment = self.head.get("Assgnmt");
            if assignment.is_none() && self.body.get(instructs).is_none() {
                self.kind.layout().shape.fill(&mut self.body, [bank.agent(instructs)]);
            }
            let places = [(Some(&self.body), instructs), (Some(&self.body), assigns), (assignment, assigns)];
            for (parent, name) in places {
                let Some((parent, party)) = parent.and_then(|it| Some((it, it.get(name)?))) else { continue };
                let bic = party.get("Agt").unwrap_or(party).text_at("FinInstnId/BICFI");
                if bic.map(Bic::new).as_ref() != Some(bank) {
                    let problem = format!("its BICFI must be {bank}, and is {}", bic.unwrap_or("missing"));
                    return Err(Flaw::new(name, problem).within(&parent.name).coded("RC01"));
                }
            }
        }
        Ok(())
    }

    /// The reasons that it gives.
    pub fn reasons(&self) -> Vec<Reason> {
        self.body.all(self.kind.layout().reasons).map(|reason| Reason(reason.children.clone())).collect()
    }

    /// The first of its reason codes, if the ledger can carry that.
    pub fn reason_code(&self) -> Option<&str> {
        let first = self.body.all(self.kind.layout().reasons).find_map(|reason| reason.text_at("Rsn/Cd"));
        first.filter(|code| is_reason(code))
    }

    /// Checks that whatever it says of the original payment is true. Its reader may go by any of that, and not by the UETR.
    pub fn check_original(&self, original: &Ids, unit: Unit, amount: u64) -> Result<(), Flaw> {
        let differs = |path| Err(self.misnames(path));
        for (path, known) in original_ids(original) {
            if self.given_id(path).zip(known).is_some_and(|(id, known)| id != known) {
                return differs(path);
            }
        }
        for path in ["OrgnlIntrBkSttlmAmt", "OrgnlTxRef/IntrBkSttlmAmt"] {
            let is_true = |it: &Element| {
                it.currency.as_deref() == Some(&unit.currency.to_string()) && unit.read(it) == Ok(amount)
            };
            if !self.body.get(path).is_none_or(is_true) {
                return differs(path);
            }
        }
        Ok(())
    }

    /// Whether the payment has each id and each bank that this gives of it. [`Self::check_original`] lets pass one that the payment lacks.
    pub fn names_only(&self, original: &Ids) -> bool {
        let has = |(path, known)| self.given_id(path).is_none_or(|id| Some(id) == known);
        // Each leg of a payment has an instruction of its own, and only an enquiry may mean either leg.
        let instruction =
            (self.kind == Kind::Enquiry).then_some(("OrgnlInstrId", original.instruction.as_deref()));
        original_ids(original).into_iter().chain(instruction).all(has)
            && self.named_banks(original).all(|(_, is_same)| is_same == Some(true))
    }

    /// Whether it is one that was sent, once more. It may have come in a new message, and spell numbers and BICs otherwise.
    pub fn repeats(&self, sent: &Self) -> bool {
        let mut plain = self.clone();
        self.envelope.organisations.into_iter().flatten().for_each(|agent| _ = plain.body.take(agent));
        // Release 02233261 went by no `AnyBIC`, and paid the bank that the document names.
        let bank = |it: &Self| it.next_agent().ok().map(|(bic, _)| bic.head_office());
        self.has_body_of(sent)
            || plain.has_body_of(sent) && (!self.kind.is_payment() || bank(&plain) == bank(sent))
    }

    fn has_body_of(&self, sent: &Self) -> bool {
        let mut own = self.clone();
        for agent in ["InstgAgt", "InstdAgt"] {
            self.kind.layout().shape.fill(&mut own.body, sent.body.get(agent).cloned());
        }
        self.kind == sent.kind && own.respelled().body == sent.clone().respelled().body
    }

    /// The same with long BICs and bare numbers, for comparing only.
    pub fn respelled(mut self) -> Self {
        [&mut self.head, &mut self.body].into_iter().for_each(respell);
        self
    }

    /// Gives its message another id and time.
    pub fn restamp(&mut self, stamp: &Stamp) {
        for (path, text) in
            self.kind.layout().stamp.into_iter().zip([stamp.id.clone(), date_time(stamp.time)])
        {
            self.head.get_mut(path).expect("the header was checked").text = text.into();
        }
    }

    /// If it names the message of the original payment, makes it name this one, which is the one that its reader knows.
    pub fn refer_to(&mut self, original: &Ids) {
        let mut named = original.append_to(Element::default()).take("OrgnlGrpInf");
        if let Some((group, known)) = self.body.get_mut("OrgnlGrpInf").zip(named.pop()) {
            *group = known;
        }
    }

    /// A message with this one transaction.
    pub fn to_xml(&self) -> String {
        let body = |out: &mut String| xml::write(&self.body, out);
        let grouped = |out: &mut String| match self.kind.layout().group {
            Some(group) => xml::write_round(&Element::new(group), out, body),
            None => body(out),
        };
        xml::file_with("Document", self.kind.name(), |out| xml::write_round(&self.head, out, grouped))
    }

    /// Fails if it has an [objection](Self::objection), or its sender may have meant something else than was read. Until this
    /// is called, [`Self::pack`] fails too.
    pub fn take_doubt(&mut self) -> Result<(), Flaw> {
        self.envelope.objection.take().or(self.envelope.doubt.take()).map_or(Ok(()), |doubt| Err(*doubt))
    }

    /// The details to seal: its XML, which is compressed with gzip only if it must be, so that any tool can read most.
    ///
    /// How well a text compresses shows what it says, and every validator sees the length of a seal. So whatever is compressed is
    /// filled up to the most that details may have.
    pub fn pack(&self) -> Result<Vec<u8>, Flaw> {
        if let Some(doubt) = self.envelope.objection.as_ref().or(self.envelope.doubt.as_ref()) {
            return Err(*doubt.clone());
        }
        let xml = self.to_xml().into_bytes();
        if xml.len() <= MAX_DETAILS_BYTES {
            return Ok(xml);
        }
        let too_long = |size, form, most| {
            let largest = self.body.children.iter().max_by_key(|child| xml::size(child));
            let problem = format!(
                "this is the largest part of a transaction that takes {size} bytes {form}, and the ledger carries {most}"
            );
            Err(self.flaw("FF01", largest.map_or("", |child| &child.name), problem))
        };
        if xml.len() > MAX_UNPACKED_BYTES {
            return too_long(xml.len(), "as XML", MAX_UNPACKED_BYTES);
        }
        let bare = gzip(&xml, GzBuilder::new());
        let packed = match MAX_DETAILS_BYTES.checked_sub(bare.len()) {
            None => return too_long(bare.len(), "compressed", MAX_DETAILS_BYTES),
            Some(0) => bare,
            // Every reader of gzip passes over a comment, which a zero byte ends.
            Some(spare) => gzip(&xml, GzBuilder::new().comment(vec![b' '; spare - 1])),
        };
        assert_eq!(packed.len(), MAX_DETAILS_BYTES, "all compressed details have one length");
        Ok(packed)
    }
}

fn gzip(text: &[u8], header: GzBuilder) -> Vec<u8> {
    let mut encoder = header.write(Vec::new(), Compression::best());
    encoder.write_all(text).and_then(|()| encoder.finish()).expect("memory takes every write")
}
