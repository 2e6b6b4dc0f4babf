//! What a relay does for whoever sends it shards, and the most that a Byzantine sender can make it do.

use epochal_protocol::limits::{MAX_PAYLOAD_BYTES, MAX_RELAY_BYTES, MAX_SHARDS};
use epochal_protocol::{ErasureCoding, PublicKey, Rank};

use crate::Audience;
use crate::context::Context;
use crate::peers::{Peers, Site};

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

/// What has been relayed of the leader's blocks. Only the latest is served.
#[derive(Debug, Default)]
pub(crate) struct RelayDuty {
    latest: Rank,
    /// Each shard's index, and whether it went to a site. The same one may go to the rest as well.
    shards: Vec<(u16, bool)>,
    bytes: usize,
}

impl RelayDuty {
    /// To whom a shard of this index and length goes, which the `leader` of the block of this `rank` has sent. A valid shard is short enough to
    /// send to every seat, and observers get it as far as the limit for one payload allows.
    pub fn take(
        &mut self,
        cx: &Context,
        peers: &Peers,
        (leader, rank): (PublicKey, Rank),
        (index, length): (u16, usize),
        audience: &Audience,
    ) -> Vec<PublicKey> {
        if rank < self.latest {
            return Vec::new();
        }
        if rank > self.latest {
            *self = Self { latest: rank, shards: Vec::new(), bytes: 0 };
        }
        let shard = (index, matches!(audience, Audience::Site(_)));
        if self.shards.len() == MAX_SHARDS_PER_RELAY || self.shards.contains(&shard) {
            return Vec::new();
        }
        let mut others = peers.connected();
        others.retain(|peer| *peer != leader && peers.is_in(audience, peer));
        let most = most_bytes(cx, peers, audience).saturating_sub(self.bytes) / length;
        if others.len() > most {
            others.sort_by_key(|peer| cx.committee.seat_of(peer).is_none());
            others.truncate(most);
        }
        self.shards.push(shard);
        self.bytes += length * others.len();
        others
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{Fixture, node};
    use crate::{PeerStatus, SiteName};

    #[test]
    fn a_shard_is_relayed_once_and_a_payload_within_the_limits_and_none_after_a_later_one() {
        let (mut f, mut duty) = (Fixture::new(), RelayDuty::default());
        f.connect_all();
        let mut copies = |height: u64, index, length| {
            duty.take(
                &f.cx,
                &f.peers,
                (node(1), Rank { height: epochal_protocol::Height(height), ..Rank::default() }),
                (index, length),
                &Audience::EVERYONE,
            )
            .len()
        };
        assert_eq!([0, 0, 1, 2].map(|index| copies(1, index, MAX_RELAY_BYTES / 3)), [2, 0, 1, 0]);
        assert_eq!((0..100).map(|index| copies(3, index, 2)).sum::<usize>(), 2 * MAX_SHARDS_PER_RELAY);
        assert_eq!(copies(2, 0, 2), 0);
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
            let to = duty.take(&f.cx, &f.peers, (node(4), Rank::default()), (0, 2), &audience);
            Vec::from_iter((0..5).filter(|&seat| to.contains(&node(seat))))
        });
        assert_eq!(served, [[1, 2], [2, 3]]);
    }
}
