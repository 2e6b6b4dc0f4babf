//! What a leader does for validators that lack a batch which it has named.
//!
//! A Byzantine hub can show a batch to the leader alone. So the leader codes each block as it would without lanes, and keeps the shards.
//! When a seat says that it lacks a batch, its site is sent that block and all the later ones of the term in the usual way. Nobody is
//! blamed, and the most that a liar gains is that the leader sends what it would have sent without lanes.

use std::collections::VecDeque;
use std::time::Duration;

use epochal_protocol::{BlockRef, Payload, PublicKey, Request, RequestId, Time};

use super::batch::BatchName;
use crate::blocks::Parcel;
use crate::outbox::Outbox;
use crate::peers::Peers;
use crate::{Message, limits};

/// A node that has itself lacked a batch does not wait to be asked in its own terms, for this long.
const WARY: Duration = Duration::from_secs(10);

type Mark = (Option<RequestId>, usize);

/// Enough to tell the few blocks apart that are being built at once: the first request, and the weight.
fn mark(requests: &[Request]) -> Mark {
    (requests.first().map(Request::id), requests.iter().map(Request::weight).sum())
}

/// Owns this node's named blocks, from their making until they are certified.
#[derive(Debug, Default)]
pub(crate) struct Repair {
    /// The batches of each block that is being built, under its [`mark`].
    filled: VecDeque<(Mark, Vec<BatchName>)>,
    was_unnamed: bool,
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

    /// A block has been filled with these requests, which are those of these batches, or of none.
    pub fn on_filled(&mut self, requests: &[Request], names: Vec<BatchName>) {
        self.was_unnamed = names.is_empty();
        if !self.was_unnamed {
            self.filled.push_back((mark(requests), names));
        }
    }

    /// Whether the latest block of this term was filled from the leader's own queue.
    pub fn was_unnamed(&self) -> bool {
        self.was_unnamed
    }

    /// The batches of the block with this payload, if it has any.
    pub fn take_names(&mut self, payload: &Payload) -> Option<Vec<BatchName>> {
        let place = self.filled.iter().position(|(filled, _)| *filled == mark(payload.requests()))?;
        self.filled.drain(..=place).next_back().map(|(_, names)| names)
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
