//! An encoded message: a 32-bit length, and then its bytes.

use borsh::BorshSerialize;
use bytes::Bytes;

/// The size of the length.
pub const LENGTH_BYTES: usize = 4;

/// A message, encoded once however many it goes to.
#[derive(Clone)]
pub struct Frame(pub(super) Bytes);

impl Frame {
    /// Encodes a message behind its length.
    pub fn of(message: &impl BorshSerialize) -> Self {
        let length = borsh::object_length(message).expect("counting cannot fail");
        let mut bytes = Vec::with_capacity(LENGTH_BYTES + length);
        (length as u32, message).serialize(&mut bytes).expect("encoding into memory cannot fail");
        Self(bytes.into())
    }

    /// The length, and then the message.
    pub(crate) fn whole(&self) -> &[u8] {
        &self.0
    }

    /// The encoded message, without its length.
    pub fn body(&self) -> &[u8] {
        &self.0[LENGTH_BYTES..]
    }
}
