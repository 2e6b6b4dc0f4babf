//! Wire version 7, which is today's without the messages that were added since.

use epochal_replica::{Message, StateSyncAnswer, StateSyncMessage, Want};

use super::version::{CURRENT, WireVersion};

/// The version of the last release.
pub const V7: WireVersion = WireVersion {
    number: 7,
    encode: |message| match message {
        Message::OutOfReach(_)
        | Message::StateSync(
            StateSyncMessage::Ask { want: Want::Salvage(_), .. }
            | StateSyncMessage::Answer { answer: StateSyncAnswer::Salvage(_), .. },
        ) => None,
        _ => (CURRENT.encode)(message),
    },
    decode: CURRENT.decode,
};
