//! What a leader does for validators that lack a batch which it has named.
//!
//! A Byzantine hub can show a batch to the leader alone. So the leader codes each block as it would without lanes, and keeps the shards.
//! When a seat says that it lacks a batch, its site is sent that block and all the later ones of the term in the usual way. Nobody is
//! blamed, and the most that a liar gains is that the leader sends what it would have sent without lanes.

use std::collections::VecDeque;
use std::time::Duration;

use epochal_protocol::{BlockRef, Header, PublicKey, Time};

use super::batch::BatchName;
use crate::blocks::{Parcel, Slot};
use crate::outbox::Outbox;
use crate::peers::Peers;
use crate::{Message, limits};

/// A node that has itself lacked a batch does not wait to be asked in its own terms, for this long.
const WARY: Duration = Duration::from_secs(10);

/// Owns this node's named blocks, from their making until they are certified.
#[derive(Debug, Default)]
pub(crate) struct Repair {
    /// The latest block that was filled, and its batches.
    filled: Option<(Slot, Vec<BatchName>)>,
    kept: VecDeque<(BlockRef, Parcel)>,
    /// The seats that have lacked a batch in this term.
    lacking: Vec<PublicKey>,
    wary_until: Time,
}

impl Repair {
    pub fn begin_term(&mut self) {
        *self = Self { wary_until: self.wary_until, ..Self::default() };
    }

    /// Drops the blocks that no vote is awaited for.
    pub fn prune(&mut self, is_held: impl Fn(BlockRef) -> bool) {
        while self.kept.pop_front_if(|(at, _)| !is_held(*at)).is_some() {}
    }

    /// The block for this slot is made of these batches, or of none.
    pub fn on_filled(&mut self, slot: Slot, names: Vec<BatchName>) {
        self.filled = Some((slot, names));
    }

    /// Whether the latest block of this term was filled from the leader's own queue.
    pub fn was_unnamed(&self) -> bool {
        self.filled.as_ref().is_some_and(|(_, names)| names.is_empty())
    }

    /// The batches of the block with this header, if it has any.
    pub fn names_for(&self, header: &Header) -> Option<Vec<BatchName>> {
        let ((view, parent), names) = self.filled.as_ref()?;
        let is_same = (*view, parent.id) == (header.view, header.parent) && header.payload_len > 0;
        (is_same && !names.is_empty()).then(|| names.clone())
    }

    /// Sends everyone a block's names, and the block itself to those who may need it.
    pub fn publish(
        &mut self,
        now: Time,
        mut parcel: Parcel,
        names: Vec<BatchName>,
        peers: &Peers,
        out: &mut Outbox,
    ) {
        let proposal = Box::new(parcel.block.proposal.clone());
        out.send_all(peers.connected(), Message::Names { proposal, names });
        if now < self.wary_until {
            return parcel.send_to_all(peers, out);
        }
        parcel.send_to(&self.lacking, peers, out);
        self.kept.push_back((parcel.block.header().reference(), parcel));
        if self.kept.len() > limits::WINDOW as usize {
            self.kept.pop_front();
        }
    }

    /// A seat lacks a batch of this block.
    pub fn on_lacking(&mut self, seat: PublicKey, block: BlockRef, peers: &Peers, out: &mut Outbox) {
        for (_, parcel) in self.kept.iter_mut().filter(|(at, _)| at.height >= block.height) {
            parcel.send_to(&[seat], peers, out);
        }
        if !self.lacking.contains(&seat) {
            self.lacking.push(seat);
        }
    }

    /// This node lacks a batch of another leader's block.
    pub fn on_own_lack(&mut self, now: Time) {
        self.wary_until = now + WARY;
    }
}
