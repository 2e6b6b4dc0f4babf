//! Summaries of who sent what, so that a search for an old request passes over nearly every segment.
//!
//! A summary gives the runs of sequences that each sender used in sixteen segments, or in sixteen summaries of
//! the tier below. So a search enters one summary of each tier. The lowest and highest would not do, since a sender
//! can use sequences on both sides of an old one for as long as it likes. A summary
//! is about positions, not files, so it stays true when a segment is repaired or pruned.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use epochal_protocol::{RequestId, Sequence};

use crate::data_dir::DataDir;
use crate::disk::meter::Meter;
use crate::disk::sorted_table::{self, Cursor, SortedTable, TableWriter};
use crate::error::Result;
use crate::file_names::SenderRanges;
use crate::log::catalog::{Catalog, Segment};
use crate::log::index::{IndexHead, OpenIndex};
use crate::{DiskFile, StoreError, archive};

const FAN_OUT: usize = 16;
/// The most runs in a summary, which bounds the memory to write one. Each run takes an entry of the log to make.
pub const MAX_RUNS: usize = 1 << 20;

/// A request, and the last of the consecutive sequences that its sender used from there on.
pub type Run = (RequestId, Sequence);

enum Part {
    Segment(Segment),
    SenderRanges(SenderRanges),
}

impl SenderRanges {
    /// Whether any of the ascending `ids` could be among the summarised entries. A damaged summary is deleted, and
    /// says yes.
    pub fn may_hold(&self, dir: &DataDir, ids: &[RequestId]) -> Result<bool> {
        let holds_any = |file: Arc<dyn DiskFile>| {
            let (table, mut cursor) =
                (sorted_table::read_head::<SortedTable<RequestId>>(&*file)?, Cursor::default());
            for &id in ids {
                if covers(table.floor(&*file, id, &mut cursor)?, id) {
                    return Ok(true);
                }
            }
            Ok(false)
        };
        match dir.open(&self.name()).and_then(holds_any) {
            Err(StoreError::Damaged(_)) => self.forget(dir).map(|()| true),
            verdict => verdict,
        }
    }

    /// Whether its file leaves out a request that a segment has among its leaves, or cannot be read. A search would miss that one.
    pub fn hides_any(&self, file: &dyn DiskFile, index: &OpenIndex) -> Result<bool> {
        let hides_any = || {
            let (table, mut cursor) =
                (sorted_table::read_head::<SortedTable<RequestId>>(file)?, Cursor::default());
            for id in index.requests_among(&self.leaves) {
                if !covers(table.floor(file, id, &mut cursor)?, id) {
                    return Ok(true);
                }
            }
            Ok(false)
        };
        match hides_any() {
            Err(StoreError::Damaged(_)) => Ok(true),
            verdict => verdict,
        }
    }

    /// Deletes it, so that it is made again.
    pub fn forget(&self, dir: &DataDir) -> Result<()> {
        dir.catalog().remove_summary(self);
        Ok(dir.disk().remove(&self.name())?)
    }
}

impl Part {
    fn leaves(&self) -> &Range<u64> {
        match self {
            Self::Segment(segment) => &segment.leaves,
            Self::SenderRanges(summary) => &summary.leaves,
        }
    }

    fn runs(&self, dir: &DataDir) -> Result<Vec<Run>> {
        match self {
            Self::Segment(segment) => {
                let file = archive::open(dir, segment, &segment.index_name(), &Meter::default())?;
                let requests = sorted_table::read_head::<IndexHead>(&*file)?.requests.rows::<u32>(&*file)?;
                Ok(requests.into_iter().map(|(id, _)| (id, id.sequence)).collect())
            }
            Self::SenderRanges(summary) => {
                let file = dir.open(&summary.name())?;
                sorted_table::read_head::<SortedTable<RequestId>>(&*file)?.rows(&*file)
            }
        }
    }
}

/// Whether a request is in the last run that begins at or before it.
pub fn covers(run: Option<Run>, id: RequestId) -> bool {
    run.is_some_and(|(first, last)| first.sender == id.sender && id.sequence <= last)
}

