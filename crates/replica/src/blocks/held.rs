//! A look at the blocks above the last commit, for those who serve them or decide that too many are missing.

use epochal_consensus::BlockTree;
use epochal_protocol::BlockRef;

use super::fetch::BlockFetcher;
use super::pending::PendingBlocks;

/// The blocks that this node has, has in part, and is asking for.
#[derive(Clone, Copy)]
pub(crate) struct HeldBlocks<'a> {
    pub tree: &'a BlockTree,
    pub pending: &'a PendingBlocks,
    pub fetcher: &'a BlockFetcher,
}

impl HeldBlocks<'_> {
    /// Whether the block is pending, or is in the tree above the last commit.
    pub fn is_uncommitted(&self, block: BlockRef) -> bool {
        block.height > self.tree.root().height && (self.tree.holds(block) || self.pending.contains(block))
    }
}
