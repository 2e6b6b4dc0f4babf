//! Whose word is enough. `docs/reference/verifying.md` states the rule for other SDKs.

use std::collections::BTreeSet;
use std::fmt;
use std::time::Duration;

use epochal_protocol::{Committee, Stake, Time};

use super::limits;
use crate::policy::Validator;

/// How many of a profile's endpoints are enough by themselves: half of them, and never one alone unless it is the only one.
pub fn enough_of(endpoints: usize) -> usize {
    if endpoints < 2 { 1 } else { endpoints.div_ceil(2).max(2) }
}

/// When an epoch of this length is overdue, so that its committee must be taken to have retired.
pub fn overdue_at(opened_at: Time, length: Duration) -> Time {
    let [least, most] = limits::OVERRUN;
    let lasts = length.saturating_add(length.clamp(least, most));
    Time(opened_at.0.saturating_add(lasts.as_micros().try_into().unwrap_or(u64::MAX)))
}

/// The committee as it was when a poll last found enough. A later checkpoint or directory may be forged.
#[derive(Clone, Debug)]
pub struct VouchedCommittee<V> {
    /// The stake of each seat, and the endpoints that its member lists and that nobody else can answer at.
    pub seats: Vec<(Stake, Vec<V>)>,
    /// When its epoch is [overdue](overdue_at), if the client has proof of the epoch's length.
    pub overdue_at: Option<Time>,
    /// The profile's endpoints that the client has seen leave or move.
    pub departed: Vec<Departed<V>>,
    /// Every listed endpoint that is not in the profile. Those of members with no seat may still tell of a close.
    pub others: Vec<V>,
}

impl<V> Default for VouchedCommittee<V> {
    fn default() -> Self {
        Self { seats: Vec::new(), overdue_at: None, departed: Vec::new(), others: Vec::new() }
    }
}

/// One of the profile's endpoints that its member no longer lists.
#[derive(Clone, Debug)]
pub struct Departed<V> {
    /// That endpoint.
    pub endpoint: V,
    /// The index of the seat whose member it said that it belonged to.
    pub owner: Option<usize>,
}

/// Why those that vouch are enough.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Way {
    /// They are [enough](enough_of) of the profile, or stand in for its departed endpoints.
    Profile,
    /// They are one of the profile's endpoints and a quorum of the committee.
    Quorum,
}

/// Why those that vouch are too few.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Shortfall {
    /// How many of the profile's endpoints vouch.
    pub vouching: usize,
    /// How many it has.
    pub endpoints: usize,
    /// Why the committee does not make up for the rest.
    pub no_quorum: NoQuorum,
}

/// Why no quorum vouches.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NoQuorum {
    /// No poll has yet let the client learn the committee's endpoints and the length of its epoch.
    Unknown,
    /// The committee may have retired long ago.
    Overdue,
    /// Only this percentage of the stake vouches.
    Stake(u8),
    /// The same, and the client may call no endpoint of some seats, nor any beyond its profile.
    OnlyTheProfile(u8),
    /// A quorum does, but none of the profile's endpoints.
    NoneOfTheProfile,
}

/// All who may vouch for one client at one moment.
#[derive(Clone, Debug)]
pub struct Witnesses<V> {
    /// The endpoints that the client was given. Each counts, whether or not it takes the client's token.
    pub profile: Vec<V>,
    /// The committee that can make up for them.
    pub committee: VouchedCommittee<V>,
    /// That moment, by the client's clock.
    pub now: Time,
}

/// Some endpoints, in a form in which a thousand seats are looked up quickly.
struct Set(BTreeSet<usize>);

impl Set {
    fn key(endpoint: &impl Validator) -> usize {
        std::ptr::from_ref(endpoint.health()).addr()
    }

    fn of(endpoints: &[impl Validator]) -> Self {
        Self(endpoints.iter().map(Self::key).collect())
    }

    fn has(&self, endpoint: &impl Validator) -> bool {
        self.0.contains(&Self::key(endpoint))
    }
}

/// How much of the committee is among some endpoints.
struct Weight {
    /// For each seat, whether it is.
    is_there: Vec<bool>,
    stake: u128,
    total: u128,
}

