//! The records in a segment, one to a frame.
//!
//! A request is written once, in its block. A commit refers to that block, and adds only the outcomes and the
//! effects, so reading an entry takes both records.

use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use epochal_ledger::{Effects, Execution, Tip};
use epochal_protocol::compact::Skimmed;
use epochal_protocol::log_tree::Frontier;
use epochal_protocol::{
    Block, CertifiedCheckpoint, CommitProof, Content, Entry, Epoch, Header, Height, LedgerHead, Outcome,
    Payload, Position, Proposal, Request, Time,
};

use crate::DiskFile;
use crate::disk::frame::{self, Frame, HEADER_BYTES};
use crate::error::Result;

/// One record of a segment. The order of the variants is part of the format.
#[derive(BorshSerialize, BorshDeserialize)]
pub enum LogRecord {
    /// A valid block, which may or may not commit.
    Block(Box<Block>),
    /// A checkpoint that has no file of its own yet.
    Checkpoint(Arc<CertifiedCheckpoint>),
    /// Ends a log segment's preamble, which repeats the blocks and checkpoints that were still wanted.
    /// The head is ahead of the last segment's if the state was synced from peers, and absent until there is a state.
    Begin(Option<Box<Head>>),
    /// The new head, and the executions that led to it.
    Commit(Box<Head>, Vec<Step>),
    /// Whole entries, and the frontier of the log tree just before them.
    Fill(Frontier, Vec<Entry>),
    /// An empty record written after a sync. Its frame says how far the sync reached, which tells later corruption
    /// from a torn tail.
    Witness,
}

impl LogRecord {
    /// Whether a frame holds a block. It does not decode it, which would parse every request.
    pub fn is_block(frame: &Frame) -> bool {
        frame.body().first() == Some(&0)
    }

    /// A block's requests, unparsed.
    fn requests_in(frame: Frame) -> Option<Skimmed> {
        Self::is_block(&frame).then(|| Self::requests_of(Bytes::from(frame.bytes).slice(HEADER_BYTES..)))?
    }

    /// The same, from bytes that begin with a block's record.
    fn requests_of(body: Bytes) -> Option<Skimmed> {
        let mut rest = body.get(1..)?;
        let (_, length) = <(Proposal, u32)>::deserialize(&mut rest).ok()?;
        Skimmed::new(body.slice_ref(rest.get(..length as usize)?)).ok()
    }
}

/// Where the log stands. Every commit repeats all of it, so none depends on an earlier one being readable.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Head {
    /// The ledger head, and the frontier of its log tree.
    pub tip: Tip,
    /// The commit proof of that ledger head, or `None` in the middle of a replay.
    pub commit_proof: Option<CommitProof>,
    /// The highest block that is known to be committed.
    pub floor: (Epoch, Height),
}

impl Head {
    /// The head at `tip`. Its floor never falls below that of the `earlier` head.
    pub fn new(tip: Tip, commit_proof: Option<CommitProof>, earlier: Option<&Self>) -> Self {
        let committed = match &commit_proof {
            Some(CommitProof::Commit(qc)) => {
                qc.vote_data.commits.map(|commit| (qc.vote_data.epoch, commit.block.height))
            }
            Some(CommitProof::Checkpoint(ledger_head)) => Some((ledger_head.epoch, Height(u64::MAX))),
            None => None,
        };
        Self { tip, commit_proof, floor: committed.max(earlier.map(|head| head.floor)).unwrap_or_default() }
    }

    /// The length of the log.
    pub fn position(&self) -> Position {
        self.tip.ledger_head.position
    }

    /// Whether it has the roots that its commit proof names, if it has one. No signature is checked.
    pub fn is_consistent(&self) -> bool {
        let roots = |head: &LedgerHead| (head.position, head.log_root, head.state_root);
        let own = &self.tip.ledger_head;
        self.tip.frontier.matches(own.position.0, &own.log_root)
            && self
                .commit_proof
                .as_ref()
                .is_none_or(|proof| proof.ledger_head().map(roots) == Some(roots(own)))
    }

    /// Whether a block may yet commit.
    pub fn awaits(&self, block: &Header) -> bool {
        (block.epoch, block.height) > self.floor
    }
}

/// One execution, in the compact form in which a commit records it.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Step {
    /// The position just before its first entry.
    pub after: Position,
    /// The position of its last entry.
    pub until: Position,
    epoch: Epoch,
    time: Time,
    /// The offset, in the same segment, of the block that holds its requests.
    block: Option<u64>,
    lines: Vec<Line>,
    /// What it changed in the state, from which recovery redoes it.
    pub effects: Effects,
}

