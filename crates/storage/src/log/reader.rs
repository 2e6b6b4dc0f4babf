//! Reads entries and receipts, and proves them in the log at any length.
//!
//! A proof takes its upper nodes from the indexes, and recomputes the lowest levels from the entries. What is
//! missing, damaged or out of reach gives `None`, so that the requester can go elsewhere; only a failure of the local
//! disk is an error.

use std::cell::OnceCell;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;

use epochal_ledger::grow_log_tree;
use epochal_protocol::log_tree::{Frontier, NewNodes, RangeProof, Subtree, cover};
use epochal_protocol::{CommitProof, Domain, Entry, Hash, Position, ProvedEntries, Receipt, RequestId};
use foldhash::fast::FixedState;

use crate::data_dir::DataDir;
use crate::disk::meter::Meter;
use crate::disk::{frame, parity};
use crate::error::Result;
use crate::file_names::{Kind, SegmentName};
use crate::log::catalog::{Segment, Stage};
use crate::log::index::{Index, LOWEST_KEPT_LEVEL, leaves_of};
use crate::log::record::{EntryRecord, Head, LogRecord, Step, Stretch};
use crate::{DiskFile, StoreError, Unserved, archive};

/// How many indexes, records and nodes of the log tree a reader caches.
const MAX_INDEXES: usize = 32;
const MAX_RECORDS: usize = 8;
const MAX_NODES: usize = 8192;

/// A page ends once it has read this many times the bytes that it may return. An entry can cost a whole block,
/// since a block's other requests may all have been skipped, so a bound on the output alone bounds nothing.
const MAX_READ_AMPLIFICATION: u64 = 4;
/// The leaves under the lowest node that an index keeps. To prove any of them takes all of them.
const GROUP_LEAVES: u64 = 1 << LOWEST_KEPT_LEVEL;

/// Serves one batch of reads, with caches that last no longer, so that it never keeps a repaired or deleted file
/// open for long.
pub struct Reader<'a> {
    dir: &'a DataDir,
    indexes: BTreeMap<SegmentName, Rc<Opened>>,
    /// What was lately read. The newest is last.
    records: Vec<Stretch>,
    /// The record that was decoded last, and where it lies. One commit can cover many blocks.
    decoded: Option<(SegmentName, u64, Rc<EntryRecord>)>,
    nodes: HashMap<Subtree, Hash, FixedState>,
    /// The group of entries that was hashed last, by its number, as a tree of its own.
    group: Option<(u64, NewNodes)>,
    meter: Meter,
    /// Whether the proof being built has used the catalog's bridge.
    bridged: bool,
    /// Whether it has drawn on a segment that is not [proved](super::lineage). Its caches may then hold anything.
    is_in_doubt: bool,
    /// The length and the root of the log against which it last verified a proof.
    verified_under: Option<(u64, Hash)>,
}

struct Opened {
    segment: Segment,
    index: Index,
    start: Frontier,
    /// The segment itself, once an entry has been wanted.
    file: OnceCell<Arc<dyn DiskFile>>,
}

enum Unreadable {
    /// In a gap, or damaged. The requester can go elsewhere.
    Missing,
    Failed(StoreError),
}

impl<'a> Reader<'a> {
    /// A reader with empty caches.
    pub fn new(dir: &'a DataDir) -> Self {
        Self {
            dir,
            indexes: BTreeMap::new(),
            records: Vec::new(),
            decoded: None,
            nodes: HashMap::default(),
            group: None,
            meter: Meter::default(),
            bridged: false,
            is_in_doubt: false,
            verified_under: None,
        }
    }

    /// The bytes of segments and indexes that this reader has read, from the disk or the archive.
    pub fn bytes_read(&self) -> u64 {
        self.meter.total()
    }

    /// Counts bytes that were read elsewhere for the same batch.
    pub fn count_bytes(&self, bytes: u64) {
        self.meter.add(bytes);
    }

    /// Whether the entry at this leaf is in a record that was lately read.
    pub fn has_read(&self, leaf: u64) -> bool {
        self.records.iter().any(|stretch| stretch.leaves().contains(&leaf))
    }

    /// Whether the entry at this leaf is on this node's own disk.
    pub fn is_local(&self, leaf: u64) -> bool {
        self.holding(leaf).is_some_and(|segment| !matches!(segment.stage, Stage::Pruned))
    }

    /// The entry at this leaf, with no proof, if it is on this node's own disk.
    pub fn local_entry(&mut self, leaf: u64) -> Result<Option<Entry>> {
        if self.is_local(leaf) { or_none(self.entry(leaf)) } else { Ok(None) }
    }

