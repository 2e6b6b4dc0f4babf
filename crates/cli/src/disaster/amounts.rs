//! Amounts as an export's tables give them.

use epochal_protocol::{Currency, CurrencyStatus};

pub fn major(currencies: &[CurrencyStatus], currency: Currency, minor_units: u128) -> String {
    let status =
        currencies.iter().find(|it| it.currency == currency).expect("the supply check knows every currency");
    status.format(minor_units.try_into().expect("no ledger has 2^63 accounts"))
}
