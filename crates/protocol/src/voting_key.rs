//! The key that signs for a seat. It is random, normally serves for one epoch, and is then erased.
//!
//! A validator's BLS key is the sum of two halves, of which its node makes one and its cosigner the other. Their signatures
//! add up to an ordinary one, so no verifier can tell, and the two secrets never meet.
//!
//! The Ed25519 key is whole in the node's memory, since a proposal must be quick to sign and to check. On the node's disk it
//! is hidden under a [`Mask`], which only the cosigner stores.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use rand::{Rng, SeedableRng};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::bls::{all_signed, sum_keys, sum_shares};
use crate::curves::min_sig;
use crate::{
    BlsKey, BlsMessage, BlsSignature, Epoch, MemberId, NetworkId, PublicKey, SecretKey, SeededRng, Signature,
    SignatureShare, SigningDomain,
};

/// The public part of a voting key: a pair that is made and erased together.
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
    /// Signs votes, timeouts and checkpoints, which are added up into certificates.
    pub bls: BlsKey,
    /// Signs proposals and timeouts, which are checked one by one, fifty times faster than BLS.
    pub ed25519: PublicKey,
}

/// What a proof of possession offers a voting key for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum KeyOffer {
    /// A member's answer to the roll call of an epoch. See [`VotingKey::is_possessed`].
    RollCall(NetworkId, MemberId, Epoch),
    /// The seat of the node with this key in a recovery checkpoint. See [`VotingKey::is_offered_by`].
    Recovery(NetworkId, PublicKey),
    /// A sitting key's [word](crate::Introduction) for the cosigner with this key, in a member's answer to a roll call.
    Introduction(NetworkId, MemberId, Epoch, PublicKey),
}

impl KeyOffer {
    /// A founder's seat. Its network and its number are not known yet.
    pub const FOUNDING: Self = Self::RollCall(NetworkId::ZERO, MemberId(0), Epoch(0));

    /// What a sitting key signs to introduce `cosigner` in this answer. Only a roll call has introductions.
    pub fn introducing(self, cosigner: PublicKey) -> Option<Self> {
        let Self::RollCall(network, member, epoch) = self else { return None };
        Some(Self::Introduction(network, member, epoch, cosigner))
    }

    /// The three messages differ in length, so no proof can stand for another.
    fn message(self, key: &VotingKey) -> BlsMessage {
        match self {
            Self::RollCall(network, member, epoch) => {
                BlsMessage::new(network, SigningDomain::Possession, &(key, member, epoch))
            }
            Self::Recovery(network, node_key) => {
                BlsMessage::new(network, SigningDomain::Possession, &(key, node_key))
            }
            Self::Introduction(network, member, epoch, cosigner) => {
                BlsMessage::new(network, SigningDomain::Possession, &(key, member, epoch, cosigner))
            }
        }
    }
}

impl VotingKey {
    /// Adds another half to the BLS key. Returns `None` if either is no valid key.
    pub fn plus(self, half: BlsKey) -> Option<Self> {
        let sum = sum_keys([self.bls.checked_point()?, half.checked_point()?].iter())?;
        Some(Self { bls: BlsKey(sum.compress()), ..self })
    }

    /// Whether `proof` shows that the key's holder offers it for this member's roll call in `epoch`.
    /// Founders prove theirs for [`NetworkId::ZERO`], member 0 and epoch 0, since none of those is known yet.
    pub fn is_possessed(
        &self,
        proof: &BlsSignature,
        network: NetworkId,
        member: MemberId,
        epoch: Epoch,
    ) -> bool {
        self.has_proved(KeyOffer::RollCall(network, member, epoch), proof)
    }

    /// Whether `proof` shows that the key's holder offers it for this node's seat in a recovery checkpoint.
    pub fn is_offered_by(&self, proof: &BlsSignature, network: NetworkId, node_key: PublicKey) -> bool {
        self.has_proved(KeyOffer::Recovery(network, node_key), proof)
    }

    pub(crate) fn has_proved(&self, offer: KeyOffer, proof: &BlsSignature) -> bool {
        self.points(proof).is_some_and(|(proof, key)| offer.message(self).is_signed(&proof, &key))
    }

    /// Whether each key [is possessed](Self::is_possessed), by the proof for the offer that comes with it.
    pub fn are_possessed(offers: &[(Self, BlsSignature, KeyOffer)], rng: &mut SeededRng) -> bool {
        let batch = offers.iter().map(|(key, proof, offer)| {
            key.points(proof).map(|(proof, point)| (offer.message(key), proof, point))
        });
        batch.collect::<Option<Vec<_>>>().is_some_and(|batch| all_signed(&batch, rng))
    }

