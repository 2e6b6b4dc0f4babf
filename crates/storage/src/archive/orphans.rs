//! Finds segments in the archive of which the disk has no manifest, and which would fill a gap.
//!
//! Nothing on the disk vouches for such an object, and it may be of a history that was given up. So it counts only if its entries hash to
//! the root with which the log goes on after the gap. A gap therefore closes from its end, one segment at a time.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use super::{Manifest, Mending, Remote};
use crate::data_dir::{DataDir, SegmentFile};
use crate::error::Result;
use crate::file_names::{INDEX, LOST, SegmentName};
use crate::log::catalog::{Segment, Stage};
use crate::log::reader::Reader;
use crate::log::scan::scan_segment;
use crate::{Archive, StoreError};

/// Those that have yet to be tried, by the ends of their leaves.
pub struct Orphans(BTreeMap<u64, Vec<Orphan>>);

struct Orphan {
    /// Its name in the archive.
    name: SegmentName,
    leaves: Range<u64>,
    /// The names and the sizes of the segment and its index.
    objects: [(String, u64); 2],
}

impl Orphans {
    /// Picks them from a listing of the archive, and a sorted one of the disk.
    pub fn among(dir: &DataDir, listed: &BTreeMap<String, u64>, local: &[String]) -> Self {
        let (gaps, mut found) = (Vec::from_iter(dir.catalog().missing()), BTreeMap::<_, Vec<_>>::new());
        for (index, &index_size) in listed {
            if let Some((name, leaves)) = SegmentName::parse_beside(index, INDEX)
                && gaps.iter().any(|gap| gap.start < leaves.end && leaves.end <= gap.end)
                && local.binary_search(&SegmentName { digest: None, ..name }.beside(&leaves, LOST)).is_err()
                && let Some(&size) = listed.get(&name.to_string())
            {
                let objects = [(name.to_string(), size), (index.clone(), index_size)];
                found.entry(leaves.end).or_default().push(Orphan { name, leaves, objects });
            }
        }
        Self(found)
    }

    /// Tries those that end where a gap does, and has a true one taken back as any lost segment is. False if there are none.
    pub fn try_next(&mut self, dir: &DataDir, archive: &Arc<dyn Archive>) -> Result<bool> {
        let end = dir.catalog().missing().map(|gap| gap.end).find(|end| self.0.contains_key(end));
        let Some(end) = end else { return Ok(false) };
        for orphan in &self.0[&end] {
            let name = SegmentName { digest: None, ..orphan.name };
            let segment = Segment { name, leaves: orphan.leaves.clone(), stage: Stage::Pruned };
            if let Some(manifest) = orphan.verify(dir, archive, &segment)? {
                manifest.save(dir.disk(), &segment.lost_name())?;
                dir.catalog().lost().insert(name, segment.leaves);
                break;
            }
        }
        self.0.remove(&end);
        Ok(true)
    }
}

impl Orphan {
    /// Its manifest, if its entries are this log's and its bytes are those that it was named for.
    fn verify(
        &self,
        dir: &DataDir,
        archive: &Arc<dyn Archive>,
        segment: &Segment,
    ) -> Result<Option<Manifest>> {
        let Some(expected) = Reader::new(dir).held_root(self.leaves.end)? else { return Ok(None) };
        let open = |(name, size)| Arc::new(Remote::unchecked(Arc::new(Mending(archive.clone())), name, size));
        let [file, index] = self.objects.clone().map(open);
        let (mut root, mut is_unbroken) = (None, true);
        let scanned = scan_segment(&SegmentFile { name: self.name, file: file.clone() }, |_, _, nodes| {
            let before = nodes.before();
            is_unbroken &= root.map_or(before.leaves() == self.leaves.start, |root| root == before.root());
            root = Some(nodes.after().root());
            Ok(())
        });
        match scanned {
            Ok(scan) if !scan.damaged && is_unbroken && root == Some(expected) => {}
            Ok(_) | Err(StoreError::Foreign(_) | StoreError::Format(_) | StoreError::Damaged(_)) => {
                return Ok(None);
            }
            Err(error) => return Err(error),
        }
        match Manifest::of(segment, &*file, &*index) {
            Ok(manifest) => Ok((manifest.0[0].name == self.name.to_string()).then_some(manifest)),
            Err(StoreError::Damaged(_)) => Ok(None),
            Err(error) => Err(error),
        }
    }
}
