//! One seat, over any number of roll calls, while a thief has a copy of its home and a cosigner of his own.
//!
//! The bank may lose its cosigner, and its operator may name either of two node keys at any time. The thief has the first
//! from the start. He can steal the second once that has answered, and N501 is what he gains by stealing it sooner.

use crate::explore::{Move, Rules};

pub const STOLEN: &str = "the thief's key is seated";

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Flaw {
    /// An answer counts whichever cosigner has endorsed it.
    AnyCosignerWillDo,
    /// The genesis names no founder's cosigner.
    FounderIsUnbound,
    /// A node key's first answer does not bind it to its cosigner.
    AnswerDoesNotBind,
    /// Binding a waiting node key frees the seat's, to which the operator may go back.
    OneBindingForEachMember,
    /// A new node key needs the cosigner of the one before.
    BindingOutlivesRotation,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
enum Cosigner {
    First,
    Replacement,
    Thiefs,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
pub struct State {
    /// The cosigner that the bank has now.
    cosigner: Cosigner,
    /// The node key that the operator named last.
    named: usize,
    /// For each node key, the cosigner that the ledger holds it to, and whether the thief may have it.
    bound: [Option<Cosigner>; 2],
    is_copied: [bool; 2],
    /// The endorser of the answer that stands, and that of the seated key.
    offer: Option<Cosigner>,
    seated: Cosigner,
}

pub struct Endorsing(pub Option<Flaw>);

impl Endorsing {
    fn answered(&self, state: &State, by: Cosigner) -> Option<State> {
        let bound = match self.0 {
            Some(Flaw::AnyCosignerWillDo) => None,
            Some(Flaw::BindingOutlivesRotation) => state.bound[0],
            _ => state.bound[state.named],
        };
        let mut next = State { offer: Some(by), ..*state };
        if self.0 == Some(Flaw::OneBindingForEachMember) {
            next.bound = [None; 2];
        }
        if self.0 != Some(Flaw::AnswerDoesNotBind) {
            next.bound[state.named] = Some(by);
        }
        next.is_copied[state.named] = true;
        (state.offer.is_none() && bound.is_none_or(|bound| bound == by)).then_some(next)
    }
}

impl Rules for Endorsing {
    type State = State;

    fn start(&self) -> State {
        let first = Cosigner::First;
        let bound = [(self.0 != Some(Flaw::FounderIsUnbound)).then_some(first), None];
        State { cosigner: first, named: 0, bound, is_copied: [true, false], offer: None, seated: first }
    }

    fn moves(&self, state: &State) -> Vec<Move<State>> {
        let mut moves = Vec::new();
        let mut step = |who, does, fair, next| moves.push(Move { who, does, fair, next });
        if state.is_copied[state.named]
            && let Some(next) = self.answered(state, Cosigner::Thiefs)
        {
            step("the thief", "answers", false, next);
        }
        if let Some(next) = self.answered(state, state.cosigner) {
            step("the bank", "answers", true, next);
        }
        // The runbook needs a node key that has not answered.
        if !state.is_copied[1] {
            step(
                "the bank",
                "replaces its cosigner",
                false,
                State { cosigner: Cosigner::Replacement, ..*state },
            );
        }
        let is_runbook = state.cosigner == Cosigner::Replacement && state.named == 0;
        let rotated = State { named: 1 - state.named, offer: None, ..*state };
        step("the operator", "names the other node key", is_runbook, rotated);
        if let Some(seated) = state.offer {
            step("a roll call", "ends", true, State { seated, offer: None, ..*state });
        }
        moves
    }

    fn broken(&self, state: &State) -> Option<&'static str> {
        (state.seated == Cosigner::Thiefs).then_some(STOLEN)
    }

    fn settled(&self, state: &State) -> bool {
        state.seated == state.cosigner
    }

    fn headway(&self, state: &State) -> Vec<usize> {
        vec![
            state.named,
            self.settled(state).into(),
            (state.offer == Some(state.cosigner)).into(),
            state.offer.is_none().into(),
        ]
    }
}
