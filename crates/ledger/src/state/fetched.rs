//! Pages on their way from the source to the cache.

use rustc_hash::FxHashMap;

use super::arena::Segment;
use super::frame::Frame;
use super::hashing::Node;
use super::page::{Page, PageIndex};

/// Pages that have been read and hashed, but not yet compared with the tree.
#[derive(Default)]
pub struct FetchedPages {
    pages: Vec<PageIndex>,
    frames: Vec<Frame>,
    hashes: Vec<Node>,
    /// Memory for the cache, if the fetch was asked for some.
    pub(super) segment: Option<Segment>,
}

impl FetchedPages {
    pub(super) fn hash(pages: Vec<PageIndex>, contents: &[Page]) -> Self {
        let (frames, hashes) = Frame::of_each(contents);
        Self { pages, frames, hashes, segment: None }
    }

    /// The pages as they were read, which may be stale or torn.
    pub(crate) fn contents(&self) -> impl Iterator<Item = (PageIndex, &Page)> {
        self.iter().map(|(page, frame, _)| (page, &frame.bytes))
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = (PageIndex, &Frame, Node)> {
        self.pages
            .iter()
            .zip(&self.frames)
            .zip(&self.hashes)
            .map(|((&page, frame), &hash)| (page, frame, hash))
    }
}

/// Fetched pages that wait outside the cache until they are used.
#[derive(Default)]
pub(super) struct Offered {
    fetches: Vec<FetchedPages>,
    /// Each page's fetch, and its place in that.
    places: FxHashMap<PageIndex, (usize, usize)>,
}

impl Offered {
    /// Drops the pages that are waiting, and takes these.
    pub fn replace(&mut self, fetched: impl IntoIterator<Item = FetchedPages>) {
        let Self { fetches, places } = self;
        *fetches = Vec::from_iter(fetched);
        places.clear();
        for (fetch, fetched) in fetches.iter().enumerate() {
            places.extend(fetched.pages.iter().enumerate().map(|(nth, &page)| (page, (fetch, nth))));
        }
    }

    /// A page and its hash, if it was offered and has not been taken.
    pub fn take(&mut self, page: PageIndex) -> Option<(&Frame, Node)> {
        let (fetch, nth) = self.places.remove(&page)?;
        Some((&self.fetches[fetch].frames[nth], self.fetches[fetch].hashes[nth]))
    }
}

impl std::fmt::Debug for FetchedPages {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_tuple("FetchedPages").field(&self.pages.len()).finish()
    }
}
