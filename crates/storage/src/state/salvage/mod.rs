//! Salvage: rebuilding the state at the end of this node's own log, with the help of peers that have no state either.
//!
//! State sync needs a peer that can prove its pages, and one damaged page can leave a node unable to prove any. So here peers
//! [offer] what their files hold, unproved, and only the result is checked, against the state root in this node's log. One
//! node that succeeds is enough, if no other is ahead of it, since the rest can then sync from it.
//!
//! An attempt has three stages, each in short steps:
//!
//! 1. It gathers effects from the log's end backwards, and asks for those that its own log has lost.
//! 2. It hashes its own pages with those effects applied. After a read error that has passed, this gives the root.
//! 3. It asks for the pages that differ, applies the same effects to them, and [chooses](versions) among the versions. If
//!    none has the saved hash, it [splices](splice) them.
//!
//! Nothing is written until the root is right, so a false offer can waste an attempt and do no more.

mod likelihood;
pub mod offer;
mod splice;
mod versions;

use std::collections::{BTreeMap, VecDeque};

use epochal_ledger::{
    ChunkIndex, Effects, Held, PAGES_PER_CHUNK, Page, PageIndex, Tip, page_hash, zero_page_hash,
};
use epochal_protocol::{Hash, Position};

use crate::data_dir::DataDir;
use crate::disk::bad_sectors::is_unread;
use crate::error::Result;
use crate::log::reader::Reader;
use crate::salvage_task::{SalvageNeed, SalvageOffer, SalvageWant};
use crate::state::file::StateFile;
use crate::state::pages::Pages;
use crate::state::sync_effects;
use versions::Versions;

/// An attempt asks for effects at most this often, and once more for every so many entries whose effects it wants. A
/// Byzantine peer could otherwise keep it going with one entry at a time.
const LEAST_ASKS: u64 = 32;
const ENTRIES_PER_ASK: u64 = 1 << 14;
/// Offered effects may change pages up to so far beyond the end of the file. All up to there is hashed, and kept in memory.
const MAX_GROWTH_PAGES: u64 = 1 << 18;
/// How many chunks one step hashes.
const CHUNKS_PER_STEP: usize = 32;
/// How many splices an attempt tries in all, which takes about a second.
const MAX_SPLICES: usize = 1 << 17;

/// One attempt.
pub struct Salvage {
    tip: Tip,
    /// The state's files, with the gathered effects for dirty words.
    pages: Pages,
    stage: Stage,
    /// The chunk in which damage was found. It is asked for first.
    suspect: Option<ChunkIndex>,
    /// The hashes of this node's own version of each page.
    own: BTreeMap<ChunkIndex, Vec<Hash>>,
    versions: Versions,
}

enum Stage {
    Gathering(Gathering),
    /// Each has the chunks that are left.
    Hashing(Vec<ChunkIndex>),
    Comparing(VecDeque<ChunkIndex>),
}

struct Gathering {
    /// The effects between these positions are still wanted.
    after: Position,
    until: Position,
    /// All effects from there to the tip, newest first.
    effects: Vec<Effects>,
    asks_left: u64,
}

impl Gathering {
    fn take(&mut self, blocks: Vec<(Position, Effects)>) {
        for (after, effects) in blocks {
            self.until = self.until.min(after);
            self.effects.push(effects);
        }
    }

    /// Takes the offer that goes furthest back, and then all that the log has before it. Says what to ask for, if anything.
    fn step(&mut self, dir: &DataDir, offers: Option<Vec<SalvageOffer>>) -> Result<Option<SalvageWant>> {
        if let Some(offers) = offers {
            let reach =
                |blocks: &Vec<(Position, Effects)>| blocks.last().map_or(self.until, |oldest| oldest.0);
            let runs = offers.into_iter().map(|offer| offer.effects);
            let Some(best) = runs.filter(|run| reach(run) < self.until).min_by_key(reach) else {
                return Ok(None);
            };
            self.take(best);
            self.asks_left -= 1;
        }
        self.take(offer::newest_effects(dir, &mut Reader::new(dir), self.after..self.until, usize::MAX)?);
        let Self { after, until, asks_left, .. } = *self;
        Ok((after < until && asks_left > 0).then_some(SalvageWant::Effects { after, until }))
    }
}

