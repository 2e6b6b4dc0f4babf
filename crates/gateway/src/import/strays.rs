//! *Strays* are the requests of earlier releases that are in the log, and that this store did not sign.
//!
//! A store keeps each under its *traces*, as format 2 did. One row has a trace's count, and one more has each of its strays.

use std::collections::BTreeMap;

use epochal_protocol::{Operation, Request, codec};

use super::counter::Era;
use crate::error::Error;
use crate::signed::{Signed, is_order};
use crate::store::keys::{Key, Table, Writes, count};
use crate::store::transactions::Transaction;
use crate::tag;

/// The start of the trace of any order or void from before release 486dc0ef.
const KEYLESS: u8 = 3;
/// The same for a request with a nonce, whose [prefix](tag::Tag::prefix) follows.
const NONCE: u8 = 4;

/// Whether the stray in this row may show its key.
pub fn has_nonce(row: &[u8]) -> bool {
    row.starts_with(&[Table::Strays as u8, NONCE])
}

fn traces_of(request: &Request, era: Era) -> impl Iterator<Item = Key> {
    let operation = request.operation();
    let is_keyless = era == Era::Keyless && (is_order(&operation) || operation == Operation::Void);
    let by_nonce = tag::prefix_of(request).map(|prefix| Table::Strays.key(&[&[NONCE], &prefix]));
    by_nonce.into_iter().chain(is_keyless.then(|| Table::Strays.key(&[&[KEYLESS]])))
}

/// The writes that add strays. It leaves out the requests with tags, which the ledger knows.
pub async fn add(transaction: &Transaction, strays: &[(Signed, Era)]) -> Result<Writes, Error> {
    let (mut added, mut writes) = (BTreeMap::<Key, Vec<&Signed>>::new(), Writes::new());
    for (stray, era) in strays.iter().filter(|(it, _)| it.request.tags().next().is_none()) {
        traces_of(&stray.request, *era).for_each(|trace| added.entry(trace).or_default().push(stray));
    }
    let counts = transaction.get_many(added.keys().cloned().collect()).await?;
    for ((trace, strays), stored) in added.into_iter().zip(counts) {
        let (first, row) = (count(stored)?, |nth: u64| [&trace, &nth.to_be_bytes()[..]].concat());
        writes.extend(strays.iter().zip(first..).map(|(it, nth)| (row(nth), Some(codec::encode(it)))));
        writes.insert(trace, Some(codec::encode(&(first + strays.len() as u64))));
    }
    Ok(writes)
}
