//! Checks each epoch's next committee against the roll call on the log, with none of the ledger's code.

use std::collections::{BTreeMap, BTreeSet};

use epochal_ledger::Rules;
use epochal_protocol::{
    Content, Entry, MemberId, Motion, Operation, Outcome, PublicKey, Seat, Sender, VotingKey,
};

use crate::Verdict;

/// The requests and answers so far that bear on the next committee.
#[derive(Default)]
pub struct Seating {
    /// The stake that each member has asked for and not yet got; zero to leave.
    asked: BTreeMap<MemberId, u64>,
    /// For each change that the last close put off: the stake, and how many closes in a row have put it off.
    put_off: BTreeMap<MemberId, (u64, u32)>,
    /// The node key that each member last asked for, which alone may answer for it.
    node_keys: BTreeMap<MemberId, PublicKey>,
    /// Those whose join or rise the governors have cancelled, and that may ask for no more than they have.
    capped: BTreeSet<MemberId>,
    /// For each seated member, how many ordinary roll calls in a row it has missed.
    absences: BTreeMap<MemberId, u32>,
    /// The seated members that the governors have decided to remove, and how many ordinary roll calls had opened by then.
    removals: BTreeMap<MemberId, u64>,
    /// How many ordinary roll calls have opened.
    roll_calls: u64,
    /// The first of them after the governors last set each ceiling. Those of genesis are older than any.
    allowed_at: BTreeMap<MemberId, u64>,
    /// The first of them after the last recovery, from which every older ceiling dates too.
    recovered_at: u64,
    /// The first of them to freeze each join or rise that has yet to be made.
    awaited_since: BTreeMap<MemberId, u64>,
    /// The same for those that have then asked for less, until a close at which no stake is missing.
    withdrawn: BTreeMap<MemberId, u64>,
    open: Option<RollCall>,
    /// Whether a validator asked for this epoch's close, which then changes no stake and makes no leave older.
    rekeys_only: bool,
    /// Whether the last entry was a recovery.
    is_recovering: bool,
}

struct RollCall {
    frozen: BTreeMap<MemberId, u64>,
    /// How many closes have put off each frozen change.
    waited: BTreeMap<MemberId, u32>,
    /// The voting key that each offered, and the node that has it.
    answers: BTreeMap<MemberId, (VotingKey, PublicKey)>,
    /// Those that answered, and then asked for another node key, and the newcomers that were removed.
    voided: BTreeSet<MemberId>,
    /// The newcomers that it called.
    newcomers: BTreeSet<MemberId>,
    said_close: BTreeSet<MemberId>,
}

