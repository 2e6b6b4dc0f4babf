//! The index of events by reference.
//!
//! References are random, so a row for each is what limits a busy store. Most are those of plain transfers, which only a search
//! looks for. A commit that has many of them therefore puts them in a *buffer tree* (Arge, 1995), where each row has dozens.
//! All other events have a row each, since ISO 20022 asks about every new UETR.
//!
//! A node of the tree has the references whose hashes begin with its path, in rows that are only ever added. When the root is full,
//! its *postings* move down to its 256 children. One node of each lower level is emptied in the same commit, in turn, so each is
//! emptied when it has about as many. A search reads the nodes on one path, at one moment or from the top, and so misses no posting that moves meanwhile.
//!
//! Anyone who pays the bank chooses references. Postings that would make one row far longer than is usual get a row each instead,
//! so no node outgrows a few megabytes.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use epochal_protocol::{Reference, codec};
use futures_util::future::try_join_all;

use crate::error::Error;
use crate::events::cursor::Cursor;
use crate::events::event::Event;
use crate::store::keys::{Key, Table, Value, Writes, join, split, under};
use crate::store::transactions::Transaction;

/// The postings at which the root is full.
const FULL: usize = 1 << 14;
/// Fewer than this are not worth a row of the tree. So no node has over 256 rows, and a bank with a light load has no tree.
const MIN_ROW: usize = FULL / 256;
const MAX_ROW: usize = 1024;
/// The depth of the leaves, which are never emptied. They have 60,000 postings each once the tree has a million million.
const DEPTH: usize = 3;

/// One movement's reference, and its events of one owner.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct Posting {
    reference: Reference,
    last: Cursor,
    has_both_sides: bool,
}

impl Posting {
    /// Those of some events, which are [a run](crate::events::runs), and whether each is a plain transfer's.
    pub fn all<'a>(events: &'a [&Event]) -> impl Iterator<Item = (Self, bool)> + use<'a> {
        let movements = events.chunk_by(|a, b| a.id() == b.id());
        movements.filter_map(|sides| {
            let (last, has_both_sides) = (sides.last()?, sides.len() > 1);
            let posting = Self { reference: last.movement.reference?, last: last.cursor, has_both_sides };
            Some((posting, last.is_plain_transfer()))
        })
    }

    fn cursors(self) -> impl Iterator<Item = Cursor> {
        (self.last.0 - u64::from(self.has_both_sides)..=self.last.0).map(Cursor)
    }

    /// A row of its own.
    pub fn row(self) -> (Key, Option<Value>) {
        (key_of(self.reference, self.last), Some(join(&Vec::from_iter(self.cursors()))))
    }
}

pub fn key_of(reference: Reference, cursor: Cursor) -> Key {
    Table::References.key(&[&reference.0, &cursor.0.to_be_bytes()])
}

/// The path of its leaf. Stores hold what this gives, so it must never change.
fn path_of(reference: Reference) -> [u8; DEPTH] {
    let mix = |word: u64| (word ^ word >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    let number = u128::from_le_bytes(reference.0);
    *mix(mix(mix(number as u64) ^ (number >> 64) as u64)).to_be_bytes().first_chunk().expect("it has eight")
}

fn node(path: &[u8]) -> Key {
    Table::ReferenceTree.key(&[&[path.len() as u8], path])
}

/// The rows of the nodes in which a reference may be, from the top.
pub fn nodes_of(reference: Reference) -> impl Iterator<Item = Range<Key>> {
    (0..=DEPTH).map(move |depth| under(node(&path_of(reference)[..depth]), None))
}

/// The places of a reference's events in some rows of the tree.
pub fn find(reference: Reference, rows: &[Value]) -> Result<impl Iterator<Item = Cursor> + use<>, Error> {
    let postings = split::<Posting>(rows)?.into_iter();
    Ok(postings.filter(move |it| it.reference == reference).flat_map(Posting::cursors))
}

/// How the tree stands.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub struct Tree {
    /// How many commits have added to it. The key of each row ends with that of its own commit.
    commits: u64,
    /// How often the root has been emptied.
    turns: u64,
    in_root: u64,
}

impl Tree {
    pub fn key() -> Key {
        Table::ReferenceTree.key(&[])
    }

    pub fn read(row: Option<Value>) -> Result<Self, Error> {
        Ok(row.map(|row| codec::decode(&row)).transpose()?.unwrap_or_default())
    }

