//! Promise 1: what a receipt says stands in the log, at its position, once. Each transfer of a request is judged by itself.
//!
//! The log and the offers are read side by side, so only the offers that were waiting at one time are in memory.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::fmt;

use epochal_protocol::{ClientId, Entry, Operation, Outcome, Request, RequestId, Sender, Sequence};

use crate::violation::{Findings, found};
use crate::{Certified, History, Offer, Offers, outcome_at};

/// A set of sequences, which is small if they come roughly in order.
#[derive(Default)]
struct Sequences {
    /// It has all those below this.
    floor: u64,
    above: BTreeSet<u64>,
}

/// The offers, as far as they have been read.
struct Reader<I> {
    unread: I,
    /// Those that have been read and not yet taken, by their request.
    waiting: HashMap<(ClientId, Sequence), Vec<Offer>>,
}

/// Names a transfer in a finding.
struct Name(ClientId, Sequence, u32);

pub(crate) fn check(history: &History<impl Offers>, findings: &mut Findings) {
    let mut offered = BTreeMap::<_, Sequences>::new();
    for offer in history.transfers.each() {
        offered.entry(offer.client).or_default().insert(offer.sequence);
    }
    let mut resends = BTreeMap::<_, Vec<_>>::new();
    for resend in &history.resends {
        resends.entry((resend.client, resend.sequence)).or_default().push(resend);
    }
    let mut offers = Reader { unread: history.transfers.each(), waiting: HashMap::new() };
    let mut logged = HashMap::<_, Sequences>::new();

    for entry in history.log.entries() {
        let Some((request, outcome)) = entry.request() else { continue };
        let (RequestId { sender, sequence }, position) = (request.id(), entry.position);
        if !matches!(sender, Sender::Node(_)) && !logged.entry(sender).or_default().insert(sequence) {
            found!(findings, DoubleDebit, "{request:?} has a second entry, at position {position}");
            continue;
        }
        let Sender::Client(client) = sender else { continue };
        // A client with no offers is one whose requests were not recorded.
        let Some(sequences) = offered.get(&client) else { continue };
        let own = sequences.contains(sequence).then(|| offers.take(client, request)).flatten();
        let Some(own) = own else {
            found!(findings, InventedTransfer, "{request:?}, at position {position}, was never offered");
            continue;
        };
        for offer in &own {
            if let Some(receipt) = offer.receipt() {
                compare(Name::of(offer), receipt, &entry, &outcome_at(outcome, offer.index), findings);
            }
        }
        for resend in resends.remove(&(client, sequence)).into_iter().flatten() {
            compare(Name(client, sequence, 0), &resend.receipt, &entry, outcome, findings);
        }
    }

    let mut left = Vec::from_iter(offers.waiting.into_values().flatten());
    left.sort_unstable_by_key(|offer| (offer.due_us, offer.client, offer.sequence, offer.index));
    for offer in left.into_iter().chain(offers.unread) {
        let name = Name::of(&offer);
        if let Some(Certified { position, .. }) = offer.receipt() {
            found!(findings, LostTransfer, "{name}, saved at {position}, is not in the log");
        }
        if logged.get(&Sender::Client(offer.client)).is_some_and(|own| own.contains(offer.sequence)) {
            found!(findings, InventedTransfer, "the log has {name}, but not as it was offered");
        }
    }
    for resend in resends.values().flatten() {
        let (name, position) = (Name(resend.client, resend.sequence, 0), resend.receipt.position);
        found!(findings, LostTransfer, "{name}, saved at {position}, is not in the log");
    }
}

impl Sequences {
    fn contains(&self, sequence: Sequence) -> bool {
        sequence.0 < self.floor || self.above.contains(&sequence.0)
    }

    /// Returns whether it is new.
    fn insert(&mut self, sequence: Sequence) -> bool {
        if sequence.0 != self.floor {
            return sequence.0 > self.floor && self.above.insert(sequence.0);
        }
        self.floor += 1;
        while self.above.remove(&self.floor) {
            self.floor += 1;
        }
        true
    }
}

impl<I: Iterator<Item = Offer>> Reader<I> {
    /// The offers of this request, in its order, if it has exactly those transfers.
    fn take(&mut self, client: ClientId, request: &Request) -> Option<Vec<Offer>> {
        let Operation::Transfers { transfers, .. } = request.operation() else { return None };
        let name = (client, request.id().sequence);
        let mut own = self.waiting.remove(&name).unwrap_or_default();
        while own.len() < transfers.len()
            && let Some(offer) = self.unread.next()
        {
            match (offer.client, offer.sequence) {
                other if other == name => own.push(offer),
                other => self.waiting.entry(other).or_insert_with(|| Vec::with_capacity(1)).push(offer),
            }
        }
        own.sort_unstable_by_key(|offer| offer.index);
        let logged = (0..).zip(transfers).map(|(index, it)| (index, it.from, it.to, it.amount));
        if logged.eq(own.iter().map(|offer| (offer.index, offer.from, offer.to, offer.amount))) {
            return Some(own);
        }
        self.waiting.insert(name, own);
        None
    }
}

fn compare(name: Name, receipt: &Certified, entry: &Entry, logged: &Outcome, findings: &mut Findings) {
    let Certified { epoch, position, outcome, .. } = receipt;
    if entry.position != *position {
        found!(findings, ReorderedTransfer, "{name}, saved at {position}, is now at {}", entry.position);
    } else if entry.epoch != *epoch {
        found!(findings, WrongCommittee, "{name}, saved in epoch {epoch}, is in {}", entry.epoch);
    } else if logged != outcome {
        found!(findings, WrongOutcome, "{name}: receipt {outcome:?}, log {logged:?}");
    }
}

impl Name {
    fn of(offer: &Offer) -> Self {
        Self(offer.client, offer.sequence, offer.index)
    }
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self(client, sequence, index) = *self;
        write!(f, "{}#{sequence}", Sender::Client(client))?;
        if index > 0 { write!(f, " (index {index})") } else { Ok(()) }
    }
}
