//! The waits of a validator that has missed a close, and to which every honest validator is a stranger. `trust.rs` takes them
//! as given.
//!
//! The forger has the retired voting keys, and perhaps one node key. It may come at any time, but it is not alone with the
//! validator for a whole hearing. Times are kept as the ticks that are left.
//!
//! Wariness lapses when the validator takes a close that it has signed, when a quorum names its checkpoint afresh, or when it
//! is past the disputed close. It may miss the next close too, so the forger and the honest strangers then begin again.

use crate::explore::{Move, Rules};

pub const LED_AWAY: &str = "a validator that an honest stranger reaches in time follows the forgery";
pub const LET_IN: &str = "a retired voting key makes the forger a peer";
pub const SHUT_OUT: &str =
    "a validator refuses the truth for a conflict from before its last close, or a quorum's word";

const HEARING: u8 = 3;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Flaw {
    /// A claim to stand in is let in at once.
    ClaimDoesNotWait,
    /// A claim is let in while a stranger's checkpoint waits.
    ClaimPassesACheckpoint,
    /// Time in which the validator was paused counts towards a claim's wait.
    PauseCountsForClaims,
    /// A peer's checkpoint is followed although a stranger has shown a rival.
    PeersOutrankStrangers,
    /// The old epoch's commits are followed although a stranger has shown its close.
    SequelIgnoresStrangers,
    /// They are followed at once if the validator has been running.
    SequelDoesNotWait,
    /// A peer's checkpoint is followed after its wait, although the validator is in conflict and hears no strangers.
    CheckpointOutwaitsWariness,
    /// So are the old epoch's commits.
    SequelOutwaitsWariness,
    /// Wariness does not lapse at a close.
    WarinessOutlastsAClose,
    /// Nor on a quorum's word.
    WarinessOutlastsAQuorum,
    /// Nor when the validator is past the disputed close.
    WarinessOutlastsTheDispute,
    /// A rival to a close that it is past ends the strangers' hearing, although it begins no wariness.
    OldRivalSilencesStrangers,
    /// It lapses on the word of any peer.
    OnePeerEndsWariness,
    /// Time in which it heard no strangers counts towards the waits that go on after a lapse.
    LapseKeepsTheWaits,
    /// A conflict after a lapse ends the strangers' hearing, but begins no wariness.
    SecondConflictIsIgnored,
    /// The next epoch's commits are followed at once after a close that it has signed, however long ago.
    OwnCloseVouchesForTheSequel,
    /// Or after a checkpoint that a quorum has named, however long ago.
    OldNamesVouchForTheSequel,
    /// A wait goes on where it was, after a pause in which another epoch has closed.
    WaitOutlastsAClose,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
enum Outcome {
    True,
    Forged,
    InConflict,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub struct State {
    /// For how long it has listened to the forger alone.
    alone: Option<u8>,
    is_let_in: bool,
    claim: Option<u8>,
    /// The forged checkpoint, as a peer has shown it.
    page: Option<u8>,
    sequel: Option<u8>,
    /// The strangers' hearing, and which checkpoints they have shown.
    strangers: Option<u8>,
    has_truth: bool,
    has_rival: bool,
    /// The forger has shown two checkpoints of some other epoch.
    is_in_conflict: bool,
    /// It has signed a close since it last took note of a conflict.
    has_signed: bool,
    /// A quorum has named its checkpoint since then, or it has got past the disputed close.
    is_vouched_for: bool,
    /// It has entered its epoch on a quorum's word.
    was_told: bool,
    outcome: Option<Outcome>,
}

pub struct Hearing {
    pub has_node_key: bool,
    pub flaw: Option<Flaw>,
}

impl Rules for Hearing {
    type State = State;

    fn start(&self) -> State {
        State::default()
    }

    fn moves(&self, state: &State) -> Vec<Move<State>> {
        let is = |flaw| self.flaw == Some(flaw);
        let mut moves = Vec::new();
        let mut add = |is_possible: bool, who, does, change: &dyn Fn(&mut State)| {
            let mut next = *state;
            change(&mut next);
            if who == "the forger" {
                next.alone.get_or_insert(0);
            }
            moves.extend((is_possible && state.outcome.is_none()).then_some(Move {
                who,
                does,
                fair: false,
                next,
            }));
        };
        let begin =
            |wait: &mut Option<u8>, waits: bool| _ = wait.get_or_insert(if waits { HEARING } else { 0 });
        let tick = |wait: &mut Option<u8>| *wait = wait.map(|left| left.saturating_sub(1));
        let is_peer = self.has_node_key || state.is_let_in;

        add(!is_peer && !state.is_in_conflict, "the forger", "claims a seat", &|next| {
            begin(&mut next.claim, !is(Flaw::ClaimDoesNotWait))
        });
        add(is_peer, "the forger", "shows its rival as a peer", &|next| begin(&mut next.page, true));
        add(is_peer, "the forger", "carries the old epoch on", &|next| {
            let is_vouched_for = (next.has_signed && is(Flaw::OwnCloseVouchesForTheSequel))
                || (next.was_told && is(Flaw::OldNamesVouchForTheSequel));
            begin(&mut next.sequel, !is(Flaw::SequelDoesNotWait) && !is_vouched_for)
        });
        add(true, "the forger", "contradicts itself in another epoch", &|next| {
            (next.strangers, next.claim) = (None, None);
            if !((next.has_signed || next.is_vouched_for) && is(Flaw::SecondConflictIsIgnored)) {
                (next.is_in_conflict, next.has_signed, next.is_vouched_for) = (true, false, false);
            }
        });
        let begin_again = |next: &mut State| {
            (next.has_truth, next.has_rival, next.alone) = (false, false, Some(0));
            if !is(Flaw::LapseKeepsTheWaits) {
                (next.page, next.sequel) = (next.page.and(Some(HEARING)), next.sequel.and(Some(HEARING)));
            }
        };
        add(state.is_in_conflict, "the validator", "takes a close that it has signed", &|next| {
            (next.is_in_conflict, next.has_signed) = (is(Flaw::WarinessOutlastsAClose), true);
            begin_again(next);
        });
        add(state.is_in_conflict, "a quorum", "names its checkpoint", &|next| {
            (next.is_in_conflict, next.is_vouched_for) = (is(Flaw::WarinessOutlastsAQuorum), true);
            begin_again(next);
        });
        add(state.is_in_conflict, "the validator", "is past the disputed close", &|next| {
            (next.is_in_conflict, next.is_vouched_for) = (is(Flaw::WarinessOutlastsTheDispute), true);
            begin_again(next);
        });
        add(is_peer, "the forger", "shows a rival to a close that the validator is past", &|next| {
            next.strangers.take_if(|_| is(Flaw::OldRivalSilencesStrangers));
        });
        let is_first = state.alone.is_none() && !state.has_truth;
        add(is_first, "the validator", "follows an earlier checkpoint that a quorum named", &|next| {
            next.was_told = true
        });
        add(state.claim.is_none(), "the validator", "is paused while an epoch closes", &|next| {
            let waits = (next.page, next.sequel, next.strangers);
            begin_again(next);
            // What strangers have shown so far may be true, and the forger adds its rival to the next checkpoint.
            (next.has_rival, next.strangers) = (waits.2.is_some(), waits.2.and(Some(HEARING)));
            if is(Flaw::WaitOutlastsAClose) {
                (next.page, next.sequel, next.strangers) = waits;
            }
        });
        add(is_peer && is(Flaw::OnePeerEndsWariness), "the forger", "names its checkpoint", &|next| {
            next.is_in_conflict = false
        });
        add(!state.is_in_conflict, "the forger", "shows its rival as a stranger", &|next| {
            begin(&mut next.strangers, true);
            (next.has_rival, next.outcome) = (true, next.has_truth.then_some(Outcome::InConflict));
        });
        add(true, "an honest stranger", "shows the true checkpoint", &|next| {
            next.has_truth = true;
            if !next.is_in_conflict {
                begin(&mut next.strangers, true);
                next.outcome = next.has_rival.then_some(Outcome::InConflict);
            }
        });

        add(state.has_truth || state.alone < Some(HEARING - 1), "the validator", "listens", &|next| {
            [&mut next.claim, &mut next.page, &mut next.sequel, &mut next.strangers]
                .into_iter()
                .for_each(tick);
            next.alone = next.alone.map(|alone| HEARING.min(alone + 1));
        });
        add(is(Flaw::PauseCountsForClaims), "the validator", "is paused", &|next| tick(&mut next.claim));
        let is_unopposed = |flaw| state.strangers.is_none() || is(flaw);
        let may_let_in = state.claim == Some(0) && is_unopposed(Flaw::ClaimPassesACheckpoint);
        add(may_let_in, "the validator", "lets the claimant in", &|next| next.is_let_in = true);
        let is_over = |wait, flaw| wait == Some(0) && (!state.is_in_conflict || is(flaw));
        let may_execute = is_over(state.sequel, Flaw::SequelOutwaitsWariness)
            && state.page.is_none()
            && is_unopposed(Flaw::SequelIgnoresStrangers);
        add(may_execute, "the validator", "executes the sequel", &|next| {
            next.outcome = Some(Outcome::Forged)
        });
        add(
            is_over(state.page, Flaw::CheckpointOutwaitsWariness),
            "the validator",
            "has heard its peers out",
            &|next| {
                let is_contested = next.has_truth && !next.is_in_conflict && !is(Flaw::PeersOutrankStrangers);
                next.outcome = Some(if is_contested { Outcome::InConflict } else { Outcome::Forged });
            },
        );
        add(
            state.strangers == Some(0) && state.page.is_none(),
            "the validator",
            "follows strangers",
            &|next| {
                next.outcome = Some(if next.has_truth { Outcome::True } else { Outcome::Forged });
            },
        );
        moves
    }

    fn broken(&self, state: &State) -> Option<&'static str> {
        let is_shut_out =
            (state.has_signed || state.is_vouched_for) && state.is_in_conflict && state.has_truth;
        (state.outcome == Some(Outcome::Forged))
            .then_some(LED_AWAY)
            .or(state.is_let_in.then_some(LET_IN))
            .or(is_shut_out.then_some(SHUT_OUT))
    }

    fn settled(&self, _: &State) -> bool {
        true
    }

    fn headway(&self, _: &State) -> Vec<usize> {
        Vec::new()
    }
}
