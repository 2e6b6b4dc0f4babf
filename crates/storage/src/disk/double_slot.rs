//! A value that is replaced in place with one sync, and survives both a torn write and a corrupt copy.
//!
//! There are two pairs of slots. Each version goes to both slots of the pair that the last did not use. A torn
//! write leaves the other pair whole, and a corrupt slot leaves its twin.

use std::sync::Arc;

use zeroize::{Zeroize, Zeroizing};

use crate::disk::frame::{Frame, Frames};
use crate::error::Result;
use crate::{Disk, DiskFile, StoreError, disk};

/// Slots are this far apart, in a sparse file. A keyring with the largest committee's checkpoint fits.
const SLOT_BYTES: u64 = 1 << 20;

/// Every save reaches this far. A shorter file may have lost both copies of its newest version, and so holds no value.
const MIN_FILE_BYTES: u64 = 2 * SLOT_BYTES + 1;

/// A file that holds one small value, which is replaced atomically.
pub struct DoubleSlot {
    file: Arc<dyn DiskFile>,
    version: u64,
    /// How far each pair of slots has been written since it was erased, or `None` if this process has not erased
    /// it.
    used: [Option<usize>; 2],
}

impl DoubleSlot {
    /// Opens or makes the file, and returns its newest value, which is durable. That may have only one good
    /// copy, so save it again before relying on it.
    pub fn open(disk: &dyn Disk, name: &str) -> Result<(Self, Option<Zeroizing<Vec<u8>>>)> {
        let file = match disk.open(name)? {
            Some(file) => file,
            None => disk.create(name)?,
        };
        disk.sync_dir()?;
        // An erasure whose sync failed would otherwise look done.
        disk::sync_and_evict(&*file)?;
        // A version that is still in the page cache alone must not be taken for durable.
        for offset in (0..4).map(|slot| slot * SLOT_BYTES) {
            if let Some(frame) = Frame::read(&*file, offset)? {
                file.write_at(offset, &Zeroizing::new(frame.bytes))?;
            }
        }
        file.sync()?;
        let (version, value) = Self::newest(&*file)?.unzip();
        let is_cut_short = (1..MIN_FILE_BYTES).contains(&file.size()?);
        let mut this = Self { file, version: version.unwrap_or(0), used: [None; 2] };
        if is_cut_short {
            // What is left would count again once a save had made the file longer.
            this.erase()?;
        }
        Ok((this, value))
    }

    /// The newest intact version in a file, and its number. It writes nothing.
    pub fn newest(file: &dyn DiskFile) -> Result<Option<(u64, Zeroizing<Vec<u8>>)>> {
        if file.size()? < MIN_FILE_BYTES {
            return Ok(None);
        }
        let mut copies = Vec::new();
        for slot in 0..4 {
            let Some(mut frame) = Frame::read(file, slot * SLOT_BYTES)? else { continue };
            if let Some((version, [_, _, _, _, value @ ..])) = frame.body().split_first_chunk() {
                copies.push((u64::from_le_bytes(*version), Zeroizing::new(value.to_vec())));
            }
            frame.bytes.zeroize();
        }
        Ok(copies.into_iter().max_by_key(|(version, _)| *version))
    }

    /// Replaces the value durably, with one sync.
    pub fn save(&mut self, value: &[u8]) -> Result<()> {
        self.version += 1;
        for offset in pair(self.version) {
            let frame = Frames::secret(offset, &(self.version, value));
            if frame.len() as u64 > SLOT_BYTES {
                return Err(StoreError::Misuse("save more than a slot holds"));
            }
            let used = &mut self.used[self.version as usize % 2];
            *used = used.map(|used| used.max(frame.len()));
            self.file.write_at(offset, &frame)?;
        }
        Ok(self.file.sync()?)
    }

    /// Overwrites the pair that the next version will use, and so every earlier version.
    pub fn erase_earlier(&mut self) -> Result<()> {
        let next = self.version + 1;
        for offset in pair(next) {
            let used = match self.used[next as usize % 2] {
                Some(used) => used,
                None => self.measure(offset)?,
            };
            if used > 0 {
                self.file.write_at(offset, &vec![0; used])?;
            }
        }
        self.used[next as usize % 2] = Some(0);
        Ok(self.file.sync()?)
    }

    /// How far into a slot an earlier process may have written, torn frames included.
    fn measure(&self, slot: u64) -> Result<usize> {
        const STEP: usize = 16 << 10;
        let size = self.file.size()?.saturating_sub(slot).min(SLOT_BYTES) as usize;
        let mut bytes = Zeroizing::new(vec![0; STEP]);
        for start in (0..size).step_by(STEP).rev() {
            self.file.read_at(slot + start as u64, &mut bytes)?;
            if **bytes != [0; STEP] {
                return Ok(start + bytes.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1));
            }
        }
        Ok(0)
    }

    /// Overwrites every version, the newest last, so that a crash cannot bring back an older one.
    pub fn erase(&mut self) -> Result<()> {
        self.erase_earlier()?;
        self.version += 1;
        self.erase_earlier()
    }
}

fn pair(version: u64) -> [u64; 2] {
    [0, 2].map(|slot| (slot + version % 2) * SLOT_BYTES)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::FaultyDisk;

    fn value(disk: &FaultyDisk) -> Option<Vec<u8>> {
        DoubleSlot::open(disk, "record").unwrap().1.map(|value| value.to_vec())
    }

    #[test]
    fn the_value_that_a_start_finds_after_a_failed_sync_survives_a_power_loss() {
        for seed in 0..40 {
            let disk = FaultyDisk::new(seed);
            if seed % 2 == 0 {
                disk.ignore_advice();
            }
            let mut slots = DoubleSlot::open(&disk, "record").unwrap().0;
            slots.save(&[1; 2000]).unwrap();
            disk.fail_sync_after(0);
            slots.save(&[2; 2000]).unwrap_err();
            disk.mend();
            let found = value(&disk);
            disk.lose_power();
            assert!(found.is_some() && value(&disk) == found, "seed {seed}");
        }
    }

    #[test]
    fn an_erasure_whose_sync_failed_is_done_again() {
        for seed in 0..10 {
            let disk = FaultyDisk::new(seed);
            let mut slots = DoubleSlot::open(&disk, "record").unwrap().0;
            [[1; 2000], [2; 2000]].iter().for_each(|value| slots.save(value).unwrap());
            disk.fail_sync_after(0);
            slots.erase_earlier().unwrap_err();
            disk.mend();
            DoubleSlot::open(&disk, "record").unwrap().0.erase_earlier().unwrap();
            assert!(!disk.synced_copy().holds(&[1; 16]), "seed {seed}");
        }
    }
}
