//! How a newcomer that is kept short of blocks learns of the roll call.
//!
//! Three honest members sit with a liar. The newcomer's own ledger never shows the roll call, and it is either near the head or
//! far behind. The liar summons it whenever it likes, and claims that it is near. The network is timely: an honest member's
//! grace outlasts its summons, and any answer that the newcomer can then give. `roll_call.rs` goes on from there.

use crate::explore::{Move, QUORUM, Rules};

pub const KEPT_OUT: &str = "a quorum says close without the answer of a healthy newcomer";
pub const EARLY: &str = "a newcomer answers before the roll call is open";
pub const UNFIT: &str = "a newcomer that is far behind answers";

const HONEST: usize = 3;
const BLOCKING: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Flaw {
    /// A newcomer answers only when its own ledger calls it.
    NoSummons,
    /// One member's summons is enough.
    OneSummons,
    /// A summons counts however far ahead its sender is.
    AnswerFromAfar,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub struct State {
    is_far: bool,
    /// How many honest members have committed the opening, and so have summoned.
    summoned: usize,
    /// How many of those have ended their grace with no answer, and so say `close`.
    impatient: usize,
    liar_summoned: bool,
    has_answered: bool,
}

pub struct Summons(pub Option<Flaw>);

impl Summons {
    fn may_answer(&self, state: &State) -> bool {
        let counts_honest = !state.is_far || self.0 == Some(Flaw::AnswerFromAfar);
        let summonses = usize::from(state.liar_summoned) + if counts_honest { state.summoned } else { 0 };
        match self.0 {
            Some(Flaw::NoSummons) => false,
            Some(Flaw::OneSummons) => summonses >= 1,
            _ => summonses >= BLOCKING,
        }
    }
}

impl Rules for Summons {
    type State = State;

    fn start(&self) -> State {
        State::default()
    }

    fn moves(&self, state: &State) -> Vec<Move<State>> {
        let mut moves = Vec::new();
        let mut step = |who, does, next| moves.push(Move { who, does, fair: false, next });
        if state.has_answered {
            return Vec::new();
        }
        if state.summoned == 0 {
            step("the newcomer", "falls far behind", State { is_far: true, ..*state });
        }
        if state.summoned < HONEST {
            step("a member", "summons it", State { summoned: state.summoned + 1, ..*state });
        }
        step("the liar", "summons it", State { liar_summoned: true, ..*state });
        if self.may_answer(state) {
            step("the newcomer", "answers", State { has_answered: true, ..*state });
        } else if state.impatient < state.summoned {
            step("a member", "says close", State { impatient: state.impatient + 1, ..*state });
        }
        moves
    }

    fn broken(&self, state: &State) -> Option<&'static str> {
        match state {
            State { has_answered: true, summoned: 0, .. } => Some(EARLY),
            State { has_answered: true, is_far: true, .. } => Some(UNFIT),
            // The liar says `close` too.
            State { is_far: false, impatient, .. } if impatient + 1 >= QUORUM => Some(KEPT_OUT),
            _ => None,
        }
    }

    fn settled(&self, _: &State) -> bool {
        true
    }

    fn headway(&self, _: &State) -> Vec<usize> {
        Vec::new()
    }
}
