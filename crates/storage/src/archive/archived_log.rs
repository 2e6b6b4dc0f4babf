//! Reads the log out of an archive, for an audit. It verifies only checksums: the caller must verify what it
//! returns.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use epochal_protocol::{CertifiedCheckpoint, CommitProof, Entry, Epoch, Position};

use crate::archive::{Mending, Remote};
use crate::data_dir::SegmentFile;
use crate::disk::frame;
use crate::error::Result;
use crate::file_names::{INDEX, SegmentName};
use crate::log::scan::scan_segment;
use crate::{Archive, DiskFile, StoreError, checkpoints};

/// The log in an archive, as of one listing.
pub struct ArchivedLog {
    archive: Arc<dyn Archive>,
    sizes: BTreeMap<String, u64>,
    /// Each segment with its leaves, sorted by their end. They overlap where one was repaired.
    segments: Vec<(SegmentName, Range<u64>)>,
}

impl ArchivedLog {
    /// Lists the archive.
    pub fn open(archive: Arc<dyn Archive>) -> Result<Self, StoreError> {
        let sizes: BTreeMap<_, _> = archive.objects().map_err(StoreError::Archive)?.into_iter().collect();
        let mut segments: Vec<_> =
            sizes.keys().filter_map(|name| SegmentName::parse_beside(name, INDEX)).collect();
        segments.sort_by_key(|(_, leaves)| leaves.end);
        Ok(Self { archive, sizes, segments })
    }

    /// The latest commit proof of entries that are here: the last segment's own, or else a checkpoint's.
    pub fn commit_proof(&self) -> Result<Option<CommitProof>, StoreError> {
        let Some((name, leaves)) = self.segments.last() else { return Ok(None) };
        let head = self
            .segment(self.archive.clone(), *name)
            .map(|file| scan_segment(&file, |_, _, _| Ok(())))
            .transpose()?;
        let own = head.and_then(|scan| scan.head?.commit_proof);
        if let Some(certified) = own.as_ref().and_then(CommitProof::ledger_head) {
            // A segment can reach the archive a moment before the checkpoint that its commit proof builds on.
            let parent = certified.epoch.0.saturating_sub(matches!(own, Some(CommitProof::Commit(_))).into());
            let has_parent = parent == 0 || self.sizes.contains_key(&checkpoints::file_name(Epoch(parent)));
            if has_parent && certified.position.0 == leaves.end {
                return Ok(own);
            }
        }
        for epoch in self.sizes.keys().rev().filter_map(|name| checkpoints::epoch_of(name)) {
            let ledger_head = self.checkpoint(epoch)?.map(|certified| certified.checkpoint.ledger_head);
            if let Some(ledger_head) = ledger_head.filter(|ledger_head| ledger_head.position.0 <= leaves.end)
            {
                return Ok(Some(CommitProof::Checkpoint(Arc::new(ledger_head))));
            }
        }
        Ok(None)
    }

    /// The intact entries from that position to the end of a segment. Empty if no segment has it intact, even with
    /// the help of its parity.
    pub fn entries_from(&self, from: Position) -> Result<Vec<Entry>, StoreError> {
        let holders =
            self.segments.iter().filter(|(_, leaves)| leaves.start < from.0 && from.0 <= leaves.end);
        let mut entries = Vec::new();
        for (name, leaves) in holders {
            for archive in [self.archive.clone(), Arc::new(Mending(self.archive.clone()))] {
                let Some(file) =
                    self.segment(archive, *name).filter(|_| from.0 + entries.len() as u64 <= leaves.end)
                else {
                    break;
                };
                scan_segment(&file, |_, found, new_nodes| {
                    if let Some(known) =
                        (from.0 - 1 + entries.len() as u64).checked_sub(new_nodes.before().leaves())
                    {
                        entries.extend(found.into_iter().skip(known as usize));
                    }
                    Ok(())
                })?;
            }
        }
        Ok(entries)
    }

    /// An epoch's checkpoint, or `None` if it is missing or damaged.
    pub fn checkpoint(&self, epoch: Epoch) -> Result<Option<CertifiedCheckpoint>, StoreError> {
        self.object(self.archive.clone(), checkpoints::file_name(epoch))
            .map_or(Ok(None), |file| frame::load(&*file, 0))
    }

    fn segment(&self, archive: Arc<dyn Archive>, name: SegmentName) -> Option<SegmentFile> {
        Some(SegmentFile { name, file: self.object(archive, name.to_string())? })
    }

    fn object(&self, archive: Arc<dyn Archive>, name: String) -> Option<Arc<dyn DiskFile>> {
        let size = *self.sizes.get(&name)?;
        Some(Arc::new(Remote::unchecked(archive, name, size)))
    }
}
