//! Immutable tables of sorted rows. A table's first keys stay in memory, so a lookup reads one frame.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::disk::frame::{self, Frames};
use crate::error::Result;
use crate::{Disk, DiskFile, StoreError, disk};

const ROWS_PER_FRAME: usize = 512;
/// A file of tables begins with a frame that holds the offset of its head.
const FIRST_TABLE: u64 = (frame::HEADER_BYTES + size_of::<u64>()) as u64;

/// The directory of one table: the first key and the offset of each of its frames.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct SortedTable<K>(Vec<(K, u64)>);

/// The frame of one table that was read last. Successive lookups mostly fall in the same frame.
pub struct Cursor<K, V> {
    offset: Option<u64>,
    rows: Vec<(K, V)>,
}

impl<K, V> Default for Cursor<K, V> {
    fn default() -> Self {
        Self { offset: None, rows: Vec::new() }
    }
}

impl<K: Copy + Ord + BorshSerialize + BorshDeserialize> SortedTable<K> {
    /// The last row whose key is no greater than `key`. It reads nothing if that row is in the cursor's frame.
    pub fn floor<V: Copy + BorshDeserialize>(
        &self,
        file: &dyn DiskFile,
        key: K,
        cursor: &mut Cursor<K, V>,
    ) -> Result<Option<(K, V)>> {
        let Some(&(_, offset)) = floor(&self.0, key) else { return Ok(None) };
        if cursor.offset != Some(offset) {
            *cursor = Cursor { offset: Some(offset), rows: load(file, offset)? };
        }
        Ok(floor(&cursor.rows, key).copied())
    }

    /// Reads every row, in order.
    pub fn rows<V: BorshDeserialize>(&self, file: &dyn DiskFile) -> Result<Vec<(K, V)>> {
        let frames = self.0.iter().map(|&(_, offset)| load::<Vec<(K, V)>>(file, offset));
        Ok(frames.collect::<Result<Vec<_>>>()?.into_iter().flatten().collect())
    }

    /// The last row for each of some ascending keys that has one. No frame is read twice.
    pub fn get_each<V: Copy + BorshDeserialize>(
        &self,
        file: &dyn DiskFile,
        keys: &[K],
    ) -> Result<Vec<(K, V)>> {
        debug_assert!(keys.is_sorted(), "the keys ascend");
        let frame_of = |key: &K| floor(&self.0, *key).map(|&(_, offset)| offset);
        let mut found = Vec::new();
        for keys in keys.chunk_by(|a, b| frame_of(a) == frame_of(b)) {
            let Some(offset) = frame_of(&keys[0]) else { continue };
            let rows: Vec<(K, V)> = load(file, offset)?;
            found.extend(keys.iter().filter_map(|&key| floor(&rows, key).filter(|row| row.0 == key)));
        }
        Ok(found)
    }
}

/// The last of some sorted rows whose key is no greater than `key`.
pub fn floor<K: Ord, V>(rows: &[(K, V)], key: K) -> Option<&(K, V)> {
    rows[..rows.partition_point(|row| row.0 <= key)].last()
}

/// Builds a file of tables, followed by a head that holds their directories.
pub struct TableWriter(Frames);

impl TableWriter {
    /// Starts an empty file, in memory.
    pub fn new() -> Self {
        Self(Frames::at(FIRST_TABLE))
    }

    /// Adds a table, whose keys must ascend, and returns its directory for the head.
    pub fn table<K, V>(&mut self, mut rows: impl Iterator<Item = (K, V)>) -> SortedTable<K>
    where
        K: Copy + Ord + BorshSerialize,
        V: BorshSerialize,
    {
        let frames = std::iter::from_fn(|| {
            let rows: Vec<_> = rows.by_ref().take(ROWS_PER_FRAME).collect();
            debug_assert!(rows.is_sorted_by_key(|row| row.0), "a table's keys ascend");
            Some((rows.first()?.0, self.0.push(&rows)))
        });
        SortedTable(frames.collect())
    }

    /// Adds the head and writes the file, which gets its name only once it is synced.
    pub fn finish(mut self, head: &impl BorshSerialize, disk: &dyn Disk, name: &str) -> Result<()> {
        let mut pointer = Frames::at(0);
        pointer.push(&self.0.push(head));
        disk::write_whole(disk, name, |file| pointer.write(file).and_then(|()| self.0.write(file)))
    }

    /// Whether a file is, byte for byte, the one that [`Self::finish`] would write.
    pub fn would_write(mut self, head: &impl BorshSerialize, file: &dyn DiskFile) -> Result<bool> {
        let mut pointer = Frames::at(0);
        pointer.push(&self.0.push(head));
        Ok(file.size()? == self.0.end() && pointer.are_in(file)? && self.0.are_in(file)?)
    }
}

/// Reads the head that [`TableWriter::finish`] wrote.
pub fn read_head<T: BorshDeserialize>(file: &dyn DiskFile) -> Result<T> {
    load(file, load(file, 0)?)
}

fn load<T: BorshDeserialize>(file: &dyn DiskFile, offset: u64) -> Result<T> {
    frame::load(file, offset)?.ok_or_else(|| StoreError::Damaged("an index".into()))
}
