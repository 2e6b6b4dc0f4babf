//! The import of one idempotency key that two old folders may each have signed with no tag, beside a new folder that uses it.
//!
//! An old request may get its entry at any time while its sequence is unused, and so may a void or another request. The import may
//! be killed at any step, and begins again. Whatever has a tag takes a sequence of its own, which the model leaves out.
//!
//! The second folder may be lost before the import, once its request has settled. That request then shows half of the key's tag.

use crate::explore::{Move, Rules};

pub const AGAIN: &str = "a request with a tag pays a key that an old one pays too";
pub const MISLED: &str = "the key gives the receipt of a request that is not its own";
pub const DENIED: &str = "the key is called off although it has paid";

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Flaw {
    /// The new folder does not wait for the import's last tag.
    NoWait,
    /// The import passes over a request that has no entry.
    WaitingIsLeft,
    /// The import ties the key to the sequence of such a request.
    WaitingIsNamed,
    /// The import calls the key off before it has seen every folder.
    CallOffFirst,
    /// The import uses its last tag before it has entered the halves in the log.
    HalvesLast,
    /// The new folder does not ask about the key's half.
    HalfNotAsked,
}

/// What has become of an old folder's request.
#[derive(Clone, Copy, Debug, Hash, PartialEq)]
enum Old {
    Waiting,
    Settled,
    Voided,
    /// Something else has its sequence.
    Overtaken,
}

/// The first request with the key's tag.
#[derive(Clone, Copy, Debug, Hash, PartialEq)]
enum First {
    /// An import's, which names the sequence of this folder's request.
    Names(usize),
    CallOff,
    Order,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
pub struct State {
    old: [Old; 2],
    first: Option<First>,
    /// How many folders this run of the import has dealt with.
    imported: usize,
    is_complete: bool,
    is_second_lost: bool,
    /// Whether the ledger has the tag of the key's half.
    has_half: bool,
}

impl State {
    fn claimed_by(self, request: First) -> Self {
        Self { first: self.first.or(Some(request)), ..self }
    }

    fn with(mut self, folder: usize, fate: Old) -> Self {
        self.old[folder] = fate;
        self
    }
}

pub struct Importing(pub Option<Flaw>);

impl Rules for Importing {
    type State = State;

    fn start(&self) -> State {
        State {
            old: [Old::Waiting; 2],
            first: None,
            imported: 0,
            is_complete: false,
            is_second_lost: false,
            has_half: false,
        }
    }

    fn moves(&self, state: &State) -> Vec<Move<State>> {
        let is = |flaw| self.0 == Some(flaw);
        let mut moves = Vec::new();
        let mut add = |who, does, next| moves.push(Move { who, does, fair: false, next });
        for folder in (0..2).filter(|&folder| state.old[folder] == Old::Waiting) {
            add("the ledger", "executes an old request", state.with(folder, Old::Settled));
            add("the ledger", "executes a void", state.with(folder, Old::Voided));
            add("the ledger", "executes another request", state.with(folder, Old::Overtaken));
        }
        add("the import", "is killed", State { imported: 0, ..*state });
        let (folder, on) = (state.imported, State { imported: state.imported + 1, ..*state });
        if state.old[1] == Old::Settled && folder == 0 && !state.is_complete {
            add("the second folder", "is lost", State { is_second_lost: true, ..*state });
        }
        let lacks_half = state.is_second_lost && !state.has_half;
        let (does, next) = match state.old.get(folder) {
            Some(_) if folder == 1 && state.is_second_lost => ("goes on", on),
            Some(Old::Waiting) if is(Flaw::WaitingIsLeft) => ("passes a request over", on),
            Some(Old::Waiting) if !is(Flaw::WaitingIsNamed) => {
                ("takes a waiting request's sequence", state.with(folder, Old::Overtaken))
            }
            Some(Old::Waiting | Old::Settled) => ("names a sequence", on.claimed_by(First::Names(folder))),
            Some(Old::Voided) if is(Flaw::CallOffFirst) => {
                ("calls the key off", on.claimed_by(First::CallOff))
            }
            Some(Old::Voided | Old::Overtaken) => ("goes on", on),
            None if state.first.is_none() && state.old.contains(&Old::Voided) => {
                ("calls the key off", state.claimed_by(First::CallOff))
            }
            None if lacks_half && (state.is_complete || !is(Flaw::HalvesLast)) => {
                ("enters a half", State { has_half: true, ..*state })
            }
            None => ("uses its last tag", State { is_complete: true, ..*state }),
        };
        add("the import", does, next);
        if (state.is_complete || is(Flaw::NoWait)) && (!state.has_half || is(Flaw::HalfNotAsked)) {
            add("the new folder", "sends its order", state.claimed_by(First::Order));
        }
        moves
    }

    fn broken(&self, state: &State) -> Option<&'static str> {
        let has_paid = state.old.contains(&Old::Settled);
        match state.first? {
            First::Order => has_paid.then_some(AGAIN),
            // A folder asks about the half first, and so never sees a call-off that the half overrules.
            First::CallOff if state.is_second_lost => {
                (state.is_complete && !state.has_half).then_some(DENIED)
            }
            First::CallOff => has_paid.then_some(DENIED),
            First::Names(folder) => (state.old[folder] == Old::Overtaken).then_some(MISLED),
        }
    }

    /// Only safety is checked, since kills never end.
    fn settled(&self, _: &State) -> bool {
        true
    }

    fn headway(&self, _: &State) -> Vec<usize> {
        Vec::new()
    }
}
