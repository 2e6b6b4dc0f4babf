//! A member (a bank), as the state records it.

use borsh::{BorshDeserialize, BorshSerialize};
use epochal_protocol::{
    Epoch, Freeze, KeyRole, MemberId, Position, PublicKey, Quota, Seat, Stake, Time, VotingKey,
};

use crate::limits::MAX_UNBONDING;
use crate::{Change, Contact, KeyChange, MemberStatus, Unbonding, Usage, Wait};

/// A member's record. The fields that change most often come last, so that a change in the length of one
/// shifts few bytes and keeps the block's effects small. Clients decode it as far as `freeze`, in `SlotProof::freeze_of`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Member {
    pub name: String,
    /// The most stake that it may ask for. It is never below [`Self::stake_at_most`].
    pub ceiling: Stake,
    /// How often the ceiling has been set, by a motion or a removal. Approvals are for one revision.
    pub ceiling_revision: u64,
    /// The epoch of the first ordinary roll call after the governors last set its ceiling, or after a later recovery, once that has opened.
    pub ceiling_dates_from: Option<Epoch>,
    pub awaited: Awaited,
    /// What the governors have done to its ceiling since they last set it.
    pub sanction: Option<Sanction>,
    pub quota: Quota,
    /// How often the quota has been set.
    pub quota_revision: u64,
    pub usage: Usage,
    /// What the governors have frozen. Change it with `Registry::freeze_member`.
    pub freeze: Freeze,
    /// How often that has been set.
    pub freeze_revision: u64,
    /// The newest protocol version that its latest answer said it can run; zero before its first.
    pub newest_version: u32,
    pub operator_key: PublicKey,
    pub node_key: PublicKey,
    pub address: String,
    pub next_node_key: Option<PublicKey>,
    pub next_address: Option<String>,
    pub observers: Vec<PublicKey>,
    pub seat: Option<Tenure>,
    pub bond: u64,
    pub unbonding: Vec<Unbonding>,
    pub evicted: bool,
    /// Whether evidence against a retired key of its awaits the governors' decision.
    pub accused: bool,
    /// The epoch in which they last acquitted it. No key that had retired by then is evidence against it.
    pub acquitted_in: Epoch,
    pub left: Option<Departure>,
    /// The position through which it has declared, while in its current seat, that it holds the log.
    pub holds: Position,
    /// How many of its `HoldHistory` requests are on the log. Each is for one revision.
    pub claim_revision: u64,
    /// The latest close through which it has vouched for the public archives.
    pub archived: Position,
    pub recovery_key: Option<PublicKey>,
    /// The pending requests of its two keys to replace each other. There is at most one for each.
    pub key_changes: Vec<KeyChange>,
    /// When its node last opened a rekeying roll call.
    pub asked_rekey_at: Option<Time>,
    pub absences: u32,
    pub removal: Option<Removal>,
    /// The change that it has asked for, which the next roll call will freeze.
    pub asked: Option<MembershipRequest>,
    /// Its part in the open roll call.
    pub call: Option<Call>,
}

/// Since when other members' ceilings may have counted on more stake of this one's than it has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Awaited {
    Not,
    /// The epoch of the first of the ordinary roll calls in a row that have frozen a join or a rise, and not made it.
    /// It is 0 once a gain has been made whose ceiling may count on it.
    Since(Epoch),
    /// The same, but it has since asked for less or is removed, perhaps because another was coming in its place. This lasts
    /// until an ordinary close at which no stake is missing.
    Withdrawn(Epoch),
}

impl Awaited {
    pub fn since(self) -> Option<Epoch> {
        match self {
            Self::Not => None,
            Self::Since(epoch) | Self::Withdrawn(epoch) => Some(epoch),
        }
    }

    pub fn is_withdrawn(self) -> bool {
        matches!(self, Self::Withdrawn(_))
    }

    /// Has the ceilings go on without stake that was withdrawn.
    pub fn forget_withdrawal(&mut self) {
        if self.is_withdrawn() {
            *self = Self::Not;
        }
    }
}

/// A member's seat in the current committee.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Tenure {
    pub stake: Stake,
    pub key: VotingKey,
}

/// The close that ended a seat.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Departure {
    pub epoch: Epoch,
    pub position: Position,
    /// Whether a quorum of a later committee has said that it holds the log that far.
    pub relieved: bool,
}

/// The governors' decision to take an absent member's seat.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Removal {
    /// The governors have decided, and no roll call has opened since.
    Decided,
    /// A roll call has opened since. That is its last chance to answer, unless stake is missing at the close.
    Due,
}

/// A decision of the governors that stands until they set the member's ceiling again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Sanction {
    /// They cancelled its join or rise. Its ceiling follows its stake down, so it can hold up no leave again.
    Capped,
    /// They took its seat. Its nodes are shut out once it has been released.
    Removed,
}

