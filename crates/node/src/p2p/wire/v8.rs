//! Wire version 8, which is today's without [`Message::EntriesNotNow`] and [`Message::Objection`]. Its messages of lanes are not understood.

use epochal_protocol::Position;
use epochal_protocol::codec::Malformed;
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
        // Leaders stay only from protocol version 4, in which such a node takes no part.
        Message::Objection { .. } => None,
        _ => (CURRENT.encode)(message),
    },
    decode: |bytes| match bytes {
        [27..=31, ..] => Err(Malformed("the peer has `lanes = true`, which its operator must remove".into())),
        _ => (CURRENT.decode)(bytes),
    },
};
