//! A model of membership, built from the log: who has a seat, who asked for what stake, and who answered the roll
//! call.

use std::collections::{BTreeMap, BTreeSet};

use epochal_protocol::{
    Content, Entry, MemberId, Motion, Operation, Outcome, PublicKey, Seat, Sender, Stake, VotingKey,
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
    /// Whether the open roll call is such a one.
    rekeys_only: bool,
    /// Those that the open roll call has called.
    called: BTreeSet<MemberId>,
    answers: BTreeMap<MemberId, Answer>,
    /// The node key that each last asked for, which alone may answer for it.
    node_keys: BTreeMap<MemberId, PublicKey>,
    key_holders: BTreeMap<VotingKey, MemberId>,
    evicted: BTreeSet<MemberId>,
    /// Those that evidence against a retired key accuses, until the governors decide.
    accused: BTreeSet<MemberId>,
    /// Those whose join or rise the governors have cancelled, so that their ceilings follow their stakes.
    capped: BTreeSet<MemberId>,
    /// Those that the governors have decided to remove, and that have not answered since.
    being_removed: BTreeSet<MemberId>,
    /// The ceilings that the log has set. The history does not give those of genesis.
    ceilings: BTreeMap<MemberId, Stake>,
}

struct Answer {
    voting_key: VotingKey,
    node_key: PublicKey,
}

impl Members {
    pub fn new(founders: &[Seat]) -> Self {
        let mut members = Self::default();
        members.seat(founders);
        members
    }

    pub fn follow(&mut self, entry: &Entry) {
        match &entry.content {
            Content::RollCall => {
                self.rekeys_only = std::mem::take(&mut self.rekey_requested);
                if !self.rekeys_only {
                    self.frozen = self.asked.clone();
                }
                self.called = self.seats.keys().chain(self.frozen.keys()).copied().collect();
            }
            Content::Close { next, .. } => self.seat(next),
            // Those that a recovery unseats keep their bonds, and are taken to ask for their seats back.
            Content::DisasterRecovery => {
                self.called.clear();
                self.rekeys_only = false;
                for seat in self.seats.values() {
                    self.asked.entry(seat.member).or_insert(seat.stake);
                }
            }
            Content::Expired(_) | Content::DayEnd { .. } => {}
            Content::Request { request, outcome } => match request.id().sender {
                Sender::Client(_) => {}
                sender if matches!(outcome, Outcome::Done | Outcome::Moved(_)) => {
                    self.grant(sender, request.key(), request.operation())
                }
                _ => self.admit(&request.operation(), outcome),
            },
        }
    }

