//! What a relay does for whoever sends it shards, and the most that a Byzantine sender can make it do.

use std::collections::BTreeMap;

use epochal_protocol::limits::{MAX_PAYLOAD_BYTES, MAX_RELAY_BYTES, MAX_SHARDS, WINDOW};
use epochal_protocol::{ErasureCoding, Invalid, PublicKey, Rank};

use super::erasure::Shard;
use crate::context::Context;
use crate::outbox::Outbox;
use crate::peers::{Peers, Site};
use crate::{Audience, Message};

/// Enough for a site with a tenth of the seats to pass on the largest payload.
pub(super) const MAX_SHARDS_PER_RELAY: usize = 8;

/// The most that a relay sends of one payload. The largest cannot be cut finely enough for a site of hundreds, so within its own
/// site, where links are fast, a relay may always send one of those shards to every seat.
fn most_bytes(cx: &Context, peers: &Peers, audience: &Audience) -> usize {
    let seats = match *audience {
        Audience::Site(name) if cx.site == Some(name) => peers.sites().seats_in(Site::Named(name)).len(),
        _ => 0,
    };
    MAX_RELAY_BYTES.max(seats * ErasureCoding::shard_len(MAX_PAYLOAD_BYTES, MAX_SHARDS * 2 / 3))
}

/// What has been relayed of the latest blocks. Shards that come by way of different peers overtake each other, so a whole window is served.
#[derive(Debug, Default)]
pub(crate) struct RelayDuty {
    blocks: BTreeMap<Rank, Relayed>,
}

#[derive(Debug, Default)]
struct Relayed {
    /// Each shard's index, and whether it went to a site. The same one may go to the rest as well.
    shards: Vec<(u16, bool)>,
    bytes: usize,
}

impl RelayDuty {
    /// Passes on a verified shard that has come from its block's leader, or with that leader's plan.
    pub fn relay(
        &mut self,
        cx: &Context,
        peers: &Peers,
        shard: Shard,
        out: &mut Outbox,
    ) -> Result<(), Invalid> {
        let (header, piece) = (&shard.proposal.header, (shard.index, shard.bytes.len()));
        let (audience, abroad) = match &shard.audience {
            Audience::Planned(plan) => {
                let Some((site, abroad)) = plan.duty(cx, shard.index) else { return Ok(()) };
                if !self.is_owed(header.rank(), (shard.index, true)) {
                    return Ok(());
                }
                plan.verify(cx, header)?;
                (Audience::Site(site), abroad)
            }
            audience => (audience.clone(), Vec::new()),
        };
        let block = (cx.leader(header.view), header.rank());
        let [abroad, listeners] = self.take(cx, peers, block, piece, (abroad, &audience));
        out.send_all(abroad, Message::Shard(shard.clone()));
        out.send_all(listeners, Message::Shard(Shard { audience, ..shard }));
        Ok(())
    }

    /// Whether the shard has yet to be relayed, and may be.
    fn is_owed(&self, rank: Rank, shard: (u16, bool)) -> bool {
        match self.blocks.get(&rank) {
            Some(Relayed { shards, .. }) => shards.len() < MAX_SHARDS_PER_RELAY && !shards.contains(&shard),
            None => self.blocks.range(rank..).count() < WINDOW as usize,
        }
    }

    /// To which of the relays `abroad`, and to whom of its `audience`, a shard of this index and length goes. Its block has this `leader` and
    /// `rank`. A valid shard is short enough to send to every seat, and observers get it as far as the limit for one payload allows.
    pub(super) fn take(
        &mut self,
        cx: &Context,
        peers: &Peers,
        (leader, rank): (PublicKey, Rank),
        (index, length): (u16, usize),
        (mut abroad, audience): (Vec<PublicKey>, &Audience),
    ) -> [Vec<PublicKey>; 2] {
        let shard = (index, matches!(audience, Audience::Site(_)));
        if !self.is_owed(rank, shard) {
            return Default::default();
        }
        let relayed = self.blocks.entry(rank).or_default();
        let mut others = peers.connected();
        others.retain(|peer| *peer != leader && peers.is_in(audience, peer));
        let room = most_bytes(cx, peers, audience).saturating_sub(relayed.bytes) / length;
        abroad.truncate(room);
        let most = room - abroad.len();
        if others.len() > most {
            others.sort_by_key(|peer| cx.committee.seat_of(peer).is_none());
            others.truncate(most);
        }
        relayed.shards.push(shard);
        relayed.bytes += length * (abroad.len() + others.len());
        if self.blocks.len() > WINDOW as usize {
            self.blocks.pop_first();
        }
        [abroad, others]
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{Fixture, node};
    use crate::{PeerStatus, SiteName};

    #[test]
    fn a_shard_is_relayed_once_and_a_payload_within_the_limits_and_none_after_a_window_of_later_ones() {
        let (mut f, mut duty) = (Fixture::new(), RelayDuty::default());
        f.connect_all();
        let mut copies = |height: u64, index, length| {
            duty.take(
                &f.cx,
                &f.peers,
                (node(1), Rank { height: epochal_protocol::Height(height), ..Rank::default() }),
                (index, length),
                (Vec::new(), &Audience::EVERYONE),
            )[1]
            .len()
        };
        assert_eq!([0, 0, 1, 2].map(|index| copies(1, index, MAX_RELAY_BYTES / 3)), [2, 0, 1, 0]);
        assert_eq!((0..100).map(|index| copies(3, index, 2)).sum::<usize>(), 2 * MAX_SHARDS_PER_RELAY);
        assert!((4..3 + WINDOW).all(|height| copies(height, 0, 2) == 2));
        assert_eq!([1, 2].map(|height| copies(height, 3, 2)), [0, 0]);
    }

    #[test]
    fn a_peer_that_its_site_leaves_short_is_also_served_with_the_rest() {
        let (mut f, mut duty, ours) =
            (Fixture::with_stakes(&[1; 5]), RelayDuty::default(), SiteName::numbered(0));
        f.connect_all();
        f.declare_sites(&[0, 0, 0, 1, 1]);
        let status = PeerStatus { site: Some(ours), is_short_of_shards: true, ..f.peer_status() };
        f.peers.on_status(&node(2), status, f.cx.now);
        let served = [Audience::Site(ours), Audience::Outside(vec![ours])].map(|audience| {
            let [_, to] =
                duty.take(&f.cx, &f.peers, (node(4), Rank::default()), (0, 2), (Vec::new(), &audience));
            Vec::from_iter((0..5).filter(|&seat| to.contains(&node(seat))))
        });
        assert_eq!(served, [[1, 2], [2, 3]]);
    }
}
