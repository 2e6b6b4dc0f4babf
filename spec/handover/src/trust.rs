//! One party and one close, for which the retired committee's keys have also signed a rival: what puts a checkpoint beyond
//! wariness, who may be stopped, and when a key is erased.
//!
//! The forger chooses all that its checkpoint states, and can have its close executed. It cannot keep the true checkpoint
//! from the party for long, so time passes only once that has been heard. The true checkpoint seats a validator's key. The
//! rival may or may not.

use crate::explore::{Move, Rules};

pub const MISLED: &str = "the forgery is pinned, or is followed by one who signed the truth";
pub const STOPPED: &str = "retired keys stop a seated validator, or a party that has kept up";
pub const LED_AWAY: &str = "a validator that can hear its committee follows the forgery";
pub const KEY_LOST: &str = "a key that the true checkpoint seats is erased";

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Flaw {
    /// A checkpoint is as old as it says that it is.
    AgeAsStated,
    /// A close that the party's ledger has executed is pinned.
    ExecutedIsFinal,
    /// A validator that has signed a checkpoint takes any that is certified.
    SignatureIsForgotten,
    /// A conflict stops a seated validator too.
    ValidatorStops,
    /// No age pins a checkpoint.
    NeverAges,
    /// A key is erased as soon as any certified checkpoint retires it.
    EraseOnHearsay,
    /// A key is erased once the party's ledger has executed the close that retires it.
    EraseOnExecution,
    /// A validator follows the first checkpoint that it is shown, whoever has named it.
    FirstIsFollowed,
    /// A validator's own signature does not pin a checkpoint.
    SignaturePinsNothing,
    /// A digest that settles a conflict erases every key.
    DigestErasesKeys,
    /// A digest does not move a party off the checkpoint that it holds.
    DigestIsIgnored,
}

/// What the forger can do before the party hears the truth.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Exposure {
    /// Nothing that counts. It speaks for under a third of the committee on the party's links, and the rest are heard in time.
    Heard,
    /// Have its checkpoint followed, since the party hears nobody else for longer than it waits.
    Checkpoint,
    /// That, or carry on with the old epoch and have the party sign its close. The party sees just what it would at a true one.
    Close,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
enum Branch {
    True,
    Forged,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
enum Key {
    Seated,
    Retired,
    Erased,
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
pub struct State {
    holds: Option<Branch>,
    is_pinned: bool,
    has_signed: bool,
    has_heard_truth: bool,
    has_held_for_a_period: bool,
    is_in_conflict: bool,
    is_stopped: bool,
    has_digest: bool,
    /// A client or an observer has none.
    key: Option<Key>,
}

pub struct Trust {
    pub is_validator: bool,
    pub exposure: Exposure,
    pub flaw: Option<Flaw>,
}

impl Trust {
    fn hear(&self, state: &mut State, branch: Branch, seats_key: bool) {
        let is = |flaw| self.flaw == Some(flaw);
        match state.holds {
            None if state.has_signed && branch == Branch::Forged && !is(Flaw::SignatureIsForgotten) => {}
            None if self.exposure == Exposure::Heard
                && branch == Branch::Forged
                && !is(Flaw::FirstIsFollowed) => {}
            None => {
                let is_signed = state.has_signed && branch == Branch::True && !is(Flaw::SignaturePinsNothing);
                (state.holds, state.is_pinned) = (Some(branch), is_signed);
                if !seats_key {
                    state.key =
                        state.key.map(|_| if is(Flaw::EraseOnHearsay) { Key::Erased } else { Key::Retired });
                }
            }
            Some(held) if held == branch || state.is_pinned => {}
            Some(_) => {
                state.is_in_conflict = true;
                state.is_stopped = state.key != Some(Key::Seated) || is(Flaw::ValidatorStops);
            }
        }
    }
}

impl Rules for Trust {
    type State = State;

    fn start(&self) -> State {
        State { key: self.is_validator.then_some(Key::Seated), ..State::default() }
    }

    fn moves(&self, state: &State) -> Vec<Move<State>> {
        let is = |flaw| self.flaw == Some(flaw);
        let mut moves = Vec::new();
        let mut add = |who, does, fair, change: &dyn Fn(&mut State)| {
            let mut next = state.clone();
            change(&mut next);
            moves.push(Move { who, does, fair, next });
        };
        if self.is_validator && state.holds.is_none() {
            add("the party", "signs the true checkpoint", false, &|next| next.has_signed = true);
        }
        if self.exposure == Exposure::Close && state.holds.is_none() && !state.has_signed {
            add("the party", "signs the forger's close", false, &|next| {
                (next.holds, next.is_pinned) = (Some(Branch::Forged), !is(Flaw::SignaturePinsNothing));
            });
        }
        add("the forger", "shows a rival that seats the key", false, &|next| {
            self.hear(next, Branch::Forged, true)
        });
        add("the forger", "shows a rival that does not", false, &|next| {
            self.hear(next, Branch::Forged, false)
        });
        if !state.has_heard_truth {
            add("an honest peer", "shows the true checkpoint", true, &|next| {
                next.has_heard_truth = true;
                self.hear(next, Branch::True, true);
            });
        }
        if state.holds.is_some() && !state.is_in_conflict {
            add("the party", "executes the close", false, &|next| {
                next.is_pinned |= is(Flaw::ExecutedIsFinal);
                if is(Flaw::EraseOnExecution) && next.key == Some(Key::Retired) {
                    next.key = Some(Key::Erased);
                }
            });
            add("the party", "finds the checkpoint dated long ago", false, &|next| {
                next.is_pinned |= is(Flaw::AgeAsStated);
            });
            if state.has_heard_truth {
                add("the party", "holds it for a trusting period", false, &|next| {
                    next.has_held_for_a_period = true;
                    next.is_pinned |= !is(Flaw::NeverAges);
                    next.key = next.key.map(|key| if key == Key::Retired { Key::Erased } else { key });
                });
            }
        }
        if state.is_in_conflict && !state.has_digest {
            add("the operator", "gives the true digest", true, &|next| {
                (next.has_digest, next.is_in_conflict, next.is_stopped) = (true, false, false);
                if !is(Flaw::DigestIsIgnored) {
                    (next.holds, next.is_pinned) = (Some(Branch::True), true);
                }
                let is_erased = |key| key == Key::Erased || is(Flaw::DigestErasesKeys);
                next.key = next.key.map(|key| if is_erased(key) { Key::Erased } else { Key::Seated });
            });
        }
        moves
    }

    fn broken(&self, state: &State) -> Option<&'static str> {
        if state.holds == Some(Branch::Forged) && (state.is_pinned || state.has_signed) {
            return Some(MISLED);
        }
        if self.exposure == Exposure::Heard && state.holds == Some(Branch::Forged) {
            return Some(LED_AWAY);
        }
        if (state.is_stopped && state.key == Some(Key::Seated))
            || (state.is_in_conflict && (state.has_held_for_a_period || state.has_signed))
        {
            return Some(STOPPED);
        }
        (state.key == Some(Key::Erased)).then_some(KEY_LOST)
    }

    fn settled(&self, state: &State) -> bool {
        state.holds == Some(Branch::True) && !state.is_in_conflict
    }

    fn headway(&self, state: &State) -> Vec<usize> {
        vec![state.has_digest.into(), state.has_heard_truth.into()]
    }
}
