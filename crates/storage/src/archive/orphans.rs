//! Finds segments in the archive of which the disk has no manifest, and which would fill a gap.
//!
//! Nothing on the disk vouches for such an object, and it may be of a history that was given up. So it counts only if its entries hash to
//! the true root with which the log goes on after the gap. A gap therefore closes from its end, one segment at a time.
//!
//! A segment that ends just there is taken back as it is, if its index follows from it. Of one that goes further the entries are copied.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use epochal_protocol::{Hash, ProvedEntries};

use super::{Manifest, Mending, Remote};
use crate::data_dir::{DataDir, SegmentFile};
use crate::error::Result;
use crate::file_names::{INDEX, LOST, SegmentName};
use crate::log::catalog::{Segment, Stage};
use crate::log::hashing::{Hashed, tree_within};
use crate::log::reader::Reader;
use crate::log::remains::page_after;
use crate::{Archive, StoreError};

/// Those that have yet to be tried, by their first leaves.
pub struct Orphans(BTreeMap<(u64, SegmentName), Orphan>);

struct Orphan {
    /// Its name in the archive.
    name: SegmentName,
    leaves: Range<u64>,
    /// The names and the sizes of the segment and its index.
    objects: [(String, u64); 2],
}

/// What has come of trying an orphan.
enum Found {
    /// It is this log's as it stands.
    Segment(Manifest),
    /// Its entries in the gap are.
    Entries(Vec<ProvedEntries>),
    Nothing,
}

impl Orphans {
    /// Picks them from a listing of the archive, and a sorted one of the disk.
    pub fn among(dir: &DataDir, listed: &BTreeMap<String, u64>, local: &[String]) -> Self {
        let catalog = dir.catalog();
        // A node with an empty disk has its gap once it has copied a state.
        let gaps = Vec::from_iter(catalog.missing().chain((catalog.written().0 == 0).then_some(0..u64::MAX)));
        drop(catalog);
        let mut found = BTreeMap::new();
        for (index, &index_size) in listed {
            if let Some((name, leaves)) = SegmentName::parse_beside(index, INDEX)
                && gaps.iter().any(|gap| gap.start < leaves.end && leaves.start < gap.end)
                && local.binary_search(&SegmentName { digest: None, ..name }.beside(&leaves, LOST)).is_err()
                && let Some(&size) = listed.get(&name.to_string())
            {
                let objects = [(name.to_string(), size), (index.clone(), index_size)];
                found.insert((leaves.start, name), Orphan { name, leaves, objects });
            }
        }
        Self(found)
    }

    /// Tries one that holds the last entry of a gap, and says whether there was any. A true one is taken back as any lost segment
    /// is, or else its entries are added to `pages`.
    pub fn try_next(
        &mut self,
        dir: &DataDir,
        archive: &Arc<dyn Archive>,
        pages: &mut Vec<ProvedEntries>,
    ) -> Result<bool> {
        let (gaps, head) = {
            let catalog = dir.catalog();
            (Vec::from_iter(catalog.missing()), catalog.head())
        };
        for gap in gaps {
            let before = self.0.iter().rev().skip_while(|(_, orphan)| orphan.leaves.start >= gap.end);
            let mut holders = before.filter(|(_, orphan)| orphan.leaves.end >= gap.end);
            let Some((&key, orphan)) = holders.next() else { continue };
            let root = match Reader::new(dir).root_after(gap.end)? {
                None => Reader::new(dir).root_leading_to(gap.end, head)?,
                root => root,
            };
            let Some(root) = root else { continue };
            let name = SegmentName { digest: None, ..orphan.name };
            let segment = Segment { name, leaves: orphan.leaves.clone(), stage: Stage::Pruned };
            match orphan.verify(archive, &segment, &gap, root) {
                Ok(Found::Segment(manifest)) => {
                    manifest.save(dir.disk(), &segment.lost_name())?;
                    let mut catalog = dir.catalog();
                    // The archive may have given other bytes for the manifest than for the hashing.
                    catalog.lineage.doubt(name);
                    catalog.lineage.anchor(gap.end, root);
                    catalog.lost().insert(name, segment.leaves);
                }
                Ok(Found::Entries(found)) => pages.extend(found),
                Ok(Found::Nothing)
                | Err(StoreError::Foreign(_) | StoreError::Format(_) | StoreError::Damaged(_)) => {}
                Err(error) => return Err(error),
            }
            self.0.remove(&key);
            return Ok(true);
        }
        Ok(false)
    }
}

impl Orphan {
    /// Holds it against the `root` at the end of a gap.
    fn verify(
        &self,
        archive: &Arc<dyn Archive>,
        segment: &Segment,
        gap: &Range<u64>,
        root: Hash,
    ) -> Result<Found> {
        let open = |(name, size)| Arc::new(Remote::unchecked(Arc::new(Mending(archive.clone())), name, size));
        let [file, index] = self.objects.clone().map(open);
        let (object, mut pages) = (SegmentFile { name: self.name, file: file.clone() }, Vec::new());
        let is_exact = self.leaves.end == gap.end;
        let hashed = Hashed::visiting(&object, &[gap.end].into(), |mut entries, nodes| {
            let first = nodes.before().leaves();
            let wanted = first.max(gap.start)..nodes.after().leaves().min(gap.end);
            if !is_exact && !wanted.is_empty() {
                entries.truncate((wanted.end - first) as usize);
                entries.drain(..(wanted.start - first) as usize);
                pages.push(page_after(&tree_within(nodes, wanted.start), entries));
            }
        })?;
        let Some((_, rebuilt)) = hashed.whole(&self.leaves).filter(|(run, _)| run.roots[&gap.end] == root)
        else {
            return Ok(Found::Nothing);
        };
        if !is_exact {
            return Ok(Found::Entries(pages));
        }
        let manifest = Manifest::of(segment, &*file, &*index)?;
        let is_ours = manifest.0[0].name == self.name.to_string() && rebuilt.is_written_in(&*index)?;
        Ok(if is_ours { Found::Segment(manifest) } else { Found::Nothing })
    }
}
