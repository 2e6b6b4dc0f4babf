//! Two-phase transfers. The payer places a hold, which sets the money aside. It then resolves exactly once:
//! the payee accepts it or rejects it, or it expires.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{AccountId, HoldId, Time, Transfer};

/// The `seconds` of a hold that lasts until its request's deadline. Seconds count from an entry's time, which a halt can put off
/// for any length of time, so only this kind of hold keeps a time limit.
pub const UNTIL_DEADLINE: u32 = 0;

/// What the payee of a hold pays by accepting it, usually in another currency. Both legs settle, or neither.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct CounterTransfer {
    /// The account to debit, which must have the same owner as the account that the hold pays.
    pub from: AccountId,
    /// The account to credit.
    pub to: AccountId,
    /// The amount, in minor units.
    pub amount: u64,
}

/// Both legs of a hold that has a counter-transfer, as its payee agreed to them. An acceptance that pays must state
/// them, since the hold's number alone says nothing of what its payer put in it.
///
/// Take them from your own record of the deal. Copied from the hold, they are whatever the other party chose.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Exchange {
    /// The payee's account that the hold must pay, which fixes the currency.
    pub to: AccountId,
    /// What the hold must pay, in minor units.
    pub amount: u64,
    /// What the payee pays for that.
    pub counter: CounterTransfer,
}

/// A hold, as the ledger keeps it. The entry that resolves it repeats all of this, so that one receipt proves
/// what was paid or returned.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Hold {
    /// The ledger's name for it.
    pub id: HoldId,
    /// The payment that accepting it makes.
    pub transfer: Transfer,
    /// What the payee must pay in return.
    pub counter: Option<CounterTransfer>,
    /// From this time on, it can no longer be accepted or rejected.
    pub expires: Time,
}

impl Hold {
    /// The counter-transfer as a transfer. It shares the hold's reference.
    pub fn second_leg(&self) -> Option<Transfer> {
        let CounterTransfer { from, to, amount } = self.counter?;
        Some(Transfer { from, to, amount, reference: self.transfer.reference })
    }
}
