//! Runs the store's salvage of the state, beside a state sync that nobody serves.
//!
//! The store says what to ask for, and checks the result against the root in its own log. This decides when to make an attempt,
//! and whom to ask. Offers are unproved, so one liar can spoil an attempt. Each therefore draws a few peers afresh.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use epochal_protocol::{LedgerHead, Position, PublicKey, Time};
use epochal_storage::{SalvageNeed, SalvageOffer, SalvageStep, SalvageWant};
use rand::seq::SliceRandom;

use super::last_copy::LastCopy;
use super::limits::BACKOFF_BUSY;
use super::message::{StateSyncAnswer, StateSyncMessage, Want};
use crate::context::Context;
use crate::outbox::Outbox;
use crate::peers::Peers;
use crate::sync::range_fetch::RangeFetch;
use crate::{Message, StateSyncTask, Task};

/// An attempt reads the whole state, so a sync has this long to bring a chunk first. Each failure adds as much, up to a limit.
const PAUSE: Duration = Duration::from_secs(1);
const LONGEST_PAUSE: Duration = Duration::from_secs(10);
/// A peer that leaves a question unanswered for so many pauses is left out of the attempt.
const PAUSES_FOR_AN_ANSWER: u32 = 3;
/// How many peers successive attempts ask. Among four validators, only two leave a liar out.
const HELPERS: [usize; 3] = [3, 2, 2];
/// How many entries successive attempts allow a peer's file to be older than this node's.
const DEPTHS: [u64; 4] = [1 << 16, 1 << 19, 1 << 22, 1 << 25];
/// Keeps the numbers of its requests apart from those of the sync, which count from the clock.
const FIRST_ID: u64 = 1 << 63;

/// The attempts at salvage during one state sync.
#[derive(Debug)]
pub(crate) struct Salvager {
    stage: Stage,
    failures: usize,
    /// The peers that the present attempt asks.
    helpers: Vec<PublicKey>,
    /// The number of the latest request.
    id: u64,
    last_copy: LastCopy,
}

#[derive(Debug)]
enum Stage {
    /// Since when no attempt has been under way, and how much the sync had fetched by then.
    Resting(Time, u64),
    /// The store is taking a step.
    Working,
    Asking {
        want: SalvageWant,
        /// The helpers that have yet to answer, each with when to ask it, or to ask again.
        awaited: BTreeMap<PublicKey, Time>,
        offers: Vec<SalvageOffer>,
        given_up: Time,
    },
    /// The store is writing the state that it has found.
    Adopting,
}

impl Salvager {
    pub fn new(now: Time) -> Self {
        Self {
            stage: Stage::Resting(now, 0),
            failures: 0,
            helpers: Vec::new(),
            id: FIRST_ID | now.0,
            last_copy: LastCopy::default(),
        }
    }

    /// Whether the store may be opening a ledger, so that the sync must give it no task.
    pub fn is_adopting(&self) -> bool {
        matches!(self.stage, Stage::Adopting)
    }

    /// Whether the sync must leave the file as it is, since this node may hold the [last copy](LastCopy) of some entries. The sync
    /// would take it past the entries of its blocks to a later head: that is the `leap`.
    pub fn holds_sync(
        &mut self,
        cx: &Context,
        leap: Option<(RangeInclusive<Position>, LedgerHead)>,
        peers: &mut Peers,
        out: &mut Outbox,
    ) -> bool {
        if let Some((entries, head)) = leap {
            self.last_copy.on_later_state(entries, head, self.failures);
        }
        self.last_copy.poll(cx, self.failures, peers, out)
    }

    /// The fetch of entries for which the sync is held.
    pub fn awaited_entries(&mut self) -> Option<&mut RangeFetch> {
        self.last_copy.awaited(self.failures)
    }

    fn pause(&self) -> Duration {
        LONGEST_PAUSE.min(PAUSE * (1 + self.failures as u32))
    }

    /// Does what is due. An attempt begins if one `is_needed`, and the bytes that the sync has `fetched` stand still.
    pub fn poll(&mut self, now: Time, is_needed: bool, fetched: u64, peers: &Peers, out: &mut Outbox) {
        let pause = self.pause();
        match &mut self.stage {
            Stage::Resting(_, before) if !is_needed || *before != fetched => {
                self.stage = Stage::Resting(now, fetched)
            }
            Stage::Resting(since, _) => {
                if out.poll(*since + pause) {
                    self.helpers = peers.connected();
                    self.helpers.shuffle(&mut out.rng);
                    self.helpers.truncate(HELPERS[self.failures % HELPERS.len()]);
                    self.take(SalvageStep::Begin { depth: DEPTHS[self.failures % DEPTHS.len()] }, out);
                }
            }
            Stage::Asking { want, awaited, offers, given_up } => {
                for (&peer, due) in awaited.iter_mut() {
                    if out.poll(*due) {
                        *due = Time::NEVER;
                        let (id, want) = (self.id, Want::Salvage(want.clone()));
                        out.send(
                            peer,
                            Message::StateSync(StateSyncMessage::Ask { id, at_least: Position(0), want }),
                        );
                    }
                }
                if !awaited.keys().any(|peer| peers.is_connected(peer)) || out.poll(*given_up) {
                    self.helpers.retain(|peer| !awaited.contains_key(peer));
                    let offers = std::mem::take(offers);
                    self.take(SalvageStep::Continue(offers), out);
                }
            }
            Stage::Working | Stage::Adopting => {}
        }
    }

    fn take(&mut self, step: SalvageStep, out: &mut Outbox) {
        self.stage = if matches!(step, SalvageStep::Adopt) { Stage::Adopting } else { Stage::Working };
        out.store(Task::StateSync(StateSyncTask::Salvage(step)));
    }

    /// Takes the result of the store's last step.
    pub fn on_need(&mut self, now: Time, need: SalvageNeed, out: &mut Outbox) {
        if !matches!(self.stage, Stage::Working | Stage::Adopting) {
            return;
        }
        match need {
            SalvageNeed::Ask(want) => {
                self.id += 1;
                let awaited = self.helpers.iter().map(|&peer| (peer, now)).collect();
                let given_up = now + PAUSES_FOR_AN_ANSWER * self.pause();
                self.stage = Stage::Asking { want, awaited, offers: Vec::new(), given_up };
            }
            SalvageNeed::Continue => self.take(SalvageStep::Continue(Vec::new()), out),
            SalvageNeed::Adopt => self.take(SalvageStep::Adopt, out),
            SalvageNeed::Retry => (self.stage, self.failures) = (Stage::Resting(now, 0), self.failures + 1),
        }
    }

    /// Whether the request with this number is its latest.
    pub fn has_asked(&self, id: u64) -> bool {
        id == self.id
    }

    /// Takes a peer's answer to that request.
    pub fn on_answer(&mut self, now: Time, peer: PublicKey, answer: StateSyncAnswer) {
        let Stage::Asking { awaited, offers, .. } = &mut self.stage else { return };
        if awaited.remove(&peer).is_some() {
            match answer {
                StateSyncAnswer::Salvage(offer) => offers.push(offer),
                StateSyncAnswer::NotNow => _ = awaited.insert(peer, now + BACKOFF_BUSY),
                _ => self.helpers.retain(|helper| *helper != peer),
            }
        }
    }
}
