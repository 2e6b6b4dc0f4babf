//! The libraries that do the arithmetic of signatures. The rest of the crate reaches them only through this
//! module, so that the quick simulator can replace them with the feature `toy-signatures`.

#[cfg(feature = "toy-signatures")]
mod toy;

#[cfg(feature = "toy-signatures")]
pub(crate) use toy::{BLST_ERROR, MultiPoint, blst_scalar, min_sig, zebra};
#[cfg(not(feature = "toy-signatures"))]
pub(crate) use {
    blst::{BLST_ERROR, MultiPoint, blst_scalar, min_sig},
    ed25519_zebra as zebra,
};

/// Whether this build's signatures are toys, which anyone can forge.
///
/// Cargo turns a feature on for every crate of a build as soon as one asks for it. So the node and the SDK each
/// assert at compile time that this is false, and no program that contains either can be built with toys.
pub const TOY_SIGNATURES: bool = cfg!(feature = "toy-signatures");
