//! Views, the signing record and the challenge, within one epoch.
//!
//! Anyone may restart at any moment. Data does not appear, since no rule here reads it: restoring
//! old data is one more restart. All must come to be in one view that none of them has given up.
//!
//! One validator may also have its whole machine rolled back, signing record included. It must not sign twice even then.
//! That may be to a copy of its memory, and it then has no start. All that can tell it so is a leap of its clock.
//! Whether its timeouts can hide a QC is a question for `ordering.py` (`resume_no_raise`).

use crate::explore::{Move, QUORUM, Rules};

pub const SIGNED_TWICE: &str = "an honest validator signs twice in one view";
pub const FALSE_ALARM: &str =
    "a validator that was not rolled back could meet a signature of its own above its record";

/// Faults stop when anyone enters this view.
const CALM_VIEW: usize = 4;
const LAST_VIEW: usize = CALM_VIEW + 3;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Flaw {
    SendBeforeRecord,
    /// A restarted validator sits out the view where it finds the committee, and not the next.
    OneViewOnly,
    /// Its own report counts at once, although every other seat would have answered.
    OwnReportAtOnce,
    /// Its own report never counts.
    NeverOwnReport,
    /// A key whose record is gone is given an empty one.
    KeyWithoutRecord,
    /// In the view where it finds the committee, a restarted validator does not even time out.
    SitOut,
    /// An answer to a challenge is believed without the proof of its view.
    BelieveClaims,
    /// Neither resent timeouts nor replies carry the proof of entry to a view.
    NoProofOfEntry,
    /// A validator that resumes from a copy of its memory goes on, although its clock has leapt. If its clock was set back too,
    /// it is in the very state in which it signed before, and no rule can make it do otherwise.
    LeapIsIgnored,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq, Eq, PartialOrd, Ord)]
enum Stage {
    #[default]
    Entered,
    /// It has voted or, as leader, proposed.
    Signed,
    SittingOut,
    TimedOut,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq, Eq, PartialOrd, Ord)]
pub struct Validator {
    // The signing record.
    view: usize,
    stage: Stage,
    // In memory.
    waiting: bool,
    /// Whether it must also time out in the view after this one.
    sits_out_next: bool,
    // What has ever happened to it, and what it has signed, by view.
    has_snapshot: bool,
    rolled_back: bool,
    signatures: [u8; LAST_VIEW + 1],
    timeouts: [bool; LAST_VIEW + 1],
}

impl Validator {
    fn in_view(self, view: usize) -> Self {
        let entered = Self { view, stage: Stage::Entered, sits_out_next: false, ..self };
        if self.sits_out_next && view == self.view + 1 { entered.timed_out() } else { entered }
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
    /// Whether one honest validator may have its signing record rolled back.
    pub roll_back: bool,
    /// Whether every seat answers a challenge before the wait for it runs out. A liar may answer with any view.
    pub all_answer: bool,
    pub flaw: Option<Flaw>,
}

impl Restart {
    fn opened(&self, all: &[Validator], view: usize) -> bool {
        view == 1 || all.iter().filter(|v| v.timeouts[view - 1]).count() + usize::from(self.liar) >= QUORUM
    }

    fn challenged(&self, v: Validator, view: usize) -> Validator {
        let sits_out_next = self.flaw != Some(Flaw::OneViewOnly);
        let found = Validator { view, waiting: false, sits_out_next, ..v };
        match self.flaw {
            Some(Flaw::SitOut) => Validator { stage: Stage::SittingOut, ..found },
            _ => found.timed_out(),
        }
    }

    /// A validator counts its own report only after it has waited in vain for the others'.
    fn counts_own_report(&self) -> bool {
        match self.flaw {
            Some(Flaw::OwnReportAtOnce) => true,
            Some(Flaw::NeverOwnReport) => false,
            _ => !self.all_answer,
        }
    }

    /// All that `v` can do next, whether that is bound to happen, and what it becomes.
    fn steps(&self, all: &[Validator], v: Validator, mut step: impl FnMut(&'static str, bool, Validator)) {
        let later = v.view + 1..=LAST_VIEW;
        if v.waiting {
            // The highest view among some quorum of answers. A liar can prove any opened view.
            let top = all.iter().map(|peer| peer.view).max();
            for view in v.view..=LAST_VIEW {
                let below = all.iter().filter(|peer| peer.view <= view).count();
                let below = below - usize::from(!self.counts_own_report());
                let believed = self.opened(all, view) || self.flaw == Some(Flaw::BelieveClaims);
                if believed && below + usize::from(self.liar) >= QUORUM {
                    let is_sure = Some(view) == top && (self.all_answer || below >= QUORUM);
                    step("has its challenge answered", is_sure, self.challenged(v, view));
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
        // What the others sign, and their restarts, are covered by the case without a roll-back.
        if self.roll_back && !v.has_snapshot {
            return;
        }
        if v.stage == Stage::Entered {
            step("signs", false, v.signed());
        }

        let restarted = Validator { waiting: true, sits_out_next: false, ..v };
        step("restarts", false, restarted);
        let forgetful = Validator { rolled_back: true, ..restarted };
        if v.has_snapshot && !v.rolled_back {
            (1..=v.view).for_each(|view| step("restarts with an old record", false, forgetful.in_view(view)));
            let resumed = Validator { waiting: self.flaw != Some(Flaw::LeapIsIgnored), ..forgetful };
            (1..=v.view)
                .for_each(|view| step("resumes from a copy of its memory", false, resumed.in_view(view)));
        }
        if self.flaw == Some(Flaw::KeyWithoutRecord) {
            step("restarts with no record", false, forgetful.in_view(1));
        }
    }
}

impl Rules for Restart {
    /// Sorted, since the validators are interchangeable.
    type State = Vec<Validator>;

    fn start(&self) -> Self::State {
        let mut all = vec![Validator::default().in_view(1); 4 - usize::from(self.liar)];
        all[0].has_snapshot = self.roll_back;
        all.sort_unstable();
        all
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
        // A validator that meets such a signature falls silent, so none may exist without a roll-back.
        let is_above_record =
            |v: &Validator| (v.view + 1..=LAST_VIEW).any(|view| v.signatures[view] > 0 || v.timeouts[view]);
        if all.iter().any(|v| !v.rolled_back && is_above_record(v)) {
            return Some(FALSE_ALARM);
        }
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
