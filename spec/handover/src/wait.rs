//! One validator's wait for the others' reports, across restarts and one roll-back. `restart.rs` takes that wait as given.
//!
//! A validator that has forgotten a signature may sign without a report only if it has since listened for the whole wait.
//! Its uptime runs on through a roll-back, so times are kept as the ticks that are left.
//!
//! Its disk can be started in any of three places. Two are on one machine, and the third is on another. Each place has a
//! note of its own in the kernel's memory, which the others cannot see, and which a roll-back does not bring back.

use crate::explore::{Move, Rules};

pub const CUT_SHORT: &str = "a validator that has forgotten a signature signs before it has waited in full";

const WAIT: u8 = 4;
const SILENCE: u8 = 2;
/// How long after its end a silence is still believed, if the note that it names is there.
const GRACE: u8 = 2;
const PLACES: u8 = 3;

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
    /// The validator signs before it has removed its note.
    NoteOutlivesASignature,
    /// A note that was restored with the disk, or one that was made later, passes for the one that the disk names.
    AnyNoteWillDo,
    /// A note is believed however long ago the silence ended.
    NoteNeverLapses,
    /// A start that cannot time the recorded silence may sign as soon as it has every report.
    ForeignSilenceIsIgnored,
    /// Such a start records a shorter silence than the one that it keeps.
    ForeignSilenceIsNotPassedOn,
}

/// What a silence is bound to.
#[derive(Clone, Copy, Debug, Hash, PartialEq)]
enum Witness {
    Boot {
        machine: u8,
    },
    Note {
        place: u8,
    },
    /// A boot that is over, or a note that has been removed.
    Gone,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
struct Record {
    left: u8,
    /// The ticks until [`GRACE`] after the end of the silence.
    lapses_in: u8,
    witness: Witness,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
struct Disk {
    record: Option<Record>,
    lacks_signature: bool,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
struct Life {
    place: u8,
    left: u8,
    silence: u8,
    /// What it binds its own silences to.
    witness: Witness,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
pub struct State {
    life: Option<Life>,
    disk: Disk,
    snapshot: Option<Disk>,
    is_rolled_back: bool,
    /// For how long it has listened in vain since it last signed.
    listened: u8,
    is_cut_short: bool,
}

impl State {
    fn records(&mut self) -> impl Iterator<Item = &mut Record> {
        self.snapshot.iter_mut().chain([&mut self.disk]).flat_map(|disk| &mut disk.record)
    }

    fn end(&mut self, witness: Witness) {
        self.records().filter(|it| it.witness == witness).for_each(|it| it.witness = Witness::Gone);
        self.life.iter_mut().filter(|it| it.witness == witness).for_each(|it| it.witness = Witness::Gone);
    }
}

fn boot_of(place: u8) -> Witness {
    Witness::Boot { machine: place / 2 }
}

pub struct Wait(pub Option<Flaw>);

impl Wait {
    fn has(&self, flaw: Flaw) -> bool {
        self.0 == Some(flaw)
    }

    fn life(&self, record: Option<Record>, place: u8, has_note: bool) -> Life {
        let (boot, note) = (boot_of(place), Witness::Note { place });
        let afresh = Life { place, left: WAIT, silence: 0, witness: if has_note { note } else { boot } };
        let Some(Record { left, lapses_in, witness }) = record else { return afresh };
        let silence = lapses_in.saturating_sub(GRACE);
        let is_noted = witness == note || (witness == Witness::Gone && self.has(Flaw::AnyNoteWillDo));
        if has_note && is_noted {
            let is_believed = lapses_in > 0 || self.has(Flaw::NoteNeverLapses);
            if is_believed { Life { left, silence, ..afresh } } else { afresh }
        } else if witness == boot {
            let is_believed = silence > 0 || self.has(Flaw::OldWaitIsBelieved);
            if is_believed { Life { place, left, silence, witness } } else { afresh }
        } else if self.has(Flaw::ForeignSilenceIsIgnored) {
            afresh
        } else {
            Life { silence: SILENCE + GRACE, witness: boot, ..afresh }
        }
    }
}

impl Rules for Wait {
    type State = State;

    fn start(&self) -> State {
        let disk = Disk { record: None, lacks_signature: false };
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
            next.records().for_each(|record| record.lapses_in = record.lapses_in.saturating_sub(1));
            if let Some(life) = &mut next.life {
                life.silence = life.silence.saturating_sub(1);
                life.left = life.left.saturating_sub(u8::from(listens || self.has(Flaw::PauseCounts)));
                next.listened = WAIT.min(next.listened + u8::from(listens));
            }
        };
        step("lets time pass", &|next| tick(next, true));
        step("is paused", &|next| tick(next, false));
        if !state.is_rolled_back {
            step("is copied", &|next| next.snapshot = Some(next.disk));
        }
        if let Some(disk) = state.snapshot {
            let rolled_back = State { life: None, disk, snapshot: None, is_rolled_back: true, ..*state };
            step("is rolled back", &|next| *next = rolled_back);
            if self.has(Flaw::TimeOfDay) {
                step("is rolled back, with its clock", &|next| {
                    *next = rolled_back;
                    next.records().for_each(|record| record.lapses_in = SILENCE + GRACE);
                });
            }
        }
        for place in 0..PLACES {
            step("loses a note", &|next| next.end(Witness::Note { place }));
        }
        let Some(life) = state.life else {
            let record = state.disk.record;
            for place in 0..PLACES {
                step("starts", &|next| next.life = Some(self.life(record, place, true)));
                step("starts with no note", &|next| next.life = Some(self.life(record, place, false)));
                step("boots anew", &|next| next.end(boot_of(place)));
            }
            return moves;
        };
        step("stops", &|next| next.life = None);
        if life.left > 0 {
            let silence = life.silence.max(life.left.min(SILENCE));
            let recorded = if self.has(Flaw::ForeignSilenceIsNotPassedOn) { SILENCE } else { silence };
            let record =
                Record { left: life.left, lapses_in: silence.min(recorded) + GRACE, witness: life.witness };
            step("records its wait", &|next| {
                (next.life, next.disk.record) = (Some(Life { silence, ..life }), Some(record));
            });
        }
        let sign = |next: &mut State| {
            if matches!(life.witness, Witness::Note { .. }) && !self.has(Flaw::NoteOutlivesASignature) {
                next.end(life.witness);
            }
            next.snapshot.iter_mut().for_each(|disk| disk.lacks_signature = true);
            (next.disk, next.listened) = (Disk { record: None, lacks_signature: false }, 0);
            next.life = Some(Life { left: 0, silence: 0, witness: boot_of(life.place), ..life });
        };
        if life.silence == 0 || self.has(Flaw::ReportEndsSilence) {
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
