//! Which relays get which of a payload's shards.

use epochal_protocol::limits::MAX_SHARDS;
use epochal_protocol::{ErasureCoding, PublicKey};

use crate::Audience;

/// With fewer peers than this, relays save the sender little.
pub(super) const MIN_RELAYS: usize = 6;

/// The relays of one payload. With none, it is sent whole to every peer.
#[derive(Clone, Debug, Default)]
pub(crate) struct Relays {
    pub(super) audiences: Vec<(Audience, Vec<PublicKey>)>,
    /// A shard must be short enough to relay to this many.
    pub(super) widest: usize,
}

/// Two thirds of the shards are needed, and a coding is valid only if they are short enough to relay to every seat.
pub(super) fn fewest_shards(bytes: usize, seats: usize) -> usize {
    (3 * ErasureCoding::fewest_needed(bytes, seats)).div_ceil(2).max(MIN_RELAYS)
}

impl Relays {
    /// One shard for each of these, to pass to everyone.
    #[cfg(test)]
    pub fn for_everyone(relays: Vec<PublicKey>) -> Self {
        Self { widest: relays.len(), audiences: vec![(Audience::EVERYONE, relays)] }
    }

    /// Into how many shards a payload of this length is coded, if it is.
    pub fn shards_for(&self, bytes: usize) -> Option<usize> {
        let relays = self.audiences.iter().map(|(_, relays)| relays.len()).min()?;
        // More would make the block invalid. Relays then stop short of a vast audience outside their site, and the rest of it fetches the block.
        let fewest = fewest_shards(bytes, self.widest).min(MAX_SHARDS);
        Some(relays.max(fewest))
    }

    /// Who gets the shard with this index, and for which audience. A site with few seats has several shards for each relay.
    pub fn of_shard(&self, index: u16) -> impl Iterator<Item = (PublicKey, &Audience)> {
        self.audiences
            .iter()
            .map(move |(audience, relays)| (relays[usize::from(index) % relays.len()], audience))
    }
}
