//! The validators' logs, as the checker gets them.
//!
//! One log is copied in full. Of every other, only digests travel, each over a stretch of the entries
//! that the validator served.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Seek};
use std::ops::Range;
use std::os::unix::fs::FileExt;

use borsh::{BorshDeserialize, BorshSerialize};
use epochal_protocol::{Entry, Epoch, Hash, Position};

/// The entries that are read together. Only the start of each such page is remembered.
const PAGE: u64 = 1024;

/// Consecutive entries, in their encoding. There can be tens of millions, so they may be kept in a file.
#[derive(Default)]
pub struct Log {
    file: Option<File>,
    /// How many bytes the file has. The rest are in `tail`.
    flushed: u64,
    tail: Vec<u8>,
    /// Where each page begins, in bytes.
    pages: Vec<u64>,
    len: u64,
}

impl Log {
    /// The log that a file holds: the entries' encodings, one after another. The file may be empty.
    pub fn in_file(file: File) -> io::Result<Self> {
        let (mut log, mut reader) = (Self::default(), BufReader::with_capacity(1 << 20, &file));
        while !reader.fill_buf()?.is_empty() {
            if log.len.is_multiple_of(PAGE) {
                log.pages.push(reader.stream_position()?);
            }
            Entry::deserialize_reader(&mut reader)?;
            log.len += 1;
        }
        Ok(Self { flushed: reader.stream_position()?, file: Some(file), ..log })
    }

    /// The number of entries.
    pub fn len(&self) -> u64 {
        self.len
    }

    /// Whether there are no entries.
    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// Appends an entry, in memory.
    pub fn push(&mut self, entry: &Entry) {
        if self.len.is_multiple_of(PAGE) {
            self.pages.push(self.size());
        }
        entry.serialize(&mut self.tail).expect("encoding into memory cannot fail");
        self.len += 1;
    }

    /// Moves the entries that are in memory to the file, if it has one.
    pub fn flush(&mut self) -> io::Result<()> {
        if let Some(file) = &self.file {
            file.write_all_at(&self.tail, self.flushed)?;
            self.flushed = self.size();
            self.tail.clear();
        }
        Ok(())
    }

    /// Decodes the entries, in order.
    pub fn entries(&self) -> impl Iterator<Item = Entry> {
        (0..self.pages.len()).flat_map(|page| self.page(page))
    }

    /// Decodes the first `count` entries, from the last of them backwards.
    pub fn entries_back_from(&self, count: u64) -> impl Iterator<Item = Entry> {
        let count = count.min(self.len);
        let page =
            move |page| self.page(page as usize).into_iter().take((count - page * PAGE) as usize).rev();
        (0..count.div_ceil(PAGE)).rev().flat_map(page)
    }

    /// The last entry, if there is one.
    pub fn last(&self) -> Option<Entry> {
        self.entries_back_from(self.len).next()
    }

    /// The digest of all these entries, given that the first is at position `first`.
    pub fn stretch(&self, first: Position) -> Stretch {
        Stretch { first, last: Position(first.0 + self.len - 1), digest: self.hash(0..self.size()) }
    }

    pub(crate) fn digest(&self, first: Position, last: Position) -> Option<Hash> {
        let is_within = 1 <= first.0 && first <= last && last.0 <= self.len;
        is_within.then(|| self.hash(self.end_of(first.0 - 1)..self.end_of(last.0)))
    }

    fn size(&self) -> u64 {
        self.flushed + self.tail.len() as u64
    }

    fn start_of(&self, page: usize) -> u64 {
        self.pages.get(page).copied().unwrap_or(self.size())
    }

    /// The bytes that the first `count` entries take.
    fn end_of(&self, count: u64) -> u64 {
        let (page, further) = ((count / PAGE) as usize, (count % PAGE) as usize);
        let entries = if further == 0 { Vec::new() } else { self.page(page) };
        let size = |entry| borsh::object_length(entry).expect("it was encoded before") as u64;
        self.start_of(page) + entries[..further].iter().map(size).sum::<u64>()
    }

    fn page(&self, page: usize) -> Vec<Entry> {
        let bytes = self.read(self.start_of(page)..self.start_of(page + 1));
        let (mut rest, count) = (&bytes[..], PAGE.min(self.len - page as u64 * PAGE));
        (0..count).map(|_| Entry::deserialize(&mut rest).expect("it was decoded before")).collect()
    }

    fn hash(&self, range: Range<u64>) -> Hash {
        Hash(blake3::hash(&self.read(range)).into())
    }

    fn read(&self, Range { start, end }: Range<u64>) -> Vec<u8> {
        let mut bytes = vec![0; end.min(self.flushed).saturating_sub(start) as usize];
        if let Some(file) = &self.file {
            file.read_exact_at(&mut bytes, start).expect("the log's file can still be read");
        }
        let in_tail = |offset: u64| offset.saturating_sub(self.flushed) as usize;
        bytes.extend(&self.tail[in_tail(start)..in_tail(end)]);
        bytes
    }
}

/// The digest of a range of entries.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Stretch {
    /// The position of the first.
    pub first: Position,
    /// The position of the last.
    pub last: Position,
    /// The BLAKE3 hash of their encodings.
    pub digest: Hash,
}

/// What one validator served after the run.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Export {
    /// The validator's number in the run.
    pub validator: u32,
    /// Its epoch, and the digest of the checkpoint that it says began it.
    pub began: Option<(Epoch, Hash)>,
    /// The digests of the ranges that it served.
    pub stretches: Vec<Stretch>,
}

impl Export {
    /// How many entries the digests cover.
    pub fn entries(&self) -> u64 {
        self.stretches.iter().map(|stretch| stretch.last.0 + 1 - stretch.first.0).sum()
    }
}

#[cfg(test)]
mod tests {
    use epochal_protocol::{Content, Time};

    use super::*;

    fn entry(position: u64) -> Entry {
        Entry { position: Position(position), epoch: Epoch(1), time: Time(0), content: Content::RollCall }
    }

    #[test]
    fn a_log_reads_the_same_from_memory_from_its_file_and_from_both() {
        let (file, len) = (tempfile::NamedTempFile::new().unwrap(), 3 * PAGE);
        let assert_whole = |log: &Log| {
            assert!(log.entries().eq((1..=len).map(entry)));
            assert!(log.entries_back_from(PAGE + 2).eq((1..=PAGE + 2).rev().map(entry)));
            for (first, last) in [(1, len), (PAGE + 1, 2 * PAGE), (7, 2 * PAGE + 9), (len, len)] {
                let mut part = Log::default();
                (first..=last).for_each(|position| part.push(&entry(position)));
                let Stretch { first, last, digest } = part.stretch(Position(first));
                assert_eq!(log.digest(first, last), Some(digest));
            }
            assert_eq!(log.digest(Position(1), Position(len + 1)), None);
        };
        let mut log = Log::in_file(file.reopen().unwrap()).unwrap();
        (1..PAGE + 100).for_each(|position| log.push(&entry(position)));
        log.flush().unwrap();
        (PAGE + 100..=len).for_each(|position| log.push(&entry(position)));
        assert_whole(&log);
        log.flush().unwrap();
        assert_whole(&Log::in_file(file.reopen().unwrap()).unwrap());
    }
}
