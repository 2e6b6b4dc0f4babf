//! Reads a bank's message, and splits it into transactions that each stand alone.

use std::io::Read;

use flate2::read::GzDecoder;

use crate::components::value_of;
use crate::element::Element;
use crate::flaw::Flaw;
use crate::groups::{self, Group, Member};
use crate::kind::Kind;
use crate::status::{self, Ids};
use crate::transaction::{Envelope, MAX_UNPACKED_BYTES, Transaction, is_given};
use crate::values::{Bic, Uetr};
use crate::verdicts::{self, Part};
use crate::xml::{self, Parsed};
use crate::{original, rules};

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
    /// Those of its ids that could be read. They lack the UETR if the refusal must leave that free.
    pub ids: Ids,
    /// Whether it is a payment that goes by its `TxId`, and whose refusal ends that.
    pub is_known_by_id: bool,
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
            let only = only.map_err(|refused| refused.flaw)?;
            // An objection does not count here, because what an earlier release took must read as it did.
            match &only.envelope.doubt {
                Some(doubt) => Err(*doubt.clone()),
                None if only.lacks_uetr() => Err(only.flaw("FF01", only.kind.layout().uetr, "it is missing")),
                None => Ok(only),
            }
        })
    }
}

fn split(Parsed { name, document, business_headers, doubt }: Parsed) -> Result<Message, Flaw> {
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
    let refused = verdicts::check(kind, Part::Head, &head);
    // The shapes leave out some elements that are always refused, and the table says better why.
    layout.head.check_content(&head).map_err(|flaw| refused.clone().err().unwrap_or(flaw))?;
    let groups = groups::take(&mut head);
    let members = groups::assign(kind, &groups, bodies)?;
    check_totals(kind, &head, &members)?;

    let header = Header::of(business_headers.last(), &head);
    let objection = business_headers
        .iter()
        .try_for_each(|header| verdicts::check(kind, Part::BusinessHeader, header))
        .map_err(|flaw| flaw.within("AppHdr"))
        .and(refused)
        .and_then(|()| rules::check_message(kind, &head, &business_headers, members.len()))
        .err();
    let shared = take_shared(&mut head);
    let agents = header.agents.iter().flatten().map(|agent| &agent.element);
    let common = shared.iter().chain([&head]).chain(agents).map(xml::size).sum::<usize>();
    let sizes = Vec::from_iter(groups.iter().map(Group::size));
    let copied = members.iter().map(|member| common + member.group.map_or(0, |index| sizes[index]));
    if copied.sum::<usize>() > MAX_COPIED_BYTES {
        return Err(Flaw::new(&*head.children[0].name, "it is too long for so many transactions"));
    }
    let frame = Frame { kind, name, head, header, shared, groups, doubt, objection };
    let transactions = members.into_iter().enumerate().map(|(index, member)| frame.read(index, member));
    Ok(Message { kind, transactions: transactions.collect() })
}

/// What each transaction gets from the business header. That is searched only once, since it may be long.
struct Header {
    /// One for each of the [`PARTIES`] that has a BIC.
    agents: [Option<Agent>; 2],
    has_addressee_without_bic: bool,
}

struct Agent {
    name: &'static str,
    element: Element,
    /// Whether only an `AnyBIC` names it.
    is_organisation: bool,
}

impl Header {
    fn of(business_header: Option<&Element>, head: &Element) -> Self {
        let agents = PARTIES.map(|(party, name)| {
            // A recall and its answer name their banks in their assignment.
            let party = head.get("GrpHdr").and(business_header)?.get(party)?;
            let element = Bic::new(party.text_at(BANK).or(party.text_at(ORGANISATION))?).agent(name);
            Some(Agent { name, element, is_organisation: party.get(BANK).is_none() })
        });
        let addressee = business_header.and_then(|header| header.get("To"));
        let lacks_bic = |party: &Element| party.get(BANK).or(party.get(ORGANISATION)).is_none();
        Self { agents, has_addressee_without_bic: addressee.is_some_and(lacks_bic) }
    }
}

/// All that a message says outside its transactions.
struct Frame {
    kind: Kind,
    /// With its version.
    name: String,
    head: Element,
    header: Header,
    /// What the group header said for each transaction.
    shared: Vec<Element>,
    groups: Vec<Group>,
    doubt: Option<Flaw>,
    objection: Option<Flaw>,
}

