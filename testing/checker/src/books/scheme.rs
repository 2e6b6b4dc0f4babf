//! The scheme's rules for payments between two banks, and who has signed off.
//!
//! It believes the log about whether a motion, a listing or a signing off was done.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use epochal_protocol::{AccountId, Currency, MemberId, Motion, Operation, Time};

#[derive(Default)]
pub struct Scheme {
    time_limit: Option<u32>,
    /// Each with whether it binds only holds.
    largest: BTreeMap<Currency, (Option<u64>, bool)>,
    accounts: BTreeMap<String, Vec<AccountId>>,
    members_off: BTreeSet<MemberId>,
    participants_off: BTreeSet<String>,
}

fn mark<T: Ord>(set: &mut BTreeSet<T>, item: T, is_in: bool) {
    if is_in {
        set.insert(item)
    } else {
        set.remove(&item)
    };
}

impl Scheme {
    /// Follows a request that was done. `member` is its sender's, if that has one.
    pub fn follow(&mut self, member: Option<MemberId>, operation: Operation) {
        match (operation, member) {
            (Operation::Approve(Motion::SetTimeLimit { seconds }), _) => self.time_limit = seconds,
            (Operation::Approve(Motion::SetLargestAmount { currency, amount, holds_only }), _) => {
                self.largest.insert(currency, (amount, holds_only));
            }
            (Operation::Approve(Motion::DropParticipant { bic }), _) => {
                self.accounts.remove(&bic);
                self.participants_off.remove(&bic);
            }
            (Operation::SetParticipantAccounts { bic, accounts }, _) => {
                _ = self.accounts.insert(bic, accounts)
            }
            (Operation::SetSignedOff { participant: Some(bic), signed_off }, _) => {
                mark(&mut self.participants_off, bic, signed_off);
            }
            (Operation::SetSignedOff { signed_off, .. }, Some(member)) => {
                mark(&mut self.members_off, member, signed_off)
            }
            _ => {}
        }
    }

    pub fn is_too_large(&self, currency: Currency, amount: u64, is_hold: bool) -> bool {
        matches!(self.largest.get(&currency), Some(&(Some(most), holds_only)) if amount > most && (is_hold || !holds_only))
    }

    pub fn is_off(&self, bank: Option<MemberId>, account: AccountId) -> bool {
        let lists = |bic| self.accounts.get(bic).is_some_and(|accounts| accounts.contains(&account));
        bank.is_some_and(|bank| self.members_off.contains(&bank)) || self.participants_off.iter().any(lists)
    }

    /// When a hold between two banks that is placed now expires at the latest.
    pub fn latest_expiry(&self, now: Time) -> Time {
        self.time_limit.map_or(Time::NEVER, |seconds| now + Duration::from_secs(seconds.into()))
    }
}
