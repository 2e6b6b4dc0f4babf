//! A key's request, before it is signed and as it is sent or stored.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use epochal_client::VerifiedReceipt;
use epochal_protocol::limits::FENCE_STEP;
use epochal_protocol::{
    AccountId, Currency, HoldId, Operation, Outcome, PaymentId, Reference, Refusal, Request, Signature,
    Transfer,
};

use crate::order::{Kind, Logged, State};
use crate::store::keys::Key;
use crate::tag::{Purpose, Tag, Tags, Trailer, parts_of, place_of};

/// Stands for the fingerprint in a record that has no terms.
const NO_TERMS: [u8; 32] = [0; 32];

/// An idempotency key with its owner.
#[derive(Clone)]
pub struct Keyed {
    /// Both, as a store names them.
    pub place: Key,
    pub tag: Tag,
}

impl Keyed {
    pub fn new(tags: Tags, owner: &str, key: &str) -> Self {
        Self { place: place_of(owner, key.as_bytes()), tag: tags.of(owner, key) }
    }

    /// It is `None` unless the place is that of an order.
    pub fn at(tags: Tags, place: Key) -> Option<Self> {
        Some(Self { tag: tags.at(&place)?, place })
    }

    /// The owner and the key.
    pub fn parts(&self) -> (&str, &str) {
        parts_of(&self.place).expect("it is the place of an order")
    }
}

/// A request that is ready to be signed.
#[derive(Clone)]
pub struct Draft {
    pub terms: Option<Terms>,
    pub operation: Operation,
    /// A proof has none, since it does no harm twice.
    pub trailer: Option<Trailer>,
    pub novelty: Novelty,
    /// The place of a key whose ending stops it.
    pub unless: Option<Key>,
    /// The payment whose proof the ledger needs first.
    pub proves: Option<PaymentId>,
    /// The BIC by which the order named its payee.
    pub bic: Option<Box<str>>,
}

/// Whether an order may repeat that of a caller that has left.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Novelty {
    /// It may.
    Unclaimed,
    /// Its caller has said that it does not.
    Claimed,
    /// That has been decided, or it is no order.
    Known,
}

impl Draft {
    /// One that carries no caller's order.
    pub fn plain(operation: Operation, trailer: Option<Trailer>) -> Self {
        Self {
            terms: None,
            operation,
            trailer,
            novelty: Novelty::Known,
            unless: None,
            proves: None,
            bic: None,
        }
    }

    /// Whether two drafts under one key are for the same order, or both end the key.
    pub fn is_like(&self, other: &Self) -> bool {
        match (self.terms, other.terms) {
            (Some(own), Some(theirs)) => own.fingerprint == theirs.fingerprint && self.unless == other.unless,
            _ => self.operation == other.operation,
        }
    }

    pub fn ending(tag: Tag, code: u8) -> Self {
        Self::plain(Operation::Void, Some(tag.trailer(Purpose::End(code))))
    }
}

/// The one request that a key has.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Signed {
    /// An ending has none, and nor has a request that was read from the log.
    #[borsh(serialize_with = "write_terms", deserialize_with = "read_terms")]
    pub terms: Option<Terms>,
    pub request: Request,
    pub state: State,
    /// The index of its payment in its entry.
    #[borsh(skip)]
    pub index: u32,
}

/// What an order's status says of it, whichever request carries it. All but the fingerprint follows from the log too.
#[derive(Clone, Copy)]
pub struct Terms {
    /// The hash of the order as its caller gave it, since a BIC's account can change and no two seals are alike.
    pub fingerprint: [u8; 32],
    pub kind: Kind,
    pub transfer: Transfer,
    pub currency: Currency,
}

/// Two fields of format 1 that nothing reads. They stay, so that no order need be written again.
type Unused = (Option<OldTrace>, bool);

#[derive(BorshSerialize, BorshDeserialize)]
enum OldTrace {
    Reference(Reference),
    Answer(Kind, HoldId),
    Terms(Kind, AccountId, u64, Reference),
}

fn write_terms(terms: &Option<Terms>, writer: &mut impl Write) -> io::Result<()> {
    match terms {
        Some(it) => (it.fingerprint, it.kind, it.transfer, it.currency, Unused::default()).serialize(writer),
        None => NO_TERMS.serialize(writer),
    }
}

fn read_terms(reader: &mut impl Read) -> io::Result<Option<Terms>> {
    let fingerprint = <[u8; 32]>::deserialize_reader(reader)?;
    if fingerprint == NO_TERMS {
        return Ok(None);
    }
    let (kind, transfer, currency, _) = <(_, _, _, Unused)>::deserialize_reader(reader)?;
    Ok(Some(Terms { fingerprint, kind, transfer, currency }))
}

impl Signed {
    pub fn new(terms: Option<Terms>, request: Request, state: State) -> Self {
        Self { terms, request, state, index: 0 }
    }

