//! Which payments their payees have proved, and how much of each has been returned.
//!
//! The model follows no Merkle proof. It remembers every entry, so it knows whether what was proved is true. It believes the
//! log about whether a true entry's proof was fresh enough.

use std::collections::HashMap;

use epochal_protocol::Refusal::*;
use epochal_protocol::{
    ClientId, Content, Entry, Outcome, PaymentId, Position, Refusal, Time, Transfer, codec,
};

use super::payments::unless;
use super::state::State;

const PERIOD_US: u64 = 400 * 86_400_000_000;

pub struct Returns {
    /// The last position under protocol version 1, once the network has left that.
    unchecked_through: Option<Position>,
    fingerprints: Vec<[u8; 4]>,
    /// Each payment that was proved, with the sum of its returns.
    proved: HashMap<(Position, u32), (Transfer, u64)>,
}

fn fingerprint(entry: &Entry) -> [u8; 4] {
    entry.hash().0.as_chunks().0[0]
}

impl Returns {
    pub fn new(version: u32) -> Self {
        let unchecked_through = (version > 1).then_some(Position(0));
        Self { unchecked_through, fingerprints: Vec::new(), proved: HashMap::new() }
    }

    pub fn follow(&mut self, entry: &Entry) {
        self.fingerprints.push(fingerprint(entry));
        if let Content::Close { next_version: 2.., .. } = entry.content {
            self.unchecked_through.get_or_insert(entry.position);
        }
    }

    pub fn prove(
        &mut self,
        state: &State,
        client: ClientId,
        index: u32,
        shown: &[u8],
        now: Time,
        logged: &Outcome,
    ) -> Result<Outcome, Refusal> {
        let shown: Entry = codec::decode(shown).or(Err(UnknownPayment))?;
        let paid = shown.payment(index).ok_or(UnknownPayment)?;
        let truth = self.fingerprints.get(shown.position.0.wrapping_sub(1) as usize).ok_or(UnknownPayment)?;
        unless(state.account(paid.to).ok_or(UnknownAccount)?.owner != client, NotPayee)?;
        unless(self.unchecked_through.is_none_or(|last| shown.position <= last), TooOld)?;
        unless(now.0.saturating_sub(shown.time.0) >= PERIOD_US, TooOld)?;
        if *logged == Outcome::Pinned {
            return Ok(Outcome::Pinned);
        }
        unless(*logged == Outcome::Refused(NotProved) || *truth != fingerprint(&shown), NotProved)?;
        self.proved.entry((shown.position, index)).or_insert((paid, 0));
        Ok(Outcome::Done)
    }

    /// Judges the return at position `at`, whose transfer `pay` makes.
    pub fn pay_back(
        &mut self,
        state: &State,
        client: ClientId,
        (back, original): (Transfer, PaymentId),
        at: Position,
        pay: impl FnOnce() -> Result<Outcome, Refusal>,
    ) -> Result<Outcome, Refusal> {
        if self.unchecked_through.is_none() {
            unless(original.position.0 == 0 || original.position >= at, UnknownPayment)?;
            return pay();
        }
        let (paid, returned) =
            self.proved.get_mut(&(original.position, original.index)).ok_or(UnknownPayment)?;
        unless(back.from != paid.to || back.to != paid.from, UnknownPayment)?;
        // A client finds only what its own bank has proved.
        unless(state.bank_of(paid.to) != state.member_of(client), UnknownPayment)?;
        let to_another = if state.version >= 3 { UnknownPayment } else { NotPayee };
        unless(state.account(paid.to).is_none_or(|payee| payee.owner != client), to_another)?;
        unless(back.amount > paid.amount - *returned, ReturnTooLarge)?;
        pay().inspect(|_| *returned += back.amount)
    }
}
