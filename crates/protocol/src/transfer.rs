//! A transfer, and the two ways to name one.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{AccountId, Position};

byte_string! {
    /// The caller's own 128-bit name for a transfer, such as a UUID.
    Reference(16)
}

/// A payment from one account to another in the same currency.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Transfer {
    /// The account to debit, which the sender must own.
    pub from: AccountId,
    /// The account to credit.
    pub to: AccountId,
    /// The amount, in minor units.
    pub amount: u64,
    /// The sender's own identifier for the payment. The ledger records it, and does not check that it is
    /// unique.
    pub reference: Reference,
}

impl Transfer {
    /// The length of its encoding.
    pub(crate) const BYTES: usize = 40;

    /// Decodes it. Any bytes of that length are a transfer.
    #[inline]
    pub(crate) fn from_bytes(bytes: &[u8; Self::BYTES]) -> Self {
        let word = |nth: usize| u64::from_le_bytes(bytes.as_chunks().0[nth]);
        let reference = Reference(*bytes.last_chunk().expect("it is longer"));
        Self { from: AccountId(word(0)), to: AccountId(word(1)), amount: word(2), reference }
    }
}

/// Where the log has a payment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct PaymentId {
    /// The entry that made it. For a hold, that is the acceptance.
    pub position: Position,
    /// Its index in the request's batch, from 0. In an acceptance, the counter-transfer has index 1.
    pub index: u32,
}

/// Writes it like `P12-3`, which neither a shell nor a spreadsheet takes for anything else.
impl std::fmt::Display for PaymentId {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.pad(&format!("P{}-{}", self.position, self.index))
    }
}

impl std::str::FromStr for PaymentId {
    type Err = String;
    fn from_str(text: &str) -> Result<Self, String> {
        let read = || {
            let (position, index) = text.strip_prefix(['P', 'p'])?.split_once('-')?;
            Some(Self { position: position.parse().ok()?, index: index.parse().ok()? })
        };
        read().ok_or_else(|| format!("`{text}` is not a payment's id; a statement shows it, like P12-3"))
    }
}
