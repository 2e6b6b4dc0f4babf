//! Which relays get which of a payload's shards.

use epochal_protocol::limits::MAX_SHARDS;
use epochal_protocol::{ErasureCoding, PublicKey};

use crate::Audience;

/// With fewer peers than this, relays save the sender little.
pub(super) const MIN_RELAYS: usize = 6;

/// A batch has three relays for each audience, of which one may fail, and three more for each so many bytes that they send in all.
const BATCH_RELAYS: usize = 3;
const BATCH_RELAYS_SEND: usize = 3 << 20;

/// The relays of one payload. With none, it is sent whole to every peer.
#[derive(Clone, Debug, Default)]
pub(crate) struct Relays {
    pub(super) audiences: Vec<(Audience, Vec<PublicKey>)>,
    pub(super) seats: usize,
    /// A shard must be short enough to relay to this many.
    pub(super) widest: usize,
    /// Whether they carry a batch, whose coding no rule of validity constrains.
    pub(super) are_for_batch: bool,
}

/// Two thirds of the shards are needed, and a coding is valid only if they are short enough to relay to every seat.
pub(super) fn fewest_shards(bytes: usize, seats: usize) -> usize {
    (3 * ErasureCoding::fewest_needed(bytes, seats)).div_ceil(2).max(MIN_RELAYS)
}

impl Relays {
    /// One shard for each of these, to pass to everyone.
    #[cfg(test)]
    pub fn for_everyone(relays: Vec<PublicKey>) -> Self {
        Self {
            are_for_batch: false,
            seats: relays.len(),
            widest: relays.len(),
            audiences: vec![(Audience::EVERYONE, relays)],
        }
    }

    /// Keeps only the few that a batch of this weight needs. Each relay costs every listener a message, and a block has several batches.
    pub fn for_batch(mut self, bytes: usize) -> Self {
        let listeners = self.seats.div_ceil(self.audiences.len().max(1));
        let wanted = BATCH_RELAYS * (bytes * listeners).div_ceil(BATCH_RELAYS_SEND);
        self.audiences.iter_mut().for_each(|(_, relays)| relays.truncate(wanted));
        Self { are_for_batch: true, ..self }
    }

    /// Into how many shards a payload of this length is coded, if it is.
    pub fn shards_for(&self, bytes: usize) -> Option<usize> {
        let relays = self.audiences.iter().map(|(_, relays)| relays.len()).min()?;
        // More would make the block invalid. Relays then stop short of a vast audience, and the rest of it fetches the block.
        let fewest = fewest_shards(bytes, self.widest).min(MAX_SHARDS);
        Some(if self.are_for_batch { relays } else { relays.max(fewest) })
    }

    /// Who gets the shard with this index, and for which audience. A site with few seats has several shards for each relay.
    pub fn of_shard(&self, index: u16) -> impl Iterator<Item = (PublicKey, &Audience)> {
        self.audiences
            .iter()
            .map(move |(audience, relays)| (relays[usize::from(index) % relays.len()], audience))
    }
}