    /// The same from its disk or its own archive.
    pub fn held_entry(&mut self, leaf: u64) -> Result<Option<Entry>> {
        or_none(self.entry(leaf))
    }

    /// The hashes that cover some leaves, if they follow from this node's own segments. It must hold the leaf `beside`, which is
    /// the next after them or the last before.
    pub fn held_cover(&mut self, leaves: Range<u64>, beside: u64) -> Result<Option<Vec<Hash>>> {
        let Some(near) = self.holding(beside) else { return Ok(None) };
        self.bridged = false;
        let hashes = self.open(near).and_then(|near| {
            let hash_of = |subtree: Subtree| {
                if subtree.level < LOWEST_KEPT_LEVEL {
                    self.hash_group(leaves_of(subtree).start / GROUP_LEAVES);
                }
                self.node(subtree, &near)
            };
            cover(leaves).map(hash_of).collect()
        });
        Ok(or_none(hashes)?.filter(|_| !self.bridged))
    }

    /// Whether the entry at this leaf is only in this node's archive.
    pub fn is_pruned(&self, leaf: u64) -> bool {
        self.holding(leaf).is_some() && !self.is_local(leaf)
    }

    /// A node of the log tree of length `len`, if it follows from this node's own segments alone.
    pub fn held_node(&mut self, subtree: Subtree, len: u64) -> Result<Option<Hash>> {
        let node = self.known_node(subtree, len)?;
        Ok(if self.bridged { None } else { node })
    }

    /// The same, if it follows from those and from the bridges, which nothing has verified.
    pub fn known_node(&mut self, subtree: Subtree, len: u64) -> Result<Option<Hash>> {
        let Some(last) = self.touching(len) else { return Ok(None) };
        self.bridged = false;
        or_none(self.open(last).and_then(|last| self.node(subtree, &last)))
    }

    /// The root of the log of length `len`, if this node holds the entry on either side of that.
    pub fn held_root(&mut self, len: u64) -> Result<Option<Hash>> {
        let Some(segment) = self.touching(len) else { return Ok(None) };
        self.root_in(segment, len)
    }

    /// The same, unless that root is seen not to lead to the head.
    pub fn unrefuted_root(&mut self, len: u64) -> Result<Option<Hash>> {
        or_none(self.root_to_verify_under(len))
    }

    /// The root of the log at a length that this segment reaches, by its word alone if the reader is new.
    pub fn root_in(&mut self, segment: Segment, len: u64) -> Result<Option<Hash>> {
        Ok(or_none(self.tree_in(segment, len))?.map(|tree| tree.root()))
    }

    /// The true root of the log at a length, if that is the head's or the segment that goes on from there is proved.
    pub fn root_after(&mut self, len: u64) -> Result<Option<Hash>> {
        let catalog = self.dir.catalog();
        let (head, next) = (catalog.head(), catalog.holding(len));
        let next = next.filter(|next| catalog.lineage.is_proved(next.name)).cloned();
        drop(catalog);
        match next {
            _ if len == head.0 => Ok(Some(head.1)),
            Some(next) => self.afresh().root_in(next, len),
            None => Ok(None),
        }
    }

    /// The root of the log at a length, if this node's segments show that it leads to a later `head` of this length and root.
    pub fn root_leading_to(&mut self, len: u64, head: (u64, Hash)) -> Result<Option<Hash>> {
        let Some(segment) = self.touching(len) else { return Ok(None) };
        let Some(tree) = or_none(self.tree_in(segment, len))? else { return Ok(None) };
        Ok((self.leads_to(&tree, head)? == Some(true)).then(|| tree.root()))
    }

    /// Whether a log tree grows into the one of this length and root, by the nodes that this node has. It is `None` if some are
    /// missing. A yes is a proof, but a no may be the fault of those nodes.
    pub fn leads_to(&mut self, tree: &Frontier, (len, root): (u64, Hash)) -> Result<Option<bool>> {
        let first = tree.leaves();
        let Some(near) = self.holding(first).or_else(|| self.touching(first)) else { return Ok(None) };
        self.bridged = false;
        let after =
            self.open(near).and_then(|near| cover(first..len).map(|it| self.node(it, &near)).collect());
        let before = tree.peaks().map(|(_, hash)| hash).collect();
        let proof = or_none(after)?.map(|after| RangeProof { before, after });
        Ok(proof.map(|proof| proof.verify(first, std::iter::empty(), len, &root).is_ok()))
    }

