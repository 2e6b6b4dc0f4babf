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
    /// Whether the next close is that of a recovery.
    is_recovering: bool,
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
    /// Those whose removal has taken effect, and that have had no ceiling since.
    removed: BTreeSet<MemberId>,
    /// Those of them whose removal was decided before the open roll call, if that is an ordinary one.
    removals_due: BTreeSet<MemberId>,
    /// The newcomers whose joins the open roll call had frozen, and a motion has dropped.
    dropped: BTreeSet<MemberId>,
    /// The ceilings that the log has set. The history does not give those of genesis.
    ceilings: BTreeMap<MemberId, Stake>,
    /// How many roll calls have opened that could change a stake.
    roll_calls: u64,
    /// The first of those after a motion last set each ceiling.
    ceiling_dates: BTreeMap<MemberId, u64>,
    /// The first of those after the last recovery. No ceiling is older.
    recovery_date: u64,
    /// The first of those to freeze each join or rise that has yet to be made.
    awaited_since: BTreeMap<MemberId, u64>,
    /// The same for those that have then asked for less, until a close at which no stake is missing.
    withdrawn: BTreeMap<MemberId, u64>,
    /// How much new stake the governors let a close do without.
    spare: Stake,
    /// What `spare` becomes at the next roll call.
    declared_spare: Stake,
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
                    self.spare = self.declared_spare;
                    self.frozen = self.asked.clone();
                    self.roll_calls += 1;
                    self.removals_due = self.being_removed.clone();
                    let since = |member| *self.awaited_since.get(&member).unwrap_or(&self.roll_calls);
                    self.awaited_since = self.gains().map(|member| (member, since(member))).collect();
                }
                self.called = self.seats.keys().chain(self.frozen.keys()).copied().collect();
            }
            Content::Close { next, .. } => {
                self.settle_gains(next);
                self.seat(next)
            }
            // Those that a recovery unseats keep their bonds, and are taken to ask for their seats back.
            Content::DisasterRecovery => {
                self.called.clear();
                (self.rekeys_only, self.is_recovering) = (false, true);
                for seat in self.seats.values() {
                    self.asked.entry(seat.member).or_insert(seat.stake);
                }
            }
            Content::Expired(_) | Content::SaltedExpired(..) | Content::DayEnd { .. } => {}
            Content::Request { request, outcome } => match request.id().sender {
                Sender::Client(_) => {}
                sender if matches!(outcome, Outcome::Done | Outcome::Moved(_)) => {
                    self.grant(sender, request.key(), request.operation())
                }
                _ => self.admit(&request.operation(), outcome),
            },
        }
    }

    /// Those that were removed or evicted, and no longer sit.
    pub fn shut_out(&self) -> BTreeSet<MemberId> {
        self.removed.union(&self.evicted).copied().filter(|member| !self.seats.contains_key(member)).collect()
    }

    /// A gain that is made is no longer awaited. Stake that a gain did not wait for, though its ceiling may count on it, is
    /// awaited by every ceiling. A recovery dates all ceilings anew, and lifts the caps of those that it unseats.
    fn settle_gains(&mut self, next: &[Seat]) {
        if !self.rekeys_only && !self.is_recovering && self.missing().is_empty() {
            for member in std::mem::take(&mut self.withdrawn).keys() {
                self.awaited_since.remove(member);
            }
        }
        for seat in next {
            if seat.stake > self.stake(seat.member) {
                self.awaited_since.remove(&seat.member);
                if self.is_recovering {
                    self.withdrawn.remove(&seat.member);
                }
                let date = if self.is_recovering { 0 } else { self.ceiling_date(seat.member) };
                let dates = self.awaited_since.values_mut().chain(self.withdrawn.values_mut());
                dates.filter(|since| **since <= date).for_each(|since| *since = 0);
            }
        }
        if std::mem::take(&mut self.is_recovering) {
            self.recovery_date = self.roll_calls + 1;
            // Whoever reported is no longer being removed.
            next.iter().for_each(|seat| _ = self.being_removed.remove(&seat.member));
            for lost in self.seats.keys().filter(|&&member| next.iter().all(|seat| seat.member != member)) {
                self.capped.remove(lost);
            }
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
                self.removed.insert(member);
                self.ceilings.insert(member, Stake(0));
                self.asked.remove(&member);
            }
        }
        self.dropped.clear();
        self.removals_due.clear();
        self.frozen.clear();
        self.answers.clear();
        (&self.capped & &self.called).into_iter().for_each(|member| self.cap(member));
    }

    fn ask(&mut self, member: MemberId, stake: Stake) {
        self.withdraw_to(member, stake);
        self.asked.insert(member, stake);
    }

    fn withdraw_to(&mut self, member: MemberId, stake: Stake) {
        if self.asked.get(&member) > Some(&stake.max(self.stake(member)))
            && let Some(&since) = self.awaited_since.get(&member)
        {
            self.withdrawn.entry(member).or_insert(since);
        }
    }

    fn cap(&mut self, member: MemberId) {
        let stake = self.stake(member);
        if stake == Stake(0) && self.frozen.get(&member) > Some(&stake) {
            self.dropped.insert(member);
        }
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
        let ceiling = match operation {
            Operation::Approve(Motion::Admit { ceiling, .. }) => *ceiling,
            Operation::Approve(Motion::AdmitWithoutNode { .. }) => Some(Stake(0)),
            _ => return,
        };
        if let Outcome::Created(member) = outcome {
            let member = MemberId(*member as u32);
            self.ceilings.extend(ceiling.map(|ceiling| (member, ceiling)));
            self.ceiling_dates.insert(member, self.roll_calls + 1);
        }
    }

    fn grant(&mut self, sender: Sender, signer: PublicKey, operation: Operation) {
        match (sender, operation) {
            (Sender::Operator(member), Operation::SetStake { stake, .. }) => self.ask(member, stake),
            (Sender::Operator(member), Operation::Leave) => self.ask(member, Stake(0)),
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
            (_, Operation::Approve(Motion::Remove { member })) => {
                self.withdraw_to(member, Stake(0));
                if self.seats.contains_key(&member) {
                    self.being_removed.insert(member);
                } else {
                    self.removed.insert(member);
                    self.cap(member);
                }
            }
            (_, Operation::Approve(Motion::SetCeiling { member, ceiling })) => {
                self.removed.remove(&member);
                self.capped.remove(&member);
                self.ceilings.insert(member, ceiling);
                self.ceiling_dates.insert(member, self.roll_calls + 1);
            }
            (_, Operation::Approve(Motion::CancelJoin { member })) => {
                self.capped.insert(member);
                if self.withdrawn.remove(&member).is_some() {
                    self.awaited_since.remove(&member);
                }
                self.cap(member);
            }
            (_, Operation::Approve(Motion::SetSpareStake { stake })) => {
                (self.spare, self.declared_spare) = (self.spare.min(stake), stake)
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
    pub fn cuts(&self, version: u32) -> BTreeMap<MemberId, Stake> {
        let wishes = self.asked.iter().map(|(&member, &wish)| (member, wish));
        let cuts_gain =
            |member, wish| version >= 3 && self.frozen.get(&member).is_some_and(|&frozen| wish < frozen);
        wishes.filter(|&(member, wish)| wish < self.stake(member) || cuts_gain(member, wish)).collect()
    }

    /// Those whose frozen request is a join or a rise.
    fn gains(&self) -> impl Iterator<Item = MemberId> {
        self.frozen.iter().filter(|&(&member, &wish)| wish > self.stake(member)).map(|(&member, _)| member)
    }

    /// The joins and rises that must wait: those that are unanswered, and those whose ceilings may count on one that waits
    /// or was withdrawn, unless all that were answered could give no minority a third. None is missing if all can be spared.
    fn missing(&self) -> BTreeSet<MemberId> {
        let is_expelled = |member: &MemberId| {
            self.evicted.contains(member)
                || self.removals_due.contains(member) && !self.answers.contains_key(member)
        };
        let gains = || self.gains().filter(|member| !is_expelled(member));
        let mut missing: BTreeSet<_> = gains().filter(|member| !self.answers.contains_key(member)).collect();
        let weigh = |stake: Stake| u128::from(stake.0);
        let gain = |member: MemberId| weigh(self.frozen[&member]) - weigh(self.stake(member));
        let dropped = || self.dropped.difference(&self.evicted).filter(|it| self.withdrawn.contains_key(it));
        if dropped().next().is_none() && missing.iter().copied().map(gain).sum::<u128>() <= weigh(self.spare)
        {
            missing.clear();
        }
        missing.extend(dropped());
        let answered = gains().filter(|member| !missing.contains(member));
        let gained: u128 = answered.map(gain).sum();
        let kept = self.seats.values().filter(|seat| !self.evicted.contains(&seat.member));
        if 3 * (self.largest_minority() + gained) < kept.map(|seat| weigh(seat.stake)).sum::<u128>() + gained
        {
            return missing;
        }
        let withdrawn = self.withdrawn.iter().filter(|(member, _)| !self.evicted.contains(member));
        let withdrawn = withdrawn.map(|(_, since)| since).min().filter(|_| !missing.is_empty());
        while let Some(since) =
            missing.iter().filter_map(|member| self.awaited_since.get(member)).chain(withdrawn).min()
            && let Some(member) =
                gains().find(|member| !missing.contains(member) && self.ceiling_date(*member) >= *since)
        {
            missing.insert(member);
        }
        missing
    }

    fn ceiling_date(&self, member: MemberId) -> u64 {
        self.ceiling_dates.get(&member).copied().unwrap_or(0).max(self.recovery_date)
    }

    /// The stake of the largest seats, taking as many as could hold under a third.
    fn largest_minority(&self) -> u128 {
        let mut stakes: Vec<_> = self.seats.values().map(|seat| u128::from(seat.stake.0)).collect();
        stakes.sort();
        let total = |stakes: &[u128]| stakes.iter().sum::<u128>();
        let seats = (0..stakes.len()).rfind(|&seats| 3 * total(&stakes[..seats]) < total(&stakes));
        total(&stakes[stakes.len() - seats.unwrap_or(0)..])
    }

    fn stake(&self, member: MemberId) -> Stake {
        self.seats.get(&member).map_or(Stake(0), |seat| seat.stake)
    }

    /// Reports to `wrong` each flaw in the committee that a close names. A leave or a cut in stake may be
    /// postponed, so this checks that it was requested and not made too soon, but not that it was made in time.
    pub fn judge(&self, next: &[Seat], mut wrong: impl FnMut(MemberId, &str)) {
        let next: BTreeMap<_, _> = next.iter().map(|seat| (seat.member, seat)).collect();
        let missing = self.missing();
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
            } else if after > before && missing.contains(&member) {
                wrong(member, "gained weight while stake on which its ceiling may count was missing");
            } else if after < wish && answer.is_some() && !missing.contains(&member) {
                wrong(member, "asked and answered, and did not get its stake");
            } else if next.get(&member).is_some_and(|seat| Some(seat.voting_key) != key) {
                wrong(member, "was seated with a voting key other than its latest");
            } else if next.get(&member).is_some_and(|seat| Some(seat.node_key) != node_key) {
                wrong(member, "was seated with a node key other than that of the node with its voting key");
            } else if after < before && !missing.is_empty() {
                wrong(member, "gave up stake while stake that was asked for was missing");
            }
        }
    }
}
