//! The model's accounts, currencies and freezes.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use epochal_protocol::{
    Account, AccountId, ClientId, Currency, CurrencyStatus, Freeze, MemberId, Time, Transfer,
};

use super::mandates::Mandates;
use super::scheme::Scheme;
use crate::{Accounts, Terms};

/// All that a payment reads.
pub struct State {
    pub terms: Terms,
    pub opening: Vec<Accounts>,
    /// The accounts that are no longer as genesis made them.
    pub touched: HashMap<AccountId, Account>,
    pub count: u64,
    pub currencies: Vec<CurrencyStatus>,
    pub frozen: BTreeMap<MemberId, Freeze>,
    pub shut_out: BTreeSet<MemberId>,
    pub mandates: Mandates,
    pub scheme: Scheme,
    /// The time of the entry that is being applied.
    pub now: Time,
    /// The protocol version of its epoch.
    pub version: u32,
}

impl State {
    pub fn account(&self, id: AccountId) -> Option<Account> {
        if let Some(&account) = self.touched.get(&id) {
            return Some(account);
        }
        let mut index = id.0;
        for run in &self.opening {
            if index < run.count {
                let owner = ClientId(run.first_owner.0 + (index % u64::from(run.owners)) as u32);
                return Some(Account::new(run.balance, owner, self.terms.currency));
            }
            index -= run.count;
        }
        None
    }

    pub fn member_of(&self, client: ClientId) -> Option<MemberId> {
        self.terms.client_members.get(client.0 as usize).copied()
    }

    pub fn bank_of(&self, id: AccountId) -> Option<MemberId> {
        self.member_of(self.account(id)?.owner)
    }

    pub fn is_between_banks(&self, transfer: &Transfer) -> bool {
        self.bank_of(transfer.from) != self.bank_of(transfer.to)
    }

    pub fn member_freeze(&self, client: ClientId) -> Freeze {
        self.member_of(client).and_then(|member| self.frozen.get(&member)).copied().unwrap_or_default()
    }

    pub fn currency(&self, code: Currency) -> Option<usize> {
        self.currencies.iter().position(|known| known.currency == code)
    }
}