/// A member's request to sit with some stake. A stake of zero is a request to leave.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MembershipRequest {
    pub stake: Stake,
    pub waits_for: Wait,
    /// Whether it is a leave or a cut that was asked for before a motion to lengthen unbonding, which waits for it.
    pub precedes_rules: bool,
    /// At how many closes it has waited for absent members.
    pub waited_for_members: u32,
}

/// A member's part in an open roll call.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Call {
    /// What it had asked for when the roll call opened.
    pub frozen: Option<MembershipRequest>,
    pub said_close: bool,
    /// Whether it has some answer on the log.
    pub answered: bool,
    /// That answer, unless it was refused.
    pub offer: Option<Offer>,
}

/// The content of an accepted answer to a roll call.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Offer {
    pub key: VotingKey,
    pub newest_version: u32,
}

impl MembershipRequest {
    pub fn new(stake: Stake) -> Self {
        Self { stake, waits_for: Wait::Close, precedes_rules: false, waited_for_members: 0 }
    }

    /// The same request, after a close at which it had to wait.
    pub fn postponed(self, waits_for: Wait) -> Self {
        Self {
            waits_for,
            waited_for_members: self
                .waited_for_members
                .saturating_add((waits_for == Wait::AbsentMembers).into()),
            ..self
        }
    }
}

impl Member {
    pub fn new(
        name: String,
        operator_key: PublicKey,
        node_key: PublicKey,
        address: String,
        ceiling: Stake,
    ) -> Self {
        Self {
            name,
            ceiling,
            ceiling_revision: 0,
            ceiling_dates_from: None,
            awaited: Awaited::Not,
            sanction: None,
            quota: Quota::default(),
            quota_revision: 0,
            usage: Usage::default(),
            freeze: Freeze::default(),
            freeze_revision: 0,
            newest_version: 0,
            operator_key,
            node_key,
            address,
            next_node_key: None,
            next_address: None,
            observers: Vec::new(),
            seat: None,
            bond: 0,
            unbonding: Vec::new(),
            evicted: false,
            accused: false,
            acquitted_in: Epoch(0),
            left: None,
            holds: Position(0),
            claim_revision: 0,
            archived: Position(0),
            recovery_key: None,
            key_changes: Vec::new(),
            asked_rekey_at: None,
            absences: 0,
            removal: None,
            asked: None,
            call: None,
        }
    }

    /// The weight of its seat; zero without one.
    pub fn stake(&self) -> Stake {
        self.seat.map_or(Stake(0), |seat| seat.stake)
    }

    pub fn frozen(&self) -> Option<MembershipRequest> {
        self.call?.frozen
    }

    pub fn offer(&self) -> Option<Offer> {
        self.call?.offer
    }

    /// The most stake that it has, or may get without asking again. The bond must cover it.
    pub fn stake_at_most(&self) -> Stake {
        self.asked
            .into_iter()
            .chain(self.frozen())
            .map(|request| request.stake)
            .fold(self.stake(), Stake::max)
    }

    /// Sets the ceiling, and so voids the open approvals of any other.
    pub fn set_ceiling(&mut self, ceiling: Stake) {
        self.ceiling = ceiling;
        self.ceiling_revision += 1;
    }

    /// Carries out the governors' removal of a member whose seat has ended.
    pub fn remove(&mut self) {
        self.set_ceiling(Stake(0));
        (self.asked, self.sanction) = (None, Some(Sanction::Removed));
    }

    /// Notes a withdrawal if stake of its is awaited, and it is now to have only `stake`, which is less than it had asked for.
    pub fn withdraw_to(&mut self, stake: Stake) {
        if let Awaited::Since(epoch) = self.awaited
            && self.asked.or(self.frozen()).is_some_and(|latest| latest.stake > stake.max(self.stake()))
        {
            self.awaited = Awaited::Withdrawn(epoch);
        }
    }

    /// Drops any request for more stake than it has, and lowers its ceiling to that stake.
    pub fn cap(&mut self) {
        let stake = self.stake();
        self.asked.take_if(|request| request.stake > stake);
        if let Some(call) = &mut self.call {
            call.frozen.take_if(|request| request.stake > stake);
        }
        if self.ceiling > stake {
            self.set_ceiling(stake);
        }
    }

    /// Its latest request and its frozen one.
    pub fn requests_mut(&mut self) -> impl Iterator<Item = &mut MembershipRequest> {
        self.asked.iter_mut().chain(self.call.iter_mut().flat_map(|call| &mut call.frozen))
    }

    /// The node key that may answer a roll call, or ask for one. While a new key waits, it is that one alone: the old
    /// may have been stolen, and only the first answer counts.
    pub fn answering_key(&self) -> PublicKey {
        self.next_node_key.unwrap_or(self.node_key)
    }

