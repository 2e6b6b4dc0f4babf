//! Works out which log a segment is of, by hashing its entries.
//!
//! Checksums show only that a file is as somebody wrote it. So every way by which history reaches a node begins here: its own
//! disk, a backup, an archive, and the commands that check those. Each then holds the roots against ones that it knows to be true.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use epochal_protocol::log_tree::{Frontier, NewNodes};
use epochal_protocol::{Entry, Hash};

use crate::data_dir::SegmentFile;
use crate::error::Result;
use crate::log::index::OpenIndex;
use crate::log::scan::{Scan, scan_segment};

/// Consecutive entries of one segment.
pub struct Run {
    /// Their leaves.
    pub leaves: Range<u64>,
    /// By its length, the root of the log at both ends of the run and at each mark between them.
    pub roots: BTreeMap<u64, Hash>,
}

/// All that follows from a segment's bytes.
pub struct Hashed {
    /// Its entries. A sound segment has one run, or none.
    pub runs: Vec<Run>,
    /// The log tree after the last run.
    pub end: Frontier,
    /// The index of the first run.
    pub index: Option<OpenIndex>,
    /// Its other records.
    pub scan: Scan,
}

impl Hashed {
    /// Hashes a segment, and notes the root at each of these lengths of the log that it passes.
    pub fn of(segment: &SegmentFile, marks: &BTreeSet<u64>) -> Result<Self> {
        Self::visiting(segment, marks, |_, _| ())
    }

    /// The same, and it shows each record's entries to `visit`.
    pub fn visiting(
        segment: &SegmentFile,
        marks: &BTreeSet<u64>,
        mut visit: impl FnMut(Vec<Entry>, &NewNodes),
    ) -> Result<Self> {
        let (mut runs, mut end, mut index) = (Vec::<Run>::new(), Frontier::default(), None);
        let scan = scan_segment(segment, |offset, entries, nodes| {
            let (first, last) = (nodes.before().leaves(), nodes.after().leaves());
            let mut run = runs.pop_if(|_| end == *nodes.before()).unwrap_or_else(|| Run {
                leaves: first..first,
                roots: [(first, nodes.before().root())].into(),
            });
            if runs.is_empty() {
                index
                    .get_or_insert_with(|| OpenIndex::new(nodes.before().clone()))
                    .add(offset, &entries, nodes);
            }
            if !run.leaves.is_empty() && !marks.contains(&first) {
                run.roots.remove(&first);
            }
            for &len in marks.range(first + 1..).take_while(|&&len| len < last) {
                run.roots.insert(len, tree_within(nodes, len).root());
            }
            (run.leaves.end, end) = (last, nodes.after().clone());
            run.roots.insert(last, end.root());
            runs.push(run);
            visit(entries, nodes);
            Ok(())
        })?;
        Ok(Self { runs, end, index, scan })
    }

    /// Its one run and the index of that, if it is undamaged and holds exactly these leaves.
    pub fn whole(&self, leaves: &Range<u64>) -> Option<(&Run, &OpenIndex)> {
        match &self.runs[..] {
            [run] if !self.scan.damaged && run.leaves == *leaves => Some((run, self.index.as_ref()?)),
            _ => None,
        }
    }
}

/// The log tree at a length that these nodes pass.
pub fn tree_within(nodes: &NewNodes, len: u64) -> Frontier {
    let peaks = epochal_protocol::log_tree::cover(0..len).map(|peak| nodes.get(peak)).collect::<Option<_>>();
    peaks.and_then(|peaks| Frontier::new(len, peaks)).expect("each peak is an earlier one, or a new node")
}

/// The runs of the segments of one folder or archive, each under its segment's name.
pub type Runs<Name> = Vec<(Name, Run)>;

/// Two segments that give different roots for the log of one length. They cannot both be of the true log.
pub struct Dispute<Name> {
    /// That length.
    pub len: u64,
    /// The two segments.
    pub between: [Name; 2],
}

/// Compares every two runs that touch or overlap. A run within which another begins or ends is hashed `again`, with those lengths
/// as its marks, and keeps the further roots.
pub fn disputes<Name: Copy + Ord>(
    runs: &mut Runs<Name>,
    mut again: impl FnMut(Name, &BTreeSet<u64>) -> Result<Hashed>,
) -> Result<Vec<Dispute<Name>>> {
    let ends = BTreeSet::from_iter(runs.iter().flat_map(|(_, run)| [run.leaves.start, run.leaves.end]));
    for (name, run) in runs.iter_mut() {
        if ends.range(run.leaves.clone()).any(|len| !run.roots.contains_key(len)) {
            let same = again(*name, &ends)?.runs.into_iter().find(|it| it.leaves.start == run.leaves.start);
            // A segment that is being written may have grown.
            let roots = same.into_iter().flat_map(|it| it.roots).filter(|(len, _)| *len < run.leaves.end);
            run.roots.extend(Vec::from_iter(roots));
        }
    }
    let (mut first_said, mut found) = (BTreeMap::new(), BTreeMap::new());
    for (name, run) in runs.iter() {
        for (&len, root) in &run.roots {
            let (other, theirs) = *first_said.entry(len).or_insert((*name, root));
            if theirs != root {
                found.entry([other, *name]).or_insert(len);
            }
        }
    }
    Ok(found.into_iter().map(|(between, len)| Dispute { len, between }).collect())
}
