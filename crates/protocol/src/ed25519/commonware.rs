//! Gives a batch to either of Commonware's verifiers.

use commonware_codec::{Copying, DecodeExt};
use commonware_cryptography::{BatchEntry, BatchVerifier};

use super::{PublicKey, SignedMessage};
use crate::SeededRng;

/// Whether each key signed the namespace's length, the namespace and its message. The batch must not be empty.
///
/// A block has each client's requests side by side, so a key is decoded once for each run of them.
pub(super) fn accepts<K: BatchVerifier>(
    signed_messages: &[SignedMessage],
    namespace: &[u8],
    decode_key: impl Fn(&PublicKey) -> Option<K>,
    rng: &mut SeededRng,
) -> bool {
    let (mut keys, mut items) = (Vec::new(), Vec::with_capacity(signed_messages.len()));
    for run in signed_messages.chunk_by(|one, next| one.key == next.key) {
        let Some(key) = decode_key(&run[0].key) else { return false };
        for SignedMessage { message, signature, .. } in run {
            let signature = K::Signature::decode(Copying(&signature.0)).expect("any 64 bytes decode");
            items.push((keys.len(), signature, *message));
        }
        keys.push(key);
    }
    K::verify_batch(
        rng,
        &items,
        |_, (key, signature, message)| BatchEntry { namespace, message, public_key: &keys[*key], signature },
        &commonware_parallel::Sequential,
    )
}
