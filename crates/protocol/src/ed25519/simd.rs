//! The only use of `commonware-cryptography-curve25519`. SECURITY.md says what rests on it.

use commonware_codec::{Copying, DecodeExt};
use commonware_cryptography_curve25519::signing::VerifyingKey;

use super::SignedMessage;
use crate::SeededRng;

/// Whether each key signed the namespace's length, the namespace and its message. The batch must not be empty.
pub(super) fn accepts(signed_messages: &[SignedMessage], namespace: &[u8], rng: &mut SeededRng) -> bool {
    super::commonware::accepts(
        signed_messages,
        namespace,
        |key| VerifyingKey::decode(Copying(&key.0)).ok(),
        rng,
    )
}