impl Seating {
    /// Takes the next entry of the log, and checks it if it closes an epoch.
    pub fn follow(&mut self, entry: &Entry, sitting: &[Seat], evicted: &BTreeSet<MemberId>) -> Verdict {
        let epoch = entry.epoch;
        match &entry.content {
            Content::Request { request, outcome: Outcome::Done | Outcome::Moved(_) } => {
                self.note(request.id().sender, request.key(), request.operation(), sitting)?
            }
            Content::Request { request, outcome: Outcome::Created(member) }
                if matches!(request.operation(), Operation::Approve(Motion::Admit { .. })) =>
            {
                self.allowed_at.insert(MemberId(*member as u32), self.roll_calls + 1);
            }
            Content::Request { .. }
            | Content::Expired(_)
            | Content::SaltedExpired(..)
            | Content::DayEnd { .. } => {}
            Content::RollCall => {
                ensure!(self.open.is_none(), Committees, "epoch {epoch} has two roll calls");
                let frozen = if self.rekeys_only { BTreeMap::new() } else { self.asked.clone() };
                if !self.rekeys_only {
                    self.roll_calls += 1;
                    let gains = frozen.iter().filter(|&(&member, &stake)| stake > stake_of(sitting, member));
                    let since = |member| *self.awaited_since.get(member).unwrap_or(&self.roll_calls);
                    self.awaited_since = gains.map(|(member, _)| (*member, since(member))).collect();
                }
                let unchanged =
                    self.put_off.iter().filter(|(member, (stake, _))| frozen.get(member) == Some(stake));
                let waited = unchanged.map(|(&member, &(_, closes))| (member, closes)).collect();
                let joins =
                    frozen.iter().filter(|&(&member, &stake)| stake > 0 && stake_of(sitting, member) == 0);
                self.open = Some(RollCall {
                    newcomers: joins.map(|(&member, _)| member).collect(),
                    frozen,
                    waited,
                    answers: BTreeMap::new(),
                    voided: BTreeSet::new(),
                    said_close: BTreeSet::new(),
                });
            }
            Content::DisasterRecovery => {
                (self.open, self.rekeys_only, self.is_recovering) = (None, false, true)
            }
            Content::Close { next, .. } if std::mem::take(&mut self.is_recovering) => {
                for seat in next {
                    let is_same = |old: &Seat| *seat == Seat { voting_key: seat.voting_key, ..old.clone() };
                    let is_reseated =
                        sitting.iter().any(|old| is_same(old) && old.voting_key != seat.voting_key);
                    ensure!(is_reseated, Committees, "the recovery of epoch {epoch} gives {seat:?}");
                }
                for lost in sitting.iter().filter(|seat| stake_of(next, seat.member) == 0) {
                    self.asked.entry(lost.member).or_insert(lost.stake.0);
                    self.capped.remove(&lost.member);
                }
                self.recovered_at = self.roll_calls + 1;
                self.asked.retain(|&member, stake| stake_of(next, member) != *stake);
                self.count_absences(next, |member| stake_of(next, member) > 0);
            }
            Content::Close { next, .. } => {
                let call =
                    self.open.take().ok_or_else(|| broken!(Committees, "epoch {epoch} had no roll call"))?;
                let answered = |member| call.answers.contains_key(&member);
                let is_due =
                    |&(&member, &decided): &(&MemberId, &u64)| decided < self.roll_calls && !answered(member);
                let removed = self.removals.iter().filter(is_due).map(|(&member, _)| member);
                let removed = BTreeSet::from_iter(removed.filter(|_| !self.rekeys_only));
                // A removed member's own rise is not missing, and its seat ends only if no other is.
                let expelled = evicted | &removed;
                let lacks_stake = call.lacks_stake(sitting, &expelled);
                let unseated = if lacks_stake { evicted } else { &expelled };
                self.withdrawn
                    .retain(|member, _| !evicted.contains(member) && (lacks_stake || self.rekeys_only));
                let flaw = call.flaw(sitting, next, unseated, lacks_stake);
                if let Some(flaw) = flaw.or(self.hasty_gain(&call, sitting, next, &expelled)) {
                    return Err(broken!(Committees, "the close of epoch {epoch} {flaw}"));
                }
                if std::mem::take(&mut self.rekeys_only) {
                    return Ok(());
                }
                self.count_absences(next, answered);
                self.awaited_since.retain(|&member, _| stake_of(next, member) <= stake_of(sitting, member));
                // Every ceiling counts on the stake that a harmless gain did not wait for.
                let gains = next.iter().filter(|seat| seat.stake.0 > stake_of(sitting, seat.member));
                let newest = gains.map(|seat| self.ceiling_date(seat.member)).max();
                self.awaited_since
                    .values_mut()
                    .chain(self.withdrawn.values_mut())
                    .filter(|since| Some(**since) <= newest)
                    .for_each(|it| *it = 0);
                let unmet = call.frozen.iter().filter(|&(&member, &stake)| stake_of(next, member) != stake);
                self.put_off =
                    unmet.map(|(&member, &stake)| (member, (stake, call.waited(member) + 1))).collect();
                self.asked.retain(|member, stake| {
                    !self.capped.contains(member) || *stake < stake_of(next, *member)
                });
                self.asked.retain(|&member, stake| stake_of(next, member) != *stake);
            }
        }
        Ok(())
    }

    fn ceiling_date(&self, member: MemberId) -> u64 {
        self.recovered_at.max(self.allowed_at.get(&member).copied().unwrap_or(0))
    }

    /// A removal ends with the run of absences, or with the seat, and then takes with it whatever the member has asked for.
    fn count_absences(&mut self, next: &[Seat], attended: impl Fn(MemberId) -> bool) {
        let absent = next.iter().map(|seat| seat.member).filter(|&member| !attended(member));
        self.absences = absent.map(|member| (member, self.absences.get(&member).unwrap_or(&0) + 1)).collect();
        let stays =
            |member| !self.removals.contains_key(&member) || attended(member) || stake_of(next, member) > 0;
        self.asked.retain(|&member, _| stays(member));
        self.removals.retain(|member, _| self.absences.contains_key(member));
    }

