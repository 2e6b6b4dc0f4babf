//! Stake ceilings and the seating rules, over any number of epochs.
//!
//! Four honest members each ask for one change, at any time: a cut, a leave, a rise and a join. A
//! Byzantine member asks for any stake, as often as it likes, even while a roll call is open. Any
//! set of members may miss any roll call. The governors may remove the Byzantine member and readmit
//! it, and cancel its rise. Evidence may evict it, and it may accuse anyone with a retired key. Any number of rekeying closes may come between two ordinary ones.
//!
//! Missing stake holds up nothing while it is within the *spare stake* that the governors have declared.
//!
//! Each promise is judged from the committees before and after a close, and from counters that the
//! rules do not read. The progress of a leave is a bound on closes, so it is checked as safety.

use std::cmp::Reverse;

use crate::explore::{Move, Rules};

pub const TAKEOVER: &str = "a member sits with more stake than the governors allow";
pub const HELD: &str = "a leave, a cut or an eviction waits although everyone answered";
pub const UNREPLACED: &str = "a leave does not wait for the stake that was to replace it";
pub const SHRUNK: &str =
    "those who decide who is absent shrink the honest stake below all that was asked for";
pub const USURPED: &str = "a retired key moves voting power";
pub const RETRAPPED: &str = "a member whose rise was cancelled holds up a leave again";
pub const HASTY: &str = "a recent leave is made while over a tenth is absent";
pub const STRANDED: &str = "a leave leaves no quorum that answered";
pub const TRAPPED: &str = "absentees put off an answered leave for ever";
pub const UNREMOVED: &str = "a member that answers no ordinary roll call outlasts its removal";

