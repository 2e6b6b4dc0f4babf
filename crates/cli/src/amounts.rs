//! Amounts in sentences, each with its currency.
//!
//! A request states minor units and names no currency. So the command keeps what it has learned of accounts' currencies, none of
//! which ever changes. An amount whose currency it could not learn is said to be in minor units.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};

use epochal_protocol::{AccountId, Currency, CurrencyStatus};

/// What gives an amount its currency.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Unit {
    Of(AccountId),
    Named(Currency),
}

/// A command that follows the log must not grow without end.
const MAX_KNOWN: usize = 1 << 20;

// A command runs on one thread.
thread_local! {
    static KNOWN: RefCell<BTreeMap<Unit, CurrencyStatus>> = RefCell::default();
    /// While [`lacking`] runs, the units that were wanted and not known.
    static LACKING: RefCell<Option<BTreeSet<Unit>>> = RefCell::default();
}

/// Like `2.50 EUR`.
pub fn money(minor_units: i128, currency: &CurrencyStatus) -> String {
    format!("{} {}", currency.format(minor_units), currency.currency)
}

pub fn remember(unit: Unit, currency: CurrencyStatus) {
    KNOWN.with_borrow_mut(|known| {
        if known.len() >= MAX_KNOWN {
            known.clear();
        }
        known.insert(unit, currency);
    });
}

pub fn known(unit: Unit) -> Option<CurrencyStatus> {
    let found = KNOWN.with_borrow(|known| known.get(&unit).copied());
    if found.is_none() {
        LACKING.with_borrow_mut(|lacking| lacking.as_mut().map(|lacking| lacking.insert(unit)));
    }
    found
}

/// Like `2.50 EUR`, or else `250 minor units`.
pub fn amount(minor_units: u64, account: AccountId) -> String {
    match known(Unit::Of(account)) {
        Some(currency) => money(minor_units.into(), &currency),
        None => format!("{minor_units} minor units"),
    }
}

/// The units that `describe` needs, and that are not known.
pub fn lacking<T>(describe: impl FnOnce() -> T) -> BTreeSet<Unit> {
    LACKING.set(Some(BTreeSet::new()));
    describe();
    LACKING.take().unwrap_or_default()
}
