//! How a leader deals its shards to the relays, and deals them again if too many of those fail. See journal 3040.
//!
//! Sending every site its shards takes most of a leader's link at the peak. So a large block goes only to our own site, with a
//! [plan](crate::RelayPlan). Each shard then needs two relays to be well, and the leader stops that for a while at the first failure.
//!
//! A site whose relays have failed lacks the same shards at every seat, and each seat asks the leader for the whole block. Dealing
//! the shards to other relays answers them all with one copy.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use epochal_consensus::Safety;
use epochal_protocol::{BlockRef, Proposal, PublicKey, SeatIndex, Time};

use super::erasure::{Shard, Shards};
use super::fetch::SERVICE_TIME;
use super::parcel::Parcel;
use super::relays::Relays;
use crate::Message;
use crate::context::Context;
use crate::outbox::Outbox;
use crate::peers::Peers;
use crate::site::MAX_SITES;

/// The first protocol version in which every seat can read a plan.
const PLANS_FROM_VERSION: u32 = 5;
/// How long the leader serves every site itself, once it has had to deal a block again.
const DIRECT: Duration = Duration::from_secs(10);

/// Owns the shards of this node's blocks, until they are certified.
#[derive(Debug, Default)]
pub(crate) struct Dealer {
    /// Oldest first. The window of blocks in flight bounds them.
    uncertified: VecDeque<Dealt>,
    direct_until: Time,
}

#[derive(Debug)]
struct Dealt {
    proposal: Proposal,
    shards: Shards,
    /// No honest seat asks for it sooner. Liars must not double our traffic while blocks are certified in good time.
    overdue_at: Time,
    askers: BTreeSet<SeatIndex>,
    was_repeated: bool,
}

impl Dealt {
    fn send(&self, relays: &Relays, out: &mut Outbox) {
        for shard in self.shards.under(&self.proposal) {
            for (relay, audience) in relays.of_shard(shard.index) {
                out.send(relay, Message::Shard(Shard { audience: audience.clone(), ..shard.clone() }));
            }
        }
    }
}

impl Dealer {
    /// Sends a block of our own to every peer, whole or by way of its relays.
    pub fn send(&mut self, cx: &Context, peers: &Peers, parcel: Parcel, out: &mut Outbox) {
        let Parcel { block, shards, relays } = parcel;
        let Some(shards) = shards.filter(|_| !relays.audiences.is_empty()) else {
            return out.send_all(peers.connected(), Message::Block(block));
        };
        // A plan is signed with the seat's node key.
        let may_plan = !cx.stands_in() && cx.checkpoint.checkpoint.next_version >= PLANS_FROM_VERSION;
        let abroad = relays.sites_abroad(cx) * block.payload.bytes().len() * 3 / 2;
        let is_planned = may_plan && abroad > cx.tuning.leader_bytes && cx.now >= self.direct_until;
        let relays = if is_planned { relays.planned(cx, block.header().id()) } else { relays };
        let overdue_at = cx.now + 2 * (cx.round_trip + SERVICE_TIME);
        let dealt = Dealt {
            proposal: block.proposal,
            shards,
            overdue_at,
            askers: BTreeSet::new(),
            was_repeated: false,
        };
        dealt.send(&relays, out);
        self.uncertified.push_back(dealt);
    }

    /// Forgets the blocks that a QC or another view has overtaken.
    pub fn prune(&mut self, safety: &Safety) {
        let is_past = |dealt: &mut Dealt| {
            let header = &dealt.proposal.header;
            header.view < safety.view() || header.rank() <= safety.high_qc().rank()
        };
        while self.uncertified.pop_front_if(is_past).is_some() {}
    }

    /// A peer asks for a block. Once as much stake has as the smallest site holds, that block and those after it are dealt again,
    /// each once, to the relays that `choose` gives for so many bytes. Returns whether that answers the peer.
    pub fn on_asked(
        &mut self,
        cx: &Context,
        (peer, block): (&PublicKey, BlockRef),
        mut choose: impl FnMut(usize, &mut Outbox) -> Relays,
        out: &mut Outbox,
    ) -> bool {
        let is_it =
            |dealt: &Dealt| dealt.proposal.header.height == block.height && cx.now >= dealt.overdue_at;
        let (Some(place), Some(seat)) = (self.uncertified.iter().position(is_it), cx.committee.seat_of(peer))
        else {
            return false;
        };
        let Dealt { askers, was_repeated, .. } = &mut self.uncertified[place];
        let is_first_request = askers.insert(seat);
        if *was_repeated {
            return is_first_request && cx.is_large();
        }
        let stake = cx.committee.weigh(askers.iter().copied());
        if MAX_SITES as u128 * stake >= cx.committee.weigh(cx.committee.indices()) {
            self.direct_until = cx.now + DIRECT;
            for dealt in self.uncertified.range_mut(place..).filter(|dealt| !dealt.was_repeated) {
                dealt.was_repeated = true;
                dealt.send(&choose(dealt.proposal.header.payload_len as usize, out), out);
            }
        }
        false
    }
}
