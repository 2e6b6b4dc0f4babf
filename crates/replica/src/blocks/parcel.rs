//! A leader's signed block, ready to be sent.

use epochal_protocol::Block;

use super::erasure::Shards;
use super::relays::Relays;

/// A block, with its shards and their relays if it is not sent whole.
#[derive(Debug)]
pub(crate) struct Parcel {
    pub block: Block,
    pub shards: Option<Shards>,
    pub relays: Relays,
}
