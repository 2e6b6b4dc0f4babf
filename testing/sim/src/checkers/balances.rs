//! The scripted clients' balances, computed with none of the ledger's code.

use std::collections::BTreeMap;

use epochal_protocol::{AccountId, ClientId, Outcome, Position, Refusal, Transfer};

use crate::plan::{OPENING_BALANCE, PAYERS};

/// Every balance that each account has had.
#[derive(Default)]
pub struct Balances {
    /// An account's balance after each position that changed it.
    balances: BTreeMap<(AccountId, Position), u64>,
}

impl Balances {
    pub fn balance(&self, account: AccountId, at: Position) -> u64 {
        let latest = self.balances.range((account, Position(0))..=(account, at)).next_back();
        latest.map_or(OPENING_BALANCE, |(_, &balance)| balance)
    }

    /// Applies a client's request, and returns the outcome that the ledger must have given it.
    pub fn post(&mut self, at: Position, payer: ClientId, transfers: &[Transfer], atomic: bool) -> Outcome {
        let mut changed = BTreeMap::new();
        let mut refused = Vec::new();
        for (index, transfer) in (0..).zip(transfers) {
            let before = |account| self.balance(account, at);
            let from = changed.entry(transfer.from).or_insert_with(|| before(transfer.from));
            if transfer.from.0 % PAYERS != u64::from(payer.0) {
                refused.push((index, Refusal::NotOwner));
            } else if *from < transfer.amount {
                refused.push((index, Refusal::InsufficientFunds));
            } else {
                *from -= transfer.amount;
                *changed.entry(transfer.to).or_insert_with(|| before(transfer.to)) += transfer.amount;
            }
        }
        let outcome = match refused.first() {
            None => Outcome::Done,
            Some(&(_, why)) if transfers.len() == 1 => return Outcome::Refused(why),
            Some(&(index, why)) if atomic => return Outcome::BatchRefused(index, why),
            Some(_) => Outcome::PartlyRefused(refused),
        };
        self.balances.extend(changed.into_iter().map(|(account, balance)| ((account, at), balance)));
        outcome
    }
}
