//! Fills gaps in the history with entries from peers, or salvaged from a damaged segment.
//!
//! The entries go into fill segments, which hold no blocks or effects. A gap is reported as closed only once they
//! are synced.

use std::ops::Range;
use std::sync::Arc;

use epochal_protocol::log_tree::{Frontier, NewNodes, cover};
use epochal_protocol::{Entry, Position, ProvedEntries, Time};
use parking_lot::RwLock;

use crate::StoreError;
use crate::data_dir::{DataDir, SegmentFile};
use crate::disk::frame::Frames;
use crate::error::Result;
use crate::file_names::{Kind, SegmentName};
use crate::log::bridges;
use crate::log::catalog::Segment;
use crate::log::index::OpenIndex;
use crate::log::record::LogRecord;
use crate::log::remains::{Mender, Outcome};

/// Syncing as it goes keeps the disk's queue short for the votes.
const MAX_UNSYNCED_BYTES: u64 = 4 << 20;

/// The writer of the current fill segment, if there is one.
#[derive(Default)]
pub struct Backfill {
    filling: Option<Filling>,
    mender: Mender,
    /// Whether nothing has shown its entries to lead to the head.
    is_unproved: bool,
}

struct Filling {
    segment: SegmentFile,
    frames: Frames,
    index: Arc<RwLock<OpenIndex>>,
    /// The log tree after its last entry.
    end: Frontier,
}

impl Backfill {
    /// A writer of the entries that are left of a damaged segment. They are proved only if that was.
    pub fn salvaging(dir: &DataDir, damaged: SegmentName) -> Self {
        Self { is_unproved: !dir.catalog().lineage.is_proved(damaged), ..Self::default() }
    }

    /// Stores a verified page from a peer. It is ignored unless it begins in a gap, since a repair may have
    /// closed that after it was asked for.
    pub fn keep(&mut self, dir: &DataDir, ProvedEntries { mut entries, proof }: ProvedEntries) -> Result<()> {
        let first = entries.first().and_then(|entry| entry.position.0.checked_sub(1));
        let rest_of = |gap: Range<u64>| first.filter(|first| gap.contains(first)).map(|first| first..gap.end);
        let Some(gap) = dir.catalog().missing().find_map(rest_of) else { return Ok(()) };
        let before =
            Frontier::new(gap.start, proof.before).ok_or(StoreError::Misuse("keep unproved entries"))?;
        let bridge = cover(gap.start + entries.len() as u64..u64::MAX).zip(proof.after);
        // What the proof holds beyond the gap depends on the length that it was made under.
        let bridge =
            bridge.take_while(|(subtree, _)| (subtree.index + 1) << subtree.level <= gap.end).collect();
        entries.truncate(usize::try_from(gap.end - gap.start).unwrap_or(usize::MAX));
        if !self.is_unproved && self.filling.as_ref().is_none_or(|filling| filling.end != before) {
            dir.catalog().lineage.anchor(gap.start, before.root());
        }
        let new_nodes = epochal_ledger::grow_log_tree(before, &entries);
        self.add(dir, entries, &new_nodes)?;
        dir.catalog().set_bridge(bridge);
        if new_nodes.after().leaves() == gap.end {
            self.finish(dir)?;
        }
        Ok(())
    }

    /// Tries to [make](Mender::mend) the entries from a position on, and stores them. Otherwise gives the time of the block that it wants.
    pub fn mend(
        &mut self,
        dir: &DataDir,
        from: Position,
        offer: Option<(Time, Vec<u8>)>,
    ) -> Result<Option<Time>> {
        match self.mender.mend(dir, from, offer)? {
            Outcome::Mended(proved) => self.keep_mended(dir, proved).map(|()| None),
            Outcome::Wants(time) => Ok(Some(time)),
            Outcome::Nothing => Ok(None),
        }
    }

    /// Stores and syncs entries that were made from remains. They come with no bridge, and no other node has them. The remains
    /// may be of a false backup, so they are not proved yet.
    pub fn keep_mended(&mut self, dir: &DataDir, proved: ProvedEntries) -> Result<()> {
        if let Some(Entry { position, .. }) = proved.entries.first() {
            tracing::info!(
                "the entries from position {position} on were made from the remains of their records"
            );
        }
        self.finish(dir)?;
        Self { is_unproved: true, ..Self::default() }.keep_all(dir, vec![proved])
    }

    /// Stores and syncs consecutive pages that come with no bridge.
    pub fn keep_all(&mut self, dir: &DataDir, pages: Vec<ProvedEntries>) -> Result<()> {
        Self::keep_bridge(dir)?;
        pages.into_iter().try_for_each(|page| self.keep(dir, page))?;
        self.finish(dir)
    }

    /// Appends entries, starting a new segment unless they continue the current one and it has room.
    pub fn add(&mut self, dir: &DataDir, entries: Vec<Entry>, new_nodes: &NewNodes) -> Result<()> {
        let goes_on = |filling: &Filling| {
            filling.end == *new_nodes.before() && filling.frames.end() < dir.options().segment_bytes
        };
        let filling = match &mut self.filling {
            Some(filling) if goes_on(filling) => filling,
            _ => {
                self.finish(dir)?;
                let segment = dir.create_segment(Kind::Fill)?;
                if self.is_unproved {
                    dir.catalog().lineage.doubt(segment.name);
                }
                let index = Arc::new(RwLock::new(OpenIndex::new(new_nodes.before().clone())));
                let frames = Frames::marked(segment.name.marker);
                self.filling.insert(Filling { frames, segment, index, end: Frontier::default() })
            }
        };
        filling.end = new_nodes.after().clone();
        filling.index.write().add(filling.frames.end(), &entries, new_nodes);
        filling.frames.push(&LogRecord::Fill(new_nodes.before().clone(), entries));
        filling.frames.write(&*filling.segment.file)?;
        if filling.frames.unsynced() > MAX_UNSYNCED_BYTES {
            filling.frames.sync(&*filling.segment.file)?;
        }
        dir.catalog().insert(Segment::growing(filling.segment.name, &filling.index));
        Ok(())
    }

    /// Syncs the segment being filled, and ends it.
    pub fn finish(&mut self, dir: &DataDir) -> Result<()> {
        if let Some(Filling { segment, mut frames, index, .. }) = self.filling.take() {
            frames.sync(&*segment.file)?;
            frames.push(&LogRecord::Witness);
            frames.write(&*segment.file)?;
            dir.catalog().insert(Segment::finished(segment.name, index));
        }
        Self::keep_bridge(dir)
    }

    /// Keeps what the last page's proof showed of the rest of its gap, which may never be filled.
    pub fn keep_bridge(dir: &DataDir) -> Result<()> {
        let nodes = dir.catalog().take_unkept_bridge();
        bridges::keep(dir, nodes)
    }
}