    /// Finds a gain that was made without stake on which its ceiling may have counted.
    fn hasty_gain(
        &self,
        call: &RollCall,
        sitting: &[Seat],
        next: &[Seat],
        evicted: &BTreeSet<MemberId>,
    ) -> Option<String> {
        let is_missing = |member: &MemberId| {
            let got = stake_of(next, *member).max(stake_of(sitting, *member));
            call.frozen.get(member).is_some_and(|&stake| stake > got) && !evicted.contains(member)
        };
        let missing = self.awaited_since.iter().filter(|(member, _)| is_missing(member));
        let (absentee, since) = missing.chain(&self.withdrawn).min_by_key(|&(_, since)| since)?;
        let mut gains = next.iter().filter(|seat| seat.stake.0 > stake_of(sitting, seat.member));
        let Seat { member, .. } = gains.find(|seat| self.ceiling_date(seat.member) >= *since)?;

        let mut stakes: Vec<_> = sitting.iter().map(|seat| seat.stake.0).collect();
        stakes.sort();
        let total = |stakes: &[u64]| stakes.iter().sum::<u64>();
        let seats = (0..stakes.len()).rfind(|&seats| 3 * total(&stakes[..seats]) < total(&stakes))?;
        let gained: u64 =
            next.iter().map(|seat| seat.stake.0.saturating_sub(stake_of(sitting, seat.member))).sum();
        let worst = total(&stakes[stakes.len() - seats..]) + gained;
        (3 * worst >= next.iter().map(|seat| seat.stake.0).sum()).then(|| {
            format!("raises the stake of member {member} while that of member {absentee} is missing")
        })
    }

    fn ask(&mut self, member: MemberId, stake: u64, sitting: &[Seat]) {
        self.withdraw_to(member, stake, sitting);
        self.asked.insert(member, stake);
    }

    fn withdraw_to(&mut self, member: MemberId, stake: u64, sitting: &[Seat]) {
        if self.asked.get(&member) > Some(&stake.max(stake_of(sitting, member)))
            && let Some(&since) = self.awaited_since.get(&member)
        {
            self.withdrawn.entry(member).or_insert(since);
            // A join that was cancelled during the roll call is missing from it again.
            if let Some(call) = &mut self.open
                && call.newcomers.contains(&member)
                && !call.frozen.contains_key(&member)
            {
                call.frozen.insert(member, 1);
                call.answers.remove(&member);
                call.voided.insert(member);
            }
        }
    }

    fn note(&mut self, sender: Sender, signer: PublicKey, operation: Operation, sitting: &[Seat]) -> Verdict {
        match (sender, operation, &mut self.open) {
            (Sender::Operator(member), Operation::SetStake { stake, .. }, _) => {
                self.ask(member, stake.0, sitting)
            }
            (Sender::Operator(member), Operation::Leave, _) => self.ask(member, 0, sitting),
            (_, Operation::RequestRekey { .. }, _) => self.rekeys_only = true,
            (Sender::Node(member), Operation::Answer { key, .. }, Some(call)) => {
                let may_answer = self.node_keys.get(&member).is_none_or(|&named| named == signer);
                ensure!(may_answer, Committees, "a replaced node key answered for member {member}");
                if !call.voided.contains(&member) {
                    call.answers.insert(member, (key, signer));
                }
            }
            (Sender::Operator(member), Operation::RotateNodeKey { key, .. }, open) => {
                self.node_keys.insert(member, key);
                if let Some(call) = open
                    && call.answers.get(&member).is_some_and(|&(_, node)| node != key)
                {
                    call.answers.remove(&member);
                    call.voided.insert(member);
                }
            }
            (_, Operation::Approve(Motion::Remove { member }), _) if stake_of(sitting, member) > 0 => {
                let is_absent = self.absences.get(&member) >= Some(&Rules::default().absences_to_remove);
                ensure!(is_absent, Committees, "member {member} is removed, though it has not been absent");
                self.removals.insert(member, self.roll_calls);
                self.withdraw_to(member, 0, sitting);
            }
            (_, Operation::Approve(Motion::Remove { member }), open) => {
                // If its join is frozen, that is now an unanswered one.
                if let Some(call) = open {
                    call.answers.remove(&member);
                    call.voided.insert(member);
                }
                self.withdraw_to(member, 0, sitting);
                self.capped.insert(member);
                self.asked.remove(&member);
            }
            (_, Operation::Approve(Motion::CancelJoin { member }), open) => {
                self.capped.insert(member);
                if self.withdrawn.remove(&member).is_some() {
                    self.awaited_since.remove(&member);
                }
                for wishes in open.iter_mut().map(|call| &mut call.frozen).chain([&mut self.asked]) {
                    wishes.retain(|&of, stake| of != member || *stake <= stake_of(sitting, member));
                }
                // A leave or a cut that was frozen stands again.
                if let Some(&stake) = open.as_ref().and_then(|call| call.frozen.get(&member)) {
                    self.asked.entry(member).or_insert(stake);
                }
            }
            (_, Operation::Approve(Motion::SetCeiling { member, .. }), _) => {
                self.capped.remove(&member);
                self.allowed_at.insert(member, self.roll_calls + 1);
            }
            (Sender::Node(member), Operation::Close { .. }, Some(call)) => {
                call.said_close.insert(member);
            }
            _ => {}
        }
        Ok(())
    }
}

