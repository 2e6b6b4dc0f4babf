//! Opens the index, runs its threads until one fails, mends what has failed, and opens it again.
//!
//! A run that is damaged is taken away, which leaves a hole like any other. No failure ends the index for good.

use std::cmp::Reverse;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::{Builder, JoinHandle, Scope};
use std::time::Instant;

use epochal_protocol::{NetworkId, Position};
use epochal_storage::{Origin, Store, StoreError};

use super::archiving::RunArchive;
use super::error::{IndexError, Result};
use super::filling::{STRETCH_ENTRIES, Stuck};
use super::folder::{self, RunFolder};
use super::index::Index;
use super::merging::yield_to_ordering;
use super::old_store::OldStore;
use super::run::{Run, Series};
use super::shelf::{Shelf, overlap};
use crate::{Error, limits};

/// The index's threads. Dropping it has them file what is in memory, and end.
pub struct Running(Arc<Index>, JoinHandle<()>);

impl Drop for Running {
    fn drop(&mut self) {
        self.0.state.lock().is_stopping = true;
        self.0.close(IndexError::Closing);
        // One may be waiting for an archive. It keeps the home locked until it ends.
        let given_up = Instant::now() + limits::ARCHIVE_SHUTDOWN;
        while !self.1.is_finished() && Instant::now() < given_up {
            std::thread::sleep(limits::ARCHIVE_SHUTDOWN / 1000);
        }
    }
}

impl Index {
    /// Starts to follow a store, whose lanes must not run yet. The threads hold the home's `lock`.
    pub fn start(
        self: &Arc<Self>,
        network: NetworkId,
        store: Arc<Store>,
        lock: Arc<dyn Send + Sync>,
    ) -> Result<Running, Error> {
        let (follower, index) = (self.clone(), self.clone());
        self.with_intake(|intake| intake.pass(store.written().0));
        store.follow(move |blocks| {
            follower.with_intake(|intake| intake.offer(blocks));
            follower.has_blocks.notify_one();
        });
        let thread = Builder::new().name("index".into()).spawn(move || {
            index.run(network, &store);
            drop((store, lock));
        });
        Ok(Running(self.clone(), thread.map_err(Error::System)?))
    }

    /// A first damage is mended at once. Any other failure, and damage that keeps coming, stops the index for a growing while.
    fn run(&self, network: NetworkId, store: &Store) {
        let (folder, mut pause, mut failures) = (self.folder.display(), limits::STATEMENT_FIRST_PAUSE, 0);
        let mut purged = 0;
        loop {
            let began = Instant::now();
            self.close(self.open_and_work(network, store, &mut purged).err().unwrap_or(IndexError::Closing));
            let mut state = self.state.lock();
            let Some(error) = state.failure.take().filter(|_| !state.is_stopping) else { return };
            (state.trouble, state.shelves) = (Some(error.to_string()), Series::ALL.map(Shelf::new));
            if began.elapsed() > limits::STATEMENT_LONGEST_PAUSE {
                (pause, failures) = (limits::STATEMENT_FIRST_PAUSE, 0);
            }
            failures += u32::from(!matches!(error, IndexError::ForeignEntries));
            let may_pass = matches!(
                error,
                IndexError::Unreadable(..)
                    | IndexError::Folder(_)
                    | IndexError::Store(_)
                    | IndexError::OldStore(_)
            );
            if may_pass || failures > 2 {
                tracing::error!(%folder, %error, "no account statements for {pause:?}");
                self.has_chores.wait_while_for(&mut state, |state| !state.is_stopping, pause);
                pause = limits::STATEMENT_LONGEST_PAUSE.min(2 * pause);
            }
            if state.is_stopping {
                return;
            }
            self.is_closing.store(false, Relaxed);
            drop(state);
            if let Err(error) = self.mend(&error, failures, store) {
                tracing::warn!(%folder, %error, "cannot mend the index");
            }
            tracing::warn!(%folder, %error, "the index starts again");
        }
    }

