//! The index of *strays*: the requests of the gateway's client that are in the log, and that this store did not sign.
//!
//! It keeps every stray under each of its [traces](Trace). One row has a trace's count, and one more has each of its strays.

use std::collections::{BTreeMap, BTreeSet};

use epochal_protocol::codec;

use crate::counter::Era;
use crate::error::Error;
use crate::signed::Signed;
use crate::store::keys::{Key, Writes, count};
use crate::store::transactions::Transaction;
use crate::trace::Trace;

fn row(trace: &Key, nth: u64) -> Key {
    [trace, &nth.to_be_bytes()[..]].concat()
}

/// The writes that add strays to the index. It leaves out those that had no say in their keys.
pub async fn add(transaction: &Transaction, strays: &[(Signed, Era)]) -> Result<Writes, Error> {
    let (mut added, mut writes) = (BTreeMap::<Key, Vec<&Signed>>::new(), Writes::new());
    for (stray, era) in strays.iter().filter(|(it, _)| !it.is_repeated() && !it.only_asked()) {
        for trace in Trace::all_of(&stray.request, *era) {
            added.entry(trace.key()).or_default().push(stray);
        }
    }
    let counts = transaction.get_many(added.keys().cloned().collect()).await?;
    for ((trace, strays), stored) in added.into_iter().zip(counts) {
        let first = count(stored)?;
        writes
            .extend(strays.iter().zip(first..).map(|(it, nth)| (row(&trace, nth), Some(codec::encode(it)))));
        writes.insert(trace, Some(codec::encode(&(first + strays.len() as u64))));
    }
    Ok(writes)
}

/// All the strays that have some traces.
#[derive(Default)]
pub struct Strays(BTreeMap<Key, BTreeMap<u64, Signed>>);

impl Strays {
    pub async fn read(transaction: &Transaction, traces: Vec<Trace>) -> Result<Self, Error> {
        let traces = BTreeSet::from_iter(traces.into_iter().map(Trace::key));
        let (mut rows, mut found) = (Vec::new(), Self::default());
        for (trace, stored) in
            traces.iter().zip(transaction.get_many(traces.iter().cloned().collect()).await?)
        {
            rows.extend((0..count(stored)?).map(|nth| (trace, nth)));
        }
        if !rows.is_empty() {
            let keys = rows.iter().map(|&(trace, nth)| row(trace, nth)).collect();
            for ((trace, _), stored) in rows.into_iter().zip(transaction.get_many(keys).await?) {
                let stray: Signed = codec::decode(&stored.unwrap_or_default())?;
                found.0.entry(trace.clone()).or_default().insert(stray.sequence(), stray);
            }
        }
        Ok(found)
    }

    /// Those with one of the traces that were read, each once, in the order of their sequences.
    pub fn with(&self, trace: Trace) -> impl Iterator<Item = &Signed> {
        self.0.get(&trace.key()).into_iter().flat_map(BTreeMap::values)
    }
}
