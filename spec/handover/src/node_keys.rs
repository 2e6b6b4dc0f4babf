//! One seat whose operator changes its node key, over any number of roll calls.
//!
//! There are three nodes, each with a node key of its own, and any may be running or not. The operator names any of them at
//! any time, also while a roll call is open. A node that it has named another in place of may be a thief's. Each
//! answer offers a voting key that only the answering node has.

use crate::explore::{Move, Rules};

pub const SPLIT: &str = "no node has both keys of the seat";
pub const STOLEN: &str = "a node key that was replaced seats a voting key";

const NODES: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Flaw {
    /// A waiting node key takes effect at the close, whether or not it has answered.
    MoveUnanswered,
    /// The seat's node key may answer while another waits.
    OldKeyAnswers,
    /// An answer stands although the operator has named another node key since.
    AnswerOutlivesRotation,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub struct State {
    /// The node that has the seat's node key, and the one that has its voting key.
    seat: (usize, usize),
    /// The node whose key the operator named last.
    named: usize,
    has_answered: bool,
    /// The node whose answer stands.
    offer: Option<usize>,
    is_stolen: bool,
}

pub struct NodeKeys(pub Option<Flaw>);

impl Rules for NodeKeys {
    type State = State;

    fn start(&self) -> State {
        State::default()
    }

    fn moves(&self, state: &State) -> Vec<Move<State>> {
        let has = |flaw| self.0 == Some(flaw);
        let mut moves = Vec::new();
        let mut step = |who, does, next| moves.push(Move { who, does, fair: false, next });
        for node in 0..NODES {
            let offer = state.offer.filter(|_| node == state.named || has(Flaw::AnswerOutlivesRotation));
            step("the operator", "names a node key", State { named: node, offer, ..*state });
            let may_answer = node == state.named || (node == state.seat.0 && has(Flaw::OldKeyAnswers));
            if may_answer && !state.has_answered {
                step("a node", "answers", State { has_answered: true, offer: Some(node), ..*state });
            }
        }
        let moves_seat = state.offer.is_some() || has(Flaw::MoveUnanswered);
        let seat = (if moves_seat { state.named } else { state.seat.0 }, state.offer.unwrap_or(state.seat.1));
        let is_stolen = state.offer.is_some_and(|node| node != state.named && node == state.seat.0);
        step("a roll call", "ends", State { seat, named: state.named, is_stolen, ..State::default() });
        moves
    }

    fn broken(&self, state: &State) -> Option<&'static str> {
        if state.is_stolen { Some(STOLEN) } else { (state.seat.0 != state.seat.1).then_some(SPLIT) }
    }

    fn settled(&self, _: &State) -> bool {
        true
    }

    fn headway(&self, _: &State) -> Vec<usize> {
        Vec::new()
    }
}
