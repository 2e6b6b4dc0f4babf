//! Whom a plan with accepted loss must ask, when closes that no survivor saw may have changed the committee.
//!
//! Three members sit, and may ask to leave or be voted out. Two may ask to join. At some point the survivor's ledger ends, and
//! from it a rule says which sets of operators can approve a plan. The log then goes on, with any number of roll calls. It has
//! no more requests or motions, since no rule could allow for those (journal 386).

use crate::explore::{Move, Rules};

pub const UNASKED: &str = "the operators that can approve a plan are no quorum of the committee that sits";

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Flaw {
    /// Only each member's latest request counts, and not what an open roll call has frozen.
    FrozenIsOverlooked,
    /// A signer counts although the next close may take its seat.
    ExpelledSignersCount,
}

const STAKES: [u32; 5] = [3, 3, 3, 1, 9];
const SITTING: usize = 3;
/// Sets of members are bit masks below this.
const SETS: usize = 1 << STAKES.len();

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Member {
    sits: bool,
    /// Whether it wants a seat, as of the open roll call and as of its latest request.
    frozen: bool,
    asked: bool,
    is_expelled: bool,
}

#[derive(Clone, Debug, PartialEq, Hash)]
pub struct State {
    members: [Member; STAKES.len()],
    is_calling: bool,
    /// Once the survivor's ledger has ended, whether each set can approve.
    approvers: Option<[bool; SETS]>,
}

impl State {
    fn weigh(&self, set: usize, test: impl Fn(Member) -> bool) -> u32 {
        (0..STAKES.len())
            .filter(|&id| set >> id & 1 == 1 && test(self.members[id]))
            .map(|id| STAKES[id])
            .sum()
    }

    /// These members answer, and those of them that wait to leave may.
    fn close(&self, answering: usize, leaving: usize) -> Self {
        let is_join_missing = self.weigh(!answering, |it| it.frozen && !it.sits && !it.is_expelled) > 0;
        let mut next = Self { is_calling: false, ..self.clone() };
        for (id, member) in next.members.iter_mut().enumerate() {
            let answers = answering >> id & 1 == 1;
            if member.is_expelled && !answers {
                *member = Member::default();
            } else if member.frozen {
                member.sits |= answers;
            } else if !is_join_missing && leaving >> id & 1 == 1 {
                member.sits = false;
            }
            member.frozen = member.sits;
        }
        next
    }
}

pub struct Unseen(pub Option<Flaw>);

impl Unseen {
    fn approves(&self, state: &State, set: usize) -> bool {
        let counts = |it: Member| !it.is_expelled || self.0 == Some(Flaw::ExpelledSignersCount);
        let sitting = state.weigh(set, |it| it.sits && counts(it));
        let frozen = state.weigh(set, |it| it.frozen && counts(it));
        let asked = state.weigh(set, |it| it.asked && counts(it));
        let least =
            sitting.min(asked).min(if self.0 == Some(Flaw::FrozenIsOverlooked) { asked } else { frozen });
        let others = state.weigh(!set, |it| it.sits || it.frozen || it.asked);
        others == 0 || least > 2 * others
    }
}

impl Rules for Unseen {
    type State = State;

    fn start(&self) -> State {
        let member = |sits| Member { sits, frozen: sits, asked: sits, is_expelled: false };
        State { members: std::array::from_fn(|id| member(id < SITTING)), is_calling: false, approvers: None }
    }

    fn moves(&self, state: &State) -> Vec<Move<State>> {
        let mut moves = Vec::new();
        let mut step = |who, does, next| moves.push(Move { who, does, fair: false, next });
        if state.approvers.is_none() {
            for id in 0..STAKES.len() {
                let mut next = state.clone();
                next.members[id].asked ^= true;
                step("a member", "asks to join or to leave", next);
            }
            let mut next = state.clone();
            next.members[0].is_expelled = next.members[0].sits;
            step("the governors", "vote to remove a member", next);
            let approvers = Some(std::array::from_fn(|set| self.approves(state, set)));
            step("the survivor", "goes down", State { approvers, ..state.clone() });
        }
        if state.is_calling {
            let closes = (0..SETS).flat_map(|answering| (0..SETS).map(move |leaving| (answering, leaving)));
            let mut nexts = Vec::new();
            for next in closes.map(|(answering, leaving)| state.close(answering, leaving)) {
                if next.weigh(!0, |it| it.sits) > 0 && !nexts.contains(&next) {
                    nexts.push(next);
                }
            }
            nexts.into_iter().for_each(|next| step("the committee", "closes the epoch", next));
        } else {
            let members = state.members.map(|it| Member { frozen: it.asked, ..it });
            step("the committee", "opens a roll call", State { members, is_calling: true, ..state.clone() });
        }
        moves
    }

    fn broken(&self, state: &State) -> Option<&'static str> {
        let is_quorum = |set| state.weigh(set, |it| it.sits) > 2 * state.weigh(!set, |it| it.sits);
        (0..SETS).any(|set| state.approvers.is_some_and(|can| can[set]) && !is_quorum(set)).then_some(UNASKED)
    }

    /// A recovery is driven by people, so there is no progress to check.
    fn settled(&self, _: &State) -> bool {
        true
    }

    fn headway(&self, _: &State) -> Vec<usize> {
        Vec::new()
    }
}
