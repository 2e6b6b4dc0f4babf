//! A look at the blocks above the last commit, for those who serve them or decide that too many are missing.

use epochal_consensus::BlockTree;

use super::fetch::BlockFetcher;
use super::pending::PendingBlocks;

/// The blocks that this node has, has in part, and is asking for.
#[derive(Clone, Copy)]
pub(crate) struct HeldBlocks<'a> {
    pub tree: &'a BlockTree,
    pub pending: &'a PendingBlocks,
    pub fetcher: &'a BlockFetcher,
}
