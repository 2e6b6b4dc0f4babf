//! A disaster after a close has been signed, which some or all survivors know of without having its entries.
//!
//! Two members leave, two stay and two join, as in `disaster.rs`. Each stops at any time, and reports or is lost. A plan
//! *keeps* the close if a report has its entries, and otherwise *gives it up*. Several plans may be drafted, from the
//! reports so far, and each operator signs one once its own validator has stopped. Until then the new committee may commit.
//!
//! A plan from reports that know nothing of the close *overlooks* it, which takes accepted loss. Its ledger has the requests
//! to join and to leave. If it lacks those too, no rule can tell whom to ask (journal 386).
//!
//! Everyone is honest.

use std::ops::Range;

use crate::explore::{Move, QUORUM, Rules};

pub const SILENT: &str = "a saved transfer is lost, and nobody accepted that";
pub const FORK: &str = "the log goes on in two ways";
pub const NEEDLESS: &str = "a close is given up although a report has its entries";
pub const NO_SEATS: &str = "there are survivors, and the plan seats none";
pub const DILUTED: &str = "a newcomer is seated beside a blocking set of the old committee";

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Flaw {
    /// Witnesses of the new committee suffice, whether or not anyone has the entries.
    LossIsNotNamed,
    /// A plan that gives up the close needs no approval from the committee that the close seated.
    OnlyOldApprovals,
    /// A plan that overlooks the close needs no approval from those who have asked for seats.
    JoinersAreNotAsked,
    /// Blocks count only under a QC, although the checkpoint proves them too.
    BlocksNeedAQc,
    /// Only the old committee can be seated.
    NoNewcomers,
    /// Newcomers are seated however much of the old committee is left.
    NewcomersAlways,
}

const NAMES: [&str; 6] = ["a leaver", "a leaver", "a stayer", "a stayer", "a joiner", "a joiner"];
const OLD: Range<usize> = 0..4;
const NEW: Range<usize> = 2..6;
const JOINERS: Range<usize> = 4..6;
const BLOCKING: usize = 2;

