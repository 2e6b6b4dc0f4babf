//! The cosigner itself, without its socket and its disk.

use std::collections::BTreeMap;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use epochal_protocol::{
    Endorsement, Entropy, Epoch, Hash, KeyOffer, SecretKey, SeededRng, Time, VotingKey, VotingSecret,
};

use super::halves::{Halves, HeldHalf};
use super::messages::{Answer, Fence, Half, NewHalf, Refusal, Reply, Request, Save, SealedRecord};
use crate::signing_record::Stamp;

/// A connection that has been silent for this long gives way to another. Any value is safe: it only keeps two copies of a
/// node from displacing each other for ever.
const HOLD: Duration = Duration::from_millis(750);
/// Twice what a keyring keeps, so that the halves always fit their file.
const MAX_HALVES: usize = 512;

/// What a cosigner stores beside its halves.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Register {
    stamp: Stamp,
    /// The record, and the hash of the request that brought it.
    record: Option<(SealedRecord, Hash)>,
    signed_in: BTreeMap<VotingKey, Epoch>,
}

impl Register {
    /// The stamp of its record.
    pub fn stamp(&self) -> Stamp {
        self.stamp
    }

    /// Its copy of the node's signing record.
    pub fn record(&self) -> Option<&SealedRecord> {
        self.record.as_ref().map(|(record, _)| record)
    }
}

/// One validator's cosigner. The [module](super) has its rules.
pub struct Cosigner {
    key: SecretKey,
    halves: Halves,
    register: Register,
    /// The latest proposal that it has allowed. This is on no disk, so a restart ends the term.
    term: Option<Fence>,
    /// The connection that it serves, and when that last spoke.
    holder: Option<(u64, Time)>,
    rng: SeededRng,
    entropy: Entropy,
    have_halves_changed: bool,
    has_register_changed: bool,
}

/// What comes of a request.
#[derive(Debug)]
pub enum Taken {
    /// The answer rests on nothing that is stored, and may overtake others.
    Now(Answer),
    /// It must be persisted after all that were deferred before it, even if its connection has closed. If that fails, the
    /// cosigner must stop.
    Deferred(Deferred),
}

/// An answer that cannot be read until what it rests on is durable.
#[derive(Debug)]
pub struct Deferred {
    change: Option<Box<(Option<Halves>, Register)>>,
    answer: Answer,
}

impl Deferred {
    /// Releases the answer. If anything has changed, `save` is first given the halves, if they have, and the register. It
    /// must make them durable in that order.
    pub fn persist<E>(
        self,
        save: impl FnOnce(Option<&Halves>, &Register) -> Result<(), E>,
    ) -> Result<Answer, E> {
        if let Some((halves, register)) = self.change.as_deref() {
            save(halves.as_ref(), register)?;
        }
        Ok(self.answer)
    }
}

impl Cosigner {
    /// Starts from what was last persisted. It signs its answers with `key`.
    pub fn new(key: SecretKey, saved: Option<(Halves, Register)>, rng: SeededRng, entropy: Entropy) -> Self {
        let (halves, register) = saved.unwrap_or_default();
        Self {
            key,
            halves,
            register,
            term: None,
            holder: None,
            rng,
            entropy,
            have_halves_changed: false,
            has_register_changed: false,
        }
    }

    /// Takes a request from a connection that has been authenticated as the node's. Each connection has its own number.
    pub fn take(&mut self, connection: u64, now: Time, request: &Request) -> Taken {
        let hash = request.hash();
        if self.holder.is_some_and(|(holder, heard)| holder != connection && now < heard + HOLD) {
            return Taken::Now(Answer::sign(&self.key, hash, Reply::Busy));
        }
        self.holder = Some((connection, now));
        let reply = match request {
            Request::Ping => Ok(Reply::Done),
            Request::Fence(fence) => self.fence(*fence),
            Request::Read | Request::Check(_) => {
                let masks = if *request == Request::Read { self.halves.masks() } else { Vec::new() };
                Ok(Reply::Held { record: self.register.record().cloned(), halves: self.halves(), masks })
            }
            Request::Save(save) => self.save(save, hash),
            Request::MakeHalf { key, offered_for, offer, introducer } => {
                self.make_half(*key, *offered_for, *offer, introducer.as_deref().copied())
            }
            Request::Enrol { keys, record } => self.enrol(keys, record, hash),
        };
        let answer = Answer::sign(&self.key, hash, reply.unwrap_or_else(Reply::Refused));
        if matches!(request, Request::Ping | Request::Fence(_)) {
            return Taken::Now(answer);
        }
        let halves = std::mem::take(&mut self.have_halves_changed).then(|| self.halves.clone());
        let has_changed = std::mem::take(&mut self.has_register_changed) || halves.is_some();
        let change = has_changed.then(|| Box::new((halves, self.register.clone())));
        Taken::Deferred(Deferred { change, answer })
    }

