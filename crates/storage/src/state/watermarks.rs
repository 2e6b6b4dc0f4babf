//! The state file's watermarks, and the bands of pages that each has one.

use borsh::{BorshDeserialize, BorshSerialize};
use epochal_ledger::{PAGES_PER_CHUNK, PageIndex};
use epochal_protocol::Position;

/// Chunks are assigned round-robin to this many bands, so that a band is an even share of a state of any size.
pub const BANDS: usize = 32;

/// The band to which a page belongs.
#[inline]
pub fn band_of(page: PageIndex) -> usize {
    (page.0 / PAGES_PER_CHUNK as u64) as usize % BANDS
}

/// How much of the log the files reflect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Watermarks {
    /// The saved hash of a page that has not changed since this position is right.
    pub hashes: Position,
    /// The pages of each band hold all effects up to its position.
    pub bands: [Position; BANDS],
}

impl Watermarks {
    /// Watermarks that are all at one position.
    pub fn all_at(position: Position) -> Self {
        Self { hashes: position, bands: [position; BANDS] }
    }

    /// The position from which recovery must read effects.
    pub fn oldest(&self) -> Position {
        self.bands.into_iter().fold(self.hashes, Position::min)
    }

    /// Whether the page may lack effects that end at `until`.
    #[inline]
    pub fn lacks(&self, page: PageIndex, until: Position) -> bool {
        self.bands[band_of(page)] < until
    }
}
