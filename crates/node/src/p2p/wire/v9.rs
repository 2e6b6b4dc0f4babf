//! Wire version 9, which is today's without [`Message::Condition`], [`Audience::Planned`] and [`Grievance::Silence`]. Its chunks are
//! never packed.

use epochal_replica::{Audience, Grievance, Message, Shard, StateSyncAnswer, StateSyncMessage};

use super::version::{CURRENT, WireVersion};

/// The version of the last release.
pub const V9: WireVersion = WireVersion {
    number: 9,
    encode: |message| match *message {
        // These are sent only from protocol version 5, in which such a node takes no part.
        Message::Condition { .. } | Message::Shard(Shard { audience: Audience::Planned(_), .. }) => None,
        // Until then, only a node that has timed out says this.
        Message::Objection { epoch, view, grievance: Grievance::Silence } => {
            (CURRENT.encode)(&Message::Objection { epoch, view, grievance: Grievance::TimedOut })
        }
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
    decode: CURRENT.decode,
};