    /// The proof and the BLS key as points, unless either half of the key is unsound.
    fn points(&self, proof: &BlsSignature) -> Option<(min_sig::Signature, min_sig::PublicKey)> {
        if self.ed25519.has_small_order() {
            return None;
        }
        proof.point().zip(self.bls.checked_point())
    }
}

/// Adds randomness that no earlier state of the process determines, by overwriting the bytes. A node takes it from the
/// operating system. A simulation, which must be repeatable, leaves them alone.
pub type Entropy = fn(&mut [u8]);

/// The secret of a voting key, or one machine's half of it. It prints as the public key.
///
/// An erased key must leave no copy in memory. So clones and moves share one allocation, which is wiped when the last is
/// dropped, and whatever computes with the secret wipes the stack afterwards.
#[derive(Clone)]
pub struct VotingSecret(Arc<Secrets>);

struct Secrets {
    seed: Zeroizing<[u8; 64]>,
    bls: min_sig::SecretKey,
    ed25519: SecretKey,
    /// The node's key without the other half. While the seed is masked, its Ed25519 part is not that of `ed25519`.
    own: VotingKey,
    /// That key plus the other half, if there is one.
    public: VotingKey,
    other: Option<OtherHalf>,
    /// The mask under which the seed can be stored, once the cosigner has given it.
    mask: Option<Mask>,
}

/// A one-time pad for the Ed25519 part of a node's seed. It derives from the cosigner's half of that key, and is erased with it.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Mask([u8; 32]);

impl std::fmt::Debug for Mask {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Mask")
    }
}

