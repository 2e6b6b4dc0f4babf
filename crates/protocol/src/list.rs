//! An append-only list that the state commits to in eight records, and the proof that a page of it leaves nothing out.
//!
//! The items form a hash chain. That alone would prove a page only together with everything after it, so the chain has
//! others above it, as in a skip list: each takes in every 64th value of the one below. A page that ends anywhere then
//! has a short path to one of the latest values. An item costs two hashes, however long the list is.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::state_tree::Record;
use crate::verified::require;
use crate::{AccountId, Domain, Hash, Invalid};

/// The records that a list takes: one for its length, and one for each chain.
pub const LIST_RECORDS: u64 = 1 + CHAINS as u64;
const CHAINS: usize = 7;

/// One item of a list. Keys strictly ascend.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Item {
    /// In a feed, the position of an entry. In a list of accounts, the number of one.
    pub key: u64,
    /// In a feed, the client's accounts that the entry's movements name, in ascending order. Otherwise none.
    pub accounts: Vec<AccountId>,
}

impl Item {
    /// An item of a list of accounts.
    pub fn account(id: AccountId) -> Self {
        Self { key: id.0, accounts: Vec::new() }
    }

    /// What the lowest chain takes in for it.
    pub fn digest(&self) -> Hash {
        Domain::LIST_ITEM.digest(self)
    }
}

/// One step of a chain. Proofs are made of these.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Link {
    /// The chain's value before the step.
    pub before: Hash,
    /// What it took in.
    pub input: Hash,
}

/// What the state holds of a list. An empty one is all zeros.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct List {
    len: u64,
    chains: [Hash; CHAINS],
}

impl Default for List {
    fn default() -> Self {
        Self { len: 0, chains: [Hash::ZERO; CHAINS] }
    }
}

/// One step of a path: the hash that is joined to the hash so far.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Sibling {
    /// It goes on the left.
    Left(Hash),
    /// It goes on the right.
    Right(Hash),
}

impl List {
    /// A chain takes in one of so many values of the chain below.
    pub const STRIDE: u64 = 64;

    /// Reads what [`Self::to_records`] gives.
    #[inline]
    pub fn from_records([len, chains @ ..]: &[Record; LIST_RECORDS as usize]) -> Self {
        Self { len: u64::from_le_bytes(len.as_chunks().0[0]), chains: chains.map(Hash) }
    }

    /// Its records in the state.
    #[inline]
    pub fn to_records(&self) -> [Record; LIST_RECORDS as usize] {
        let mut records = [Record::default(); _];
        records[0][..8].copy_from_slice(&self.len.to_le_bytes());
        records[1..].copy_from_slice(&self.chains.map(|chain| chain.0));
        records
    }

    /// How many items it has.
    pub fn count(&self) -> u64 {
        self.len
    }

    /// Appends an item. Each new link is given to `keep`, with its chain's level and its index in that chain.
    pub fn push(&mut self, item: &Item, mut keep: impl FnMut(u8, u64, Link)) {
        let link = Link { before: self.lowest_chain(), input: item.digest() };
        keep(0, self.len, link);
        self.push_linked(Domain::LIST_NODE.join(&link.before, &link.input), keep);
    }

    /// The value of the chain that takes in the items.
    #[inline]
    pub fn lowest_chain(&self) -> Hash {
        self.chains[0]
    }

    /// Does the rest of [`Self::push`], for a caller that has computed the lowest chain's next value itself.
    #[inline]
    pub fn push_linked(&mut self, lowest_chain: Hash, mut keep: impl FnMut(u8, u64, Link)) {
        (self.len, self.chains[0]) = (self.len + 1, lowest_chain);
        let (mut input, mut len) = (lowest_chain, self.len);
        for (level, chain) in (1..).zip(&mut self.chains[1..]) {
            if !len.is_multiple_of(Self::STRIDE) {
                break;
            }
            len /= Self::STRIDE;
            keep(level, len - 1, Link { before: *chain, input });
            *chain = Domain::LIST_NODE.join(chain, &input);
            input = *chain;
        }
    }

    /// The path for a page that ends after the first `end` items. `link` gives what [`Self::push`] kept.
    pub fn path<E>(
        &self,
        mut end: u64,
        mut link: impl FnMut(u8, u64) -> Result<Link, E>,
    ) -> Result<Vec<Sibling>, E> {
        let (mut path, mut level, mut len) = (Vec::new(), 0, self.len);
        while end < len {
            if end > 0 && end.is_multiple_of(Self::STRIDE) && usize::from(level) + 1 < CHAINS {
                (level, end, len) = (level + 1, end / Self::STRIDE, len / Self::STRIDE);
                path.push(Sibling::Left(link(level, end - 1)?.before));
            } else {
                path.push(Sibling::Right(link(level, end)?.input));
                end += 1;
            }
        }
        Ok(path)
    }

