//! A batch verifier for processors without AVX-512 IFMA. It has the reference's arithmetic and its equation, but takes keys
//! that are already decompressed, which costs a third as much as the rest of a signature.

use std::collections::BTreeMap;
use std::sync::{PoisonError, RwLock};

use commonware_codec::{Copying, DecodeExt};
use commonware_cryptography::ed25519::PublicKey;

use super::SignedMessage;
use crate::SeededRng;

/// So many take about 20 MiB. A full cache is emptied, and a key then costs once what it always costs the reference.
const MOST_KEYS: usize = 1 << 16;

/// Decompression is a pure function, so no verdict depends on what this holds.
static KEYS: RwLock<BTreeMap<[u128; 2], PublicKey>> = RwLock::new(BTreeMap::new());

/// Whether each key signed the namespace's length, the namespace and its message. The batch must not be empty.
pub(super) fn accepts(signed_messages: &[SignedMessage], namespace: &[u8], rng: &mut SeededRng) -> bool {
    super::commonware::accepts(signed_messages, namespace, decompress, rng)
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