/// What became of the block's next requests, run-length encoded.
#[derive(BorshSerialize, BorshDeserialize)]
enum Line {
    Done(u32),
    Skipped(u32),
    Outcome(Outcome),
    /// An entry that is not from the block.
    Whole(Content),
}

/// The requests of a step's block, and for each of its lines how many entries and how many requests come before it.
pub struct Sources {
    requests: Requests,
    before_lines: Vec<(u64, usize)>,
}

enum Requests {
    Skimmed(Skimmed),
    Parsed(Payload),
}

impl Requests {
    fn count(&self) -> usize {
        match self {
            Self::Skimmed(requests) => requests.count(),
            Self::Parsed(payload) => payload.requests().len(),
        }
    }

    fn get(&self, nth: usize) -> Option<Request> {
        match self {
            Self::Skimmed(requests) => Request::parse(requests.request(nth)).ok(),
            Self::Parsed(payload) => Some(payload.requests()[nth].clone()),
        }
    }
}

impl Step {
    /// Encodes an execution, given its block and that block's offset. Gives `None` if it has no entries.
    pub fn new(execution: &Execution, block: Option<(u64, &Block)>) -> Option<Self> {
        let &Entry { epoch, time, .. } = execution.entries.first()?;
        let mut requests = block.map_or(&[][..], |(_, block)| block.payload.requests());
        let mut lines = Vec::new();
        for Entry { content, .. } in &execution.entries {
            let skipped = match content {
                Content::Request { request, .. } => requests.iter().position(|held| is_same(held, request)),
                _ => None,
            };
            match (skipped, content) {
                (Some(skipped), Content::Request { outcome, .. }) => {
                    requests = &requests[skipped + 1..];
                    lines.extend((skipped > 0).then_some(Line::Skipped(skipped as u32)));
                    match (outcome, lines.last_mut()) {
                        (Outcome::Done, Some(Line::Done(count))) => *count += 1,
                        (Outcome::Done, _) => lines.push(Line::Done(1)),
                        (outcome, _) => lines.push(Line::Outcome(outcome.clone())),
                    }
                }
                (_, content) => lines.push(Line::Whole(content.clone())),
            }
        }
        Some(Self {
            after: Position(execution.new_nodes.before().leaves()),
            until: execution.ledger_head.position,
            epoch,
            time,
            block: block.map(|(offset, _)| offset),
            lines,
            effects: execution.effects.clone(),
        })
    }

    /// Reads the block, and finds where each entry's request lies in it. Gives `None` if the block is damaged.
    fn sources(&self, segment: &dyn DiskFile) -> Result<Option<Sources>> {
        let requests = match self.block {
            Some(offset) => Frame::read(segment, offset)?.and_then(LogRecord::requests_in),
            None => Some(Skimmed::default()),
        };
        Ok(requests.and_then(|requests| self.sources_in(Requests::Skimmed(requests))))
    }

    fn sources_in(&self, requests: Requests) -> Option<Sources> {
        let (mut before_lines, mut entries, mut used) = (Vec::with_capacity(self.lines.len()), 0, 0);
        for line in &self.lines {
            before_lines.push((entries, used));
            let (more_entries, more_used) = match *line {
                Line::Done(count) => (count, count),
                Line::Skipped(count) => (0, count),
                Line::Outcome(_) => (1, 1),
                Line::Whole(_) => (1, 0),
            };
            (entries, used) = (entries + u64::from(more_entries), used + more_used as usize);
        }
        let adds_up = self.until.0.checked_sub(self.after.0) == Some(entries);
        (adds_up && used <= requests.count()).then_some(Sources { requests, before_lines })
    }

    /// The offset and the time of its block, if it has one.
    pub fn block(&self) -> Option<(u64, Time)> {
        self.block.map(|offset| (offset, self.time))
    }

    /// The entries that it would have if this were its block's record.
    pub fn entries_with(&self, block: Option<&[u8]>) -> Option<Vec<Entry>> {
        let requests = match block {
            Some(body) => LogRecord::requests_of(Bytes::copy_from_slice(body))?,
            None => Skimmed::default(),
        };
        let sources = self.sources_in(Requests::Skimmed(requests))?;
        self.leaves().map(|leaf| self.entry(&sources, leaf)).collect()
    }

