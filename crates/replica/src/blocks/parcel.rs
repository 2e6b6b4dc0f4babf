//! A leader's signed block, ready to be sent.

use epochal_protocol::{Block, PublicKey};

use super::erasure::{Shard, Shards};
use super::relays::Relays;
use crate::outbox::Outbox;
use crate::peers::Peers;
use crate::{Audience, Message};

/// A block, with its shards and their relays if it is not sent whole.
#[derive(Debug)]
pub(crate) struct Parcel {
    pub block: Block,
    shards: Option<Shards>,
    /// Those of the audiences that have yet to be sent it.
    relays: Relays,
    /// The peers that have been sent it whole.
    served: Vec<PublicKey>,
}

impl Parcel {
    pub fn new(block: Block, shards: Option<Shards>, relays: Relays) -> Self {
        Self { block, shards, relays, served: Vec::new() }
    }

    pub fn send_to_all(mut self, peers: &Peers, out: &mut Outbox) {
        self.send(peers.connected(), |_| true, out);
    }

    /// Sends it to these peers, or to the audiences that they are in. None is sent it twice.
    pub fn send_to(&mut self, some: &[PublicKey], peers: &Peers, out: &mut Outbox) {
        self.send(some.to_vec(), |audience| some.iter().any(|peer| peers.is_in(audience, peer)), out);
    }

    fn send(&mut self, mut to: Vec<PublicKey>, is_wanted: impl Fn(&Audience) -> bool, out: &mut Outbox) {
        let Some(shards) = &self.shards else {
            to.retain(|peer| !self.served.contains(peer));
            self.served.extend(&to);
            return out.send_all(to, Message::Block(self.block.clone()));
        };
        let audiences =
            Vec::from_iter(self.relays.audiences.extract_if(.., |(audience, _)| is_wanted(audience)));
        if audiences.is_empty() {
            return;
        }
        let relays = Relays { audiences, ..self.relays };
        for shard in shards.under(&self.block.proposal) {
            for (relay, audience) in relays.of_shard(shard.index) {
                out.send(relay, Message::Shard(Shard { audience: audience.clone(), ..shard.clone() }));
            }
        }
    }
}
