//! What a segment holds: one record to a frame.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use epochal_ledger::{Effects, Execution, Tip};
use epochal_protocol::log_tree::Frontier;
use epochal_protocol::{
    Block, CertifiedCheckpoint, Content, Entry, Epoch, Header, Height, Outcome, Position, Request, Seal, Time,
};

use crate::DiskFile;
use crate::error::Result;
use crate::frame::{self, Frame};

#[derive(BorshSerialize, BorshDeserialize)]
pub enum LogRecord {
    Block(Box<Block>),
    /// Here only until it has a file of its own.
    Checkpoint(Arc<CertifiedCheckpoint>),
    /// Ends a log segment's preamble, which repeats the blocks and checkpoints that were still wanted.
    /// The head is ahead of the last segment's if the state was copied, and absent until there is a state.
    Begin(Option<Box<Head>>),
    Commit(Box<Head>, Vec<Step>),
    /// Entries that follow this frontier.
    Fill(Frontier, Vec<Entry>),
    /// Follows a sync, so that its frame can say how far that reached.
    Witness,
}

impl LogRecord {
    /// Tells without decoding it, which would parse every request.
    pub fn is_block(frame: &Frame) -> bool {
        frame.body().first() == Some(&0)
    }
}

/// Where the log stands. Every commit repeats all of it, so none depends on an earlier one being readable.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Head {
    pub tip: Tip,
    pub seal: Option<Seal>,
    /// The highest block that any seal has committed.
    pub floor: (Epoch, Height),
}

impl Head {
    pub fn new(tip: Tip, seal: Option<Seal>, earlier: Option<&Self>) -> Self {
        let sealed = match &seal {
            Some(Seal::Commit(qc)) => qc.ballot.commits.map(|commit| (qc.ballot.epoch, commit.block.height)),
            Some(Seal::Checkpoint(statement)) => Some((statement.epoch, Height(u64::MAX))),
            None => None,
        };
        Self { tip, seal, floor: sealed.max(earlier.map(|head| head.floor)).unwrap_or_default() }
    }

    pub fn position(&self) -> Position {
        self.tip.statement.position
    }

    /// Whether a block may yet commit.
    pub fn awaits(&self, block: &Header) -> bool {
        (block.epoch, block.height) > self.floor
    }
}

/// One execution.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Step {
    /// Its entries are those after the first position, up to the second.
    pub after: Position,
    pub until: Position,
    epoch: Epoch,
    time: Time,
    /// The offset, in the same segment, of the block that holds its requests.
    block: Option<u64>,
    lines: Vec<Line>,
    pub effects: Effects,
}

/// What became of the block's next requests.
#[derive(BorshSerialize, BorshDeserialize)]
enum Line {
    Done(u32),
    Skipped(u32),
    Outcome(Outcome),
    /// An entry that is not from the block.
    Whole(Content),
}

impl Step {
    /// Nothing if the execution has no entries.
    pub fn new(execution: Execution, block: Option<(u64, &Block)>) -> Option<Self> {
        let &Entry { epoch, time, .. } = execution.entries.first()?;
        let mut requests = block.map_or(&[][..], |(_, block)| block.payload.requests());
        let mut lines = Vec::new();
        for Entry { content, .. } in execution.entries {
            let skipped = match &content {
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
                        (outcome, _) => lines.push(Line::Outcome(outcome)),
                    }
                }
                (_, content) => lines.push(Line::Whole(content)),
            }
        }
        Some(Self {
            after: Position(execution.growth.before().leaves()),
            until: execution.statement.position,
            epoch,
            time,
            block: block.map(|(offset, _)| offset),
            lines,
            effects: execution.effects,
        })
    }

    /// Nothing if the block's record is damaged.
    fn entries(&self, segment: &dyn DiskFile) -> Result<Option<Vec<Entry>>> {
        let payload = match self.block.map(|offset| frame::load(segment, offset)).transpose()? {
            None => Default::default(),
            Some(Some(LogRecord::Block(block))) => block.payload,
            Some(_) => return Ok(None),
        };
        let mut requests = payload.requests().iter();
        let entered = |request: &Request, outcome| Content::Request { request: request.clone(), outcome };
        let mut contents = Vec::with_capacity(requests.len());
        for line in &self.lines {
            match line {
                Line::Done(count) => {
                    contents
                        .extend(requests.by_ref().take(*count as usize).map(|r| entered(r, Outcome::Done)));
                }
                Line::Skipped(count) => requests.by_ref().take(*count as usize).for_each(drop),
                Line::Outcome(outcome) => {
                    contents.extend(requests.next().map(|r| entered(r, outcome.clone())))
                }
                Line::Whole(content) => contents.push(content.clone()),
            }
        }
        let (epoch, time) = (self.epoch, self.time);
        let entry = |(content, leaf)| Entry { position: Position(leaf).next(), epoch, time, content };
        let whole = self.until.0.checked_sub(self.after.0) == Some(contents.len() as u64);
        Ok(whole.then(|| contents.into_iter().zip(self.after.0..self.until.0).map(entry).collect()))
    }
}

/// An entry's request nearly always shares its block's memory, which saves comparing the bytes.
fn is_same(held: &Request, request: &Request) -> bool {
    std::ptr::eq(&held.bytes()[..], &request.bytes()[..]) || held == request
}

/// The entries of a commit; nothing if any of its blocks is damaged.
pub fn entries_of(steps: &[Step], segment: &dyn DiskFile) -> Result<Option<Vec<Entry>>> {
    let mut all = Vec::new();
    for step in steps {
        let Some(entries) = step.entries(segment)? else { return Ok(None) };
        all.extend(entries);
    }
    Ok(Some(all))
}

/// The entries of the record at `offset`; nothing if it is damaged.
pub fn read_entries(segment: &dyn DiskFile, offset: u64) -> Result<Option<Vec<Entry>>> {
    match frame::load(segment, offset)? {
        Some(LogRecord::Commit(_, steps)) => entries_of(&steps, segment),
        Some(LogRecord::Fill(_, entries)) => Ok(Some(entries)),
        _ => Ok(None),
    }
}
