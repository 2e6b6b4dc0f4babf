//! Gives the log the call-offs and rejections that release 02233261 kept in the store alone, so that they outlast the store.

use std::time::Duration;

use epochal_protocol::codec;
use futures_util::future::join_all;

use crate::counter::Counter;
use crate::error::Error;
use crate::gateway::Gateway;
use crate::iso::rejections;
use crate::ledger::TIMEOUT;
use crate::order::State;
use crate::signed::{Draft, Signed};
use crate::store::keys::{Key, Table, under};
use crate::tag::{Purpose, place_of};

const PAGE: usize = 1024;
const RETRY_GAP: Duration = Duration::from_secs(1);
const DONE: &[u8] = b"done";

/// Returns once the log has them all. Any gateway on the store may do so, and none signs anything twice.
pub async fn log_all(gateway: Gateway) {
    while let Err(error) = attempt(&gateway).await {
        tracing::warn!(%error, "cannot yet put an earlier release's outcomes in the log");
        tokio::time::sleep(RETRY_GAP).await;
    }
}

/// One that fails holds none of the others back.
async fn attempt(gateway: &Gateway) -> Result<(), Error> {
    let (store, outbox, records) = (gateway.store(), gateway.outbox(), gateway.records("old outcomes"));
    if records.get(DONE).await?.is_some() {
        return Ok(());
    }
    let log = async |place: Key, draft| {
        let signed = outbox.place(place.clone(), draft).await?;
        outbox.settle(place, signed, false, TIMEOUT).await
    };
    let mut failure = None;
    for some in Vec::from_iter(rejections::read_all(gateway.records(rejections::SPACE)).await?).chunks(PAGE) {
        let endings = some.iter().map(|(key, code)| log(place_of("", key.as_bytes()), Draft::ending(*code)));
        failure = join_all(endings).await.into_iter().find_map(Result::err).or(failure);
    }
    let (mut has_more, mut after) = (Counter::read(store).await?.migrated_at > 0, None);
    while has_more {
        let (rows, mut call_offs) =
            (store.scan(under(Table::Orders.key(&[]), after.take()), PAGE).await?, Vec::new());
        has_more = rows.len() == PAGE;
        for (key, stored) in rows {
            match codec::decode(&stored) {
                Ok(signed @ Signed { state: State::CalledOff(_), .. }) => {
                    call_offs.push(log(Table::CallOffs.key(&[&key]), signed.draft(Purpose::CallOff)));
                }
                Ok(_) => {}
                Err(damaged) => {
                    tracing::warn!(key = %key.escape_ascii(), %damaged, "a stored order cannot be read")
                }
            }
            after = Some(key);
        }
        failure = join_all(call_offs).await.into_iter().find_map(Result::err).or(failure);
    }
    failure.map_or(Ok(()), Err)?;
    records.swap(DONE, None, Some(Vec::new())).await.map(drop)
}
