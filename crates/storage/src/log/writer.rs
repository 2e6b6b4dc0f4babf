//! Appends to the log. Votes wait for this, so a batch of records costs one write and at most one sync.

use std::ops::Range;
use std::sync::Arc;

use epochal_ledger::Tip;
use epochal_protocol::{
    Block, BlockId, CertifiedCheckpoint, CommitProof, Content, Entry, LedgerHead, Position,
};
use parking_lot::RwLock;

use crate::StoreError;
use crate::data_dir::{DataDir, SegmentFile};
use crate::disk::frame::Frames;
use crate::error::Result;
use crate::log::catalog::Segment;
use crate::log::index::OpenIndex;
use crate::log::record::{Head, LogRecord, Step};
use crate::log::remains;
use crate::task::Committed;

/// Beyond this many, the log lane files the checkpoints itself.
const MAX_UNFILED_CHECKPOINTS: usize = 32;
/// Beyond this, the log is synced unasked, since a segment can end only at a sync.
const MAX_UNSYNCED_BYTES: u64 = 64 << 20;

/// The writer of the newest segment. It owns the head, and the blocks that may yet commit.
pub struct Log {
    dir: Arc<DataDir>,
    segment: SegmentFile,
    frames: Frames,
    /// Where the preamble ends.
    begun: u64,
    /// How many bytes after that fill the segment.
    room: u64,
    /// Where the last frame ends that is worth a sync, which a witness is not.
    wanted: u64,
    index: Arc<RwLock<OpenIndex>>,
    head: Option<Head>,
    /// The blocks above the floor, each with its offset in this segment.
    blocks: Vec<(BlockId, u64, Block)>,
    /// The segment before, which recovery falls back on until this one has been synced.
    previous: Option<Segment>,
}

impl Log {
    /// Begins a segment that depends on no other: it repeats the head, the uncommitted blocks and the unfiled
    /// checkpoints.
    pub fn begin(
        dir: Arc<DataDir>,
        segment: SegmentFile,
        head: Option<Head>,
        blocks: impl IntoIterator<Item = (BlockId, Block)>,
    ) -> Self {
        let start = head.as_ref().map(|head| head.tip.frontier.clone()).unwrap_or_default();
        let mut log = Self {
            frames: Frames::marked(segment.name.marker),
            segment,
            begun: 0,
            room: dir.options().segment_bytes.saturating_sub(dir.options().stagger_bytes),
            wanted: 0,
            index: Arc::new(RwLock::new(OpenIndex::new(start))),
            head,
            blocks: Vec::new(),
            previous: None,
            dir,
        };
        blocks.into_iter().for_each(|(id, block)| log.append(id, block));
        for checkpoint in log.dir.checkpoints().unfiled() {
            log.push(&LogRecord::Checkpoint(checkpoint));
        }
        log.push(&LogRecord::Begin(log.head.clone().map(Box::new)));
        log.begun = log.frames.end();
        log
    }

    /// The head, and the blocks above it.
    pub fn end(&self) -> Option<(&Head, Vec<Block>)> {
        Some((self.head.as_ref()?, self.blocks.iter().map(|(.., block)| block.clone()).collect()))
    }

    /// Buffers a block, unless this segment already holds it.
    pub fn append(&mut self, id: BlockId, block: Block) {
        if self.blocks.iter().all(|(held, ..)| *held != id) {
            let offset = self.push(&LogRecord::Block(Box::new(block.clone())));
            self.blocks.push((id, offset, block));
        }
    }

    /// Where the log stands, or `None` if the node has never had a state.
    pub fn head(&self) -> Option<&Head> {
        self.head.as_ref()
    }

    /// The blocks that may yet commit, in the order that they were appended.
    pub fn blocks(&self) -> Vec<Block> {
        self.blocks.iter().map(|(.., block)| block.clone()).collect()
    }

    /// Buffers a checkpoint, unless it is already held.
    pub fn keep(&mut self, checkpoint: Arc<CertifiedCheckpoint>) -> Result<()> {
        if self.dir.checkpoints().add(&checkpoint) {
            self.push(&LogRecord::Checkpoint(checkpoint));
        }
        if self.dir.checkpoints().unfiled().len() > MAX_UNFILED_CHECKPOINTS {
            self.dir.checkpoints().file()?;
        }
        Ok(())
    }

    /// Buffers one record for these executions, which must follow the head, and advances the head.
    pub fn commit(&mut self, Committed { executions, commit_proof }: &Committed) -> Result<()> {
        let earlier = self.head.as_ref().ok_or(StoreError::Misuse("commit before there was a state"))?;
        let mut tip = earlier.tip.clone();
        let mut steps = Vec::with_capacity(executions.len());
        for (id, execution) in executions {
            if *execution.new_nodes.before() != tip.frontier {
                return Err(StoreError::Misuse("commit entries that do not follow the log"));
            }
            tip = Tip { ledger_head: execution.ledger_head, frontier: execution.new_nodes.after().clone() };
            self.index.write().add(self.frames.end(), &execution.entries, &execution.new_nodes);
            if execution.entries.last().is_some_and(|entry| matches!(entry.content, Content::Close { .. })) {
                self.dir.catalog().set_last_close(execution.ledger_head.position);
            }
            let block = self.blocks.iter().find(|(held, ..)| Some(*held) == *id);
            let block = block.filter(|(.., block)| !is_padded(block, &execution.entries));
            steps.extend(Step::new(execution, block.map(|(_, offset, block)| (*offset, block))));
        }
        if let Some(&certified) = commit_proof.as_ref().and_then(CommitProof::ledger_head) {
            if certified != (LedgerHead { epoch: certified.epoch, time: certified.time, ..tip.ledger_head }) {
                return Err(StoreError::Misuse("commit under the commit proof of another ledger"));
            }
            tip.ledger_head = certified;
        }
        let head = Head::new(tip, commit_proof.clone(), Some(earlier));
        self.blocks.retain(|(_, _, block)| head.awaits(block.header()));
        self.push(&LogRecord::Commit(Box::new(head.clone()), steps));
        self.head = Some(head);
        Ok(())
    }

