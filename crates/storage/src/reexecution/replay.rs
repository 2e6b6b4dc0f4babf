//! Executes the log again from genesis up to a gap, on a ledger of its own whose pages are in scratch files.

use std::sync::Arc;

use epochal_ledger::{Damage, Ledger, Tip, grow_log_tree};
use epochal_protocol::log_tree::Frontier;
use epochal_protocol::{Block, Content, Entry, Epoch, Position, Time};

use crate::data_dir::DataDir;
use crate::error::Result;
use crate::file_names::UNFINISHED;
use crate::log::reader::Reader;
use crate::state::pages::{self, Pages};
use crate::{Origin, StoreError, public};

const CACHE_BYTES: usize = 64 << 20;
/// About how much of the log one step executes.
const STEP_BYTES: usize = 4 << 20;

/// A start deletes the files of these names.
fn scratch_name(name: &str) -> String {
    format!("replayed-{name}{UNFINISHED}")
}

fn damaged(damage: Damage) -> StoreError {
    StoreError::Damaged(format!("the replayed state ({damage})"))
}

/// The epoch that is open after these entries, if there are any.
fn epoch_after(entries: &[Entry]) -> Option<Epoch> {
    entries.last().map(|last| {
        if matches!(last.content, Content::Close { .. }) { last.epoch.next() } else { last.epoch }
    })
}

/// A ledger on its way from genesis to a gap.
pub struct Replay {
    pages: Arc<Pages>,
    ledger: Ledger,
    /// The epoch that is open there.
    epoch: Epoch,
    /// The entries that have been read and not executed. They are the start of one block.
    unfinished: Vec<Entry>,
    /// Where the gap begins.
    gap: Position,
}

impl Replay {
    /// Builds the genesis state.
    pub fn begin(dir: &DataDir, origin: &dyn Origin, gap: Position) -> Result<Self> {
        let pages = Arc::new(Pages::open(|name| Ok(dir.disk().create(&scratch_name(name))?))?);
        let genesis = origin.build(&mut |index, page, hash| pages.write([(index, page, hash)]))?;
        let (tip, mut failure) =
            (Tip { ledger_head: genesis.ledger_head, frontier: Frontier::default() }, Ok(()));
        let ledger = Ledger::open(pages.clone(), pages.hashes(&mut failure), tip, CACHE_BYTES);
        failure?;
        Ok(Self {
            ledger: ledger.map_err(damaged)?,
            pages,
            epoch: genesis.epoch().next(),
            unfinished: Vec::new(),
            gap,
        })
    }

    /// Deletes the scratch files of any replay.
    pub fn delete_files(dir: &DataDir) -> Result<()> {
        Ok(pages::file_names().try_for_each(|name| dir.disk().remove(&scratch_name(&name)))?)
    }

    /// Whether it has read the log up to the gap.
    pub fn is_done(&self) -> bool {
        self.wanted() == self.gap
    }

    /// The time of the last block that it has replayed.
    pub fn time(&self) -> Time {
        self.ledger.tip().ledger_head.time
    }

    fn wanted(&self) -> Position {
        self.unfinished.last().map_or(self.ledger.tip().ledger_head.position, |last| last.position).next()
    }

    /// Replays some more entries, and says whether any could be read. If the gap begins within one of the `kept` blocks, that block is
    /// left for [`Self::execute`].
    pub fn step(&mut self, dir: &DataDir, kept: &[Block]) -> Result<bool> {
        let (from, under) = (self.wanted(), Position(self.gap.0 - 1));
        let Some(page) =
            public::proved_entries(dir, &mut Reader::new(dir), from, under, usize::MAX, STEP_BYTES)?
        else {
            return Ok(false);
        };
        let mut entries = std::mem::take(&mut self.unfinished);
        entries.extend(page.entries);
        let &Entry { position, time, .. } = entries.last().expect("a page has an entry");
        if position < under || kept.iter().any(|block| block.header().time == time) {
            self.unfinished = entries.split_off(entries.partition_point(|entry| entry.time < time));
        }
        for block in entries.chunk_by(|a, b| a.time == b.time) {
            let requests = Vec::from_iter(block.iter().filter_map(|entry| Some(entry.request()?.0.clone())));
            if self.ledger.replay(block, &requests).map_err(damaged)?.entries != block {
                let at = block[0].position;
                return Err(StoreError::Import(format!(
                    "at position {at} the log does not follow from the node's genesis files"
                )));
            }
            self.ledger.commit().map_err(damaged)?;
            self.epoch = epoch_after(block).unwrap_or(self.epoch);
        }
        self.write_pages().map(|()| true)
    }

    fn write_pages(&mut self) -> Result<()> {
        let (pages, mut written) = (&self.pages, Ok(()));
        self.ledger.state().flush_all(|flush| {
            if written.is_ok() {
                written = flush.whole_pages(|indexes| pages.contents(indexes)).and_then(|whole| {
                    pages.write(whole.iter().map(|(index, page, hash)| (*index, &**page, *hash)))
                });
            }
        });
        written
    }

    /// The entries, from the gap on, that these blocks would add. The ledger stays as it was.
    pub fn execute(&mut self, blocks: &[&Block]) -> Result<Vec<Entry>> {
        let (mut entries, mut executed) = (Vec::new(), 0);
        for block in blocks {
            let header = block.header();
            if header.epoch > epoch_after(&entries).unwrap_or(self.epoch) {
                break;
            }
            entries.extend(
                self.ledger
                    .execute(header.epoch, header.time, block.payload.requests())
                    .map_err(damaged)?
                    .entries,
            );
            executed += 1;
        }
        (0..executed).for_each(|_| self.ledger.roll_back());
        entries.retain(|entry| entry.position >= self.gap);
        Ok(entries)
    }

    /// Gives up the ledger for the log tree just before the gap.
    pub fn end(self) -> Frontier {
        assert!(self.is_done(), "the replay has reached the gap");
        grow_log_tree(self.ledger.tip().frontier.clone(), &self.unfinished).after().clone()
    }
}