    fn mend(&self, error: &IndexError, failures: u32, store: &Store) -> Result<()> {
        let folder = RunFolder::open(&self.folder, store.own_archive().map(RunArchive::new))?;
        match error {
            IndexError::Damaged(name) => {
                let is_stub = folder.run(name).is_ok_and(|run| run.is_archived());
                folder.discard(name, store)?;
                // An archive seldom loses just one object, and each that a query found would close the index again.
                let others = if is_stub { folder.orphaned_stubs()? } else { Vec::new() };
                others.iter().try_for_each(|name| folder.discard(name, store))
            }
            IndexError::Unreadable(name, _) if folder.has_bad_sector(name) => folder.discard(name, store),
            IndexError::OtherLog(_) | IndexError::Disagrees => Ok(folder::set_store_aside(&self.folder)?),
            IndexError::AccountsDisagree => {
                folder.names(Series::Accounts)?.iter().try_for_each(|it| folder.delete(it))
            }
            IndexError::OldStore(_) if failures > 2 => Ok(folder::set_old_store_aside(&self.folder)?),
            _ => Ok(()),
        }
    }

    /// `purged` counts the store's [foreign](Store::foreign) segments whose rows have been taken away.
    fn open_and_work(&self, network: NetworkId, store: &Store, purged: &mut usize) -> Result<()> {
        RunFolder::claim(&self.folder, network)?;
        let folder = &RunFolder::open(&self.folder, store.own_archive().map(RunArchive::new))?;
        let [mut log, accounts] =
            [open_runs(folder, Series::Log, store)?, open_runs(folder, Series::Accounts, store)?];
        let foreign = store.foreign();
        let is_tainted = |run: &mut Arc<Run>| foreign[*purged..].iter().any(|it| overlap(it, &run.range()));
        log.extract_if(.., is_tainted).try_for_each(|run| folder.discard(&run.source.name, store))?;
        *purged = foreign.len();
        let mut state = self.state.lock();
        state.shelf(Series::Log).unconfirmed = log;
        accounts.into_iter().for_each(|run| _ = state.shelf(Series::Accounts).add(run));
        drop(state);
        self.confirm(store, folder)?;
        let mut state = self.state.lock();
        (state.is_open, state.trouble) = (!self.is_closing(), None);
        drop(state);

        std::thread::scope(|scope| {
            let spawned = (0..self.threads)
                .try_for_each(|_| self.spawn(scope, "index-build", || self.build_runs()))
                .and_then(|()| self.spawn(scope, "index-file", || self.tend_shelves(scope, folder)))
                .and_then(|()| match (self.disk_bytes, &folder.archive) {
                    (Some(most), Some(archive)) => self.spawn(scope, "index-archive", move || {
                        self.archive_runs(most, archive, folder, store)
                    }),
                    _ => Ok(()),
                })
                .and_then(|()| self.spawn(scope, "index-scrub", || self.scrub()))
                .and_then(|()| self.spawn(scope, "index-lists", || self.list_accounts(store)))
                .and_then(|()| {
                    self.spawn(scope, "index-fill", move || {
                        self.fill_holes(scope, store, folder, network, foreign.len())
                    })
                });
            spawned.map_err(|error| self.close(error))
        })
        .ok();
        // The next start then has no hole to fill.
        while self.merge_in_memory(folder, true)? {}
        Ok(())
    }

    /// Shelves the runs that the log now shows to be its own, by its root at their ends or by the run that follows them.
    fn confirm(&self, store: &Store, folder: &RunFolder) -> Result<()> {
        let lost = Vec::from_iter(store.lost().into_iter().map(|lost| lost.start.0..lost.end.0));
        let unconfirmed = {
            let mut state = self.state.lock();
            state.lost.clone_from(&lost);
            state.shelf(Series::Log).unconfirmed.clone()
        };
        for run in unconfirmed.into_iter().rev() {
            let (end, ours) = (run.range().end, run.extent.roots[1]);
            let next = self
                .runs(Series::Log)
                .iter()
                .find(|next| next.range().start == end)
                .map(|it| it.extent.roots[0]);
            let theirs = match next {
                Some(root) => Some(root),
                None => store.log_root(Position(end - 1))?.map(Some),
            };
            if theirs.flatten().zip(ours).is_some_and(|(theirs, ours)| theirs != ours) {
                return Err(IndexError::OtherLog(Position(end - 1)));
            } else if theirs.is_none() && lost.iter().any(|lost| lost.contains(&(end - 1))) {
                tracing::warn!(
                    run = run.source.name,
                    "it ends among waived entries, so nothing shows that it is of this log"
                );
                folder.discard(&run.source.name, store)?;
            } else if theirs.is_none() {
                continue;
            }
            let mut state = self.state.lock();
            let shelf = state.shelf(Series::Log);
            shelf.unconfirmed.retain(|other| !Arc::ptr_eq(other, &run));
            if theirs.is_some() {
                shelf.add(run);
            }
        }
        Ok(())
    }

