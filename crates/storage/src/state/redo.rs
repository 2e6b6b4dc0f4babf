//! Opens a ledger on a state file that lacks some effects, after a crash or at the end of a state sync.
//!
//! No client should wait for pages to be read or written. So what the file lacks stays in memory, as dirty words, and the
//! hashes of those pages come from their [journal](super::hash_journal). The pages' watermarks stay where they were, so
//! the same effects can be redone again, however soon the next crash comes.

use std::ops::Range;

use epochal_ledger::{Effects, Ledger, PageIndex, RootBuilder, Tip, page_hashes};
use epochal_protocol::{Hash, Position};
use rustc_hash::FxHashSet;

use crate::data_dir::DataDir;
use crate::error::Result;
use crate::parallel;
use crate::state::effects::{self, LogSegment};
use crate::state::file::StateFile;
use crate::state::pages::{PAGES_AT_ONCE, Pages};
use crate::state::watermarks::Watermarks;

/// So many changed pages go into the tree together, which bounds the memory for undoing that.
const CHANGED_AT_ONCE: usize = 1 << 16;
/// So many pages are read and then hashed. Their buffer stays in the processor's cache, and the allocator does not give it back to the
/// system between two reads.
const HASHED_AT_ONCE: usize = 32;

/// The inputs of one redo.
pub struct Redo<'a> {
    /// The data folder.
    pub dir: &'a DataDir,
    /// The segments from which to read effects, oldest first.
    pub segments: &'a [LogSegment],
    /// How much of the log the file reflects.
    pub marks: Watermarks,
    /// The ledger that the result must match.
    pub tip: &'a Tip,
}

impl Redo<'_> {
    /// Gives the ledger, and what its file's watermarks may claim. Gives `None` if the pages and the effects do not
    /// make the tip's state.
    pub fn run(&self, file: &StateFile) -> Result<Option<(Ledger, Watermarks)>> {
        let (options, pages) = (self.dir.options(), &file.pages);
        tracing::debug!(from = self.marks.oldest().0, to = self.position().0, "redoing effects");
        let span = self.marks.hashes..self.position();
        // The tree needs no dirty word, so it is built while they are recalled.
        let restore = || -> Result<_> {
            let hashed =
                file.hash_journal.restore(self.dir.disk(), pages, span.clone(), options.redo_threads)?;
            Ok((hashed, self.saved_tree(pages)?))
        };
        let (restored, is_whole) = parallel::join(options.redo_threads, restore, || self.recall_words(pages));
        if !is_whole? {
            return Ok(None);
        }
        let (hashed, mut tree) = restored?;
        let Some(changed) = self.hash_pages_changed_after(hashed, pages)? else { return Ok(None) };
        // A salvage tells rotten pages by their saved hashes, so none is replaced unless the page is known to be sound.
        parallel::with_hashing_threads(options.redo_threads, || {
            changed.chunks(CHANGED_AT_ONCE).for_each(|changed| tree.set(changed.iter().copied()))
        });
        let mut ledger = self.open(file, tree);
        if ledger.is_some() {
            pages.write_hashes(&changed)?;
        } else {
            tracing::warn!("the saved page hashes do not give the certified state root; hashing the pages");
            if pages.tree()?.root() == self.tip.ledger_head.state_root {
                pages.rehash()?;
                ledger = self.open(file, self.saved_tree(pages)?);
            } else {
                for (page, hash) in changed {
                    if pages.is_filed_as_saved(page)? {
                        pages.write_hashes(&[(page, hash)])?;
                    } else {
                        // Its saved hash can judge a repair only while its other words stay as they are.
                        pages.dirty.forget_page(page);
                    }
                }
            }
        }
        let Some(ledger) = ledger else { return Ok(None) };
        if file.outgrows(options.cache_bytes)?
            || pages.dirty.spans_more_than(options.rewritten_pages)
            || !pages.write_all_dirty()?
        {
            return Ok(Some((ledger, Watermarks { hashes: self.position(), ..self.marks })));
        }
        Ok(Some((ledger, Watermarks::all_at(self.position()))))
    }

    fn position(&self) -> Position {
        self.tip.ledger_head.position
    }

    fn each_effect(
        &self,
        span: Range<Position>,
        visit: impl FnMut(Position, &Effects) -> Result<()>,
    ) -> Result<bool> {
        effects::between(self.dir.disk(), self.segments, span, self.dir.options().redo_threads, visit)
    }

    /// Makes dirty the words that the file lacks, and says whether the log had them all.
    fn recall_words(&self, pages: &Pages) -> Result<bool> {
        let lacks = |page, until| self.marks.lacks(page, until);
        pages.dirty.recall(lacks, self.dir.options().redo_threads, |show| {
            self.each_effect(self.marks.oldest()..self.position(), |until, effects| {
                show(until, effects);
                Ok(())
            })
        })
    }

    /// The pages that changed after a position, ascending, with their hashes. Gives `None` unless the log has every change.
    fn hash_pages_changed_after(
        &self,
        hashed: Position,
        pages: &Pages,
    ) -> Result<Option<Vec<(PageIndex, Hash)>>> {
        let mut stale = FxHashSet::default();
        let is_whole = self.each_effect(hashed..self.position(), |_, effects| {
            stale.extend(effects.words().map(|(page, ..)| page));
            Ok(())
        })?;
        let mut stale = Vec::from_iter(stale);
        stale.sort_unstable();
        let mut hashes = vec![Hash::ZERO; stale.len()];
        let batches = pages.announced(stale.chunks(PAGES_AT_ONCE)).zip(hashes.chunks_mut(PAGES_AT_ONCE));
        parallel::for_each(self.dir.options().redo_threads, batches, |(batch, into)| {
            for (part, into) in batch.chunks(HASHED_AT_ONCE).zip(into.chunks_mut(HASHED_AT_ONCE)) {
                into.copy_from_slice(&page_hashes(&pages.contents(part)?));
            }
            Result::<()>::Ok(())
        })?;
        Ok(is_whole.then(|| stale.into_iter().zip(hashes).collect()))
    }

    /// The tree of the pages' saved hashes.
    fn saved_tree(&self, pages: &Pages) -> Result<RootBuilder> {
        let mut failure = Ok(());
        let build = || RootBuilder::of(pages.hashes(&mut failure));
        let tree = parallel::with_hashing_threads(self.dir.options().redo_threads, build);
        failure.map(|()| tree)
    }

    /// Gives `None` unless the tree has the tip's state root.
    fn open(&self, StateFile { pages, .. }: &StateFile, tree: RootBuilder) -> Option<Ledger> {
        Ledger::open_with_tree(pages.clone(), tree, self.tip.clone(), self.dir.options().cache_bytes).ok()
    }
}
