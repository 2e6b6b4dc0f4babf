//! Checks each epoch's next committee against the roll call on the log, with none of the ledger's code.

use std::collections::{BTreeMap, BTreeSet};

use epochal_ledger::Rules;
use epochal_protocol::{Content, Entry, MemberId, Operation, Outcome, Seat, Sender, VotingKey};

use crate::Verdict;

/// The requests and answers so far that bear on the next committee.
#[derive(Default)]
pub struct Seating {
    /// The stake that each member has asked for and not yet got; zero to leave.
    asked: BTreeMap<MemberId, u64>,
    /// For each change that the last close put off: the stake, and how many closes in a row have put it off.
    put_off: BTreeMap<MemberId, (u64, u32)>,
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
    answers: BTreeMap<MemberId, VotingKey>,
    said_close: BTreeSet<MemberId>,
}

impl Seating {
    /// Takes the next entry of the log, and checks it if it closes an epoch.
    pub fn follow(&mut self, entry: &Entry, sitting: &[Seat], accused: &BTreeSet<MemberId>) -> Verdict {
        let epoch = entry.epoch;
        match &entry.content {
            Content::Request { request, outcome: Outcome::Done | Outcome::Moved(_) } => {
                self.note(request.id().sender, request.operation())
            }
            Content::Request { .. } | Content::Expired(_) | Content::DayEnd { .. } => {}
            Content::RollCall => {
                ensure!(self.open.is_none(), Committees, "epoch {epoch} has two roll calls");
                let frozen = if self.rekeys_only { BTreeMap::new() } else { self.asked.clone() };
                let unchanged =
                    self.put_off.iter().filter(|(member, (stake, _))| frozen.get(member) == Some(stake));
                let waited = unchanged.map(|(&member, &(_, closes))| (member, closes)).collect();
                self.open =
                    Some(RollCall { frozen, waited, answers: BTreeMap::new(), said_close: BTreeSet::new() });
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
                }
                self.asked.retain(|&member, stake| stake_of(next, member) != *stake);
            }
            Content::Close { next, .. } => {
                let call =
                    self.open.take().ok_or_else(|| broken!(Committees, "epoch {epoch} had no roll call"))?;
                if let Some(flaw) = call.flaw(sitting, next, accused) {
                    return Err(broken!(Committees, "the close of epoch {epoch} {flaw}"));
                }
                if std::mem::take(&mut self.rekeys_only) {
                    return Ok(());
                }
                let unmet = call.frozen.iter().filter(|&(&member, &stake)| stake_of(next, member) != stake);
                self.put_off =
                    unmet.map(|(&member, &stake)| (member, (stake, call.waited(member) + 1))).collect();
                self.asked.retain(|&member, stake| stake_of(next, member) != *stake);
            }
        }
        Ok(())
    }

    fn note(&mut self, sender: Sender, operation: Operation) {
        match (sender, operation, &mut self.open) {
            (Sender::Operator(member), Operation::SetStake { stake, .. }, _) => {
                self.asked.insert(member, stake.0);
            }
            (Sender::Operator(member), Operation::Leave, _) => {
                self.asked.insert(member, 0);
            }
            (_, Operation::RequestRekey { .. }, _) => self.rekeys_only = true,
            (Sender::Node(member), Operation::Answer { key, .. }, Some(call)) => {
                call.answers.insert(member, key);
            }
            (Sender::Node(member), Operation::Close { .. }, Some(call)) => {
                call.said_close.insert(member);
            }
            _ => {}
        }
    }
}

impl RollCall {
    fn waited(&self, member: MemberId) -> u32 {
        self.waited.get(&member).copied().unwrap_or(0)
    }

    fn flaw(&self, sitting: &[Seat], next: &[Seat], accused: &BTreeSet<MemberId>) -> Option<String> {
        let answered = |member| self.answers.contains_key(&member);
        let weigh = |seats: &[Seat], counts: &dyn Fn(MemberId) -> bool| -> u64 {
            seats.iter().filter(|seat| counts(seat.member)).map(|seat| seat.stake.0).sum()
        };
        let joiners = self.frozen.iter().filter(|(_, stake)| **stake > 0).map(|(&member, _)| member);
        let all_answered = sitting
            .iter()
            .map(|seat| seat.member)
            .chain(joiners)
            .all(|member| answered(member) || accused.contains(&member));
        let impatient = weigh(sitting, &|member| self.said_close.contains(&member));
        if !all_answered && 3 * impatient <= 2 * weigh(sitting, &|_| true) {
            return Some("came before all had answered or a quorum had said so".into());
        }
        let mut shrinkers = Vec::new();
        for member in sitting.iter().chain(next).map(|seat| seat.member) {
            let (before, after) = (stake_of(sitting, member), stake_of(next, member));
            let key =
                |seats: &[Seat]| seats.iter().find(|seat| seat.member == member).map(|seat| seat.voting_key);
            if accused.contains(&member) {
                match after {
                    0 => continue,
                    _ => return Some(format!("seats member {member}, which signed twice")),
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
                return Some(format!("seats member {member} with the wrong key"));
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
