//! Ed25519 under the ZIP-215 rules, by which single and batch verification always agree.

mod batch;
mod cache;
#[cfg(feature = "simd-ed25519")]
mod cached_keys;
#[cfg(feature = "simd-ed25519")]
mod commonware;
#[cfg(feature = "simd-ed25519")]
mod simd;
#[cfg(test)]
mod tests;

use rand::Rng;
use zeroize::Zeroizing;

pub use self::batch::BatchVerifier;
pub(crate) use self::batch::reference_accepts;
pub use self::cache::{RequestVerifier, SignatureCache};
use crate::curves::zebra;
use crate::meter::{self, Usage};
use crate::{NetworkId, SeededRng, SigningDomain};

byte_string! {
    /// An Ed25519 public key: a client's, an operator's, a governor's or a node's. It is also read from the text of an
    /// [`OfferedKey`](crate::OfferedKey), whose proof is then left out.
    PublicKey(32), without_proof
}
byte_string! {
    /// An Ed25519 signature.
    Signature(64)
}

fn without_proof(text: &str) -> &str {
    text.split_once('.').filter(|(_, proof)| proof.parse::<Signature>().is_ok()).map_or(text, |(key, _)| key)
}

/// The y-coordinates of the eight points of small order. Those of 0 and 1 have a second encoding, which ZIP-215 accepts.
const SMALL_ORDER: [[u128; 2]; 7] = [
    [0, 0],
    [0, 1],
    [u128::MAX >> 1, u128::MAX - 19],
    [u128::MAX >> 1, u128::MAX - 18],
    [u128::MAX >> 1, u128::MAX - 17],
    [0x05fc_536d_8802_38b1_3933_c6d3_05ac_dfd5, 0xf098_eff2_89f4_c345_b027_b2c2_8f95_e826],
    [0x7a03_ac92_77fd_c74e_c6cc_392c_fa53_202a, 0x0f67_100d_760b_3cba_4fd8_4d3d_706a_17c7],
];

impl PublicKey {
    /// Whether anyone can sign for this key. Under ZIP-215 that is so for a point of small order, such as all zeros.
    pub fn has_small_order(&self) -> bool {
        let [low, high] = self.words();
        // The top bit is the sign of x.
        SMALL_ORDER.contains(&[high & (u128::MAX >> 1), low])
    }

    /// Its two halves as numbers, the low one first. They are quicker to compare than bytes.
    pub(crate) fn words(&self) -> [u128; 2] {
        [0, 1].map(|half| u128::from_le_bytes(self.0.as_chunks().0[half]))
    }
}

/// An Ed25519 secret key. It is wiped when dropped, and prints as its public half.
pub struct SecretKey {
    key: zebra::SigningKey,
    public: PublicKey,
}

impl SecretKey {
    /// Generates a random key.
    pub fn generate(rng: &mut SeededRng) -> Self {
        let mut seed = Zeroizing::new([0; 32]);
        rng.fill_bytes(&mut *seed);
        Self::from_seed(&seed)
    }

    /// The key with this 32-byte secret, as RFC 8032 defines it.
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        let key = zebra::SigningKey::from_bytes(seed);
        Self { public: PublicKey(key.verification_key().into()), key }
    }

    /// The secret, for storing the key.
    pub fn seed(&self) -> &[u8; 32] {
        self.key.as_bytes()
    }

    /// The public key.
    pub fn public(&self) -> PublicKey {
        self.public
    }

    /// Signs a message, bound to a network and a signing domain.
    pub fn sign(&self, network: NetworkId, signing_domain: SigningDomain, message: &[u8]) -> Signature {
        Signature(self.key.sign(&signing_domain.frame(network, message)).to_bytes())
    }
}

impl Clone for SecretKey {
    fn clone(&self) -> Self {
        Self::from_seed(self.seed())
    }
}

impl Drop for SecretKey {
    fn drop(&mut self) {
        zeroize::Zeroize::zeroize(&mut self.key);
    }
}

impl std::fmt::Debug for SecretKey {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "SecretKey(of {:?})", self.public)
    }
}

/// A message with a signature that has yet to be verified.
#[derive(Clone, Copy, Debug)]
pub struct SignedMessage<'a> {
    /// The key that is said to have signed.
    pub key: PublicKey,
    /// The message, without its network and signing domain.
    pub message: &'a [u8],
    /// The signature.
    pub signature: Signature,
}

impl SignedMessage<'_> {
    /// Whether the signature is valid, by the reference verifier.
    pub fn holds(&self, network: NetworkId, signing_domain: SigningDomain) -> bool {
        verify(self.key, &signing_domain.frame(network, self.message), self.signature)
    }
}

fn verify(key: PublicKey, signed: &[u8], signature: Signature) -> bool {
    meter::note(Usage::Ed25519Verify(1));
    zebra::VerificationKey::try_from(key.0).is_ok_and(|key| key.verify(&signature.0.into(), signed).is_ok())
}
