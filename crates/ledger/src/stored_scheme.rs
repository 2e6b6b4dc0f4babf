//! The [`Scheme`] in the state: its encoding, laid over the slots of one table, which has none until something is set.

use epochal_protocol::state_tree::Record;
use epochal_protocol::{MemberId, Scheme};

use crate::layout::{Heap, Records, Table, spread};
use crate::state::Damage;

const SLOT_RECORDS: u64 = 128;

/// Where the header finds it.
pub type SchemeTable = Table<SLOT_RECORDS>;

/// The scheme, decoded, and the one number by which a plain transfer knows that none of it applies.
#[derive(Clone, Debug)]
pub struct StoredScheme {
    scheme: Scheme,
    /// No transfer of up to this much, in any currency, is above a largest amount.
    pub free_up_to: u64,
    /// The length of its encoding without the members that have signed off.
    other_bytes: usize,
}

impl Default for StoredScheme {
    fn default() -> Self {
        Self::new(Scheme::default())
    }
}

impl std::ops::Deref for StoredScheme {
    type Target = Scheme;
    fn deref(&self) -> &Scheme {
        &self.scheme
    }
}

fn addresses(table: &SchemeTable) -> impl Iterator<Item = u64> {
    table.slots().flat_map(|slot| slot..slot + SLOT_RECORDS)
}

impl StoredScheme {
    fn new(scheme: Scheme) -> Self {
        let of_transfers = scheme.largest_amounts.iter().filter(|it| !it.holds_only).map(|it| it.amount);
        let bytes = borsh::object_length(&scheme).expect("its lists are bounded");
        let other_bytes = bytes - size_of_val(&scheme.signed_off[..]);
        Self { free_up_to: of_transfers.min().unwrap_or(u64::MAX), other_bytes, scheme }
    }

    pub fn load(table: &SchemeTable, records: &mut impl Records) -> Result<Self, Damage> {
        let stored: Vec<_> = addresses(table).map(|at| records.record(at)).collect::<Result<_, _>>()?;
        if stored.is_empty() {
            return Ok(Self::default());
        }
        let scheme = epochal_protocol::notes::gather(&stored);
        scheme.map(Self::new).map_err(|_| Damage::new("the scheme cannot be decoded"))
    }

    /// Changes it, and adds the slots that it then needs.
    pub fn edit(&mut self, table: &mut SchemeTable, heap: &mut Heap, edit: impl FnOnce(&mut Scheme)) {
        edit(&mut self.scheme);
        *self = Self::new(std::mem::take(&mut self.scheme));
        self.make_room(table, heap);
    }

    /// Signs a member off or on, or else the participant at this place of the list. Unlike other changes, clients may ask for
    /// this as often as they like, so it does not go through the whole scheme.
    pub fn sign(
        &mut self,
        table: &mut SchemeTable,
        heap: &mut Heap,
        member: MemberId,
        place: Option<usize>,
        is_off: bool,
    ) {
        let Scheme { participants, signed_off, .. } = &mut self.scheme;
        match (place, signed_off.binary_search(&member)) {
            (Some(place), _) => participants[place].signed_off = is_off,
            (None, Err(place)) if is_off => signed_off.insert(place, member),
            (None, Ok(place)) if !is_off => _ = signed_off.remove(place),
            (None, _) => return,
        }
        self.make_room(table, heap);
    }

    fn make_room(&self, table: &mut SchemeTable, heap: &mut Heap) {
        let bytes = (self.other_bytes + size_of_val(&self.signed_off[..])) as u64;
        table.grow_to(bytes.div_ceil(SLOT_RECORDS * size_of::<Record>() as u64), heap);
    }

    /// Adds the writes that turn a state which holds `before` into one that holds this. An empty scheme is all zeros.
    pub fn changes(&self, table: &SchemeTable, before: Option<&Self>, into: &mut Vec<(u64, Record)>) {
        if table.len() == 0 {
            return;
        }
        let width = table.len() * SLOT_RECORDS;
        let old = before.map_or_else(|| spread(&(), width), |old| spread(&old.scheme, width));
        let pairs = addresses(table).zip(spread(&self.scheme, width).into_iter().zip(old));
        into.extend(pairs.filter(|(_, (new, old))| new != old).map(|(address, (new, _))| (address, new)));
    }
}
