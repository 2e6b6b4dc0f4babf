//! How validators come to throttle the log for a newcomer that lags, with no entry on the log to agree on.
//!
//! Three honest members sit with a liar. The newcomer is honest and tells all that it lags, or tells whom it likes, or says
//! nothing. A member that has been told asks everyone for the throttle, and the liar asks whom it likes. The network is timely:
//! what an honest member has sent has come before a voter acts on it. The rates and the time allowed are not modelled.

use crate::explore::{Move, QUORUM, Rules};

pub const UNASKED: &str = "a leader is throttled although no newcomer has said that it lags";
pub const REFUSED: &str = "a voter holds an honest leader to a throttle of which it does not know";
pub const OUTRUN: &str = "the liar can have large blocks certified while an honest newcomer lags";

const HONEST: usize = 3;
const BLOCKING: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Flaw {
    /// A leader heeds one member.
    OneThrottles,
    /// A voter enforces the throttle on the word of a blocking set, as a leader heeds it.
    EnforceEarly,
    /// Only leaders heed it.
    NeverEnforce,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub struct State {
    /// The honest members that the newcomer has told, and those that the liar has asked.
    told: [bool; HONEST],
    asked_by_liar: [bool; HONEST],
}

pub struct Throttle(pub Option<Flaw>);

impl State {
    fn told(&self) -> usize {
        self.told.iter().filter(|&&told| told).count()
    }

    fn askers(&self, member: usize) -> usize {
        self.told() + usize::from(self.asked_by_liar[member])
    }
}

impl Throttle {
    fn heeds(&self, state: &State, member: usize) -> bool {
        state.askers(member) >= if self.0 == Some(Flaw::OneThrottles) { 1 } else { BLOCKING }
    }

    fn enforces(&self, state: &State, member: usize) -> bool {
        match self.0 {
            Some(Flaw::NeverEnforce) => false,
            Some(Flaw::EnforceEarly) => state.askers(member) >= BLOCKING,
            _ => state.askers(member) >= QUORUM,
        }
    }
}

impl Rules for Throttle {
    type State = State;

    fn start(&self) -> State {
        State::default()
    }

    fn moves(&self, state: &State) -> Vec<Move<State>> {
        let mut moves = Vec::new();
        for member in 0..HONEST {
            let (mut told, mut asked) = (*state, *state);
            (told.told[member], asked.asked_by_liar[member]) = (true, true);
            moves.push(Move { who: "the newcomer", does: "tells a member", fair: false, next: told });
            moves.push(Move { who: "the liar", does: "asks a member", fair: false, next: asked });
        }
        moves
    }

    fn broken(&self, state: &State) -> Option<&'static str> {
        let heeding = (0..HONEST).filter(|&member| self.heeds(state, member)).count();
        let enforcing = (0..HONEST).filter(|&member| self.enforces(state, member)).count();
        if state.told() == 0 && heeding > 0 {
            Some(UNASKED)
        } else if enforcing > 0 && heeding < HONEST {
            Some(REFUSED)
        } else {
            // The liar votes for its own blocks.
            (state.told() == HONEST && HONEST - enforcing + 1 >= QUORUM).then_some(OUTRUN)
        }
    }

    fn settled(&self, _: &State) -> bool {
        true
    }

    fn headway(&self, _: &State) -> Vec<usize> {
        Vec::new()
    }
}
