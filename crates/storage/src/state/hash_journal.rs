//! A journal of the hashes of changed pages, which spares a start from reading those pages.
//!
//! A page's hash is saved with the page, minutes after it changed, and a start needs every hash to build the tree. So
//! the background lane also appends the hashes to this journal soon after they commit, and a start copies them from
//! there to their places.
//!
//! Nothing depends on the journal. No vote or watermark waits for it, and a start hashes the pages whose changes it does
//! not cover. Each batch is a fact about the committed log, so one that is left over from an earlier life is still true.

use std::ops::Range;
use std::sync::Arc;

use epochal_ledger::PageIndex;
use epochal_protocol::{Hash, Position};

use crate::disk::frame::{Frame, Frames};
use crate::error::Result;
use crate::parallel;
use crate::state::latest::{Latest, keep_latest};
use crate::state::pages::Pages;
use crate::{Advice, Disk, DiskFile};

/// A file's name is this, followed by the position after which its first batch begins.
const PREFIX: &str = "state.hashes-";
/// A file is ended after this many batches, so that the journal can be deleted piece by piece.
const BATCHES_PER_FILE: usize = 64;
/// Bounds what a power loss takes from the journal, and so the pages that the next start reads.
const BATCHES_PER_SYNC: usize = 8;
/// So many neighbouring pages have a megabyte of hashes.
const RESTORED_AT_ONCE: u64 = 1 << 15;

/// Two positions, and the pages that changed between them, ascending, with their hashes at the second.
type Batch = (Position, Position, Vec<(PageIndex, Hash)>);

/// The files of the journal, and the hashes that have yet to be appended.
pub struct HashJournal {
    /// Where each file begins, ascending.
    files: Vec<Position>,
    writer: Option<Writer>,
}

struct Writer {
    batch_hashes: usize,
    /// The file that is being appended to, and how many batches it has.
    file: Option<(Arc<dyn DiskFile>, Frames, usize)>,
    /// The changes that are waiting, oldest first, and the positions between which they were made.
    waiting: Vec<(PageIndex, Hash)>,
    span: Range<Position>,
}

/// Where the file of this name begins, if it belongs to the journal.
pub fn parse(name: &str) -> Option<Position> {
    name.strip_prefix(PREFIX)?.parse().ok().map(Position)
}

fn name(first: Position) -> String {
    format!("{PREFIX}{:020}", first.0)
}

impl HashJournal {
    /// Finds the journal among the ascending names of a folder. It appends nothing until it is [begun](Self::begin).
    pub fn find(names: &[String]) -> Self {
        Self { files: names.iter().filter_map(|name| parse(name)).collect(), writer: None }
    }

    /// Begins to journal the changes after `position`, in batches of more than `batch_hashes`.
    pub fn begin(&mut self, position: Position, batch_hashes: usize) {
        self.writer =
            Some(Writer { batch_hashes, file: None, waiting: Vec::new(), span: position..position });
    }

    /// Appends nothing more.
    pub fn stop(&mut self) {
        self.writer = None;
    }

    /// Deletes every file.
    pub fn clear(&mut self, disk: &dyn Disk) -> Result<()> {
        Ok(self.files.drain(..).try_for_each(|first| disk.remove(&name(first)))?)
    }

    /// Deletes the files that hold no change after `saved`, up to which the hashes are in their places.
    pub fn sweep(&mut self, disk: &dyn Disk, saved: Position) -> Result<()> {
        let spent = self.spent(saved);
        Ok(self.files.drain(..spent).try_for_each(|first| disk.remove(&name(first)))?)
    }

    fn spent(&self, saved: Position) -> usize {
        self.files.partition_point(|&first| first <= saved).saturating_sub(1)
    }

    /// Takes the hashes of the pages that the next block changed, and appends a batch if one is due.
    pub fn note(&mut self, disk: &dyn Disk, until: Position, hashes: &[(PageIndex, Hash)]) -> Result<()> {
        let Some(Writer { batch_hashes, file: open, waiting, span }) = &mut self.writer else {
            return Ok(());
        };
        debug_assert!(until >= span.end, "blocks come in order");
        waiting.extend_from_slice(hashes);
        span.end = until;
        if waiting.len() <= *batch_hashes {
            return Ok(());
        }
        keep_latest(waiting);
        let (file, frames, batches) = match &mut *open {
            Some(open) => open,
            none => {
                let file = disk.create(&name(span.start))?;
                disk.sync_dir()?;
                self.files.push(span.start);
                none.insert((file, Frames::at(0), 0))
            }
        };
        frames.push(&(span.start, span.end, &*waiting));
        (*batches, span.start) = (*batches + 1, span.end);
        waiting.clear();
        if batches.is_multiple_of(BATCHES_PER_SYNC) {
            frames.sync(&**file)?;
            file.advise(Advice::Done);
        } else {
            frames.write(&**file)?;
        }
        if *batches == BATCHES_PER_FILE {
            *open = None;
        }
        Ok(())
    }

    /// Saves in their places the hashes of the pages that changed within `span`, as far as the journal is unbroken, and
    /// says how far that is. The saved hashes must be right for the pages that have not changed since its start.
    pub fn restore(
        &self,
        disk: &dyn Disk,
        pages: &Pages,
        span: Range<Position>,
        threads: usize,
    ) -> Result<Position> {
        let Range { start: mut done, end } = span;
        let mut latest = Latest::<Hash, RESTORED_AT_ONCE>::default();
        let open = |&first: &Position| disk.open(&name(first)).transpose();
        let files: Vec<_> =
            self.files[self.spent(done)..].iter().filter_map(open).collect::<Result<_, _>>()?;
        for files in files.chunks(threads.max(1)) {
            let mut read = vec![Vec::new(); files.len()];
            parallel::for_each(threads, files.iter().zip(&mut read), |(file, into)| {
                read_batches(&**file, into)
            })?;
            for (after, until, hashes) in read.into_iter().flatten() {
                if after <= done && done < until && until <= end {
                    done = until;
                    hashes.into_iter().for_each(|(page, hash)| latest.set(page.0, hash));
                }
            }
        }
        parallel::for_each(threads, latest.into_buckets().into_iter(), |bucket| {
            pages.write_hashes(&Vec::from_iter(
                bucket.into_latest().map(|(page, hash)| (PageIndex(page), hash)),
            ))
        })?;
        Ok(done)
    }
}

/// Reads a file's batches, up to the first that is torn or damaged.
fn read_batches(file: &dyn DiskFile, into: &mut Vec<Batch>) -> Result<()> {
    let mut offset = 0;
    while let Some(frame) = Frame::read(file, offset)?
        && let Some(batch) = frame.decode()
    {
        offset += frame.bytes.len() as u64;
        into.push(batch);
    }
    file.advise(Advice::Done);
    Ok(())
}
