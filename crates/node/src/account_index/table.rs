//! A sorted table within a run: a B-tree that is written once, from left to right.
//!
//! A leaf holds rows, each as its difference from the row before. A branch holds the first key and the place of each child. Every
//! block ends with an XXH3 checksum that is seeded with its offset, so bytes that are torn, rotten or misplaced are never taken for
//! rows. Only the root stays in memory.

use std::borrow::Cow;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use epochal_protocol::codec;
use epochal_storage::DiskFile;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::archiving::{CHUNK_HASH_BYTES, ChunkHash, Object, RunArchive};
use super::error::{IndexError, Result};

/// A look-up decodes one leaf, which takes a few microseconds at this size.
const LEAF_BYTES: usize = 1536;
const FANOUT: usize = 128;
const CHECKSUM_BYTES: usize = 8;
/// A stub begins with the hashes of its object's chunks, in blocks of so many.
pub const HASHES_PER_BLOCK: u64 = 128;
const WRITE_BYTES: usize = 1 << 20;
/// A long file is synced as it grows, so that the log's own syncs never wait behind gigabytes of it.
const SYNC_BYTES: u64 = 8 << 20;

/// A row's group, such as its account, and its place in that group, such as its position.
pub type Key = (u64, u64);

/// One row of a table. Several may have one key.
pub trait Row: Clone {
    /// Which of a run's tables holds these.
    const TABLE: usize;
    /// Whether the second half of a key lies in the run's range, and so is short when counted from its start.
    const IS_IN_RANGE: bool;

    fn key(&self) -> Key;
    /// Whether it differs from what is usual after `previous`, which is of its own group. The answer costs one bit beside the key.
    fn is_unusual(&self, _previous: Option<&Self>) -> bool {
        false
    }
    /// Appends all but its key.
    fn write(&self, previous: Option<&Self>, out: &mut Vec<u8>);
    fn read(key: Key, is_unusual: bool, previous: Option<&Self>, input: &mut &[u8]) -> Option<Self>;
    /// What it becomes in a merged run, in which `earlier` is its group's last row from the runs before its own.
    fn after(self, _earlier: &Self) -> Self {
        self
    }
    /// Takes in the next row of its group, if one row can stand for both.
    fn absorb(&mut self, _next: &Self) -> bool {
        false
    }
}

/// Appends a number in LEB128.
#[inline]
pub fn put(out: &mut Vec<u8>, number: u64) {
    leb128::write::unsigned(out, number).expect("encoding into memory cannot fail");
}

/// Takes such a number.
#[inline]
pub fn take(input: &mut &[u8]) -> Option<u64> {
    let mut number = 0;
    for (nth, &byte) in input.iter().take(10).enumerate() {
        number |= u64::from(byte & 0x7f) << (7 * nth);
        if byte < 0x80 {
            *input = &input[nth + 1..];
            return Some(number);
        }
    }
    None
}

/// Where a block lies, with its checksum.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct Place {
    pub offset: u64,
    pub len: u32,
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Child {
    first: Key,
    place: Place,
}

/// The root of a table.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Table {
    children: Vec<Child>,
    /// The levels of branches below the root.
    height: u8,
    /// What the second halves of keys are counted from.
    base: u64,
}

impl Table {
    /// Holds every block against its checksum. `go_on` is first given each block's length, and may wait, or end the walk with false.
    pub fn check(&self, source: &Source, go_on: &mut dyn FnMut(u32) -> bool) -> Result<()> {
        let mut left = Vec::from_iter(self.children.iter().rev().map(|child| (child.place, self.height)));
        while let Some((place, height)) = left.pop()
            && go_on(place.len)
        {
            let children: Vec<Child> = source.block(place, |block| {
                if height == 0 { Some(Vec::new()) } else { codec::decode(block).ok() }
            })?;
            left.extend(children.iter().rev().map(|child| (child.place, height - 1)));
        }
        Ok(())
    }
}

