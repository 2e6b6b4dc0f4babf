//! One seat, over any number of roll calls, while a thief has a copy of its home and a cosigner of his own.
//!
//! The bank may lose its cosigner, and its operator may name either of two node keys at any time. The thief can steal a
//! key whenever it is bound. The operator frees none that he has stolen, and N501 is what he gains otherwise.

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
    /// Going back to the seat's node key frees it.
    GoingBackFrees,
    /// Naming a node key again leaves it bound.
    NamingDoesNotFree,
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
    /// For each node key, the cosigner that the ledger holds it to, whether it has answered since it was freed, and whether the thief has it.
    bound: [Option<Cosigner>; 2],
    has_answered: [bool; 2],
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
            _ => state.bound[state.named],
        };
        let mut next = State { offer: Some(by), ..*state };
        if self.0 == Some(Flaw::OneBindingForEachMember) {
            next.bound = [None; 2];
        }
        if self.0 != Some(Flaw::AnswerDoesNotBind) {
            next.bound[state.named] = Some(by);
        }
        next.has_answered[state.named] = true;
        (state.offer.is_none() && bound.is_none_or(|bound| bound == by)).then_some(next)
    }
}

impl Rules for Endorsing {
    type State = State;

    fn start(&self) -> State {
        let first = Cosigner::First;
        let bound = [(self.0 != Some(Flaw::FounderIsUnbound)).then_some(first), None];
        State {
            cosigner: first,
            named: 0,
            bound,
            has_answered: [true, false],
            is_copied: [false; 2],
            offer: None,
            seated: first,
        }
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
        for key in (0..2).filter(|&key| state.has_answered[key]) {
            let mut robbed = *state;
            robbed.is_copied[key] = true;
            step("the thief", "copies a home", false, robbed);
        }
        step("the bank", "replaces its cosigner", false, State { cosigner: Cosigner::Replacement, ..*state });
        for key in 0..2 {
            let mut next = State { named: key, offer: state.offer.filter(|_| key == state.named), ..*state };
            if key == 0 && state.named == 1 {
                next.bound[0] = next.bound[0].filter(|_| self.0 != Some(Flaw::GoingBackFrees));
                step("the operator", "goes back to the seat's node key", false, next);
            } else if !state.is_copied[key] {
                next.bound[key] = next.bound[key].filter(|_| self.0 == Some(Flaw::NamingDoesNotFree));
                next.has_answered[key] = false;
                let is_runbook =
                    key == state.named && state.bound[key].is_some_and(|it| it != state.cosigner);
                step("the operator", "names a node key", is_runbook && next.bound[key].is_none(), next);
            }
        }
        if let Some(seated) = state.offer {
            step("a roll call", "ends", true, State { seated, offer: None, ..*state });
        }
        moves
    }

    fn broken(&self, state: &State) -> Option<&'static str> {
        (state.seated == Cosigner::Thiefs).then_some(STOLEN)
    }

    /// A bank whose node key is stolen makes a fresh one, and is then as at the start.
    fn settled(&self, state: &State) -> bool {
        state.seated == state.cosigner || state.is_copied[state.named]
    }

    fn headway(&self, state: &State) -> Vec<usize> {
        vec![
            state.bound[state.named].is_none_or(|it| it == state.cosigner).into(),
            self.settled(state).into(),
            (state.offer == Some(state.cosigner)).into(),
            state.offer.is_none().into(),
        ]
    }
}
