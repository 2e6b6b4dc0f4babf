//! Proofs of what the ledger keeps for one sender: its window of sequences, and a client's two lists.
//!
//! These have no fixed address. The first leaf of the state says where they are, so a proof has two leaves.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::state_tree::{LeafProof, RECORDS_PER_LEAF, Record};
use crate::{
    ClientId, CommitProof, Freeze, Hash, Invalid, Item, LIST_RECORDS, List, MemberId, Previous, PublicKey,
    Sender, Sequence, Sibling, TAGS_FROM_VERSION,
};

/// The records in a client's slot, unless its segment is [`SPACED`].
pub const CLIENT_RECORDS: u64 = 2;
/// Added to the address of a segment of clients in which each slot is a whole leaf, so that the proof of one shows no other.
pub const SPACED: u64 = 1 << 62;
/// The records in a member's slot.
pub const MEMBER_SLOT_RECORDS: u64 = 56;
/// The records in a governor's slot.
pub const GOVERNOR_SLOT_RECORDS: u64 = 128;
/// The slots in a table's first segment. Each later segment has twice those of the one before.
pub const FIRST_SEGMENT: u64 = 8;

/// Which sequences a sender has used.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Sequences {
    /// The lowest unused sequence.
    pub floor: Sequence,
    /// One above the highest used sequence.
    pub next: Sequence,
}

impl Sequences {
    /// Reads the record that holds a sender's window.
    pub fn from_record(record: &Record) -> Self {
        let [floor, ahead, ring] = [0, 1, 2].map(|nth| u64::from_le_bytes(record.as_chunks().0[nth]));
        let reach = if ring == 0 { (u64::BITS - ahead.leading_zeros()).into() } else { ahead };
        Self { floor: Sequence(floor), next: Sequence(floor.saturating_add(reach)) }
    }
}

/// Since when the ledger has kept the tags of idempotency keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TagsKept {
    /// Its protocol version has none.
    NotYet,
    /// The network may have run a version that had none.
    SinceUpgrade,
    /// It has never run one.
    Always,
}

/// Something that the ledger keeps for one sender. It lies within one leaf.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Slot {
    /// A sender's window of sequences.
    Window(Sender),
    /// One of a client's lists.
    List(ListId),
}

/// One of a client's two lists.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ListId {
    /// The entries whose movements name any of its accounts.
    Feed(ClientId),
    /// Its accounts.
    Accounts(ClientId),
}

/// Where the slots of a table are: how many there are, and the address of each segment.
#[derive(Clone, Copy, Debug)]
pub struct Segments<'a>(pub u64, pub &'a [u64]);

impl Segments<'_> {
    /// The segment that holds a slot, and the slot's place in it.
    #[inline]
    pub fn locate(index: u64) -> (usize, u64) {
        let segment = (index / FIRST_SEGMENT + 1).ilog2();
        (segment as usize, index + FIRST_SEGMENT - (FIRST_SEGMENT << segment))
    }

    /// The address of a slot of `width` records.
    #[inline]
    pub(crate) fn address(self, index: u32, width: u64) -> Option<u64> {
        let (segment, _, place) = self.find(index)?;
        segment.checked_add(place * width)
    }

    /// In the table of clients, the addresses of a client's window and of its lists.
    #[inline]
    pub fn of_client(self, id: ClientId) -> Option<(u64, u64)> {
        let (segment, size, place) = self.find(id.0)?;
        let (first, width) = Self::spacing(segment);
        Some((first.checked_add(place * width)?, first.checked_add(size * width + place * 2 * LIST_RECORDS)?))
    }

    /// Where a segment of clients begins, and the records in each of its slots.
    #[inline]
    pub fn spacing(segment: u64) -> (u64, u64) {
        segment.checked_sub(SPACED).map_or((segment, CLIENT_RECORDS), |first| (first, RECORDS_PER_LEAF))
    }

    /// A slot's segment, the slots in that, and its place among them.
    #[inline]
    fn find(self, index: u32) -> Option<(u64, u64, u64)> {
        let (segment, place) = (u64::from(index) < self.0).then(|| Self::locate(index.into()))?;
        Some((*self.1.get(segment)?, FIRST_SEGMENT << segment, place))
    }
}

