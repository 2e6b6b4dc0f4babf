//! Holds every entry, and every change to an account or a currency, against the checker's model of the ledger.

use std::collections::{BTreeMap, BTreeSet};

use epochal_checker::{Accounts, Books, FirstRules, Terms};
use epochal_ledger::{AccountRun, Effects, Genesis, RECORDS_PER_PAGE};
use epochal_protocol::limits::MAX_CURRENCIES;
use epochal_protocol::state_tree::{FIRST_ACCOUNT, FIRST_CURRENCY, Record, supply_account};
use epochal_protocol::{AccountId, Checkpoint, Entry};

use crate::Verdict;

/// The model, beside what the ledger has really written.
pub struct Money {
    pub books: Books,
    at_genesis: Books,
    /// The records that blocks have changed, as their effects left them.
    written: BTreeMap<AccountId, Record>,
    /// The records that the model has changed since the last block was compared.
    uncompared: BTreeSet<AccountId>,
}

impl Money {
    pub fn new(genesis: &Genesis, checkpoint: &Checkpoint) -> Self {
        let run = |&AccountRun { count, balance, first_owner, owners, .. }| Accounts {
            count,
            balance,
            first_owner,
            owners,
        };
        let opening: Vec<_> = genesis.accounts.iter().map(run).collect();
        let rules = genesis.rules;
        let terms = Terms {
            currency: rules.stake_currency,
            client_members: genesis.clients.iter().map(|client| client.member).collect(),
            day_seconds: rules.day_seconds,
            rules: FirstRules {
                epoch: rules.epoch_seconds,
                trusting: rules.trusting_seconds,
                unbonding: rules.unbonding_seconds,
                recovery: rules.recovery_seconds,
                rekey: rules.rekey_seconds,
                min_stake: rules.min_stake.0,
            },
        };
        let open = || Books::open(terms.clone(), &opening, checkpoint);
        let after_last = AccountId(genesis.accounts.iter().map(|run| run.count).sum());
        let written = BTreeMap::from_iter(genesis.salt_record().map(|salt| (after_last, salt)));
        Self { books: open(), at_genesis: open(), written, uncompared: BTreeSet::new() }
    }

    /// Checks the next entry of the log.
    pub fn follow(&mut self, entry: &Entry) -> Verdict {
        self.books.apply(entry).map_err(|flaw| broken!(Ledger, "{flaw}"))?;
        self.uncompared.extend(self.books.changed());
        Ok(())
    }

    /// Checks the effects of the block whose entries have just been followed. Whatever either side has changed must be
    /// the same on both, so the ledger's money adds up as the model's does.
    pub fn compare(&mut self, effects: &Effects) -> Verdict {
        for (page, offset, word) in effects.words() {
            let Some(id) = account_at(page.0 * RECORDS_PER_PAGE + (offset / size_of::<Record>()) as u64)
            else {
                continue;
            };
            let record = self.written.entry(id).or_insert_with(|| self.at_genesis.record(id));
            record[offset % size_of::<Record>()..][..word.len()].copy_from_slice(&word);
            self.uncompared.insert(id);
        }
        for id in std::mem::take(&mut self.uncompared) {
            let written = self.written.get(&id).copied().unwrap_or_else(|| self.at_genesis.record(id));
            let due = self.books.record(id);
            // The record after the last account holds the salt, and must not read as an account.
            let exists = |id| self.books.record(AccountId(id)) != Record::default();
            if id.0 < FIRST_ACCOUNT && !exists(id.0) && id.0.checked_sub(1).is_none_or(exists) {
                ensure!(written[8..16] == [0; 8], Ledger, "the record after the last account is {written:?}");
                continue;
            }
            ensure!(written == due, Ledger, "the record of account {id} is {written:?}, not {due:?}");
        }
        Ok(())
    }
}

/// The account or supply account whose record is at this address, if any is.
fn account_at(address: u64) -> Option<AccountId> {
    let currency = address.checked_sub(FIRST_CURRENCY).filter(|&index| index < MAX_CURRENCIES as u64);
    currency.map(|index| supply_account(index as u8)).or(address.checked_sub(FIRST_ACCOUNT).map(AccountId))
}
