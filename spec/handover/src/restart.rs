//! Views, the signing record and the challenge, within one epoch.
//!
//! Anyone may restart at any moment. Data does not appear, since no rule here reads it: restoring
//! old data is one more restart. All must come to be in one view that none of them has given up.
//!
//! The record never goes back here. `stamps.rs` shows how the cosigner makes that so.

use crate::explore::{Move, QUORUM, Rules};

pub const SIGNED_TWICE: &str = "an honest validator signs twice in one view";

/// Faults stop when anyone enters this view.
const CALM_VIEW: usize = 4;
const LAST_VIEW: usize = CALM_VIEW + 3;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Flaw {
    SendBeforeRecord,
    /// Its own report never counts.
    NeverOwnReport,
    /// A key whose record is gone is given an empty one.
    KeyWithoutRecord,
    /// An answer to a challenge is believed without the proof of its view.
    BelieveClaims,
    /// Neither resent timeouts nor replies carry the proof of entry to a view.
    NoProofOfEntry,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq, Eq, PartialOrd, Ord)]
enum Stage {
    #[default]
    Entered,
    /// It has voted or, as leader, proposed.
    Signed,
    TimedOut,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq, Eq, PartialOrd, Ord)]
pub struct Validator {
    // The signing record.
    view: usize,
    stage: Stage,
    // In memory.
    waiting: bool,
    // What it has ever signed, by view.
    signatures: [u8; LAST_VIEW + 1],
    timeouts: [bool; LAST_VIEW + 1],
}

impl Validator {
    fn in_view(self, view: usize) -> Self {
        Self { view, stage: Stage::Entered, ..self }
    }

    fn signed(mut self) -> Self {
        self.signatures[self.view] += 1;
        Self { stage: Stage::Signed, ..self }
    }

    fn timed_out(mut self) -> Self {
        self.timeouts[self.view] = true;
        Self { stage: Stage::TimedOut, ..self }
    }

    fn active(&self) -> bool {
        !self.waiting && self.stage <= Stage::Signed
    }
}

pub struct Restart {
    /// Whether the fourth seat is a liar's.
    pub liar: bool,
    pub flaw: Option<Flaw>,
}

impl Restart {
    fn opened(&self, all: &[Validator], view: usize) -> bool {
        view == 1 || all.iter().filter(|v| v.timeouts[view - 1]).count() + usize::from(self.liar) >= QUORUM
    }

    /// All that `v` can do next, whether that is bound to happen, and what it becomes.
    fn steps(&self, all: &[Validator], v: Validator, mut step: impl FnMut(&'static str, bool, Validator)) {
        let later = v.view + 1..=LAST_VIEW;
        if v.waiting {
            // The highest view among some quorum of answers. A liar can prove any opened view.
            let top = all.iter().map(|peer| peer.view).max();
            for view in v.view..=LAST_VIEW {
                let below = all.iter().filter(|peer| peer.view <= view).count();
                let below = below - usize::from(self.flaw == Some(Flaw::NeverOwnReport));
                let believed = self.opened(all, view) || self.flaw == Some(Flaw::BelieveClaims);
                if believed && below + usize::from(self.liar) >= QUORUM {
                    let is_sure = Some(view) == top && below >= QUORUM;
                    let found = if view > v.view { v.in_view(view) } else { v };
                    step("has its challenge answered", is_sure, Validator { waiting: false, ..found });
                }
            }
            return;
        }

        for view in later.filter(|&view| self.opened(all, view)) {
            let resending = |peer: &&Validator| peer.stage == Stage::TimedOut && !peer.waiting;
            let formed = all.iter().filter(resending).filter(|peer| peer.view + 1 == view).count() >= QUORUM;
            // A peer replies with its proof when it hears a timeout from an older view.
            let told = v.stage == Stage::TimedOut
                && all.iter().any(|peer| peer.view == view)
                && self.flaw != Some(Flaw::NoProofOfEntry);
            step("enters a later view", formed || told, v.in_view(view));
            if self.flaw == Some(Flaw::SendBeforeRecord) {
                let next = Validator { signatures: v.in_view(view).signed().signatures, waiting: true, ..v };
                step("signs in a later view, and loses power before recording it", false, next);
            }
        }
        if v.stage == Stage::Entered {
            step("signs", false, v.signed());
        }

        let restarted = Validator { waiting: true, ..v };
        step("restarts", false, restarted);
        if self.flaw == Some(Flaw::KeyWithoutRecord) {
            step("restarts with no record", false, restarted.in_view(1));
        }
    }
}

impl Rules for Restart {
    /// Sorted, since the validators are interchangeable.
    type State = Vec<Validator>;

    fn start(&self) -> Self::State {
        vec![Validator::default().in_view(1); 4 - usize::from(self.liar)]
    }

    fn moves(&self, all: &Self::State) -> Vec<Move<Self::State>> {
        let stormy = all.iter().all(|v| v.view < CALM_VIEW);
        let by = |index: usize, does, fair, after| {
            let mut next = all.clone();
            next[index] = after;
            next.sort_unstable();
            Move { who: "a validator", does, fair, next }
        };
        let mut moves = Vec::new();
        for (index, &v) in all.iter().enumerate() {
            self.steps(all, v, |does, fair, after| moves.push(by(index, does, fair, after)));
        }
        // During faults anyone may time out at once. Afterwards, timers outlast messages.
        let idle = !moves.iter().any(|step| step.fair) && !self.settled(all);
        for (index, v) in all.iter().enumerate().filter(|(_, v)| v.active()) {
            // A timer of an earlier view began earlier. Otherwise three of four could outrun the last for ever.
            let is_oldest = all.iter().all(|peer| !peer.active() || peer.view >= v.view);
            moves.push(by(index, "times out", idle && is_oldest, v.timed_out()));
        }
        moves.retain(|step| step.fair || stormy);
        moves
    }

    fn broken(&self, all: &Self::State) -> Option<&'static str> {
        all.iter().flat_map(|v| v.signatures).any(|count| count > 1).then_some(SIGNED_TWICE)
    }

    fn settled(&self, all: &Self::State) -> bool {
        all.iter().all(|v| v.active() && v.view == all[0].view)
    }

    fn headway(&self, all: &Self::State) -> Vec<usize> {
        let sum = |part: fn(&Validator) -> usize| all.iter().map(part).sum();
        vec![sum(|v| v.view), sum(|v| usize::from(!v.waiting)), sum(|v| v.stage as usize)]
    }
}