    /// Verifies that a page is the first items with keys from `from` on, and is empty only if there are none.
    ///
    /// Items and chains are hashed in different domains, so only the lowest chain can be passed off as taking in an item.
    /// A path from its value to any of the latest values therefore shows that the items follow one another in this list.
    pub(crate) fn verify(
        &self,
        previous: Option<&Previous>,
        page: &[Item],
        path: &[Sibling],
        from: u64,
    ) -> Result<(), Invalid> {
        let starts_right = previous.is_none_or(|previous| previous.item.key < from)
            && page.first().is_none_or(|first| first.key >= from);
        require(starts_right, Invalid::Shape("the page starts elsewhere than was asked"))?;
        let start = previous.map_or(Hash::ZERO, |previous| previous.before);
        let items = previous.map(|previous| &previous.item).into_iter().chain(page);
        let end = items.fold(start, |chain, item| Domain::LIST_NODE.join(&chain, &item.digest()));
        let top = path.iter().fold(end, |hash, sibling| match sibling {
            Sibling::Left(left) => Domain::LIST_NODE.join(left, &hash),
            Sibling::Right(right) => Domain::LIST_NODE.join(&hash, right),
        });
        let is_whole = if page.is_empty() { end == self.chains[0] } else { self.chains.contains(&top) };
        require(is_whole, Invalid::Shape("the page leaves something out of the list, or adds to it"))
    }
}

/// The last item before a page.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Previous {
    /// The value of the lowest chain before that item.
    pub before: Hash,
    /// The item.
    pub item: Item,
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;
    use std::ops::Range;

    use super::*;

    /// The keys are 1, 3, 5 and so on.
    struct Kept {
        list: List,
        items: Vec<Item>,
        links: BTreeMap<(u8, u64), Link>,
    }

    impl Kept {
        fn new(len: u64) -> Self {
            let items = Vec::from_iter((0..len).map(|nth| Item::account(AccountId(2 * nth + 1))));
            let (mut list, mut links) = (List::default(), BTreeMap::new());
            items
                .iter()
                .for_each(|item| list.push(item, |level, nth, link| _ = links.insert((level, nth), link)));
            Self { list: List::from_records(&list.to_records()), items, links }
        }

        fn path(&self, end: usize) -> Vec<Sibling> {
            self.list.path(end as u64, |level, nth| self.links.get(&(level, nth)).copied().ok_or(())).unwrap()
        }

        /// Whether the page passes with the true proof for these items.
        fn accepts(&self, proved: Range<usize>, page: &[Item], from: u64) -> bool {
            let previous = proved.start.checked_sub(1).map(|nth| Previous {
                before: self.links[&(0, nth as u64)].before,
                item: self.items[nth].clone(),
            });
            self.list.verify(previous.as_ref(), page, &self.path(proved.end), from).is_ok()
        }
    }

    #[test]
    fn a_page_that_ends_anywhere_has_a_short_proof() {
        for len in [1, 63, 64, 65, 128, 4095, 4096, 4097, 8300] {
            let kept = Kept::new(len);
            for end in 1..=len as usize {
                let start = end.saturating_sub(2);
                assert!(
                    kept.accepts(start..end, &kept.items[start..end], 2 * start as u64),
                    "{end} of {len}"
                );
                assert!(kept.path(end).len() <= 3 * List::STRIDE as usize);
            }
        }
    }

    #[test]
    fn only_the_first_items_from_the_key_that_was_asked_for_are_accepted() {
        let kept = Kept::new(5);
        let ranges = Vec::from_iter((0..=5).flat_map(|start| (start..=5).map(move |end| start..end)));
        for (from, chosen) in (0..12).flat_map(|from| (0..32).map(move |chosen| (from, chosen))) {
            let page = Vec::from_iter(
                (0..5).filter(|nth| chosen >> nth & 1 == 1).map(|nth| kept.items[nth].clone()),
            );
            let due = Vec::from_iter(kept.items.iter().filter(|item| item.key >= from).cloned());
            let is_true = due.starts_with(&page) && page.is_empty() == due.is_empty();
            let is_accepted = ranges.iter().any(|proved| kept.accepts(proved.clone(), &page, from));
            assert_eq!(is_accepted, is_true, "{page:?} from {from}");
        }
        assert!(Kept::new(0).accepts(0..0, &[], 0) && !Kept::new(0).accepts(0..0, &kept.items[..1], 0));
    }
}
