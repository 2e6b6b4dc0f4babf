//! A cosigner's word that it holds half of a voting key. Nothing else tells a split key from one that a thief has whole.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    BlsSignature, KeyOffer, NetworkId, PublicKey, SecretKey, Signature, SignedMessage, SigningDomain,
    VotingKey, codec,
};

/// The first protocol version in which a copy of a validator's home can neither answer a roll call nor sign a proposal.
pub const ENDORSED_FROM_VERSION: u32 = 4;

/// A cosigner's signature on a voting key, and on what that is offered for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Endorsement {
    /// The cosigner's own key, which lasts as long as its folder does.
    pub cosigner: PublicKey,
    /// Its signature.
    pub signature: Signature,
    /// It is needed only while the ledger knows no cosigner for the node key that answers.
    pub introduction: Option<Introduction>,
}

/// A sitting voting key's word for a cosigner. That takes both halves of the key, so a copy of a home cannot give it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Introduction {
    /// The key of the member's seat.
    pub key: VotingKey,
    /// Its proof for a [`KeyOffer::Introduction`].
    pub proof: BlsSignature,
}

impl Endorsement {
    /// Endorses a key. A cosigner does so only for one whose other half it has made itself.
    pub fn sign(cosigner: &SecretKey, key: VotingKey, offer: KeyOffer) -> Self {
        let signature =
            cosigner.sign(NetworkId::ZERO, SigningDomain::Endorsement, &codec::encode(&(key, offer)));
        Self { cosigner: cosigner.public(), signature, introduction: None }
    }

    /// Whether the cosigner that it names has signed this key and offer. The introduction is not checked here.
    pub fn holds(&self, key: VotingKey, offer: KeyOffer) -> bool {
        let message = &codec::encode(&(key, offer));
        SignedMessage { key: self.cosigner, message, signature: self.signature }
            .holds(NetworkId::ZERO, SigningDomain::Endorsement)
    }
}
