//! The rules that the governors can change, and when roll calls must and may open.

use std::collections::BTreeMap;
use std::time::Duration;

use epochal_protocol::{
    Content, Entry, MemberId, Motion, Operation, Outcome, RuleChange, Seat, Sender, Stake, Time,
};

use crate::FirstRules;

pub struct Epochs {
    rules: FirstRules,
    /// The rules from the next close that is no rekeying.
    next: FirstRules,
    /// The leaves and cuts that were asked for before a motion to lengthen unbonding. The next rules wait for them.
    exempt: BTreeMap<MemberId, Stake>,
    phase: Phase,
    reseated_at: Time,
    rekeyed_at: Time,
    asked_rekey_at: BTreeMap<MemberId, Time>,
}

#[derive(Clone, Copy, PartialEq)]
enum Phase {
    Ordering,
    RekeyRequested,
    RollCall { rekeys_only: bool },
}

fn demand(condition: bool, otherwise: &str) -> Result<(), String> {
    condition.then_some(()).ok_or_else(|| otherwise.into())
}

impl Epochs {
    pub fn new(rules: FirstRules, genesis: Time) -> Self {
        let asked_rekey_at = BTreeMap::new();
        Self {
            rules,
            next: rules,
            exempt: BTreeMap::new(),
            phase: Phase::Ordering,
            reseated_at: genesis,
            rekeyed_at: genesis,
            asked_rekey_at,
        }
    }

    /// The time that delays go by. From version 3, an epoch counts for nothing once it is over an hour too long.
    pub fn counted(&self, now: Time, version: u32) -> Time {
        let opened = self.reseated_at.max(self.rekeyed_at);
        let is_too_long = now - opened > Duration::from_secs(self.rules.epoch.saturating_add(3600));
        if version >= 3 && is_too_long { opened } else { now }
    }

    /// Takes the next entry, and says what is wrong with it.
    pub fn follow(
        &mut self,
        entry: &Entry,
        cuts: impl Fn() -> BTreeMap<MemberId, Stake>,
    ) -> Result<(), String> {
        match &entry.content {
            Content::RollCall => {
                self.phase = Phase::RollCall { rekeys_only: self.phase == Phase::RekeyRequested }
            }
            Content::Close { next, .. } => {
                let keeps_more =
                    |member, wish| next.iter().any(|seat: &Seat| seat.member == member && seat.stake > wish);
                self.exempt.retain(|&member, &mut wish| keeps_more(member, wish));
                match self.phase {
                    Phase::RollCall { rekeys_only: true } => self.rekeyed_at = entry.time,
                    _ if !self.exempt.is_empty() => self.reseated_at = entry.time,
                    _ => (self.reseated_at, self.rules) = (entry.time, self.next),
                }
                self.phase = Phase::Ordering;
            }
            // Any open roll call is called off, so the close that follows is no rekeying close.
            Content::DisasterRecovery => self.phase = Phase::Ordering,
            Content::Expired(_) | Content::SaltedExpired(..) | Content::DayEnd { .. } => {}
            Content::Request { request, outcome } => {
                let is_overdue = match self.phase {
                    Phase::Ordering => entry.time >= self.reseated_at + Duration::from_secs(self.rules.epoch),
                    Phase::RekeyRequested => true,
                    Phase::RollCall { .. } => false,
                };
                demand(!is_overdue, "the roll call should have opened")?;
                let sender = request.id().sender;
                if !matches!(sender, Sender::Client(_))
                    && matches!(outcome, Outcome::Done | Outcome::Moved(_))
                {
                    return self.grant(sender, request.operation(), entry.time, cuts);
                }
            }
        }
        Ok(())
    }

    fn grant(
        &mut self,
        sender: Sender,
        operation: Operation,
        now: Time,
        cuts: impl Fn() -> BTreeMap<MemberId, Stake>,
    ) -> Result<(), String> {
        let has_passed = |since: Time, seconds| now >= since + Duration::from_secs(seconds);
        match (sender, operation) {
            (Sender::Node(member), Operation::RequestRekey { .. }) => {
                let was_ordering =
                    std::mem::replace(&mut self.phase, Phase::RekeyRequested) == Phase::Ordering;
                let own_last = self.asked_rekey_at.insert(member, now);
                let is_allowed = was_ordering
                    && has_passed(self.rekeyed_at, self.rules.rekey)
                    && own_last.is_none_or(|last| has_passed(last, self.rules.epoch));
                demand(is_allowed, "a rekeying close came too soon")
            }
            (Sender::Operator(member), Operation::Leave) => {
                self.exempt.retain(|&of, wish| of != member || *wish == Stake(0));
                Ok(())
            }
            (Sender::Operator(member), Operation::SetStake { stake, .. }) => {
                self.exempt.retain(|&of, wish| of != member || *wish == stake);
                demand(stake.0 >= self.rules.min_stake, "a stake below the minimum was granted")
            }
            (_, Operation::Approve(Motion::SetRules(change))) => {
                if change.unbonding_seconds.is_some_and(|seconds| seconds > self.next.unbonding) {
                    self.exempt = cuts();
                }
                self.change_rules(change)
            }
            _ => Ok(()),
        }
    }

    fn change_rules(&mut self, change: RuleChange) -> Result<(), String> {
        let old = self.next;
        let new = FirstRules {
            epoch: change.epoch_seconds.unwrap_or(old.epoch),
            trusting: change.trusting_seconds.unwrap_or(old.trusting),
            unbonding: change.unbonding_seconds.unwrap_or(old.unbonding),
            min_stake: change.min_stake.map_or(old.min_stake, |stake| stake.0),
            ..old
        };
        self.next = new;
        demand(
            new.unbonding >= old.unbonding && new.trusting >= old.trusting,
            "the governors shortened a period",
        )?;
        let is_in_order = 0 < new.epoch && new.epoch < new.trusting && new.trusting < new.unbonding;
        demand(is_in_order && new.min_stake > 0, "the governors set rules that are out of bounds")
    }
}
