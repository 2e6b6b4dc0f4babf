//! The keys of a series of seals, which share one key agreement with each reader.
//!
//! A *series* has one random key, which HPKE wraps for each reader as it would a content key. HKDF derives each text's own content key
//! from that. Every seal still carries the wrapped keys, so it opens by itself. Journal 2800 has what this shows, and to whom.

use chacha20poly1305::Nonce;
use chacha20poly1305::aead::{Aead, Payload};
use epochal_protocol::{Domain, Hash, NetworkId, Operation, Reference, Sender, codec};
use hkdf::Hkdf;
use sha2::Sha256;
use zeroize::Zeroizing;

use crate::sealing::cipher::{Secret, cipher, random};
use crate::sealing::markup;

/// HKDF's `info` begins with this.
const PURPOSE: &[u8] = b"epochal/details/series";
pub const SALT_BYTES: usize = 8;
/// A ciphertext begins with the salt, and the hash of its own content key.
pub const PREFIX_BYTES: usize = SALT_BYTES + size_of::<Hash>();

/// The secret of a series.
#[derive(Clone)]
pub struct SeriesKey(pub Secret);

impl SeriesKey {
    /// The associated data with which it is wrapped, so that no other sender or network can use its seals.
    pub fn binding(network: NetworkId, sender: Sender) -> Vec<u8> {
        codec::encode(&(network, sender))
    }

    pub fn commitment(&self) -> Hash {
        Domain::SERIES_KEY.hash(&*self.0)
    }

    /// The salt is random and no counter, so that two copies of a machine's memory do not give two texts one key.
    fn content_key(&self, salt: &[u8], aad: &[u8]) -> Secret {
        let (kdf, mut key) = (Hkdf::<Sha256>::from_prk(&*self.0), Zeroizing::new([0; 32]));
        let kdf = kdf.expect("the key is as long as a hash");
        kdf.expand_multi_info(&[PURPOSE, salt, aad], &mut *key).expect("one block is short enough");
        key
    }

    pub fn encrypt(&self, packed: &[u8], aad: &[u8]) -> Vec<u8> {
        let salt = random::<SALT_BYTES>();
        let key = self.content_key(&*salt, aad);
        let body = cipher(&*key).encrypt(&Nonce::default(), Payload { msg: packed, aad });
        [&salt[..], &Domain::CONTENT_KEY.hash(&*key).0, &body.expect("the cipher takes far longer texts")]
            .concat()
    }

    pub fn decrypt(&self, ciphertext: &[u8], aad: &[u8], operation: &Operation) -> Option<Vec<u8>> {
        let (prefix, body) = ciphertext.split_at_checked(PREFIX_BYTES)?;
        let (salt, commitment) = prefix.split_at(SALT_BYTES);
        let key = self.content_key(salt, aad);
        if Domain::CONTENT_KEY.hash(&*key).0 != commitment {
            return None;
        }
        let packed = cipher(&*key).decrypt(&Nonce::default(), Payload { msg: body, aad }).ok()?;
        markup::unpack(&packed, reference_of(operation))
    }
}

pub fn reference_of(operation: &Operation) -> Option<Reference> {
    match operation {
        Operation::Hold { transfer, .. } | Operation::Return { transfer, .. } => Some(transfer.reference),
        Operation::Message { reference, .. } => Some(*reference),
        _ => None,
    }
}