    /// Whether some consecutive entries that it has read are seen not to be this log's.
    pub fn refutes(&mut self, entries: &[Entry]) -> Result<bool> {
        let Some(first) = entries.first().filter(|_| self.is_in_doubt) else { return Ok(false) };
        let (first, head) = (first.position.0 - 1, self.dir.catalog().head());
        let Some(segment) = self.holding(first) else { return Ok(true) };
        let Some(before) = or_none(self.tree_in(segment, first))? else { return Ok(false) };
        let is_refuted = self.leads_to(grow_log_tree(before, entries).after(), head)? == Some(false);
        self.doubt_unless(!is_refuted);
        Ok(is_refuted)
    }

    /// A reader with empty caches, whose bytes count as this one's.
    fn afresh(&self) -> Self {
        Self { meter: self.meter.clone(), ..Self::new(self.dir) }
    }

    /// Has the fault sought after a proof has failed, unless a bridge may explain that.
    fn doubt_unless(&self, holds: bool) {
        if !holds && !self.bridged {
            self.dir.catalog().lineage.raise_doubt();
        }
    }

    /// Finds and proves a batch of receipts, and calls `answer` for each.
    ///
    /// After a crash every client asks at once. So all are looked up in one pass, and then proved in the order of
    /// the log, which reads each record once.
    pub fn receipts<Tag>(
        &mut self,
        mut wanted: Vec<(Tag, RequestId, CommitProof)>,
        mut answer: impl FnMut(Tag, Result<Receipt, Unserved>),
    ) -> Result<()> {
        let (leaves, otherwise) = self.find(wanted.iter().map(|(_, id, _)| *id).collect())?;
        // The newest go first, as their callers are the likeliest to be waiting still.
        wanted.sort_by_cached_key(|(_, id, _)| Reverse(leaves.get(id).copied()));
        for (tag, id, commit_proof) in wanted {
            let position = leaves.get(&id).map(|leaf| Position(leaf + 1));
            let proved = match position.zip(commit_proof.ledger_head()) {
                Some((position, under)) => self.proved_entries(position, under.position, 1, 0)?,
                None => None,
            };
            let receipt = |ProvedEntries { mut entries, proof }| {
                Some(Receipt { entry: entries.pop()?, proof, commit_proof })
            };
            answer(tag, proved.and_then(receipt).ok_or(position.map_or(otherwise, Unserved::At)));
        }
        Ok(())
    }

    /// Reads at least one entry from `from` on, and proves them in the log of length `under`.
    ///
    /// The budget is at least twice what the first entry costs. Beyond that it reads at most three groups of entries: those at the two ends of the page, and the
    /// one at the end of the log, from all of which the proof's lowest levels are recomputed.
    pub fn proved_entries(
        &mut self,
        from: Position,
        under: Position,
        limit: usize,
        max_bytes: usize,
    ) -> Result<Option<ProvedEntries>> {
        if from.0 == 0 || from > under || under > self.dir.catalog().written() {
            return Ok(None);
        }
        let first = from.0 - 1;
        let (mut entries, mut bytes) = (Vec::new(), 0);
        let budget = (max_bytes as u64).saturating_mul(MAX_READ_AMPLIFICATION);
        let before = self.bytes_read();
        let mut spent_at = before.saturating_add(budget);
        for leaf in (first..under.0).take(limit.max(1)) {
            // To stop inside a group would save nothing, and the next page would read that group again.
            if leaf > first && leaf.is_multiple_of(GROUP_LEAVES) && self.bytes_read() >= spent_at {
                break;
            }
            let Some(entry) = or_none(self.entry(leaf))? else { break };
            // The next page would have to pay for a large record again, so this one may read as much once more.
            if leaf == first {
                spent_at = spent_at.max(2 * self.bytes_read() - before);
            }
            bytes += borsh::object_length(&entry)?;
            if bytes > max_bytes && !entries.is_empty() {
                break;
            }
            entries.push(entry);
        }
        let end = first + entries.len() as u64;
        let mut proof = or_none(self.prove(first..end, under.0, &entries))?;
        // A gap that begins inside a group can leave just that group without a proof.
        let last_group = end - end % GROUP_LEAVES;
        if proof.is_none() && first < last_group && last_group < end {
            entries.truncate((last_group - first) as usize);
            proof = or_none(self.prove(first..last_group, under.0, &entries))?;
        }
        Ok(proof.map(|proof| ProvedEntries { entries, proof }))
    }

