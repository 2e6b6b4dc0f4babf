//! A map by request id, for the requests that are in flight at a node or at a client.

use std::collections::HashMap;
use std::hash::BuildHasher;

use crate::{RequestId, Sender};

/// So many consecutive sequences share a bucket.
const RUN: u64 = u16::BITS as u64;
/// A table with room for so many buckets is not worth shrinking once a backlog has cleared.
const SMALL: usize = 128;

/// A small value for each request.
///
/// A busy party has more in flight than its processor's caches hold, so a plain hash table would miss them at every look. But
/// each sender's requests come and go in about the order of their sequences. So neighbours share a bucket, and one miss serves
/// for all of them. At worst, each request takes a bucket of its own.
#[derive(Debug)]
pub struct RequestMap<V, S> {
    runs: HashMap<(Sender, u64), Run<V>, S>,
    len: usize,
}

#[derive(Debug, Default)]
struct Run<V> {
    /// A bit for each of the values that counts. It is never zero.
    present: u16,
    values: [V; RUN as usize],
}

/// The key of an id's bucket, and its place there.
fn split(id: RequestId) -> ((Sender, u64), usize) {
    ((id.sender, id.sequence.0 / RUN), (id.sequence.0 % RUN) as usize)
}

impl<V: Copy + Default, S: BuildHasher> RequestMap<V, S> {
    /// An empty map. If others choose the ids, the hasher's seed must be secret.
    pub fn with_hasher(hasher: S) -> Self {
        Self { runs: HashMap::with_hasher(hasher), len: 0 }
    }

    /// How many ids it has.
    pub fn len(&self) -> usize {
        self.len
    }

    /// Whether it has none.
    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// The value of this id.
    #[inline]
    pub fn get(&self, id: RequestId) -> Option<V> {
        let (key, place) = split(id);
        self.runs.get(&key).filter(|run| run.present >> place & 1 == 1).map(|run| run.values[place])
    }

    /// Sets that value, and returns the one that it replaces.
    #[inline]
    pub fn insert(&mut self, id: RequestId, value: V) -> Option<V> {
        let (key, place) = split(id);
        let run = self.runs.entry(key).or_default();
        let before = (run.present >> place & 1 == 1).then(|| run.values[place]);
        (run.present, run.values[place]) = (run.present | 1 << place, value);
        self.len += usize::from(before.is_none());
        before
    }

    /// Takes that value out.
    #[inline]
    pub fn remove(&mut self, id: RequestId) -> Option<V> {
        let (key, place) = split(id);
        let run = self.runs.get_mut(&key).filter(|run| run.present >> place & 1 == 1)?;
        let value = run.values[place];
        run.present &= !(1 << place);
        self.len -= 1;
        if run.present == 0 {
            self.runs.remove(&key);
            if self.runs.capacity() > 16 * self.runs.len() + SMALL {
                self.runs.shrink_to(4 * self.runs.len());
            }
        }
        Some(value)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use foldhash::fast::FixedState;
    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::{ClientId, MemberId, SeededRng, Sequence};

    #[test]
    fn it_agrees_with_a_tree_and_is_small_again_once_it_is_empty() {
        let (mut map, mut tree) = (RequestMap::with_hasher(FixedState::default()), BTreeMap::new());
        let (mut rng, senders) =
            (SeededRng::seed_from_u64(1), [Sender::Client(ClientId(0)), Sender::Operator(MemberId(0))]);
        for step in 0..100_000 {
            let sequence = Sequence(rng.random_range(0..10_000_u64).wrapping_sub(40));
            let id = RequestId { sender: senders[rng.random_range(0..2)], sequence };
            assert_eq!(map.get(id), tree.get(&id).copied());
            if rng.random() {
                assert_eq!(map.insert(id, step), tree.insert(id, step));
            } else {
                assert_eq!(map.remove(id), tree.remove(&id));
            }
            assert_eq!(map.len(), tree.len());
        }
        assert!(tree.into_iter().all(|(id, value)| map.remove(id) == Some(value)));
        assert!(map.is_empty() && map.runs.is_empty() && map.runs.capacity() <= SMALL);
    }
}
