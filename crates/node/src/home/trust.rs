//! The node's trust file, `trusted.checkpoint`, and the copy of a conflict's evidence that goes with it.
//!
//! The file is its format's number, the encoded [`Trust`] and their SHA-256. A running node replaces it whenever its trust moves.

use std::fs;
use std::io::ErrorKind;
use std::path::PathBuf;

use epochal_protocol::{CertifiedCheckpoint, codec};
use epochal_replica::Trust;
use epochal_storage::StoreError;
use sha2::{Digest, Sha256};

use crate::home::replace;
use crate::{Error, Home, Result};

/// The file begins with these. Format 1 lacks them, and is otherwise the same.
const MAGIC: &[u8] = b"epochal node trust\0";
const FORMAT: u32 = 2;

impl Home {
    /// Holds two certified checkpoints for one epoch, for as long as the node cannot choose between them.
    pub(crate) fn conflict_file(&self) -> PathBuf {
        self.path().join("conflict.evidence")
    }

    /// Reads the node's trust, as it was last saved.
    pub fn saved_trust(&self) -> Result<Trust> {
        let path = self.trusted_file();
        let bytes = match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Err(Error::NoTrust(path)),
            read => read.map_err(Error::file("read", &path))?,
        };
        match bytes.split_last_chunk::<32>() {
            Some((encoded, checksum)) if Sha256::digest(encoded)[..] == *checksum => {
                let (format, encoded) = match encoded.strip_prefix(MAGIC).and_then(<[u8]>::split_first_chunk)
                {
                    Some((format, rest)) => (u32::from_le_bytes(*format), rest),
                    None => (1, encoded),
                };
                if format > FORMAT {
                    return Err(Error::bad_file(&path, StoreError::Format(format)));
                }
                Trust::decode(encoded).map_err(|flaw| Error::bad_file(&path, flaw))
            }
            _ => Err(Error::DamagedTrust(path)),
        }
    }

    /// Reads the trust anchor: the checkpoint that the operator last supplied out of band.
    pub fn trusted(&self) -> Result<CertifiedCheckpoint> {
        Ok(self.saved_trust()?.given().clone())
    }

    /// Sets the trust anchor of a home that is new, or whose disks are known to lead to it. A node refuses to start if
    /// they do not. Any other home needs [`Self::renew_trust`].
    pub fn trust(&self, checkpoint: &CertifiedCheckpoint) -> Result<()> {
        self.set_trust(&Trust::new(checkpoint.clone()).map_err(Error::Untrusted)?)
    }

    /// Like [`Self::trust`], for trust that may have been [renewed](Trust::renewed).
    pub fn set_trust(&self, trust: &Trust) -> Result<()> {
        if let Ok(old) = self.saved_trust() {
            if old.given().checkpoint.network != trust.given().checkpoint.network {
                return Err(Error::OtherNetwork);
            }
            self.check_for_conflict(&old)?;
        }
        self.save_trust(trust)
    }

    pub(crate) fn save_trust(&self, trust: &Trust) -> Result<()> {
        let encoded = [MAGIC, &FORMAT.to_le_bytes(), &trust.encode()].concat();
        replace(&self.trusted_file(), &[&encoded, &Sha256::digest(&encoded)[..]].concat())?;
        match trust.conflict() {
            Some(conflict) => replace(&self.conflict_file(), hex::encode(codec::encode(conflict)).as_bytes()),
            None => Ok(()),
        }
    }

    /// Fails if there is a conflict that the operator has not yet resolved.
    pub(crate) fn check_for_conflict(&self, trust: &Trust) -> Result<()> {
        trust.conflict().map_or(Ok(()), |_| Err(Error::Unsettled(self.conflict_file())))
    }
}
