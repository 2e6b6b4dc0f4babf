//! The unbroken run of certified effects that a copier follows while it copies.

use epochal_ledger::{Effects, Tip};
use epochal_protocol::{Position, Seal};

pub struct Trail {
    /// The gathered effects follow this position, so a chunk that is any older cannot be rolled forward.
    base: Position,
    effects: Vec<Effects>,
    bytes: usize,
    /// Where they lead.
    tip: Tip,
    seal: Seal,
}

impl Trail {
    pub fn new(tip: Tip, seal: Seal) -> Self {
        Self { base: tip.statement.position, effects: Vec::new(), bytes: 0, tip, seal }
    }

    pub fn base(&self) -> Position {
        self.base
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn end(&self) -> (&Tip, &Seal) {
        (&self.tip, &self.seal)
    }

    /// Takes effects that were checked to lead from the trail's end to this tip.
    pub fn extend(&mut self, effects: Vec<Effects>, tip: Tip, seal: Seal) {
        let age = |tip: &Tip| (tip.statement.position, tip.statement.epoch, tip.statement.time);
        if age(&tip) >= age(&self.tip) {
            self.bytes += effects.iter().map(|effects| size_of::<Effects>() + effects.bytes()).sum::<usize>();
            self.effects.extend(effects);
            (self.tip, self.seal) = (tip, seal);
        }
    }

    /// Gives up the gathered effects, to be applied to all that has been copied so far.
    pub fn take(&mut self) -> Vec<Effects> {
        (self.base, self.bytes) = (self.tip.statement.position, 0);
        std::mem::take(&mut self.effects)
    }
}
