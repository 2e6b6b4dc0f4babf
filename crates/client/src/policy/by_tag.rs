//! A map for calls, which are added in the order of their tags and mostly end in that order.

use std::collections::VecDeque;
use std::ops::Index;

use super::call::Tag;

/// A sorted queue in which a removal leaves a hole. A process with thousands of clients finds each one's memory cold, and this
/// touches one cache line where a tree touches several (journal 1243).
///
/// The first slot is never a hole, and at most half of the slots are.
#[derive(Debug)]
pub(crate) struct ByTag<T> {
    slots: VecDeque<(Tag, Option<T>)>,
    len: usize,
}

/// The capacity that is kept after a backlog has cleared.
const IDLE_CAPACITY: usize = 1024;

impl<T> ByTag<T> {
    pub fn new() -> Self {
        Self { slots: VecDeque::new(), len: 0 }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// The tag must be higher than any before.
    pub fn push(&mut self, tag: Tag, value: T) {
        debug_assert!(self.slots.back().is_none_or(|(last, _)| *last < tag));
        self.slots.push_back((tag, Some(value)));
        self.len += 1;
    }

    pub fn contains_key(&self, tag: &Tag) -> bool {
        self.get(tag).is_some()
    }

    pub fn get(&self, tag: &Tag) -> Option<&T> {
        self.slots[self.find(*tag).ok()?].1.as_ref()
    }

    pub fn get_mut(&mut self, tag: &Tag) -> Option<&mut T> {
        let index = self.find(*tag).ok()?;
        self.slots[index].1.as_mut()
    }

    pub fn remove(&mut self, tag: &Tag) -> Option<T> {
        let index = self.find(*tag).ok()?;
        let value = self.slots[index].1.take()?;
        self.len -= 1;
        while self.slots.pop_front_if(|(_, value)| value.is_none()).is_some() {}
        if self.slots.len() > 2 * self.len {
            self.slots.retain(|(_, value)| value.is_some());
        }
        if self.is_empty() {
            self.slots.shrink_to(IDLE_CAPACITY);
        }
        Some(value)
    }

    pub fn oldest(&self) -> Option<Tag> {
        self.slots.front().map(|&(tag, _)| tag)
    }

    /// Those with this tag or a higher one, in order.
    pub fn from(&self, tag: Tag) -> impl Iterator<Item = (Tag, &T)> {
        let (Ok(start) | Err(start)) = self.find(tag);
        self.slots.range(start..).filter_map(|(tag, value)| Some((*tag, value.as_ref()?)))
    }

    /// The tag's slot, or where it would be. Tags are consecutive unless holes have been closed.
    fn find(&self, tag: Tag) -> Result<usize, usize> {
        let Some(later) = self.slots.back().and_then(|(last, _)| last.checked_sub(tag)) else {
            return Err(self.slots.len());
        };
        let guess = (self.slots.len() as u64 - 1).saturating_sub(later) as usize;
        if self.slots[guess].0 == tag {
            Ok(guess)
        } else {
            self.slots.binary_search_by_key(&tag, |slot| slot.0)
        }
    }
}

impl<T> Index<&Tag> for ByTag<T> {
    type Output = T;

    fn index(&self, tag: &Tag) -> &T {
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
    fn it_agrees_with_a_tree_and_stays_small_behind_a_call_that_never_ends() {
        let (mut ours, mut tree, mut rng) = (ByTag::new(), BTreeMap::new(), SeededRng::seed_from_u64(1));
        for next in 0..3000u64 {
            ours.push(next, !next);
            tree.insert(next, !next);
            for _ in 0..rng.random_range(0..10) {
                let tag = rng.random_range(next.saturating_sub(40)..next + 2);
                assert_eq!(ours.get(&tag), tree.get(&tag));
                assert_eq!(ours.remove(&tag), tree.remove(&tag));
                assert!(ours.from(tag).eq(tree.range(tag..).map(|(&tag, value)| (tag, value))));
                assert_eq!(ours.oldest(), tree.keys().next().copied());
                assert!(ours.slots.len() <= 2 * tree.len());
            }
        }
        assert!(ours.oldest().is_some_and(|stuck| stuck < 2000));
    }
}
