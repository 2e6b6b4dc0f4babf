//! The shape of the tree of tags, and the walk from its root to a name's place.

use borsh::BorshSerialize;
use epochal_protocol::state_tree::{RECORDS_PER_LEAF, Record};
use epochal_protocol::{Domain, KeyTag, MemberId, Sender};

use crate::layout::{Heap, Leaf, Records};
use crate::state::Damage;

/// A slot has the hash of its subject, and then a number.
pub type Name = [u8; 24];

/// The slots of one node.
pub const SLOTS: usize = RECORDS_PER_LEAF as usize - 1;
/// A path takes two bits of a name at each step.
pub const MAX_DEPTH: usize = 4 * size_of::<Name>();

#[derive(Clone, Copy, BorshSerialize)]
pub enum Subject {
    /// The sequence that used this tag.
    Tag(Sender, KeyTag),
    /// How many tags a member's clients have used.
    CountOfClients(MemberId),
    /// The same for another sender, which a member's clients thus cannot hinder.
    CountOf(Sender),
    /// How many key books a member's clients have opened.
    CountOfBooks(MemberId),
}

/// Where a search ends.
pub enum Place {
    Found {
        slot: u64,
        number: u64,
    },
    Free {
        slot: u64,
    },
    /// This node is full, and lacks this child.
    Below {
        node: u64,
        child: usize,
    },
}

/// A search that has passed some full nodes. Those never change again, so it can go on from here after other names are added.
#[derive(Clone, Copy, Debug)]
pub struct Search {
    pub name: Name,
    /// The node to look at next.
    pub node: u64,
    depth: usize,
}

impl Search {
    /// Begins a search for each subject, at the root of a tree that exists.
    pub(super) fn begin(
        records: &mut dyn Records,
        root: u64,
    ) -> Result<impl Fn(Subject) -> Self + use<>, Damage> {
        let salt = records.record(root - RECORDS_PER_LEAF)?;
        Ok(move |subject| Self {
            name: name_in(&Domain::TAG.digest(&(salt, subject)).0),
            node: root,
            depth: 0,
        })
    }

    /// Looks at the next node, whose records these are. It gives the place, or else moves to the child.
    pub fn step(&mut self, leaf: &Leaf) -> Result<Option<Place>, Damage> {
        if self.depth == MAX_DEPTH {
            return Err(too_deep());
        }
        for (slot, record) in (self.node..).zip(leaf).skip(1) {
            if *record == Record::default() {
                return Ok(Some(Place::Free { slot }));
            }
            if record.starts_with(&self.name) {
                return Ok(Some(Place::Found { slot, number: number_in(record) }));
            }
        }
        let child = child_at(&self.name, self.depth);
        match children_in(leaf)[child] {
            0 => return Ok(Some(Place::Below { node: self.node, child })),
            below => (self.node, self.depth) = (below, self.depth + 1),
        }
        Ok(None)
    }

    /// Walks on to the place. It can be asked again after the tree has grown.
    pub fn finish(&mut self, records: &mut impl Records) -> Result<Place, Damage> {
        loop {
            if let Some(place) = self.step(&records.leaf(self.node)?)? {
                return Ok(place);
            }
        }
    }
}

pub fn too_deep() -> Damage {
    Damage::new("the tree of tags is deeper than its hashes allow")
}

pub fn name_in(slot: &Record) -> Name {
    slot.as_chunks().0[0]
}

pub fn number_in(slot: &Record) -> u64 {
    u64::from_le_bytes(slot.as_chunks().0[3])
}

pub fn slot_of(name: Name, number: u64) -> Record {
    let mut slot = Record::default();
    let (of_name, of_number) = slot.split_at_mut(name.len());
    of_name.copy_from_slice(&name);
    of_number.copy_from_slice(&number.to_le_bytes());
    slot
}

pub fn children_in(leaf: &Leaf) -> [u64; 4] {
    std::array::from_fn(|child| u64::from_le_bytes(leaf[0].as_chunks().0[child]))
}

/// A path takes two bits at a time, the highest first, so that names in order are also in the order of their paths.
pub fn child_at(name: &Name, depth: usize) -> usize {
    usize::from(name[depth / 4] >> (6 - depth % 4 * 2) & 3)
}

pub fn new_leaf(heap: &mut Heap) -> u64 {
    heap.align(RECORDS_PER_LEAF);
    heap.take(RECORDS_PER_LEAF)
}