impl Salvage {
    /// An attempt at the state of `tip`, with the effects `after` a position. Its first step takes no offers.
    pub fn new(dir: &DataDir, tip: Tip, after: Position, suspect: Option<ChunkIndex>) -> Result<Self> {
        let until = tip.ledger_head.position;
        let asks_left = LEAST_ASKS + until.0.saturating_sub(after.0) / ENTRIES_PER_ASK;
        Ok(Self {
            tip,
            pages: Pages::open(|name| dir.open(name))?,
            stage: Stage::Gathering(Gathering { after, until, effects: Vec::new(), asks_left }),
            suspect,
            own: BTreeMap::new(),
            versions: Versions::default(),
        })
    }

    /// Takes the answers to what it last asked, and does a little more. It writes nothing.
    pub fn step(&mut self, dir: &DataDir, offers: Option<Vec<SalvageOffer>>) -> Result<SalvageNeed> {
        match &mut self.stage {
            Stage::Gathering(gathering) => {
                let (extents, mut offers) = (self.pages.extents()?, offers);
                let is_near = |page: PageIndex| {
                    extents.iter().any(|file| file.start <= page && page.0 < file.end.0 + MAX_GROWTH_PAGES)
                };
                let is_plausible = |offer: &SalvageOffer| {
                    offer
                        .effects
                        .iter()
                        .flat_map(|(_, effects)| effects.words())
                        .all(|(page, ..)| is_near(page))
                };
                offers.iter_mut().for_each(|offers| offers.retain(is_plausible));
                if let Some(want) = gathering.step(dir, offers)? {
                    return Ok(SalvageNeed::Ask(want));
                }
                // Only an unbroken run may be applied. Effects from before a hole would put old values in place of newer ones.
                let (tip, reached) = (self.tip.ledger_head.position, gathering.until);
                let synced = sync_effects::load(dir.disk(), Position(0))?;
                let synced =
                    synced.filter(|(span, _)| (reached..=tip).contains(&span.end)).unwrap_or_default().1;
                self.pages.dirty.recall(
                    |_, _| true,
                    dir.options().redo_threads,
                    |show| {
                        synced
                            .iter()
                            .chain(gathering.effects.iter().rev())
                            .for_each(|effects| show(tip, effects))
                    },
                );
                self.stage = Stage::Hashing(self.pages.chunks()?);
                return Ok(SalvageNeed::Continue);
            }
            Stage::Hashing(left) => {
                for chunk in left.split_off(left.len().saturating_sub(CHUNKS_PER_STEP)) {
                    let (_, hashes) = self.pages.read_chunk(chunk)?;
                    self.versions.hold(chunk, &hashes);
                    self.own.insert(chunk, hashes);
                }
                if !left.is_empty() {
                    return Ok(SalvageNeed::Continue);
                }
                let mut chunks = Vec::from_iter(self.own.keys().copied());
                chunks.sort_by_key(|&chunk| Some(chunk) != self.suspect);
                self.stage = Stage::Comparing(chunks.into());
            }
            Stage::Comparing(left) => {
                let Some(chunk) = left.pop_front() else { return Ok(SalvageNeed::Retry) };
                let mut offers = Vec::from_iter(offers.into_iter().flatten());
                for (page, offset, value) in self.pages.dirty.in_pages(chunk.pages(0)) {
                    let offered = offers.iter_mut().filter_map(|offer| offer.pages.get_mut(&(page.0 as u8)));
                    offered.for_each(|content| content[offset..][..value.len()].copy_from_slice(&value));
                }
                let last = self.versions.compare(chunk, &self.own[&chunk], offers);
                if self.versions.disputed().next_back().map(ChunkIndex::of) == Some(chunk) {
                    self.versions.judge(chunk, &self.pages.read_chunk(chunk)?.0);
                }
                // This node's file may have been cut short.
                let end = chunk.pages(0).end;
                if last != zero_page_hash() && end < PageIndex::END {
                    self.own.entry(ChunkIndex::of(end)).or_insert_with_key(|&next| {
                        left.push_front(next);
                        vec![zero_page_hash(); PAGES_PER_CHUNK]
                    });
                }
            }
        }
        self.after_comparing()
    }

