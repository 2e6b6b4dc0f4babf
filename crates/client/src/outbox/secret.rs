//! The secret under which an outbox encrypts the digests of sealed texts, and the lines that hold those.

use ed25519_dalek::{Digest, Sha512};
use epochal_protocol::Hash;
use zeroize::Zeroizing;

use super::lines;

/// A signature that only the signing key can make, and that it makes alike each time (RFC 8032).
pub struct Secret(pub Zeroizing<[u8; 64]>);

impl Secret {
    fn derive(&self, purpose: u8, commitment: Hash) -> Hash {
        let digest =
            Sha512::new().chain_update(&self.0[..]).chain_update([purpose]).chain_update(commitment.0);
        Hash(*digest.finalize().first_chunk().expect("a digest has 64 bytes"))
    }

    /// The first word of a seal's line. Under another secret no line is found, so its digest is never taken for another text's.
    fn name_of(&self, commitment: Hash) -> String {
        format!("{:.16}:{commitment}", self.derive(0, commitment))
    }

    /// Encrypts or decrypts. A commitment is of a random key that seals one text, so no pad serves twice.
    fn pad(&self, commitment: Hash, digest: Hash) -> Hash {
        let pad = self.derive(1, commitment);
        Hash(std::array::from_fn(|nth| digest.0[nth] ^ pad.0[nth]))
    }

    pub fn line(&self, commitment: Hash, digest: Hash) -> String {
        lines::checked(&format!("{} {}", self.name_of(commitment), self.pad(commitment, digest)))
    }

    /// The commitment and the digest in a line that is plain or under this secret.
    pub fn open(&self, line: &str) -> Option<(Hash, Hash)> {
        plain(line).or_else(|| {
            let (name, encrypted) = line.split_once(' ')?;
            let (commitment, encrypted) = (name.split_once(':')?.1.parse().ok()?, encrypted.parse().ok()?);
            (name == self.name_of(commitment)).then(|| (commitment, self.pad(commitment, encrypted)))
        })
    }
}

impl std::fmt::Debug for Secret {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Secret").finish_non_exhaustive()
    }
}

/// A line as release 486dc0ef writes it.
pub fn plain(line: &str) -> Option<(Hash, Hash)> {
    let (commitment, digest) = line.split_once(' ')?;
    commitment.parse().ok().zip(digest.parse().ok())
}
