//! The key that signs for a seat. It is random, normally serves for one epoch, and is then erased.

use borsh::{BorshDeserialize, BorshSerialize};
use rand::{Rng, SeedableRng};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::curves::min_sig;
use crate::{
    BlsKey, BlsMessage, BlsSignature, Epoch, MemberId, NetworkId, PublicKey, SecretKey, SeededRng,
    SignatureShare, SigningDomain,
};

/// The public half of a voting key: a pair that is made and erased together.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct VotingKey {
    /// Signs votes and checkpoints, which are added up into certificates.
    pub bls: BlsKey,
    /// Signs proposals and timeouts, which are checked one by one, fifty times faster than BLS.
    pub ed25519: PublicKey,
}

impl VotingKey {
    /// Whether `proof` shows that the key's holder offers it for this member's roll call in `epoch`.
    /// Founders prove theirs for [`NetworkId::ZERO`], member 0 and epoch 0, since none of those is known yet.
    pub fn is_possessed(
        &self,
        proof: &BlsSignature,
        network: NetworkId,
        member: MemberId,
        epoch: Epoch,
    ) -> bool {
        self.has_signed(&self.possession(network, member, epoch), proof)
    }

    /// Whether `proof` shows that the key's holder offers it for this node's seat in a recovery checkpoint.
    pub fn is_offered_by(&self, proof: &BlsSignature, network: NetworkId, node_key: PublicKey) -> bool {
        self.has_signed(&self.offer(network, node_key), proof)
    }

    fn has_signed(&self, message: &BlsMessage, proof: &BlsSignature) -> bool {
        !self.ed25519.has_small_order()
            && proof
                .point()
                .zip(self.bls.checked_point())
                .is_some_and(|(proof, key)| message.is_signed(&proof, &key))
    }

    fn possession(&self, network: NetworkId, member: MemberId, epoch: Epoch) -> BlsMessage {
        BlsMessage::new(network, SigningDomain::Possession, &(self, member, epoch))
    }

    /// It is longer than the message of an answer to a roll call, so neither proof can stand for the other.
    fn offer(&self, network: NetworkId, node_key: PublicKey) -> BlsMessage {
        BlsMessage::new(network, SigningDomain::Possession, &(self, node_key))
    }
}

/// The secret half of a voting key. It is wiped when dropped, and prints as its public half.
#[derive(Clone)]
pub struct VotingSecret {
    seed: Zeroizing<[u8; 64]>,
    bls: min_sig::SecretKey,
    ed25519: SecretKey,
    public: VotingKey,
}

impl VotingSecret {
    /// Generates a key, and then reseeds `rng`. Otherwise the generator's state could be wound back to
    /// recover the key after it had been erased.
    pub fn generate(rng: &mut SeededRng) -> Self {
        let mut seed = Zeroizing::new([0; 64]);
        rng.fill_bytes(&mut *seed);
        *rng = SeededRng::from_rng(rng);
        Self::from_seed(&seed)
    }

    /// Derives the BLS key from the first half of the seed, and the Ed25519 key from the second.
    pub fn from_seed(seed: &[u8; 64]) -> Self {
        let bls = min_sig::SecretKey::key_gen(&seed[..32], &[]).expect("32 bytes are enough");
        let ed25519 = SecretKey::from_seed(seed.last_chunk().expect("64 bytes hold 32"));
        let public = VotingKey { bls: BlsKey(bls.sk_to_pk().compress()), ed25519: ed25519.public() };
        Self { seed: Zeroizing::new(*seed), bls, ed25519, public }
    }

    /// The secret from which both keys derive, for storing them.
    pub fn seed(&self) -> &[u8; 64] {
        &self.seed
    }

    /// The public key.
    pub fn public(&self) -> VotingKey {
        self.public
    }

    /// Makes the proof that [`VotingKey::is_possessed`] verifies.
    pub fn prove_possession(&self, network: NetworkId, member: MemberId, epoch: Epoch) -> BlsSignature {
        BlsSignature(self.public.possession(network, member, epoch).sign(&self.bls).compress())
    }

    /// Makes the proof that [`VotingKey::is_offered_by`] verifies.
    pub fn prove_offer(&self, network: NetworkId, node_key: PublicKey) -> BlsSignature {
        BlsSignature(self.public.offer(network, node_key).sign(&self.bls).compress())
    }

    /// Signs the message of a [`VoteData`](crate::VoteData) or a [`Checkpoint`](crate::Checkpoint).
    pub fn share(&self, message: &BlsMessage) -> SignatureShare {
        SignatureShare(message.sign(&self.bls).serialize())
    }

    pub(crate) fn ed25519(&self) -> &SecretKey {
        &self.ed25519
    }
}

impl std::fmt::Debug for VotingSecret {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "VotingSecret(of {:?})", self.public.bls)
    }
}