    fn seat(&mut self, seats: &[Seat]) {
        self.seats = seats.iter().map(|seat| (seat.member, seat.clone())).collect();
        self.key_holders.extend(seats.iter().map(|seat| (seat.voting_key, seat.member)));
        for member in std::mem::take(&mut self.being_removed) {
            if self.answers.contains_key(&member) && !self.rekeys_only {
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
        (&self.capped & &self.called).into_iter().for_each(|member| self.cap(member));
    }

    fn cap(&mut self, member: MemberId) {
        let stake = self.stake(member);
        for wishes in [&mut self.asked, &mut self.frozen] {
            wishes.retain(|&of, wish| of != member || *wish <= stake);
        }
        // A leave or a cut that was frozen stands again.
        if let Some(&wish) = self.frozen.get(&member) {
            self.asked.entry(member).or_insert(wish);
        }
        self.ceilings.insert(member, stake);
    }

    fn admit(&mut self, operation: &Operation, outcome: &Outcome) {
        if let Operation::Approve(Motion::Admit { ceiling: Some(ceiling), .. }) = operation
            && let Outcome::Created(member) = outcome
        {
            self.ceilings.insert(MemberId(*member as u32), *ceiling);
        }
    }

    fn grant(&mut self, sender: Sender, signer: PublicKey, operation: Operation) {
        match (sender, operation) {
            (Sender::Operator(member), Operation::SetStake { stake, .. }) => {
                _ = self.asked.insert(member, stake)
            }
            (Sender::Operator(member), Operation::Leave) => _ = self.asked.insert(member, Stake(0)),
            (Sender::Node(member), Operation::Answer { key, .. })
                if self.node_keys.get(&member).is_none_or(|&named| named == signer) =>
            {
                _ = self.answers.entry(member).or_insert(Answer { voting_key: key, node_key: signer })
            }
            (Sender::Operator(member), Operation::RotateNodeKey { key, .. }) => {
                self.node_keys.insert(member, key);
                self.answers.retain(|&of, answer| of != member || answer.node_key == key);
            }
            (_, Operation::RequestRekey { .. }) => self.rekey_requested = true,
            (_, Operation::Approve(Motion::Remove { member })) => _ = self.being_removed.insert(member),
            (_, Operation::Approve(Motion::SetCeiling { member, ceiling })) => {
                self.capped.remove(&member);
                self.ceilings.insert(member, ceiling);
            }
            (_, Operation::Approve(Motion::CancelJoin { member })) => {
                self.capped.insert(member);
                self.cap(member);
            }
            (_, Operation::Accuse(evidence)) => {
                let sits = self.seats.values().any(|seat| seat.voting_key == evidence.key);
                let charged = if sits { &mut self.evicted } else { &mut self.accused };
                charged.extend(self.key_holders.get(&evidence.key));
            }
            (_, Operation::Approve(Motion::Evict { member })) => {
                self.evicted.extend(self.accused.take(&member))
            }
            (_, Operation::Approve(Motion::Acquit { member })) => _ = self.accused.remove(&member),
            _ => {}
        }
    }

    /// A bond covers the most stake that a member has, or may get without asking again.
    pub fn bond(&self, member: MemberId) -> Stake {
        let wishes =
            [&self.asked, &self.frozen].into_iter().filter_map(|wishes| wishes.get(&member).copied());
        wishes.fold(self.stake(member), Stake::max)
    }

    /// Whether the member's deposit is frozen until the governors decide on evidence.
    pub fn is_accused(&self, member: MemberId) -> bool {
        self.accused.contains(&member)
    }

    /// The stake that each has asked for, of those that have asked for less than they have.
    pub fn cuts(&self) -> BTreeMap<MemberId, Stake> {
        let wishes = self.asked.iter().map(|(&member, &wish)| (member, wish));
        wishes.filter(|&(member, wish)| wish < self.stake(member)).collect()
    }

    /// Whether some member that is not on its way out asked for more stake, and did not answer.
    fn is_stake_missing(&self) -> bool {
        self.frozen.iter().any(|(member, &wish)| {
            let is_going = self.evicted.contains(member) || self.being_removed.contains(member);
            wish > self.stake(*member) && !self.answers.contains_key(member) && !is_going
        })
    }

    fn stake(&self, member: MemberId) -> Stake {
        self.seats.get(&member).map_or(Stake(0), |seat| seat.stake)
    }

    /// Reports to `wrong` each flaw in the committee that a close names. A leave or a cut in stake may be
    /// postponed, so this checks that it was requested and not made too soon, but not that it was made in time.
    pub fn judge(&self, next: &[Seat], mut wrong: impl FnMut(MemberId, &str)) {
        let next: BTreeMap<_, _> = next.iter().map(|seat| (seat.member, seat)).collect();
        let is_stake_missing = self.is_stake_missing();
        let everyone: BTreeSet<_> = self.seats.keys().chain(next.keys()).chain(self.frozen.keys()).collect();
        for &member in everyone.into_iter().filter(|member| !self.evicted.contains(member)) {
            let (before, after) = (self.stake(member), next.get(&member).map_or(Stake(0), |seat| seat.stake));
            let (wish, answer) =
                (self.frozen.get(&member).copied().unwrap_or(before), self.answers.get(&member));
            let seated = self.seats.get(&member);
            let key = answer.map(|answer| answer.voting_key).or(seated.map(|seat| seat.voting_key));
            let node_key = answer.map(|answer| answer.node_key).or(seated.map(|seat| seat.node_key));
            let is_removed = after == Stake(0) && answer.is_none() && self.being_removed.contains(&member);
            if self.ceilings.get(&member).is_some_and(|&ceiling| after > ceiling) {
                wrong(member, "was seated with more stake than its ceiling");
            } else if after != before && after != wish && !is_removed {
                wrong(member, "got a stake, or lost a seat, without asking");
            } else if after > before && answer.is_none() {
                wrong(member, "gained weight without answering the roll call");
            } else if after < wish && answer.is_some() {
                wrong(member, "asked and answered, and did not get its stake");
            } else if next.get(&member).is_some_and(|seat| Some(seat.voting_key) != key) {
                wrong(member, "was seated with a voting key other than its latest");
            } else if next.get(&member).is_some_and(|seat| Some(seat.node_key) != node_key) {
                wrong(member, "was seated with a node key other than that of the node with its voting key");
            } else if after < before && !is_removed && is_stake_missing {
                wrong(member, "gave up stake while stake that was asked for was missing");
            }
        }
    }
}
