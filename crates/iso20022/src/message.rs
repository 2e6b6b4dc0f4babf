//! Reads a bank's message, and splits it into transactions that each stand alone.

use std::io::Read;

use flate2::read::GzDecoder;

use crate::components::value_of;
use crate::element::Element;
use crate::flaw::Flaw;
use crate::kind::Kind;
use crate::status::{self, Ids};
use crate::transaction::{Envelope, MAX_UNPACKED_BYTES, Transaction};
use crate::values::{Bic, Uetr};
use crate::xml::{self, Parsed};

/// The most transactions in one message.
const MAX_TRANSACTIONS: usize = 10_000;
/// Each transaction gets a copy of the header. This is the most that the copies may take together.
const MAX_COPIED_BYTES: usize = 16 << 20;
const GZIP: [u8; 2] = [0x1f, 0x8b];
/// The parties of a business header, and the agent for which each stands.
const PARTIES: [(&str, &str); 2] = [("Fr", "InstgAgt"), ("To", "InstdAgt")];
/// Where such a party may have its BIC.
const BANK: &str = "FIId/FinInstnId/BICFI";
const ORGANISATION: &str = "OrgId/Id/OrgId/AnyBIC";

/// A message whose header is sound. Each of its transactions is judged by itself.
#[derive(Debug)]
pub struct Message {
    /// What it is.
    pub kind: Kind,
    /// Its transactions, in order. There is at least one.
    pub transactions: Vec<Result<Transaction, Box<Refused>>>,
}

/// A transaction that breaks a rule.
#[derive(Debug)]
pub struct Refused {
    /// Those of its ids that could be read.
    pub ids: Ids,
    /// The rule.
    pub flaw: Flaw,
}

/// A message of which nothing can be used.
#[derive(Debug)]
pub struct Unreadable {
    /// Its id, if that could be read.
    pub id: Option<String>,
    /// Its name, such as `pacs.008.001.08`, if that could be read.
    pub name: Option<String>,
    /// What is wrong.
    pub flaw: Flaw,
}

impl Message {
    /// Reads a `Document`, alone or in any envelope. Another version of a message is read if it has only what ours has.
    pub fn read(bytes: &[u8]) -> Result<Self, Unreadable> {
        let parsed = xml::parse(bytes).map_err(|flaw| Unreadable { id: None, name: None, flaw })?;
        let root = parsed.document.children.first();
        let id =
            status::id(root.and_then(|root| root.text_at("GrpHdr/MsgId").or(root.text_at("Assgnmt/Id"))));
        let name = status::id(Some(&parsed.name));
        split(parsed).map_err(|flaw| Unreadable { id, name, flaw })
    }

    /// Reads what [`Transaction::pack`] made, as strictly as any message, since its sender may have sealed anything. Returns
    /// `None` for details that do not claim to be ISO 20022.
    pub fn unpack(details: &[u8]) -> Option<Result<Transaction, Flaw>> {
        let mut inflated = Vec::new();
        if details.starts_with(&GZIP) {
            GzDecoder::new(details).take(MAX_UNPACKED_BYTES as u64).read_to_end(&mut inflated).ok()?;
        }
        let bytes = if inflated.is_empty() { details } else { &inflated };
        str::from_utf8(bytes).ok()?.contains(xml::NAMESPACE).then(|| {
            let message = Self::read(bytes).map_err(|unreadable| unreadable.flaw)?;
            let several = |_| Flaw::new("Document", "it has several transactions");
            let [only] = <[_; 1]>::try_from(message.transactions).map_err(several)?;
            let mut only = only.map_err(|refused| refused.flaw)?;
            only.take_doubt().map(|()| only)
        })
    }
}

fn split(Parsed { name, document, business_header, doubt }: Parsed) -> Result<Message, Flaw> {
    let Some(kind) = Kind::ALL.into_iter().find(|kind| name.starts_with(kind.family())) else {
        let known = Kind::ALL.map(Kind::family).join(", ");
        return Err(Flaw::new("Document", format_args!("{name} is none of {known}")));
    };
    let layout = kind.layout();
    let mut head = match <[_; 1]>::try_from(document.children) {
        Ok([root]) if root.name == layout.root && document.text.is_empty() => root,
        _ => return Err(Flaw::new("Document", format_args!("it must hold one {} alone", layout.root))),
    };
    let bodies = take_transactions(kind, &mut head)?;
    layout.head.check_content(&head)?;
    check_totals(kind, &head, &bodies)?;
    let defaults = take_defaults(kind, &mut head, business_header.as_ref());
    if defaults.iter().flatten().chain([&head]).map(xml::size).sum::<usize>() * bodies.len()
        > MAX_COPIED_BYTES
    {
        return Err(Flaw::new(&*head.children[0].name, "it is too long for so many transactions"));
    }
    let id = head.text_at(layout.stamp[0]).expect("the header was checked");
    let addressee = business_header.as_ref().and_then(|header| header.get("To"));
    let is_payee_in_doubt = kind.is_payment()
        && addressee.is_some_and(|party| party.get(BANK).or(party.get(ORGANISATION)).is_none());

    let read = |(index, mut body): (usize, Element)| {
        defaults.iter().for_each(|default| layout.shape.fill(&mut body, default.iter().cloned()));
        let organisations = PARTIES.map(|(party, agent)| {
            let bic = business_header
                .as_ref()?
                .get(party)?
                .text_at(ORGANISATION)
                .filter(|_| body.get(agent).is_none())?;
            layout.shape.fill(&mut body, [Bic::new(bic).agent(agent)]);
            Some(agent)
        });
        // CBPR+ still uses this version, whose one element that moved in the next is this.
        if let Some(mandate) = body.get_mut("OrgnlTxRef/MndtRltdInf")
            && name == "pacs.004.001.09"
        {
            mandate.children = vec![Element::new("DrctDbtMndt").with_all(mandate.children.drain(..))];
        }
        let uetr = layout.shape.check_content(&body).and_then(|()| {
            let uetr = body.text_at(layout.uetr).and_then(Uetr::parse);
            uetr.ok_or_else(|| Flaw::new(layout.uetr, "it is missing, and payments are known by it"))
        });
        match uetr {
            Ok(uetr) => {
                let envelope =
                    Envelope { doubt: doubt.clone().map(Box::new), is_payee_in_doubt, organisations };
                Ok(Transaction { kind, uetr, head: head.clone(), body, envelope })
            }
            Err(flaw) => {
                let flaw = flaw.within(&format!("{}[{}]", layout.transaction, index + 1));
                Err(Box::new(Refused { ids: Ids::of(kind, id, &body), flaw }))
            }
        }
    };
    Ok(Message { kind, transactions: bodies.into_iter().enumerate().map(read).collect() })
}

