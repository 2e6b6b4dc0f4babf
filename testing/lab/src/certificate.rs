//! A node's certificate. Its key comes from the run's seed, so each host works out the same one without asking another.

use anyhow::Result;
use epochal_protocol::SecretKey;
use rcgen::{CertificateParams, CertifiedKey, KeyPair};

/// What comes before the seed in the PKCS #8 form of an Ed25519 key (RFC 8410).
const PKCS8_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

/// A node's self-signed certificate. Ed25519 signs with no randomness, so one key always gives the same bytes.
pub fn certify(key: &SecretKey, host: &str) -> Result<CertifiedKey<KeyPair>> {
    let signing_key = KeyPair::try_from([PKCS8_PREFIX, &key.seed()[..]].concat())?;
    let cert = CertificateParams::new([host.into()])?.self_signed(&signing_key)?;
    Ok(CertifiedKey { cert, signing_key })
}
