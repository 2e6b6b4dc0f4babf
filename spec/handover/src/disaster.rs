//! A disaster at any point of a handover, and the recovery that follows.
//!
//! Two members leave, two stay and two join. One transfer is in the block that closes the old epoch, one in a rival
//! that a later view may put in its place, and one in the first block of the new epoch.
//!
//! At any time a member may lose its keys, or stand down and report, and a plan may be made from
//! the reports so far. Those that have not reported go on voting, before the plan and after it, as lost validators that
//! come back would. A plan that was accepted must keep every transfer that is ever saved.
//!
//! A joiner may hear of the checkpoint without getting its entries. If no report has them, no plan can be made.
//!
//! Ordering is one step here, and everyone is honest. `ordering.py -d` covers views, timeouts and false reports.

use std::ops::Range;

use crate::explore::{Move, QUORUM, Rules};

pub const LOST: &str = "a saved transfer is lost";

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Flaw {
    /// A survivor reports and then erases its keys, so a crash in between leaves it voting.
    ReportBeforeErasing,
    /// A survivor erases the key of its seat, and keeps the one that it offered for the next epoch.
    OfferedKeyIsKept,
    /// A member counts as a witness for having reported, even if it had lost its keys and its record.
    KeylessWitness,
    /// A plan that closes the old epoch needs no witnesses from the new committee.
    OnlyOldWitnesses,
    /// A plan that closes the old epoch needs no witnesses from the old committee, even with no signed checkpoint.
    OnlyNewWitnesses,
    /// A plan goes on without a signed close whose entries no report has.
    CloseIsGivenUp,
    /// One witness will do for a committee.
    OneWitness,
}

const NAMES: [&str; 6] = ["a leaver", "a leaver", "a stayer", "a stayer", "a joiner", "a joiner"];
const OLD: Range<usize> = 0..4;
const NEW: Range<usize> = 2..6;
const BLOCKING: usize = 2;