    /// Reads these leaves, until it has read so many bytes, only to find damage. Gives the first that it has not read, or
    /// `None` if one cannot be read.
    pub fn scrub(&mut self, leaves: Range<u64>, max_bytes: u64) -> Result<Option<u64>> {
        for leaf in leaves.clone() {
            if self.bytes_read() >= max_bytes {
                return Ok(Some(leaf));
            } else if or_none(self.entry(leaf))?.is_none() {
                return Ok(None);
            }
        }
        Ok(Some(leaves.end))
    }

    /// The record of the commit that added a leaf, if this node logged one.
    pub fn commit_holding(&mut self, leaf: u64) -> Result<Option<(Box<Head>, Vec<Step>)>> {
        let Some(segment) = self.holding(leaf).filter(|segment| segment.name.kind == Kind::Log) else {
            return Ok(None);
        };
        let record = self.open(segment).and_then(|opened| {
            let (_, offset) = self.check(&opened.segment, opened.index.record(leaf))?;
            self.read_from(&opened, |file| frame::load(file, offset))
        });
        Ok(match or_none(record)? {
            Some(LogRecord::Commit(head, steps)) => Some((head, steps)),
            _ => None,
        })
    }

    /// The leaf of each request that has one. It searches the newest segments first, where nearly every resent
    /// request is. It also says why the others have none.
    fn find(&mut self, ids: BTreeSet<RequestId>) -> Result<(BTreeMap<RequestId, u64>, Unserved)> {
        let (repairs, mut is_thorough) = (self.dir.catalog().repairs_done(), true);
        let (mut sought, mut found) = (Vec::from_iter(ids), BTreeMap::new());
        let (mut below, mut entered) = (self.dir.catalog().written().0, BTreeSet::new());
        'search: while let Some(last) = below.checked_sub(1).filter(|_| !sought.is_empty()) {
            let summaries: Vec<_> = self.dir.catalog().summaries_over(last).collect();
            for summary in summaries {
                if entered.insert(summary.name()) && !summary.may_hold(self.dir, &sought)? {
                    below = summary.leaves.start;
                    continue 'search;
                }
            }
            let Some(segment) = self.dir.catalog().at_or_before(last).cloned() else { break };
            below = segment.leaves.start;
            let here = self
                .open(segment)
                .and_then(|opened| self.check(&opened.segment, opened.index.find(&sought).map(Some)));
            let here = or_none(here)?;
            is_thorough &= here.is_some();
            found.extend(here.into_iter().flatten());
            sought.retain(|id| !found.contains_key(id));
        }
        is_thorough &= repairs.is_some() && repairs == self.dir.catalog().repairs_done();
        Ok((found, if is_thorough { Unserved::NotFound } else { Unserved::Unsearched }))
    }

    fn prove(&mut self, leaves: Range<u64>, len: u64, entries: &[Entry]) -> Result<RangeProof, Unreadable> {
        let home = self.holding(leaves.start).filter(|_| !leaves.is_empty()).ok_or(Unreadable::Missing)?;
        let home = self.open(home)?;
        self.bridged = false;
        self.hash_group(leaves.start / GROUP_LEAVES);
        let proof = RangeProof::build(leaves.clone(), len, |subtree| self.node(subtree, &home))?;
        // A bridge may come from a proof under too short a log, and then it is wrong.
        if self.bridged || self.is_in_doubt {
            let root = self.root_to_verify_under(len)?;
            let holds = proof.verify(leaves.start, entries.iter().map(Entry::hash), len, &root).is_ok();
            self.doubt_unless(holds);
            holds.then_some(()).ok_or(Unreadable::Missing)?;
        }
        Ok(proof)
    }

    /// The root of the log at a length, unless that is seen not to lead to the head. Across a gap with no bridge nothing can tell,
    /// and whoever asks under so old a root has a certificate for it.
    fn root_to_verify_under(&mut self, len: u64) -> Result<Hash, Unreadable> {
        let head = self.dir.catalog().head();
        if let Some((_, root)) =
            [Some(head), self.verified_under].into_iter().flatten().find(|it| it.0 == len)
        {
            return Ok(root);
        }
        let mut reader = self.afresh();
        let tree = reader.tree_in(self.touching(len).ok_or(Unreadable::Missing)?, len)?;
        if reader.is_in_doubt && reader.leads_to(&tree, head).map_err(Unreadable::Failed)? == Some(false) {
            reader.doubt_unless(false);
            return Err(Unreadable::Missing);
        }
        Ok(self.verified_under.insert((len, tree.root())).1)
    }

    /// The log tree at a length, from a segment that reaches it or begins there. So it rests on no bridge.
    fn tree_in(&mut self, segment: Segment, len: u64) -> Result<Frontier, Unreadable> {
        let last = self.open(segment)?;
        let peaks = cover(0..len).map(|peak| self.node(peak, &last)).collect::<Result<_, _>>()?;
        Frontier::new(len, peaks).ok_or(Unreadable::Missing)
    }

    fn touching(&self, len: u64) -> Option<Segment> {
        let catalog = self.dir.catalog();
        len.checked_sub(1)
            .and_then(|last| catalog.holding(last))
            .or_else(|| catalog.next_start(len).filter(|next| next.leaves.start == len))
            .cloned()
    }

    /// Hashes a whole group at once, if all of it has been read. That is several times as fast as a node at a time.
    fn hash_group(&mut self, number: u64) {
        let leaves = number * GROUP_LEAVES..(number + 1) * GROUP_LEAVES;
        if self.group.as_ref().is_some_and(|(hashed, _)| *hashed == number) || !self.has_read(leaves.end - 1)
        {
            return;
        }
        let mut entries = Vec::with_capacity(GROUP_LEAVES as usize);
        entries.extend(leaves.map_while(|leaf| self.lately_read(leaf)));
        if entries.len() == GROUP_LEAVES as usize {
            self.group = Some((number, grow_log_tree(Frontier::default(), &entries)));
        }
    }

    fn node_of_group(&self, Subtree { level, index }: Subtree) -> Option<Hash> {
        let ((number, nodes), width) = (self.group.as_ref()?, GROUP_LEAVES >> level);
        let index = index.checked_sub(number * width).filter(|&index| index < width)?;
        nodes.get(Subtree { level, index })
    }

    fn lately_read(&self, leaf: u64) -> Option<Entry> {
        self.records.iter().rev().find_map(|stretch| stretch.entry(leaf))
    }

    /// A node of the log tree. It is cached, since neighbouring entries share nearly all of their proofs.
    fn node(&mut self, subtree: Subtree, near: &Rc<Opened>) -> Result<Hash, Unreadable> {
        if let Some(hash) = self.node_of_group(subtree).or_else(|| self.nodes.get(&subtree).copied()) {
            return Ok(hash);
        }
        let hash = self.work_out(subtree, near)?;
        if self.nodes.len() == MAX_NODES {
            self.nodes.clear();
        }
        if !self.bridged {
            self.nodes.insert(subtree, hash);
        }
        Ok(hash)
    }

    /// Looks up or recomputes a node. A node to the left of the entry being proved is either in that entry's
    /// segment, `near`, or a peak of the tree before it, so a gap further back does not matter.
    fn work_out(&mut self, subtree: Subtree, near: &Rc<Opened>) -> Result<Hash, Unreadable> {
        let peak_before =
            |opened: &Opened| opened.start.peaks().find(|peak| peak.0 == subtree).map(|peak| peak.1);
        if let Some(hash) = peak_before(near) {
            return Ok(hash);
        }
        let last = leaves_of(subtree).end - 1;
        let held =
            if near.segment.leaves.contains(&last) { Some(near.segment.clone()) } else { self.holding(last) };
        let near = match held {
            Some(_) if subtree.level == 0 => return Ok(self.entry(last)?.hash()),
            Some(segment) if subtree.level >= LOWEST_KEPT_LEVEL => return self.kept_node(subtree, segment),
            Some(segment) => self.open(segment)?,
            None => {
                let next = self.dir.catalog().next_start(last).cloned();
                if let Some(hash) =
                    next.map(|next| self.open(next)).transpose()?.and_then(|next| peak_before(&next))
                {
                    return Ok(hash);
                }
                if let Some(hash) = self.dir.catalog().bridge_node(subtree) {
                    self.bridged = true;
                    return Ok(hash);
                }
                near.clone()
            }
        };
        let level = subtree.level.checked_sub(1).ok_or(Unreadable::Missing)?;
        let left = self.node(Subtree { level, index: 2 * subtree.index }, &near)?;
        Ok(Domain::LOG_NODE.join(&left, &self.node(Subtree { level, index: 2 * subtree.index + 1 }, &near)?))
    }

    fn kept_node(&mut self, subtree: Subtree, segment: Segment) -> Result<Hash, Unreadable> {
        let cache = matches!(segment.stage, Stage::Pruned).then_some(self.dir.archive_cache());
        if let Some(hash) = cache.and_then(|cache| cache.node(subtree)) {
            self.is_in_doubt |= !self.dir.catalog().lineage.is_proved(segment.name);
            return Ok(hash);
        }
        let opened = self.open(segment)?;
        let hash = self.check(&opened.segment, opened.index.node(subtree))?;
        cache.inspect(|cache| cache.keep_node(subtree, hash));
        Ok(hash)
    }

    fn entry(&mut self, leaf: u64) -> Result<Entry, Unreadable> {
        if let Some(entry) = self.lately_read(leaf) {
            return Ok(entry);
        }
        let opened = self.open(self.holding(leaf).ok_or(Unreadable::Missing)?)?;
        let segment = &opened.segment;
        let (_, offset) = self.check(segment, opened.index.record(leaf))?;
        let decoded = match &self.decoded {
            Some((name, at, decoded)) if (*name, *at) == (segment.name, offset) => decoded.clone(),
            _ => Rc::new(self.read_from(&opened, |file| EntryRecord::read(file, offset))?),
        };
        let record = self.read_from(&opened, |file| decoded.stretch(file, leaf))?;
        self.decoded = Some((segment.name, offset, decoded));
        let entry =
            self.check(segment, Ok(record.entry(leaf).filter(|entry| entry.position.0 == leaf + 1)))?;
        if self.records.len() == MAX_RECORDS {
            self.records.remove(0);
        }
        self.records.push(record);
        Ok(entry)
    }

    /// Reads something that a segment's own file must hold, and mends the file if need be. A pruned one is mended as it is fetched.
    fn read_from<T>(
        &self,
        opened: &Opened,
        read: impl Fn(&dyn DiskFile) -> Result<Option<T>>,
    ) -> Result<T, Unreadable> {
        let (segment, file) = (&opened.segment, self.file(opened)?);
        let found = match read(&**file) {
            // The parity of a suspect has been tried.
            Ok(None) if !self.dir.catalog().is_suspect(segment.leaves.start) => {
                parity::read_or_mend(self.dir.disk(), &segment.name.to_string(), || read(&**file))
            }
            found => found,
        };
        self.check(segment, found)
    }

    fn file<'b>(&self, opened: &'b Opened) -> Result<&'b Arc<dyn DiskFile>, Unreadable> {
        if let Some(file) = opened.file.get() {
            return Ok(file);
        }
        let segment = &opened.segment;
        let file = archive::open(self.dir, segment, &segment.name.to_string(), &self.meter);
        let file = self.check(segment, file.map(Some))?;
        Ok(opened.file.get_or_init(|| file))
    }

    fn holding(&self, leaf: u64) -> Option<Segment> {
        self.dir.catalog().holding(leaf).cloned()
    }

    fn open(&mut self, segment: Segment) -> Result<Rc<Opened>, Unreadable> {
        if let Some(opened) = self.indexes.get(&segment.name) {
            return Ok(opened.clone());
        }
        self.is_in_doubt |= !self.dir.catalog().lineage.is_proved(segment.name);
        let index = match segment.open_index() {
            Some(index) => Index::Open(index.clone()),
            None => {
                let file = archive::open(self.dir, &segment, &segment.index_name(), &self.meter);
                self.check(&segment, file.and_then(Index::sealed).map(Some))?
            }
        };
        if self.indexes.len() == MAX_INDEXES {
            self.indexes.clear();
        }
        let opened = Rc::new(Opened { start: index.start(), index, segment, file: OnceCell::new() });
        self.indexes.insert(opened.segment.name, opened.clone());
        Ok(opened)
    }

    /// Unwraps something that the segment must hold. If it does not, the segment is marked for repair.
    fn check<T>(&self, segment: &Segment, read: Result<Option<T>>) -> Result<T, Unreadable> {
        match read {
            Ok(Some(value)) => Ok(value),
            Ok(None) | Err(StoreError::Damaged(_)) => {
                self.dir.catalog().suspect(segment);
                Err(Unreadable::Missing)
            }
            Err(error @ StoreError::Archive(_)) => {
                tracing::warn!("{error}");
                Err(Unreadable::Missing)
            }
            Err(error) => Err(Unreadable::Failed(error)),
        }
    }
}

fn or_none<T>(read: Result<T, Unreadable>) -> Result<Option<T>> {
    match read {
        Ok(value) => Ok(Some(value)),
        Err(Unreadable::Missing) => Ok(None),
        Err(Unreadable::Failed(error)) => Err(error),
    }
}
