//! A run: six [tables](super::table) for one range, then a block that has their roots, and last that block's length as a `u32`.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::time::Instant;

use borsh::{BorshDeserialize, BorshSerialize};
use epochal_protocol::{Hash, codec};
use epochal_storage::{Advice, DiskFile};

use super::archiving::{Object, RunArchive, Uploaded};
use super::error::{IndexError, Result};
use super::rows::{Linked, Listed, Mention, Posted, Span, TABLES, Timed};
use super::table::{Cursor, HASHES_PER_BLOCK, Medium, Place, Row, Sink, Source, Table, TableWriter};

/// A run of another format counts as damaged, and is made again.
const FORMAT: u32 = 1;
/// The format of a stub that begins with the hashes of its object's chunks. It is otherwise the same.
const HASHED_FORMAT: u32 = 2;
/// No run's last block is longer.
const MAX_HEAD_BYTES: u32 = 1 << 16;
/// A merge asks whether it should go on once for so many rows.
const ROWS_PER_CHECK: u64 = 1 << 16;

/// What the ranges of some runs are ranges of.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Series {
    /// Positions of the log. These runs have statements and feeds.
    Log,
    /// Numbers of accounts. These runs have only the clients' lists of accounts.
    Accounts,
}

impl Series {
    pub const ALL: [Self; 2] = [Self::Log, Self::Accounts];

    /// Where its first run begins.
    pub fn origin(self) -> u64 {
        (self == Self::Log).into()
    }

    /// What the names of its files begin with.
    pub fn prefix(self) -> &'static str {
        if self == Self::Log { "log-" } else { "accounts-" }
    }
}

/// What a run is of.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Extent {
    pub series: Series,
    pub range: Range<u64>,
    /// The log's root just before the range and after it, where that was known. They show which log the run is of.
    pub roots: [Option<Hash>; 2],
}

impl Extent {
    /// That of some consecutive runs together.
    pub fn of(runs: &[Arc<Run>]) -> Self {
        let (first, last) = (&runs[0].extent, &runs[runs.len() - 1].extent);
        Self {
            series: first.series,
            range: first.range.start..last.range.end,
            roots: [first.roots[0], last.roots[1]],
        }
    }

    pub fn name(&self) -> String {
        format!("{}{:016}-{:016}", self.series.prefix(), self.range.start, self.range.end)
    }
}

/// One run, in memory or in a file.
pub struct Run {
    pub extent: Extent,
    pub source: Source,
    pub bytes: u64,
    /// When its oldest rows were made.
    pub made: Instant,
    tables: [Table; TABLES],
    /// If this is a [stub](super::archiving), the whole run.
    whole: Option<Box<Run>>,
}

/// A run's last block: its format, its extent, its tables, and for a stub the whole run's object and tables.
type Head = (u32, Extent, [Table; TABLES], Option<(Object, [Table; TABLES])>);

impl Run {
    /// Reads only the last block. A stub counts as damaged if the node no longer has an archive, and is read by its `path`.
    pub fn open(
        name: String,
        (file, path): (Arc<dyn DiskFile>, &Path),
        archive: Option<&Arc<RunArchive>>,
    ) -> Result<Self> {
        let bytes = file.size().map_err(|error| IndexError::Unreadable(name.clone(), error))?;
        let source = Source { name, medium: Medium::File(file) };
        let end = bytes.checked_sub(4).ok_or_else(|| source.damaged())?;
        let len: u32 =
            codec::decode(&source.bytes(Place { offset: end, len: 4 })?).map_err(|_| source.damaged())?;
        let offset =
            end.checked_sub(len.into()).filter(|_| len <= MAX_HEAD_BYTES).ok_or_else(|| source.damaged())?;
        let (format, extent, tables, archived) = source.block(Place { offset, len }, |head| {
            let head: Head = codec::decode(head).ok()?;
            ([FORMAT, HASHED_FORMAT].contains(&head.0) && head.1.name() == source.name).then_some(head)
        })?;
        let mut run = Self { extent, source, bytes, made: Instant::now(), tables, whole: None };
        if let Some((object, tables)) = archived {
            let stub = |name: &String| Source { name: name.clone(), medium: Medium::Stub(path.into()) };
            run.source = stub(&run.source.name);
            let hashes = (format == HASHED_FORMAT).then(|| Box::new(stub(&run.source.name)));
            let medium =
                Medium::Archive(archive.ok_or_else(|| run.source.damaged())?.clone(), object, hashes);
            let (extent, source) = (run.extent.clone(), Source { name: run.source.name.clone(), medium });
            run.whole = Some(Box::new(Self { extent, source, tables, whole: None, ..run }));
        }
        Ok(run)
    }

