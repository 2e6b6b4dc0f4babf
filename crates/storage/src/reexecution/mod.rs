//! Makes lost entries again from their blocks, when no node has their commit and none has the state before them.
//!
//! A block that passed its checksum stays with the [remains] until its gap is filled. Its entries follow from it and
//! from the state before it, and that state follows from genesis and the log. So this [replays](replay) the log up to the gap, on
//! scratch files, and executes the blocks. That is slow on a long log, and needs no guess.
//!
//! A block may have been abandoned, so nothing is stored unless it leads to the log tree at the gap's end.

mod replay;

use std::ops::Range;

use epochal_ledger::grow_log_tree;
use epochal_protocol::log_tree::Frontier;
use epochal_protocol::{Block, Entry, Position, ProvedEntries, Time};

use self::replay::Replay;
use crate::StoreError;
use crate::data_dir::DataDir;
use crate::error::Result;
use crate::log::reader::Reader;
use crate::log::remains;

/// The most blocks that are executed in a row, and the most branches among them.
const MAX_BLOCKS: usize = 1024;
const MAX_BRANCHES: usize = 8;

/// What a step has come to.
pub enum Progress {
    /// There is nothing to do just now.
    Idle,
    /// The replay has more to do.
    Busy,
    /// The blocks end within the gap, each before one of these positions. Peers must fill the rest before they can be judged.
    EndsBefore(Vec<Position>),
    /// The entries of the whole gap.
    Made(ProvedEntries),
}

/// The attempt for the gap that begins at one position, if there is any.
#[derive(Default)]
pub struct Reexecution(Option<(Position, Stage)>);

enum Stage {
    Replaying(Box<Replay>, Vec<Block>),
    /// The log tree before the gap, and the entries that each branch of the blocks would add to it.
    Executed(Frontier, Vec<Vec<Entry>>),
    /// Nothing more is tried before a restart.
    GivenUp,
}

impl Reexecution {
    /// Does some more for a `gap` that no peer fills, or ends the attempt if there is none. No earlier entry may be missing.
    pub fn step(&mut self, dir: &DataDir, gap: Option<Range<Position>>) -> Result<Progress> {
        if self.0.take_if(|(from, _)| gap.as_ref().is_none_or(|gap| gap.start != *from)).is_some() {
            Replay::delete_files(dir)?;
        }
        let Some(gap) = gap else { return Ok(Progress::Idle) };
        // The node works without this attempt, so neither wrong files nor a lack of room for it may stop the node.
        let (stage, progress) = Self::advance(dir, self.0.take().map(|(_, stage)| stage), &gap).or_else(|error| {
            tracing::warn!(%error, "cannot make the entries from position {} on from their blocks", gap.start);
            Replay::delete_files(dir).map(|()| (Stage::GivenUp, Progress::Idle))
        })?;
        self.0 = Some((gap.start, stage));
        Ok(progress)
    }

    fn advance(dir: &DataDir, stage: Option<Stage>, gap: &Range<Position>) -> Result<(Stage, Progress)> {
        Ok(match stage {
            None => (Self::begin(dir, gap.start)?, Progress::Busy),
            Some(Stage::Replaying(mut replay, blocks)) if !replay.is_done() => {
                let progress = if replay.step(dir, &blocks)? { Progress::Busy } else { Progress::Idle };
                (Stage::Replaying(replay, blocks), progress)
            }
            Some(Stage::Replaying(mut replay, blocks)) => {
                let branches = branches(&blocks, replay.time());
                let made =
                    branches.iter().map(|branch| replay.execute(branch)).collect::<Result<Vec<_>>>()?;
                let before = replay.end();
                Replay::delete_files(dir)?;
                let blocks = made.iter().flat_map(|entries| entries.chunk_by(|a, b| a.time == b.time));
                let ends = blocks.filter_map(<[Entry]>::last).map(|last| last.position.next()).collect();
                (Stage::Executed(before, made), Progress::EndsBefore(ends))
            }
            Some(Stage::Executed(before, made)) => match judge(dir, &before, &made, gap)? {
                Some(proved) => (Stage::GivenUp, Progress::Made(proved)),
                None => (Stage::Executed(before, made), Progress::Idle),
            },
            Some(Stage::GivenUp) => (Stage::GivenUp, Progress::Idle),
        })
    }

    fn begin(dir: &DataDir, from: Position) -> Result<Stage> {
        let blocks = remains::sound_blocks(dir, from)?;
        if blocks.is_empty() {
            return Ok(Stage::GivenUp);
        }
        let Some(origin) = &dir.options().origin else {
            let why = "the node needs the files that the network was founded from; put them in founded-from/, and restart it";
            return Err(StoreError::Import(why.into()));
        };
        tracing::warn!(
            "no peer serves the entries from position {from} on; replaying the log to execute their blocks"
        );
        Ok(Stage::Replaying(Box::new(Replay::begin(dir, &**origin, from)?), blocks))
    }
}

/// The runs of these blocks, which ascend in time, that may have committed after a time. Each but the last follows the links to
/// parents. The last is all of them, since the first block of an epoch has no such link.
fn branches(blocks: &[Block], after: Time) -> Vec<Vec<&Block>> {
    let later = Vec::from_iter(blocks.iter().filter(|block| block.header().time > after).take(MAX_BLOCKS));
    let mut branches = Vec::<Vec<&Block>>::new();
    for &block in &later {
        let through_parent = branches.iter().enumerate().find_map(|(nth, branch)| {
            Some((nth, 1 + branch.iter().rposition(|it| it.header().id() == block.header().parent)?))
        });
        match through_parent {
            Some((nth, length)) if length == branches[nth].len() => branches[nth].push(block),
            _ if branches.len() == MAX_BRANCHES => {}
            Some((nth, length)) => branches.push([&branches[nth][..length], &[block]].concat()),
            None => branches.push(vec![block]),
        }
    }
    if branches.len() > 1 {
        branches.push(later);
    }
    branches
}

/// The entries of the gap, if those of some branch lead from the tree `before` it to the one after it.
fn judge(
    dir: &DataDir,
    before: &Frontier,
    made: &[Vec<Entry>],
    gap: &Range<Position>,
) -> Result<Option<ProvedEntries>> {
    let mut candidates =
        made.iter().filter_map(|entries| entries.get(..(gap.end.0 - gap.start.0) as usize)).peekable();
    let last = gap.end.0 - 1;
    let root = if candidates.peek().is_some() { Reader::new(dir).held_root(last)? } else { None };
    let is_true = |entries: &&[Entry]| {
        root.is_some_and(|root| grow_log_tree(before.clone(), entries).after().matches(last, &root))
    };
    Ok(candidates.find(is_true).map(|entries| remains::page_after(before, entries.to_vec())))
}
