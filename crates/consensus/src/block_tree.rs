//! The tree of valid blocks that grows from the last committed one.

use std::collections::{BTreeMap, BTreeSet};

use epochal_protocol::{Block, BlockRef, Header, Height, LedgerHead, Rank, Time, View};

/// How many committed blocks are kept, within [`RECENT_BYTES`], for slower peers and for late votes.
const RECENT_BLOCKS: usize = 48;
/// Of payloads as they are encoded. In memory they take about two and a half times as much.
const RECENT_BYTES: usize = 5 << 20;
/// How many committed blocks are kept whatever their size. Confirmations can commit a whole window beyond the
/// justify of a block that still needs votes, and those votes must sign the justified block's ledger head.
const WINDOW: usize = epochal_protocol::limits::WINDOW as usize;

/// A block in the [`BlockTree`].
#[derive(Debug)]
pub struct BlockNode {
    /// The block's height and id.
    pub at: BlockRef,
    /// The block itself.
    pub block: Block,
    /// The bytes of its payload, and of those of its ancestors in the same view. After a restart or a replay, committed
    /// ancestors are not known and count for nothing.
    pub view_bytes: usize,
    /// The ledger after this block, once it has been executed.
    ledger_head: Option<LedgerHead>,
}

impl BlockNode {
    /// The block's header.
    pub fn header(&self) -> &Header {
        self.block.header()
    }

    /// The height and id of its parent.
    pub fn parent(&self) -> BlockRef {
        BlockRef { height: Height(self.at.height.0 - 1), id: self.header().parent }
    }
}

/// The uncommitted blocks, and a few committed ones. Every block above the root's height descends from the
/// root, and every other block is the root or one of its ancestors.
#[derive(Debug)]
pub struct BlockTree {
    root: BlockRef,
    root_ledger_head: LedgerHead,
    nodes: BTreeMap<BlockRef, BlockNode>,
    head: Option<(Rank, BlockRef)>,
}

impl BlockTree {
    /// An empty tree whose root is a committed block, or the epoch's checkpoint.
    pub fn new(root: BlockRef, root_ledger_head: LedgerHead) -> Self {
        Self { root, root_ledger_head, nodes: BTreeMap::new(), head: None }
    }

    /// The last committed block.
    pub fn root(&self) -> BlockRef {
        self.root
    }

    /// The uncommitted block of the highest rank, or else the root.
    pub fn head(&self) -> BlockRef {
        self.head.map_or(self.root, |(_, head)| head)
    }

    /// The block, if the tree holds it.
    pub fn get(&self, block: BlockRef) -> Option<&BlockNode> {
        self.nodes.get(&block)
    }

    /// Whether the block is the root or descends from it.
    pub fn holds(&self, block: BlockRef) -> bool {
        block == self.root || (block.height > self.root.height && self.nodes.contains_key(&block))
    }

    /// The block and its ancestors, newest first, as far back as they are remembered.
    pub fn ancestry(&self, block: BlockRef) -> impl Iterator<Item = &BlockNode> {
        std::iter::successors(self.get(block), |node| self.get(node.parent()))
    }

    /// Whether `ancestor` can be shown to come before `block` on its branch.
    pub fn descends(&self, block: BlockRef, ancestor: BlockRef) -> bool {
        let mut above = self.ancestry(block).take_while(|node| node.at.height > ancestor.height);
        above.any(|node| node.parent() == ancestor)
    }

    /// The uncommitted blocks that lead to `block`, oldest first.
    pub fn path_to(&self, block: BlockRef) -> Vec<BlockRef> {
        let branch = self.ancestry(block).map(|node| node.at);
        let mut path: Vec<_> = branch.take_while(|at| at.height > self.root.height).collect();
        path.reverse();
        path
    }

    /// The bytes of the payloads above the root, on every branch.
    pub fn uncommitted_bytes(&self) -> usize {
        let above = self.nodes.values().filter(|node| node.at.height > self.root.height);
        above.map(|node| node.header().payload_len as usize).sum()
    }

    /// The number of one view's blocks above the root, on every branch, and the bytes of their payloads.
    pub fn uncommitted_of(&self, view: View) -> (usize, usize) {
        let above = self.nodes.values().rev().take_while(|node| node.at.height > self.root.height);
        let headers = above.map(BlockNode::header).filter(|header| header.view == view);
        headers.fold((0, 0), |(count, bytes), header| (count + 1, bytes + header.payload_len as usize))
    }

    /// The time of a block in the tree, or of the root. A child's time must be later.
    pub fn time_of(&self, block: BlockRef) -> Time {
        self.get(block).map_or(self.root_ledger_head.time, |node| node.header().time)
    }

    /// The ledger head after a block, or `None` if the block is unknown or has not been executed.
    pub fn ledger_head(&self, block: BlockRef) -> Option<LedgerHead> {
        if block == self.root { Some(self.root_ledger_head) } else { self.get(block)?.ledger_head }
    }

    /// Records the result of executing a block.
    pub fn executed(&mut self, block: BlockRef, ledger_head: LedgerHead) {
        if let Some(node) = self.nodes.get_mut(&block) {
            node.ledger_head = Some(ledger_head);
        }
    }

    /// Adds a block whose signatures and justify have been verified. Returns false if its parent is not held,
    /// or if its time is not later than its parent's.
    ///
    /// The caller must append the block to its log before any later pledge, since a vote promises that the
    /// block can be fetched from this validator.
    pub fn insert(&mut self, at: BlockRef, block: Block) -> bool {
        let view_bytes = block.header().payload_len as usize;
        let mut node = BlockNode { at, block, view_bytes, ledger_head: None };
        let parent = self.get(node.parent()).filter(|parent| parent.header().view == node.header().view);
        node.view_bytes += parent.map_or(0, |parent| parent.view_bytes);
        let fits = self.holds(node.parent()) && node.header().time > self.time_of(node.parent());
        if fits {
            self.head = self.head.max(Some((node.header().rank(), at)));
            self.nodes.entry(at).or_insert(node);
        }
        fits
    }

    /// Makes a committed block the root, even if the tree does not hold it, and prunes the branches that
    /// conflict with it.
    ///
    /// # Panics
    /// If the block is lower than the current root.
    pub fn commit(&mut self, root: BlockRef, ledger_head: LedgerHead) {
        assert!(root.height >= self.root.height, "the root never moves back");
        let mut bytes = 0;
        let recent = self.ancestry(root).take(RECENT_BLOCKS).enumerate().take_while(|(back, node)| {
            bytes += node.header().payload_len as usize;
            *back < WINDOW || bytes <= RECENT_BYTES
        });
        let mut kept: BTreeSet<_> = recent.map(|(_, node)| node.at).chain([root]).collect();
        self.head = None;
        for node in self.nodes.values().filter(|node| node.at.height > root.height) {
            if kept.contains(&node.parent()) {
                kept.insert(node.at);
                self.head = self.head.max(Some((node.header().rank(), node.at)));
            }
        }
        self.nodes.retain(|at, _| kept.contains(at));
        (self.root, self.root_ledger_head) = (root, ledger_head);
    }
}