/// The bytes of a run.
pub enum Medium {
    Memory(Vec<u8>),
    File(Arc<dyn DiskFile>),
    /// A file that is opened for each read. There may be more stubs than the process has descriptors.
    Stub(PathBuf),
    /// An object, and its stub if that has the hashes of its chunks.
    Archive(Arc<RunArchive>, Object, Option<Box<Source>>),
}

/// The same, with the name by which a failure is reported.
pub struct Source {
    pub name: String,
    pub medium: Medium,
}

impl Source {
    pub fn damaged(&self) -> IndexError {
        IndexError::Damaged(self.name.clone())
    }

    pub fn bytes(&self, Place { offset, len }: Place) -> Result<Cow<'_, [u8]>> {
        let read = |read_into: &dyn Fn(&mut [u8]) -> io::Result<()>| {
            let mut bytes = vec![0; len as usize];
            match read_into(&mut bytes) {
                Ok(()) => Ok(bytes.into()),
                Err(error) => Err(IndexError::Unreadable(self.name.clone(), error)),
            }
        };
        match &self.medium {
            Medium::Memory(all) => all
                .get(offset as usize..offset as usize + len as usize)
                .map(Cow::from)
                .ok_or_else(|| self.damaged()),
            Medium::File(file) => read(&|into| file.read_at(offset, into)),
            Medium::Stub(path) => read(&|into| File::open(path)?.read_exact_at(into, offset)),
            Medium::Archive(archive, object, stub) => {
                let expected =
                    |nth| stub.as_ref().map(|stub| stub.chunk_hash(nth, object.chunks())).transpose();
                Ok(archive.read(&self.name, *object, (offset, len as usize), expected)?.into())
            }
        }
    }

    /// The hash that a stub has for one of so many chunks.
    fn chunk_hash(&self, nth: u64, chunks: u64) -> Result<ChunkHash> {
        let bytes = |hashes: u64| hashes * CHUNK_HASH_BYTES as u64 + CHECKSUM_BYTES as u64;
        let (block, within) = (nth / HASHES_PER_BLOCK, nth % HASHES_PER_BLOCK);
        let len = bytes(chunks.saturating_sub(nth - within).min(HASHES_PER_BLOCK)) as u32;
        let place = Place { offset: block * bytes(HASHES_PER_BLOCK), len };
        self.block(place, |hashes| hashes.as_chunks().0.get(within as usize).copied())
    }

    /// Decodes a block, if it passes its checksum.
    pub fn block<T>(&self, place: Place, decode: impl FnOnce(&[u8]) -> Option<T>) -> Result<T> {
        let bytes = self.bytes(place)?;
        let checked = bytes.split_last_chunk::<CHECKSUM_BYTES>();
        let checked =
            checked.filter(|(body, sum)| xxh3_64_with_seed(body, place.offset).to_le_bytes() == **sum);
        checked.and_then(|(body, _)| decode(body)).ok_or_else(|| self.damaged())
    }
}

/// Takes the blocks of a new run.
#[derive(Default)]
pub struct Sink {
    file: Option<Arc<dyn DiskFile>>,
    /// How much of it is in the file, and the rest.
    written: u64,
    bytes: Vec<u8>,
}

impl Sink {
    pub fn into_file(file: Arc<dyn DiskFile>) -> Self {
        Self { file: Some(file), ..Self::default() }
    }

    pub fn block(&mut self, body: &[u8]) -> Result<Place> {
        let offset = self.written + self.bytes.len() as u64;
        self.bytes.extend_from_slice(body);
        self.bytes.extend(xxh3_64_with_seed(body, offset).to_le_bytes());
        if let Some(file) = self.file.as_ref().filter(|_| self.bytes.len() >= WRITE_BYTES) {
            let end = self.written + self.bytes.len() as u64;
            file.write_at(self.written, &self.bytes)?;
            if end / SYNC_BYTES > self.written / SYNC_BYTES {
                file.sync()?;
            }
            self.written = end;
            self.bytes.clear();
        }
        Ok(Place { offset, len: (body.len() + CHECKSUM_BYTES) as u32 })
    }

