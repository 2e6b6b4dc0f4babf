//! A type that shows that a value has been verified. Only this crate's verification functions can construct
//! it.

use std::ops::Deref;

/// A value whose signatures have been checked.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Verified<T>(pub(crate) T);

impl<T> Verified<T> {
    /// Unwraps the value.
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

/// Why a signed or proved value failed verification.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Invalid {
    /// The signature does not verify.
    #[error("the signature does not verify; check the key and the network")]
    Signature,
    /// It belongs to another epoch than the committee's.
    #[error("it belongs to another epoch than the committee's")]
    Epoch,
    /// It names a signer twice, or one that has no seat.
    #[error("it names a signer twice, or one that has no seat")]
    Signers,
    /// Its signers hold less than a quorum of the stake.
    #[error("its signers hold less than a quorum of the stake")]
    NoQuorum,
    /// The proof does not lead to the certified root.
    #[error("the proof does not lead to the certified root")]
    Proof,
    /// It is a checkpoint that no committee signed. Anyone can make one, so the message does not give its digest.
    #[error(
        "no committee signed the checkpoint; if the members have recovered the network from a disaster, \
         get the digest of the recovery checkpoint from a source that you trust, and start from that"
    )]
    Unsigned,
    /// It breaks a structural rule, which the text names.
    #[error("{0}")]
    Shape(&'static str),
}

/// `Ok` if the condition holds.
pub(crate) fn require(condition: bool, otherwise: Invalid) -> Result<(), Invalid> {
    if condition { Ok(()) } else { Err(otherwise) }
}
