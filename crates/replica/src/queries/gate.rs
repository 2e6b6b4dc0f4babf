//! The read gate: the one judge of whether this node may give an answer that can go stale.
//!
//! Those are balances, sequences, "not found", final declines, "no later checkpoint", and all that comes from the account
//! index. Receipts, entries and checkpoints never change, and `status` claims nothing, so they pass a shut gate.

use std::time::Duration;

use epochal_protocol::{Position, Time};

use crate::CallError;
use crate::sync::Readiness;

/// After so many leaders' turns without a commit, the node may be cut off from a network that goes on.
const SILENT_TURNS: u32 = 5;

/// Whether answers that can go stale may be given.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Gate {
    /// They may, as of `floor` or later. That is how far the log was known to be committed when the node caught up.
    Open { floor: Position },
    /// They may not. The caller is told this, and retries.
    Shut(CallError),
}

/// What the gate depends on.
#[derive(Clone, Copy, Debug)]
pub(crate) struct GateInputs {
    pub now: Time,
    /// It is at most `Writable` while the node has met a rival to its checkpoint, and cannot tell which is true.
    pub readiness: Readiness,
    /// How far the ledger has committed.
    pub position: Position,
    /// When it last did. Even an idle network commits in every turn.
    pub committed_at: Time,
    /// How far the log is known to be committed.
    pub known_position: Position,
    /// A leader's turn, with the back-off. Without that, no sequence could be read on a slow network.
    pub turn: Duration,
}

/// Remembers what the gate must wait for.
#[derive(Debug, Default)]
pub(crate) struct GateKeeper {
    /// Set when the last reason to be shut has gone.
    floor: Option<Position>,
    /// The commit after which the silence began. Only a later one ends it, however long turns grow meanwhile.
    silent_since: Option<Time>,
}

impl Gate {
    pub fn is_open(self) -> bool {
        matches!(self, Self::Open { .. })
    }

    /// What to tell a caller whose answer could not be had in time.
    pub fn why_not(self) -> CallError {
        match self {
            Self::Open { .. } => CallError::NotYet,
            Self::Shut(why) => why,
        }
    }
}

impl GateKeeper {
    /// Follows the inputs. It must be called before reads are served, in every step.
    pub fn update(&mut self, inputs: GateInputs) {
        self.silent_since = self.is_silent(inputs).then_some(inputs.committed_at);
        self.floor = match self.objection(inputs) {
            Some(_) => None,
            None => self.floor.or(Some(inputs.known_position)),
        };
    }

    pub fn gate(&self, inputs: GateInputs) -> Gate {
        match (self.objection(inputs), self.floor) {
            (None, Some(floor)) if inputs.position >= floor => Gate::Open { floor },
            (objection, _) => Gate::Shut(objection.unwrap_or(CallError::CatchingUp)),
        }
    }

    fn objection(&self, inputs: GateInputs) -> Option<CallError> {
        match inputs.readiness {
            Readiness::Asking => Some(CallError::NoQuorum),
            Readiness::CatchingUp | Readiness::Writable => Some(CallError::CatchingUp),
            Readiness::Readable => self.is_silent(inputs).then_some(CallError::NoQuorum),
        }
    }

    fn is_silent(&self, GateInputs { now, readiness, committed_at, turn, .. }: GateInputs) -> bool {
        self.silent_since == Some(committed_at)
            || (readiness == Readiness::Readable && now - committed_at > turn.saturating_mul(SILENT_TURNS))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TURN: Duration = Duration::from_secs(1);
    const CAUGHT_UP: GateInputs = GateInputs {
        now: Time(0),
        readiness: Readiness::Readable,
        position: Position(7),
        committed_at: Time(0),
        known_position: Position(7),
        turn: TURN,
    };

    fn step(keeper: &mut GateKeeper, inputs: GateInputs) -> Gate {
        keeper.update(inputs);
        keeper.gate(inputs)
    }

    #[test]
    fn the_floor_is_what_was_known_to_be_committed_when_the_node_last_caught_up() {
        let keeper = &mut GateKeeper::default();
        let at = |position, known| GateInputs {
            position: Position(position),
            known_position: Position(known),
            ..CAUGHT_UP
        };
        assert_eq!(step(keeper, at(7, 9)), Gate::Shut(CallError::CatchingUp));
        assert_eq!(step(keeper, at(9, 12)), Gate::Open { floor: Position(9) });
        assert!(!step(keeper, GateInputs { readiness: Readiness::Writable, ..at(9, 12) }).is_open());
        assert_eq!(step(keeper, at(20, 20)), Gate::Open { floor: Position(20) });
    }

    #[test]
    fn a_long_silence_shuts_it_until_the_next_commit() {
        let keeper = &mut GateKeeper::default();
        let quiet = GateInputs { now: Time(0) + SILENT_TURNS * TURN, ..CAUGHT_UP };
        assert!(step(keeper, quiet).is_open());
        let silent = GateInputs { now: quiet.now + TURN, ..quiet };
        assert_eq!(step(keeper, silent), Gate::Shut(CallError::NoQuorum));
        assert!(!step(keeper, GateInputs { turn: 10 * TURN, ..silent }).is_open());
        assert!(step(keeper, GateInputs { committed_at: silent.now, ..silent }).is_open());
    }
}
