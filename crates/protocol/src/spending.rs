//! The limits that a bank can put on payments from its accounts.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{AccountId, ClientId};

/// How much a client may pay from an account that it does not own, in minor units.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Caps {
    /// The most in one transfer or hold.
    pub per_payment: u64,
    /// The most in one business day. A hold counts from when it is placed, until it is rejected or expires.
    pub per_day: u64,
}

/// Which of an account's payments need a second key, and whose.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct ApprovalRule {
    /// The client that approves. It can approve no payment of its own.
    pub approver: ClientId,
    /// The largest amount that needs no approval, in minor units.
    pub above: u64,
}

impl AccountId {
    /// What stands for the payee in the approval of a redemption. No account has this number.
    pub const REDEEMED: Self = Self(u64::MAX);
}
