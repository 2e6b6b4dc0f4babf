//! One member, over any number of roll calls, while a thief has a copy of each of its homes and a cosigner of his own.
//!
//! It begins as a founder, as a seated member of a network that has just moved to version 4, or with no seat. The bank may
//! lose its cosigner, and its operator may name either of two node keys at any time. The thief has both from the start.
//! A disaster may come at any time, and either of them may then report.

use crate::explore::{Move, Rules};

pub const STOLEN: &str = "the thief's key is seated";

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Flaw {
    /// An answer counts whichever cosigner has endorsed it.
    AnyCosignerWillDo,
    /// The first answer of a node key with no known cosigner is taken on trust.
    FirstAnswerIsTrusted,
    /// Any voting key may introduce a cosigner, and not only the one that sits.
    AnyKeyIntroduces,
    /// The operator cannot replace a cosigner that the ledger knows.
    NamingDoesNotReplace,
    /// A recovery seats a report for which neither the known cosigner nor the operator has vouched.
    AnyReportIsSeated,
}

#[derive(Clone, Copy, Debug)]
pub enum Start {
    Founder,
    Upgraded,
    Newcomer,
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
    /// The node key that the operator named last, and the cosigner that the ledger knows for each.
    answering: usize,
    known: [Option<Cosigner>; 2],
    /// The cosigners with the other half of the key that is offered, and of the one that sits.
    offer: Option<Cosigner>,
    seated: Option<Cosigner>,
}

pub struct Endorsing(pub Start, pub Option<Flaw>);

impl Endorsing {
    fn accepts(&self, state: &State, by: Cosigner) -> bool {
        match state.known[state.answering] {
            Some(known) => known == by || self.1 == Some(Flaw::AnyCosignerWillDo),
            None if self.1 == Some(Flaw::FirstAnswerIsTrusted) => true,
            // An introduction takes the other half of the key that gives it.
            None => state.seated.is_some_and(|seated| seated == by || self.1 == Some(Flaw::AnyKeyIntroduces)),
        }
    }

    /// The operator vouches only for its own bank's report.
    fn recovered(&self, state: &State, by: Cosigner, operator_vouches: bool) -> Option<State> {
        let is_vouched = operator_vouches || state.known[state.answering] == Some(by);
        (is_vouched || self.1 == Some(Flaw::AnyReportIsSeated)).then_some(State {
            seated: Some(by),
            offer: None,
            ..*state
        })
    }

    fn answered(&self, state: &State, by: Cosigner) -> Option<State> {
        let mut next = State { offer: Some(by), ..*state };
        next.known[state.answering].get_or_insert(by);
        (state.offer.is_none() && self.accepts(state, by)).then_some(next)
    }
}

impl Rules for Endorsing {
    type State = State;

    fn start(&self) -> State {
        let first = Some(Cosigner::First);
        let (known, seated) = match self.0 {
            Start::Founder => (first, first),
            Start::Upgraded => (None, first),
            Start::Newcomer => (None, None),
        };
        State { cosigner: Cosigner::First, answering: 0, known: [known, None], offer: None, seated }
    }

    fn moves(&self, state: &State) -> Vec<Move<State>> {
        let mut moves = Vec::new();
        let mut step = |who, does, fair, next| moves.push(Move { who, does, fair, next });
        if let Some(next) = self.answered(state, Cosigner::Thiefs) {
            step("the thief", "answers", false, next);
        }
        if let Some(next) = self.answered(state, state.cosigner) {
            step("the bank", "answers", true, next);
        }
        let reports = [
            ("the thief", Cosigner::Thiefs, false),
            ("the bank", state.cosigner, false),
            ("the bank, with its operator,", state.cosigner, true),
        ];
        for (who, by, operator_vouches) in reports.into_iter().filter(|_| state.seated.is_some()) {
            if let Some(next) = self.recovered(state, by, operator_vouches) {
                step(who, "reports in a disaster", false, next);
            }
        }
        step("the bank", "replaces its cosigner", false, State { cosigner: Cosigner::Replacement, ..*state });

        let mut rotated = State { answering: 1 - state.answering, offer: None, ..*state };
        rotated.known[rotated.answering] = state.known[rotated.answering].or(state.known[state.answering]);
        step("the operator", "names the other node key", false, rotated);
        for key in 0..2 {
            if state.known[key].is_none() || self.1 != Some(Flaw::NamingDoesNotReplace) {
                let mut next = *state;
                next.known[key] = Some(state.cosigner);
                // The node's status asks for it.
                let is_due = key == state.answering && !self.accepts(state, state.cosigner);
                step("the operator", "names the cosigner", is_due, next);
            }
        }
        if state.offer.is_some() {
            step("a roll call", "ends", true, State { seated: state.offer, offer: None, ..*state });
        }
        moves
    }

    fn broken(&self, state: &State) -> Option<&'static str> {
        (state.seated == Some(Cosigner::Thiefs)).then_some(STOLEN)
    }

    fn settled(&self, state: &State) -> bool {
        state.seated == Some(state.cosigner)
    }

    fn headway(&self, state: &State) -> Vec<usize> {
        vec![
            self.settled(state).into(),
            self.accepts(state, state.cosigner).into(),
            (state.offer == Some(state.cosigner)).into(),
            state.offer.is_none().into(),
        ]
    }
}
