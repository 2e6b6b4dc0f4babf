//! Gives the segment that is being logged to its [parity](parity::Growing) and its [seams], as far as it has been synced.
//!
//! It follows the writer on the scrub's thread, and only reads the segment, so no vote waits for it.

use crate::StoreError;
use crate::data_dir::DataDir;
use crate::disk::frame::{self, Frame};
use crate::disk::parity::{self, Growing, STRIPE_BYTES, Sectors};
use crate::error::Result;
use crate::file_names::SegmentName;
use crate::log::catalog::Segment;
use crate::log::seams;

/// How much of the open segment is protected.
#[derive(Default)]
pub struct OpenSegment {
    name: Option<SegmentName>,
    parity: Growing,
    /// How many of its bytes the parity covers, and how many of its seams are saved.
    bytes: u64,
    seams: usize,
    /// The offset of the first frame that reaches into the stripe which is covered next.
    first_frame: u64,
}

impl OpenSegment {
    /// Protects what is new in one stripe. A log that outruns that soon closes its segment. It fails with
    /// [`StoreError::Damaged`] if the parity does not mend what it meets.
    pub fn step(&mut self, dir: &DataDir, segment: &Segment) -> Result<()> {
        if self.name != Some(segment.name) {
            *self = Self { name: Some(segment.name), ..Self::default() };
        }
        let name = segment.name.to_string();
        let file = dir.open(&name)?;
        let (synced, stripe) =
            (frame::synced_length(&*file, segment.name.marker)?, self.bytes / STRIPE_BYTES);
        // An idle network logs blocks too, but those can wait for the next entry.
        let last_entries = dir.index_of(segment)?.record(u64::MAX)?;
        if synced <= self.bytes || last_entries.is_none_or(|(_, offset)| offset < self.covered_frames()) {
            return Ok(());
        }
        let end = synced.min((stripe + 1) * STRIPE_BYTES);
        // The stripe's parity is about to be replaced, and must not be made of bytes that have rotted since.
        let (mut last, mut next) = (self.first_frame, self.first_frame);
        while next < end {
            let frame = parity::read_or_mend(dir.disk(), &name, || Frame::read(&*file, next))?;
            (last, next) = (next, frame.ok_or_else(|| StoreError::Damaged(name.clone()))?.end());
        }
        // Nor of the wrong bytes that stand for a sector which cannot be read just now.
        let sectors = Sectors::read_within(&*dir.open_strictly(&name)?, stripe, end)?;
        self.parity.write(dir.disk(), &name, &sectors)?;
        self.seams = seams::save_from(dir, segment, self.seams)?;
        self.bytes = end;
        if end.is_multiple_of(STRIPE_BYTES) {
            self.first_frame = last;
        }
        Ok(())
    }

    /// Every frame that begins before this offset is wholly covered.
    fn covered_frames(&self) -> u64 {
        if self.bytes.is_multiple_of(STRIPE_BYTES) { self.first_frame } else { self.bytes }
    }
}
