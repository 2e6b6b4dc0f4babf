//! The body of a leader's next block, which the ordering thread or a worker makes from its requests.

use epochal_protocol::meter::{self, Usage};
use epochal_protocol::{BlockRef, Hash, Payload, Request, View};

use super::erasure::Shards;
use super::relays::Relays;

/// The place of a block that is yet to be proposed: its view and its parent.
pub(crate) type Slot = (View, BlockRef);

/// All of a block but its header.
#[derive(Debug)]
pub(crate) struct BlockBody {
    pub payload: Payload,
    pub hash: Hash,
    /// The total weight of its requests, which says more of the work of checking them than their encoding does.
    pub weight: usize,
    /// `None` if the block is sent whole to every peer.
    pub shards: Option<Shards>,
    pub relays: Relays,
}

impl BlockBody {
    /// Encodes the requests, and erasure codes them if there are relays.
    pub fn new(requests: &[Request], relays: Relays) -> Self {
        let payload = Payload::new(requests);
        let shards = relays.shards_for(payload.bytes().len()).map(|total| {
            meter::note(Usage::ErasureCode(payload.bytes().len()));
            Shards::encode(payload.bytes(), total)
        });
        Self {
            hash: payload.hash(),
            weight: requests.iter().map(Request::weight).sum(),
            payload,
            shards,
            relays,
        }
    }

    pub fn empty() -> Self {
        Self::new(&[], Relays::default())
    }
}
