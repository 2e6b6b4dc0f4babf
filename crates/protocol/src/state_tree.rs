//! The shape of the state: 2^41 records of 32 bytes, nearly all zero, under one binary Merkle tree.
//!
//! The upper half of the addresses holds the accounts, in order. The lower half is the ledger's own.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::limits::MAX_CURRENCIES;
use crate::{Account, AccountId, ClientId, Domain, Hash, Invalid, recent_joins};

/// The unit of the state. A record that has never been written is all zeros.
pub type Record = [u8; 32];

/// How many records are hashed together as one leaf.
pub const RECORDS_PER_LEAF: u64 = 16;
/// The size of a leaf.
pub const LEAF_BYTES: usize = 512;
/// Levels from a leaf up to the root.
pub const DEPTH: usize = 37;
/// The address of account 0, and also the number of accounts that there is room for.
pub const FIRST_ACCOUNT: u64 = 1 << 40;

/// The address of the first record in the table of currencies.
pub const FIRST_CURRENCY: u64 = 128;
/// The number of the first [supply account](supply_account).
const FIRST_SUPPLY_ACCOUNT: u64 = 1 << 48;

/// The number under which the `index`-th currency's record is read, in the way that a balance is. No request
/// can pay from or to it.
pub fn supply_account(index: u8) -> AccountId {
    AccountId(FIRST_SUPPLY_ACCOUNT + u64::from(index))
}

/// The address of the record of an account or a [supply account](supply_account), or `None` if the number can
/// be neither.
pub fn address_of(account: AccountId) -> Option<u64> {
    if account.0 < FIRST_ACCOUNT {
        return Some(FIRST_ACCOUNT + account.0);
    }
    let index = account.0.checked_sub(FIRST_SUPPLY_ACCOUNT)?;
    (index < MAX_CURRENCIES as u64).then(|| FIRST_CURRENCY + index)
}

/// Shows what one leaf of the state holds.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LeafProof {
    /// The leaf's records.
    pub leaf: Box<[u8; LEAF_BYTES]>,
    /// The sibling at each of the [`DEPTH`] levels, from the leaf upward.
    pub path: Vec<Hash>,
}

impl LeafProof {
    /// Verifies the proof against a state root, and returns the record at `address`.
    pub fn record(&self, address: u64, root: &Hash) -> Result<Record, Invalid> {
        if self.path.len() != DEPTH || address >= 2 * FIRST_ACCOUNT {
            return Err(Invalid::Proof);
        }
        let top = climb(Domain::STATE_LEAF.hash(&*self.leaf), address / RECORDS_PER_LEAF, &self.path);
        if top == *root { Ok(self.records_from(address)[0]) } else { Err(Invalid::Proof) }
    }

    /// The records from `address` to the end of the leaf. It verifies nothing.
    pub fn records_from(&self, address: u64) -> &[Record] {
        &self.leaf.as_chunks().0[(address % RECORDS_PER_LEAF) as usize..]
    }

    /// The owner of an account in this leaf. A supply account has none. It verifies nothing.
    pub fn owner_of(&self, account: AccountId) -> Option<ClientId> {
        let record = (account.0 < FIRST_ACCOUNT).then(|| &self.records_from(account.0)[0])?;
        Some(Account::from_record(record)?.owner)
    }

    /// Verifies the proof against a state root, and returns the account, or `None` if it is proved not to
    /// exist.
    pub fn account(&self, account: AccountId, root: &Hash) -> Result<Option<Account>, Invalid> {
        let address = address_of(account).ok_or(Invalid::Proof)?;
        Ok(Account::from_record(&self.record(address, root)?))
    }
}

/// The hash reached from a node that is `index`-th on its level, by way of its siblings.
pub fn climb(node: Hash, index: u64, path: &[Hash]) -> Hash {
    path.iter().enumerate().fold(node, |node, (level, sibling)| match index >> level & 1 {
        0 => recent_joins::join(&Domain::STATE_NODE, &node, sibling),
        _ => recent_joins::join(&Domain::STATE_NODE, sibling, &node),
    })
}
