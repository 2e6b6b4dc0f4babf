//! The runs of one series: which there are, what they leave out, and which are due to be merged.
//!
//! Runs never overlap, and only consecutive ones are merged. So a query reads just the runs of its range, in order.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use super::run::{Run, Series, within};

/// Runs in memory are merged once there are so many in a row, or they have so many bytes, or one is so old.
const MEMORY_RUNS: usize = 64;
const MEMORY_BYTES: u64 = 16 << 20;
const MEMORY_AGE: Duration = Duration::from_secs(10);
/// A young run with fewer bytes than this is not worth a file and its sync.
const LEAST_FILE_BYTES: u64 = 256 << 10;
/// Size-tiered compaction: so many files of one tier become one of the next.
const FILES_PER_TIER: usize = 8;
/// A merge reads at most so many runs, which bounds its memory.
const MOST_MERGED: usize = 256;
/// In place of a tier, it marks the claim on a file that is being uploaded.
const ARCHIVING: u32 = u32::MAX;

/// Ascending runs. A query keeps the ones that it began with.
pub type Runs = Arc<Vec<Arc<Run>>>;

/// Runs that should become one.
pub struct Merge {
    pub runs: Vec<Arc<Run>>,
    /// Whether the result should be a file.
    pub is_filed: bool,
}

/// The runs of one series.
pub struct Shelf {
    series: Series,
    runs: Runs,
    /// Runs that the start found, until the log shows that they are its own. No query reads them, and no other run takes their place.
    pub unconfirmed: Vec<Arc<Run>>,
    /// The tier and the range of each merge of files that is under way, and of any upload.
    pub merging: Vec<(u32, Range<u64>)>,
}

pub fn overlap(a: &Range<u64>, b: &Range<u64>) -> bool {
    a.start < b.end && b.start < a.end
}

/// The parts of a range that are in none of some ascending others.
pub fn outside(range: Range<u64>, others: impl IntoIterator<Item = Range<u64>>) -> Vec<Range<u64>> {
    let (mut parts, mut start) = (Vec::new(), range.start);
    for other in others.into_iter().chain(std::iter::once(range.end..range.end)) {
        parts.extend(Some(start..other.start.min(range.end)).filter(|part| !part.is_empty()));
        start = start.max(other.end);
    }
    parts
}

/// The parts of a range that none of these runs covers.
pub fn holes(runs: &[Arc<Run>], range: Range<u64>) -> Vec<Range<u64>> {
    outside(range, runs.iter().map(|run| run.range()))
}

fn tier(run: &Run) -> u32 {
    (run.bytes / LEAST_FILE_BYTES).max(1).ilog(FILES_PER_TIER as u64)
}

impl Shelf {
    pub fn new(series: Series) -> Self {
        Self { series, runs: Runs::default(), unconfirmed: Vec::new(), merging: Vec::new() }
    }

    pub fn runs(&self) -> &Runs {
        &self.runs
    }

    /// The ranges below `end` that have no run, or only one that is unconfirmed.
    pub fn holes(&self, end: u64) -> Vec<Range<u64>> {
        holes(&self.runs, self.series.origin()..end)
    }

    /// The bytes of its runs that are in memory.
    pub fn memory(&self) -> u64 {
        self.runs.iter().filter(|run| run.is_in_memory()).map(|run| run.bytes).sum()
    }

    /// Adds a run, and says so, unless it overlaps another.
    pub fn add(&mut self, run: Arc<Run>) -> bool {
        let range = run.range();
        let is_new = within(&self.runs, range.clone()).is_empty()
            && !self.unconfirmed.iter().any(|other| overlap(&other.range(), &range));
        if is_new {
            self.replace(run);
        }
        is_new
    }

    /// Puts a run in the place of those that it was merged from.
    pub fn replace(&mut self, run: Arc<Run>) {
        let (runs, range) = (Arc::make_mut(&mut self.runs), run.range());
        let [first, end] =
            [range.start, range.end].map(|at| runs.partition_point(|other| other.range().start < at));
        runs.splice(first..end, [run]);
    }

    /// The runs in memory that should be merged now. With `is_last`, all are due to be filed.
    pub fn due_in_memory(&self, now: Instant, is_last: bool) -> Option<Merge> {
        self.stretches(Run::is_in_memory).find_map(|runs| {
            let bytes: u64 = runs.iter().map(|run| run.bytes).sum();
            let is_old = is_last || runs.iter().any(|run| now >= run.made + MEMORY_AGE);
            (is_old || bytes >= MEMORY_BYTES || runs.len() >= MEMORY_RUNS)
                .then(|| Merge { runs: runs.to_vec(), is_filed: is_old || bytes >= LEAST_FILE_BYTES })
        })
    }

    /// Claims the files that should be merged next. One merge of each tier may be under way, so a long one holds up no shorter.
    ///
    /// Smaller files that lie between those of a tier go with them, since nothing else would ever take them. No stub is merged,
    /// nor a file of `bound` bytes or more.
    pub fn claim_files(&mut self, bound: u64) -> Option<Merge> {
        let highest = self.runs.iter().map(|run| tier(run)).max()?;
        let (level, runs) =
            (0..=highest).filter(|level| self.merging.iter().all(|it| it.0 != *level)).find_map(|level| {
                let is_free = |run: &Run| {
                    !run.is_in_memory()
                        && !run.is_archived()
                        && run.bytes < bound
                        && tier(run) <= level
                        && !self.merging.iter().any(|it| overlap(&it.1, &run.range()))
                };
                let ripe = |runs: &[Arc<Run>]| {
                    runs.iter().filter(|run| tier(run) == level).nth(FILES_PER_TIER - 1)?;
                    let last = runs.iter().rposition(|run| tier(run) == level)?;
                    Some((level, runs[..=last].to_vec()))
                };
                self.stretches(is_free).find_map(ripe)
            })?;
        self.merging.push((level, runs[0].range().start..runs[runs.len() - 1].range().end));
        Some(Merge { runs, is_filed: true })
    }

    /// Claims the oldest file that is merged no further: one of `bound` bytes or more, or one that such a file or a stub follows.
    /// No merge takes it until it is [released](Self::release).
    pub fn claim_for_archive(&mut self, bound: u64) -> Option<Arc<Run>> {
        let is_final = |run: &Arc<Run>| run.is_archived() || (!run.is_in_memory() && run.bytes >= bound);
        let is_free = |run: &&Arc<Run>| {
            !run.is_archived()
                && !run.is_in_memory()
                && !self.merging.iter().any(|it| overlap(&it.1, &run.range()))
        };
        let run = self.runs[..=self.runs.iter().rposition(is_final)?].iter().find(is_free)?.clone();
        self.merging.push((ARCHIVING, run.range()));
        Some(run)
    }

    /// Ends the claim on the files of a range.
    pub fn release(&mut self, range: &Range<u64>) {
        self.merging.retain(|(_, claimed)| claimed != range);
    }

    /// The longest sequences of consecutive runs that are all of some kind.
    fn stretches(&self, is_of_kind: impl Fn(&Run) -> bool + Copy) -> impl Iterator<Item = &[Arc<Run>]> {
        let go_together = move |a: &Arc<Run>, b: &Arc<Run>| {
            a.range().end == b.range().start && is_of_kind(a) && is_of_kind(b)
        };
        let stretches = self.runs.chunk_by(go_together).filter(move |runs| is_of_kind(&runs[0]));
        stretches.flat_map(|runs| runs.chunks(MOST_MERGED))
    }
}
