//! Reads the state's pages, slowly and for ever. A page that is cached is never read otherwise, so its rot would wait for a restart.
//!
//! A page that differs from its saved hash is only a suspect, since it may be in the middle of a write. The ledger settles that:
//! it gives the true page from its cache, or else reads the page against its tree, and has peers asked for it if it is rotten.

use epochal_ledger::{ChunkIndex, Page, PageIndex, page_hash};

use crate::error::Result;
use crate::log::scrub::REST_STEPS;
use crate::state::pages::Pages;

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
        let (_, hashes) = pages.read_chunk(chunk)?;
        let saved = pages.saved_hashes(chunk.pages(0))?;
        let differing = (chunk.first_page().0..).zip(hashes.iter().zip(&saved)).filter(|(_, (a, b))| a != b);
        Ok(differing.map(|(page, _)| PageIndex(page)).collect())
    }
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
