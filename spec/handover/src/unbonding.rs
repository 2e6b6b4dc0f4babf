//! Unbonding, while a quorum's clocks may leap ahead. To the ledger a leap looks just like an outage, so neither may count.

use crate::explore::{Move, Rules};

pub const EARLY: &str = "stake is free before its unbonding period has truly passed";

const EPOCH: u8 = 2;
const OVERRUN: u8 = 1;
const UNBONDING: u8 = 7;
/// No shorter leap can be told from an epoch in which nobody sent anything.
const LEAPS: [u8; 2] = [EPOCH + OVERRUN + 1, 3 * UNBONDING];
const MOST_LEAPS: u8 = 3;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Flaw {
    /// An epoch counts however long it was.
    EveryEpochCounts,
    /// One that has overrun counts until it closes.
    CountsUntilItsClose,
    /// It counts again once it has closed.
    CountsAfterItsClose,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub struct State {
    true_time: u8,
    block_time: u8,
    /// The block times at which the epoch opened, and at which the stake is free.
    since: u8,
    until: u8,
    leaps: u8,
}

impl State {
    fn has_overrun(&self) -> bool {
        self.block_time - self.since > EPOCH + OVERRUN
    }
}

pub struct Unbonding(pub Option<Flaw>);

impl Rules for Unbonding {
    type State = State;

    fn start(&self) -> State {
        State { until: UNBONDING, ..State::default() }
    }

    fn moves(&self, state: &State) -> Vec<Move<State>> {
        let State { true_time, block_time, since, until, leaps } = *state;
        let mut moves = Vec::new();
        if self.settled(state) {
            return moves;
        }
        let mut step = |who, does, fair, next| moves.push(Move { who, does, fair, next });
        if block_time < since + EPOCH + OVERRUN {
            step(
                "time",
                "passes",
                true,
                State { true_time: true_time + 1, block_time: block_time + 1, ..*state },
            );
        }
        if block_time >= since + EPOCH {
            let counts = !state.has_overrun()
                || matches!(self.0, Some(Flaw::EveryEpochCounts | Flaw::CountsAfterItsClose));
            let until = if counts { until } else { until + (block_time - since) };
            step("the epoch", "closes", true, State { since: block_time, until, ..*state });
        }
        for leap in LEAPS.into_iter().filter(|_| leaps < MOST_LEAPS) {
            step(
                "the clocks",
                "leap",
                false,
                State { block_time: block_time + leap, leaps: leaps + 1, ..*state },
            );
        }
        moves
    }

    fn broken(&self, state: &State) -> Option<&'static str> {
        (self.settled(state) && state.true_time < UNBONDING).then_some(EARLY)
    }

    fn settled(&self, state: &State) -> bool {
        let counts = !state.has_overrun()
            || matches!(self.0, Some(Flaw::EveryEpochCounts | Flaw::CountsUntilItsClose));
        state.until <= if counts { state.block_time } else { state.since }
    }

    fn headway(&self, state: &State) -> Vec<usize> {
        vec![state.true_time.into(), state.since.into()]
    }
}
