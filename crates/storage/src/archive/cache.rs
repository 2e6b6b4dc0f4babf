//! Caches what was recently read from the archive, since a reader takes one page of entries and comes back for the
//! next.

use std::collections::{BTreeSet, VecDeque};

use epochal_protocol::Hash;
use epochal_protocol::log_tree::Subtree;
use parking_lot::Mutex;

/// Enough for a page of entries, and for the two ends of their index.
const MAX_CHUNKS: usize = 6;
/// Old history is read now and then, so its chunks are not kept for long.
const MAX_AGE: u8 = 2;
/// Enough for the proofs of a dozen readers.
const MAX_NODES: usize = 256;

/// Two small LRU caches, of chunks and of nodes of the log tree. In each, the newest is first.
#[derive(Default)]
pub struct ArchiveCache {
    chunks: Mutex<Vec<Chunk>>,
    /// A proof takes one node of the log tree from each of several later segments, and the next page's takes the
    /// same. Each would otherwise keep its index's chunks here, and a longer log has more of them (journal 040).
    nodes: Mutex<VecDeque<(Subtree, Hash)>>,
    /// The first leaves of the segments that reads have shown to need [renewing](super::renew).
    renewals: Mutex<BTreeSet<(Renewal, u64)>>,
}

/// Why a segment's objects need renewing. The later reason is the more urgent.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Renewal {
    /// A parity is missing, or has rotted.
    Parity,
    /// An object has rotted, and can be read only with its parity.
    Rot,
}

struct Chunk {
    object: String,
    start: u64,
    bytes: Vec<u8>,
    age: u8,
}

impl ArchiveCache {
    /// Notes that the segment which begins at this leaf needs renewing.
    pub fn want_renewal(&self, why: Renewal, leaf: u64) {
        self.renewals.lock().insert((why, leaf));
    }

    /// Whether reads have met rot in the segment that begins at this leaf. The caller must then renew it.
    pub fn take_rot(&self, leaf: u64) -> bool {
        self.renewals.lock().remove(&(Renewal::Rot, leaf))
    }

    /// Removes the first leaf of the segment that needs renewing most.
    pub fn pop_renewal(&self) -> Option<u64> {
        self.renewals.lock().pop_last().map(|(_, leaf)| leaf)
    }

    /// Removes a chunk from the cache. The caller puts it back with [`Self::keep`].
    pub fn take(&self, object: &str, start: u64) -> Option<Vec<u8>> {
        let is_wanted = |chunk: &mut Chunk| chunk.start == start && chunk.object == object;
        self.chunks.lock().extract_if(.., is_wanted).next().map(|chunk| chunk.bytes)
    }

    /// Caches the chunk of an object that begins at `start`, evicting the oldest if need be.
    pub fn keep(&self, object: &str, start: u64, bytes: Vec<u8>) {
        let mut chunks = self.chunks.lock();
        chunks.insert(0, Chunk { object: object.into(), start, bytes, age: 0 });
        chunks.truncate(MAX_CHUNKS);
    }

    /// Drops the chunks that have not been read over the last few calls.
    pub fn age(&self) {
        self.chunks.lock().retain_mut(|chunk| {
            chunk.age += 1;
            chunk.age < MAX_AGE
        });
    }

    /// A cached node, which becomes the most recently used.
    pub fn node(&self, subtree: Subtree) -> Option<Hash> {
        let mut nodes = self.nodes.lock();
        let at = nodes.iter().position(|(held, _)| *held == subtree)?;
        let node = nodes.remove(at)?;
        nodes.push_front(node);
        Some(node.1)
    }

    /// Drops the nodes, since some were of another log.
    pub fn forget_nodes(&self) {
        self.nodes.lock().clear();
    }

    /// Caches a node, evicting the least recently used if need be.
    pub fn keep_node(&self, subtree: Subtree, hash: Hash) {
        let mut nodes = self.nodes.lock();
        nodes.truncate(MAX_NODES - 1);
        nodes.push_front((subtree, hash));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_chunk_is_kept_only_while_it_is_being_read() {
        let cache = ArchiveCache::default();
        cache.keep("left", 0, vec![1]);
        cache.keep("read", 0, vec![2]);
        for _ in 0..2 * MAX_AGE {
            cache.age();
            cache.keep("read", 0, cache.take("read", 0).unwrap());
        }
        assert_eq!(cache.take("left", 0), None);
    }

    #[test]
    fn the_nodes_in_use_outlast_any_number_of_others() {
        let (cache, node) = (ArchiveCache::default(), |index| Subtree { level: 5, index });
        cache.keep_node(node(0), Hash::ZERO);
        for index in 1..=MAX_NODES as u64 {
            cache.keep_node(node(index), Hash::ZERO);
            assert!(cache.node(node(0)).is_some());
        }
        assert_eq!(cache.node(node(1)), None);
    }
}
