//! Wire version 8, which is today's without [`Message::EntriesNotNow`].

use epochal_protocol::Position;
use epochal_replica::Message;

use super::version::{CURRENT, WireVersion};

/// The version of the last release.
pub const V8: WireVersion = WireVersion {
    number: 8,
    encode: |message| match *message {
        // The sender seems to be behind. That too has the peer ask another, without counting the entries as lost.
        Message::EntriesNotNow { from, .. } => {
            (CURRENT.encode)(&Message::Entries { from, under: Position(0), proved: None })
        }
        _ => (CURRENT.encode)(message),
    },
    decode: CURRENT.decode,
};
