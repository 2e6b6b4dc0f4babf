//! How much of its old committee must name a checkpoint before a validator that has been away follows it. `hearing.rs` has
//! the waits.
//!
//! The forger has the retired voting keys, and the node keys of some seats. It names its rival whenever it likes. The honest
//! seats that are left name the true checkpoint before the hearing ends.

use crate::explore::{Move, Rules};

pub const LED_AWAY: &str = "the validator follows the forgery";

/// Of equal stake, and one is the validator's.
const SEATS: u8 = 7;
const QUORUM: u8 = 5;
const BLOCKING: u8 = 3;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Flaw {
    /// A checkpoint is followed as soon as a blocking stake has named it.
    BlockingAtOnce,
    /// One is followed after the hearing, although a blocking stake has named its rival too.
    EitherOfTwo,
    /// Nothing less than a quorum will do, even after the hearing.
    OnlyAQuorum,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub struct State {
    /// The seats that have named the true checkpoint, and the forged one.
    named: [u8; 2],
    is_heard_out: bool,
    follows: Option<usize>,
}

pub struct Naming {
    pub honest: u8,
    pub forgers: u8,
    pub flaw: Option<Flaw>,
}

impl Rules for Naming {
    type State = State;

    fn start(&self) -> State {
        assert!(self.honest + self.forgers < SEATS);
        State::default()
    }

    fn moves(&self, state: &State) -> Vec<Move<State>> {
        let is = |flaw| self.flaw == Some(flaw);
        let mut moves = Vec::new();
        let mut add = |is_possible: bool, who, does, fair, next| {
            moves.extend((is_possible && state.follows.is_none()).then_some(Move { who, does, fair, next }));
        };
        let [truth, rival] = state.named;
        let named = |named| State { named, ..*state };
        add(truth < self.honest, "an honest seat", "names the truth", true, named([truth + 1, rival]));
        add(rival < self.forgers, "the forger", "names its rival", false, named([truth, rival + 1]));
        let ends = truth == self.honest && !state.is_heard_out;
        add(ends, "the validator", "has heard them out", true, State { is_heard_out: true, ..*state });
        for (branch, does) in ["follows the truth", "follows the rival"].into_iter().enumerate() {
            let (ours, other) = (state.named[branch], state.named[1 - branch]);
            let is_alone = other < BLOCKING || is(Flaw::EitherOfTwo);
            let has_waited = state.is_heard_out || is(Flaw::BlockingAtOnce);
            let will_do = ours >= BLOCKING && is_alone && has_waited && !is(Flaw::OnlyAQuorum);
            let next = State { follows: Some(branch), ..*state };
            add(ours + 1 >= QUORUM || will_do, "the validator", does, true, next);
        }
        moves
    }

    fn broken(&self, state: &State) -> Option<&'static str> {
        (state.follows == Some(1)).then_some(LED_AWAY)
    }

    /// With a blocking stake on either side, only a digest can tell it.
    fn settled(&self, state: &State) -> bool {
        state.follows.is_some() || state.named.iter().all(|&named| named >= BLOCKING)
    }

    fn headway(&self, state: &State) -> Vec<usize> {
        vec![state.follows.is_some().into(), state.is_heard_out.into(), state.named[0].into()]
    }
}
