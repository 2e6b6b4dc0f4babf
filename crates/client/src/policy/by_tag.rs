//! A map from tags to calls, which takes constant time for the usual steps.
//!
//! Tags are given out in order, and calls end in nearly that order. So the calls lie in a ring, and a tag says where.

use std::collections::VecDeque;
use std::ops::Index;

use super::call::Tag;

/// A ring of this length is not worth compacting or shrinking.
const SMALL: usize = 64;

/// Its memory is in proportion to the calls that it has, however long the oldest of them stays.
#[derive(Debug)]
pub(crate) struct ByTag<T> {
    /// In ascending order. A call that has ended leaves a hole, but never at the front.
    slots: VecDeque<(Tag, Option<T>)>,
    len: usize,
}

impl<T> Default for ByTag<T> {
    fn default() -> Self {
        Self { slots: VecDeque::new(), len: 0 }
    }
}

impl<T> ByTag<T> {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// Adds a call, whose tag must be higher than any before.
    pub fn push(&mut self, tag: Tag, call: T) {
        assert!(self.slots.back().is_none_or(|(last, _)| *last < tag), "tags are given out in order");
        self.slots.push_back((tag, Some(call)));
        self.len += 1;
    }

    pub fn contains(&self, tag: Tag) -> bool {
        self.get(tag).is_some()
    }

    pub fn get(&self, tag: Tag) -> Option<&T> {
        self.slots[self.search(tag).ok()?].1.as_ref()
    }

    pub fn get_mut(&mut self, tag: Tag) -> Option<&mut T> {
        let place = self.search(tag).ok()?;
        self.slots[place].1.as_mut()
    }

    /// The lowest tag.
    pub fn oldest(&self) -> Option<Tag> {
        self.slots.front().map(|(tag, _)| *tag)
    }

    /// The call with the lowest tag from this one on.
    pub fn first_from(&self, tag: Tag) -> Option<(Tag, &T)> {
        let (Ok(place) | Err(place)) = self.search(tag);
        self.slots.range(place..).find_map(|(tag, call)| Some((*tag, call.as_ref()?)))
    }

    pub fn remove(&mut self, tag: Tag) -> Option<T> {
        let place = self.search(tag).ok()?;
        let call = self.slots[place].1.take()?;
        self.len -= 1;
        while self.slots.pop_front_if(|(_, call)| call.is_none()).is_some() {}
        if self.slots.len() > 8 * self.len + SMALL {
            self.slots.retain(|(_, call)| call.is_some());
        }
        if self.slots.capacity() > 16 * self.slots.len() + SMALL {
            self.slots.shrink_to(4 * self.slots.len());
        }
        Some(call)
    }

    /// Where the tag is, or would be. Only a tag from before the last compaction takes a binary search.
    fn search(&self, tag: Tag) -> Result<usize, usize> {
        let Some(later) = self.slots.back().and_then(|(last, _)| last.checked_sub(tag)) else {
            return Err(self.slots.len());
        };
        match (self.slots.len() as u64 - 1).checked_sub(later).map(|place| place as usize) {
            Some(place) if self.slots[place].0 == tag => Ok(place),
            _ if Some(tag) < self.oldest() => Err(0),
            _ => self.slots.binary_search_by_key(&tag, |(tag, _)| *tag),
        }
    }
}

impl<T> Index<Tag> for ByTag<T> {
    type Output = T;

    fn index(&self, tag: Tag) -> &T {
        self.get(tag).expect("the call has not ended")
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use epochal_protocol::SeededRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn it_agrees_with_a_tree_and_stays_small_while_its_oldest_call_never_ends() {
        let (mut ring, mut tree, mut rng) = (ByTag::default(), BTreeMap::new(), SeededRng::seed_from_u64(1));
        for tag in 0..50_000 {
            ring.push(tag, tag);
            tree.insert(tag, tag);
            for _ in 0..8 {
                let near = tag.saturating_sub(rng.random_range(0..40)).max(1);
                assert_eq!(ring.remove(near), tree.remove(&near));
            }
            let any = rng.random_range(0..tag + 3);
            assert_eq!(ring.get(any), tree.get(&any));
            assert_eq!(ring.first_from(any), tree.range(any..).next().map(|(tag, call)| (*tag, call)));
            assert_eq!((ring.len(), ring.oldest()), (tree.len(), Some(0)));
        }
        assert!(ring.slots.capacity() < 2000, "{} for {} calls", ring.slots.capacity(), ring.len());
    }
}
