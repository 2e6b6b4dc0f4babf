//! The secret that keeps hashes from confirming guesses, from protocol version 2 on.
//!
//! A credential that may only pay is shown ledger heads and Merkle paths. Balances and payments are easy to guess, so
//! every hash that it is shown and that covers one must also cover something that it cannot know. The salt is a hash chain
//! over the first request of each block, so whoever may read the log can derive it, and nobody else can.
//!
//! | The hash | What it also covers |
//! |---|---|
//! | Of all accounts, the state root, and a block's effects | the salt itself, in the record after the last account |
//! | Of a client's own leaf, a feed, a hold, a segment of notes, or an expiry's entry | a value that is [derived](Salt::derive) from it |
//! | Of any other entry that moves money | its request's signature |

use epochal_protocol::state_tree::{FIRST_ACCOUNT, Record};
use epochal_protocol::{Domain, Request, Time};

use crate::layout::{Records, spread};
use crate::state::{Damage, State};

/// The first protocol version whose state is salted.
pub const SALTED_FROM_VERSION: u32 = 2;

/// The salt, as its record holds it.
#[derive(Clone, Copy, Default, PartialEq, Eq, borsh::BorshSerialize, borsh::BorshDeserialize)]
pub struct Salt {
    /// The time of the latest block whose first request it has taken in.
    time: Time,
    /// Zeros, where an account has its owner and its currency. They tell a reader that this is no account.
    no_account: u64,
    value: [u8; 16],
}

impl Salt {
    /// The salt of genesis. `seed` is something that only the holders of the genesis file know.
    pub fn first(seed: &[u8]) -> Self {
        Self { value: Self::default().hash_with(seed), ..Self::default() }
    }

    /// The salt of a state with so many accounts, unless its protocol version has none. After an upgrade it begins as zeros.
    pub fn read(state: &mut State, version: u32, accounts: u64) -> Result<Option<Self>, Damage> {
        (version >= SALTED_FROM_VERSION).then(|| state.gather(Self::address(accounts), 1)).transpose()
    }

    /// Where it is kept. A new account takes this place, and the end of that block writes the salt further on.
    pub fn address(accounts: u64) -> u64 {
        FIRST_ACCOUNT + accounts
    }

    pub fn to_record(self) -> Record {
        spread(&self, 1)[0]
    }

    /// Takes in a request that is about to get an entry, if it is the first at this time. The rule goes by the time, so that
    /// the salt is the same however a replay divides a block.
    pub fn take_in(&mut self, time: Time, request: &Request) {
        if self.time != time {
            (self.time, self.value) = (time, self.hash_with(request.bytes()));
        }
    }

    /// Changes it before a block's expiries, which may be all that the block's effects hold.
    pub fn advance(&mut self) {
        self.value = self.hash_with(&[]);
    }

    /// A salt for what is at this address or position. It gives away neither this one nor any other.
    pub fn derive(&self, place: u64) -> [u8; 16] {
        self.hash_with(&place.to_le_bytes())
    }

    fn hash_with(&self, bytes: &[u8]) -> [u8; 16] {
        Domain::SALT.hash(&[&self.value, bytes].concat()).0.as_chunks().0[0]
    }
}
