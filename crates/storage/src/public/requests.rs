//! An index by request, kept in each public archive beside its volumes, so that a receipt can be found by its sender and
//! sequence when no node holds the entry.
//!
//! The index of a volume gives each request's leaf. That of a run of 16 volumes, or of 16 such runs, gives only the sequences
//! that each sender used, as a node's own summaries do. So a search enters one run of each tier.
//!
//! An index is only a hint. What it leads to is proved like any other entry, and the archives take turns in a search, so
//! one that lies costs about as many lookups as a true one needs.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use epochal_ledger::HistoryPolicy;
use epochal_protocol::{CommitProof, Position, ProvedEntries, Receipt, RequestId, Sender};

use super::reading::{self, Fault, PART_BYTES};
use super::volume::Layout;
use crate::archive::Remote;
use crate::data_dir::{DataDir, PublicArchive};
use crate::disk::frame;
use crate::disk::meter::Meter;
use crate::disk::sorted_table::{self, Cursor, SortedTable, TableWriter};
use crate::error::Result;
use crate::file_names::UNFINISHED;
use crate::log::reader::Reader;
use crate::log::sender_ranges;
use crate::{Archive, StoreError};

const FAN_OUT: u64 = 16;
/// A run of the highest tier has 16 million volumes.
const TOP_TIER: u32 = 6;
/// No true index is larger, with a row for each of ten million senders.
const MAX_INDEX_BYTES: u64 = 256 << 20;
/// The most indexes that one search opens in one archive. That is four whole descents.
const MAX_OPENED: u32 = 4 * (TOP_TIER + 1) * FAN_OUT as u32;
/// A lookup in a true index reads its first frame, its head and a frame of each table, which is at most eight chunks.
const MAX_LOOKUP_BYTES: u64 = 4 << 20;
/// The most that one search reads from one archive. That is more than a whole descent of such lookups.
const MAX_SEARCH_BYTES: u64 = 512 << 20;
/// How many indexes a search opens in one archive before the next has its turn.
const OPENED_IN_A_TURN: u32 = FAN_OUT as u32;

/// Each sender's sequences and, for a single volume, each request's leaf.
type Head = (SortedTable<RequestId>, SortedTable<RequestId>);
type Senders = Vec<sender_ranges::Run>;

/// The `nth` run of `FAN_OUT` to the power of `tier` volumes.
#[derive(Clone, Copy)]
struct Run {
    tier: u32,
    nth: u64,
}

impl Run {
    /// The runs that hold a volume, from the lowest tier up.
    fn around(volume: u64) -> impl Iterator<Item = Self> {
        (0..=TOP_TIER).map(move |tier| Self { tier, nth: volume / FAN_OUT.pow(tier) })
    }

    fn volumes(self) -> Range<u64> {
        self.nth * FAN_OUT.pow(self.tier)..(self.nth + 1) * FAN_OUT.pow(self.tier)
    }

    fn parts(self) -> impl Iterator<Item = Self> {
        (self.nth * FAN_OUT..(self.nth + 1) * FAN_OUT).map(move |nth| Self { tier: self.tier - 1, nth })
    }

    fn name(self, layout: Layout) -> String {
        format!("volumes-{}-{}-{:012}.requests", layout.level, self.tier, self.nth)
    }

    /// Reads from this run's index, and counts the bytes. Gives `None` if that is missing or damaged, or would take more than
    /// `max_bytes`. It fails only if the archive is out of reach, or the index is in another format.
    fn read<T>(
        self,
        archive: &Arc<dyn Archive>,
        layout: Layout,
        (meter, max_bytes): (&Meter, u64),
        read: impl FnOnce(Head, &Remote) -> Result<T>,
    ) -> Result<Option<T>, Fault> {
        let size = archive.size_of(&self.name(layout)).map_err(Fault::Unreachable)?;
        let Some(size) = size.filter(|&size| size <= MAX_INDEX_BYTES) else { return Ok(None) };
        let file = Remote::unchecked(archive.clone(), self.name(layout), size).limited(meter, max_bytes);
        match sorted_table::read_head(&file).and_then(|head| read(head, &file)) {
            Err(error @ (StoreError::Archive(_) | StoreError::Format(_))) => Err(error.into()),
            found => Ok(found.ok()),
        }
    }
}

/// Checks for the indexes of one archive and, if this node publishes there, uploads those that it lacks.
pub struct Indexer<'a> {
    pub dir: &'a DataDir,
    pub layout: Layout,
    pub public: &'a PublicArchive,
    /// The archive's place among the options.
    pub nth: usize,
    pub policy: &'a HistoryPolicy,
}

