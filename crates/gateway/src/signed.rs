//! A key's request, before it is signed and as the store keeps it.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use epochal_client::{VerifiedReceipt, imported_sequence};
use epochal_protocol::{
    AccountId, Currency, HoldId, Operation, Outcome, PaymentId, Reference, Refusal, Request, Transfer,
};

use crate::order::{Kind, Logged, State};
use crate::tag::{Purpose, Tag, Trailer};
use crate::trace::transfer_of;

/// Stands for the fingerprint in a record that has no terms.
const NO_TERMS: [u8; 32] = [0; 32];

/// A request that is ready to be signed.
#[derive(Clone)]
pub struct Draft {
    pub terms: Option<Terms>,
    pub operation: Operation,
    /// A proof has none, since it does no harm twice.
    pub trailer: Option<Trailer>,
    /// Whether its caller has said that it repeats nothing.
    pub is_new: bool,
}

impl Draft {
    /// One that carries no caller's order.
    pub fn plain(operation: Operation, trailer: Option<Trailer>) -> Self {
        Self { terms: None, operation, trailer, is_new: false }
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
    /// What signs its order once more.
    pub fn draft(&self, trailer: Option<Trailer>) -> Draft {
        let operation = match self.request.details() {
            Some(details) => self.request.operation().with(*details),
            None => self.request.operation(),
        };
        Draft { terms: self.terms, operation, trailer, is_new: false }
    }

    /// The request of an entry, and what came of it.
    pub fn read_from(receipt: &VerifiedReceipt) -> Self {
        Self { terms: None, request: request_of(receipt).clone(), state: state_of(receipt) }
    }

    pub fn sequence(&self) -> u64 {
        self.request.id().sequence.0
    }

    /// Whether the ledger did nothing, because an earlier request had its tag.
    pub fn is_repeated(&self) -> bool {
        matches!(self.state, State::Refused(_, Refusal::KeyInUse))
    }

    /// Whether it is a late void, which leaves its tag free.
    pub fn only_asked(&self) -> bool {
        matches!(self.state, State::Refused(_, Refusal::Late)) && self.request.operation() == Operation::Void
    }

    /// Whether it only leads to the key's [first request](crate::first), and so has no outcome that a caller may be given.
    pub fn is_pointer(&self) -> bool {
        self.is_repeated() || self.imported().is_some()
    }

    /// The sequence of the old request that it names, if it is an import.
    pub fn imported(&self) -> Option<u64> {
        imported_sequence(&self.request.operation()).filter(|_| self.terms.is_none()).map(|old| old.0)
    }

    /// Its entry and outcome, in words.
    pub fn describe(&self) -> String {
        if let Some(old) = self.imported() {
            return format!("an earlier release's order with sequence {old}");
        }
        let Some(logged) = self.state.logged() else {
            return format!("the pending order with sequence {}", self.sequence());
        };
        let (id, operation) = (PaymentId { position: logged.position, index: 0 }, self.request.operation());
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