    /// A connection has closed, so a node that has restarted need not wait for it to fall silent.
    pub fn on_closed(&mut self, connection: u64) {
        self.holder.take_if(|(holder, _)| *holder == connection);
    }

    /// The keys of which it holds a half.
    pub fn halves(&self) -> Vec<Half> {
        let tell =
            |&HeldHalf { key, offered_for, .. }| Half { key, offered_for, signed_in: self.signed_in(key) };
        self.halves.0.iter().map(tell).collect()
    }

    /// The stamp of its record.
    pub fn stamp(&self) -> Stamp {
        self.register.stamp
    }

    fn signed_in(&self, key: VotingKey) -> Epoch {
        self.register.signed_in.get(&key).copied().unwrap_or_default()
    }

    fn is_retry(&self, request: Hash) -> bool {
        self.register.record.as_ref().is_some_and(|(_, latest)| *latest == request)
    }

    fn save(&mut self, save: &Save, hash: Hash) -> Result<Reply, Refusal> {
        let is_retry = self.is_retry(hash);
        if !is_retry && (self.register.stamp > save.follows || save.stamp <= save.follows) {
            return Err(Refusal::Stale);
        }
        let mut shares = Vec::new();
        if let Some(batch) = &save.batch {
            let half = self.halves.get(batch.key).filter(|half| self.signed_in(half.key) <= batch.epoch);
            if let Some(secret) = &half.ok_or(Refusal::NoHalf)?.secret {
                shares.extend(batch.messages.iter().map(|message| secret.share(message)));
            }
        }
        // A retry opens no term, since another copy of the node may have used that term before a restart.
        if !is_retry {
            if let Some(batch) = &save.batch {
                self.register.signed_in.insert(batch.key, batch.epoch);
                self.term = batch.term.or(self.term);
            }
            self.have_halves_changed =
                self.halves.0.extract_if(.., |half| save.erase.contains(&half.key)).count() > 0;
            self.register.signed_in.retain(|key, _| self.halves.get(*key).is_some());
            self.set_record(save.stamp, &save.record, hash);
        }
        Ok(Reply::Saved { shares, halves: self.halves() })
    }

    fn set_record(&mut self, stamp: Stamp, record: &SealedRecord, request: Hash) {
        (self.register.stamp, self.register.record) = (stamp, Some((record.clone(), request)));
        self.has_register_changed = true;
    }

    fn fence(&mut self, fence: Fence) -> Result<Reply, Refusal> {
        let follows = |last: Fence| {
            (last.epoch, last.view) == (fence.epoch, fence.view) && last.block.height < fence.block.height
        };
        if !self.term.is_some_and(|last| last == fence || follows(last)) {
            return Err(Refusal::Fenced);
        }
        self.term = Some(fence);
        Ok(Reply::Done)
    }

    fn make_half(
        &mut self,
        nodes: VotingKey,
        offered_for: Epoch,
        offer: KeyOffer,
        introducer: Option<VotingKey>,
    ) -> Result<Reply, Refusal> {
        let (key, secret) = match self.halves.0.iter().find(|half| half.key.ed25519 == nodes.ed25519) {
            Some(half) => (half.key, half.secret.clone().ok_or(Refusal::BadKey)?),
            None if self.halves.0.len() >= MAX_HALVES => return Err(Refusal::BadKey),
            None => {
                let secret = VotingSecret::generate_with(&mut self.rng, self.entropy);
                let key = nodes.plus(secret.public().bls).ok_or(Refusal::BadKey)?;
                self.halves.0.push(HeldHalf { key, offered_for, secret: Some(secret.clone()) });
                self.have_halves_changed = true;
                (key, secret)
            }
        };
        let introduce = |sitting| {
            Some(self.halves.secret(sitting)?.prove_half(sitting, offer.introducing(self.key.public())?))
        };
        Ok(Reply::Half(Box::new(NewHalf {
            key: secret.public().bls,
            proof: secret.prove_half(key, offer),
            mask: secret.mask(),
            endorsement: Endorsement::sign(&self.key, key, offer),
            introduction: introducer.and_then(introduce),
        })))
    }

    /// Whole keys can sign with no cosigner. If one that was in use took them, any old backup could be brought back.
    fn enrol(&mut self, keys: &[Half], record: &SealedRecord, hash: Hash) -> Result<Reply, Refusal> {
        if self.is_retry(hash) {
            return Ok(Reply::Done);
        }
        if self.register.record.is_some() || self.halves.0.iter().any(|half| half.secret.is_some()) {
            return Err(Refusal::Used);
        }
        let whole = |&Half { key, offered_for, .. }| HeldHalf { key, offered_for, secret: None };
        (self.halves, self.have_halves_changed) = (Halves(keys.iter().map(whole).collect()), true);
        self.register.signed_in = keys.iter().map(|half| (half.key, half.signed_in)).collect();
        self.set_record(Stamp::ENROLLED, record, hash);
        Ok(Reply::Done)
    }
}
