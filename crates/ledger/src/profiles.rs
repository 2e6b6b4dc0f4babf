//! The overseer, and each member's *profile*: what protocol version 2 adds to a member.
//!
//! A member's slot was laid out under version 1, and has no room for more. So profiles have a table of their own, which
//! grows only as members use it. While it is empty, all of this is zeros in the state, as version 1 left it.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use epochal_protocol::limits::KEPT_REVOCATIONS;
use epochal_protocol::notes::{OPERATOR_TABLE, PROFILE_RECORDS};
use epochal_protocol::state_tree::Record;
use epochal_protocol::{
    ClientId, Domain, EncryptionKey, Hash, ListedCredential, MemberId, MemberListing, Overseer, PublicKey,
};

use crate::layout::{Heap, Records, Table, differences, list_differences};
use crate::state::Damage;

const OVERSEER_RECORDS: u64 = 16;

/// Where the header finds all this.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct ProfileTable {
    /// The address of the [`Oversight`], or 0 if no overseer was ever named.
    oversight: u64,
    slots: Table<PROFILE_RECORDS>,
}

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Oversight {
    /// How many motions have set the overseer.
    pub revision: u64,
    pub overseer: Option<Overseer>,
    /// The encryption key that the last of those motions replaced, if it left the overseer's name as it was.
    pub previous_key: Option<EncryptionKey>,
}

impl Oversight {
    /// The keys to which details may be sealed for the overseer, if there is one.
    pub fn encryption_keys(&self) -> Option<Vec<EncryptionKey>> {
        Some([self.overseer.as_ref()?.encryption_key].into_iter().chain(self.previous_key).collect())
    }
}

/// Clients read it as a [`ProfilePrefix`](epochal_protocol::notes::ProfilePrefix), so new fields go last.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Profile {
    /// The client that may sweep its accounts.
    pub treasury: Option<ClientId>,
    /// That of `listing`. It is kept, so that one member's change hashes no other's listing.
    digest: Hash,
    listing: MemberListing,
    pub credentials: Vec<ListedCredential>,
    /// For each table of [notes](crate::notes) but the operator's, the addresses of its segments.
    notes: [Vec<u64>; 4],
    pub revocations: Revocations,
    /// The [cosigner](crate::epoch::cosigners) of each of its node keys. It is empty before protocol version 4.
    pub cosigners: BTreeMap<PublicKey, PublicKey>,
    /// The segments of the operator's table. It has none before protocol version 5.
    operator_notes: Vec<u64>,
}

/// The keys of the credentials that a member has revoked, so that a node whose config lists one need not have seen that happen.
/// They are in a ring, since a revocation must never be refused for want of room.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Revocations {
    count: u64,
    address: u64,
    #[borsh(skip)]
    pub keys: Arc<Vec<PublicKey>>,
}

impl Revocations {
    /// Adds a key, and returns the address at which to write it.
    pub fn add(&mut self, key: PublicKey, heap: &mut Heap) -> u64 {
        if self.count == 0 {
            self.address = heap.take(KEPT_REVOCATIONS);
        }
        let (place, keys) = (self.count % KEPT_REVOCATIONS, Arc::make_mut(&mut self.keys));
        match keys.get_mut(place as usize) {
            Some(oldest) => *oldest = key,
            None => keys.push(key),
        }
        self.count += 1;
        self.address + place
    }
}

impl Default for Profile {
    fn default() -> Self {
        let listing = MemberListing::default();
        Self {
            treasury: None,
            digest: Domain::LISTING.digest(&listing),
            listing,
            credentials: Vec::new(),
            notes: Default::default(),
            revocations: Revocations::default(),
            cosigners: BTreeMap::new(),
            operator_notes: Vec::new(),
        }
    }
}

impl Profile {
    fn load(slot: u64, records: &mut impl Records) -> Result<Arc<Self>, Damage> {
        let mut profile: Self = records.gather(slot, PROFILE_RECORDS)?;
        let Revocations { count, address, .. } = profile.revocations;
        let keys =
            (address..address + count.min(KEPT_REVOCATIONS)).map(|at| records.record(at).map(PublicKey));
        profile.revocations.keys = Arc::new(keys.collect::<Result<_, _>>()?);
        Ok(Arc::new(profile))
    }

    /// The addresses of the segments of a table of notes.
    pub fn segments(&self, table: usize) -> &[u64] {
        if table == OPERATOR_TABLE { &self.operator_notes } else { &self.notes[table] }
    }

    pub fn add_segment(&mut self, table: usize, base: u64) {
        if table == OPERATOR_TABLE { &mut self.operator_notes } else { &mut self.notes[table] }.push(base);
    }

    pub fn listing(&self) -> &MemberListing {
        &self.listing
    }

