//! Block time, once every clock has been put right and it is still far ahead.
//!
//! Each of two honest voters sees a certificate when the liar likes, and may restart at any
//! time. Either one's vote certifies a liar's block. An honest leader needs both. Times are in quarters of a tick.

use crate::explore::{Move, Rules};

pub const GAINS: &str = "block time gains on the clocks";

const TICK: u8 = 4;
const DRIFT: u8 = 2;
/// The block time at which the clocks are put right, to zero, and that at which the epoch has run its time.
const AHEAD: u8 = 100;
const DUE: u8 = AHEAD + 6;
/// Faults stop here, so that the states are finite.
const LAST_FAULT: u8 = 4 * TICK;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Flaw {
    /// A voter allows no step from a certified time, however long it has waited.
    StandsStill,
    /// It allows the drift that it allows its clock on top of the step.
    DriftOnEachStep,
    /// It adds all the time that it has waited to the latest certified time.
    WaitIsCountedAgain,
}

/// A certified time, and when the voter saw it.
type Anchor = (u8, u8);

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
pub struct State {
    now: u8,
    certified: u8,
    anchors: [Anchor; 2],
}

pub struct BlockTime(pub Option<Flaw>);

impl BlockTime {
    fn allowed(&self, (time, seen_at): Anchor, now: u8) -> u8 {
        match self.0 {
            Some(Flaw::StandsStill) => time,
            Some(Flaw::DriftOnEachStep) => time + (now - seen_at) * 3 / 4 + DRIFT,
            _ => time + (now - seen_at) * 3 / 4,
        }
    }

    fn sees(&self, state: &State, anchor: Anchor) -> Anchor {
        match self.0 {
            Some(Flaw::WaitIsCountedAgain) => (state.certified, anchor.1),
            _ if state.certified > self.allowed(anchor, state.now) => (state.certified, state.now),
            _ => anchor,
        }
    }
}

impl Rules for BlockTime {
    type State = State;

    fn start(&self) -> State {
        State { now: 0, certified: AHEAD, anchors: [(AHEAD, 0); 2] }
    }

    fn moves(&self, state: &State) -> Vec<Move<State>> {
        let mut moves = Vec::new();
        let mut step = |who, does, fair, next| moves.push(Move { who, does, fair, next });
        let term = State {
            now: state.now + TICK,
            certified: state.certified + TICK / 2,
            anchors: state.anchors.map(|anchor| self.sees(state, anchor)),
        };
        if !self.settled(state) && term.anchors.iter().all(|&it| term.certified <= self.allowed(it, term.now))
        {
            step("an honest leader", "adds half of its term", true, term);
        }
        if state.now < LAST_FAULT && self.broken(state).is_none() {
            step("time", "passes", false, State { now: state.now + TICK, ..*state });
            for (voter, anchor) in state.anchors.into_iter().enumerate() {
                let with = |anchor| {
                    let mut next = *state;
                    next.anchors[voter] = anchor;
                    next
                };
                step("a voter", "sees a certificate", false, with(self.sees(state, anchor)));
                step("a voter", "restarts", false, with((state.certified, state.now)));
                let certified = state.certified.max(self.allowed(anchor, state.now));
                step("a liar", "adds all that a voter allows", false, State { certified, ..*state });
            }
        }
        moves
    }

    fn broken(&self, state: &State) -> Option<&'static str> {
        (state.certified > AHEAD + state.now * 3 / 4).then_some(GAINS)
    }

    fn settled(&self, state: &State) -> bool {
        state.certified >= DUE
    }

    fn headway(&self, state: &State) -> Vec<usize> {
        vec![state.certified.into()]
    }
}