/// What a member has of the close.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Holds {
    #[default]
    Nothing,
    Checkpoint,
    /// The blocks too, without their QC.
    Blocks,
    Entries,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Plan {
    Keeps,
    GivesUp,
    Overlooks,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Member {
    Runs(Holds),
    /// Its report, unless it is lost, and the plan that its operator has signed.
    Stopped(Option<Holds>, Option<Plan>),
}

#[derive(Clone, Debug, PartialEq, Hash)]
pub struct State {
    members: [Member; 6],
    may_keep: bool,
    may_give_up: bool,
    /// What was wrong with a plan when it was drafted.
    fault: Option<&'static str>,
}

impl State {
    fn count(&self, among: Range<usize>, test: impl Fn(Member) -> bool) -> usize {
        self.members[among].iter().filter(|&&member| test(member)).count()
    }

    fn reports(&self, among: Range<usize>, least: Holds) -> usize {
        self.count(among, |member| matches!(member, Member::Stopped(Some(holds), _) if holds >= least))
    }

    fn approves(&self, committee: Range<usize>, plan: Plan) -> bool {
        self.count(committee, |member| matches!(member, Member::Stopped(_, signed) if signed == Some(plan)))
            >= QUORUM
    }
}

pub struct GivenUp(pub Option<Flaw>);

impl GivenUp {
    fn has(&self, flaw: Flaw) -> bool {
        self.0 == Some(flaw)
    }

    fn draft(&self, state: &State) -> State {
        let proved = if self.has(Flaw::BlocksNeedAQc) { Holds::Entries } else { Holds::Blocks };
        if state.reports(0..6, proved) > 0 {
            return State { may_keep: true, ..state.clone() };
        }
        let [old, new, joiners] = [OLD, NEW, JOINERS].map(|among| state.reports(among, Holds::Checkpoint));
        let takes_newcomers =
            !self.has(Flaw::NoNewcomers) && (old < BLOCKING || self.has(Flaw::NewcomersAlways));
        let newcomers = if takes_newcomers { joiners } else { 0 };
        let is_loss_accepted = !(self.has(Flaw::LossIsNotNamed) && new >= BLOCKING);
        let faults = [
            (!is_loss_accepted, SILENT),
            (state.reports(0..6, Holds::Blocks) > 0, NEEDLESS),
            (old + newcomers == 0, NO_SEATS),
            (old >= BLOCKING && newcomers > 0, DILUTED),
        ];
        let fault = faults.into_iter().find_map(|(is_so, fault)| is_so.then_some(fault));
        State { may_give_up: true, fault: state.fault.or(fault), ..state.clone() }
    }
}

impl Rules for GivenUp {
    type State = State;

    fn start(&self) -> State {
        let members = [Member::Runs(Holds::default()); 6];
        State { members, may_keep: false, may_give_up: false, fault: None }
    }

    fn moves(&self, state: &State) -> Vec<Move<State>> {
        let mut moves = Vec::new();
        let may_overlook = state.reports(OLD, Holds::Nothing) > state.reports(OLD, Holds::Checkpoint);
        for (id, who) in NAMES.into_iter().enumerate() {
            let steps = match state.members[id] {
                Member::Runs(holds) => vec![
                    ("gets the checkpoint", Member::Runs(Holds::Checkpoint), holds < Holds::Checkpoint),
                    ("gets the blocks", Member::Runs(Holds::Blocks), holds < Holds::Blocks),
                    ("gets the entries", Member::Runs(Holds::Entries), holds < Holds::Entries),
                    ("reports", Member::Stopped(Some(holds), None), true),
                    ("is lost", Member::Stopped(None, None), true),
                ],
                Member::Stopped(report, None) => vec![
                    ("signs to keep", Member::Stopped(report, Some(Plan::Keeps)), state.may_keep),
                    ("signs to give up", Member::Stopped(report, Some(Plan::GivesUp)), state.may_give_up),
                    ("signs to overlook", Member::Stopped(report, Some(Plan::Overlooks)), may_overlook),
                ],
                Member::Stopped(..) => Vec::new(),
            };
            for (does, member, _) in steps.into_iter().filter(|&(.., is_possible)| is_possible) {
                let mut next = state.clone();
                next.members[id] = member;
                // The two members of each pair are interchangeable.
                next.members.chunks_mut(2).for_each(<[Member]>::sort);
                moves.push(Move { who, does, fair: false, next });
            }
        }
        if state.reports(0..6, Holds::Checkpoint) > 0 {
            moves.push(Move { who: "someone", does: "drafts a plan", fair: false, next: self.draft(state) });
        }
        moves
    }

    fn broken(&self, state: &State) -> Option<&'static str> {
        let is_given_up = state.approves(OLD, Plan::GivesUp)
            && (state.approves(NEW, Plan::GivesUp) || self.has(Flaw::OnlyOldApprovals));
        // The least that the signers would hold, against all that the others have or have asked for.
        let overlooking =
            |among| state.count(among, |it| matches!(it, Member::Stopped(_, Some(Plan::Overlooks))));
        let is_overlooked = state.approves(OLD, Plan::Overlooks)
            && (overlooking(OLD).min(overlooking(NEW)) > 2 * (6 - overlooking(0..6))
                || self.has(Flaw::JoinersAreNotAsked));
        let still_commits = state.count(NEW, |member| member == Member::Runs(Holds::Entries)) >= QUORUM;
        let goes_on = still_commits || state.approves(NEW, Plan::Keeps);
        state.fault.or(((is_given_up || is_overlooked) && goes_on).then_some(FORK))
    }

    /// A recovery is driven by people, so there is no progress to check.
    fn settled(&self, _: &State) -> bool {
        true
    }

    fn headway(&self, _: &State) -> Vec<usize> {
        Vec::new()
    }
}
