//! The hashes of the state tree, computed many at a time.

use std::sync::LazyLock;

use epochal_protocol::state_tree::{DEPTH, LEAF_BYTES};
use epochal_protocol::{Domain, Hash};

pub(super) use crate::simd_hash::Node;
use crate::simd_hash::{self, hash_each};

pub(super) type Leaf = [u8; LEAF_BYTES];

pub(super) fn hash_leaves<'a>(leaves: impl IntoIterator<Item = &'a Leaf>) -> Vec<Node> {
    hash_each(Domain::STATE_LEAF, leaves.into_iter())
}

/// The level above: one parent for each pair of neighbours.
pub(super) fn join_pairs(nodes: &[Node]) -> Vec<Node> {
    simd_hash::join_pairs(Domain::STATE_NODE, nodes)
}

/// The hash of an all-zero subtree whose root is `level` levels above the leaves.
pub(super) fn empty(level: usize) -> Node {
    static EMPTY: LazyLock<Vec<Hash>> = LazyLock::new(|| {
        let leaf = Domain::STATE_LEAF.hash(&[0; LEAF_BYTES]);
        let parent = |below: &Hash| Some(Domain::STATE_NODE.join(below, below));
        std::iter::successors(Some(leaf), parent).take(DEPTH + 1).collect()
    });
    EMPTY[level].0
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_batch_size_agrees_with_hashing_one_at_a_time() {
        for count in 0..40 {
            let leaves: Vec<Leaf> =
                (0..2 * count).map(|leaf| std::array::from_fn(|at| (at * 7 + leaf * 13) as u8)).collect();
            let plain: Vec<Hash> = leaves.iter().map(|leaf| Domain::STATE_LEAF.hash(leaf)).collect();
            let hashes = hash_leaves(&leaves);
            assert!(hashes.iter().eq(plain.iter().map(|hash| &hash.0)));

            let parents = plain.chunks(2).map(|pair| Domain::STATE_NODE.join(&pair[0], &pair[1]).0);
            assert!(join_pairs(&hashes).into_iter().eq(parents));
        }
    }
}
