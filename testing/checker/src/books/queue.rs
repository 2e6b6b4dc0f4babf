//! Queued payments, and the sets in which they settle.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use epochal_protocol::Refusal::*;
use epochal_protocol::{
    ClientId, Entry, Hash, Outcome, Position, PublicKey, QueuedPayment, Refusal, Time, Transfer, set_digest,
};

use super::payments::{Payments, unless};
use super::state::State;

struct Waiting {
    sender: ClientId,
    key: Option<PublicKey>,
    transfer: Transfer,
    set: Option<Hash>,
    until: Time,
}

#[derive(Default)]
pub struct Queue {
    waiting: BTreeMap<Position, Waiting>,
}

impl Queue {
    pub fn add(
        &mut self,
        entry: &Entry,
        sender: ClientId,
        transfer: Transfer,
        seconds: u32,
        others: &[Transfer],
        version: u32,
    ) {
        let set = (!others.is_empty()).then(|| set_digest([&[transfer], others].concat()));
        let (key, until) = (
            entry.request().map(|(request, _)| request.key()),
            entry.time + Duration::from_secs(seconds.into()),
        );
        let until = match entry.request().and_then(|(request, _)| request.deadline()) {
            Some(deadline) if version >= 3 => until.min(deadline),
            _ => until,
        };
        self.waiting.insert(entry.position, Waiting { sender, key, transfer, set, until });
    }

    pub fn cancel(&mut self, state: &State, by: ClientId, position: Position) -> Result<Outcome, Refusal> {
        let waiting = self.waiting.get(&position).ok_or(NotQueued)?;
        unless(
            waiting.until <= state.now || state.member_of(by) != state.member_of(waiting.sender),
            NotQueued,
        )?;
        let is_owner = state.account(waiting.transfer.from).is_some_and(|payer| payer.owner == by);
        unless(by != waiting.sender && !is_owner, if state.version >= 3 { NotQueued } else { NotOwner })?;
        self.waiting.remove(&position);
        Ok(Outcome::Done)
    }

    /// The changes that the set makes, or the outcome that refuses it.
    pub fn settle<'a>(&mut self, state: &'a State, set: &[QueuedPayment]) -> Result<Payments<'a>, Outcome> {
        let transfers = Vec::from_iter(set.iter().map(|payment| payment.transfer));
        let (digest, mut payments, mut taken) =
            (set_digest(transfers.clone()), Payments::over(state), BTreeSet::new());
        for (index, QueuedPayment { position, transfer }) in (0..).zip(set) {
            let refused = |why| Outcome::BatchRefused(index, why);
            state.account(transfer.from).ok_or(refused(UnknownAccount))?;
            let stands = |it: &&Waiting| {
                it.transfer == *transfer
                    && state.now < it.until
                    && it.set.is_none_or(|set| set == digest)
                    && state.mandates.still_has(it.sender, it.key)
                    && taken.insert(*position)
            };
            let waiting = self.waiting.get(position).filter(stands).ok_or(refused(NotQueued))?;
            payments.allow(waiting.sender, transfer, None).map_err(refused)?;
        }
        payments.net(&transfers)?;
        self.waiting.retain(|position, _| !taken.contains(position));
        Ok(payments)
    }
}