#[derive(Clone)]
enum OtherHalf {
    Elsewhere(BlsKey),
    Joined(VotingSecret),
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
        Self::derive(seed, None, None, None).expect("there is nothing to add")
    }

    /// Reads the seed of a key that was [masked](Self::masked), and whose public Ed25519 key is `ed25519`.
    pub fn from_masked_seed(seed: &[u8; 64], ed25519: PublicKey) -> Self {
        Self::derive(seed, Some(ed25519), None, None).expect("there is nothing to add")
    }

    /// The public Ed25519 key is `true_key`, or else the seed's.
    fn derive(
        seed: &[u8; 64],
        true_key: Option<PublicKey>,
        other: Option<OtherHalf>,
        mask: Option<Mask>,
    ) -> Option<Self> {
        wiping_stack(|| {
            let bls = min_sig::SecretKey::key_gen(&seed[..32], &[]).expect("32 bytes are enough");
            let ed25519 = SecretKey::from_seed(seed.last_chunk().expect("64 bytes hold 32"));
            let own = VotingKey {
                bls: BlsKey(bls.sk_to_pk().compress()),
                ed25519: true_key.unwrap_or(ed25519.public()),
            };
            let public = other.as_ref().map_or(Some(own), |other| own.plus(other.key()))?;
            Some(Self(Arc::new(Secrets {
                seed: Zeroizing::new(*seed),
                bls,
                ed25519,
                own,
                public,
                other,
                mask,
            })))
        })
    }

    /// The same key, with `pad` added to the Ed25519 part of its seed, and with `mask` for the mask that it knows.
    fn padded(&self, pad: &Mask, mask: Option<Mask>) -> Self {
        wiping_stack(|| {
            let mut seed = self.0.seed.clone();
            seed[32..].iter_mut().zip(&pad.0).for_each(|(byte, pad)| *byte ^= pad);
            Self::derive(&seed, Some(self.0.own.ed25519), self.0.other.clone(), mask)
                .expect("the halves are as they were")
        })
    }

    /// As a cosigner's half, the mask for the node's.
    pub fn mask(&self) -> Mask {
        wiping_stack(|| Mask(blake3::derive_key("epochal proposal key mask", self.seed())))
    }

    /// The key as the node may store it, which can make no Ed25519 signature. It is unchanged unless it [knows its mask](Self::with_mask).
    pub fn masked(&self) -> Self {
        self.0.mask.as_ref().map_or_else(|| self.clone(), |mask| self.padded(mask, None))
    }

    /// Learns the key's mask, and takes that off if the key is masked. Returns `None` if it proves to be the wrong one.
    pub fn with_mask(&self, mask: &Mask) -> Option<Self> {
        let pad = if self.is_masked() { mask } else { &Mask([0; 32]) };
        Some(self.padded(pad, Some(mask.clone()))).filter(|key| !key.is_masked())
    }

    /// Whether its Ed25519 signatures would be false, for want of the mask.
    pub fn is_masked(&self) -> bool {
        self.0.ed25519.public() != self.0.own.ed25519
    }

    fn with_other(&self, other: OtherHalf) -> Option<Self> {
        Self::derive(self.seed(), Some(self.0.own.ed25519), Some(other), self.0.mask.clone())
    }

    /// Makes this secret one half of a key, whose other half is kept elsewhere. Returns `None` if that is no valid key.
    ///
    /// This is for a half that was [accepted](Self::accept_half) before it was stored.
    pub fn with_half(&self, half: BlsKey) -> Option<Self> {
        self.with_other(OtherHalf::Elsewhere(half))
    }

    /// Like [`Self::with_half`], and returns the proof of possession of the sum too. The other half must have
    /// [proved](Self::prove_half) itself, since a rogue key could cancel this one, and leave its maker with the whole.
    pub fn accept_half(
        &self,
        half: BlsKey,
        proof: &SignatureShare,
        offer: KeyOffer,
    ) -> Option<(Self, BlsSignature)> {
        let split = self.with_half(half)?;
        let possession = split.prove(offer, Some(proof))?;
        Some((split, possession))
    }

    /// The whole key's proof for `offer`. A split key needs the other half's [part](Self::prove_half), and gives `None`
    /// if that is missing or false.
    pub fn prove(&self, offer: KeyOffer, other_part: Option<&SignatureShare>) -> Option<BlsSignature> {
        let message = offer.message(&self.public());
        let mut proof = self.sign_bls(&message);
        if let Some(OtherHalf::Elsewhere(half)) = &self.0.other {
            let part = other_part.filter(|part| message.is_shared_by(part, half))?;
            proof = sum_shares([proof, part.point()?].iter())?;
        }
        Some(BlsSignature(proof.compress()))
    }

    /// This half's part of the proof of possession of `whole`.
    pub fn prove_half(&self, whole: VotingKey, offer: KeyOffer) -> SignatureShare {
        self.share(&offer.message(&whole))
    }

    /// The whole key, as someone has it who holds both machines. No validator does this; tests of attacks do.
    pub fn joined(&self, half: &Self) -> Self {
        let joined = self.with_other(OtherHalf::Joined(half.clone())).expect("both halves are valid");
        joined.with_mask(&half.mask()).unwrap_or(joined)
    }

    /// The public key of the other half, unless this key is whole.
    pub fn other_half(&self) -> Option<BlsKey> {
        self.0.other.as_ref().map(OtherHalf::key)
    }

    /// The public key without the other half.
    pub fn own_half(&self) -> VotingKey {
        self.0.own
    }

    /// The secret from which both keys derive, for storing them.
    pub fn seed(&self) -> &[u8; 64] {
        &self.0.seed
    }

    /// The public key, of both halves together.
    pub fn public(&self) -> VotingKey {
        self.0.public
    }

    /// Makes the proof that [`VotingKey::is_possessed`] verifies.
    pub fn prove_possession(&self, network: NetworkId, member: MemberId, epoch: Epoch) -> BlsSignature {
        BlsSignature(
            self.sign_bls(&KeyOffer::RollCall(network, member, epoch).message(&self.0.public)).compress(),
        )
    }

    /// Makes the proof that [`VotingKey::is_offered_by`] verifies.
    pub fn prove_offer(&self, network: NetworkId, node_key: PublicKey) -> BlsSignature {
        BlsSignature(self.sign_bls(&KeyOffer::Recovery(network, node_key).message(&self.0.public)).compress())
    }

    /// Signs the message of a [`VoteData`](crate::VoteData) or a [`Checkpoint`](crate::Checkpoint).
    pub fn share(&self, message: &BlsMessage) -> SignatureShare {
        SignatureShare(self.sign_bls(message).serialize())
    }

    fn sign_bls(&self, message: &BlsMessage) -> min_sig::Signature {
        let own = wiping_stack(|| message.sign(&self.0.bls));
        match &self.0.other {
            Some(OtherHalf::Joined(half)) => sum_shares([own, half.sign_bls(message)].iter()).expect("two"),
            _ => own,
        }
    }

    /// Signs with the Ed25519 key, which the node has whole unless it [is masked](Self::is_masked).
    pub fn sign(&self, network: NetworkId, signing_domain: SigningDomain, message: &[u8]) -> Signature {
        wiping_stack(|| self.0.ed25519.sign(network, signing_domain, message))
    }
}

impl OtherHalf {
    fn key(&self) -> BlsKey {
        match self {
            Self::Elsewhere(key) => *key,
            Self::Joined(secret) => secret.own_half().bls,
        }
    }
}

impl std::fmt::Debug for VotingSecret {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "VotingSecret(of {:?})", self.0.public.bls)
    }
}
