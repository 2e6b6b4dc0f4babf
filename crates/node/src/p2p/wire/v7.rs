//! Wire version 7, which is today's without the messages that were added since.

use epochal_replica::Message;

use super::version::{CURRENT, WireVersion};

/// The version of the last release.
pub const V7: WireVersion = WireVersion {
    number: 7,
    encode: |message| match message {
        Message::OutOfReach(_) => None,
        _ => (CURRENT.encode)(message),
    },
    decode: CURRENT.decode,
};
