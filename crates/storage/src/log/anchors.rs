//! Which segments have yet to be [shown to lead to the head](super::lineage), and the true roots by which to show it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use epochal_protocol::Hash;

use crate::file_names::SegmentName;

/// What is known of the segments' descent. It is part of the catalog.
#[derive(Default)]
pub struct Lineage {
    /// The numbers and the markers of the segments that are not proved. Whatever this run has logged or fetched is.
    unproved: BTreeSet<(u64, u64)>,
    /// By length, the true roots against which the segment below has yet to be held. One above a gap waits there.
    pub(super) anchors: BTreeMap<u64, Hash>,
    /// Those that are found foreign, until a repair has set them aside.
    pub(super) foreign: BTreeSet<SegmentName>,
    /// Whether a proof has failed. Pruned segments are then hashed unasked, and the history does not count as readable meanwhile.
    pub(super) is_in_doubt: bool,
    /// The ends of the segments that reach beyond the head, as they may after a copy of an older state.
    pub(super) beyond_head: BTreeSet<u64>,
    /// The leaves of each segment that this run has set aside.
    pub(super) set_aside: Vec<Range<u64>>,
}

impl Lineage {
    /// Records that nothing shows a segment to be of this log.
    pub fn doubt(&mut self, name: SegmentName) {
        self.unproved.insert((name.number, name.marker));
    }

    /// Records that a segment's entries and its index are this log's, or that it is gone.
    pub fn accept(&mut self, name: SegmentName) {
        self.unproved.remove(&(name.number, name.marker));
    }

    /// Whether a segment is known to be of this log.
    pub fn is_proved(&self, name: SegmentName) -> bool {
        !self.unproved.contains(&(name.number, name.marker))
    }

    /// Adds a root that the log is known to have had.
    pub fn anchor(&mut self, len: u64, root: Hash) {
        if len > 0 {
            self.anchors.insert(len, root);
        }
    }

    /// Records that a proof from the node's own segments has failed.
    pub fn raise_doubt(&mut self) {
        self.is_in_doubt = true;
    }

    /// Whether a suspect is foreign, and not damaged.
    pub fn take_foreign(&mut self, name: SegmentName) -> bool {
        self.foreign.remove(&name)
    }

    /// The leaves of each segment that this run has set aside, in that order.
    pub fn set_aside(&self) -> &[Range<u64>] {
        &self.set_aside
    }
}
