//! Reads the state's pages, slowly and for ever. A page that is cached is never read otherwise, so its rot would wait for a restart.
//!
//! A page that differs from its saved hash is only a suspect, since it may be in the middle of a write. The ledger settles that:
//! it gives the true page from its cache, or else reads the page against its tree, and has peers asked for it if it is rotten.

use std::collections::VecDeque;

use epochal_ledger::{ChunkIndex, Page, PageIndex, page_hash};

use crate::error::Result;
use crate::log::scrub::REST_STEPS;
use crate::state::pages::Pages;

/// As many bytes as a step of reading back segments.
const CHUNKS_READ_BACK_AT_ONCE: usize = 4;
/// Each report of a rotten page logs an error, and asks peers for its chunk.
const REREADS_PER_REPORT: u32 = 10;

/// How far the scrub has got.
#[derive(Default)]
pub struct PageScrub {
    /// The chunks that the present pass has yet to read. The next is last.
    left: Vec<ChunkIndex>,
    rested: u32,
}

impl PageScrub {
    /// Reads one chunk, and gives its suspects. `salt` says where a pass begins, so that frequent restarts neglect no part.
    pub fn step(&mut self, pages: &Pages, salt: u64) -> Result<Vec<PageIndex>> {
        let Some(chunk) = self.left.pop() else {
            self.rested = (self.rested + 1) % REST_STEPS;
            if self.rested == 0 {
                pages.uncache();
                let mut chunks = pages.chunks()?;
                let first = salt % chunks.len() as u64;
                chunks.rotate_left(first as usize);
                self.left = chunks;
            }
            return Ok(Vec::new());
        };
        suspects_in(pages, chunk)
    }
}

/// The reading of every page that follows a start. It ends only when each of its suspects has been seen to be sound.
#[derive(Default)]
pub struct PageReadBack {
    unread: Vec<ChunkIndex>,
    /// The suspects, by chunk, in the order in which they are read again.
    doubted: VecDeque<Vec<PageIndex>>,
    rereads: u32,
}

impl PageReadBack {
    /// Begins with the pages that the files have now. Any later one is written from a copy that has been checked.
    pub fn begin(pages: &Pages) -> Result<Self> {
        Ok(Self { unread: pages.chunks()?, ..Self::default() })
    }

    /// Whether some chunk has not been read even once.
    pub fn has_unread(&self) -> bool {
        !self.unread.is_empty()
    }

    /// Whether every page has been seen to be sound.
    pub fn is_done(&self) -> bool {
        self.unread.is_empty() && self.doubted.is_empty()
    }

    /// Reads a few chunks, or once all are read, one that had suspects. Gives the suspects that are due to be reported.
    pub fn step(&mut self, pages: &Pages) -> Result<Vec<PageIndex>> {
        if !self.has_unread() {
            return self.reread(pages);
        }
        let mut all = Vec::new();
        for chunk in self.unread.split_off(self.unread.len().saturating_sub(CHUNKS_READ_BACK_AT_ONCE)) {
            let suspects = suspects_in(pages, chunk)?;
            if !suspects.is_empty() {
                all.extend(&suspects);
                self.doubted.push_back(suspects);
            }
        }
        Ok(all)
    }

    fn reread(&mut self, pages: &Pages) -> Result<Vec<PageIndex>> {
        let Some(earlier) = self.doubted.pop_front() else { return Ok(Vec::new()) };
        let mut suspects = suspects_in(pages, ChunkIndex::of(earlier[0]))?;
        suspects.retain(|page| earlier.contains(page));
        if suspects.is_empty() {
            return Ok(suspects);
        }
        self.doubted.push_back(suspects.clone());
        self.rereads = (self.rereads + 1) % REREADS_PER_REPORT;
        if self.rereads > 0 {
            return Ok(Vec::new());
        }
        // The next report is of the next chunk, however many there are.
        self.doubted.rotate_right((REREADS_PER_REPORT as usize - 1) % self.doubted.len());
        Ok(suspects)
    }
}

fn suspects_in(pages: &Pages, chunk: ChunkIndex) -> Result<Vec<PageIndex>> {
    let (_, hashes) = pages.read_chunk(chunk)?;
    let saved = pages.saved_hashes(chunk.pages(0))?;
    let differing = (chunk.first_page().0..).zip(hashes.iter().zip(&saved)).filter(|(_, (a, b))| a != b);
    Ok(differing.map(|(page, _)| PageIndex(page)).collect())
}

/// Writes the ledger's or a peer's copy of a suspect in its place, if that is the version which the file should hold. A newer one is left to
/// the next flush.
pub fn restore(pages: &Pages, index: PageIndex, content: &Page) -> Result<()> {
    let hash = page_hash(content);
    if pages.saved_hashes(index..PageIndex(index.0 + 1))? == [hash] && pages.contents(&[index])? != [*content]
    {
        pages.write([(index, content, hash)])?;
        pages.sync_contents()?;
        tracing::warn!("page {} of the state had rotted, and was mended; check the disk", index.0);
    }
    Ok(())
}
