//! Who decides in one epoch, with what weight, and in what order they lead.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::curves::min_sig;
use crate::verified::require;
use crate::{
    BlsMessage, BlsSignature, Epoch, Hash, Invalid, MemberId, NetworkId, PublicKey, SeatIndex, Stake, View,
    VotingKey, bls, limits,
};

/// One validator's place in a committee.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Seat {
    /// The member that holds the seat.
    pub member: MemberId,
    /// Its voting weight.
    pub stake: Stake,
    /// The key that signs its consensus messages in this epoch.
    pub voting_key: VotingKey,
    /// The key that authenticates its connections and signs its node's requests.
    pub node_key: PublicKey,
    /// Where peers reach it, as `host:port`.
    pub address: String,
}

/// The aggregate of a quorum's signatures on one message.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct QuorumSignature {
    /// A bitmap in which bit `i % 8` of byte `i / 8` is set if seat `i` signed. It is exactly as long as the
    /// committee needs.
    pub signers: Vec<u8>,
    /// The aggregate BLS signature.
    pub signature: BlsSignature,
}

impl QuorumSignature {
    /// The placeholder where no signature is needed: on genesis, and on an epoch's root QC.
    pub const NONE: Self = Self { signers: Vec::new(), signature: BlsSignature::ZERO };

    /// The seats that the bitmap names, in ascending order.
    pub fn signers(&self) -> impl Iterator<Item = SeatIndex> {
        let bits = (8 * self.signers.len()).min(limits::MAX_SEATS);
        (0..bits).filter(|i| self.signers[i / 8] >> (i % 8) & 1 == 1).map(|i| SeatIndex(i as u16))
    }

    /// Whether some seat has signed both.
    pub fn overlaps(&self, other: &Self) -> bool {
        self.signers.iter().zip(&other.signers).any(|(ours, theirs)| ours & theirs != 0)
    }

    /// Adds up aggregates that have no signer in common. The result is not verified.
    pub fn join(parts: &[&Self]) -> Option<Self> {
        let mut signers = vec![0; parts.first()?.signers.len()];
        for part in parts {
            signers.iter_mut().zip(&part.signers).for_each(|(all, some)| *all |= some);
        }
        let points = parts.iter().map(|part| part.signature.point()).collect::<Option<Vec<_>>>()?;
        Some(Self { signers, signature: BlsSignature(bls::sum_shares(points.iter())?.compress()) })
    }
}

/// An epoch's committee, ready to check signatures. It comes only from
/// [`Checkpoint::next_committee`](crate::Checkpoint::next_committee).
#[derive(Debug)]
pub struct Committee {
    network: NetworkId,
    epoch: Epoch,
    version: u32,
    checkpoint: Hash,
    seats: Vec<Seat>,
    keys: Vec<min_sig::PublicKey>,
    by_node_key: BTreeMap<PublicKey, SeatIndex>,
    /// For each seat, its stake and that of all before it.
    running_stake: Vec<u128>,
}

impl Committee {
    pub(crate) fn new(
        network: NetworkId,
        epoch: Epoch,
        version: u32,
        checkpoint: Hash,
        seats: &[Seat],
    ) -> Result<Self, Invalid> {
        require(
            (1..=limits::MAX_SEATS).contains(&seats.len()),
            Invalid::Shape("too few seats, or too many"),
        )?;
        require(seats.is_sorted_by(|a, b| a.member < b.member), Invalid::Shape("seats out of order"))?;
        require(seats.iter().all(|seat| seat.stake.0 > 0), Invalid::Shape("a seat without stake"))?;
        let keys: Option<_> = seats.iter().map(|seat| seat.voting_key.bls.point()).collect();
        let by_node_key: BTreeMap<_, _> =
            seats.iter().map(|seat| seat.node_key).zip((0..).map(SeatIndex)).collect();
        require(by_node_key.len() == seats.len(), Invalid::Shape("two seats share a node key"))?;
        let running_stake = seats.iter().scan(0, |sum, seat| {
            *sum += u128::from(seat.stake.0);
            Some(*sum)
        });
        Ok(Self {
            network,
            epoch,
            version,
            checkpoint,
            seats: seats.to_vec(),
            keys: keys.ok_or(Invalid::Shape("a voting key is not a point"))?,
            by_node_key,
            running_stake: running_stake.collect(),
        })
    }

    /// The network that the committee serves.
    pub fn network(&self) -> NetworkId {
        self.network
    }

    /// The epoch in which it serves.
    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    /// Whether its TCs are made of BLS shares, as they are from protocol version 3.
    pub fn sums_timeouts(&self) -> bool {
        self.version >= 3
    }