    pub fn range(&self) -> Range<u64> {
        self.extent.range.clone()
    }

    pub fn is_in_memory(&self) -> bool {
        matches!(self.source.medium, Medium::Memory(_))
    }

    pub fn is_archived(&self) -> bool {
        self.whole.is_some()
    }

    /// If this is a stub, the object that it stands for.
    pub fn object(&self) -> Option<Object> {
        match self.whole.as_ref()?.source.medium {
            Medium::Archive(_, object, _) => Some(object),
            _ => None,
        }
    }

    /// The run that has all of an account's rows, or `None` if a stub shows that there are none.
    pub fn of_account(&self, account: u64) -> Result<Option<&Self>> {
        self.whole_if_it_has::<Posted>(account)
    }

    /// The same for the items of a client's list.
    pub fn of_client(&self, client: u64) -> Result<Option<&Self>> {
        self.whole_if_it_has::<Span>(client)
    }

    fn whole_if_it_has<R: Row>(&self, group: u64) -> Result<Option<&Self>> {
        let Some(whole) = &self.whole else { return Ok(Some(self)) };
        Ok(self.cursor::<R>().seek((group, u64::MAX))?.map(|_| &**whole))
    }

    /// Writes the stub that stands for this run once it is that object.
    pub fn write_stub(
        self: &Arc<Self>,
        Uploaded(object, hashes): Uploaded,
        mut sink: Sink,
        is_closing: &dyn Fn() -> bool,
    ) -> Result<Self> {
        for hashes in hashes.chunks(HASHES_PER_BLOCK as usize) {
            sink.block(hashes.as_flattened())?;
        }
        let (mut writer, runs) = (RunWriter::new(self.extent.clone(), sink), std::slice::from_ref(self));
        writer.merge(runs, is_closing, |total: &mut Posted, next| {
            *total = *next;
            true
        })?;
        writer.merge::<Timed>(runs, is_closing, Row::absorb)?;
        writer.merge::<Span>(runs, is_closing, Row::absorb)?;
        writer.merge::<Linked>(runs, is_closing, Row::absorb)?;
        writer.finish_as(Some((object, &self.tables)))
    }

    /// [Checks](Table::check) all its tables, past the page cache. Of a stub it reads nothing in the archive.
    pub fn check(&self, go_on: &mut dyn FnMut(u32) -> bool) -> Result<()> {
        if let Medium::File(file) = &self.source.medium {
            file.advise(Advice::Done);
        }
        self.tables.iter().try_for_each(|table| table.check(&self.source, go_on))
    }

    /// In a stub, only the tables that it keeps have rows.
    pub fn cursor<R: Row>(&self) -> Cursor<'_, R> {
        Cursor::new(&self.source, &self.tables[R::TABLE])
    }

    /// One run in place of some consecutive ones. It gives up if `is_closing` says so.
    pub fn merge(runs: &[Arc<Self>], sink: Sink, is_closing: &dyn Fn() -> bool) -> Result<Self> {
        let mut writer = RunWriter::new(Extent::of(runs), sink);
        writer.merge::<Posted>(runs, is_closing, Row::absorb)?;
        writer.merge::<Mention>(runs, is_closing, Row::absorb)?;
        writer.merge::<Timed>(runs, is_closing, Row::absorb)?;
        writer.merge::<Listed>(runs, is_closing, Row::absorb)?;
        writer.merge::<Span>(runs, is_closing, Row::absorb)?;
        writer.merge::<Linked>(runs, is_closing, Row::absorb)?;
        let merged = writer.finish()?;
        Ok(Self { made: runs.iter().map(|run| run.made).fold(merged.made, Instant::min), ..merged })
    }
}