    /// Ends it with these bytes, syncs any file, and gives its length too.
    pub fn finish(mut self, last: &[u8]) -> Result<(Medium, u64)> {
        self.bytes.extend_from_slice(last);
        let len = self.written + self.bytes.len() as u64;
        let Some(file) = self.file else {
            self.bytes.shrink_to_fit();
            return Ok((Medium::Memory(self.bytes), len));
        };
        file.write_at(self.written, &self.bytes)?;
        file.sync()?;
        Ok((Medium::File(file), len))
    }
}

/// Writes one table.
pub struct TableWriter<'a, R> {
    sink: &'a mut Sink,
    base: u64,
    leaf: Vec<u8>,
    /// The leaf's first key, and the last row that was written.
    first: Key,
    last: Option<R>,
    /// The children that have no parent yet, from the leaves up.
    levels: Vec<Vec<Child>>,
}

impl<'a, R: Row> TableWriter<'a, R> {
    /// `start` is where the run's range begins.
    pub fn new(sink: &'a mut Sink, start: u64) -> Self {
        let base = if R::IS_IN_RANGE { start } else { 0 };
        Self {
            sink,
            base,
            leaf: Vec::with_capacity(2 * LEAF_BYTES),
            first: (0, 0),
            last: None,
            levels: Vec::new(),
        }
    }

    /// Rows that do not ascend come from runs that contradict each other.
    #[inline]
    pub fn push(&mut self, row: R) -> Result<()> {
        let key @ (group, at) = row.key();
        if self.last.as_ref().is_some_and(|last| last.key() > key) {
            return Err(IndexError::Disagrees);
        }
        let last = self.last.as_ref().filter(|_| !self.leaf.is_empty());
        let previous = last.filter(|last| last.key().0 == group);
        let flag = u64::from(row.is_unusual(previous)) << 1;
        if last.is_none() {
            self.first = key;
        }
        // A key takes the two flags and a step within its group, or else a step to the next group and a place in that.
        if let Some(previous) = previous {
            put(&mut self.leaf, (at - previous.key().1) << 2 | flag);
        } else {
            put(&mut self.leaf, (group - last.map_or(0, |last| last.key().0)) << 2 | flag | 1);
            put(&mut self.leaf, at.wrapping_sub(self.base));
        }
        row.write(previous, &mut self.leaf);
        self.last = Some(row);
        if self.leaf.len() >= LEAF_BYTES { self.end_leaf() } else { Ok(()) }
    }

    pub fn finish(mut self) -> Result<Table> {
        if !self.leaf.is_empty() {
            self.end_leaf()?;
        }
        let mut height = 0;
        while height + 1 < self.levels.len() {
            self.end_branch(height)?;
            height += 1;
        }
        Ok(Table { children: self.levels.pop().unwrap_or_default(), height: height as u8, base: self.base })
    }

    fn end_leaf(&mut self) -> Result<()> {
        let place = self.sink.block(&self.leaf)?;
        self.leaf.clear();
        self.adopt(0, Child { first: self.first, place })
    }

    fn end_branch(&mut self, level: usize) -> Result<()> {
        let children = std::mem::take(&mut self.levels[level]);
        let place = self.sink.block(&codec::encode(&children))?;
        self.adopt(level + 1, Child { first: children[0].first, place })
    }

    fn adopt(&mut self, level: usize, child: Child) -> Result<()> {
        if level == self.levels.len() {
            self.levels.push(Vec::new());
        } else if self.levels[level].len() == FANOUT {
            self.end_branch(level)?;
        }
        self.levels[level].push(child);
        Ok(())
    }
}

