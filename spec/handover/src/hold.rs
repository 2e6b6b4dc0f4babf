//! The timeouts of a validator that has forgotten a QC, in the views that it sits out.
//!
//! Four seats, of which one is a liar's. The first validator has started in view 0, by the reports, so its earlier life held no
//! QC of a later view. That life has voted on a QC of view 0, which the liar may show to anyone at any time. One more honest
//! vote on it completes a commit. After that no TC may report less, or the next leader could bypass the block.

use crate::explore::{Move, Rules};

pub const BYPASSED: &str = "a TC reports less than a QC whose block is committed";

const VIEWS: usize = 3;
const FORGETFUL: usize = 0;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Flaw {
    /// It times out at once in the view where it finds the others.
    NoHold,
    /// It times out there as soon as its timeout is all that a TC lacks, as it may in the next view.
    HoldEndsWhenNeeded,
    /// It takes a challenge for a timeout although the sender was behind, and sits out only earlier views.
    StaleChallengeCounts,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Validator {
    view: usize,
    has_qc: bool,
    /// For each view in which it has timed out, whether it reported the QC.
    timeouts: [Option<bool>; VIEWS],
    /// If it has sent a challenge that counts: whether the QC went ahead of it.
    challenge: Option<bool>,
    /// It has started, and votes on nothing in view 0.
    sits_out: bool,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub struct State {
    honest: [Validator; 3],
    is_committed: bool,
}

impl State {
    /// For each TC of this view, which two honest timeouts make with the liar's: whether it brings the QC.
    fn certificates(&self, view: usize) -> impl Iterator<Item = bool> {
        let reported = self.honest.map(|validator| validator.timeouts[view]);
        [(0, 1), (0, 2), (1, 2)].into_iter().filter_map(move |(a, b)| Some(reported[a]? | reported[b]?))
    }
}

pub struct Hold(pub Option<Flaw>);

impl Rules for Hold {
    type State = State;

    fn start(&self) -> State {
        State::default()
    }

    fn moves(&self, state: &State) -> Vec<Move<State>> {
        let mut moves = Vec::new();
        for (index, &own) in state.honest.iter().enumerate() {
            let who = if index == FORGETFUL { "the forgetful one" } else { "another" };
            let mut step = |does, after, commits| {
                let mut next = *state;
                (next.honest[index], next.is_committed) = (after, state.is_committed || commits);
                moves.push(Move { who, does, fair: false, next });
            };
            step("is shown the QC", Validator { has_qc: true, ..own }, false);
            for view in own.view..VIEWS - 1 {
                for brings_qc in state.certificates(view) {
                    step(
                        "takes a TC",
                        Validator { view: view + 1, has_qc: own.has_qc || brings_qc, ..own },
                        false,
                    );
                }
            }
            if own.timeouts[own.view].is_some() {
                continue;
            }
            if index != FORGETFUL && own.challenge.is_none() {
                let challenge = Some(own.has_qc);
                step("starts, and challenges", Validator { challenge, sits_out: true, ..own }, false);
                if self.0 == Some(Flaw::StaleChallengeCounts) && own.view == 0 && !own.has_qc {
                    step("challenges from an earlier view", Validator { challenge, ..own }, false);
                }
            }
            if index != FORGETFUL && own.view == 0 && own.has_qc && !own.sits_out {
                step("votes on the QC", own, true);
            }
            let mut after = own;
            if index == FORGETFUL && own.view == 0 {
                let heard = Vec::from_iter(
                    state.honest.iter().filter_map(|other| other.timeouts[0].or(other.challenge)),
                );
                let awaited = match self.0 {
                    None | Some(Flaw::StaleChallengeCounts) => 2,
                    Some(Flaw::HoldEndsWhenNeeded) => 1,
                    Some(Flaw::NoHold) => 0,
                };
                if heard.len() < awaited {
                    continue;
                }
                after.has_qc |= heard.contains(&true);
            }
            after.timeouts[own.view] = Some(after.has_qc);
            step("times out", after, false);
        }
        moves
    }

    fn broken(&self, state: &State) -> Option<&'static str> {
        let is_low = (0..VIEWS).any(|view| state.certificates(view).any(|brings_qc| !brings_qc));
        (state.is_committed && is_low).then_some(BYPASSED)
    }

    fn settled(&self, _: &State) -> bool {
        true
    }

    fn headway(&self, _: &State) -> Vec<usize> {
        Vec::new()
    }
}
