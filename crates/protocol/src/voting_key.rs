//! The key that signs for a seat. It is random, normally serves for one epoch, and is then erased.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use rand::{Rng, SeedableRng};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::curves::min_sig;
use crate::{
    BlsKey, BlsMessage, BlsSignature, Epoch, MemberId, NetworkId, PublicKey, SecretKey, SeededRng, Signature,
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

/// Adds randomness that no earlier state of the process determines, by overwriting the bytes. A node takes it from the
/// operating system. A simulation, which must be repeatable, leaves them alone.
pub type Entropy = fn(&mut [u8]);

/// The secret half of a voting key. It prints as its public half.
///
/// An erased key must leave no copy in memory. So clones and moves share one allocation, which is wiped when the last is
/// dropped, and whatever computes with the secret wipes the stack afterwards.
#[derive(Clone)]
pub struct VotingSecret(Arc<Secrets>);

struct Secrets {
    seed: Zeroizing<[u8; 64]>,
    bls: min_sig::SecretKey,
    ed25519: SecretKey,
    public: VotingKey,
}

/// Runs `work`, and then overwrites the stack that it used, where moves and arithmetic leave copies of a secret.
pub fn wiping_stack<T>(work: impl FnOnce() -> T) -> T {
    /// Several times what making a key or signing takes.
    const DEPTH: usize = 64 << 10;

    #[inline(never)]
    fn apart<T>(work: impl FnOnce() -> T) -> T {
        work()
    }

    #[inline(never)]
    fn wipe() {
        std::hint::black_box(&mut [0u8; DEPTH]);
    }

    let result = apart(work);
    wipe();
    result
}

impl VotingSecret {
    /// Generates a key from `rng` alone, which suits a process that is about to end. It then reseeds `rng`, so that it
    /// cannot be wound back to the key.
    pub fn generate(rng: &mut SeededRng) -> Self {
        Self::generate_with(rng, |_| ())
    }

    /// Like [`Self::generate`], with fresh entropy mixed in. A process that lives on needs that, since it may keep copies of
    /// the generator's earlier states.
    pub fn generate_with(rng: &mut SeededRng, entropy: Entropy) -> Self {
        wiping_stack(|| {
            let [mut seed, mut fresh] = [[0; 64]; 2].map(Zeroizing::new);
            rng.fill_bytes(&mut *seed);
            *rng = SeededRng::from_rng(rng);
            entropy(&mut *fresh);
            seed.iter_mut().zip(&*fresh).for_each(|(byte, fresh)| *byte ^= fresh);
            Self::from_seed(&seed)
        })
    }

    /// Derives the BLS key from the first half of the seed, and the Ed25519 key from the second.
    pub fn from_seed(seed: &[u8; 64]) -> Self {
        wiping_stack(|| {
            let bls = min_sig::SecretKey::key_gen(&seed[..32], &[]).expect("32 bytes are enough");
            let ed25519 = SecretKey::from_seed(seed.last_chunk().expect("64 bytes hold 32"));
            let public = VotingKey { bls: BlsKey(bls.sk_to_pk().compress()), ed25519: ed25519.public() };
            Self(Arc::new(Secrets { seed: Zeroizing::new(*seed), bls, ed25519, public }))
        })
    }

    /// The secret from which both keys derive, for storing them.
    pub fn seed(&self) -> &[u8; 64] {
        &self.0.seed
    }

    /// The public key.
    pub fn public(&self) -> VotingKey {
        self.0.public
    }

    /// Makes the proof that [`VotingKey::is_possessed`] verifies.
    pub fn prove_possession(&self, network: NetworkId, member: MemberId, epoch: Epoch) -> BlsSignature {
        BlsSignature(self.sign_bls(&self.0.public.possession(network, member, epoch)).compress())
    }

    /// Makes the proof that [`VotingKey::is_offered_by`] verifies.
    pub fn prove_offer(&self, network: NetworkId, node_key: PublicKey) -> BlsSignature {
        BlsSignature(self.sign_bls(&self.0.public.offer(network, node_key)).compress())
    }

    /// Signs the message of a [`VoteData`](crate::VoteData) or a [`Checkpoint`](crate::Checkpoint).
    pub fn share(&self, message: &BlsMessage) -> SignatureShare {
        SignatureShare(self.sign_bls(message).serialize())
    }

    fn sign_bls(&self, message: &BlsMessage) -> min_sig::Signature {
        wiping_stack(|| message.sign(&self.0.bls))
    }

    /// Signs with the Ed25519 half.
    pub(crate) fn sign(
        &self,
        network: NetworkId,
        signing_domain: SigningDomain,
        message: &[u8],
    ) -> Signature {
        wiping_stack(|| self.0.ed25519.sign(network, signing_domain, message))
    }
}

impl std::fmt::Debug for VotingSecret {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "VotingSecret(of {:?})", self.0.public.bls)
    }
}