impl Indexer<'_> {
    /// Whether the archive has the index of this volume, and of each run round it that `is_due`, given the run's volumes.
    pub fn ensure(&self, volume: u64, is_due: impl Fn(Range<u64>) -> bool) -> Result<bool, Fault> {
        for run in Run::around(volume).take_while(|run| is_due(run.volumes())) {
            let size = self.public.archive.size_of(&run.name(self.layout)).map_err(Fault::Unreachable)?;
            if size.is_none() && !(self.public.is_published_to && self.publish(run)?.is_some()) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Reads back the indexes of the runs that end with this volume, and replaces those that are missing or have rotted.
    pub fn scrub(&self, volume: u64) -> Result<(), Fault> {
        for run in Run::around(volume).take_while(|run| run.volumes().end == volume + 1) {
            if self.read(run, |_, file| frame::is_whole(file))? != Some(true) {
                tracing::warn!("the public archive {} has lost {}", self.public.name, run.name(self.layout));
                self.publish(run)?;
            }
        }
        Ok(())
    }

    /// Reads as much as all of an index, and its head besides.
    fn read<T>(&self, run: Run, read: impl FnOnce(Head, &Remote) -> Result<T>) -> Result<Option<T>, Fault> {
        run.read(&self.public.archive, self.layout, (&Meter::default(), 2 * MAX_INDEX_BYTES), read)
    }

    /// Builds and uploads an index, and gives its senders. `None` if some of its entries cannot be read.
    fn publish(&self, run: Run) -> Result<Option<Senders>, Fault> {
        let (mut senders, mut leaves) = (Senders::new(), BTreeMap::new());
        if run.tier == 0 {
            let Some(found) = self.requests_in(run.nth).map_err(Fault::Disk)? else { return Ok(None) };
            leaves = found;
            add_sequences(&mut senders, leaves.keys().map(|&id| (id, id.sequence)));
        } else {
            for part in run.parts() {
                let rows = match self.read(part, |(senders, _), file| senders.rows(file))? {
                    Some(rows) => rows,
                    None => match self.publish(part)? {
                        Some(rebuilt) => rebuilt,
                        None => return Ok(None),
                    },
                };
                add_sequences(&mut senders, rows);
            }
        }
        let mut writer = TableWriter::new();
        let head: Head = (writer.table(senders.iter().copied()), writer.table(leaves.into_iter()));
        let scratch = format!("requests-{}{UNFINISHED}", self.nth);
        let file = writer.finish(&head, self.dir.disk(), &scratch).and_then(|()| self.dir.open(&scratch));
        let file = file.map_err(Fault::Disk)?;
        self.public.archive.put(&run.name(self.layout), &*file).map_err(Fault::Unreachable)?;
        Ok(Some(senders))
    }

    /// The leaf of each request in a volume. `None` if it cannot be read, unless it is waived.
    fn requests_in(&self, volume: u64) -> Result<Option<BTreeMap<RequestId, u64>>> {
        let (Range { start: mut next, end }, mut found) = (self.layout.leaves(volume), BTreeMap::new());
        let (mut reader, under) = (Reader::new(self.dir), self.dir.catalog().synced());
        while next < end {
            let (from, limit) = (Position(next + 1), (end - next) as usize);
            let Some(page) =
                reading::proved_entries(self.dir, &mut reader, from, under, limit, PART_BYTES as usize)?
            else {
                return Ok(self.policy.waives(&(from..Position(end + 1))).then_some(found));
            };
            next += page.entries.len() as u64;
            let ids =
                page.entries.iter().filter_map(|entry| Some((entry.request()?.0.id(), entry.position.0 - 1)));
            found.extend(ids.filter(|(id, _)| !matches!(id.sender, Sender::Node(_))));
        }
        Ok(Some(found))
    }
}

fn add_sequences(senders: &mut Senders, more: impl IntoIterator<Item = sender_ranges::Run>) {
    senders.extend(more);
    sender_ranges::merge(senders, sender_ranges::MAX_RUNS);
}

/// Looks for a request's receipt in the public archives, if this node lacks any entry up to the `archived` position.
pub fn find_receipt(
    dir: &DataDir,
    reader: &mut Reader,
    archived: Position,
    id: RequestId,
    commit_proof: CommitProof,
) -> Result<Option<Receipt>> {
    let (layout, archives) = (Layout { level: dir.options().volume_level }, &dir.options().public_archives);
    let has_hole = dir.catalog().holes().next().is_some_and(|hole| hole.start < archived.0);
    let Some(under) = commit_proof.ledger_head().filter(|_| has_hole).map(|head| head.position) else {
        return Ok(None);
    };
    let begin = |nth: usize| Search {
        archive: &archives[nth].archive,
        layout,
        volumes: archived.0 / layout.entries(),
        id,
        unopened: vec![Run { tier: TOP_TIER, nth: 0 }],
        opened: 0,
        meter: Meter::default(),
    };
    let mut searches = VecDeque::from_iter(dir.archive_order().ranked(archives.len()).into_iter().map(begin));
    while let Some(mut search) = searches.pop_front() {
        let leaf = match search.take_turn() {
            Ok(Some(leaf)) => leaf,
            Ok(None) if !search.is_over() => {
                searches.push_back(search);
                continue;
            }
            _ => continue,
        };
        let proved = reading::proved_entries(dir, reader, Position(leaf.saturating_add(1)), under, 1, 0)?;
        if let Some(ProvedEntries { mut entries, proof }) = proved
            && let Some(entry) = entries.pop()
            && entry.request().is_some_and(|(request, _)| request.id() == id)
        {
            return Ok(Some(Receipt { entry, proof, commit_proof }));
        }
    }
    Ok(None)
}

/// A search of one archive's indexes, newest first.
struct Search<'a> {
    archive: &'a Arc<dyn Archive>,
    layout: Layout,
    /// How many volumes have been indexed.
    volumes: u64,
    id: RequestId,
    /// The runs that may hold the request. The last is opened next.
    unopened: Vec<Run>,
    opened: u32,
    meter: Meter,
}

