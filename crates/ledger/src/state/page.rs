//! Pages: the unit in which the state is stored, cached and synced.

use borsh::{BorshDeserialize, BorshSerialize};
use epochal_protocol::Hash;
use epochal_protocol::state_tree::{DEPTH, FIRST_ACCOUNT, LEAF_BYTES, RECORDS_PER_LEAF};

use super::hashing::{Node, empty, hash_leaves, join_pairs};

/// The size of a page.
pub const PAGE_BYTES: usize = 4096;
/// How many 32-byte records a page holds.
pub const RECORDS_PER_PAGE: u64 = 128;
/// Levels from a page up to the root.
pub const PAGE_DEPTH: usize = DEPTH - LEVELS_IN_PAGE;
pub(super) const LEAVES_PER_PAGE: usize = PAGE_BYTES / LEAF_BYTES;
pub(super) const LEVELS_IN_PAGE: usize = LEAVES_PER_PAGE.ilog2() as usize;

/// The content of a page.
pub type Page = [u8; PAGE_BYTES];

/// A record's address divided by [`RECORDS_PER_PAGE`].
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct PageIndex(pub u64);

impl PageIndex {
    /// Where the accounts begin.
    pub const FIRST_ACCOUNT: Self = Self::of(FIRST_ACCOUNT);
    /// One past the last page.
    pub const END: Self = Self(1 << PAGE_DEPTH);

    /// The page that holds the record at this address.
    pub const fn of(address: u64) -> Self {
        Self(address / RECORDS_PER_PAGE)
    }
}

pub(super) fn leaf_in_page(address: u64) -> usize {
    (address % RECORDS_PER_PAGE / RECORDS_PER_LEAF) as usize
}

/// This node's stored state is corrupt or unreadable. It says nothing about the request or block that was
/// being handled, so the node must not vote or reply on the strength of it.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the state is damaged: {reason}")]
pub struct Damage {
    reason: String,
    page: Option<PageIndex>,
}

impl Damage {
    /// Damage that cannot be traced to one page.
    pub fn new(reason: impl Into<String>) -> Self {
        Self { reason: reason.into(), page: None }
    }

    pub(super) fn in_page(page: PageIndex) -> Self {
        Self { reason: format!("page {} does not match its hash", page.0), page: Some(page) }
    }

    /// The page that failed its check, if the damage is of that kind.
    pub fn page(&self) -> Option<PageIndex> {
        self.page
    }
}

/// Where pages that are not cached come from. It is not trusted: each is checked against the tree.
pub trait PageSource: Send + Sync {
    /// A page that was never written reads as zeros.
    fn read(&self, page: PageIndex, into: &mut Page) -> Result<(), Damage>;

    /// Reads ascending pages together, for a source that can overlap them.
    fn read_many(&self, pages: &[PageIndex], into: &mut [Page]) -> Result<(), Damage> {
        pages.iter().zip(into).try_for_each(|(&page, into)| self.read(page, into))
    }

    /// Whether the source brings its pages up to date from the effects, so that a flush need not carry their contents.
    fn follows_effects(&self) -> bool {
        false
    }
}

/// The hash of the tree's node that covers the page's leaves.
pub fn page_hash(page: &Page) -> Hash {
    page_hashes([page])[0]
}

/// The [`page_hash`] of each page. Hashing them together is about twice as fast.
pub fn page_hashes<'a>(pages: impl IntoIterator<Item = &'a Page>) -> Vec<Hash> {
    let leaves = hash_leaves(pages.into_iter().flat_map(|page| page.as_chunks().0));
    join_pages(&leaves).into_iter().map(Hash).collect()
}

/// [`page_hash`] of a page of zeros.
pub fn zero_page_hash() -> Hash {
    Hash(empty(LEVELS_IN_PAGE))
}

/// One hash for each page's worth of leaf hashes.
pub(super) fn join_pages(leaves: &[Node]) -> Vec<Node> {
    (1..LEVELS_IN_PAGE).fold(join_pairs(leaves), |nodes, _| join_pairs(&nodes))
}