/// Writes one summary, if any is due.
pub fn summarise(dir: &DataDir) -> Result<()> {
    let due = (0..SenderRanges::TIERS).find_map(|tier| Some((tier, unsummarised(&dir.catalog(), tier)?)));
    let Some((tier, parts)) = due else { return Ok(()) };
    let mut all = Vec::new();
    for part in &parts {
        let runs = match (part.runs(dir), part) {
            (Err(StoreError::Damaged(_)), Part::SenderRanges(summary)) => return summary.forget(dir),
            (Err(StoreError::Damaged(_)), Part::Segment(segment)) => {
                dir.catalog().suspect(segment);
                return Ok(());
            }
            (runs, _) => runs?,
        };
        all.extend(runs);
        merge(&mut all, MAX_RUNS);
    }
    let summary = SenderRanges { tier, leaves: parts[0].leaves().start..parts[FAN_OUT - 1].leaves().end };
    let mut writer = TableWriter::new();
    let table = writer.table(all.into_iter());
    writer.finish(&table, dir.disk(), &summary.name())?;
    dir.catalog().add_summary(&summary);
    Ok(())
}

/// Sorts the runs, and joins those that touch. While there are more than `most`, the sender with the most is left
/// with a single one that spans them all, which slows the search for its requests alone.
pub fn merge(runs: &mut Vec<Run>, most: usize) {
    let join = |runs: &mut Vec<Run>, are_joined: &dyn Fn(&Run, &Run) -> bool| {
        runs.dedup_by(|later, earlier| {
            let is_joined = later.0.sender == earlier.0.sender && are_joined(earlier, later);
            if is_joined {
                earlier.1 = earlier.1.max(later.1);
            }
            is_joined
        })
    };
    runs.sort();
    join(runs, &|earlier, later| later.0.sequence.0 <= earlier.1.0.saturating_add(1));

    let by_sender = runs.chunk_by(|a, b| a.0.sender == b.0.sender);
    let mut counts: Vec<_> = by_sender.map(|own| (Reverse(own.len()), own[0].0.sender)).collect();
    counts.sort_unstable();
    let (mut left, mut spanned) = (runs.len(), BTreeSet::new());
    for (Reverse(count), sender) in counts {
        if left <= most {
            break;
        }
        left -= count - 1;
        spanned.insert(sender);
    }
    join(runs, &|earlier, _| spanned.contains(&earlier.0.sender));
}

/// The first unbroken run of parts that is long enough, and has no summary of this tier or above.
fn unsummarised(catalog: &Catalog, tier: usize) -> Option<Vec<Part>> {
    let (mut run, mut leaf) = (Vec::new(), 0);
    while run.len() < FAN_OUT {
        let part = match catalog.summaries_over(leaf).next() {
            Some(summary) => Part::SenderRanges(summary),
            None => Part::Segment(catalog.holding(leaf).or_else(|| catalog.at_or_after(leaf))?.clone()),
        };
        let fits = match &part {
            Part::SenderRanges(summary) => summary.tier + 1 == tier,
            Part::Segment(segment) => tier == 0 && segment.open_index().is_none(),
        };
        if !fits || part.leaves().start > leaf {
            run.clear();
        }
        leaf = part.leaves().end;
        run.extend(fits.then_some(part));
    }
    Some(run)
}

#[cfg(test)]
mod tests {
    use epochal_protocol::{ClientId, Sender};

    use super::*;

    #[test]
    fn runs_are_exact_until_there_are_too_many_and_then_only_the_most_scattered_sender_loses() {
        let run = |(client, first, last)| {
            (
                RequestId { sender: Sender::Client(ClientId(client)), sequence: Sequence(first) },
                Sequence(last),
            )
        };
        let mut runs =
            [(0, 9, 9), (1, 7, 7), (0, 1, 4), (0, 2, 3), (0, 5, 5), (1, 3, 3), (1, 5, 5)].map(run).to_vec();
        merge(&mut runs, 5);
        assert_eq!(runs, [(0, 1, 5), (0, 9, 9), (1, 3, 3), (1, 5, 5), (1, 7, 7)].map(run));
        merge(&mut runs, 4);
        assert_eq!(runs, [(0, 1, 5), (0, 9, 9), (1, 3, 7)].map(run));
    }
}
