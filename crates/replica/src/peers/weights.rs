//! How a node divides what its peers compete for: served blocks, the leader's queue, and the memory for early messages.
//!
//! Each member is one flow of a fair queue, however many node keys it connects with, so registering observers gains
//! it nothing. Seven eighths of the seats' weight go by stake, and one eighth equally. Members without a seat, who
//! must be able to sync, divide a further eighth, up to the mean seat's weight each. Byzantine members with under a
//! third of the stake therefore have under half of all the weight, however many they are.
//!
//! A newcomer counts as if it had the seat that it asks for, which it can take at any close. It must keep up with the log
//! to answer the roll call, and Byzantine leaders can make it fetch all their blocks from servers that they crowd.
//!
//! History and state are divided otherwise. The log grows as fast for a small bank as for a large one, so every member that
//! has a seat, or asks for one, gets an equal share of them.

use std::collections::{BTreeMap, BTreeSet};

use epochal_protocol::{MemberId, PublicKey, Seat, Stake};

/// The mean weight of a seat.
pub(crate) const MEAN_WEIGHT: u32 = 1024;
/// What every seat has whatever its stake, and what it adds to the part of the members without one.
const FIXED_WEIGHT: u32 = MEAN_WEIGHT / 8;
/// Keys of no known member, such as seeds, share one flow.
const STRANGERS: Flow = Flow { key: FlowKey(0), weight: FIXED_WEIGHT };

/// Stands for a member. Each node orders them differently, so that no group of members comes first everywhere.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct FlowKey(u64);

impl FlowKey {
    /// For a queue outside this crate.
    pub fn number(self) -> u64 {
        self.0
    }
}

/// A member's place in a fair queue.
pub(crate) type Flow = epochal_flow::Flow<FlowKey>;

/// The flow of every known node key.
#[derive(Debug, Default)]
pub(crate) struct Weights {
    flows: BTreeMap<PublicKey, Flow>,
    /// Those of the members that have a seat, or ask for one.
    staked: BTreeSet<FlowKey>,
}

impl Weights {
    /// `others` are the node keys that the ledger names, observers' among them, each with its member and the stake that
    /// the member asks for.
    pub fn new(
        me: PublicKey,
        seats: &[Seat],
        others: impl Iterator<Item = (PublicKey, MemberId, Stake)>,
    ) -> Self {
        let (mut owners, mut stakes) = (BTreeMap::new(), BTreeMap::new());
        for (key, member, stake) in others.chain(seats.iter().map(|it| (it.node_key, it.member, it.stake))) {
            owners.insert(key, member);
            if stake > Stake(0) {
                stakes.insert(member, u128::from(stake.0));
            }
        }
        let seatless = BTreeSet::from_iter(owners.values()).len().saturating_sub(stakes.len()).max(1);
        let seatless_weight = (FIXED_WEIGHT * stakes.len() as u32 / seatless as u32).min(MEAN_WEIGHT);
        let total_stake = stakes.values().sum::<u128>().max(1);
        let staked_weight = stakes.len() as u128 * u128::from(MEAN_WEIGHT - FIXED_WEIGHT);
        // Multiplying by an odd number permutes the keys, and keeps them apart from the strangers'.
        let shuffle = u64::from_le_bytes(*me.0.first_chunk().expect("a key has 32 bytes")) | 1;
        let flow = |member: MemberId| Flow {
            key: FlowKey((u64::from(member.0) + 1).wrapping_mul(shuffle)),
            weight: match stakes.get(&member) {
                Some(stake) => FIXED_WEIGHT + (staked_weight * stake / total_stake) as u32,
                None => seatless_weight,
            },
        };
        Self {
            flows: owners.iter().map(|(&key, &member)| (key, flow(member))).collect(),
            staked: stakes.keys().map(|&member| flow(member).key).collect(),
        }
    }

    /// The node keys of a peer's member, if it has one.
    pub fn kin(&self, peer: &PublicKey) -> impl Iterator<Item = &PublicKey> {
        let flow = self.flows.get(peer).map(|flow| flow.key);
        self.flows.iter().filter(move |(_, other)| Some(other.key) == flow).map(|(key, _)| key)
    }

    /// The flow to which a peer's requests are charged.
    pub fn of(&self, peer: &PublicKey) -> Flow {
        self.flows.get(peer).copied().unwrap_or(STRANGERS)
    }

    /// The flow to which its requests for history and state are charged.
    pub fn for_sync(&self, peer: &PublicKey) -> Flow {
        let flow = self.of(peer);
        if self.staked.contains(&flow.key) { Flow { weight: MEAN_WEIGHT, ..flow } } else { flow }
    }
}

/// The flow of a member with the mean weight.
#[cfg(test)]
pub(crate) fn member(number: u8) -> Flow {
    Flow { key: FlowKey(number.into()), weight: MEAN_WEIGHT }
}

#[cfg(test)]
mod tests {
    use epochal_protocol::VotingSecret;

    use super::*;

    #[test]
    fn weight_follows_stake_and_observers_share_their_members_flow() {
        let key = |number| PublicKey([number; 32]);
        let seat = |number: u8, stake| Seat {
            member: MemberId(number.into()),
            stake: Stake(stake),
            voting_key: VotingSecret::from_seed(&[number; 64]).public(),
            node_key: key(number),
            address: String::new(),
        };
        let (observer, newcomer, seed) = (key(10), key(11), key(12));
        let others = [(observer, MemberId(1), Stake(10)), (newcomer, MemberId(2), Stake(0))];
        let weights = Weights::new(key(0), &[seat(0, 90), seat(1, 10)], others.into_iter());

        assert_eq!(weights.of(&observer), weights.of(&key(1)));
        let flows = [key(0), key(1), newcomer, seed].map(|peer| weights.of(&peer));
        assert_eq!(flows.map(|flow| flow.weight), [1740, 307, 256, 128]);
        let for_sync = [key(0), key(1), newcomer, seed].map(|peer| weights.for_sync(&peer).weight);
        assert_eq!(for_sync, [1024, 1024, 256, 128]);
        assert_eq!(BTreeSet::from(flows.map(|flow| flow.key)).len(), 4);

        // It has asked for a seat. A rise that a sitting member has asked for counts for nothing.
        let others = [(observer, MemberId(1), Stake(500)), (newcomer, MemberId(2), Stake(100))];
        let weights = Weights::new(key(0), &[seat(0, 90), seat(1, 10)], others.into_iter());
        assert_eq!([key(0), key(1), newcomer].map(|peer| weights.of(&peer).weight), [1337, 262, 1472]);
        assert_eq!(weights.for_sync(&newcomer).weight, 1024);
    }
}
