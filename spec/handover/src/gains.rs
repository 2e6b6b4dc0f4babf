//! Joins and rises that count on one another, over any number of roll calls.
//!
//! A Byzantine member has 30 of 100. Two honest members ask for stake at any time, one of them twice, and so do two
//! Byzantine ones. Any of them may miss any roll call. The governors raise ceilings at any time, and count on all the
//! honest stake that has been asked for, whether or not it sits. Each member may take its request back, but an honest one
//! only if the other has asked for enough. On the same terms the governors may remove one that has no seat, also during a roll call. They may also cap the second honest one once it sits.
//!
//! A close may also make all the gains that were answered if the Byzantine members then stay under a third. That covers any
//! test of harmless gains that is sound for one close.
//!
//! Any number of disasters may unseat any of the four, if the Byzantine members are then still under a third. They ask for their
//! seats back, but for an honest one that was about to leave, having counted on the stake that the other had asked for.
//!
//! The honest founders may have *spare stake*, on which the governors never count. That much may then be missing and hold up nothing.
//!
//! The flaws `NeverWait` and `WaitForAll` are the two rules that need no record of the past. One breaks the bound, and
//! the other lets each Byzantine member in turn keep a bank out.

use crate::explore::{Move, Rules};

pub const THIRD: &str = "those who decide who is absent get a third of the stake";
pub const BARRED: &str =
    "a gain is held up by stake that was asked for too late for any ceiling to count on it";