    /// Continues the log from a tip that state sync supplied, in a new segment. It has been synced when this
    /// returns. The blocks that it passes are kept as remains.
    pub fn rebase(&mut self, tip: Tip, commit_proof: CommitProof) -> Result<()> {
        self.write(true)?;
        let skipped = self.head.as_ref().map_or(0, |head| head.position().0)..tip.ledger_head.position.0;
        remains::keep_blocks(&self.dir, self.segment.name, skipped, self.blocks())?;
        let head = Head::new(tip, Some(commit_proof), self.head.as_ref());
        self.blocks.retain(|(_, _, block)| head.awaits(block.header()));
        self.dir.catalog().set_last_close(Position(0));
        self.head = Some(head);
        self.roll()?;
        self.write(true)?;
        self.dir.catalog().anchor_head();
        Ok(())
    }

    /// Ends a batch: writes what was buffered, syncs it if asked or if that is due, and updates the catalog.
    pub fn write(&mut self, sync: bool) -> Result<()> {
        // A damaged segment is repaired once it has ended, which takes two syncs. An observer asks for none.
        let leaves = self.index.read().leaves();
        let is_ending = self.is_suspect(leaves)
            || self.previous.as_ref().is_some_and(|previous| self.is_suspect(previous.leaves.clone()));
        let sync = sync || is_ending || self.frames.unsynced() > MAX_UNSYNCED_BYTES;
        if sync && !self.is_synced() {
            self.frames.sync(&*self.segment.file)?;
        } else {
            self.frames.write(&*self.segment.file)?;
        }
        let mut catalog = self.dir.catalog();
        self.head.iter().for_each(|head| catalog.set_written(&head.tip.ledger_head));
        if sync {
            catalog.mark_synced();
            if let Some(previous) = self.previous.take() {
                catalog.insert(previous);
            }
        }
        debug_assert!(catalog.synced() <= catalog.written(), "only what was written is synced");
        catalog.insert(Segment::growing(self.segment.name, &self.index));
        Ok(())
    }

    /// Does what can wait until the batch has been reported. After a sync it writes a witness, and starts a new
    /// segment if this one is full or damaged, or holds the close of an epoch.
    pub fn tidy(&mut self) -> Result<()> {
        if self.frames.unsynced() > 0 {
            return Ok(());
        }
        self.frames.push(&LogRecord::Witness);
        self.frames.write(&*self.segment.file)?;
        let leaves = self.index.read().leaves();
        // Only a closed segment has parity. A close adds no sync of its own, since votes would wait for that at a handover.
        let has_close = self.dir.catalog().has_close_after(leaves.start) && self.dir.has_spare();
        if has_close || self.is_suspect(leaves) || self.frames.end() - self.begun >= self.room {
            self.roll()?;
            // Every validator ends a segment at a close, so only the next one needs the stagger again.
            if !has_close {
                self.room = self.dir.options().segment_bytes;
            }
        }
        Ok(())
    }

    fn is_suspect(&self, leaves: Range<u64>) -> bool {
        !leaves.is_empty() && self.dir.catalog().is_suspect(leaves.start)
    }

    /// Starts the next segment. This one must have been synced. The new preamble is written with the next batch.
    fn roll(&mut self) -> Result<()> {
        debug_assert!(self.is_synced() && self.previous.is_none(), "a segment ends only at a sync");
        let segment = self.dir.next_log_segment(self.segment.name)?;
        let previous = Segment::finished(self.segment.name, self.index.clone());
        let blocks = self.blocks.drain(..).map(|(id, _, block)| (id, block));
        *self = Self::begin(self.dir.clone(), segment, self.head.take(), blocks);
        self.previous = Some(previous);
        Ok(())
    }

    fn push(&mut self, record: &LogRecord) -> u64 {
        let offset = self.frames.push(record);
        self.wanted = self.frames.end();
        offset
    }

    /// Whether everything but witnesses has been synced.
    pub fn is_synced(&self) -> bool {
        self.wanted + self.frames.unsynced() <= self.frames.end()
    }
}

/// Whether a block is mostly requests that were skipped. Its entries are then written whole, since to prove an entry takes
/// its 31 neighbours, and a Byzantine leader could otherwise make each of those cost the reading of a full block.
fn is_padded(block: &Block, entries: &[Entry]) -> bool {
    const TOLERATED_BYTES: usize = 64 << 10;
    let all: usize = block.payload.requests().iter().map(|request| request.bytes().len()).sum();
    let used: usize =
        entries.iter().filter_map(Entry::request).map(|(request, _)| request.bytes().len()).sum();
    all > TOLERATED_BYTES + 2 * used
}
