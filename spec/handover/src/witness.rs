//! When a home may report that it erased a voting key, and so that its record covers all that the validator has signed.
//!
//! Two copies of a home hold the node's half of the first key. One stands down, in two erasures, and can be killed between
//! them. The other votes, and may take the validator through a close. A key of the first release is whole, so each copy can
//! give it to a cosigner of its own. So can each copy at a bank that has cloned both machines, which the ledger may know by
//! having evicted it.

use crate::explore::{Move, Rules};

pub const FALSE_WITNESS: &str = "a witness's record lacks something that its validator has signed";
pub const NO_WITNESS: &str = "a home that was only killed cannot be a witness";

/// A record counts votes: one with the first key, and then one with the key of the next epoch.
const NEXT_EPOCH: u8 = 2;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Flaw {
    /// An earlier list of erased keys counts although the record is of a later epoch.
    ListOutlastsItsEpoch,
    /// It counts although the cosigner is not the one that was to erase the other halves.
    ListOutlastsItsCosigner,
    /// A key that no cosigner has a half of makes a witness.
    WholeKeyWitnesses,
    /// A member that was evicted for signing twice is a witness.
    EvictedWitnesses,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Cosigner {
    record: u8,
    has_first_key: bool,
    has_standby_key: bool,
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
pub struct State {
    /// The copy that votes uses the first.
    cosigners: [Cosigner; 2],
    /// The one that the reporting copy uses.
    paired: usize,
    votes: u8,
    has_closed: bool,
    /// Whether the reporting copy lists the key as erased, once it has erased its half.
    is_listed: Option<bool>,
    /// The record in its first report as a witness, which tells only of the first epoch.
    witnessed: Option<u8>,
}

pub struct Witness {
    pub is_whole: bool,
    pub is_evicted: bool,
    pub flaw: Option<Flaw>,
}

impl Witness {
    fn lists(&self, state: &State) -> bool {
        let (cosigner, has) = (state.cosigners[state.paired], |flaw| self.flaw == Some(flaw));
        match state.is_listed {
            None => {
                cosigner.has_first_key
                    && cosigner.record < NEXT_EPOCH
                    && (!self.is_whole || has(Flaw::WholeKeyWitnesses))
            }
            Some(was_listed) => {
                was_listed
                    && (cosigner.record < NEXT_EPOCH || has(Flaw::ListOutlastsItsEpoch))
                    && (cosigner.has_standby_key || has(Flaw::ListOutlastsItsCosigner))
            }
        }
    }
}

impl Rules for Witness {
    type State = State;

    fn start(&self) -> State {
        let cosigners = [true, self.is_whole || self.is_evicted]
            .map(|has_first_key| Cosigner { has_first_key, ..Cosigner::default() });
        State { cosigners, ..State::default() }
    }

    fn moves(&self, state: &State) -> Vec<Move<State>> {
        let mut moves = Vec::new();
        let mut add = |who, does, change: &dyn Fn(&mut State)| {
            let mut next = state.clone();
            change(&mut next);
            moves.push(Move { who, does, fair: false, next });
        };
        if state.has_closed || state.cosigners[0].has_first_key {
            let votes = if state.has_closed { NEXT_EPOCH } else { 1 };
            add("a copy", "votes", &|next| (next.votes, next.cosigners[0].record) = (votes, votes));
        }
        if state.votes == 1 && state.cosigners[0].has_first_key && state.witnessed.is_none() {
            add("a copy", "goes through a close, and votes", &|next| {
                (next.has_closed, next.cosigners[0].has_first_key) = (true, false);
                (next.votes, next.cosigners[0].record) = (NEXT_EPOCH, NEXT_EPOCH);
            });
        }
        add("the home", "gets another cosigner", &|next| next.paired = 1);
        let erase_own_half = |next: &mut State| {
            next.is_listed = Some(self.lists(state));
            next.cosigners[state.paired].has_standby_key = true;
        };
        add("the home", "erases its half, and is killed", &erase_own_half);
        add("the home", "erases both halves, and reports", &|next| {
            erase_own_half(next);
            next.cosigners[state.paired].has_first_key = false;
            if self.lists(state) && (!self.is_evicted || self.flaw == Some(Flaw::EvictedWitnesses)) {
                next.witnessed.get_or_insert(state.cosigners[state.paired].record.min(NEXT_EPOCH - 1));
            }
        });
        moves
    }

    fn broken(&self, state: &State) -> Option<&'static str> {
        if state.witnessed.is_some_and(|record| record < state.votes) {
            return Some(FALSE_WITNESS);
        }
        (!self.is_whole && state.paired == 0 && !state.has_closed && !self.lists(state)).then_some(NO_WITNESS)
    }

    fn settled(&self, _: &State) -> bool {
        true
    }

    fn headway(&self, _: &State) -> Vec<usize> {
        Vec::new()
    }
}