    fn after_comparing(&mut self) -> Result<SalvageNeed> {
        let root = self.tip.ledger_head.state_root;
        if self.versions.root() != root
            && let Stage::Comparing(left) = &self.stage
            && let Some(&chunk) = left.front().filter(|_| self.versions.has_room())
        {
            return Ok(SalvageNeed::Ask(SalvageWant::Pages(chunk, Held::new(self.own[&chunk].clone()))));
        }
        if self.has_succeeded() {
            return Ok(SalvageNeed::Adopt);
        }
        let (mut expected, mut splices) = (BTreeMap::new(), MAX_SPLICES);
        for (nth, page) in Vec::from_iter(self.versions.disputed().enumerate()) {
            // The saved hash may be from before the gathered effects, or after them.
            let hash = match self.pages.is_filed_as_saved(page)? {
                true => self.own[&ChunkIndex::of(page)][usize::from(page.0 as u8)],
                false => self.pages.saved_hashes(page..PageIndex(page.0 + 1))?[0],
            };
            let spliced =
                self.splice(page, &self.versions.offered_unless(nth, &hash), &hash, &mut splices)?;
            expected.insert(page, spliced.map_or(hash, |content| self.versions.add(nth, content)));
        }
        Ok(if self.versions.search(&root, &expected) { SalvageNeed::Adopt } else { SalvageNeed::Retry })
    }

    /// This node's version of a page, with such words of an `offered` one that it has its `saved` hash, before the effects or after.
    fn splice(
        &self,
        page: PageIndex,
        offered: &[Page],
        saved: &Hash,
        tries: &mut usize,
    ) -> Result<Option<Page>> {
        for other in offered {
            let (own, filed) = (self.pages.contents(&[page])?[0], self.pages.filed(page)?);
            if is_unread(&filed) {
                break;
            }
            for offsets in splice::suspects(&own, other).take(*tries) {
                *tries -= 1;
                if [&own, &filed]
                    .iter()
                    .any(|base| page_hash(&splice::spliced(base, other, &offsets)) == *saved)
                {
                    return Ok(Some(splice::spliced(&own, other, &offsets)));
                }
            }
        }
        Ok(None)
    }

    /// Whether it has found the tip's state.
    pub fn has_succeeded(&self) -> bool {
        self.versions.root() == self.tip.ledger_head.state_root
    }

    /// Makes the file the state that was found, durably. Each word that it writes has its value at the tip, so a crash leaves
    /// the file no worse than it was. The log must have been synced. Says whether it could read every page that it had to change.
    pub fn write(mut self, state: &mut StateFile) -> Result<bool> {
        state.pages.dirty.clear();
        let mut replaced = 0;
        for (index, content, hash) in self.versions.taken_from_peers() {
            self.pages.write([(index, content, hash)])?;
            self.pages.dirty.forget_page(index);
            self.own
                .entry(ChunkIndex::of(index))
                .and_modify(|hashes| hashes[usize::from(index.0 as u8)] = hash);
            replaced += 1;
        }
        if !self.pages.write_all_dirty()? {
            return Ok(false);
        }
        self.pages.forget_hashes()?;
        self.own.iter().try_for_each(|(chunk, hashes)| self.pages.save_hashes(chunk.first_page(), hashes))?;
        tracing::warn!(pages_from_peers = replaced, "salvaged the state; check the disk");
        state.set_redo_from(Some(self.tip.ledger_head.position))?;
        Ok(true)
    }
}
