//! One validator's wait for the others' reports, across restarts and one roll-back. `restart.rs` takes that wait as given.
//!
//! A validator that has forgotten a signature may sign without a report only if it has since listened for the whole wait.
//! Its uptime runs on through a roll-back, so times are kept as the ticks that are left. A new boot ends every silence.

use crate::explore::{Move, Rules};

pub const CUT_SHORT: &str = "a validator that has forgotten a signature signs before it has waited in full";

const WAIT: u8 = 4;
const SILENCE: u8 = 2;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Flaw {
    /// A start takes up the recorded wait although its silence is over.
    OldWaitIsBelieved,
    /// A validator that has every report signs at once, although it has recorded a silence.
    ReportEndsSilence,
    /// Time in which the validator was paused, or over which its clock has leapt, counts as part of the wait.
    PauseCounts,
    /// A silence is timed by a clock that a roll-back may set back.
    TimeOfDay,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
struct Progress {
    left: u8,
    silence: u8,
}

const AFRESH: Progress = Progress { left: WAIT, silence: 0 };

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
struct Disk {
    progress: Progress,
    lacks_signature: bool,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
pub struct State {
    life: Option<Progress>,
    disk: Disk,
    snapshot: Option<Disk>,
    is_rolled_back: bool,
    /// For how long it has listened in vain since it last signed.
    listened: u8,
    is_cut_short: bool,
}

pub struct Wait(pub Option<Flaw>);

impl Rules for Wait {
    type State = State;

    fn start(&self) -> State {
        let disk = Disk { progress: AFRESH, lacks_signature: false };
        State { life: None, disk, snapshot: None, is_rolled_back: false, listened: 0, is_cut_short: false }
    }

    fn moves(&self, state: &State) -> Vec<Move<State>> {
        let mut moves = Vec::new();
        let mut step = |does, change: &dyn Fn(&mut State)| {
            let mut next = *state;
            change(&mut next);
            moves.push(Move { who: "the validator", does, fair: false, next });
        };
        let tick = |next: &mut State, listens: bool| {
            let disks = next.snapshot.iter_mut().chain([&mut next.disk]).map(|disk| &mut disk.progress);
            disks.chain(&mut next.life).for_each(|each| each.silence = each.silence.saturating_sub(1));
            if let Some(life) = &mut next.life {
                life.left = life.left.saturating_sub(u8::from(listens || self.0 == Some(Flaw::PauseCounts)));
                next.listened = WAIT.min(next.listened + u8::from(listens));
            }
        };
        step("lets time pass", &|next| tick(next, true));
        step("is paused", &|next| tick(next, false));
        if !state.is_rolled_back {
            step("is copied", &|next| next.snapshot = Some(next.disk));
        }
        if let Some(disk) = state.snapshot {
            step("is rolled back", &|next| {
                *next = State { life: None, disk, snapshot: None, is_rolled_back: true, ..*next }
            });
            step("boots from the copy, with its clock set back", &|next| {
                *next = State { life: None, disk, snapshot: None, is_rolled_back: true, ..*next };
                next.disk.progress.silence = if self.0 == Some(Flaw::TimeOfDay) { SILENCE } else { 0 };
            });
        }
        let Some(life) = state.life else {
            let recorded = state.disk.progress;
            let is_believed = recorded.silence > 0 || self.0 == Some(Flaw::OldWaitIsBelieved);
            step("starts", &|next| next.life = Some(if is_believed { recorded } else { AFRESH }));
            return moves;
        };
        step("stops", &|next| next.life = None);
        if life.left > 0 {
            let progress = Progress { silence: life.silence.max(life.left.min(SILENCE)), ..life };
            step("records its wait", &|next| (next.life, next.disk.progress) = (Some(progress), progress));
        }
        let sign = |next: &mut State| {
            next.snapshot.iter_mut().for_each(|disk| disk.lacks_signature = true);
            (next.disk, next.listened) = (Disk { progress: AFRESH, lacks_signature: false }, 0);
            next.life = Some(Progress { left: 0, silence: 0 });
        };
        if life.silence == 0 || self.0 == Some(Flaw::ReportEndsSilence) {
            step("has every report, and signs", &sign);
        }
        if life.silence == 0 && life.left == 0 {
            step("signs without a report", &|next| {
                next.is_cut_short |= next.disk.lacks_signature && next.listened < WAIT;
                sign(next);
            });
        }
        moves
    }

    fn broken(&self, state: &State) -> Option<&'static str> {
        state.is_cut_short.then_some(CUT_SHORT)
    }

    fn settled(&self, _: &State) -> bool {
        true
    }

    fn headway(&self, _: &State) -> Vec<usize> {
        Vec::new()
    }
}