    /// Indexes plain transfers. The caller has read the tree in this transaction, which has the lock of the events, and commits the writes in it.
    pub async fn add(
        mut self,
        transaction: &Transaction,
        mut new: Vec<Posting>,
        writes: &mut Writes,
    ) -> Result<(), Error> {
        if new.len() < MIN_ROW {
            writes.extend(new.into_iter().map(Posting::row));
            return Ok(());
        }
        (self.commits, self.in_root) = (self.commits + 1, self.in_root + new.len() as u64);
        if self.in_root < FULL as u64 {
            self.put(&[], &new, writes);
        } else {
            let turn = self.turns.to_le_bytes();
            let nodes = (0..DEPTH).map(|depth| transaction.scan(under(node(&turn[..depth]), None)));
            for (depth, rows) in try_join_all(nodes).await?.into_iter().enumerate() {
                let mut postings = split(rows.iter().map(|(_, row)| row))?;
                postings.append(&mut new);
                writes.extend(rows.into_iter().map(|(key, _)| (key, None)));
                self.deal(&turn[..depth], postings, writes);
            }
            (self.turns, self.in_root) = (self.turns + 1, 0);
        }
        writes.insert(Self::key(), Some(codec::encode(&self)));
        Ok(())
    }

    fn put(self, path: &[u8], postings: &[Posting], writes: &mut Writes) {
        writes.insert([&node(path)[..], &self.commits.to_be_bytes()].concat(), Some(join(postings)));
    }

    /// Gives a node's postings to its children.
    fn deal(self, path: &[u8], postings: Vec<Posting>, writes: &mut Writes) {
        let mut shares = vec![Vec::new(); 256];
        postings.into_iter().for_each(|it| shares[usize::from(path_of(it.reference)[path.len()])].push(it));
        for (step, share) in (0..=u8::MAX).zip(shares) {
            match share.len() {
                0 => {}
                1..=MAX_ROW => self.put(&[path, &[step]].concat(), &share, writes),
                _ => writes.extend(share.into_iter().map(Posting::row)),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use epochal_protocol::{ClientId, NetworkId};

    use super::*;
    use crate::config::Place;
    use crate::store::keys::Lock;
    use crate::store::transactions::Store;

    /// Counters, which are as far from random as references get. One in 8 is the same.
    fn reference(nth: u64) -> Reference {
        Reference(u128::from(if nth.is_multiple_of(8) { 0 } else { nth }).to_be_bytes())
    }

    fn posting(nth: u64) -> Posting {
        Posting {
            reference: reference(nth),
            last: Cursor(2 * nth + 2),
            has_both_sides: nth.is_multiple_of(3),
        }
    }

    async fn values(store: &Store, range: Range<Key>) -> Vec<Value> {
        store.scan(range, usize::MAX).await.unwrap().into_iter().map(|(_, row)| row).collect()
    }

    async fn search(store: &Store, reference: Reference) -> Vec<Cursor> {
        let own = values(store, under(Table::References.key(&[&reference.0]), None)).await;
        let mut found: Vec<Cursor> = split(&own).unwrap();
        for range in nodes_of(reference) {
            found.extend(find(reference, &values(store, range).await).unwrap());
        }
        found.sort();
        found
    }

    #[tokio::test]
    async fn each_posting_is_found_once_at_every_depth_and_no_row_grows_with_a_busy_reference() {
        let folder = tempfile::tempdir().unwrap();
        let place = Place::Folder(folder.path().into());
        let (store, mut count) = (Store::open(&place, NetworkId::ZERO, ClientId(0)).await.unwrap(), 0);
        let deep = path_of(reference(101));
        for size in [3, 100, 9000, 63, 30_000, 5000].into_iter().cycle().take(25).chain([200]) {
            let (transaction, mut writes) = (store.begin(Lock::Events).await.unwrap(), Writes::new());
            let mut tree = Tree::read(store.get(Tree::key()).await.unwrap()).unwrap();
            // Each turn is that of one leaf's path, so that some postings come all the way down.
            tree.turns = u64::from_le_bytes([deep[0], deep[1], 0, 0, 0, 0, 0, 0]);
            tree.add(&transaction, (count..count + size).map(posting).collect(), &mut writes).await.unwrap();
            transaction.commit(writes).await.unwrap();
            count += size;
        }
        for depth in 0..=DEPTH {
            let rows = values(&store, under(Table::ReferenceTree.key(&[&[depth as u8]]), None)).await;
            assert!(
                !rows.is_empty() && rows.iter().all(|row| depth == 0 || row.len() <= 25 * MAX_ROW),
                "{depth}"
            );
        }
        let is_deep = |nth: &u64| path_of(reference(*nth))[0] == deep[0];
        for nth in (1..count).filter(|nth| nth % 8 > 0 && (nth % 499 == 0 || is_deep(nth))) {
            assert_eq!(search(&store, reference(nth)).await, Vec::from_iter(posting(nth).cursors()));
        }
        let busy = (0..count).step_by(8).flat_map(|nth| posting(nth).cursors());
        assert_eq!(search(&store, reference(0)).await, Vec::from_iter(busy));
    }

    #[test]
    fn a_reference_has_the_path_that_it_always_had() {
        assert_eq!([1, 0x4a].map(|byte| path_of(Reference([byte; _]))), [[1, 92, 71], [193, 20, 207]]);
    }
}
