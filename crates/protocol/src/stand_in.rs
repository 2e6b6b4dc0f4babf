//! A seat's word that its node now has a node key which the committee does not name.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Committee, PublicKey, SeatIndex, Signature, SignedMessage, SigningDomain, VotingSecret, codec};

/// The signature of a seat's voting key on the node key that stands in for the seat. It holds for one epoch, and the node key
/// is that of the link on which it comes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StandIn {
    /// The seat.
    pub seat: SeatIndex,
    /// By the Ed25519 half of its voting key.
    pub signature: Signature,
}

impl StandIn {
    /// Signs for the node with this key.
    pub fn sign(committee: &Committee, seat: SeatIndex, key: &VotingSecret, node_key: PublicKey) -> Self {
        let message = codec::encode(&(committee.epoch(), seat, node_key));
        Self { seat, signature: key.sign(committee.network(), SigningDomain::StandIn, &message) }
    }

    /// Whether a seat of this committee has signed for the node with this key.
    pub fn holds(&self, committee: &Committee, node_key: PublicKey) -> bool {
        let message = &codec::encode(&(committee.epoch(), self.seat, node_key));
        committee.get(self.seat).is_some_and(|seat| {
            let signed = SignedMessage { key: seat.voting_key.ed25519, message, signature: self.signature };
            signed.holds(committee.network(), SigningDomain::StandIn)
        })
    }
}
