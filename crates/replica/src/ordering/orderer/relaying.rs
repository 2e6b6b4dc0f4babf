//! The orderer's part in spreading shards: as their leader, as a relay, and as one who waits for them.

use epochal_consensus::{Safety, ViewCertificate};
use epochal_protocol::limits::MAX_EXPANSION;
use epochal_protocol::{BlockRef, Invalid, PublicKey, Rank, View};

use super::{Env, EpochState, Orderer, Outcome};
use crate::blocks::{Choice, Parcel, Relays, Shard};
use crate::context::Context;
use crate::limits::WINDOW;
use crate::ordering::{Pacemaker, routes};
use crate::outbox::Outbox;
use crate::peers::Peers;
use crate::{Audience, Message};

impl Orderer {
    /// What decides the relays of a payload of so many `bytes`. Its requests may weigh as much as those bytes allow.
    fn relay_choice<'a>(
        cx: &'a Context,
        safety: &Safety,
        pacemaker: &Pacemaker,
        peers: &'a Peers,
        bytes: usize,
    ) -> Choice<'a> {
        let quickest = match safety.view_certificate() {
            ViewCertificate::Tc(tc) if safety.high_qc().vote_data.view <= tc.view => tc.signers().collect(),
            _ => safety.high_qc().quorum.signers().collect(),
        };
        let collectors =
            routes::summing_collectors(cx, peers, Rank { view: safety.view(), ..safety.high_qc().rank() });
        Choice {
            cx,
            peers,
            quickest,
            collectors,
            timeout: pacemaker.peer_timeout(cx),
            weight: MAX_EXPANSION * bytes,
            bytes,
            is_backlogged: false,
        }
    }

    /// The relays for requests of this weight, which have yet to be encoded. Transfers shrink by over a third. A guess that allowed
    /// for no shrinking would need nearly every seat of a site, and they are drawn again if the payload turns out longer.
    pub(super) fn relays_for(env: &mut Env, weight: usize, is_backlogged: bool) -> Relays {
        let choice = Self::relay_choice(env.cx, env.safety, env.pacemaker, env.peers, weight * 2 / 3);
        Choice { weight, is_backlogged, ..choice }.relays(&mut env.out.rng)
    }

    /// Sends a block of our own to every peer, whole or in shards.
    pub(super) fn deal(&mut self, env: &mut Env, mut parcel: Parcel) {
        let Env { cx, safety, pacemaker, peers, out, .. } = env;
        let bytes = parcel.block.payload.bytes().len();
        if parcel.shards.is_some() && !parcel.relays.are_enough_for(bytes) {
            parcel.relays = Self::relay_choice(cx, safety, pacemaker, peers, bytes).relays(&mut out.rng);
        }
        self.epoch.dealer.send(cx, peers, parcel, out);
    }

    pub fn on_shard(&mut self, env: &mut Env, from: PublicKey, shard: Shard) -> Result<(), Invalid> {
        let at = shard.proposal.header.reference();
        let is_relayed = from != env.cx.leader(shard.proposal.header.view);
        let is_to_relay = !is_relayed || matches!(shard.audience, Audience::Planned(_));
        if self.on_header(env, at, &shard.proposal)?
            && self.epoch.pending.on_shard(at, &shard, is_relayed, env.cx.now)?
        {
            if let Some((held, needed)) = self.epoch.pending.gathered(at) {
                self.shortfall.on_shard(held, needed);
            }
            if is_to_relay {
                self.keep_if_early(env, &shard);
            } else {
                env.peers.on_relayed(&from, env.cx.now);
            }
        }
        if is_to_relay { self.relay(env, at, shard) } else { Ok(()) }
    }

    fn relay(&mut self, env: &mut Env, at: BlockRef, shard: Shard) -> Result<(), Invalid> {
        let EpochState { pending, tree, relay_duty, .. } = &mut self.epoch;
        match pending.to_relay(at, shard, env.safety.view(), tree)? {
            Some(shard) => relay_duty.relay(env.cx, env.peers, shard, env.out),
            None => Ok(()),
        }
    }

    /// Takes a verified shard that we should relay. A vast committee's TC goes round in two hops, so the first shards of a view can overtake it.
    fn keep_if_early(&mut self, env: &Env, shard: &Shard) {
        if env.cx.is_vast()
            && shard.proposal.header.view == env.safety.view().next()
            && self.epoch.early_shards.len() < WINDOW as usize
        {
            self.epoch.early_shards.push(shard.clone());
        }
    }

    pub(super) fn relay_early_shards(&mut self, env: &mut Env) {
        for shard in std::mem::take(&mut self.epoch.early_shards) {
            // Only its plan can be false, and it is too late to blame anyone for that.
            _ = self.relay(env, shard.proposal.header.reference(), shard);
        }
    }

    /// A peer asks for a block, which may be ours. Returns whether dealing its shards again has answered that.
    pub fn on_block_wanted(&mut self, env: &mut Env, from: &PublicKey, block: BlockRef) -> bool {
        let Env { cx, safety, pacemaker, peers, out, .. } = env;
        let choose = |bytes, out: &mut Outbox| {
            Self::relay_choice(cx, safety, pacemaker, peers, bytes).relays(&mut out.rng)
        };
        self.epoch.dealer.on_asked(cx, (from, block), choose, out)
    }

    /// Tells the leader of `view` how well our site's relays have served us. So many payloads are still `on_their_way`.
    pub(super) fn report_on_relays(&mut self, env: &mut Env, view: View, on_their_way: u32) {
        let cx = env.cx;
        let sites = env.peers.sites();
        let is_failing = env.peers.is_failing_site(cx, sites.seats_in(sites.of(&cx.me)));
        if self.shortfall.end_view(cx.now, on_their_way, is_failing) && cx.site.is_some() {
            env.outcomes.push(Outcome::ShortOfShards);
        }
        let (next, seats) = (cx.leader(view), env.peers.relays_seen(cx));
        if env.safety.seat().is_some() && !seats.is_empty() {
            env.out.send(next, Message::Relayers { epoch: cx.epoch(), seats });
        }
    }
}