    pub fn edit_listing(&mut self, edit: impl FnOnce(&mut MemberListing)) {
        edit(&mut self.listing);
        self.digest = Domain::LISTING.digest(&self.listing);
    }
}

/// The decoded overseer and profiles. Like the registry that holds them, they are copied on write.
#[derive(Clone, Debug, Default)]
pub struct Profiles {
    oversight: Oversight,
    members: Vec<Arc<Profile>>,
}

impl Profiles {
    pub fn load(table: &ProfileTable, records: &mut impl Records) -> Result<Self, Damage> {
        let oversight = match table.oversight {
            0 => Oversight::default(),
            address => records.gather(address, OVERSEER_RECORDS)?,
        };
        let members = table.slots.slots().map(|slot| Profile::load(slot, records));
        Ok(Self { oversight, members: members.collect::<Result<_, _>>()? })
    }

    /// Adds the writes that turn a state which holds `before` into one that holds these.
    pub fn changes(&self, table: &ProfileTable, before: Option<&Self>, into: &mut Vec<(u64, Record)>) {
        if table.oversight != 0 {
            let old = before.map(|old| &old.oversight);
            differences(table.oversight, OVERSEER_RECORDS, &self.oversight, old, into);
        }
        let old = before.map(|old| &old.members);
        list_differences(table.slots.slots(), PROFILE_RECORDS, &self.members, old, into);
    }

    pub fn oversight(&self) -> &Oversight {
        &self.oversight
    }

    pub fn overseer(&self) -> Option<&Overseer> {
        self.oversight.overseer.as_ref()
    }

    pub fn get(&self, id: MemberId) -> Option<&Profile> {
        self.members.get(id.0 as usize).map(Arc::as_ref)
    }

    pub fn iter(&self) -> impl Iterator<Item = (MemberId, &Profile)> {
        (0..).map(MemberId).zip(self.members.iter().map(Arc::as_ref))
    }

    /// The digest of each listing.
    pub fn digests(&self) -> Vec<Hash> {
        self.members.iter().map(|profile| profile.digest).collect()
    }

    pub fn oversight_mut(&mut self, table: &mut ProfileTable, heap: &mut Heap) -> &mut Oversight {
        if table.oversight == 0 {
            table.oversight = heap.take(OVERSEER_RECORDS);
        }
        &mut self.oversight
    }

    /// A member's profile, for writing. It and all earlier members get their slots first, if they have none.
    pub fn get_mut(&mut self, id: MemberId, table: &mut ProfileTable, heap: &mut Heap) -> &mut Profile {
        let empty = Arc::<Profile>::default();
        while self.members.len() <= id.0 as usize {
            table.slots.push(heap);
            self.members.push(empty.clone());
        }
        Arc::make_mut(&mut self.members[id.0 as usize])
    }
}

#[cfg(test)]
mod tests {
    use epochal_protocol::limits::*;
    use epochal_protocol::*;

    use super::*;
    use crate::layout::spread;

    #[test]
    fn the_largest_profile_and_overseer_fit_their_slots() {
        let role = AccessRole::Pay { client: ClientId(0) };
        let credential = ListedCredential { key: PublicKey::ZERO, role, expires: Some(Time(1)) };
        let account = SettlementAccount { currency: "EUR".parse().unwrap(), account: AccountId(0) };
        let listing = MemberListing {
            bic: Some("BANKDEFFXXX".into()),
            encryption_keys: vec![EncryptionKey::ZERO; 2],
            accounts: vec![account; MAX_SETTLEMENT_ACCOUNTS],
            endpoints: vec![ApiEndpoint { url: "u".repeat(MAX_ENDPOINTS_BYTES), certificates: Vec::new() }],
            former_bics: vec![
                FormerBic { bic: Some("BANKDEFFXXX".into()), until: Position(1) };
                MAX_BIC_CHANGES + 1
            ],
        };
        let credentials = vec![credential; MAX_CREDENTIALS];
        let node_keys = (0..crate::limits::MAX_OBSERVERS as u8 + 3).map(|nth| PublicKey([nth; 32]));
        let cosigners = node_keys.map(|node_key| (node_key, PublicKey::ZERO)).collect();
        spread(
            &Profile {
                listing,
                credentials,
                cosigners,
                notes: [(); 4].map(|()| vec![0; 9]),
                operator_notes: vec![0; 7],
                ..Profile::default()
            },
            PROFILE_RECORDS,
        );

        let overseer = Overseer {
            name: "n".repeat(MAX_NAME_BYTES),
            credentials: vec![PublicKey::ZERO; MAX_OVERSEER_CREDENTIALS],
            encryption_key: EncryptionKey::ZERO,
        };
        spread(
            &Oversight { revision: 1, overseer: Some(overseer), previous_key: Some(EncryptionKey::ZERO) },
            OVERSEER_RECORDS,
        );
    }
}
