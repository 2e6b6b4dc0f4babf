//! Finds out whether the entries before each gap still have their proofs, which takes the [bridges].

use std::ops::Range;

use epochal_ledger::HistoryPolicy;
use epochal_protocol::{Entry, Position, ProvedEntries};

use crate::data_dir::DataDir;
use crate::error::Result;
use crate::log::bridges;
use crate::log::reader::Reader;
use crate::public;

/// The gaps, the waived ranges and the number of kept nodes with which nothing was last found wanting. A proof may read the archive,
/// so it is not made again while they stay the same.
#[derive(Default)]
pub struct BridgeCheck(Option<(Ranges, Ranges, usize)>);

type Ranges = Vec<Range<Position>>;

impl BridgeCheck {
    /// Gives what [`last_unproved`] does.
    pub fn step(&mut self, dir: &DataDir, policy: &HistoryPolicy) -> Result<Option<Position>> {
        let catalog = dir.catalog();
        let present = Some((catalog.gaps(), policy.waived.clone(), catalog.kept_bridge_nodes()));
        drop(catalog);
        if present == self.0 {
            return Ok(None);
        }
        let unproved = last_unproved(dir, policy)?;
        self.0 = present.filter(|_| unproved.is_none());
        Ok(unproved)
    }
}

/// The last entry that is not waived, and has no proof for want of the bridge over the gap after it. If the entry just before a gap can
/// be proved across it, so can all earlier ones, and the root there is an [anchor](super::lineage).
pub fn last_unproved(dir: &DataDir, policy: &HistoryPolicy) -> Result<Option<Position>> {
    let gaps = dir.catalog().gaps();
    let (len, root) = dir.catalog().head();
    for last in gaps.iter().rev().filter_map(|gap| last_kept_before(gap.start, policy)) {
        if gaps.iter().any(|gap| gap.contains(&last)) {
            continue;
        }
        let holds = |it: &ProvedEntries| {
            it.proof.verify(last.0 - 1, it.entries.iter().map(Entry::hash), len, &root).is_ok()
        };
        match public::proved_entries(dir, &mut Reader::new(dir), last, Position(len), 1, 0)?.filter(holds) {
            Some(proved) => bridges::anchor_after(dir, &proved.entries, &proved.proof),
            None => return Ok(Some(last)),
        }
    }
    Ok(None)
}

/// The last entry before this position that is not waived. Waived ranges never touch.
fn last_kept_before(position: Position, policy: &HistoryPolicy) -> Option<Position> {
    let waiver = policy.waived.iter().find(|waived| waived.start < position && position <= waived.end);
    Some(Position(waiver.map_or(position, |waived| waived.start).0 - 1)).filter(|last| last.0 > 0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_waiver_that_begins_before_a_gap_leaves_an_earlier_entry_to_prove() {
        let waived = vec![Position(1)..Position(3), Position(10)..Position(30)];
        let policy = HistoryPolicy { waived, ..HistoryPolicy::default() };
        let last = |gap| last_kept_before(Position(gap), &policy).map(|it| it.0);
        assert_eq!([1, 3, 10, 16, 30, 31].map(last), [None, None, Some(9), Some(9), Some(9), Some(30)]);
    }
}