    /// The pending request to replace one of its two keys.
    pub fn key_change(&self, replaces: KeyRole) -> Option<KeyChange> {
        self.key_changes.iter().copied().find(|change| change.replaces == replaces)
    }

    pub fn has_or_wants_seat(&self) -> bool {
        self.stake_at_most() > Stake(0)
    }

    /// If it has left and must still serve the log, the position through which a quorum has yet to hold it.
    ///
    /// An evicted member is no exception. It may be the last holder, and evicted only because its old keys were stolen.
    pub fn awaits_relief(&self) -> Option<Position> {
        self.left.filter(|left| !left.relieved).map(|left| left.position)
    }

    /// Whether it was evicted or removed, and so is shut out once it is released.
    pub fn is_expelled(&self) -> bool {
        self.evicted || self.sanction == Some(Sanction::Removed)
    }

    pub fn uses_node_key(&self, key: PublicKey) -> bool {
        self.node_key == key || self.next_node_key == Some(key) || self.observers.contains(&key)
    }

    /// Puts a pending node key and address into effect. This must wait for a close if the member is seated
    /// or has been called in a roll call.
    pub fn move_node(&mut self) {
        if let Some(key) = self.next_node_key.take() {
            // The new key may be on another machine, which has yet to say what it holds.
            (self.node_key, self.holds) = (key, Position(0));
        }
        if let Some(address) = self.next_address.take() {
            self.address = address;
        }
    }

    /// Drops a request for the stake that it already has, and starts unbonding whatever neither its seat nor
    /// its requests need.
    pub fn settle_bond(&mut self, until: Time) {
        if self.frozen().is_none() && self.asked.is_some_and(|request| request.stake == self.stake()) {
            self.asked = None;
        }
        let mut amount = self.bond.saturating_sub(self.stake_at_most().0);
        if amount == 0 {
            return;
        }
        self.bond -= amount;
        if self.unbonding.len() == MAX_UNBONDING {
            amount += self.unbonding.pop().map_or(0, |latest| latest.amount);
        }
        self.unbonding.push(Unbonding { amount, until });
    }

    /// Its bond and its unbonding stake. Deposits are refused that would take this beyond 64 bits.
    pub fn deposit(&self) -> u64 {
        self.bond + self.unbonding.iter().map(|parcel| parcel.amount).sum::<u64>()
    }

    pub fn to_seat(&self, member: MemberId) -> Option<Seat> {
        let Tenure { stake, key } = self.seat?;
        Some(Seat { member, stake, voting_key: key, node_key: self.node_key, address: self.address.clone() })
    }

    /// The member's nodes. A pending node key may connect as an observer, so that its node can catch up and
    /// answer a roll call.
    pub fn contacts(&self, member: MemberId) -> impl Iterator<Item = Contact> {
        let address = self.has_or_wants_seat().then(|| self.address.clone());
        let stake = self.stake_at_most();
        let own = Contact { node_key: self.node_key, member, address, observer: false, stake };
        let listeners = self.next_node_key.iter().chain(&self.observers);
        let listeners = listeners.map(move |&node_key| Contact {
            node_key,
            member,
            address: None,
            observer: true,
            stake,
        });
        std::iter::once(own).chain(listeners)
    }

    pub fn status(&self, id: MemberId) -> MemberStatus {
        let request = self.asked.or(self.frozen());
        MemberStatus {
            id,
            name: self.name.clone(),
            operator_key: self.operator_key,
            recovery_key: self.recovery_key,
            key_changes: self.key_changes.clone(),
            node_key: self.node_key,
            address: self.address.clone(),
            next_node_key: self.next_node_key,
            next_address: self.next_address.clone(),
            observers: self.observers.clone(),
            stake: self.seat.map(|seat| seat.stake),
            ceiling: self.ceiling,
            quota: self.quota,
            usage: self.usage,
            newest_version: Some(self.newest_version).filter(|&version| version > 0),
            bond: self.bond,
            unbonding: self.unbonding.clone(),
            asked: request.map(|request| match (request.stake, self.seat) {
                (Stake(0), _) => Change::Leave,
                (stake, None) => Change::Join(stake),
                (stake, Some(_)) => Change::Restake(stake),
            }),
            waits_for: request.map(|request| request.waits_for),
            awaited: self.awaited != Awaited::Not && self.stake_at_most() > self.stake(),
            withdrew: self.awaited.is_withdrawn(),
            absences: self.absences,
            being_removed: self.removal.is_some(),
            removed: self.sanction == Some(Sanction::Removed),
            evicted: self.evicted,
            accused: self.accused,
            frozen: self.freeze,
            left_at: self.left.map(|left| (left.epoch, left.position)),
            safe_to_switch_off: self.left.is_some()
                && self.awaits_relief().is_none()
                && !self.has_or_wants_seat(),
        }
    }
}
