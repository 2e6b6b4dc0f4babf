//! Ed25519 under the ZIP-215 rules, by which single and batch verification always agree.

use commonware_codec::{Copying, DecodeExt};
use commonware_cryptography::{BatchEntry, BatchVerifier};
use commonware_cryptography_curve25519::signing as simd;
use rand::Rng;
use zeroize::Zeroizing;

use crate::ed25519_batch::{self, Item};
use crate::{Entropy, NetworkId, Purpose};

byte_string! {
    /// An Ed25519 public key: a client's, an operator's, a governor's or a node's.
    PublicKey(32)
}
byte_string! {
    /// An Ed25519 signature.
    Signature(64)
}

/// An Ed25519 secret key. It is wiped when dropped, and prints as its public half.
pub struct SecretKey {
    key: ed25519_zebra::SigningKey,
    public: PublicKey,
}

impl SecretKey {
    pub fn generate(entropy: &mut Entropy) -> Self {
        let mut seed = Zeroizing::new([0; 32]);
        entropy.fill_bytes(&mut *seed);
        Self::from_seed(&seed)
    }

    pub fn from_seed(seed: &[u8; 32]) -> Self {
        let key = ed25519_zebra::SigningKey::from_bytes(seed);
        Self { public: PublicKey(key.verification_key().into()), key }
    }

    pub fn seed(&self) -> &[u8; 32] {
        self.key.as_bytes()
    }

    pub fn public(&self) -> PublicKey {
        self.public
    }

    pub fn sign(&self, network: NetworkId, purpose: Purpose, message: &[u8]) -> Signature {
        Signature(self.key.sign(&purpose.frame(network, message)).to_bytes())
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

/// The claim that a key signed a message.
#[derive(Clone, Copy, Debug)]
pub struct Claim<'a> {
    pub key: PublicKey,
    pub message: &'a [u8],
    pub signature: Signature,
}

impl Claim<'_> {
    pub fn holds(&self, network: NetworkId, purpose: Purpose) -> bool {
        if !has_wide_multiplier() {
            return self.holds_portably(network, purpose);
        }
        let (key, signature) = self.for_simd();
        key.verify(&purpose.namespace(network), self.message, &signature)
    }

    fn holds_portably(&self, network: NetworkId, purpose: Purpose) -> bool {
        let message = purpose.frame(network, self.message);
        ed25519_zebra::VerificationKey::try_from(self.key.0)
            .is_ok_and(|key| key.verify(&self.signature.0.into(), &message).is_ok())
    }

    fn for_simd(&self) -> (simd::VerifyingKey, simd::Signature) {
        let key = simd::VerifyingKey::decode(Copying(&self.key.0)).expect("any 32 bytes decode");
        (key, simd::Signature::decode(Copying(&self.signature.0)).expect("any 64 bytes decode"))
    }
}

/// Whether every claim holds, at a fraction of the cost of asking each.
pub fn all_hold(claims: &[Claim], network: NetworkId, purpose: Purpose, entropy: &mut Entropy) -> bool {
    match claims {
        [] => true,
        [only] => only.holds(network, purpose),
        _ if has_wide_multiplier() => all_hold_simd(claims, network, purpose, entropy),
        _ => all_hold_portably(claims, network, purpose, entropy),
    }
}

fn all_hold_simd(claims: &[Claim], network: NetworkId, purpose: Purpose, entropy: &mut Entropy) -> bool {
    let namespace = purpose.namespace(network);
    let items: Vec<_> = claims.iter().map(|claim| (claim.for_simd(), claim.message)).collect();
    simd::VerifyingKey::verify_batch(
        entropy,
        &items,
        |_, ((public_key, signature), message)| BatchEntry {
            namespace: &namespace,
            message,
            public_key,
            signature,
        },
        &commonware_parallel::Sequential,
    )
}

fn all_hold_portably<'a>(
    claims: &[Claim<'a>],
    network: NetworkId,
    purpose: Purpose,
    entropy: &mut Entropy,
) -> bool {
    let item =
        |claim: &Claim<'a>| Item { key: claim.key.0, message: claim.message, signature: claim.signature.0 };
    let items: Vec<_> = claims.iter().map(item).collect();
    ed25519_batch::all_hold(&items, &purpose.frame(network, &[]), entropy)
}

/// With AVX-512 IFMA the SIMD verifier is four times faster than the portable one; without, slower.
fn has_wide_multiplier() -> bool {
    #[cfg(all(target_arch = "x86_64", not(feature = "portable-ed25519")))]
    return std::arch::is_x86_feature_detected!("avx512ifma");
    #[cfg(not(all(target_arch = "x86_64", not(feature = "portable-ed25519"))))]
    false
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    const NETWORK: NetworkId = NetworkId([7; 32]);

    /// The verdict of all four verifiers, which must be the same.
    fn verdict(claim: Claim) -> bool {
        let entropy = &mut Entropy::seed_from_u64(1);
        let (key, signature) = claim.for_simd();
        let verdicts = [
            claim.holds_portably(NETWORK, Purpose::Request),
            key.verify(&Purpose::Request.namespace(NETWORK), claim.message, &signature),
            all_hold_simd(&[claim, claim], NETWORK, Purpose::Request, entropy),
            all_hold_portably(&[claim, claim], NETWORK, Purpose::Request, entropy),
        ];
        assert_eq!(verdicts, [verdicts[0]; 4], "{claim:?}");
        verdicts[0]
    }

    #[test]
    fn every_verifier_accepts_a_signature_and_rejects_it_with_any_byte_changed() {
        let key = SecretKey::from_seed(&[1; 32]);
        let signature = key.sign(NETWORK, Purpose::Request, b"pay");
        let claim = Claim { key: key.public(), message: b"pay", signature };
        assert!(verdict(claim));
        assert!(!claim.holds(NETWORK, Purpose::Timeout) && !claim.holds(NetworkId::ZERO, Purpose::Request));
        for byte in 0..64 {
            let mut bent = claim;
            bent.signature.0[byte] ^= 0x80;
            assert!(!verdict(bent));
        }
    }

    #[test]
    fn every_verifier_accepts_small_order_and_non_canonical_points() {
        let with = |first: u8, fill: u8, last: u8| {
            let mut point = [fill; 32];
            (point[0], point[31]) = (first, last);
            point
        };
        let order_eight = "c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a";
        let mut points = vec![with(0, 0, 0), with(1, 0, 0), order_eight.parse::<PublicKey>().unwrap().0];
        points.extend([0xec, 0xed, 0xee].map(|first| with(first, 0xff, 0x7f)));
        for mut point in points.clone() {
            point[31] |= 0x80;
            points.push(point);
        }
        for key in &points {
            for commitment in &points {
                let signature = Signature([*commitment, [0; 32]].as_flattened().try_into().unwrap());
                assert!(verdict(Claim { key: PublicKey(*key), message: b"pay", signature }));
            }
        }
    }
}
