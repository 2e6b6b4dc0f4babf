//! Reads the runs' files, slowly and for ever. A large run is seldom merged, so its rot would otherwise wait for a query, and by then
//! the log may have lost what it takes to make the run again.

use std::sync::Arc;
use std::time::Duration;

use rand::seq::SliceRandom;

use super::error::{IndexError, Result};
use super::index::Index;
use super::merging::yield_to_ordering;
use super::run::Series;
use super::shelf::overlap;

/// So many bytes are read between two pauses, which makes 4 MiB a second.
const STEP_BYTES: u32 = 1 << 20;
const STEP_PAUSE: Duration = Duration::from_millis(250);
/// The pause before each pass, so that a small index is not read without end.
const PASS_PAUSE: Duration = Duration::from_secs(60);

impl Index {
    /// Goes on until it meets damage, or the index is closing.
    pub(super) fn scrub(&self) -> Result<()> {
        yield_to_ordering();
        while self.sleep(PASS_PAUSE) {
            // The references are weak, since a run that has been merged takes room until the last one goes.
            let shelves = Series::ALL.map(|series| self.runs(series)).into_iter();
            let mut runs =
                Vec::from_iter(shelves.flat_map(|runs| Vec::from_iter(runs.iter().map(Arc::downgrade))));
            // So frequent restarts neglect no run.
            runs.shuffle(&mut crate::rng());
            let mut read = 0;
            for run in runs.iter().filter_map(|run| run.upgrade()) {
                // Nothing could replace such a run, and its sound parts still serve.
                if self
                    .state
                    .lock()
                    .lost
                    .iter()
                    .any(|lost| run.extent.series == Series::Log && overlap(lost, &run.range()))
                {
                    continue;
                }
                run.check(&mut |bytes| {
                    read += bytes;
                    if read >= STEP_BYTES {
                        read = 0;
                        self.sleep(STEP_PAUSE);
                    }
                    Arc::strong_count(&run) > 1 && !self.is_closing()
                })?;
            }
        }
        Err(IndexError::Closing)
    }

    /// Waits for all of this time, and gives false at once if the index is closing.
    fn sleep(&self, time: Duration) -> bool {
        self.has_chores.wait_while_for(&mut self.state.lock(), |_| !self.is_closing(), time);
        !self.is_closing()
    }
}
