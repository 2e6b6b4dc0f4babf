//! The file in which a state sync keeps the effects that it has fetched, and how far it has got.
//!
//! It is only ever appended to, and is removed when the file of pages is a valid state again. Nothing in it is
//! trusted for safety: a wrong journal gives a wrong root or a page that fails its check.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use epochal_ledger::{ChunkIndex, Effects};
use epochal_protocol::Position;

use crate::disk::frame::{self, Frame, Frames};
use crate::error::Result;
use crate::state::file::JOURNAL_FILE as FILE;
use crate::task::SyncProgress;
use crate::{Disk, DiskFile, StoreError, disk};

/// Chunks, each with a position up to which its pages hold every effect.
pub type HeldChunks = Vec<(ChunkIndex, Position)>;

/// The offsets of a span's runs, newest first, and the record of progress that joined them to the earlier effects.
pub type Recorded = (Vec<u64>, SyncProgress, HeldChunks);

/// One frame of the journal. The order of the variants is part of the format.
#[derive(BorshSerialize, BorshDeserialize)]
pub enum Record {
    /// The effects of consecutive blocks, oldest first.
    Run(Vec<Effects>),
    /// The runs since the last such record lead to this one's tail.
    Progress(SyncProgress, HeldChunks),
}

/// The writer and reader of the journal.
pub struct Journal {
    file: Arc<dyn DiskFile>,
    frames: Frames,
}

impl Journal {
    /// Durably replaces any journal with an empty one.
    pub fn create(disk: &dyn Disk) -> Result<Self> {
        let file = disk.create(FILE)?;
        file.sync()?;
        disk.sync_dir()?;
        Ok(Self { file, frames: Frames::at(0) })
    }

    /// Durably removes the journal, if there is one.
    pub fn remove(disk: &dyn Disk) -> Result<()> {
        if disk.open(FILE)?.is_some() {
            disk.remove(FILE)?;
            disk.sync_dir()?;
        }
        Ok(())
    }

    /// Opens the journal, and cuts off what follows its last intact record of progress.
    pub fn open(disk: &dyn Disk) -> Result<Option<(Self, Vec<Recorded>)>> {
        let Some(file) = disk.open(FILE)? else { return Ok(None) };
        disk::sync_and_evict(&*file)?;
        let (mut records, mut runs, mut offset, mut kept) = (Vec::new(), Vec::new(), 0, 0);
        while let Some(frame) = Frame::read(&*file, offset)? {
            offset += frame.bytes.len() as u64;
            match frame.decode().ok_or_else(|| StoreError::Foreign(FILE.into()))? {
                Record::Run(_) => runs.push(frame.offset),
                Record::Progress(progress, held) => {
                    records.push((std::mem::take(&mut runs), progress, held));
                    kept = offset;
                }
            }
        }
        file.set_size(kept)?;
        file.sync()?;
        Ok(Some((Self { file, frames: Frames::at(kept) }, records)))
    }

    /// Writes a record without syncing it, and returns its offset.
    pub fn append(&mut self, record: &Record) -> Result<u64> {
        let offset = self.frames.push(record);
        self.frames.write(&*self.file)?;
        Ok(offset)
    }

    /// Makes all records durable.
    pub fn sync(&mut self) -> Result<()> {
        self.frames.sync(&*self.file)
    }

    /// Whether all records are durable.
    pub fn is_synced(&self) -> bool {
        self.frames.unsynced() == 0
    }

    /// Reads a run back. One that has been corrupted reads as empty, so the sync ends with the wrong root and is
    /// followed by a whole pass.
    pub fn run_at(&self, offset: u64) -> Result<Vec<Effects>> {
        Ok(match frame::load(&*self.file, offset)? {
            Some(Record::Run(effects)) => effects,
            _ => Vec::new(),
        })
    }
}
