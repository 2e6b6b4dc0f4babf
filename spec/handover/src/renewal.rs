//! What follows the operator's digest in `trust.rs` for a client: how a renewal fences off the programs that share its trust
//! file. The renewal cuts the saved position back, replaces the trust file, and then records itself.

use crate::explore::{Move, Rules};

pub const STALE_ANSWER: &str = "a forged answer is released after the renewal has returned";
pub const UNDONE: &str = "a forged position is saved after the renewal has returned";

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Flaw {
    /// A program passes the fence unless it holds another checkpoint of the renewal's epoch.
    UncomparedPasses,
    /// A program looks at the fence only when a call begins.
    CheckedOnlyAtStart,
    /// An answer is released if the program has matched by then, whenever it was verified.
    MatchCoversEarlierAnswers,
    /// A program that starts takes its trust first, and then accepts the renewal that it finds.
    TrustIsReadFirst,
    /// A renewal is recorded before the trust file is replaced.
    RecordedFirst,
    /// Others may save their position while a renewal is under way.
    PositionIsUnlocked,
}

/// Where a program's trust stands, against the true checkpoint that the renewal names.
#[derive(Clone, Copy, Debug, Hash, PartialEq)]
enum Standing {
    /// It has not heard of that close, so retired keys can forge its answers.
    Behind,
    Holds,
    HoldsRival,
    /// It has followed the rival for a trusting period, and has dropped the checkpoint to compare.
    BeyondRival,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
enum Call {
    Begun { was_behind: bool },
    Verified { was_behind: bool, is_forged: bool },
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
pub struct State {
    /// How many of its three writes the renewal has made. It has returned after the last.
    renewal_steps: usize,
    is_file_renewed: bool,
    is_recorded: bool,
    is_position_forged: bool,
    /// What the starting program has read so far: its trust, and whether a renewal was recorded.
    trust: Option<Standing>,
    found_at_start: Option<bool>,
    call: Option<Call>,
    has_released_forgery: bool,
}

/// One renewal of a trust file, and one program that starts from that file at any time.
pub struct Renewal(pub Option<Flaw>);

impl Renewal {
    fn passes(&self, state: &State) -> bool {
        match state.trust {
            _ if !state.is_recorded => true,
            Some(Standing::Holds) => true,
            Some(Standing::BeyondRival) if state.found_at_start == Some(true) => true,
            Some(Standing::HoldsRival) => false,
            _ => self.0 == Some(Flaw::UncomparedPasses),
        }
    }
}

impl Rules for Renewal {
    type State = State;

    fn start(&self) -> State {
        State::default()
    }

    fn moves(&self, state: &State) -> Vec<Move<State>> {
        use Flaw::*;
        let is = |flaw| self.0 == Some(flaw);
        let mut moves = Vec::new();
        let mut add = |who, does, fair, change: &dyn Fn(&mut State)| {
            let mut next = state.clone();
            change(&mut next);
            moves.push(Move { who, does, fair, next });
        };
        if state.renewal_steps < 3 {
            add("the renewal", "makes its next write", true, &|next| {
                match (next.renewal_steps, is(RecordedFirst)) {
                    (0, _) => next.is_position_forged = false,
                    (1, false) | (2, true) => next.is_file_renewed = true,
                    _ => next.is_recorded = true,
                }
                next.renewal_steps += 1;
            });
        }
        if state.found_at_start.is_none() && state.trust.is_some() == is(TrustIsReadFirst) {
            add("the program", "reads the renewal", false, &|next| {
                next.found_at_start = Some(next.is_recorded)
            });
        }
        if state.trust.is_none() && state.found_at_start.is_none() == is(TrustIsReadFirst) {
            for old in [Standing::Behind, Standing::Holds, Standing::HoldsRival, Standing::BeyondRival] {
                add("the program", "loads the trust file", false, &|next| {
                    next.trust = Some(if next.is_file_renewed { Standing::Holds } else { old });
                });
            }
        }
        let (Some(trust), Some(_)) = (state.trust, state.found_at_start) else { return moves };
        if trust == Standing::Behind {
            add("the program", "hears the true close", false, &|next| next.trust = Some(Standing::Holds));
            add("the program", "hears the rival", false, &|next| next.trust = Some(Standing::HoldsRival));
        }
        match state.call {
            None if self.passes(state) => add("the program", "begins a call", false, &|next| {
                next.call = Some(Call::Begun { was_behind: trust == Standing::Behind });
            }),
            None => {}
            Some(Call::Begun { was_behind }) => add("the program", "verifies an answer", false, &|next| {
                next.call = Some(Call::Verified { was_behind, is_forged: trust != Standing::Holds });
            }),
            Some(Call::Verified { was_behind, is_forged }) => {
                let is_locked = matches!(state.renewal_steps, 1 | 2) && !is(PositionIsUnlocked);
                if !is_locked && self.passes(state) {
                    add("the program", "saves the position", false, &|next| {
                        // Readers disregard a position beyond the close of its epoch.
                        next.is_position_forged |= is_forged && !was_behind;
                    });
                }
                let is_too_early = was_behind && state.is_recorded && !is(MatchCoversEarlierAnswers);
                let is_released = is(CheckedOnlyAtStart) || (self.passes(state) && !is_too_early);
                add("the program", "ends the call", false, &|next| {
                    next.call = None;
                    next.has_released_forgery |= is_released && is_forged && next.renewal_steps == 3;
                });
            }
        }
        moves
    }

    fn broken(&self, state: &State) -> Option<&'static str> {
        let is_undone = state.renewal_steps == 3 && state.is_position_forged;
        let undone = is_undone.then_some(UNDONE);
        state.has_released_forgery.then_some(STALE_ANSWER).or(undone)
    }

    fn settled(&self, state: &State) -> bool {
        state.renewal_steps == 3
    }

    fn headway(&self, state: &State) -> Vec<usize> {
        vec![state.renewal_steps]
    }
}
