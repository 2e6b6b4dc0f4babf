//! A look at the blocks above the last commit, for those who serve them or decide that too many are missing.

use epochal_consensus::BlockTree;
use epochal_ledger::Skip;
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
    /// The units of credit of those requests of a block that its execution has `skipped`.
    pub fn skipped_units(&self, at: BlockRef, skipped: &[(u32, Skip)]) -> usize {
        let Some(node) = self.tree.get(at) else { return 0 };
        let requests = node.block.payload.requests();
        let skipped = skipped.iter().filter_map(|&(index, _)| requests.get(index as usize));
        skipped.map(|request| request.credit_units() as usize).sum()
    }
}
