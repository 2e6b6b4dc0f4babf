//! The unbroken chain of certified effects that a client follows while it fetches chunks.
//!
//! To extend it, the client takes a fresh certified ledger head and walks the hash chain *backwards* from there until
//! it meets the tail. Usually that takes one answer. After a long pause it takes many, but each is verified on
//! arrival against the start of the one before, so it can come from any peer and go straight to the disk. No older
//! commit proof is needed, which is why a gap may span any number of epochs.

use std::collections::BTreeSet;
use std::time::Duration;

use epochal_ledger::Tip;
use epochal_protocol::{CommitProof, Committee, Position, PublicKey, Time};
use epochal_storage::EffectsMark;

use super::limits::is_far_behind;
use super::message::Want;

/// Once a blocking set lacks the effects, the other peers have this long to supply each [`HEADWAY_BYTES`] of them.
/// Any progress at all would not do, since a Byzantine peer could supply one block at a time.
pub const PATIENCE_WITH_FEW_SERVERS: Duration = Duration::from_secs(8);
const HEADWAY_BYTES: usize = 256 << 10;

/// How far the effects have been followed.
#[derive(Default)]
pub struct EffectsTail {
    /// The store has every effect up to here. There is none before the first ledger head has come.
    end: Option<EffectsMark>,
    /// Where the tail ended before it was last extended.
    previous_end: Position,
    /// The newest certified ledger head. The tail ends there unless there is a `gap`.
    head: Option<(Tip, CommitProof)>,
    /// The effects from here to the head have been fetched, and those between the tail and here have not.
    gap: Option<EffectsMark>,
    /// The size of those that have been fetched.
    beyond_gap: usize,
    /// The peers that have said that they lack the effects that are needed.
    lacking: BTreeSet<PublicKey>,
    /// When to give up, once those peers are a blocking set, and what has come since that was decided.
    give_up: Option<(Time, usize)>,
}

impl EffectsTail {
    /// A tail that goes on from where an earlier process left it.
    pub fn resume(end: EffectsMark) -> Self {
        Self { end: Some(end), previous_end: end.position, ..Self::default() }
    }

    pub fn end(&self) -> Option<EffectsMark> {
        self.end
    }

    pub fn gap(&self) -> Option<EffectsMark> {
        self.gap
    }

    /// A position that nearly every server has reached, and that is at most one poll old.
    pub fn previous_end(&self) -> Position {
        self.previous_end
    }

    /// The newest certified ledger head.
    pub fn head(&self) -> Option<&(Tip, CommitProof)> {
        self.head.as_ref()
    }

    /// Whether the log, which has reached this position, has left the tail far behind.
    pub fn is_outrun(&self, head: Position) -> bool {
        self.end.is_some_and(|end| is_far_behind(head.0.saturating_sub(end.position.0), self.beyond_gap))
    }

    /// The next request, and the position that its server must have reached. The tail starts at `floor` or later.
    pub fn request(&self, floor: Position) -> (Want, Position) {
        match (self.end, self.gap) {
            (Some(end), Some(gap)) => (Want::OlderEffects(end), gap.position),
            (end, _) => (Want::Effects(end), end.map_or(floor, |end| end.position)),
        }
    }

    /// Takes a certified ledger head that is no older than the tail's end. Its newest effects must follow at once.
    pub fn on_head(&mut self, tip: Tip, commit_proof: CommitProof) {
        let age = |tip: &Tip| (tip.ledger_head.position, tip.ledger_head.epoch, tip.ledger_head.time);
        if self.head.as_ref().is_none_or(|(known, _)| age(&tip) >= age(known)) {
            self.head = Some((tip, commit_proof));
        }
    }

    /// Takes so many bytes of verified effects, which begin at `start` or else at the tail's end. Returns whether the
    /// tail has reached the head.
    pub fn on_run(&mut self, start: Option<EffectsMark>, bytes: usize) -> bool {
        self.gap = start;
        self.beyond_gap = if start.is_some() { self.beyond_gap + bytes } else { 0 };
        if start.is_some() {
            let give_up = self.give_up.map(|(time, gained)| (time, gained + bytes));
            self.give_up = give_up.filter(|&(_, gained)| gained < HEADWAY_BYTES);
            return false;
        }
        let head = self.head.as_ref().expect("effects lead to a head").0.ledger_head;
        self.previous_end = self.end.map_or(head.position, |end| end.position);
        debug_assert!(head.position >= self.previous_end, "the tail only grows");
        self.end = Some(EffectsMark { position: head.position, hash: head.effects_hash });
        // A server that is behind can confirm the tail as it stands, which shows nothing about later effects.
        if head.position > self.previous_end {
            (self.lacking, self.give_up) = (BTreeSet::new(), None);
        }
        true
    }

    /// A peer lacks the effects. Returns whether to give them up for lost. That takes a blocking set of the stake, so
    /// Byzantine peers alone cannot make this node, `own`, throw its work away.
    pub fn on_gone(&mut self, now: Time, peer: PublicKey, own: &PublicKey, committee: &Committee) -> bool {
        self.lacking.insert(peer);
        let lacking = committee.weigh(self.lacking.iter().filter_map(|peer| committee.seat_of(peer)));
        let others = committee.seats().iter().filter(|seat| seat.node_key != *own);
        if lacking < committee.blocking().min(others.map(|seat| u128::from(seat.stake.0)).sum()) {
            return false;
        }
        now >= self.give_up.get_or_insert((now + PATIENCE_WITH_FEW_SERVERS, 0)).0
    }
}