impl Frame {
    fn read(&self, index: usize, member: Member) -> Result<Transaction, Box<Refused>> {
        let (kind, layout) = (self.kind, self.kind.layout());
        let Member { mut body, group, is_whole } = member;
        let group = group.map(|index| &self.groups[index]);
        let place = |flaw: Flaw| flaw.within(&format!("{}[{}]", layout.transaction, index + 1));
        let agrees = rules::check_shared(&self.shared, &body);
        let organisations = self.fill(&mut body, group);
        let objection = self.objection.clone().or_else(|| {
            verdicts::check(kind, Part::Transaction, &body)
                .and(rules::check_not_advice(&body))
                .err()
                .map(place)
        });

        let has_uetr = body.get(layout.uetr).is_some();
        let is_known_by_id = kind.is_payment() && !has_uetr && body.text_at(layout.id).is_some_and(is_given);
        let uetr = body.text_at(layout.uetr).and_then(Uetr::parse);
        let is_named = if has_uetr { uetr.is_some() } else { is_known_by_id || names_a_payment(&body) };
        let unnamed = "it is missing, and so is any other id by which a payment is known";
        let sound = layout.shape.check_content(&body).and(rules::require(is_named, layout.uetr, unnamed));
        if let Err(flaw) = sound {
            let ids =
                Ids::of(kind, self.head.text_at(layout.stamp[0]).expect("the header was checked"), &body);
            return Err(Box::new(match objection {
                Some(flaw) => Refused { ids: Ids { uetr: None, ..ids }, is_known_by_id: false, flaw },
                None => Refused { ids, is_known_by_id, flaw: place(flaw) },
            }));
        }

        let objection = objection.or_else(|| {
            let consistent = agrees
                .and_then(|()| original::check_subject(kind, &body))
                .and_then(|()| group.map_or(Ok(()), |group| group.check(&body, is_whole)))
                .and_then(|()| rules::check_transaction(kind, &self.head, &body));
            consistent.err().map(place)
        });
        let envelope = Envelope {
            doubt: self.doubt.clone().map(Box::new),
            objection: objection.map(Box::new),
            control_sum: group.filter(|_| is_whole).and_then(Group::control_sum).cloned().map(Box::new),
            is_payee_in_doubt: kind.is_payment() && self.header.has_addressee_without_bic,
            organisations,
            was_named: false,
        };
        Ok(Transaction { kind, uetr, head: self.head.clone(), body, envelope })
    }

    /// Gives a transaction what the message says and it does not. Returns the agents that it got from an `AnyBIC`.
    fn fill(&self, body: &mut Element, group: Option<&Group>) -> [Option<&'static str>; 2] {
        let shape = self.kind.layout().shape;
        self.shared.iter().for_each(|shared| shape.fill(body, [shared.clone()]));
        if let Some(group) = group {
            group.fill(self.kind, body);
        }
        // CBPR+ still uses this version, whose one element that moved in the next is this.
        if let Some(mandate) = body.get_mut("OrgnlTxRef/MndtRltdInf")
            && self.name == "pacs.004.001.09"
        {
            mandate.children = vec![Element::new("DrctDbtMndt").with_all(mandate.children.drain(..))];
        }
        self.header.agents.each_ref().map(|agent| {
            let agent = agent.as_ref().filter(|agent| body.get(agent.name).is_none())?;
            shape.fill(body, [agent.element.clone()]);
            agent.is_organisation.then_some(agent.name)
        })
    }
}

/// Whether a transaction gives an id by which the gateway can find a UETR.
fn names_a_payment(body: &Element) -> bool {
    ["OrgnlTxId", "OrgnlGrpInf/OrgnlMsgId"].iter().any(|path| body.text_at(path).is_some_and(is_given))
}

fn take_transactions(kind: Kind, root: &mut Element) -> Result<Vec<Element>, Flaw> {
    let name = kind.layout().transaction;
    let Some(group_name) = kind.layout().group else { return Ok(root.take(name)) };
    let mut bodies = Vec::new();
    for mut group in root.take(group_name) {
        bodies.extend(group.take(name));
        if let Some(other) = group.children.first() {
            let problem = format_args!("name each payment in a {name} instead");
            return Err(Flaw::new(&*other.name, problem).within(group_name));
        }
    }
    Ok(bodies)
}

/// A decimal that is not negative, in units of 10^-17, which is the finest that a control sum can be.
fn exact(number: &Element) -> Option<u128> {
    let text = value_of(number);
    let (whole, fraction) = text.split_once('.').unwrap_or((text, ""));
    if fraction.len() > 17 { None } else { format!("{whole}{fraction:0<17}").parse().ok() }
}

/// A wrong count or sum means that the message is not the one that its sender meant to send.
fn check_totals(kind: Kind, head: &Element, members: &[Member]) -> Result<(), Flaw> {
    let (name, bodies) = (kind.layout().transaction, Vec::from_iter(members.iter().map(|it| &it.body)));
    rules::require(!bodies.is_empty(), name, "it is missing, so the message names no payment")?;
    let most = format!("a message may have {MAX_TRANSACTIONS} at most");
    rules::require(bodies.len() <= MAX_TRANSACTIONS, name, most).map_err(|flaw| flaw.coded("AM18"))?;
    for path in ["GrpHdr/NbOfTxs", "CtrlData/NbOfTxs"] {
        if let Some(count) = head.text_at(path).filter(|count| count.parse() != Ok(bodies.len())) {
            let problem = format!("it says {count}, and the message has {}", bodies.len());
            return Err(Flaw::new(path, problem).coded("AM18"));
        }
    }
    let recalled = Some("OrgnlIntrBkSttlmAmt").filter(|name| bodies.iter().all(|it| it.get(name).is_some()));
    let Some(amount_name) = kind.layout().amount.or(recalled) else { return Ok(()) };
    for path in
        ["CtrlData/CtrlSum", "GrpHdr/CtrlSum", "GrpHdr/TtlIntrBkSttlmAmt", "GrpHdr/TtlRtrdIntrBkSttlmAmt"]
    {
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

/// Makes the head that of one transaction, and returns what it said for all of them.
fn take_shared(head: &mut Element) -> Vec<Element> {
    head.take("CtrlData");
    let Some(header) = head.get_mut("GrpHdr") else { return Vec::new() };
    let totals = ["CtrlSum", "GrpRtr", "TtlIntrBkSttlmAmt", "TtlRtrdIntrBkSttlmAmt"];
    header.children.retain(|child| !totals.contains(&&*child.name));
    if let Some(count) = header.get_mut("NbOfTxs") {
        count.text = "1".into();
    }
    rules::SHARED.iter().flat_map(|name| header.take(name)).collect()
}
