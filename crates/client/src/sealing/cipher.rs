//! What both forms of a seal encrypt with.

use chacha20poly1305::{ChaCha20Poly1305, KeyInit};
use zeroize::Zeroizing;

pub type Secret = Zeroizing<[u8; 32]>;

pub fn random<const BYTES: usize>() -> Zeroizing<[u8; BYTES]> {
    let mut bytes = Zeroizing::new([0; BYTES]);
    getrandom::fill(&mut *bytes).expect("the operating system has randomness");
    bytes
}

/// Each content key encrypts one text, so the nonce can be zeros.
pub fn cipher(content_key: &[u8]) -> ChaCha20Poly1305 {
    ChaCha20Poly1305::new_from_slice(content_key).expect("a content key has 32 bytes")
}
