//! What the log says of the members: who sits, who asked for what, and who answered the roll call.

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
    answers: BTreeMap<MemberId, VotingKey>,
    key_holders: BTreeMap<VotingKey, MemberId>,
    expelled: BTreeSet<MemberId>,
}

impl Members {
    pub fn new(founders: &[Seat]) -> Self {
        let mut members = Self::default();
        members.seat(founders);
        members
    }

    pub fn follow(&mut self, entry: &Entry) {
        match &entry.content {
            Content::RollCall => self.frozen = self.asked.clone(),
            Content::Close { next, .. } => self.seat(next),
            Content::Request { request, outcome } => match request.id().sender {
                Sender::Client(_) => {}
                sender if *outcome == Outcome::Done => self.grant(sender, request.operation()),
                _ => {}
            },
        }
    }

    fn seat(&mut self, seats: &[Seat]) {
        self.seats = seats.iter().map(|seat| (seat.member, seat.clone())).collect();
        self.key_holders.extend(seats.iter().map(|seat| (seat.voting_key, seat.member)));
        self.frozen.clear();
        self.answers.clear();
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
            (_, Operation::Approve(Motion::Remove { member })) => _ = self.expelled.insert(member),
            (_, Operation::Accuse(evidence)) => self.expelled.extend(self.key_holders.get(&evidence.key)),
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

    /// Tells `wrong` of each flaw in the committee that a close names. A leave or a cut may wait for any
    /// number of closes, so of those it asks only that they were wished for.
    pub fn judge(&self, next: &[Seat], mut wrong: impl FnMut(MemberId, &str)) {
        let next: BTreeMap<_, _> = next.iter().map(|seat| (seat.member, seat)).collect();
        let everyone: BTreeSet<_> = self.seats.keys().chain(next.keys()).chain(self.frozen.keys()).collect();
        for &member in everyone.into_iter().filter(|member| !self.expelled.contains(member)) {
            let (before, after) = (self.stake(member), next.get(&member).map_or(Stake(0), |seat| seat.stake));
            let (wish, answer) =
                (self.frozen.get(&member).copied().unwrap_or(before), self.answers.get(&member));
            let key = answer.or(self.seats.get(&member).map(|seat| &seat.voting_key));
            if after != before && after != wish {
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
