//! The threads that make runs from blocks, file them, merge the files, and archive the oldest.

use std::sync::Arc;
use std::thread::{Builder, Scope};
use std::time::Instant;

use epochal_storage::{Store, StoreError};

use super::archiving::RunArchive;
use super::building::run_of_blocks;
use super::error::{IndexError, Result};
use super::folder::RunFolder;
use super::index::Index;
use super::run::{Extent, Run, Series};
use super::shelf::Merge;
use super::table::{Medium, Sink};
use crate::limits;

impl Index {
    /// Runs a job on a thread of its own. If the job fails, the index closes.
    pub(super) fn spawn<'a>(
        &'a self,
        scope: &'a Scope<'a, '_>,
        name: &str,
        job: impl FnOnce() -> Result<()> + Send + 'a,
    ) -> Result<()> {
        Builder::new().name(name.into()).spawn_scoped(scope, || job().map_err(|error| self.close(error)))?;
        Ok(())
    }

    /// Turns blocks into runs, until the index is closing and none waits. Several threads may do so at once.
    pub(super) fn build_runs(&self) -> Result<()> {
        loop {
            let mut intake = self.intake.lock();
            self.has_blocks.wait_while(&mut intake, |intake| intake.is_empty() && !self.is_closing());
            let blocks = intake.take();
            drop(intake);
            if blocks.is_empty() {
                return Ok(());
            }
            let built = run_of_blocks(&blocks).map(|(run, opened)| {
                self.add(run);
                self.note_opened(&opened);
            });
            self.with_intake(|intake| intake.built(&blocks));
            built?;
            let awaited = self.awaited.lock();
            let feeds = blocks.iter().flat_map(|block| &block.feeds).flat_map(|growth| growth.feeds());
            feeds.filter_map(|feed| awaited.get(&feed.owner)).for_each(|news| news.send_replace(()));
            drop(awaited);
            if self.is_closing() && !self.state.lock().is_stopping {
                return Ok(());
            }
        }
    }

    /// Files the runs that are in memory, and starts a thread for each merge of files that is due.
    pub(super) fn tend_shelves<'a>(&'a self, scope: &'a Scope<'a, '_>, folder: &'a RunFolder) -> Result<()> {
        while !self.is_closing() {
            let has_worked = self.merge_in_memory(folder, false)?;
            for series in Series::ALL {
                while let Some(merge) = self.claim_files(series) {
                    self.spawn(scope, "index-merge", move || {
                        yield_to_ordering();
                        self.merge(&merge, folder, &|| self.is_closing())
                    })?;
                }
            }
            if !has_worked {
                self.rest(limits::INDEX_TICK)?;
            }
        }
        Err(IndexError::Closing)
    }

    fn claim_files(&self, series: Series) -> Option<Merge> {
        let bound = self.disk_bytes.filter(|_| series == Series::Log).map_or(u64::MAX, least_archived);
        self.state.lock().shelf(series).claim_files(bound)
    }

    /// Moves the oldest runs to the archive, whenever the runs on the disk take more than `most` bytes.
    pub(super) fn archive_runs(
        &self,
        most: u64,
        archive: &RunArchive,
        folder: &RunFolder,
        store: &Store,
    ) -> Result<()> {
        yield_to_ordering();
        let (is_closing, mut retry_at) = (&|| self.is_closing(), Instant::now());
        while !is_closing() {
            let runs = self.runs(Series::Log);
            let local = runs.iter().filter(|run| !run.is_archived() && !run.is_in_memory());
            let is_due = local.map(|run| run.bytes).sum::<u64>() > most && Instant::now() >= retry_at;
            drop(runs);
            let claim = || self.state.lock().shelf(Series::Log).claim_for_archive(least_archived(most));
            let oldest = is_due.then(claim).flatten();
            let Some((run, Medium::File(file))) = oldest.as_ref().map(|run| (run, &run.source.medium)) else {
                self.rest(limits::UPKEEP)?;
                continue;
            };
            let may_write = store.check_own_archive().map_err(|error| match error {
                StoreError::Archive(error) => IndexError::Archive(error),
                error => IndexError::Store(error),
            });
            match may_write.and_then(|()| archive.upload(&run.source.name, &**file, is_closing)) {
                Err(error @ IndexError::Archive(_)) => {
                    tracing::warn!(%error, "the index of statements stays on the disk until the archive works again");
                    retry_at = Instant::now() + limits::ARCHIVE_RETRY;
                }
                object => {
                    let object = object?;
                    folder.file(&run.extent, |sink| run.write_stub(object, sink, is_closing))?;
                    let stub = Arc::new(folder.run(&run.source.name)?);
                    self.state.lock().shelf(Series::Log).replace(stub);
                }
            }
            self.state.lock().shelf(Series::Log).release(&run.range());
        }
        Ok(())
    }

    /// Makes a merge that is due in each series, and says whether there was any. With `is_last`, every run in memory is due.
    pub(super) fn merge_in_memory(&self, folder: &RunFolder, is_last: bool) -> Result<bool> {
        let due =
            Series::ALL.map(|series| self.state.lock().shelf(series).due_in_memory(Instant::now(), is_last));
        due.iter().flatten().try_for_each(|merge| self.merge(merge, folder, &|| false))?;
        Ok(due.iter().any(Option::is_some))
    }

    fn merge(
        &self,
        Merge { runs, is_filed }: &Merge,
        folder: &RunFolder,
        is_closing: &dyn Fn() -> bool,
    ) -> Result<()> {
        let (extent, merge) = (Extent::of(runs), |sink| Run::merge(runs, sink, is_closing));
        let merged = if *is_filed { folder.file(&extent, merge) } else { merge(Sink::default()) }?;
        self.state.lock().shelf(extent.series).replace(Arc::new(merged));
        let deleted =
            runs.iter().filter(|run| !run.is_in_memory()).try_for_each(|run| folder.delete(&run.source.name));
        self.state.lock().shelf(extent.series).release(&extent.range);
        self.has_chores.notify_all();
        deleted
    }
}

/// A run of this size is merged no further, and may be archived. The smaller ones then take at most half of the `disk_bytes`.
fn least_archived(disk_bytes: u64) -> u64 {
    disk_bytes / 16
}

/// Gives this thread about a third of the share of a busy processor that the node's other threads have. On Linux the niceness is
/// the thread's own, and threads that it starts inherit it.
pub fn yield_to_ordering() {
    if cfg!(target_os = "linux") {
        _ = rustix::process::nice(5);
    }
}