/// How far a signing record has got, or a plan, or the saved log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Stage {
    #[default]
    Nothing,
    TimedOut,
    /// The closing block is certified, and this record has signed to commit it.
    Close,
    /// A later view's block, which replaces the close if that was not committed.
    Rival,
    /// The signed checkpoint, without the entries that lead to it.
    Heard,
    Checkpoint,
    Next,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Keys {
    #[default]
    Held,
    Erased,
    Lost,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Member {
    keys: Keys,
    record: Stage,
    /// Its signatures stay in the network, whatever becomes of it.
    has_timed_out: bool,
    signed_close: bool,
    signed_rival: bool,
    signed_next: bool,
    /// What its record held, and whether it counts as a witness.
    report: Option<(Stage, bool)>,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub struct State {
    members: [Member; 6],
    /// What the plan keeps.
    plan: Option<Stage>,
}

impl State {
    fn has_quorum(&self, committee: Range<usize>, signed: impl Fn(&Member) -> bool) -> bool {
        self.members[committee].iter().filter(|member| signed(member)).count() >= QUORUM
    }

    fn witnesses(&self, committee: Range<usize>) -> usize {
        self.members[committee].iter().filter(|member| matches!(member.report, Some((_, true)))).count()
    }
}

pub struct Disaster(pub Option<Flaw>);

impl Disaster {
    fn has(&self, flaw: Flaw) -> bool {
        self.0 == Some(flaw)
    }

    /// What a plan made now would keep, unless the command would refuse to make one.
    fn plan(&self, state: &State) -> Option<Stage> {
        let reported = || state.members.iter().filter_map(|member| Some(member.report?.0));
        let needed = if self.has(Flaw::OneWitness) { 1 } else { BLOCKING };
        let (old, new) = (state.witnesses(OLD) >= needed, state.witnesses(NEW) >= needed);
        let kept = reported().max()?;
        let is_enough = match kept {
            Stage::Nothing | Stage::TimedOut | Stage::Rival => old,
            Stage::Close => {
                (old || self.has(Flaw::OnlyNewWitnesses)) && (new || self.has(Flaw::OnlyOldWitnesses))
            }
            // The checkpoint proves the closing block of a member that signed for it.
            Stage::Heard if reported().any(|stage| stage == Stage::Close) => new,
            Stage::Heard => return (new && self.has(Flaw::CloseIsGivenUp)).then_some(Stage::Nothing),
            Stage::Checkpoint | Stage::Next => new,
        };
        is_enough.then_some(kept)
    }

    fn moves_of(&self, state: &State, id: usize) -> Vec<(&'static str, Member)> {
        let me = state.members[id];
        let mut moves = Vec::new();
        let is_closed = state.has_quorum(OLD, |member| member.signed_close);
        if OLD.contains(&id) && me.keys == Keys::Held {
            if me.record == Stage::Nothing {
                moves.push(("signs the close", Member { record: Stage::Close, signed_close: true, ..me }));
            }
            // The rival needs a TC from a quorum that had not signed the close, and so never will.
            if me.record == Stage::Nothing {
                moves.push(("times out", Member { record: Stage::TimedOut, has_timed_out: true, ..me }));
            }
            if me.record < Stage::Rival && state.has_quorum(OLD, |member| member.has_timed_out) {
                moves.push(("signs a rival", Member { record: Stage::Rival, signed_rival: true, ..me }));
            }
        }
        if is_closed && !OLD.contains(&id) && me.record == Stage::Nothing {
            moves.push(("hears of the checkpoint", Member { record: Stage::Heard, ..me }));
        }
        if is_closed && me.record < Stage::Checkpoint {
            moves.push(("records the checkpoint", Member { record: Stage::Checkpoint, ..me }));
        }
        let has_next_key =
            me.keys == Keys::Held || (me.keys == Keys::Erased && self.has(Flaw::OfferedKeyIsKept));
        if NEW.contains(&id) && has_next_key && me.record == Stage::Checkpoint {
            moves.push(("votes in the next epoch", Member { record: Stage::Next, signed_next: true, ..me }));
        }
        if me.keys == Keys::Held {
            moves.push(("erases its keys", Member { keys: Keys::Erased, ..me }));
            if state.members.iter().all(|member| member.keys != Keys::Lost) {
                moves.push(("loses its keys", Member { keys: Keys::Lost, record: Stage::Nothing, ..me }));
            }
        }
        if me.report.is_none() && (me.keys != Keys::Held || self.has(Flaw::ReportBeforeErasing)) {
            let is_witness = me.keys != Keys::Lost || self.has(Flaw::KeylessWitness);
            moves.push(("reports", Member { report: Some((me.record, is_witness)), ..me }));
        }
        moves
    }
}

impl Rules for Disaster {
    type State = State;

    fn start(&self) -> State {
        State::default()
    }

    fn moves(&self, state: &State) -> Vec<Move<State>> {
        let mut moves = Vec::new();
        for (id, who) in NAMES.into_iter().enumerate() {
            for (does, member) in self.moves_of(state, id) {
                let mut next = state.clone();
                next.members[id] = member;
                // The two members of each pair are interchangeable.
                next.members.chunks_mut(2).for_each(<[Member]>::sort);
                moves.push(Move { who, does, fair: false, next });
            }
        }
        if let (None, plan @ Some(_)) = (state.plan, self.plan(state)) {
            moves.push(Move {
                who: "someone",
                does: "makes a plan",
                fair: false,
                next: State { plan, ..state.clone() },
            });
        }
        moves
    }

    fn broken(&self, state: &State) -> Option<&'static str> {
        let kept = state.plan?;
        let loses_close = state.has_quorum(OLD, |member| member.signed_close)
            && (kept < Stage::Close || kept == Stage::Rival);
        let loses_rival = state.has_quorum(OLD, |member| member.signed_rival) && kept != Stage::Rival;
        let loses_next = state.has_quorum(NEW, |member| member.signed_next) && kept != Stage::Next;
        (loses_close || loses_rival || loses_next).then_some(LOST)
    }

    /// A recovery is driven by people, so there is no progress to check.
    fn settled(&self, _: &State) -> bool {
        true
    }

    fn headway(&self, _: &State) -> Vec<usize> {
        Vec::new()
    }
}
