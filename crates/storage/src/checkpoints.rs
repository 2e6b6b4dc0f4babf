//! The chain of checkpoints, one to a file.
//!
//! A new checkpoint is first written to the log, where it shares a sync with the votes. It is *unfiled* until the
//! background lane has given it a file and synced that. Every new segment repeats the unfiled ones, so a checkpoint
//! that was once synced is always in the newest segment or in its own file.
//!
//! A filed checkpoint is then given [parity], from which it is mended when a read finds it rotten.
//!
//! Each names the digest of the one before, and the node holds the newest against its trust. So a start reads them all, and one
//! that its successor does not name counts as missing. Its file stays until the true one replaces it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use epochal_protocol::{CertifiedCheckpoint, Checkpoint, Epoch, Hash};
use parking_lot::Mutex;

use crate::disk::frame::{self, Frame, Frames};
use crate::disk::parity::{self, Parity, Sectors};
use crate::error::Result;
use crate::file_names::UNFINISHED;
use crate::{Advice, Disk, DiskFile, StoreError, disk};

const PREFIX: &str = "checkpoint-";
/// How many are given parity in one step. Each takes a sync.
const PROTECTED_AT_ONCE: usize = 8;

type Kept = Arc<CertifiedCheckpoint>;

/// The checkpoints that a node holds. There may be holes among them.
pub struct Checkpoints {
    disk: Arc<dyn Disk>,
    held: Mutex<Held>,
    /// Held by whoever is writing the files.
    filing: Mutex<()>,
    /// Held by whoever is writing a parity. The log lane never takes it.
    protecting: Mutex<()>,
}

#[derive(Default)]
struct Held {
    filed: BTreeSet<Epoch>,
    unfiled: BTreeMap<Epoch, Kept>,
    /// The digests of those that have been linked or added.
    digests: BTreeMap<Epoch, Hash>,
    /// The filed ones whose parity is due to be made or checked.
    parity_due: BTreeSet<Epoch>,
    /// A damaged or foreign one has been dropped, and nobody has been told.
    has_lost_one: bool,
}

impl Held {
    fn forget(&mut self, epoch: Epoch) {
        self.has_lost_one |= self.filed.remove(&epoch);
        self.parity_due.remove(&epoch);
        self.digests.remove(&epoch);
    }
}