const MEMBERS: usize = 4;
const HONEST: [usize; 2] = [0, 1];
const BYZANTINE: [usize; 2] = [2, 3];
/// The stakes that each can be allowed, one after the other.
const STEPS: [&[u32]; MEMBERS] = [&[25, 30], &[25], &[4], &[2]];
/// The honest and the Byzantine stake that sits throughout.
const FOUNDERS: (u32, u32) = (70, 30);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Flaw {
    /// Every gain that was answered is made.
    NeverWait,
    /// A gain waits for any other, however late that was asked for.
    WaitForAll,
    /// Stake is awaited only since the latest roll call.
    WaitOnce,
    /// A gain waits for stake that is unanswered, but not for stake that itself waits.
    OnlyUnansweredIsMissing,
    /// After a harmless gain, an older ceiling can still be used without the stake that the gain did not wait for.
    HarmlessGainsAreForgotten,
    /// Stake is no longer awaited once its request has been taken back.
    WithdrawalsAreForgotten,
    /// Nor is it once its member has been removed.
    RemovalsAreForgotten,
    /// One that is removed during a roll call is not missing from it, if it is readmitted before the close.
    ReadmissionEndsTheWait,
    /// A capped member stays so when a recovery unseats it.
    RecoveryKeepsCaps,
    /// A recovery leaves the dates of the ceilings as they are.
    RecoveryKeepsDates,
    /// The same, but every ceiling counts on the stake that it unseats.
    OnlyReturnsAreAwaited,
    /// Each absentee is set against the spare stake alone.
    SpareForEach,
    /// The successor of one that is removed during a roll call is taken to bring no stake.
    SpareCoversTheUncalled,
    /// The governors declare spare stake that the honest members do not have.
    SpareIsMadeUp,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Member {
    stake: u32,
    wants: u32,
    ceiling: u32,
    /// The first roll call after its ceiling was raised, once that has opened.
    ceiling_dates_from: Option<usize>,
    /// The first roll call of those that have frozen its gain.
    awaited_since: Option<usize>,
    /// It has taken back a gain that was awaited, and stake has been missing at every close since.
    withdrew: bool,
    /// Its ceiling and its request follow its stake down at each close.
    is_capped: bool,
    /// For the promises only: it has asked for its gain ever since the first roll call after the last raised ceiling or recovery.
    is_early: bool,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
pub struct State {
    members: [Member; MEMBERS],
    broken: Option<&'static str>,
}

impl State {
    /// Whether the Byzantine stake is under a third, if the two sides are weighed like this.
    fn is_sound(&self, honest: fn(Member) -> u32, byzantine: fn(Member) -> u32) -> bool {
        self.is_sound_with(0, honest, byzantine)
    }

    fn is_sound_with(&self, spare: u32, honest: fn(Member) -> u32, byzantine: fn(Member) -> u32) -> bool {
        let weigh = |side: [usize; 2], weight: fn(Member) -> u32| side.map(|m| weight(self.members[m]));
        let honest = FOUNDERS.0 + spare + weigh(HONEST, honest).iter().sum::<u32>();
        2 * (FOUNDERS.1 + weigh(BYZANTINE, byzantine).iter().sum::<u32>()) < honest
    }

    /// All that matters of the dates is which ceilings count on which stake, so each ceiling is dated by how many members it
    /// counts on. The date of one that is used up does not matter, since a recovery dates it anew.
    fn renumber(&mut self) {
        let old = self.members;
        let rank = |date| old.iter().filter(|it| it.awaited_since.is_some_and(|since| since <= date)).count();
        let usable = || old.iter().filter(|it| it.stake < it.ceiling).filter_map(|it| it.ceiling_dates_from);
        for member in &mut self.members {
            let is_used_up = member.stake == member.ceiling;
            member.ceiling_dates_from =
                if is_used_up { Some(0) } else { member.ceiling_dates_from.map(rank) };
            let first_to_count = |since| usable().filter(|&date| date >= since).min().map_or(MEMBERS, rank);
            member.awaited_since = member.awaited_since.map(first_to_count);
        }
    }
}

/// Enough for either honest member's join, and not for both.
pub const SPARE: u32 = 25;

/// A flaw, and the spare stake.
pub struct Gains(pub Option<Flaw>, pub u32);

impl Gains {
    fn sits_soundly(&self, state: &State) -> bool {
        let spare = if self.has(Flaw::SpareIsMadeUp) { 0 } else { self.1 };
        state.is_sound_with(spare, |member| member.stake, |member| member.stake)
    }

    fn can_spare(&self, state: &State, answered: [bool; MEMBERS]) -> bool {
        let absent = state.members.iter().zip(answered).filter(|(_, answered)| !answered);
        let mut missing = absent.map(|(member, _)| member.wants.saturating_sub(member.stake));
        if self.has(Flaw::SpareForEach) {
            missing.all(|it| it <= self.1)
        } else {
            missing.sum::<u32>() <= self.1
        }
    }

    fn has(&self, flaw: Flaw) -> bool {
        self.0 == Some(flaw)
    }

    fn open(&self, state: &mut State) {
        let now = 2 * MEMBERS;
        let is_first = state.members.iter().any(|member| member.ceiling_dates_from.is_none());
        for member in &mut state.members {
            let gains = member.wants > member.stake;
            member.ceiling_dates_from.get_or_insert(now);
            if member.withdrew {
                member.is_early |= is_first;
                continue;
            }
            let since = member.awaited_since.filter(|_| !self.has(Flaw::WaitOnce));
            member.awaited_since = gains.then(|| since.unwrap_or(now));
            member.is_early = gains && (is_first || member.is_early);
        }
    }

    fn recover(&self, state: &mut State, lost: [bool; MEMBERS]) {
        for (member, is_lost) in state.members.iter_mut().zip(lost) {
            if is_lost && member.stake > 0 {
                member.stake = 0;
                member.is_capped &= self.has(Flaw::RecoveryKeepsCaps);
                if self.has(Flaw::OnlyReturnsAreAwaited) {
                    (member.awaited_since, member.is_early) = (Some(0), true);
                }
            }
            if !self.has(Flaw::RecoveryKeepsDates) && !self.has(Flaw::OnlyReturnsAreAwaited) {
                member.ceiling_dates_from = None;
            }
        }
    }

    fn close(&self, state: &mut State, answered: [bool; MEMBERS], are_harmless: bool, can_spare: bool) {
        let are_harmless = are_harmless || can_spare;
        let members = state.members;
        let gains = |m: usize| members[m].wants > members[m].stake;
        let lacks_stake = !can_spare && (0..MEMBERS).any(|m| gains(m) && !answered[m]);
        // Any stake that is missing may be meant to replace what was taken back.
        let is_replaced = |m: usize| members[m].withdrew && lacks_stake;
        let is_absent = |m: usize| gains(m) && !answered[m];
        let counts_on = |m: usize, other: usize| match self.0 {
            Some(Flaw::NeverWait) => false,
            Some(Flaw::WaitForAll) => true,
            _ => members[other].awaited_since <= members[m].ceiling_dates_from,
        };
        let mut waits: [bool; MEMBERS] = std::array::from_fn(is_absent);
        let rounds = if self.has(Flaw::OnlyUnansweredIsMissing) { 1 } else { MEMBERS };
        for _ in 0..if are_harmless { 0 } else { rounds } {
            waits = std::array::from_fn(|m| {
                let is_held =
                    (0..MEMBERS).any(|other| (waits[other] || is_replaced(other)) && counts_on(m, other));
                waits[m] || gains(m) && is_held
            });
        }
        let is_early_absent = (0..MEMBERS).any(|m| (is_absent(m) || is_replaced(m)) && members[m].is_early);
        for (m, member) in state.members.iter_mut().enumerate() {
            if !waits[m] {
                member.stake = member.wants;
            } else if answered[m] && !is_early_absent {
                state.broken = Some(BARRED);
            }
            if !waits[m] && !is_replaced(m) {
                (member.awaited_since, member.withdrew, member.is_early) = (None, false, false);
            } else if are_harmless
                && !self.has(Flaw::HarmlessGainsAreForgotten)
                && (0..MEMBERS).any(|made| !waits[made] && gains(made) && counts_on(made, m))
            {
                member.awaited_since = Some(0);
            }
            if member.is_capped {
                (member.wants, member.ceiling) = (member.stake, member.stake);
            }
        }
    }
}

impl Rules for Gains {
    type State = State;

    fn start(&self) -> State {
        State {
            members: [Member { ceiling_dates_from: Some(0), ..Member::default() }; MEMBERS],
            broken: None,
        }
    }

    fn moves(&self, state: &State) -> Vec<Move<State>> {
        let mut moves = Vec::new();
        let mut step = |who, does, mut next: State| {
            next.renumber();
            moves.push(Move { who, does, fair: false, next });
        };
        for (m, member) in state.members.into_iter().enumerate() {
            let who = if HONEST.contains(&m) { "an honest member" } else { "a Byzantine member" };
            let with = |changed| {
                let mut next = *state;
                next.members[m] = changed;
                next
            };
            // Spare stake would otherwise cover all that the Byzantine members can ask for.
            let more = if m == BYZANTINE[0] { self.1 / 2 } else { 0 };
            if let Some(ceiling) = STEPS[m].iter().map(|step| step + more).find(|&it| it > member.ceiling) {
                let next = with(Member { ceiling, ceiling_dates_from: None, is_capped: false, ..member });
                if next.is_sound(|member| member.wants, |member| member.ceiling) {
                    step(who, "has its ceiling raised", next);
                }
            }
            step(who, "asks for all that it may", with(Member { wants: member.ceiling, ..member }));
            let withdrew = member.awaited_since.is_some() && !self.has(Flaw::WithdrawalsAreForgotten);
            let next = with(Member { wants: member.stake, withdrew, ..member });
            if member.wants > member.stake && next.is_sound(|member| member.wants, |member| member.ceiling) {
                step(who, "takes its request back", next);
            }
            // It keeps its ceiling here, which only allows more.
            let withdrew = member.awaited_since.is_some() && !self.has(Flaw::RemovalsAreForgotten);
            let next = with(Member { wants: 0, withdrew, ..member });
            if member.stake == 0 && next.is_sound(|member| member.wants, |member| member.ceiling) {
                step(who, "is removed", next);
            }
            if m == HONEST[1] && member.stake > 0 && !member.withdrew {
                step(who, "is capped", with(Member { is_capped: true, ..member }));
            }
        }
        for lost in 1..1 << MEMBERS {
            let lost = std::array::from_fn(|m| lost >> m & 1 == 1);
            let mut next = *state;
            self.recover(&mut next, lost);
            let sits = |m: usize| state.members[m].stake > 0;
            if (0..MEMBERS).any(|m| lost[m] && !sits(m)) || !self.sits_soundly(&next) {
                continue;
            }
            step("a disaster", "unseats some", next);
            for leaver in HONEST.into_iter().filter(|&m| lost[m]) {
                let mut next = next;
                next.members[leaver].wants = 0;
                if next.is_sound(|member| member.wants, |member| member.ceiling) {
                    step("a disaster", "unseats some, and one had asked to leave", next);
                }
            }
        }
        for [removed, successor] in [HONEST, [HONEST[1], HONEST[0]]] {
            // The successor asks too late to be called.
            let replace = |mut state: State| {
                state.members[removed].wants = 0;
                state.members[successor].wants = state.members[successor].ceiling;
                state
            };
            let is_newcomer = state.members[removed].stake == 0 && state.members[removed].wants > 0;
            if !is_newcomer || !replace(*state).is_sound(|member| member.wants, |member| member.ceiling) {
                continue;
            }
            for absent in (0..1 << MEMBERS).filter(|absent| absent >> removed & 1 == 1) {
                let mut next = *state;
                self.open(&mut next);
                next.members[removed].withdrew = true;
                if self.has(Flaw::ReadmissionEndsTheWait) {
                    next.members[removed].wants = 0;
                }
                let answered = std::array::from_fn(|m| absent >> m & 1 == 0);
                let others = std::array::from_fn(|m| answered[m] || m == removed);
                let can_spare = self.has(Flaw::SpareCoversTheUncalled) && self.can_spare(&next, others);
                self.close(&mut next, answered, false, can_spare);
                step("a roll call", "ends after a newcomer was removed in it", replace(next));
            }
        }
        for absent in 0..1 << MEMBERS {
            let mut next = *state;
            self.open(&mut next);
            let (answered, mut hasty) = (std::array::from_fn(|m| absent >> m & 1 == 0), next);
            let can_spare = self.can_spare(&next, answered);
            self.close(&mut hasty, answered, true, can_spare);
            if self.sits_soundly(&hasty) {
                step("a roll call", "ends with gains that are harmless", hasty);
            }
            self.close(&mut next, answered, false, can_spare);
            step(
                "a roll call",
                if absent == 0 { "ends with every answer" } else { "ends with absences" },
                next,
            );
        }
        moves
    }

    fn broken(&self, state: &State) -> Option<&'static str> {
        state.broken.or((!self.sits_soundly(state)).then_some(THIRD))
    }

    fn settled(&self, _: &State) -> bool {
        true
    }

    fn headway(&self, _: &State) -> Vec<usize> {
        Vec::new()
    }
}
