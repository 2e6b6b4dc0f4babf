//! A cosigner's word that it holds half of a voting key. Nothing else tells a split key from one that a thief has whole.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    KeyOffer, NetworkId, PublicKey, SecretKey, Signature, SignedMessage, SigningDomain, VotingKey, codec,
};

/// A cosigner's signature on a voting key, and on what that is offered for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Endorsement {
    /// The cosigner's own key, which lasts as long as its folder does.
    pub cosigner: PublicKey,
    /// Its signature.
    pub signature: Signature,
}

impl Endorsement {
    /// Endorses a key. A cosigner does so only for one whose other half it has made itself.
    pub fn sign(cosigner: &SecretKey, key: VotingKey, offer: KeyOffer) -> Self {
        let signature =
            cosigner.sign(NetworkId::ZERO, SigningDomain::Endorsement, &codec::encode(&(key, offer)));
        Self { cosigner: cosigner.public(), signature }
    }

    /// Whether the cosigner that it names has signed this key and offer.
    pub fn holds(&self, key: VotingKey, offer: KeyOffer) -> bool {
        SignedMessage {
            key: self.cosigner,
            message: &codec::encode(&(key, offer)),
            signature: self.signature,
        }
        .holds(NetworkId::ZERO, SigningDomain::Endorsement)
    }
}
