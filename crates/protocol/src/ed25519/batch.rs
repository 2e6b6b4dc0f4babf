//! Batch verification of the signatures on requests.
//!
//! `ed25519-zebra` is the reference: nothing is called invalid without its verdict. A node may try a faster
//! verifier first, whose acceptance is final and whose rejection is not.

use super::SignedMessage;
use crate::curves::zebra;
use crate::meter::{self, Usage};
use crate::{NetworkId, SeededRng, SigningDomain};

/// The implementation that first checks a batch of requests. Each follows ZIP-215.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum BatchVerifier {
    /// `ed25519-zebra`, which also checks every single signature.
    #[default]
    Portable,
    /// `commonware-cryptography`, on the same arithmetic, with a cache of decompressed keys.
    #[cfg(feature = "simd-ed25519")]
    CachedKeys,
    /// `commonware-cryptography-curve25519`, which its authors mark as alpha.
    #[cfg(feature = "simd-ed25519")]
    Simd,
    /// Stands for a faulty verifier.
    #[cfg(test)]
    RejectsEverything,
}

impl BatchVerifier {
    /// The fastest on this processor. The SIMD verifier is three times as fast with AVX-512 IFMA, and slower without.
    pub fn fastest() -> Self {
        #[cfg(all(feature = "simd-ed25519", target_arch = "x86_64"))]
        if std::arch::is_x86_feature_detected!("avx512ifma") {
            return Self::Simd;
        }
        Self::fastest_without_ifma()
    }

    /// The fastest on a processor without AVX-512 IFMA.
    pub fn fastest_without_ifma() -> Self {
        #[cfg(feature = "simd-ed25519")]
        return Self::CachedKeys;
        #[cfg(not(feature = "simd-ed25519"))]
        Self::Portable
    }

    /// Whether every message has a valid signature on a request. The reference confirms a rejection.
    pub(crate) fn all_hold(
        self,
        signed_messages: &[SignedMessage],
        network: NetworkId,
        rng: &mut SeededRng,
    ) -> bool {
        self.accepts(signed_messages, network, rng)
            || (self != Self::Portable && Self::Portable.accepts(signed_messages, network, rng))
    }

    /// This verifier's own verdict. The caller must confirm a rejection before it acts on one.
    pub(crate) fn accepts(
        self,
        signed_messages: &[SignedMessage],
        network: NetworkId,
        rng: &mut SeededRng,
    ) -> bool {
        if signed_messages.len() < 2 {
            return signed_messages
                .iter()
                .all(|signed_message| signed_message.holds(network, SigningDomain::Request));
        }
        meter::note(Usage::Ed25519Verify(signed_messages.len()));
        match self {
            Self::Portable => reference_accepts(signed_messages, network, SigningDomain::Request, rng),
            #[cfg(feature = "simd-ed25519")]
            Self::CachedKeys => {
                super::cached_keys::accepts(signed_messages, &SigningDomain::Request.namespace(network), rng)
            }
            #[cfg(feature = "simd-ed25519")]
            Self::Simd => {
                super::simd::accepts(signed_messages, &SigningDomain::Request.namespace(network), rng)
            }
            #[cfg(test)]
            Self::RejectsEverything => false,
        }
    }
}

/// The reference verifier's verdict on a batch in any signing domain.
pub(crate) fn reference_accepts(
    signed_messages: &[SignedMessage],
    network: NetworkId,
    signing_domain: SigningDomain,
    rng: &mut SeededRng,
) -> bool {
    let mut batch = zebra::batch::Verifier::new();
    for signed_message in signed_messages {
        let message = signing_domain.frame(network, signed_message.message);
        batch.queue((signed_message.key.0.into(), signed_message.signature.0.into(), &message));
    }
    batch.verify(rng).is_ok()
}