    fn fill_holes<'a>(
        &'a self,
        scope: &'a Scope<'a, '_>,
        store: &Store,
        folder: &RunFolder,
        network: NetworkId,
        purged: usize,
    ) -> Result<()> {
        yield_to_ordering();
        let (mut written, mut passed, mut has_leftovers) = ((Instant::now(), 0), Vec::new(), true);
        let (mut stretch, mut stuck) = (STRETCH_ENTRIES, Stuck::at(0, Instant::now()));
        while !self.is_closing() {
            // Blocks are offered just after they are written. What was written a tick ago and never offered came by a state sync.
            if written.0.elapsed() >= limits::INDEX_TICK {
                let (_, earlier) = std::mem::replace(&mut written, (Instant::now(), store.written().0));
                self.with_intake(|intake| intake.pass(earlier));
            }
            if store.foreign().len() > purged {
                return Err(IndexError::ForeignEntries);
            }
            self.confirm(store, folder)?;
            let (end, mut state) = (*self.settled.borrow() + 1, self.state.lock());
            let (holes, next) = (state.shelf(Series::Log).holes(end), state.fillable(end).into_iter().next());
            let doubt =
                state.shelf(Series::Log).unconfirmed.first().map_or(u64::MAX, |run| run.range().start);
            drop(state);

            let limit = next.as_ref().map_or(u64::MAX, |next| next.start).min(doubt);
            let lost = holes
                .iter()
                .map(|hole| hole.start..hole.end.min(limit))
                .find(|it| !it.is_empty() && !passed.contains(it));
            let has_worked = if let Some(lost) = lost {
                let old = OldStore::open(&self.folder, store)?;
                if !old.map_or(Ok(false), |old| self.fill_from_old_store(store, &old, lost.clone()))? {
                    tracing::warn!(
                        ?lost,
                        "the index passes over waived entries; to serve all that it could, copy statements/ from a stopped node that indexed them"
                    );
                    if passed.is_empty() && self.are_files_ours.get().is_none() {
                        self.spawn(scope, "index-genesis", move || self.check_founding_files(network))?;
                    }
                    passed.push(lost);
                }
                true
            } else if let Some(next) =
                next.map(|next| next.start..next.end.min(doubt)).filter(|next| !next.is_empty())
            {
                stuck.may_try(next.start, Instant::now()) && self.fill_from_log(store, next, &mut stretch)?
            } else {
                false
            };
            if has_leftovers
                && holes.is_empty()
                && end > 1
                && store.gaps().is_empty()
                && store.lost().is_empty()
            {
                has_leftovers = false;
                if let Err(error) = folder::delete_leftovers(&self.folder) {
                    tracing::warn!(%error, "cannot delete the index that was set aside");
                }
            }
            if !has_worked {
                self.rest(limits::INDEX_TICK)?;
            }
        }
        Ok(())
    }

    /// The balances before lost entries cannot be worked back from the ledger's, and so go on from those at the founding.
    fn check_founding_files(&self, network: NetworkId) -> Result<()> {
        let go_on = || {
            if self.is_closing() { Err(StoreError::Import("the index is closing".into())) } else { Ok(()) }
        };
        let built = self.founding_files.build(&mut |_, _, _| go_on());
        if !self.is_closing()
            && !self.are_files_ours.get_or_init(|| built.is_ok_and(|first| first.network == network))
        {
            tracing::warn!(
                "no statement is served from before the waived entries: the files in founded-from/, or named under `[statements]`, are not those that this network was founded from"
            );
        }
        Ok(())
    }
}

/// The sound runs of a series, ascending. A crash in a merge leaves both the result and its parts, and the parts are deleted.
fn open_runs(folder: &RunFolder, series: Series, store: &Store) -> Result<Vec<Arc<Run>>> {
    let mut found = Vec::new();
    for name in folder.names(series)? {
        match folder.run(&name) {
            Err(error @ IndexError::Damaged(_)) => {
                tracing::warn!(%error, "a part of the index is made again");
                folder.discard(&name, store)?;
            }
            run => found.push(Arc::new(run?)),
        }
    }
    found.sort_by_key(|run| (run.range().start, Reverse(run.range().end)));
    let mut runs = Vec::<Arc<Run>>::new();
    for run in found {
        match runs.last() {
            Some(last) if run.range().end <= last.range().end => folder.delete(&run.source.name)?,
            Some(last) if overlap(&last.range(), &run.range()) => folder.discard(&run.source.name, store)?,
            _ => runs.push(run),
        }
    }
    Ok(runs)
}