impl Search<'_> {
    fn is_over(&self) -> bool {
        self.unopened.is_empty() || self.opened >= MAX_OPENED || self.meter.total() >= MAX_SEARCH_BYTES
    }

    /// Opens a few more indexes, and gives the leaf at which they say that the request is. A run whose index is missing is
    /// searched part by part.
    fn take_turn(&mut self) -> Result<Option<u64>, Fault> {
        let (id, until) = (self.id, self.opened + OPENED_IN_A_TURN);
        while self.opened < until
            && !self.is_over()
            && let Some(run) = self.unopened.pop()
        {
            let mut said = None;
            if run.volumes().start >= self.volumes {
                continue;
            } else if run.volumes().end <= self.volumes {
                self.opened += 1;
                let budget = (&self.meter, MAX_LOOKUP_BYTES);
                said = run.read(self.archive, self.layout, budget, |(senders, leaves), file| {
                    let may_hold =
                        sender_ranges::covers(senders.floor(file, id, &mut Cursor::default())?, id);
                    let leaf = if may_hold { leaves.get_each::<u64>(file, &[id])?.pop() } else { None };
                    Ok((may_hold, leaf.map(|(_, leaf)| leaf)))
                })?;
            }
            match said.unwrap_or((true, None)) {
                (_, Some(leaf)) => return Ok(Some(leaf)),
                (true, None) if run.tier > 0 => self.unopened.extend(run.parts()),
                _ => {}
            }
        }
        Ok(None)
    }
}

#[cfg(test)]
mod tests {
    use epochal_protocol::{ClientId, Sequence};

    use super::*;
    use crate::FaultyDisk;

    const SENDER: Sender = Sender::Client(ClientId(0));
    const LAYOUT: Layout = Layout { level: 1 };

    /// Indexes volumes that each hold two sequences of one sender, and searches for the second of the first volume.
    fn finds_an_old_request(volumes: u64, sequences: impl Fn(u64) -> [u64; 2]) -> bool {
        let disk = FaultyDisk::new(0);
        let id = |sequence| RequestId { sender: SENDER, sequence: Sequence(sequence) };
        let runs = (0..volumes)
            .flat_map(|volume| Run::around(volume).filter(move |run| run.volumes().end == volume + 1));
        for run in runs {
            let held =
                run.volumes().flat_map(|volume| sequences(volume).map(id).into_iter().zip(2 * volume..));
            let held = BTreeMap::from_iter(held);
            let mut senders = Senders::new();
            add_sequences(&mut senders, held.keys().map(|&id| (id, id.sequence)));
            let mut writer = TableWriter::new();
            let leaves = held.into_iter().filter(|_| run.tier == 0);
            let head: Head = (writer.table(senders.into_iter()), writer.table(leaves));
            writer.finish(&head, &disk, &run.name(LAYOUT)).unwrap();
        }
        let archive: Arc<dyn Archive> = Arc::new(disk);
        let mut search = Search {
            archive: &archive,
            layout: LAYOUT,
            volumes,
            id: id(sequences(0)[1]),
            unopened: vec![Run { tier: TOP_TIER, nth: 0 }],
            opened: 0,
            meter: Meter::default(),
        };
        let mut turns = std::iter::from_fn(|| (!search.is_over()).then(|| search.take_turn().ok().flatten()));
        turns.find_map(|leaf| leaf) == Some(1)
    }

    /// One sequence of each volume was reserved at the start, as for a payment that is signed for later.
    fn reserved(volume: u64) -> [u64; 2] {
        [volume, 1000 + volume]
    }

    #[test]
    fn a_request_is_found_behind_many_volumes_in_order_or_a_few_that_are_not() {
        assert!(finds_an_old_request(512, |volume| [2 * volume, 2 * volume + 1]));
        assert!(finds_an_old_request(256, reserved));
    }

    #[test]
    fn so_it_is_behind_many_that_each_hold_an_earlier_and_a_later_sequence() {
        assert!(finds_an_old_request(512, reserved));
    }
}
