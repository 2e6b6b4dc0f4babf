//! BLS signatures on BLS12-381, with signatures in G1, under the proof-of-possession scheme of the IRTF draft
//! `draft-irtf-cfrg-bls-signature`. Proofs of possession prevent rogue-key attacks on aggregates.

use rand::RngExt;

use crate::curves::{BLST_ERROR, MultiPoint, blst_scalar, min_sig};
use crate::meter::{self, Usage};
use crate::{NetworkId, SeededRng, SigningDomain};

byte_string! {
    /// A BLS public key, compressed.
    BlsKey(96)
}
byte_string! {
    /// A BLS signature, compressed: an aggregate, or a proof of possession.
    BlsSignature(48)
}
byte_string! {
    /// One validator's BLS signature. It travels uncompressed, so that adding it takes no square root.
    SignatureShare(96)
}

/// A batch with a false signature passes once in two to this power.
const WEIGHT_BITS: usize = 128;

/// The standard's two domain separation tags.
fn tag(signing_domain: SigningDomain) -> &'static [u8] {
    match signing_domain {
        SigningDomain::Possession => b"BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_",
        _ => b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_",
    }
}

/// A message to sign with BLS, bound to one network and one signing domain.
#[derive(Clone, Debug, PartialEq, Eq, borsh::BorshSerialize, borsh::BorshDeserialize)]
pub struct BlsMessage {
    signing_domain: SigningDomain,
    framed: Vec<u8>,
}

impl BlsMessage {
    pub(crate) fn new(
        network: NetworkId,
        signing_domain: SigningDomain,
        value: &impl borsh::BorshSerialize,
    ) -> Self {
        Self { signing_domain, framed: signing_domain.frame(network, &crate::codec::encode(value)) }
    }

    pub(crate) fn sign(&self, key: &min_sig::SecretKey) -> min_sig::Signature {
        meter::note(Usage::BlsSign);
        key.sign(&self.framed, tag(self.signing_domain), &[])
    }

    /// Verifies a signature, including its subgroup check. The caller is responsible for the key's.
    pub(crate) fn is_signed(&self, signature: &min_sig::Signature, key: &min_sig::PublicKey) -> bool {
        meter::note(Usage::BlsVerify);
        signature.verify(true, &self.framed, tag(self.signing_domain), &[], key, false)
            == BLST_ERROR::BLST_SUCCESS
    }

    /// Verifies one share under an untrusted key, which is validated first.
    pub(crate) fn is_shared_by(&self, share: &SignatureShare, key: &BlsKey) -> bool {
        share.point().zip(key.checked_point()).is_some_and(|(share, key)| self.is_signed(&share, &key))
    }
}

impl BlsKey {
    /// Decompresses the key without a subgroup check. This is for keys that a certified checkpoint names,
    /// which were validated with their proofs of possession.
    pub(crate) fn point(&self) -> Option<min_sig::PublicKey> {
        min_sig::PublicKey::uncompress(&self.0).ok()
    }

    /// Decompresses the key, and refuses the identity and points outside the subgroup.
    pub(crate) fn checked_point(&self) -> Option<min_sig::PublicKey> {
        self.point().filter(|key| key.validate().is_ok())
    }
}

impl BlsSignature {
    pub(crate) fn point(&self) -> Option<min_sig::Signature> {
        min_sig::Signature::uncompress(&self.0).ok()
    }
}

impl SignatureShare {
    /// Adds the signatures of a key's two halves. Returns `None` if either is no point of the curve.
    pub fn plus(&self, other: &Self) -> Option<Self> {
        sum_shares([self.point()?, other.point()?].iter()).map(|sum| Self(sum.serialize()))
    }

    pub(crate) fn point(&self) -> Option<min_sig::Signature> {
        min_sig::Signature::deserialize(&self.0).ok()
    }
}

/// Verifies signatures on different messages of one signing domain, for about half of what that costs singly. Random weights keep false
/// ones from cancelling. It checks the signatures' subgroup, and the caller the keys'.
pub(crate) fn all_signed(
    batch: &[(BlsMessage, min_sig::Signature, min_sig::PublicKey)],
    rng: &mut SeededRng,
) -> bool {
    let [(first, ..), _, ..] = batch else {
        return batch.iter().all(|(message, signature, key)| message.is_signed(signature, key));
    };
    assert!(batch.iter().all(|(message, ..)| message.signing_domain == first.signing_domain));
    (0..=batch.len().div_ceil(2)).for_each(|_| meter::note(Usage::BlsVerify));
    let messages = Vec::from_iter(batch.iter().map(|(message, ..)| &message.framed[..]));
    let (signatures, keys): (Vec<_>, Vec<_>) =
        batch.iter().map(|(_, signature, key)| (signature, key)).unzip();
    let weights = Vec::from_iter(batch.iter().map(|_| blst_scalar { b: rng.random() }));
    let tag = tag(first.signing_domain);
    min_sig::Signature::verify_multiple_aggregate_signatures(
        &messages,
        tag,
        &keys,
        false,
        &signatures,
        true,
        &weights,
        WEIGHT_BITS,
    ) == BLST_ERROR::BLST_SUCCESS
}

/// Aggregates public keys, or returns `None` if there are none.
pub(crate) fn sum_keys<'a>(keys: impl Iterator<Item = &'a min_sig::PublicKey>) -> Option<min_sig::PublicKey> {
    let keys: Vec<_> = keys.copied().collect();
    (!keys.is_empty()).then(|| keys.add().to_public_key())
}

/// Aggregates signatures, or returns `None` if there are none.
pub(crate) fn sum_shares<'a>(
    shares: impl Iterator<Item = &'a min_sig::Signature>,
) -> Option<min_sig::Signature> {
    let shares: Vec<_> = shares.copied().collect();
    (!shares.is_empty()).then(|| shares.add().to_signature())
}