impl Slot {
    /// Its address, given the tables of clients, members and governors. A node or an unknown sender has none.
    #[inline]
    pub fn address(self, [clients, members, governors]: [Segments; 3]) -> Option<u64> {
        let lists = |id: ClientId| Some(clients.of_client(id)?.1);
        match self {
            Self::Window(Sender::Client(id)) => Some(clients.of_client(id)?.0),
            Self::Window(Sender::Operator(id)) => members.address(id.0, MEMBER_SLOT_RECORDS),
            Self::Window(Sender::Recovery(id)) => members.address(id.0, MEMBER_SLOT_RECORDS)?.checked_add(1),
            Self::Window(Sender::Governor(id)) => governors.address(id.0, GOVERNOR_SLOT_RECORDS),
            Self::Window(Sender::Node(_)) => None,
            Self::List(ListId::Feed(id)) => lists(id),
            Self::List(ListId::Accounts(id)) => lists(id)?.checked_add(LIST_RECORDS),
        }
    }

    /// Its address, given the first leaf of the state.
    fn address_in(self, header: &LeafProof) -> Result<Option<u64>, Invalid> {
        let tables = <[(u64, Vec<u64>); 3]>::deserialize(&mut &header.leaf[..]).or(Err(Invalid::Proof))?;
        Ok(self.address(tables.each_ref().map(|(len, segments)| Segments(*len, segments))))
    }
}

/// The member that the record of a client's window names.
fn member_in(window: &Record) -> MemberId {
    MemberId(u32::from_le_bytes(window.as_chunks().0[6]))
}

fn is_revoked(window: &Record) -> bool {
    window[28] != 0
}

/// A member's record as far as its freeze. It takes at most 178 bytes, and follows the member's two windows. A slot
/// begins at a multiple of eight records, so all of it is in their leaf.
#[derive(BorshDeserialize)]
struct MemberPrefix {
    name: String,
    _ceiling: [u64; 2],
    _ceiling_dates_from: Option<u64>,
    _awaited: Awaited,
    _sanction: Option<u8>,
    _quota_and_usage: [u64; 9],
    freeze: Freeze,
}

#[derive(BorshDeserialize)]
enum Awaited {
    Not,
    Since { _epoch: u64 },
    Withdrawn { _epoch: u64 },
}

/// The leaf that holds a [`Slot`], and the proof that it is final.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SlotProof {
    /// The first leaf of the state, which says where the slot is.
    pub header: LeafProof,
    /// The slot's leaf, if there is such a slot.
    pub leaf: Option<LeafProof>,
    /// The proof that the ledger head with their root is final.
    pub commit_proof: CommitProof,
}

impl SlotProof {
    /// Verifies a sender's window against a state root. It is `None` if the sender is proved not to exist.
    pub fn sequences(&self, sender: Sender, root: &Hash) -> Result<Option<Sequences>, Invalid> {
        Ok(self.window(sender, root)?.map(Sequences::from_record))
    }

    /// The same, as the record that holds the window.
    pub fn window(&self, sender: Sender, root: &Hash) -> Result<Option<&Record>, Invalid> {
        Ok(self.records(Slot::Window(sender), root)?.first())
    }

    /// Verifies, from the proof of a client's window, which member it belongs to. It is `None` if there is no such client.
    pub fn member_of(&self, client: ClientId, root: &Hash) -> Result<Option<MemberId>, Invalid> {
        Ok(self.window(Sender::Client(client), root)?.map(member_in))
    }

    /// Verifies, from the same proof, which key signs for a client. It is `None` if the client is revoked or does not exist.
    pub fn key_of(&self, client: ClientId, root: &Hash) -> Result<Option<PublicKey>, Invalid> {
        let slot = self.records(Slot::Window(Sender::Client(client)), root)?.first_chunk();
        Ok(slot.filter(|[window, _]| !is_revoked(window)).map(|[_, key]| PublicKey(*key)))
    }

