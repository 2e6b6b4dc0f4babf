//! Updates many small Merkle subtrees side by side, so that each level of all of them is hashed together.
//!
//! A subtree is an array of all its nodes but the root, level by level from the top. A node and its sibling therefore
//! share a cache line, and are their parent's input as they lie.

use std::ops::DerefMut;

use epochal_protocol::Domain;
use prefetch_index::prefetch_index;

use crate::simd_hash::{Node, hash_each_into};

/// Where a subtree keeps a node that is `depth` levels below its root. Only the low bits of the index count.
#[inline]
pub(super) fn place(depth: usize, index: u64) -> usize {
    let width = 1 << depth;
    width - 2 + (index as usize & (width - 1))
}

/// Starts to bring in the nodes on the way from one node to the root, and their siblings.
#[inline]
pub(super) fn prefetch_path(subtree: &[Node], depth: usize, index: u64) {
    (0..depth).for_each(|up| prefetch_index(subtree, place(depth - up, index >> up)));
}

/// New hashes for some nodes of one level of some subtrees.
#[derive(Default)]
pub(super) struct Changed {
    /// They ascend, and count along that level through one subtree after another.
    pub indexes: Vec<u64>,
    pub nodes: Vec<Node>,
}

impl Changed {
    /// Stores the nodes, which are at `depth`, and becomes their parents. `replaced` is shown each index and its old node.
    #[inline]
    pub fn climb(
        &mut self,
        subtrees: &mut [impl DerefMut<Target = impl AsRef<[Node]> + AsMut<[Node]>>],
        depth: usize,
        mut replaced: impl FnMut(u64, &Node),
    ) {
        let mut parents = 0;
        for (nth, node) in self.nodes.iter().enumerate() {
            let index = self.indexes[nth];
            let stored = &mut subtrees[(index >> depth) as usize].as_mut()[place(depth, index)];
            replaced(index, stored);
            *stored = *node;
            let is_last_child = self.indexes.get(nth + 1).is_none_or(|next| next / 2 != index / 2);
            self.indexes[parents] = index / 2;
            parents += usize::from(is_last_child);
        }
        self.indexes.truncate(parents);
        let pairs = self.indexes.iter().map(|&parent| {
            let subtree = subtrees[(parent >> (depth - 1)) as usize].as_ref();
            &subtree.as_flattened().as_chunks::<64>().0[place(depth, 2 * parent) / 2]
        });
        hash_each_into(Domain::STATE_NODE, pairs, &mut self.nodes);
    }
}

/// Computes all the other nodes of subtrees whose lowest level, at `depth`, has been stored. Returns their roots.
pub(super) fn complete<T: AsRef<[Node]> + AsMut<[Node]>>(subtrees: &mut [&mut T], depth: usize) -> Vec<Node> {
    let (mut parents, level) = (Vec::new(), |depth| place(depth, 0)..place(depth + 1, 0));
    for depth in (1..=depth).rev() {
        let lowest = subtrees.iter().map(|subtree| subtree.as_ref()[level(depth)].as_flattened());
        hash_each_into(Domain::STATE_NODE, lowest.flat_map(|nodes| nodes.as_chunks::<64>().0), &mut parents);
        if depth > 1 {
            for (subtree, parents) in subtrees.iter_mut().zip(parents.chunks(1 << (depth - 1))) {
                subtree.as_mut()[level(depth - 1)].copy_from_slice(parents);
            }
        }
    }
    parents
}