fn take_transactions(kind: Kind, root: &mut Element) -> Result<Vec<Element>, Flaw> {
    let name = kind.layout().transaction;
    let mut bodies = Vec::new();
    match kind.layout().group {
        None => bodies = root.take(name),
        Some(group_name) => {
            for mut group in root.take(group_name) {
                bodies.extend(group.take(name));
                if let Some(other) = group.children.first() {
                    let problem = format_args!("name each payment in a {name} instead");
                    return Err(Flaw::new(&*other.name, problem).within(group_name));
                }
            }
        }
    }
    match bodies.len() {
        0 => Err(Flaw::new(name, "it is missing, and each payment must be named by its UETR")),
        1..=MAX_TRANSACTIONS => Ok(bodies),
        _ => {
            Err(Flaw::new(name, format_args!("a message may have {MAX_TRANSACTIONS} at most")).coded("AM18"))
        }
    }
}

/// A decimal that is not negative, in units of 10^-17, which is the finest that a control sum can be.
fn exact(number: &Element) -> Option<u128> {
    let text = value_of(number);
    let (whole, fraction) = text.split_once('.').unwrap_or((text, ""));
    if fraction.len() > 17 { None } else { format!("{whole}{fraction:0<17}").parse().ok() }
}

/// A wrong count or sum means that the message is not the one that its sender meant to send.
fn check_totals(kind: Kind, head: &Element, bodies: &[Element]) -> Result<(), Flaw> {
    for path in ["GrpHdr/NbOfTxs", "CtrlData/NbOfTxs"] {
        if let Some(count) = head.text_at(path).filter(|count| count.parse() != Ok(bodies.len())) {
            let problem = format!("it says {count}, and the message has {}", bodies.len());
            return Err(Flaw::new(path, problem).coded("AM18"));
        }
    }
    let Some(amount_name) = kind.layout().amount else { return Ok(()) };
    for path in ["GrpHdr/CtrlSum", "GrpHdr/TtlIntrBkSttlmAmt", "GrpHdr/TtlRtrdIntrBkSttlmAmt"] {
        let Some(total) = head.get(path) else { continue };
        let mut sum = 0u128;
        for (index, body) in bodies.iter().enumerate() {
            let counts = |amount: &&Element| total.currency.is_none() || total.currency == amount.currency;
            let Some(amount) = body.get(amount_name).filter(counts).and_then(exact) else {
                let at = format!("{}[{}]/{amount_name}", body.name, index + 1);
                return Err(
                    Flaw::new(at, format_args!("it is no amount that {path} can count")).coded("AM10")
                );
            };
            sum = sum.saturating_add(amount);
        }
        if exact(total) != Some(sum) {
            return Err(Flaw::new(path, "it is not the sum of the transactions").coded("AM10"));
        }
    }
    Ok(())
}

/// Makes the head that of one transaction, and returns what it said for all of them, in the order of precedence.
fn take_defaults(kind: Kind, head: &mut Element, business_header: Option<&Element>) -> Vec<Vec<Element>> {
    head.take("CtrlData");
    let Some(header) = head.get_mut("GrpHdr") else { return Vec::new() };
    let totals = ["CtrlSum", "GrpRtr", "TtlIntrBkSttlmAmt", "TtlRtrdIntrBkSttlmAmt"];
    header.children.retain(|child| !totals.contains(&&*child.name));
    if let Some(count) = header.get_mut("NbOfTxs") {
        count.text = "1".into();
    }
    let mut defaults =
        Vec::from(["IntrBkSttlmDt", "PmtTpInf", "InstgAgt", "InstdAgt"].map(|name| header.take(name)));
    for (party, agent) in PARTIES {
        let bic = business_header.and_then(|header| header.get(party)?.text_at(BANK));
        defaults.extend(bic.map(|bic| vec![Bic::new(bic).agent(agent)]));
    }
    let groups = [head.take("OrgnlGrpInfAndSts"), head.take("OrgnlGrpInf")].concat();
    if let Ok([mut group]) = <[_; 1]>::try_from(groups) {
        defaults.push(group.take(kind.layout().reasons));
        defaults.extend(group.text_at("GrpSts").map(|status| vec![Element::leaf("TxSts", status)]));
        let names = ["OrgnlMsgId", "OrgnlMsgNmId", "OrgnlCreDtTm"];
        defaults
            .push(vec![Element::new("OrgnlGrpInf").with_all(names.iter().flat_map(|name| group.take(name)))]);
    }
    defaults
}
