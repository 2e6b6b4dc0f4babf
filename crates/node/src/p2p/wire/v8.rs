//! Wire version 8, which is today's without [`Message::EntriesNotNow`], [`Message::Objection`], [`Message::Condition`] and
//! [`Audience::Planned`]. Its chunks are never packed, and its messages of lanes are not understood.

use epochal_protocol::Position;
use epochal_protocol::codec::Malformed;
use epochal_replica::{Audience, Message, Shard, StateSyncAnswer, StateSyncMessage};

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
        Message::Objection { .. } | Message::Condition { .. } => None,
        // The same goes for plans.
        Message::Shard(Shard { audience: Audience::Planned(_), .. }) => None,
        Message::StateSync(StateSyncMessage::Answer {
            id,
            answer: StateSyncAnswer::Chunk { ref chunk, ref commit_proof, state_bytes },
        }) => {
            let (chunk, commit_proof) = (chunk.clone().unpacked(), commit_proof.clone());
            let answer = StateSyncAnswer::Chunk { chunk, commit_proof, state_bytes };
            (CURRENT.encode)(&Message::StateSync(StateSyncMessage::Answer { id, answer }))
        }
        _ => (CURRENT.encode)(message),
    },
    decode: |bytes| match bytes {
        [27..=31, ..] => Err(Malformed("the peer has `lanes = true`, which its operator must remove".into())),
        _ => (CURRENT.decode)(bytes),
    },
};
