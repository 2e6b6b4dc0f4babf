//! A model of membership, built from the log: who has a seat, who asked for what stake, and who answered the roll
//! call.

use std::collections::{BTreeMap, BTreeSet};

use epochal_protocol::{
    Content, Entry, MemberId, Motion, Operation, Outcome, Seat, Sender, Stake, VotingKey,
};

#[derive(Default)]
pub(crate) struct Members {
    seats: BTreeMap<MemberId, Seat>,
    /// The stake that each last asked for. To leave is to ask for none.
    asked: BTreeMap<MemberId, Stake>,
    /// The same as it stood when the open roll call began.
    frozen: BTreeMap<MemberId, Stake>,
    /// Whether the next roll call only renews the voting keys, and so freezes nothing.
    rekey_requested: bool,
    answers: BTreeMap<MemberId, VotingKey>,
    key_holders: BTreeMap<VotingKey, MemberId>,
    evicted: BTreeSet<MemberId>,
    /// Those that the governors have decided to remove, and that have not answered since.
    being_removed: BTreeSet<MemberId>,
    /// The ceilings that the log has set. The history does not give those of genesis.
    ceilings: BTreeMap<MemberId, Stake>,
}

impl Members {
    pub fn new(founders: &[Seat]) -> Self {
        let mut members = Self::default();
        members.seat(founders);
        members
    }

    pub fn follow(&mut self, entry: &Entry) {
        match &entry.content {
            Content::RollCall if self.rekey_requested => self.rekey_requested = false,
            Content::RollCall => self.frozen = self.asked.clone(),
            Content::Close { next, .. } => self.seat(next),
            // Those that a recovery unseats keep their bonds, and are taken to ask for their seats back.
            Content::DisasterRecovery => {
                for seat in self.seats.values() {
                    self.asked.entry(seat.member).or_insert(seat.stake);
                }
            }
            Content::Expired(_) | Content::DayEnd { .. } => {}
            Content::Request { request, outcome } => match request.id().sender {
                Sender::Client(_) => {}
                sender if matches!(outcome, Outcome::Done | Outcome::Moved(_)) => {
                    self.grant(sender, request.operation())
                }
                _ => self.admit(&request.operation(), outcome),
            },
        }
    }

    fn seat(&mut self, seats: &[Seat]) {
        self.seats = seats.iter().map(|seat| (seat.member, seat.clone())).collect();
        self.key_holders.extend(seats.iter().map(|seat| (seat.voting_key, seat.member)));
        for member in std::mem::take(&mut self.being_removed) {
            if self.answers.contains_key(&member) {
                continue;
            }
            if self.seats.contains_key(&member) {
                self.being_removed.insert(member);
            } else {
                self.ceilings.insert(member, Stake(0));
                self.asked.remove(&member);
            }
        }
        self.frozen.clear();
        self.answers.clear();
    }

    fn admit(&mut self, operation: &Operation, outcome: &Outcome) {
        if let Operation::Approve(Motion::Admit { ceiling: Some(ceiling), .. }) = operation
            && let Outcome::Created(member) = outcome
        {
            self.ceilings.insert(MemberId(*member as u32), *ceiling);
        }
    }

    fn grant(&mut self, sender: Sender, operation: Operation) {
        match (sender, operation) {
            (Sender::Operator(member), Operation::SetStake { stake, .. }) => {
                _ = self.asked.insert(member, stake)
            }
            (Sender::Operator(member), Operation::Leave) => _ = self.asked.insert(member, Stake(0)),
            (Sender::Node(member), Operation::Answer { key, .. }) => {
                _ = self.answers.entry(member).or_insert(key)
            }
            (_, Operation::RequestRekey { .. }) => self.rekey_requested = true,
            (_, Operation::Approve(Motion::Remove { member })) => _ = self.being_removed.insert(member),
            (_, Operation::Approve(Motion::SetCeiling { member, ceiling })) => {
                _ = self.ceilings.insert(member, ceiling)
            }
            (_, Operation::Accuse(evidence)) => self.evicted.extend(self.key_holders.get(&evidence.key)),
            _ => {}
        }
    }

    /// A bond covers the most stake that a member has, or may get without asking again.
    pub fn bond(&self, member: MemberId) -> Stake {
        let wishes =
            [&self.asked, &self.frozen].into_iter().filter_map(|wishes| wishes.get(&member).copied());
        wishes.fold(self.stake(member), Stake::max)
    }

    fn stake(&self, member: MemberId) -> Stake {
        self.seats.get(&member).map_or(Stake(0), |seat| seat.stake)
    }

    /// Reports to `wrong` each flaw in the committee that a close names. A leave or a cut in stake may be
    /// postponed, so this checks only that it was requested, and not when it took effect.
    pub fn judge(&self, next: &[Seat], mut wrong: impl FnMut(MemberId, &str)) {
        let next: BTreeMap<_, _> = next.iter().map(|seat| (seat.member, seat)).collect();
        let everyone: BTreeSet<_> = self.seats.keys().chain(next.keys()).chain(self.frozen.keys()).collect();
        for &member in everyone.into_iter().filter(|member| !self.evicted.contains(member)) {
            let (before, after) = (self.stake(member), next.get(&member).map_or(Stake(0), |seat| seat.stake));
            let (wish, answer) =
                (self.frozen.get(&member).copied().unwrap_or(before), self.answers.get(&member));
            let key = answer.or(self.seats.get(&member).map(|seat| &seat.voting_key));
            let is_removed = after == Stake(0) && answer.is_none() && self.being_removed.contains(&member);
            if self.ceilings.get(&member).is_some_and(|&ceiling| after > ceiling) {
                wrong(member, "was seated with more stake than its ceiling");
            } else if after != before && after != wish && !is_removed {
                wrong(member, "got a stake, or lost a seat, without asking");
            } else if after > before && answer.is_none() {
                wrong(member, "gained weight without answering the roll call");
            } else if after < wish && answer.is_some() {
                wrong(member, "asked and answered, and did not get its stake");
            } else if next.get(&member).is_some_and(|seat| Some(&seat.voting_key) != key) {
                wrong(member, "was seated with a voting key other than its latest");
            }
        }
    }
}