    /// Verifies a member's name, from the proof of its operator's window. It is `None` if there is no such member.
    pub fn name_of(&self, member: MemberId, root: &Hash) -> Result<Option<String>, Invalid> {
        let record = self.records(Slot::Window(Sender::Operator(member)), root)?.get(2..);
        let prefix = record.map(|record| MemberPrefix::deserialize(&mut record.as_flattened()));
        Ok(prefix.transpose().or(Err(Invalid::Proof))?.map(|prefix| prefix.name))
    }

    /// Verifies, from the first leaf of the state, since when the ledger has kept tags.
    pub fn tags_kept(&self, root: &Hash) -> Result<TagsKept, Invalid> {
        self.header.record(0, root)?;
        // The rules, the governors' threshold and the default ceiling lie between the tables and the version.
        type Prefix = ([(u64, Vec<u64>); 3], [u8; 116], u32, u32, u64);
        let (_, _, version, _allowed, motions) =
            Prefix::deserialize(&mut &self.header.leaf[..]).or(Err(Invalid::Proof))?;
        Ok(match motions {
            _ if version < TAGS_FROM_VERSION.into() => TagsKept::NotYet,
            0 => TagsKept::Always,
            _ => TagsKept::SinceUpgrade,
        })
    }

    /// Verifies a client's list against a state root. That of a client which does not exist is empty.
    pub fn list(&self, id: ListId, root: &Hash) -> Result<List, Invalid> {
        Ok(self.records(Slot::List(id), root)?.first_chunk().map(List::from_records).unwrap_or_default())
    }

    /// The records from the slot's first to the end of its leaf, or none if there is no such slot.
    fn records(&self, slot: Slot, root: &Hash) -> Result<&[Record], Invalid> {
        self.header.record(0, root)?;
        match (slot.address_in(&self.header)?, &self.leaf) {
            (Some(address), Some(proof)) => proof.record(address, root).map(|_| proof.records_from(address)),
            (None, None) => Ok(&[]),
            _ => Err(Invalid::Proof),
        }
    }
}

/// Shows what the governors have frozen of a client's bank. It goes with a balance, under the same state root.
///
/// Its leaves are the first of the state, that of the client's window, and that of its member's operator's window.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize)]
pub struct FreezeProof(pub [Arc<LeafProof>; 3]);

impl FreezeProof {
    /// Verifies the freeze of `owner`'s bank against a state root.
    pub fn verify(&self, owner: ClientId, root: &Hash) -> Result<Freeze, Invalid> {
        self.read(owner, |leaf, address| leaf.record(address, root).map(drop))
    }

    /// Reads the freeze, and leaves it to `verify` to check that each leaf holds the given address.
    pub fn read(
        &self,
        owner: ClientId,
        mut verify: impl FnMut(&Arc<LeafProof>, u64) -> Result<(), Invalid>,
    ) -> Result<Freeze, Invalid> {
        let [header, client, member] = &self.0;
        verify(header, 0)?;
        let mut window = |sender, leaf| {
            let address = Slot::Window(sender).address_in(header)?.ok_or(Invalid::Proof)?;
            verify(leaf, address).map(|()| LeafProof::records_from(leaf, address))
        };
        let bank = member_in(&window(Sender::Client(owner), client)?[0]);
        let record = window(Sender::Operator(bank), member)?.get(2..).ok_or(Invalid::Proof)?;
        Ok(MemberPrefix::deserialize(&mut record.as_flattened()).or(Err(Invalid::Proof))?.freeze)
    }
}

/// The proof that a page of a list leaves nothing out.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ListProof {
    /// The list in the state.
    pub slot: SlotProof,
    /// The item before the page, unless the page begins the list.
    pub previous: Option<Previous>,
    /// From the lowest chain's value after the page, to the latest value of some chain.
    pub path: Vec<Sibling>,
}

impl ListProof {
    /// Verifies, against a state root, that the page is the list's first items with keys from `from` on. An empty page
    /// is accepted only if there are none.
    pub fn verify(&self, id: ListId, from: u64, page: &[Item], root: &Hash) -> Result<(), Invalid> {
        self.slot.list(id, root)?.verify(self.previous.as_ref(), page, &self.path, from)
    }
}
