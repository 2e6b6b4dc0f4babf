//! Only verification makes a verified value.

use std::ops::Deref;

/// A value whose signatures have been checked.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Verified<T>(pub(crate) T);

impl<T> Verified<T> {
    pub fn into_inner(self) -> T {
        self.0
    }
}

impl<T> Deref for Verified<T> {
    type Target = T;
    fn deref(&self) -> &T {
        &self.0
    }
}

/// Why something that claimed to be signed or proved is not.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Invalid {
    #[error("the signature does not verify; check the key and the network")]
    Signature,
    #[error("it belongs to another epoch than the committee's")]
    Epoch,
    #[error("it names a signer twice, or one that has no seat")]
    Signers,
    #[error("its signers hold less than a quorum of the stake")]
    NoQuorum,
    #[error("the proof does not lead to the certified root")]
    Proof,
    #[error("{0}")]
    Shape(&'static str),
}

/// `Ok` if the condition holds.
pub(crate) fn require(condition: bool, otherwise: Invalid) -> Result<(), Invalid> {
    if condition { Ok(()) } else { Err(otherwise) }
}
