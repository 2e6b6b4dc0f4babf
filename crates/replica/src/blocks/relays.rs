//! Which relays get which of a payload's shards.

use std::sync::Arc;

use epochal_protocol::limits::MAX_SHARDS;
use epochal_protocol::{BlockId, ErasureCoding, PublicKey};

use crate::context::Context;
use crate::{Audience, RelayPlan};

/// With fewer peers than this, relays save the sender little.
pub(super) const MIN_RELAYS: usize = 6;

/// The relays of one payload. With none, it is sent whole to every peer.
#[derive(Clone, Debug, Default)]
pub(crate) struct Relays {
    pub(super) audiences: Vec<(Audience, Vec<PublicKey>)>,
    /// A shard must be short enough to relay to this many.
    pub(super) widest: usize,
    /// The longest payload for which they are enough.
    pub(super) bytes: usize,
}

/// Two thirds of the shards are needed, and a coding is valid only if they are short enough to relay to every seat.
pub(super) fn fewest_shards(bytes: usize, seats: usize) -> usize {
    (3 * ErasureCoding::fewest_needed(bytes, seats)).div_ceil(2).max(MIN_RELAYS)
}

impl Relays {
    /// One shard for each of these, to pass to everyone.
    #[cfg(test)]
    pub fn for_everyone(relays: Vec<PublicKey>) -> Self {
        Self { widest: relays.len(), audiences: vec![(Audience::EVERYONE, relays)], bytes: usize::MAX }
    }

    /// Into how many shards a payload of this length is coded, if it is.
    pub fn shards_for(&self, bytes: usize) -> Option<usize> {
        let relays = self.audiences.iter().map(|(_, relays)| relays.len()).min()?;
        // More would make the block invalid. Relays then stop short of a vast audience outside their site, and the rest of it fetches the block.
        let fewest = fewest_shards(bytes, self.widest).min(MAX_SHARDS);
        Some(relays.max(fewest))
    }

    pub fn are_enough_for(&self, bytes: usize) -> bool {
        bytes <= self.bytes
    }

    /// How many sites with relays of their own there are, beside this node's. None count unless its own has relays too.
    pub(super) fn sites_abroad(&self, cx: &Context) -> usize {
        let sites = self.audiences.iter().filter(|(audience, _)| matches!(audience, Audience::Site(_)));
        let is_ours = |(audience, _): &(Audience, _)| cx.site.map(Audience::Site).as_ref() == Some(audience);
        if sites.clone().any(is_ours) { sites.count() - 1 } else { 0 }
    }

    /// The same relays, of which those [abroad](Self::sites_abroad) get their shards from those of our own site.
    pub(super) fn planned(&self, cx: &Context, block: BlockId) -> Self {
        let (mut sites, mut audiences, mut own) = (Vec::new(), Vec::new(), Vec::new());
        for (audience, relays) in &self.audiences {
            let seats = || relays.iter().filter_map(|relay| cx.committee.seat_of(relay)).collect();
            match *audience {
                Audience::Site(site) if cx.site == Some(site) => {
                    sites.insert(0, (site, seats()));
                    own.clone_from(relays);
                }
                Audience::Site(site) => sites.push((site, seats())),
                _ => audiences.push((audience.clone(), relays.clone())),
            }
        }
        audiences.push((Audience::Planned(Arc::new(RelayPlan::sign(cx, block, sites))), own));
        Self { audiences, ..*self }
    }

    /// Who gets the shard with this index, and for which audience. A site with few seats has several shards for each relay.
    pub fn of_shard(&self, index: u16) -> impl Iterator<Item = (PublicKey, &Audience)> {
        self.audiences
            .iter()
            .map(move |(audience, relays)| (relays[usize::from(index) % relays.len()], audience))
    }
}
