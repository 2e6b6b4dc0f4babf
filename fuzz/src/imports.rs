//! The CSV file of opening balances. Every account that comes of it has an owner, and fits its record.

use std::path::Path;

use epochal_node::Import;
use epochal_protocol::Account;

const CLIENTS: usize = 8;

pub fn feed(bytes: &[u8]) {
    let Ok(import) = Import::new(bytes, Path::new("accounts.csv"), CLIENTS, &[]) else { return };
    for account in import.flatten() {
        assert!((account.owner.0 as usize) < CLIENTS);
        assert_eq!(Account::from_record(&account.to_record()), Some(account));
    }
}

pub fn seeds() -> Vec<Vec<u8>> {
    vec![
        "owner,currency,balance\n0,EUR,100\n7,USDC,18446744073709551615\n".into(),
        "balance, owner, currency\r\n\"250\", 7, EUR\r\n".into(),
        "Opening\n\nOwner;Currency;Balance_major\n0;EUR;2,5\n;;\n".into(),
    ]
}
