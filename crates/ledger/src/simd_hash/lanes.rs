//! What both ways of hashing in lanes share.

/// A hash as bare bytes, so that two neighbours in a slice are their parent's input.
pub(crate) type Node = [u8; 32];

// BLAKE3's flags, from table 3 of its specification.
pub(super) const CHUNK_START: u8 = 1;
pub(super) const CHUNK_END: u8 = 2;
pub(super) const ROOT: u8 = 8;
pub(super) const KEYED_HASH: u8 = 16;

/// The most lanes that any processor has.
pub(crate) const LANES: usize = 16;