    /// The leaf must be one of this step's.
    fn entry(&self, sources: &Sources, leaf: u64) -> Option<Entry> {
        let nth = leaf - self.after.0;
        let line = sources.before_lines.partition_point(|&(entries, _)| entries <= nth) - 1;
        let (entries, requests) = sources.before_lines[line];
        let request = || sources.requests.get(requests + (nth - entries) as usize);
        let content = match &self.lines[line] {
            Line::Whole(content) => content.clone(),
            Line::Outcome(outcome) => Content::Request { request: request()?, outcome: outcome.clone() },
            Line::Done(_) | Line::Skipped(_) => {
                Content::Request { request: request()?, outcome: Outcome::Done }
            }
        };
        Some(Entry { position: Position(leaf).next(), epoch: self.epoch, time: self.time, content })
    }

    fn leaves(&self) -> Range<u64> {
        self.after.0..self.until.0
    }
}

/// An entry's request nearly always shares its block's memory, which saves comparing the bytes.
fn is_same(held: &Request, request: &Request) -> bool {
    std::ptr::eq(&held.bytes()[..], &request.bytes()[..]) || held == request
}

/// The entries of a commit, or `None` if any of its blocks is damaged. Those that are not among the blocks `at_hand`, each after
/// its offset, are read.
pub fn entries_of(
    steps: &[Step],
    segment: &dyn DiskFile,
    at_hand: &[(u64, Block)],
) -> Result<Option<Vec<Entry>>> {
    let mut all = Vec::new();
    for step in steps {
        let sources = match at_hand.iter().find(|(offset, _)| Some(*offset) == step.block) {
            Some((_, block)) => step.sources_in(Requests::Parsed(block.payload.clone())),
            None => step.sources(segment)?,
        };
        let Some(sources) = sources else { return Ok(None) };
        all.reserve(sources.requests.count());
        for leaf in step.leaves() {
            let Some(entry) = step.entry(&sources, leaf) else { return Ok(None) };
            all.push(entry);
        }
    }
    Ok(Some(all))
}

/// A decoded record that holds entries.
pub enum EntryRecord {
    Commit(Vec<Rc<Step>>),
    /// The first leaf, and the entries from there on.
    Fill(u64, Rc<[Entry]>),
}

impl EntryRecord {
    /// The record at `offset`, or `None` if it is damaged or holds no entries.
    pub fn read(segment: &dyn DiskFile, offset: u64) -> Result<Option<Self>> {
        Ok(match frame::load(segment, offset)? {
            Some(LogRecord::Commit(_, steps)) => Some(Self::Commit(steps.into_iter().map(Rc::new).collect())),
            Some(LogRecord::Fill(before, entries)) => Some(Self::Fill(before.leaves(), entries.into())),
            _ => None,
        })
    }

    /// The part of this record that holds `leaf`. For a commit this reads one block, and gives `None` if that
    /// block is damaged.
    pub fn stretch(&self, segment: &dyn DiskFile, leaf: u64) -> Result<Option<Stretch>> {
        match self {
            Self::Commit(steps) => {
                let Some(step) = steps.iter().find(|step| step.leaves().contains(&leaf)) else {
                    return Ok(None);
                };
                Ok(step.sources(segment)?.map(|sources| Stretch::Step(step.clone(), sources)))
            }
            Self::Fill(first, entries) => Ok(Some(Stretch::Fill(*first, entries.clone()))),
        }
    }
}

/// Consecutive entries, read from one record. A receipt needs a few of a block's thousands, so each is parsed
/// only when it is asked for.
pub enum Stretch {
    Step(Rc<Step>, Sources),
    Fill(u64, Rc<[Entry]>),
}

impl Stretch {
    /// The leaves of its entries.
    pub fn leaves(&self) -> Range<u64> {
        match self {
            Self::Step(step, _) => step.leaves(),
            Self::Fill(first, entries) => *first..first + entries.len() as u64,
        }
    }

    /// The entry at `leaf`, or `None` if it is not in this stretch or cannot be parsed.
    pub fn entry(&self, leaf: u64) -> Option<Entry> {
        match self {
            Self::Step(step, sources) => step.leaves().contains(&leaf).then(|| step.entry(sources, leaf))?,
            Self::Fill(first, entries) => entries.get(leaf.checked_sub(*first)? as usize).cloned(),
        }
    }
}
