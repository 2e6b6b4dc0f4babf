//! Finds the segments in which the log may end, and whether the one in which it did end is gone.

use std::collections::BTreeSet;

use crate::Disk;
use crate::error::Result;
use crate::file_names::{Kind, MANIFEST, SegmentName};
use crate::log::seams;

/// The log segments after which nothing has been logged.
#[derive(Default)]
pub struct Tail {
    /// Those that are on the disk. There is more than one, since the next segment is created ahead of its use.
    pub segments: Vec<SegmentName>,
    /// One of which only the seams are left. A node deletes no segment before it has logged to a later one.
    pub lost: Option<SegmentName>,
}

impl Tail {
    /// The tail of a folder, whose files `names` lists.
    pub fn of(disk: &dyn Disk, names: &[String]) -> Result<Self> {
        let known =
            names.iter().filter_map(|name| SegmentName::parse(seams::segment_of(name).unwrap_or(name)));
        let mut tail = Self::default();
        for segment in BTreeSet::from_iter(known.filter(|it| it.kind == Kind::Log)).into_iter().rev() {
            let Some(file) = disk.open(&segment.to_string())? else {
                // A segment that was pruned during a backup has left a manifest.
                let mut pruned = names.iter().filter_map(|name| SegmentName::parse_beside(name, MANIFEST));
                tail.lost = pruned.all(|(other, _)| other != segment).then_some(segment);
                break;
            };
            tail.segments.push(segment);
            if file.size()? > 0 {
                break;
            }
        }
        Ok(tail)
    }
}
