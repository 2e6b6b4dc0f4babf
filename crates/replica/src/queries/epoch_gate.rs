//! Lets a node whose ledger is behind say that its epoch has not closed, which is all that a client's poll asks.
//!
//! That takes no ledger. It takes what the [read gate](super::gate) asks of consensus: recent commits, and a quorum's recent word that
//! it is no further than this node's view. So this is a second gate, for a ledger that is taken to be as far as the log.

use epochal_protocol::{Epoch, Time, View};

use super::{Gate, GateInputs, GateKeeper};
use crate::sync::Readiness;

/// It asks a quorum only for the sake of a poll, so a replay that nobody polls costs no pings.
#[derive(Debug, Default)]
pub(crate) struct EpochGate {
    /// The latest commit certificate that the node has seen, by its epoch, view and height, and when that came.
    commit: (Option<(Epoch, View, u64)>, Time),
    /// They are there while the node follows consensus, and its read gate is shut.
    standing_in: Option<(GateKeeper, GateInputs)>,
}

impl EpochGate {
    /// Follows the read gate's inputs, in every step. They are `None` unless only the ledger keeps that gate shut.
    pub fn update(
        &mut self,
        now: Time,
        commit: Option<(Epoch, View, u64)>,
        inputs: Option<GateInputs>,
        level_by_pings: impl FnOnce() -> Time,
    ) {
        if self.commit.0 != commit {
            self.commit = (commit, now);
        }
        let Some(inputs) = inputs else { return self.standing_in = None };
        let inputs = GateInputs {
            readiness: Readiness::Readable,
            position: inputs.known_position,
            committed_at: self.commit.1,
            may_doze: true,
            ..inputs
        };
        let (mut keeper, _) = self.standing_in.take().unwrap_or((GateKeeper::default(), inputs));
        keeper.update(inputs, level_by_pings);
        self.standing_in = Some((keeper, inputs));
    }

    /// Whether the validators should be asked where they are.
    pub fn needs_pings(&self) -> bool {
        self.standing_in.as_ref().is_some_and(|(keeper, inputs)| keeper.needs_pings(*inputs))
    }

    /// A client asks for checkpoints. Returns whether a quorum must now be asked.
    pub fn on_poll(&mut self, now: Time) -> bool {
        self.standing_in.as_mut().is_some_and(|(keeper, _)| keeper.on_read(now))
    }

    /// The gate for "there is no later checkpoint", given the read gate.
    pub fn or(&self, read_gate: Gate) -> Gate {
        let own = self.standing_in.as_ref().map(|(keeper, inputs)| keeper.gate(*inputs));
        own.filter(|own| read_gate.is_shut() && !own.is_shut()).unwrap_or(read_gate)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use epochal_protocol::Position;

    use super::*;
    use crate::CallError;

    const TURN: Duration = Duration::from_secs(1);
    const SHUT: Gate = Gate::Shut(CallError::CatchingUp);

    /// A step of a node that is far behind, and has seen a commit at this height and a quorum's word of this turn.
    fn step(gate: &mut EpochGate, turn: u32, height: u64, heard: u32) -> Gate {
        let now = Time(0) + turn * TURN;
        let inputs = GateInputs {
            now,
            readiness: Readiness::CatchingUp,
            position: Position(7),
            committed_at: Time(0),
            known_position: Position(1_000_000),
            turn: TURN,
            least_turn: TURN,
            ping_turn: Duration::ZERO,
            may_doze: false,
            is_vast: false,
        };
        gate.on_poll(now);
        gate.update(now, Some((Epoch(1), View(1), height)), Some(inputs), || Time(0) + heard * TURN);
        gate.or(SHUT)
    }

    #[test]
    fn it_opens_only_with_recent_commits_and_a_quorums_recent_word() {
        let gate = &mut EpochGate::default();
        assert_eq!(step(gate, 100, 1, 0), Gate::Dormant);
        assert_eq!((step(gate, 100, 2, 0), gate.needs_pings()), (Gate::Dormant, true));
        assert!(step(gate, 101, 3, 101).is_open());
        assert_eq!(step(gate, 107, 3, 107), SHUT, "commits stop at a close");
        assert!(step(gate, 108, 4, 108).is_open());
        assert!(!step(gate, 114, 5, 108).is_open(), "the commits may be old ones");
        assert_eq!(step(gate, 116, 6, 108), SHUT);
    }
}