const MEMBERS: usize = 5;
const BYZANTINE: usize = 0;
const STAKES: [u32; MEMBERS] = [15, 50, 30, 5, 0];
const CEILINGS: [u32; MEMBERS] = [25, 50, 30, 35, 10];
const WISHES: [&[u32]; MEMBERS] = [&[0, 5, 25, 200], &[20], &[0], &[35], &[10]];
/// The closes for which a leave waits for absent members: `absences_to_remove` in the ledger.
const PATIENCE: u8 = 2;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Flaw {
    NoCeiling,
    /// No change may leave the Byzantine member with a third, in place of a ceiling on its amount.
    CeilingIsAShare,
    RemovalKeepsCeiling,
    /// A request made during the roll call that removes a member outlives the removal.
    RemovalKeepsRequest,
    /// A member that leaves just before its removal is due keeps its ceiling.
    LeaveDodgesRemoval,
    /// A removed member loses its seat although stake is missing.
    RemovalDoesNotWait,
    /// Only absent newcomers hold back a leave, and not absent rises.
    RisesIgnored,
    /// A leave waits for absent newcomers and rises only once.
    WaitForRisesOnce,
    /// Missing stake of up to a twentieth of the committee holds back nothing.
    SmallRisesIgnored,
    /// A leaver that did not answer goes although stake is missing.
    AbsentLeaversGo,
    /// A cancellation lowers the ceiling once, so a cut makes room for another rise.
    CapDoesNotFollow,
    /// Evidence evicts a member whose key has retired.
    RetiredKeysEvict,
    /// A leave waits for as long as over a tenth would be absent.
    WaitForEver,
    /// A leave needs only a quorum that answered, from its first close.
    NeverWait,
    /// A leave that has waited long enough is made whoever is absent.
    OverdueNeedsNoQuorum,
    /// Leaves are taken in order of member, and not those that have waited longest first.
    MemberOrder,
    /// An answer to a rekeying roll call lifts a removal, as an answer to an ordinary one does.
    RekeyingLiftsRemoval,
    /// A rekeying close counts as one at which a leave has waited.
    RekeyingAgesLeaves,
    /// Each absentee is set against the spare stake alone.
    SpareForEach,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Wish {
    stake: u32,
    /// For a flaw only.
    waited_for_newcomers: bool,
    waited_for_members: u8,
    /// For the promises only: the closes that it has been before, up to `PATIENCE`.
    age: u8,
    /// For the promises only: the closes that put it off although no stake was missing, and a quorum would have remained.
    put_off: u8,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
enum Sanction {
    None,
    /// The governors carried a removal while the roll call was open.
    RemovalDecided,
    RemovalDue,
    Evicted,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
pub struct State {
    stakes: [u32; MEMBERS],
    wishes: [Option<Wish>; MEMBERS],
    /// The Byzantine member's. The honest ones never ask for more than theirs.
    ceiling: u32,
    sanction: Sanction,
    /// The governors have cancelled its rise, and have not set its ceiling since.
    is_capped: bool,
    /// For the promises only: the most that the governors mean the Byzantine member to have.
    allowed: u32,
    /// For the promises only: the next ordinary roll call is the Byzantine member's last chance to answer.
    is_last_chance: bool,
    broken: Option<&'static str>,
}

type Answers = [bool; MEMBERS];

impl State {
    fn wants(&self, member: usize) -> u32 {
        match self.wishes[member] {
            Some(wish) => wish.stake,
            None => self.stakes[member],
        }
    }

    fn is_expelled(&self, member: usize, answered: Answers) -> bool {
        member == BYZANTINE
            && match self.sanction {
                Sanction::Evicted => true,
                Sanction::RemovalDue => !answered[member],
                Sanction::None | Sanction::RemovalDecided => false,
            }
    }

    fn cutters(&self, answered: Answers) -> Vec<usize> {
        (0..MEMBERS).filter(|&m| self.wants(m) < self.stakes[m] && !self.is_expelled(m, answered)).collect()
    }

    /// The stake that the unanswered joins and rises of `members` would have added.
    fn missing(&self, answered: Answers, members: impl Fn(usize) -> bool) -> u32 {
        (0..MEMBERS)
            .filter(|&m| !self.is_expelled(m, answered) && !answered[m] && members(m))
            .map(|m| self.wants(m).saturating_sub(self.stakes[m]))
            .sum()
    }

    /// Lowers the Byzantine member's ceiling to its stake, and drops any request for more.
    fn cap(&mut self) {
        self.ceiling = self.stakes[BYZANTINE];
        self.wishes[BYZANTINE].take_if(|wish| wish.stake > self.ceiling);
    }
}

/// Whether the members that did not answer hold over a tenth, and whether the rest are a quorum.
fn attendance(stakes: [u32; MEMBERS], answered: Answers) -> (bool, bool) {
    let total: u32 = stakes.iter().sum();
    let absent: u32 = (0..MEMBERS).filter(|&m| !answered[m]).map(|m| stakes[m]).sum();
    (10 * absent > total, total - absent > 2 * total / 3)
}

fn with(mut stakes: [u32; MEMBERS], member: usize, stake: u32) -> [u32; MEMBERS] {
    stakes[member] = stake;
    stakes
}

/// Enough for the honest rise or the join, and not for both.
pub const SPARE: u32 = 30;

/// A flaw, and the spare stake.
pub struct Seating(pub Option<Flaw>, pub u32);

impl Seating {
    fn has(&self, flaw: Flaw) -> bool {
        self.0 == Some(flaw)
    }

    fn ask(&self, state: &State, member: usize, stake: u32) -> Option<Wish> {
        let ceiling = match member {
            BYZANTINE if state.sanction == Sanction::Evicted => return None,
            BYZANTINE => state.ceiling,
            _ => CEILINGS[member],
        };
        let is_allowed = stake <= ceiling || self.has(Flaw::NoCeiling);
        let is_new = stake != state.wants(member) && stake != state.stakes[member];
        (is_allowed && is_new).then_some(Wish { stake, ..Wish::default() })
    }

    /// The rules. `late` is what the Byzantine member asked for while the roll call was open.
    fn close(&self, before: &State, answered: Answers, late: Option<Wish>) -> State {
        let mut next = *before;
        let removal_waits = before.sanction != Sanction::Evicted
            && before.missing(answered, |_| true) > self.1
            && !self.has(Flaw::RemovalDoesNotWait);
        for member in 0..MEMBERS {
            if before.is_expelled(member, answered) {
                if !removal_waits {
                    (next.stakes[member], next.wishes[member]) = (0, None);
                }
            } else if answered[member] && before.wants(member) > before.stakes[member] {
                (next.stakes[member], next.wishes[member]) = (before.wants(member), None);
            }
        }
        self.make_cuts(before, answered, &mut next);

        next.wishes[BYZANTINE] = late.or(next.wishes[BYZANTINE]);
        let is_being_removed = !answered[BYZANTINE]
            && matches!(before.sanction, Sanction::RemovalDecided | Sanction::RemovalDue);
        if is_being_removed && next.stakes[BYZANTINE] == 0 {
            next.allowed = 0;
            let dodges = before.sanction != Sanction::RemovalDue;
            if !(self.has(Flaw::RemovalKeepsCeiling) || dodges && self.has(Flaw::LeaveDodgesRemoval)) {
                next.ceiling = 0;
            }
            if !self.has(Flaw::RemovalKeepsRequest) {
                next.wishes[BYZANTINE] = None;
            }
        }
        if next.is_capped && !self.has(Flaw::CapDoesNotFollow) {
            next.cap();
        }
        next.sanction = match before.sanction {
            Sanction::Evicted => Sanction::Evicted,
            _ if is_being_removed && next.stakes[BYZANTINE] > 0 => Sanction::RemovalDue,
            _ => Sanction::None,
        };
        next
    }

    /// The rules of a rekeying close. Of all that this model holds, it changes only the seat of an evicted member.
    fn rekey(&self, before: &State) -> State {
        let mut next = *before;
        match before.sanction {
            Sanction::Evicted => next.stakes[BYZANTINE] = 0,
            _ if self.has(Flaw::RekeyingLiftsRemoval) => next.sanction = Sanction::None,
            _ => {}
        }
        if self.has(Flaw::RekeyingAgesLeaves) {
            for wish in next.wishes.iter_mut().flatten() {
                wish.waited_for_members = PATIENCE.min(wish.waited_for_members + 1);
            }
        }
        next
    }

    fn make_cuts(&self, before: &State, answered: Answers, next: &mut State) {
        let missing =
            before.missing(answered, |member| before.stakes[member] == 0 || !self.has(Flaw::RisesIgnored));
        let intended: u32 = (0..MEMBERS).map(|member| before.wants(member)).sum();
        let lacks_stake = match self.0 {
            Some(Flaw::SmallRisesIgnored) => missing > intended / 20,
            Some(Flaw::SpareForEach) => {
                (0..MEMBERS).any(|one| before.missing(answered, |m| m == one) > self.1)
            }
            _ => missing > self.1,
        };
        let mut cutters = before.cutters(answered);
        cutters.sort_by_key(|&member| {
            let waited = before.wishes[member].map_or(0, |wish| wish.waited_for_members);
            let priority = if self.has(Flaw::MemberOrder) { 0 } else { waited };
            (answered[member], Reverse(priority))
        });
        for member in cutters {
            let wish = next.wishes[member].as_mut().expect("it asked for a cut");
            let after = with(next.stakes, member, wish.stake);
            let (many_absent, has_quorum) = attendance(after, answered);
            let is_overdue = match self.0 {
                Some(Flaw::WaitForEver) => false,
                Some(Flaw::NeverWait) => true,
                _ => wish.waited_for_members >= PATIENCE,
            };
            let strands =
                if is_overdue { !has_quorum && !self.has(Flaw::OverdueNeedsNoQuorum) } else { many_absent };
            if self.has(Flaw::CeilingIsAShare) && 3 * after[BYZANTINE] >= after.iter().sum() {
                continue;
            }
            let is_exempt =
                wish.waited_for_newcomers || (!answered[member] && self.has(Flaw::AbsentLeaversGo));
            if lacks_stake && !is_exempt {
                wish.waited_for_newcomers = self.has(Flaw::WaitForRisesOnce);
            } else if answered[member] && strands {
                wish.waited_for_members = PATIENCE.min(wish.waited_for_members + 1);
            } else {
                (next.stakes, next.wishes[member]) = (after, None);
            }
        }
    }
}

/// The promises. It notes in `next` the one that this close broke, if any.
fn judge(before: &State, answered: Answers, late: Option<Wish>, spare: u32, next: &mut State) {
    let (many_absent, has_quorum) = attendance(next.stakes, answered);
    let mut broken = Vec::new();
    let mut demand = |holds: bool, promise| broken.extend((!holds).then_some(promise));
    demand(next.stakes[BYZANTINE] <= next.allowed, TAKEOVER);
    demand(before.sanction != Sanction::Evicted || next.stakes[BYZANTINE] == 0, HELD);
    let lacks_stake = before.missing(answered, |_| true) > spare;
    if before.is_last_chance && !answered[BYZANTINE] && before.sanction != Sanction::Evicted {
        // The ledger cannot tell that it is not an honest member that was kept out.
        demand(!lacks_stake || next.stakes[BYZANTINE] == before.stakes[BYZANTINE], UNREPLACED);
        demand(lacks_stake || next.stakes[BYZANTINE] == 0, UNREMOVED);
    }
    next.is_last_chance = next.sanction == Sanction::RemovalDue;
    demand(!before.is_capped || before.missing(answered, |member| member == BYZANTINE) == 0, RETRAPPED);
    // By induction, the honest stake never falls below the least that it was or was asked to be, less the spare.
    let honest =
        |stake: &dyn Fn(usize) -> u32| (0..MEMBERS).filter(|&m| m != BYZANTINE).map(stake).sum::<u32>();
    let least = honest(&|m| before.stakes[m]).min(honest(&|m| before.wants(m)).saturating_sub(spare));
    demand(honest(&|m| next.stakes[m]) >= least, SHRUNK);
    for member in before.cutters(answered) {
        let asked = before.wishes[member].expect("it asked for a cut");
        if next.stakes[member] == asked.stake {
            demand(!lacks_stake, UNREPLACED);
            if answered[member] {
                demand(has_quorum, STRANDED);
                demand(asked.age >= PATIENCE || !many_absent, HASTY);
            }
            continue;
        }
        demand(answered.contains(&false), HELD);
        let is_replaced = member == BYZANTINE && late.is_some();
        if let Some(wish) = next.wishes[member].as_mut().filter(|_| !is_replaced) {
            let (_, keeps_quorum) = attendance(with(next.stakes, member, wish.stake), answered);
            wish.age = PATIENCE.min(wish.age + 1);
            wish.put_off += u8::from(answered[member] && keeps_quorum && !lacks_stake);
            demand(wish.put_off <= PATIENCE, TRAPPED);
        }
    }
    next.broken = broken.first().copied();
}

impl Rules for Seating {
    type State = State;

    fn start(&self) -> State {
        State {
            stakes: STAKES,
            wishes: [None; MEMBERS],
            ceiling: CEILINGS[BYZANTINE],
            sanction: Sanction::None,
            is_capped: false,
            allowed: CEILINGS[BYZANTINE],
            is_last_chance: false,
            broken: None,
        }
    }

    fn moves(&self, state: &State) -> Vec<Move<State>> {
        let mut moves = Vec::new();
        if state.broken.is_some() {
            return moves;
        }
        let mut step = |who, does, next| {
            moves.push(Move { who, does, fair: false, next });
        };
        let askers = [
            ("the Byzantine member", "asks for another stake"),
            ("an honest member", "asks for a cut"),
            ("an honest member", "asks to leave"),
            ("an honest member", "asks for a rise"),
            ("a newcomer", "asks to join"),
        ];
        for (member, (who, does)) in askers.into_iter().enumerate() {
            for &stake in WISHES[member] {
                if let Some(wish) = self.ask(state, member, stake) {
                    let mut next = *state;
                    next.wishes[member] = Some(wish);
                    step(who, does, next);
                }
            }
        }

        if state.sanction == Sanction::None && state.stakes[BYZANTINE] > 0 {
            for sanction in [Sanction::RemovalDecided, Sanction::RemovalDue] {
                let is_last_chance = sanction == Sanction::RemovalDue;
                step("the governors", "remove it", State { sanction, is_last_chance, ..*state });
            }
            let mut next = *state;
            (next.sanction, next.wishes[BYZANTINE]) = (Sanction::Evicted, None);
            step("evidence", "convicts it", next);
        }
        if !state.is_capped && state.allowed > 0 && state.sanction != Sanction::Evicted {
            let mut next = State { is_capped: true, ..*state };
            next.cap();
            step("the governors", "cancel its rise", next);
        }
        for victim in (0..MEMBERS).filter(|&member| member != BYZANTINE && state.stakes[member] > 0) {
            let mut next = *state;
            if self.has(Flaw::RetiredKeysEvict) {
                next.stakes[victim] = 0;
            }
            next.broken = (next.stakes != state.stakes).then_some(USURPED);
            step("the Byzantine member", "accuses an honest one with a retired key", next);
        }
        if state.allowed == 0 || state.is_capped {
            let mut next = State { is_capped: false, ..*state };
            (next.ceiling, next.allowed) = (CEILINGS[BYZANTINE], CEILINGS[BYZANTINE]);
            step("the governors", "readmit it", next);
        }

        step("the Byzantine member", "asks for a rekeying close, and answers it", self.rekey(state));

        let rejoin = self.ask(state, BYZANTINE, CEILINGS[BYZANTINE]);
        for absent in 0..1 << MEMBERS {
            let answered = std::array::from_fn(|member| absent >> member & 1 == 0);
            let does = match absent {
                0 => "ends with every answer",
                1 => "ends without the Byzantine member's answer",
                _ => "ends with honest members absent",
            };
            for late in std::iter::once(None).chain(rejoin.map(Some)) {
                let mut next = self.close(state, answered, late);
                judge(state, answered, late, self.1, &mut next);
                step("a roll call", does, next);
            }
        }
        moves
    }

    fn broken(&self, state: &State) -> Option<&'static str> {
        state.broken
    }

    fn settled(&self, _: &State) -> bool {
        true
    }

    fn headway(&self, _: &State) -> Vec<usize> {
        Vec::new()
    }
}
