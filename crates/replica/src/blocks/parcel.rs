//! A leader's signed block, ready to be sent.

use epochal_protocol::Block;

use super::erasure::{Shard, Shards};
use super::relays::Relays;
use crate::Message;
use crate::outbox::Outbox;
use crate::peers::Peers;

/// A block, with its shards and their relays if it is not sent whole.
#[derive(Debug)]
pub(crate) struct Parcel {
    pub block: Block,
    pub shards: Option<Shards>,
    pub relays: Relays,
}

impl Parcel {
    pub fn send_to_all(self, peers: &Peers, out: &mut Outbox) {
        let Some(shards) = &self.shards else {
            return out.send_all(peers.connected(), Message::Block(self.block));
        };
        for shard in shards.under(&self.block.proposal) {
            for (relay, audience) in self.relays.of_shard(shard.index) {
                out.send(relay, Message::Shard(Shard { audience: audience.clone(), ..shard.clone() }));
            }
        }
    }
}
