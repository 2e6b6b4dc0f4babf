//! Finds a segment's [seams](super::seams) as its records are written or scanned.

use std::collections::BTreeSet;

use epochal_protocol::Hash;
use epochal_protocol::log_tree::{NewNodes, Subtree};

/// Picks the seams out of the nodes that a segment's entries complete.
#[derive(Default)]
pub struct SeamFinder {
    /// Those that are complete, in that order.
    pub found: Vec<(Subtree, Hash)>,
    /// The end and the level of each that has begun.
    begun: BTreeSet<(u64, u32)>,
}

impl SeamFinder {
    /// Takes the nodes of the next entries, which may begin a record.
    pub fn add(&mut self, new_nodes: &NewNodes, begins_record: bool) {
        let largest_from = |leaf: u64| (leaf + (1 << leaf.trailing_zeros()), leaf.trailing_zeros());
        if begins_record && new_nodes.before().leaves() > 0 {
            self.begun.insert(largest_from(new_nodes.before().leaves()));
        }
        while let Some(&(end, level)) =
            self.begun.first().filter(|(end, _)| *end <= new_nodes.after().leaves())
        {
            self.begun.pop_first();
            self.begun.insert(largest_from(end));
            let subtree = Subtree { level, index: (end >> level) - 1 };
            self.found.extend(new_nodes.get(subtree).map(|hash| (subtree, hash)));
        }
    }
}
