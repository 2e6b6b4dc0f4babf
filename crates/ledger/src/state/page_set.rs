//! An ordered set of pages, as a sparse bitmap. Where many pages are dirty it is far smaller than a tree of
//! their indexes, so a commit finds it in the processor's caches.

use std::collections::BTreeMap;

use super::PageIndex;

const WORD_BITS: u64 = u64::BITS as u64;

#[derive(Default)]
pub(super) struct PageSet {
    /// No word is zero.
    words: BTreeMap<u64, u64>,
    len: usize,
}

impl PageSet {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    pub fn insert(&mut self, page: PageIndex) {
        let (word, bit) = (self.words.entry(page.0 / WORD_BITS).or_default(), 1 << (page.0 % WORD_BITS));
        self.len += usize::from(*word & bit == 0);
        *word |= bit;
    }

    /// Removes the lowest page.
    pub fn pop_first(&mut self) -> Option<PageIndex> {
        let mut word = self.words.first_entry()?;
        let page = word.key() * WORD_BITS + u64::from(word.get().trailing_zeros());
        *word.get_mut() &= word.get() - 1;
        if *word.get() == 0 {
            word.remove();
        }
        self.len -= 1;
        Some(PageIndex(page))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn any_insertions_and_removals_agree_with_an_ordered_set(
            steps in prop::collection::vec(prop::option::weighted(0.7, 0..300u64), 0..400),
        ) {
            let (mut set, mut model) = (PageSet::default(), BTreeSet::new());
            for step in steps {
                match step.map(PageIndex) {
                    Some(page) => {
                        set.insert(page);
                        model.insert(page);
                    }
                    None => prop_assert_eq!(set.pop_first(), model.pop_first()),
                }
                prop_assert_eq!((set.len(), set.is_empty()), (model.len(), model.is_empty()));
            }
        }
    }
}
