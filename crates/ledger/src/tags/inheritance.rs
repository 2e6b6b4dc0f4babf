//! Carries the tree of tags through an export into a new network. There may be billions, so they are streamed in order.

use std::collections::BTreeMap;

use epochal_protocol::state_tree::{RECORDS_PER_LEAF, Record};
use epochal_protocol::{ClientId, Hash, KeyChain, Outcome};
use serde::{Deserialize, Serialize};

use super::search::{
    MAX_DEPTH, Name, SLOTS, child_at, children_in, name_in, new_leaf, number_in, slot_of, too_deep,
};
use crate::layout::{Heap, Leaf, Records, spread};
use crate::state::Damage;

/// The tags that a genesis takes over from an earlier network.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct InheritedTags {
    /// The tree keeps no tag, only its hash with this salt.
    salt: Hash,
    /// The slots that were in use, in ascending order. Only an export of format 1 has them here.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    slots: Vec<Hash>,
    /// What a later export has instead: the slots are in a file, and come with the opening accounts.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    file: Option<TagsFile>,
    /// What stands for the keys of each client that has a key book. The keys themselves are the client's to keep.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub books: BTreeMap<ClientId, KeyChain>,
}

/// The slots of a file of tags, which has them in ascending order and nothing else.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct TagsFile {
    count: u64,
    /// The BLAKE3 hash of the file.
    digest: Hash,
}

/// The slots that are being planted are not those of the export.
pub struct WrongTags;

/// Sums up slots as they pass.
#[derive(Default)]
struct Tally {
    count: u64,
    hasher: blake3::Hasher,
}

impl Tally {
    fn add(&mut self, slot: &Record) {
        self.count += 1;
        self.hasher.update(slot);
    }

    fn file(&self) -> TagsFile {
        TagsFile { count: self.count, digest: Hash(self.hasher.finalize().into()) }
    }
}

impl InheritedTags {
    /// The name of the file of tags, which lies beside the export's table of accounts.
    pub const FILE_NAME: &str = "tags.bin";

    /// The tags with this salt and these slots, which the genesis then lists itself, and so holds in memory.
    pub fn listed(salt: Hash, slots: Vec<Hash>) -> Self {
        Self { salt, slots, file: None, books: BTreeMap::new() }
    }

    /// The same tags, with the slots of their file listed instead.
    pub fn with_slots(self, slots: Vec<Hash>) -> Self {
        Self { slots, file: None, ..self }
    }

    /// The salt of their hashes.
    pub fn salt(&self) -> Hash {
        self.salt
    }

    /// Whether its slots are in that file.
    pub fn has_file(&self) -> bool {
        self.file.is_some()
    }

    /// Reads the tree with this root, and gives `each` the content of its file, a slot at a time.
    pub(crate) fn read<E: From<Damage>>(
        records: &mut impl Records,
        root: u64,
        mut each: impl FnMut(&Record) -> Result<(), E>,
    ) -> Result<Self, E> {
        let mut tally = Tally::default();
        read_node(records, root, 0, Vec::new(), &mut |slot| each(slot).inspect(|()| tally.add(slot)))?;
        Ok(Self {
            salt: Hash(records.record(root - RECORDS_PER_LEAF)?),
            slots: Vec::new(),
            file: Some(tally.file()),
            books: BTreeMap::new(),
        })
    }

    /// Gives `put` each leaf of the tree once, with its address, and returns the address of the root. `imported` are the slots
    /// of the file.
    pub(crate) fn plant<E: From<WrongTags>>(
        &self,
        imported: impl Iterator<Item = Result<Record, E>>,
        heap: &mut Heap,
        mut put: impl FnMut(u64, &Leaf) -> Result<(), E>,
    ) -> Result<u64, E> {
        let (mut tally, mut salted) = (Tally::default(), Leaf::default());
        salted[0] = self.salt.0;
        put(new_leaf(heap), &salted)?;
        let imported = imported.map(|slot| slot.inspect(|slot| tally.add(slot)));
        let slots = self.slots.iter().map(|slot| Ok(slot.0)).chain(imported);
        let mut planter = Planter { slots, next: Some(Record::default()), heap, put };
        planter.advance()?;
        let root = planter.plant_node(Name::default(), 0)?;
        drop(planter);
        if self.file.unwrap_or_else(|| Tally::default().file()) == tally.file() {
            Ok(root)
        } else {
            Err(WrongTags.into())
        }
    }
}

/// Gives the slots of a subtree in order, with those `above` it whose paths lead through it.
fn read_node<E: From<Damage>>(
    records: &mut impl Records,
    node: u64,
    depth: usize,
    mut slots: Vec<Record>,
    each: &mut impl FnMut(&Record) -> Result<(), E>,
) -> Result<(), E> {
    if depth == MAX_DEPTH {
        return Err(too_deep().into());
    }
    let leaf = records.leaf(node)?;
    slots.extend(leaf[1..].iter().filter(|slot| **slot != Record::default()));
    slots.sort_unstable();
    for (child, below) in children_in(&leaf).into_iter().enumerate() {
        let mut group = slots.iter().filter(|slot| child_at(&name_in(slot), depth) == child);
        match below {
            0 => group.try_for_each(&mut *each)?,
            _ => read_node(records, below, depth + 1, group.copied().collect(), each)?,
        }
    }
    Ok(())
}

struct Planter<'a, I, P> {
    slots: I,
    /// The slot to plant next.
    next: Option<Record>,
    heap: &'a mut Heap,
    put: P,
}

impl<E, I, P> Planter<'_, I, P>
where
    E: From<WrongTags>,
    I: Iterator<Item = Result<Record, E>>,
    P: FnMut(u64, &Leaf) -> Result<(), E>,
{
    /// Fails unless the names ascend, from above zero.
    fn advance(&mut self) -> Result<(), E> {
        let last = std::mem::replace(&mut self.next, self.slots.next().transpose()?);
        let ascends = last.zip(self.next).is_none_or(|(last, next)| name_in(&last) < name_in(&next));
        if ascends { Ok(()) } else { Err(WrongTags.into()) }
    }

    /// Plants the next slots for as long as their paths are that of `path`, as far as this depth. The node takes the first.
    fn plant_node(&mut self, path: Name, depth: usize) -> Result<u64, E> {
        let (node, mut leaf, mut children) = (new_leaf(self.heap), Leaf::default(), [0u64; 4]);
        let is_on_path =
            |slot: &Record| (0..depth).all(|at| child_at(&name_in(slot), at) == child_at(&path, at));
        let mut taken = 0;
        while let Some(slot) = self.next.filter(is_on_path) {
            let name = name_in(&slot);
            if taken < SLOTS {
                taken += 1;
                leaf[taken] = slot_of(name, number_in(&slot) | Outcome::INHERITED);
                self.advance()?;
            } else {
                children[child_at(&name, depth)] = self.plant_node(name, depth + 1)?;
            }
        }
        leaf[0] = spread(&children, 1)[0];
        (self.put)(node, &leaf).map(|()| node)
    }
}