/// Makes a run, one table at a time. A table that is not written is empty.
pub struct RunWriter {
    pub extent: Extent,
    sink: Sink,
    tables: [Table; TABLES],
}

impl RunWriter {
    pub fn new(extent: Extent, sink: Sink) -> Self {
        Self { extent, sink, tables: Default::default() }
    }

    /// The rows must ascend.
    pub fn table<R: Row>(&mut self, rows: impl IntoIterator<Item = R>) -> Result<()> {
        let mut table = TableWriter::new(&mut self.sink, self.extent.range.start);
        rows.into_iter().try_for_each(|row| table.push(row))?;
        self.tables[R::TABLE] = table.finish()?;
        Ok(())
    }

    /// Within a group, an earlier run's rows all come before a later one's. So only groups are compared.
    fn merge<R: Row>(
        &mut self,
        runs: &[Arc<Run>],
        is_closing: &dyn Fn() -> bool,
        absorb: impl Fn(&mut R, &R) -> bool,
    ) -> Result<()> {
        let mut table = TableWriter::new(&mut self.sink, self.extent.range.start);
        let (mut cursors, mut next) =
            (Vec::from_iter(runs.iter().map(|run| run.cursor::<R>())), BinaryHeap::new());
        for (nth, cursor) in cursors.iter_mut().enumerate() {
            cursor.seek((0, 0))?;
            next.extend(cursor.peek()?.map(|row| Reverse((row.key().0, nth))));
        }
        // The latest row waits here, since it may absorb the next.
        let (mut held, mut rows) = (None::<R>, 0);
        while let Some(mut least) = next.peek_mut() {
            let Reverse((group, nth)) = *least;
            let earlier = held.as_ref().filter(|held| held.key().0 == group).cloned();
            while let Some(mut row) = cursors[nth].next_in(group, u64::MAX)? {
                if let Some(earlier) = &earlier {
                    row = row.after(earlier);
                }
                if !held.as_mut().is_some_and(|held| held.key().0 == group && absorb(held, &row)) {
                    held.replace(row).map_or(Ok(()), |row| table.push(row))?;
                }
                rows += 1;
                if rows % ROWS_PER_CHECK == 0 && is_closing() {
                    return Err(IndexError::Closing);
                }
            }
            match cursors[nth].peek()? {
                Some(row) if row.key().0 > group => *least = Reverse((row.key().0, nth)),
                Some(_) => return Err(runs[nth].source.damaged()),
                None => _ = PeekMut::pop(least),
            }
        }
        held.map_or(Ok(()), |row| table.push(row))?;
        self.tables[R::TABLE] = table.finish()?;
        Ok(())
    }

    pub fn finish(self) -> Result<Run> {
        self.finish_as(None)
    }

    fn finish_as(mut self, archived: Option<(Object, &[Table; TABLES])>) -> Result<Run> {
        let format = if archived.is_some() { HASHED_FORMAT } else { FORMAT };
        let head = self.sink.block(&codec::encode(&(format, &self.extent, &self.tables, archived)))?;
        let (medium, bytes) = self.sink.finish(&head.len.to_le_bytes())?;
        let source = Source { name: self.extent.name(), medium };
        Ok(Run { extent: self.extent, source, bytes, made: Instant::now(), tables: self.tables, whole: None })
    }
}

/// Those of some ascending runs that have anything of a range.
pub fn within(runs: &[Arc<Run>], range: Range<u64>) -> &[Arc<Run>] {
    let runs = &runs[..runs.partition_point(|run| run.range().start < range.end)];
    &runs[runs.partition_point(|run| run.range().end <= range.start)..]
}
