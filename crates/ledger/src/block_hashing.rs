//! Hashes a block whose rules have run: extends the feeds, hashes both trees, and makes the effects and the ledger head.
//!
//! That is most of a block's cost, and the next block's rules need none of it. So a [`BlockHashing`] owns copies of all that it reads,
//! and any thread may run it while the ledger goes on. Only its last step waits for the block before, so two blocks can be hashed
//! side by side as well.

use std::sync::Arc;

use epochal_protocol::log_tree::{Frontier, NewNodes};
use epochal_protocol::meter::{self, Usage};
use epochal_protocol::state_tree::Record;
use epochal_protocol::{Domain, Entry, Epoch, LedgerHead, Position, Time};

use crate::eligibility::Skip;
use crate::lazy::Lazy;
use crate::lists::FeedExtension;
use crate::parallel;
use crate::postings::FeedGrowth;
use crate::registry::Registry;
use crate::simd_hash::{self, Node};
use crate::snapshot::Tip;
use crate::state::{Effects, EndedBlock, PageHashes, TreeSize};

/// The result of executing a block.
#[derive(Clone, Debug)]
pub struct Execution {
    /// The ledger head after the block. Validators sign it in their votes.
    pub ledger_head: LedgerHead,
    /// The entries that the block appended to the log.
    pub entries: Vec<Entry>,
    /// The nodes that those entries added to the log's Merkle tree.
    pub new_nodes: NewNodes,
    /// The block's changes to the state.
    pub effects: Effects,
    /// The new hashes of the pages that it changed.
    pub page_hashes: PageHashes,
    /// What its entries added to the clients' feeds, in the order of the entries.
    pub feeds: Vec<FeedGrowth>,
    /// The requests that got no entry, by their index in the block.
    pub skipped: Vec<(u32, Skip)>,
    /// Whether the block has a request that is not a client's, or a step of the roll call, in which case the members, contacts or
    /// roll call may have changed.
    pub governs: bool,
}

/// What is left to do of a block that has [begun](crate::Ledger::begin).
#[derive(Clone)]
pub struct BlockHashing {
    /// The block's tip, and all else until the ledger takes that.
    result: Lazy<(Tip, Option<Hashed>)>,
    end: Position,
}

/// What the rules made of a block.
pub(crate) struct Unhashed {
    pub parent: Parent,
    /// The head's epoch and time, unless the block came after its epoch's close.
    pub stamp: Option<(Epoch, Time)>,
    pub registry: Arc<Registry>,
    pub entries: Vec<Entry>,
    pub state: EndedBlock,
    /// Oldest first.
    pub feeds: Vec<FeedExtension>,
    /// The last of those, if the copies of the leaves lack its writes.
    pub unwritten: Option<FeedExtension>,
    pub skipped: Vec<(u32, Skip)>,
    pub governs: bool,
}

pub(crate) struct Hashed {
    pub execution: Execution,
    /// What it wrote that a directory reads, by ascending address.
    pub directory: Vec<(u64, Record)>,
    pub size: TreeSize,
}

/// The block on which another is executed.
pub(crate) enum Parent {
    Finished(Box<Tip>),
    Begun(BlockHashing),
}

impl Parent {
    pub fn position(&self) -> Position {
        match self {
            Self::Finished(tip) => Position(tip.frontier.leaves()),
            Self::Begun(hashing) => hashing.end,
        }
    }

    /// It waits for the block's hashing, or runs it.
    pub fn tip(&self) -> Tip {
        match self {
            Self::Finished(tip) => (**tip).clone(),
            Self::Begun(hashing) => hashing.result.get().0.clone(),
        }
    }
}

impl BlockHashing {
    pub(crate) fn new(block: Unhashed) -> Self {
        let end = Position(block.parent.position().0 + block.entries.len() as u64);
        Self { result: Lazy::new(|| block.hash()), end }
    }

    /// Does the work, so that [`Ledger::finish`](crate::Ledger::finish) need not. That includes the hashing of earlier
    /// blocks, unless other threads have begun on those.
    pub fn run(self) {
        drop(self.result.get());
    }

    pub(crate) fn take(self) -> (Tip, Hashed) {
        let (tip, hashed) = &mut *self.result.get();
        (tip.clone(), hashed.take().expect("a block is finished once"))
    }
}

impl Unhashed {
    fn hash(self) -> (Tip, Option<Hashed>) {
        let Self { parent, stamp, registry, entries, state, feeds, unwritten, skipped, governs } = self;
        meter::note(Usage::UpdateTrees(entries.len()));
        let late_writes = unwritten.as_ref().map(FeedExtension::writes).unwrap_or_default();
        let (mut leaves, hashes) =
            parallel::join(|| state.hash_leaves(&late_writes), entries.len(), || hash_entries(&entries));
        // A directory never reads the clients' lists.
        let mut directory = std::mem::take(&mut leaves.below_accounts);
        directory.retain(|&(address, _)| !registry.header.clients.is_in_annex(address));

        let Tip { ledger_head: before, frontier } = parent.tip();
        let (state, new_nodes) = (leaves.update_tree(), append_to_log_tree(frontier, hashes));
        let (epoch, time) = stamp.unwrap_or((before.epoch, before.time));
        let ledger_head = LedgerHead {
            epoch,
            time,
            position: Position(new_nodes.after().leaves()),
            log_root: if entries.is_empty() { before.log_root } else { new_nodes.after().root() },
            state_root: state.root,
            effects_hash: state.effects.extend_hash(before.position, &before.effects_hash),
        };
        let tip = Tip { ledger_head, frontier: new_nodes.after().clone() };
        let (effects, page_hashes) = (state.effects, state.page_hashes);
        let feeds = feeds.iter().map(FeedExtension::take_growth).collect();
        let execution =
            Execution { ledger_head, entries, new_nodes, effects, page_hashes, feeds, skipped, governs };
        (tip, Some(Hashed { execution, directory, size: state.size }))
    }
}

/// The nodes that `entries` add to the log tree whose frontier is `before`.
pub fn grow_log_tree(before: Frontier, entries: &[Entry]) -> NewNodes {
    append_to_log_tree(before, hash_entries(entries))
}

fn hash_entries(entries: &[Entry]) -> Vec<Node> {
    parallel::map(entries.chunks(parallel::MIN_PART).collect(), simd_hash::hash_entries).concat()
}

fn append_to_log_tree(before: Frontier, leaves: Vec<Node>) -> NewNodes {
    NewNodes::by_levels(before, leaves, |nodes| simd_hash::join_pairs(Domain::LOG_NODE, nodes))
}

impl std::fmt::Debug for BlockHashing {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("BlockHashing").field("end", &self.end).finish()
    }
}
