//! Ending a roll call, and seating the next committee.
//!
//! Three honest members sit with a liar, who leads and so chooses what is logged. One honest member
//! asks to leave. A newcomer asks to join; its answer may reach anyone or no one, and is not resent.
//! Its trust may expire at any time before the close.

use crate::explore::{Move, QUORUM, Rules};

pub const SHUT_OUT: &str = "an answer that reached a blocking set in time is left out";
pub const UNSOUND: &str = "the liar and the unready are a blocking set of the next committee";

const HONEST: usize = 3;
const BLOCKING: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Flaw {
    /// A blocking set saying `close` ends the roll call.
    FewCloses,
    /// A member says `close` without waiting for the answers that it holds.
    CloseAtGrace,
    /// A member waits for an answer to be logged, but leaves the submitting to its author.
    AnswerNotForwarded,
    /// The roll call ends only when all have answered.
    WaitForAll,
    SeatUnanswered,
    /// An answer counts although the trusting period has run out before the close.
    AnswerOutlastsTrust,
    /// A leave applies whoever is absent.
    LeaveRegardless,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Member {
    has_answer: bool,
    /// Once its grace has ended, whether it had the newcomer's answer then.
    awaits: Option<bool>,
    said_close: bool,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub struct State {
    members: [Member; HONEST],
    newcomer_answered: bool,
    has_expired: bool,
    liar_answered: bool,
    liar_said_close: bool,
}

pub struct RollCall(pub Option<Flaw>);

impl RollCall {
    /// The number of seats in the next committee, and how many of them cannot be relied on.
    fn seating(&self, state: &State) -> (usize, usize) {
        let has_lapsed = state.has_expired && self.0 != Some(Flaw::AnswerOutlastsTrust);
        let joins = (state.newcomer_answered && !has_lapsed) || self.0 == Some(Flaw::SeatUnanswered);
        let unready = usize::from(joins && (!state.newcomer_answered || state.has_expired));
        let unanswered = usize::from(!state.liar_answered) + unready;
        let without_leaver = HONEST + usize::from(joins);
        let waits = 10 * unanswered > without_leaver || !joins;
        let stays = waits && self.0 != Some(Flaw::LeaveRegardless);
        (without_leaver + usize::from(stays), 1 + unready)
    }
}

impl Rules for RollCall {
    type State = State;

    fn start(&self) -> State {
        State::default()
    }

    fn moves(&self, state: &State) -> Vec<Move<State>> {
        let mut moves = Vec::new();
        if self.settled(state) {
            return moves;
        }
        let mut step = |who, does, fair, next| {
            if next != *state {
                moves.push(Move { who, does, fair, next });
            }
        };
        for (index, member) in state.members.into_iter().enumerate().filter(|(_, m)| !m.said_close) {
            let mut act = |does, fair, after| {
                let mut next = *state;
                next.members[index] = after;
                step("a member", does, fair, next);
            };
            act("hears the newcomer's answer", false, Member { has_answer: true, ..member });
            act("restarts", false, Member::default());
            match member.awaits {
                None => act("ends its grace", true, Member { awaits: Some(member.has_answer), ..member }),
                Some(true) if !state.newcomer_answered && self.0 != Some(Flaw::CloseAtGrace) => {}
                Some(_) => act("says close", true, Member { said_close: true, ..member }),
            }
        }
        let forwarded =
            state.members.iter().any(|m| m.has_answer) && self.0 != Some(Flaw::AnswerNotForwarded);
        step("the newcomer", "has its answer logged", forwarded, State { newcomer_answered: true, ..*state });
        step("the trusting period", "runs out", false, State { has_expired: true, ..*state });
        step("the liar", "answers", false, State { liar_answered: true, ..*state });
        step("the liar", "says close", false, State { liar_said_close: true, ..*state });
        moves
    }

    fn broken(&self, state: &State) -> Option<&'static str> {
        if !self.settled(state) {
            return None;
        }
        let timely = state.members.iter().filter(|m| m.awaits == Some(true)).count() >= BLOCKING;
        if timely && !state.newcomer_answered {
            return Some(SHUT_OUT);
        }
        let (seats, unreliable) = self.seating(state);
        (seats - unreliable <= 2 * seats / 3).then_some(UNSOUND)
    }

    /// The roll call has ended. The honest members' own answers are taken to be logged.
    fn settled(&self, state: &State) -> bool {
        let closes =
            state.members.iter().filter(|m| m.said_close).count() + usize::from(state.liar_said_close);
        let enough = match self.0 {
            Some(Flaw::FewCloses) => closes >= BLOCKING,
            Some(Flaw::WaitForAll) => false,
            _ => closes >= QUORUM,
        };
        enough || state.newcomer_answered && state.liar_answered
    }

    fn headway(&self, state: &State) -> Vec<usize> {
        let steps = state.members.iter().map(|m| usize::from(m.awaits.is_some()) + usize::from(m.said_close));
        vec![steps.sum(), usize::from(state.newcomer_answered)]
    }
}
