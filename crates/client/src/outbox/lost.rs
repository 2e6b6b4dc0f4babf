//! Whether a receipt that no node gives is gone for good. An import passes over no other, since it cannot be taken back.
//!
//! A node also lacks receipts while it rebuilds, and a missing receipt does not show its position. So a waiver alone cannot tell.
//! A receipt is lost only if history is waived, and enough endpoints to vouch each say both that they lack it and that they
//! have all the history that is not waived.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use epochal_api::{GetReceiptRequest, GetStatusRequest};
use epochal_protocol::Sender;
use futures_util::future::try_join_all;
use tokio::time::sleep;

use super::unknown;
use crate::canvass::Canvass;
use crate::transport::attempt::AttemptError;
use crate::transport::connection::Connection;
use crate::transport::endpoint::Endpoint;
use crate::{Client, Code, Error, limits};

/// How long a node that is busy is left alone.
const PAUSE: Duration = Duration::from_millis(100);

/// Fails unless the receipts of all these sequences are lost. Returns how many entries are waived.
pub async fn check_are_lost(
    client: &Client,
    sender: Sender,
    sequences: &[u64],
    timeout: Duration,
) -> Result<u64, Error> {
    let waived = client.waived(timeout).await?;
    if waived.is_empty() {
        return Err(unknown(
            "the nodes lack some of the sender's receipts, and no history is waived; import again once a node has them, or the \
             governors have run `epochal governor waive-history`",
        ));
    }
    if lost_among(client, sender, sequences, timeout).await.len() < sequences.len() {
        return Err(unknown(
            "the nodes lack some of the sender's receipts, and too few have all the history that is not waived; import again \
             once half of the profile's nodes have caught up and have stopped `rebuilding`",
        ));
    }
    Ok(waived.iter().map(|range| range.end.0 - range.start.0).sum())
}

/// Those of the sequences whose receipts enough whole nodes lack. Call it only once history is known to be waived.
pub async fn lost_among(
    client: &Client,
    sender: Sender,
    sequences: &[u64],
    timeout: Duration,
) -> BTreeSet<u64> {
    let ask = |endpoint: Arc<Endpoint>| async move {
        let connection = client.pool().connection(&endpoint);
        let lacking = tokio::time::timeout(timeout, lacked_by(&connection, sender, sequences)).await;
        lacking.map_err(unknown)?.map_err(unknown)
    };
    let is_lost =
        |found: &Canvass<BTreeSet<u64>>, sequence: &u64| found.is_agreed(|it| it.contains(sequence));
    let found = client.canvass(ask, |found| sequences.iter().all(|it| is_lost(found, it))).await;
    sequences.iter().copied().filter(|it| is_lost(&found, it)).collect()
}

/// The node must be whole both before and after, since it may have begun or ended a rebuild meanwhile.
async fn lacked_by(
    connection: &Connection,
    sender: Sender,
    sequences: &[u64],
) -> Result<BTreeSet<u64>, AttemptError> {
    if !is_whole(connection).await? {
        return Ok(BTreeSet::new());
    }
    let lacks = try_join_all(sequences.iter().map(|&sequence| lacks(connection, sender, sequence))).await?;
    let lacking = sequences.iter().zip(lacks).filter(|(_, lacks)| *lacks).map(|(sequence, _)| *sequence);
    Ok(if is_whole(connection).await? { lacking.collect() } else { BTreeSet::new() })
}

async fn is_whole(connection: &Connection) -> Result<bool, AttemptError> {
    let mut api = connection.api()?.max_decoding_message_size(limits::MAX_STATUS_BYTES);
    let status = api.get_status(GetStatusRequest::default()).await?.into_inner();
    Ok(serde_json::from_str::<serde_json::Value>(&status.detail).is_ok_and(|detail| detail["whole"] == true))
}

async fn lacks(connection: &Connection, sender: Sender, sequence: u64) -> Result<bool, AttemptError> {
    loop {
        let call = GetReceiptRequest { sender: sender.to_string(), sequence, ..Default::default() };
        match connection.api()?.get_receipt(call).await?.into_inner().problem.map(|it| it.code()) {
            Some(Code::Busy | Code::NotYet) => sleep(PAUSE).await,
            code => return Ok(code == Some(Code::HistoryMissing)),
        }
    }
}
