//! A batch verifier for processors without AVX-512 IFMA. It has the reference's arithmetic and its equation, but takes keys
//! that are already decompressed, which costs a third as much as the rest of a signature.

use std::collections::BTreeMap;
use std::sync::{PoisonError, RwLock};

use commonware_codec::{Copying, DecodeExt};
use commonware_cryptography::ed25519::{PublicKey, Signature};
use commonware_cryptography::{BatchEntry, BatchVerifier};

use super::SignedMessage;
use crate::SeededRng;

/// So many take about 20 MiB. A full cache is emptied, and a key then costs once what it always costs the reference.
const MOST_KEYS: usize = 1 << 16;

/// Decompression is a pure function, so no verdict depends on what this holds.
static KEYS: RwLock<BTreeMap<[u128; 2], PublicKey>> = RwLock::new(BTreeMap::new());

/// Whether each key signed the namespace's length, the namespace and its message. The batch must not be empty.
pub(super) fn accepts(signed_messages: &[SignedMessage], namespace: &[u8], rng: &mut SeededRng) -> bool {
    let mut items = Vec::with_capacity(signed_messages.len());
    for SignedMessage { key, message, signature } in signed_messages {
        let Some(key) = decompress(key) else { return false };
        items.push((key, Signature::decode(Copying(&signature.0)).expect("any 64 bytes decode"), *message));
    }
    PublicKey::verify_batch(
        rng,
        &items,
        |_, (public_key, signature, message)| BatchEntry { namespace, message, public_key, signature },
        &commonware_parallel::Sequential,
    )
}

fn decompress(key: &crate::PublicKey) -> Option<PublicKey> {
    if let Some(known) = KEYS.read().unwrap_or_else(PoisonError::into_inner).get(&key.words()) {
        return Some(known.clone());
    }
    let point = PublicKey::decode(Copying(&key.0)).ok()?;
    let mut keys = KEYS.write().unwrap_or_else(PoisonError::into_inner);
    if keys.len() >= MOST_KEYS {
        keys.clear();
    }
    keys.insert(key.words(), point.clone());
    Some(point)
}
