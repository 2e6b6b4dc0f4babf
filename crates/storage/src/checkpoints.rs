//! The chain of checkpoints, one to a file.
//!
//! A new checkpoint is first written to the log, where it shares a sync with the votes. It is *unfiled* until the
//! background lane has given it a file and synced that. Every new segment repeats the unfiled ones, so a checkpoint
//! that was once synced is always in the newest segment or in its own file.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use epochal_protocol::{CertifiedCheckpoint, Checkpoint, Epoch};
use parking_lot::Mutex;

use crate::disk::frame::{self, Frame, Frames};
use crate::error::Result;
use crate::{Disk, DiskFile, StoreError, disk};

const PREFIX: &str = "checkpoint-";

type Kept = Arc<CertifiedCheckpoint>;

/// The checkpoints that a node holds. There may be holes among them.
pub struct Checkpoints {
    disk: Arc<dyn Disk>,
    held: Mutex<Held>,
    /// Held by whoever is writing the files.
    filing: Mutex<()>,
}

struct Held {
    filed: BTreeSet<Epoch>,
    unfiled: BTreeMap<Epoch, Kept>,
    /// A damaged one has been deleted, and nobody has been told.
    has_lost_one: bool,
}

/// The name of the file for an epoch's checkpoint.
pub fn file_name(epoch: Epoch) -> String {
    format!("{PREFIX}{:010}", epoch.0)
}

/// The epoch whose checkpoint has this file name. Any other name gives `None`.
pub fn epoch_of(name: &str) -> Option<Epoch> {
    name.strip_prefix(PREFIX)?.parse().ok()
}

/// The newest intact checkpoint that is wanted, among files that nothing is writing.
pub fn newest_where(
    open: impl Fn(&str) -> Result<Arc<dyn DiskFile>>,
    names: &[String],
    is_wanted: impl Fn(&Checkpoint) -> bool,
) -> Result<Option<Checkpoint>> {
    for name in names.iter().rev().filter(|name| epoch_of(name).is_some()) {
        let read = frame::load::<CertifiedCheckpoint>(&*open(name)?, 0)?;
        if let Some(certified) = read.filter(|certified| is_wanted(&certified.checkpoint)) {
            return Ok(Some(certified.checkpoint));
        }
    }
    Ok(None)
}

impl Checkpoints {
    /// Finds the filed checkpoints in `names`, a listing of the disk.
    pub fn new(disk: Arc<dyn Disk>, names: &[String]) -> Self {
        let filed = names.iter().filter_map(|name| epoch_of(name)).collect();
        Self {
            disk,
            held: Mutex::new(Held { filed, unfiled: BTreeMap::new(), has_lost_one: false }),
            filing: Mutex::new(()),
        }
    }

    /// Adds a checkpoint as unfiled, and says whether it is new. If it is, the caller must log it.
    pub fn add(&self, checkpoint: &Kept) -> bool {
        let (mut held, epoch) = (self.held.lock(), checkpoint.checkpoint.epoch());
        !held.filed.contains(&epoch) && held.unfiled.insert(epoch, checkpoint.clone()).is_none()
    }

    /// The checkpoints that only the log holds.
    pub fn unfiled(&self) -> Vec<Kept> {
        self.held.lock().unfiled.values().cloned().collect()
    }

    /// The epochs of the filed checkpoints that are not among `these`.
    pub fn filed_except(&self, these: &BTreeSet<Epoch>) -> Vec<Epoch> {
        self.held.lock().filed.difference(these).copied().collect()
    }

    /// Gives each unfiled checkpoint its own file, durably.
    pub fn file(&self) -> Result<()> {
        let _filing = self.filing.lock();
        let unfiled = self.unfiled();
        if unfiled.is_empty() {
            return Ok(());
        }
        for checkpoint in &unfiled {
            let mut frames = Frames::at(0);
            frames.push(checkpoint);
            disk::write_whole(&*self.disk, &file_name(checkpoint.checkpoint.epoch()), |file| {
                frames.write(file)
            })?;
        }
        self.disk.sync_dir()?;
        let mut held = self.held.lock();
        for epoch in unfiled.iter().map(|checkpoint| checkpoint.checkpoint.epoch()) {
            held.unfiled.remove(&epoch);
            held.filed.insert(epoch);
        }
        Ok(())
    }

    /// Reads one checkpoint. A damaged one is deleted, so that it can be fetched and kept again.
    pub fn read(&self, epoch: Epoch) -> Result<Option<Kept>> {
        let held = self.held.lock();
        if !held.filed.contains(&epoch) {
            return Ok(held.unfiled.get(&epoch).cloned());
        }
        drop(held);
        let name = file_name(epoch);
        let frame = self.disk.open(&name)?.map(|file| Frame::read(&*file, 0)).transpose()?.flatten();
        let read = frame.map(|frame| frame.decode::<Kept>().ok_or_else(|| StoreError::Foreign(name.clone())));
        let checkpoint = read.transpose()?.filter(|kept| kept.checkpoint.epoch() == epoch);
        if checkpoint.is_none() {
            tracing::warn!("{name} is damaged, and will not be served");
            self.disk.remove(&name)?;
            let mut held = self.held.lock();
            held.has_lost_one |= held.filed.remove(&epoch);
        }
        Ok(checkpoint)
    }

    /// Whether a damaged checkpoint has been deleted since the last call.
    pub fn take_loss(&self) -> bool {
        std::mem::take(&mut self.held.lock().has_lost_one)
    }

    /// The first that is filed after this epoch, or else the first of all.
    pub fn next_filed(&self, after: Epoch) -> Option<Epoch> {
        let held = self.held.lock();
        held.filed.range(after.next()..).next().or(held.filed.first()).copied()
    }

    /// Reads up to `limit` consecutive checkpoints, stopping at the first that is not held.
    pub fn read_from(&self, from: Epoch, limit: usize) -> Result<Vec<Kept>> {
        (from.0..=u64::MAX).take(limit).map_while(|epoch| self.read(Epoch(epoch)).transpose()).collect()
    }

    /// The latest that is filed, and the earliest from which all up to that one are.
    pub fn latest_run(&self) -> Result<Option<(Kept, Kept)>> {
        loop {
            let held = self.held.lock();
            let Some(&latest) = held.filed.last() else { return Ok(None) };
            let run =
                held.filed.iter().rev().zip((0..=latest.0).rev()).take_while(|(held, next)| held.0 == *next);
            let earliest = run.last().map_or(latest, |(epoch, _)| *epoch);
            drop(held);
            if let Some(run) = self.read(latest)?.zip(self.read(earliest)?) {
                return Ok(Some(run));
            }
        }
    }
}