fn read_leaf<R: Row>(mut input: &[u8], base: u64, rows: &mut Vec<R>) -> Option<()> {
    rows.clear();
    while !input.is_empty() {
        let (head, (group, at)) = (take(&mut input)?, rows.last().map_or((0, 0), R::key));
        let (key, previous) = match head & 1 {
            0 => ((group, at.wrapping_add(head >> 2)), rows.last()),
            _ => ((group.wrapping_add(head >> 2), take(&mut input)?.wrapping_add(base)), None),
        };
        rows.push(R::read(key, head & 2 != 0, previous, &mut input)?);
    }
    Some(())
}

/// A place between two rows of a table. It keeps the blocks on its path, so nearby look-ups read nothing again.
pub struct Cursor<'a, R> {
    source: &'a Source,
    table: &'a Table,
    /// From the root down: each branch, and which of its children has been entered.
    path: Vec<(Cow<'a, [Child]>, Option<usize>)>,
    rows: Vec<R>,
    at: usize,
}

impl<'a, R: Row> Cursor<'a, R> {
    /// It stands nowhere until the first [seek](Self::seek).
    pub fn new(source: &'a Source, table: &'a Table) -> Self {
        Self { source, table, path: vec![(Cow::from(&table.children[..]), None)], rows: Vec::new(), at: 0 }
    }

    /// Moves to just before the first row whose key is at least this, and gives the row before that if it is of the key's group.
    pub fn seek(&mut self, key: Key) -> Result<Option<&R>> {
        if self.table.children.is_empty() {
            return Ok(None);
        }
        let leaf = self.rows.first().zip(self.rows.last());
        if !leaf.is_some_and(|(first, last)| first.key() < key && key <= last.key()) {
            for depth in 0..=self.table.height.into() {
                let nth = self.path[depth].0.partition_point(|child| child.first < key);
                self.enter(depth, nth.saturating_sub(1))?;
            }
        }
        self.at = self.rows.partition_point(|row| row.key() < key);
        Ok(self.rows[..self.at].last().filter(|row| row.key().0 == key.0))
    }

    /// The next row, without passing it.
    #[inline]
    pub fn peek(&mut self) -> Result<Option<&R>> {
        if self.at == self.rows.len() {
            self.enter_next_leaf()?;
        }
        Ok(self.rows.get(self.at))
    }

    /// Passes the next row and gives it, if it is of this group and its place is below `end`.
    #[inline]
    pub fn next_in(&mut self, group: u64, end: u64) -> Result<Option<R>> {
        let row = self.peek()?.filter(|row| row.key().0 == group && row.key().1 < end).cloned();
        self.at += usize::from(row.is_some());
        Ok(row)
    }

    fn enter_next_leaf(&mut self) -> Result<()> {
        let next = |(depth, (children, entered)): (usize, &(Cow<[Child]>, Option<usize>))| {
            entered.filter(|nth| nth + 1 < children.len()).map(|nth| (depth, nth + 1))
        };
        let Some((turn, nth)) = self.path.iter().enumerate().rev().find_map(next) else { return Ok(()) };
        self.at = 0;
        (turn..=self.table.height.into())
            .try_for_each(|depth| self.enter(depth, if depth == turn { nth } else { 0 }))
    }

    fn enter(&mut self, depth: usize, nth: usize) -> Result<()> {
        if self.path[depth].1.replace(nth) == Some(nth) {
            return Ok(());
        }
        let place = self.path[depth].0.get(nth).ok_or_else(|| self.source.damaged())?.place;
        if depth == usize::from(self.table.height) {
            return self.source.block(place, |leaf| read_leaf(leaf, self.table.base, &mut self.rows));
        }
        let children: Vec<Child> = self.source.block(place, |branch| codec::decode(branch).ok())?;
        self.path.truncate(depth + 1);
        self.path.push((children.into(), None));
        Ok(())
    }
}