impl Weight {
    fn is_quorum(&self) -> bool {
        self.total > 0 && self.stake >= Committee::quorum_of(self.total)
    }

    /// Seats count too, or else one large bank would stop a client with no endpoint left for good, just by moving.
    fn stands_in(&self) -> bool {
        let (there, seats) = (self.is_there.iter().filter(|it| **it).count(), self.is_there.len());
        let are_two_thirds = 3 * self.stake >= 2 * self.total || 3 * there >= 2 * seats;
        there >= seats.clamp(1, 2) && 2 * self.stake >= self.total && are_two_thirds
    }
}

impl<V: Validator> Witnesses<V> {
    /// Whether the word of these endpoints is enough.
    pub fn judge(&self, vouching: &[V]) -> Result<Way, Shortfall> {
        let set = Set::of(vouching);
        let weight = self.weigh(&set);
        let (stands_in, has_owner) = (weight.stands_in(), |seat: usize| weight.is_there[seat]);
        let is_replaced = |it: &&Departed<V>| stands_in || it.owner.is_some_and(has_owner);
        let replaced = self.committee.departed.iter().filter(is_replaced);
        let counts = |own: &&V| set.has(*own) || replaced.clone().any(|it| it.endpoint.is(own));
        let (vouching, endpoints) = (self.profile.iter().filter(counts).count(), self.profile.len());
        if vouching >= enough_of(endpoints) {
            return Ok(Way::Profile);
        }
        let percent = (100 * weight.stake / weight.total.max(1)) as u8;
        let VouchedCommittee { seats, others, .. } = &self.committee;
        let is_confined = others.is_empty() && seats.iter().any(|(_, listed)| listed.is_empty());
        let no_quorum = match self.why_no_quorum_can() {
            Some(why) => why,
            None if !weight.is_quorum() && is_confined => NoQuorum::OnlyTheProfile(percent),
            None if !weight.is_quorum() => NoQuorum::Stake(percent),
            None if !self.profile.iter().any(|own| set.has(own)) => NoQuorum::NoneOfTheProfile,
            None => return Ok(Way::Quorum),
        };
        Err(Shortfall { vouching, endpoints, no_quorum })
    }

    /// Whether those that have not answered, of so many, are a minority by their number or by their stake.
    pub fn are_most(&self, answered: &[V], asked: usize) -> bool {
        let set = Set::of(answered);
        2 * set.0.len() > asked || self.weigh(&set).is_quorum()
    }

    pub(super) fn why_no_quorum_can(&self) -> Option<NoQuorum> {
        match self.committee.overdue_at {
            None => Some(NoQuorum::Unknown),
            Some(overdue_at) => (self.now >= overdue_at).then_some(NoQuorum::Overdue),
        }
    }

    fn weigh(&self, set: &Set) -> Weight {
        let seats = &self.committee.seats;
        let is_there = Vec::from_iter(seats.iter().map(|(_, listed)| listed.iter().any(|it| set.has(it))));
        let stakes = seats.iter().map(|(stake, _)| u128::from(stake.0));
        let stake = stakes.clone().zip(&is_there).filter(|(_, is_there)| **is_there).map(|it| it.0).sum();
        Weight { is_there, stake, total: stakes.sum() }
    }
}

impl fmt::Display for Shortfall {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { vouching, endpoints, no_quorum } = *self;
        write!(f, "{vouching} of {endpoints}, where it takes {}. ", enough_of(endpoints))?;
        f.write_str("No quorum makes up for them, since ")?;
        match no_quorum {
            NoQuorum::Unknown => f.write_str("this client has yet to learn where the committee is"),
            NoQuorum::Overdue => f.write_str("the last committee that this client knows may have retired"),
            NoQuorum::Stake(percent) => write!(f, "only {percent}% of the stake vouches at listed endpoints"),
            NoQuorum::OnlyTheProfile(percent) => write!(
                f,
                "only {percent}% of the stake vouches, and this client asks no other bank. It was given \
                 `--endpoint` or `follow_committee = false`, or the others list no endpoint"
            ),
            NoQuorum::NoneOfTheProfile => f.write_str("one of the profile's endpoints must vouch with it"),
        }
    }
}