/// Whether a checkpoint names a parent, and that has another digest.
fn disowns(child: &Checkpoint, parent: Hash) -> bool {
    child.previous != Hash::ZERO && !child.descends_from(parent)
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
        let filed: BTreeSet<_> = names.iter().filter_map(|name| epoch_of(name)).collect();
        let protected = names.iter().filter_map(|name| epoch_of(parity::protected_by(name)?)).collect();
        let parity_due = &filed - &protected;
        Self {
            disk,
            held: Mutex::new(Held { filed, parity_due, ..Held::default() }),
            filing: Mutex::new(()),
            protecting: Mutex::new(()),
        }
    }

    /// Reads every filed checkpoint from the newest down, past the page cache, and drops those that are not of its chain. Gives
    /// their epochs. The caller learns of every loss from [`Self::latest_run`].
    pub fn link(&self) -> Result<Vec<Epoch>> {
        let (mut later, mut foreign) = (None::<Kept>, Vec::new());
        for epoch in self.filed_except(&BTreeSet::new()).into_iter().rev() {
            self.disk.open(&file_name(epoch))?.inspect(|file| file.advise(Advice::Done));
            let Some(kept) = self.read(epoch)? else { continue };
            let digest = kept.checkpoint.digest();
            let is_foreign = later.as_ref().map(|later| &later.checkpoint).is_some_and(|later| {
                later.network != kept.checkpoint.network
                    || (later.epoch() == epoch.next() && disowns(later, digest))
            });
            if is_foreign {
                tracing::warn!(
                    "{} is not of the chain of the later checkpoints, and will not be served",
                    file_name(epoch)
                );
                self.held.lock().forget(epoch);
                foreign.push(epoch);
            } else {
                self.held.lock().digests.insert(epoch, digest);
                later = Some(kept);
            }
        }
        self.take_loss();
        Ok(foreign)
    }

    /// Adds a true checkpoint as unfiled, and says whether it is new. If it is, the caller must log it. It takes the place of any
    /// other for its epoch, and a parent that it does not name is dropped.
    pub fn add(&self, kept: &Kept) -> bool {
        let (checkpoint, digest) = (&kept.checkpoint, kept.checkpoint.digest());
        let (mut held, epoch) = (self.held.lock(), checkpoint.epoch());
        let parent = epoch.0.checked_sub(1).map(Epoch).filter(|parent| held.filed.contains(parent));
        if let Some(parent) =
            parent.filter(|it| held.digests.get(it).is_some_and(|&it| disowns(checkpoint, it)))
        {
            held.forget(parent);
        }
        if held.digests.insert(epoch, digest).is_some_and(|old| old != digest) {
            held.filed.remove(&epoch);
            held.unfiled.remove(&epoch);
        }
        !held.filed.contains(&epoch) && held.unfiled.insert(epoch, kept.clone()).is_none()
    }

    /// Adds one that a start has found in a segment, which may be of any log. So it replaces none.
    pub fn add_logged(&self, kept: &Kept) {
        let (mut held, epoch) = (self.held.lock(), kept.checkpoint.epoch());
        if !held.filed.contains(&epoch) {
            held.unfiled.entry(epoch).or_insert_with(|| kept.clone());
        }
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
            let (mut frames, name) = (Frames::at(0), file_name(checkpoint.checkpoint.epoch()));
            frames.push(checkpoint);
            // The parity of a foreign one could bring it back.
            if self.disk.open(&parity::name_for(&name))?.is_some() {
                self.disk.remove(&parity::name_for(&name))?;
            }
            disk::write_whole(&*self.disk, &name, |file| frames.write(file))?;
        }
        self.disk.sync_dir()?;
        let mut held = self.held.lock();
        for epoch in unfiled.iter().map(|checkpoint| checkpoint.checkpoint.epoch()) {
            held.unfiled.remove(&epoch);
            held.filed.insert(epoch);
            held.parity_due.insert(epoch);
        }
        Ok(())
    }

    /// Its parity goes too, or it could bring this checkpoint back in the place of the next that is filed for the epoch.
    fn remove(&self, epoch: Epoch) -> Result<()> {
        let (_protecting, name) = (self.protecting.lock(), file_name(epoch));
        self.disk.remove(&parity::name_for(&name))?;
        Ok(self.disk.remove(&name)?)
    }

    /// Has a checkpoint's parity made or checked.
    pub fn mark_parity_due(&self, epoch: Epoch) {
        self.held.lock().parity_due.insert(epoch);
    }

    /// Protects a few of the checkpoints that need it, the newest first. Says whether there are more.
    pub fn protect_some(&self) -> Result<bool> {
        for _ in 0..PROTECTED_AT_ONCE {
            let Some(epoch) = self.held.lock().parity_due.pop_last() else { break };
            self.protect(epoch)?;
        }
        Ok(!self.held.lock().parity_due.is_empty())
    }

    /// Reads a filed checkpoint and its parity past the page cache, and leaves it with a durable parity that matches it.
    pub fn protect(&self, epoch: Epoch) -> Result<()> {
        let (name, parity_name) = (file_name(epoch), parity::name_for(&file_name(epoch)));
        for name in [&name, &parity_name] {
            self.disk.open(name)?.inspect(|file| file.advise(Advice::Done));
        }
        self.read(epoch)?;
        let _protecting = self.protecting.lock();
        let Some(Frame { bytes, .. }) = self.frame(&name)? else { return Ok(()) };
        let (sectors, parity) =
            (Sectors::first_of(&bytes), |file| Parity::new(file, &name, bytes.len() as u64));
        if let Some(file) = self.disk.open(&parity_name)?
            && parity(file).matches(&sectors)?
        {
            return Ok(());
        }
        let draft = format!("{parity_name}{UNFINISHED}");
        let parity = parity(self.disk.create(&draft)?);
        parity.write(&sectors)?;
        parity.sync()?;
        self.disk.rename(&draft, &parity_name)?;
        Ok(self.disk.sync_dir()?)
    }

    fn frame(&self, name: &str) -> Result<Option<Frame>> {
        self.disk.open(name)?.map_or(Ok(None), |file| Frame::read(&*file, 0))
    }

    /// Reads one checkpoint. One that is damaged beyond its parity is deleted, so that it can be fetched and kept again.
    pub fn read(&self, epoch: Epoch) -> Result<Option<Kept>> {
        let held = self.held.lock();
        if !held.filed.contains(&epoch) {
            return Ok(held.unfiled.get(&epoch).cloned());
        }
        drop(held);
        let name = file_name(epoch);
        let frame = parity::read_or_mend(&*self.disk, &name, || self.frame(&name))?;
        let read = frame.map(|frame| frame.decode::<Kept>().ok_or_else(|| StoreError::Foreign(name.clone())));
        let checkpoint = read.transpose()?.filter(|kept| kept.checkpoint.epoch() == epoch);
        if checkpoint.is_none() {
            tracing::warn!("{name} is damaged, and will not be served");
            self.remove(epoch)?;
            self.held.lock().forget(epoch);
        }
        Ok(checkpoint)
    }

    /// Whether a damaged or foreign checkpoint has been dropped since the last call.
    pub fn take_loss(&self) -> bool {
        std::mem::take(&mut self.held.lock().has_lost_one)
    }

    /// The earliest that is filed.
    pub fn first_filed(&self) -> Option<Epoch> {
        self.held.lock().filed.first().copied()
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