impl RollCall {
    fn waited(&self, member: MemberId) -> u32 {
        self.waited.get(&member).copied().unwrap_or(0)
    }

    /// Whether a join or a rise is unanswered.
    fn lacks_stake(&self, sitting: &[Seat], expelled: &BTreeSet<MemberId>) -> bool {
        self.frozen.iter().any(|(member, &stake)| {
            stake > stake_of(sitting, *member)
                && !self.answers.contains_key(member)
                && !expelled.contains(member)
        })
    }

    fn flaw(
        &self,
        sitting: &[Seat],
        next: &[Seat],
        evicted: &BTreeSet<MemberId>,
        is_stake_missing: bool,
    ) -> Option<String> {
        let answered = |member| self.answers.contains_key(&member);
        let weigh = |seats: &[Seat], counts: &dyn Fn(MemberId) -> bool| -> u64 {
            seats.iter().filter(|seat| counts(seat.member)).map(|seat| seat.stake.0).sum()
        };
        let joiners = self.frozen.iter().filter(|(_, stake)| **stake > 0).map(|(&member, _)| member);
        let all_answered = sitting
            .iter()
            .map(|seat| seat.member)
            .chain(joiners)
            .all(|member| answered(member) || self.voided.contains(&member) || evicted.contains(&member));
        let impatient = weigh(sitting, &|member| self.said_close.contains(&member));
        if !all_answered && 3 * impatient <= 2 * weigh(sitting, &|_| true) {
            return Some("came before all had answered or a quorum had said so".into());
        }
        let mut shrinkers = Vec::new();
        for member in sitting.iter().chain(next).map(|seat| seat.member) {
            let (before, after) = (stake_of(sitting, member), stake_of(next, member));
            let key = |seats: &[Seat]| {
                seats.iter().find(|seat| seat.member == member).map(|seat| (seat.voting_key, seat.node_key))
            };
            if evicted.contains(&member) {
                match after {
                    0 => continue,
                    _ => return Some(format!("seats member {member}, which was evicted or removed")),
                }
            }
            if after < before && answered(member) {
                shrinkers.push(member);
            }
            if after != before && self.frozen.get(&member) != Some(&after) {
                return Some(format!(
                    "gives member {member} a stake of {after}, which it had not asked for in time"
                ));
            } else if after > before && !answered(member) {
                return Some(format!("raises the stake of member {member}, which did not answer"));
            } else if after > 0 && key(next) != self.answers.get(&member).copied().or(key(sitting)) {
                return Some(format!("seats member {member} with the wrong keys"));
            } else if after < before && is_stake_missing {
                return Some(format!(
                    "lets member {member} give up stake while a join or a rise is unanswered"
                ));
            }
        }
        let (absent, total) = (weigh(next, &|member| !answered(member)), weigh(next, &|_| true));
        let is_recent = |&member: &MemberId| self.waited(member) < Rules::default().absences_to_remove;
        if shrinkers.iter().any(is_recent) && 10 * absent > total {
            Some("lets live stake go before it is overdue, and leaves over a tenth with the absent".into())
        } else if !shrinkers.is_empty() && 3 * absent >= total {
            Some("lets live stake go, and leaves no quorum that answered".into())
        } else {
            None
        }
    }
}

fn stake_of(seats: &[Seat], member: MemberId) -> u64 {
    seats.iter().find(|seat| seat.member == member).map_or(0, |seat| seat.stake.0)
}