    /// The digest of the checkpoint that seated this committee.
    pub fn checkpoint(&self) -> Hash {
        self.checkpoint
    }

    /// The seats, in order of member.
    pub fn seats(&self) -> &[Seat] {
        &self.seats
    }

    /// The index of every seat.
    pub fn indices(&self) -> impl Iterator<Item = SeatIndex> + use<> {
        (0..self.seats.len() as u16).map(SeatIndex)
    }

    /// The seat at an index, or `None` if there is none. Use this for indices that came from a peer.
    pub fn get(&self, index: SeatIndex) -> Option<&Seat> {
        self.seats.get(usize::from(index.0))
    }

    /// The seat that has this node key, if any.
    pub fn seat_of(&self, node_key: &PublicKey) -> Option<SeatIndex> {
        self.by_node_key.get(node_key).copied()
    }

    /// The stake of all seats, W.
    pub fn total_stake(&self) -> u128 {
        self.running_stake[self.seats.len() - 1]
    }

    /// The least stake that forms a quorum: ⌊2W/3⌋ + 1. It is the 2f + 1 of equal weights.
    pub fn quorum(&self) -> u128 {
        Self::quorum_of(self.total_stake())
    }

    /// The same for a committee with this much stake.
    pub fn quorum_of(total_stake: u128) -> u128 {
        2 * total_stake / 3 + 1
    }

    /// The least stake that intersects every quorum, and so must include an honest validator: W − quorum + 1.
    /// It is the f + 1 of equal weights.
    pub fn blocking(&self) -> u128 {
        self.total_stake() - self.quorum() + 1
    }

    /// The stake of these seats, which must be distinct.
    pub fn weigh(&self, seats: impl IntoIterator<Item = SeatIndex>) -> u128 {
        seats.into_iter().filter_map(|index| self.get(index)).map(|seat| u128::from(seat.stake.0)).sum()
    }

    /// The stake of these members, which must be distinct. One without a seat has none.
    pub fn weigh_members(&self, members: impl IntoIterator<Item = MemberId>) -> u128 {
        let index = |member| self.seats.binary_search_by_key(&member, |seat| seat.member).ok();
        members.into_iter().filter_map(index).map(|index| u128::from(self.seats[index].stake.0)).sum()
    }

    /// The leader of a view. Seats lead in proportion to their stake, in an order that is fixed for the
    /// epoch.
    pub fn leader(&self, view: View) -> SeatIndex {
        let point = leading_stake(self.epoch, view, self.total_stake());
        SeatIndex(self.running_stake.partition_point(|&stake| stake <= point) as u16)
    }

    pub(crate) fn key(&self, index: SeatIndex) -> &min_sig::PublicKey {
        &self.keys[usize::from(index.0)]
    }

    pub(crate) fn verify(&self, message: &BlsMessage, quorum: &QuorumSignature) -> Result<(), Invalid> {
        self.verify_stake(message, quorum, self.quorum())
    }

    /// Verifies an aggregate whose signers hold at least this `stake`, which need not be a quorum.
    pub fn verify_stake(
        &self,
        message: &BlsMessage,
        quorum: &QuorumSignature,
        stake: u128,
    ) -> Result<(), Invalid> {
        require(quorum.signers.len() == self.seats.len().div_ceil(8), Invalid::Signers)?;
        require(quorum.signers().all(|index| self.get(index).is_some()), Invalid::Signers)?;
        require(self.weigh(quorum.signers()) >= stake, Invalid::NoQuorum)?;
        let key = bls::sum_keys(quorum.signers().map(|index| self.key(index)));
        let signed =
            quorum.signature.point().zip(key).is_some_and(|(sum, key)| message.is_signed(&sum, &key));
        require(signed, Invalid::Signature)
    }
}

/// The unit of stake, from 0 to `total`, whose seat leads a view.
///
/// It lays the stake round a circle and steps by the golden angle, as in Fibonacci hashing. Each seat thus
/// leads in proportion to its stake and at nearly even intervals, and successive leaders are far apart on the
/// circle.
pub(crate) fn leading_stake(epoch: Epoch, view: View, total: u128) -> u128 {
    const GOLDEN: u64 = 0x9e37_79b9_7f4a_7c15;
    let turn = view.0.wrapping_add(epoch.0 << 20).wrapping_mul(GOLDEN);
    (u128::from(turn >> 32) * total) >> 32
}

impl std::ops::Index<SeatIndex> for Committee {
    type Output = Seat;
    fn index(&self, index: SeatIndex) -> &Seat {
        &self.seats[usize::from(index.0)]
    }
}
