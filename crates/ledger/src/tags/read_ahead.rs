//! Has the pages on the paths of many tags fetched on other threads, before a block or a question needs them.
//!
//! Only a node says where its children are, so it takes one round of fetches for each level that is not cached. It only plans:
//! the pages that it reads have yet to be checked, so nothing that it finds is used.

use epochal_protocol::state_tree::{FIRST_ACCOUNT, RECORDS_PER_LEAF};
use epochal_protocol::{KeyTag, Sender};
use rustc_hash::FxHashMap;

use super::search::{Search, Subject};
use crate::layout::Leaf;
use crate::state::{Damage, FetchedPages, PageFetch, PageIndex, RECORDS_PER_PAGE, State};

/// The searches that still wait for a page.
#[derive(Debug, Default)]
pub struct TagReadAhead {
    searches: Vec<Search>,
    /// Whether the page of each one's next node has been asked for.
    has_asked: bool,
}

impl TagReadAhead {
    pub(crate) fn new(
        state: &mut State,
        root: u64,
        tags: impl Iterator<Item = (Sender, KeyTag)>,
    ) -> Result<Self, Damage> {
        let mut tags = tags.peekable();
        if root == 0 || state.is_resident() || tags.peek().is_none() {
            return Ok(Self::default());
        }
        let begin = Search::begin(state, root)?;
        Ok(Self {
            searches: tags.map(|(sender, tag)| begin(Subject::Tag(sender, tag))).collect(),
            has_asked: false,
        })
    }

    /// The next round of fetches, given all that the earlier ones have `fetched`. There are none once every path is at hand, or
    /// once no more pages may wait outside the cache.
    pub fn next_round(&mut self, state: &State, fetched: &[FetchedPages]) -> Vec<PageFetch> {
        if self.searches.is_empty() {
            return Vec::new();
        }
        let fetched = FxHashMap::from_iter(fetched.iter().flat_map(FetchedPages::contents));
        let leaf_at = |node: u64| -> Option<&Leaf> {
            let page = PageIndex::of(node);
            let records = state.cached(page).or_else(|| fetched.get(&page).copied())?.as_chunks().0;
            records[(node % RECORDS_PER_PAGE) as usize..].first_chunk()
        };
        // A fetch that failed is not made again.
        self.searches.retain(|search| !self.has_asked || leaf_at(search.node).is_some());
        self.searches.retain_mut(|search| {
            while let Some(leaf) = leaf_at(search.node) {
                let is_on_its_way = matches!(search.step(leaf), Ok(None));
                if !is_on_its_way
                    || search.node >= FIRST_ACCOUNT
                    || !search.node.is_multiple_of(RECORDS_PER_LEAF)
                {
                    return false;
                }
            }
            true
        });
        self.has_asked = true;
        self.searches.truncate(state.room_for_fetches().saturating_sub(fetched.len()));
        state.plan_fetches(self.searches.iter().map(|search| search.node))
    }
}