    /// One of the orders that a receipt decides. If it shared its request, this one is either that request or its own part of it.
    pub fn of_item(terms: Option<Terms>, request: Request, receipt: &VerifiedReceipt, index: u32) -> Self {
        let state = match (receipt.request().transfer_count(), refusal_of(receipt, index)) {
            (0 | 1, _) => state_of(receipt),
            (_, Some(why)) => State::Refused(logged(receipt), why),
            (_, None) => State::Done(logged(receipt)),
        };
        Self { terms, request, state, index }
    }

    /// Whether its request can be sent as it is.
    pub fn is_signed(&self) -> bool {
        !self.request.bytes().ends_with(&Signature::ZERO.0)
    }

    /// Whether it is an order that was carried out, or is pending.
    pub fn may_be_carried_out(&self) -> bool {
        matches!(self.state, State::Pending | State::Done(_)) && self.request.operation() != Operation::Void
    }

    /// What signs its order once more.
    pub fn draft(&self, trailer: Option<Trailer>) -> Draft {
        let operation = match self.request.details() {
            Some(details) => self.request.operation().with(*details),
            None => self.request.operation(),
        };
        Draft { terms: self.terms, ..Draft::plain(operation, trailer) }
    }

    /// The request of an entry, and what came of it.
    pub fn read_from(receipt: &VerifiedReceipt) -> Self {
        Self::new(None, request_of(receipt).clone(), state_of(receipt))
    }

    pub fn sequence(&self) -> u64 {
        self.request.id().sequence.0
    }

    /// Its entry and outcome, in words.
    pub fn describe(&self) -> String {
        let Some(logged) = self.state.logged() else {
            return format!("the pending order with sequence {}", self.sequence());
        };
        let (id, operation) =
            (PaymentId { position: logged.position, index: self.index }, self.request.operation());
        let payee =
            transfer_of(&operation).map(|(_, it)| format!("to {}, ", it.to.printed())).unwrap_or_default();
        match self.state {
            State::Refused(_, why) => format!("{id} ({payee}refused: {why})"),
            State::Done(_) if operation != Operation::Void => format!("{id} ({payee}carried out)"),
            _ => format!("{id} ({payee}called off)"),
        }
    }
}

pub fn sequence_of(receipt: &VerifiedReceipt) -> u64 {
    request_of(receipt).id().sequence.0
}

pub fn request_of(receipt: &VerifiedReceipt) -> &Request {
    receipt.entry.request().expect("a sequence's entry is a request").0
}

/// Why the ledger refused the order at this index, if it did.
pub fn refusal_of(receipt: &VerifiedReceipt, index: u32) -> Option<Refusal> {
    match receipt.outcome() {
        Outcome::Refused(why) => Some(*why),
        Outcome::PartlyRefused(all) => {
            all.binary_search_by_key(&index, |&(at, _)| at).ok().map(|nth| all[nth].1)
        }
        _ => None,
    }
}

fn logged(receipt: &VerifiedReceipt) -> Logged {
    let hold = match receipt.outcome() {
        Outcome::Held { hold, expires } => Some((*hold, *expires)),
        Outcome::Resolved(hold) => Some((hold.id, hold.expires)),
        _ => None,
    };
    Logged { position: receipt.entry.position, time: receipt.entry.time, hold }
}

pub fn state_of(receipt: &VerifiedReceipt) -> State {
    match receipt.is_done() {
        true => State::Done(logged(receipt)),
        // Only a payment's proof that the log has outgrown is neither done nor refused.
        false => State::Refused(logged(receipt), receipt.refusal_of(0).unwrap_or(Refusal::NotProved)),
    }
}

/// Whether it is a fence above all that a gateway of an earlier release had signed. None of those signed a step or more above a proved
/// floor. The floor that the fence's signer read may have been stale, so only the one that it found counts.
pub fn stops_all(receipt: &VerifiedReceipt) -> bool {
    matches!(receipt.outcome(), Outcome::Fenced(found) if found.floor.0 + FENCE_STEP <= sequence_of(receipt))
}

/// The kind of order that an operation carries, and its transfer, unless it has none or answers a hold.
pub fn transfer_of(operation: &Operation) -> Option<(Kind, Transfer)> {
    match *operation.bare() {
        Operation::Transfers { ref transfers, .. } if transfers.len() == 1 => Some((Kind::Pay, transfers[0])),
        Operation::Hold { transfer, .. } => Some((Kind::Hold, transfer)),
        Operation::Return { transfer, .. } => Some((Kind::Return, transfer)),
        Operation::Message { from, to, reference } => {
            Some((Kind::Message, Transfer { from, to, amount: 0, reference }))
        }
        _ => None,
    }
}

/// The kind of answer that an operation gives, and to which hold.
pub fn answer_of(operation: &Operation) -> Option<(Kind, HoldId)> {
    match *operation.bare() {
        Operation::Accept { hold, .. } => Some((Kind::Accept, hold)),
        Operation::Reject { hold } => Some((Kind::Reject, hold)),
        _ => None,
    }
}

/// Whether a gateway of any release could have signed an operation for an order. Earlier ones signed none of a treasury's.
pub fn is_order(operation: &Operation) -> bool {
    transfer_of(operation).is_some() || answer_of(operation).is_some()
}
