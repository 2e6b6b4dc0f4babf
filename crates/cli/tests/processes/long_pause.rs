//! Every validator is stopped for longer than any of its timers, as when their host is suspended, while calls pile up.

use std::time::Duration;

use epochal_api::ledger_client::LedgerClient;
use epochal_api::{ReceiptBatch, SubmitBatch, SubmitRequest};
use futures_util::{StreamExt, stream};
use rustix::process::Signal;
use tokio::time::timeout;
use tonic::Streaming;

use crate::cluster::Cluster;
use crate::traffic::transfer;

const CALLS: usize = 20_000;
/// The pause and the limit are those of `bench/outsider`.
const PAUSE: Duration = Duration::from_secs(35);
const SILENCE: Duration = Duration::from_secs(2);

/// The number of receipts in the stream's next message.
async fn next_receipts(responses: &mut Streaming<ReceiptBatch>) -> usize {
    let response = timeout(SILENCE, responses.message()).await.expect("the stream speaks").unwrap().unwrap();
    assert_eq!(response.refusals, []);
    response.groups.iter().map(|group| group.tags.len()).sum()
}

#[test]
fn a_busy_stream_speaks_at_once_after_a_long_pause_and_loses_no_call() {
    let cluster = Cluster::running(&[1000; 4], "");
    let signer = cluster.signer(&cluster.client(0..4));
    let call =
        |tag| SubmitRequest { request: transfer(&signer).bytes().clone(), tag, ..SubmitRequest::default() };
    let calls = Vec::from_iter((0..CALLS as u64).map(call));
    let batches = Vec::from_iter(calls.chunks(200).map(|calls| SubmitBatch { calls: calls.to_vec() }));
    let mut responses = cluster.runtime.block_on(async {
        let mut api = LedgerClient::connect(cluster.endpoint(0)).await.unwrap();
        api.submit_batches(stream::iter(batches).chain(stream::pending())).await.unwrap().into_inner()
    });
    let mut receipts = 0;
    while receipts == 0 {
        receipts += cluster.runtime.block_on(next_receipts(&mut responses));
    }

    (0..4).for_each(|node| cluster.signal(node, Signal::STOP));
    assert!(receipts < CALLS, "no call waits");
    std::thread::sleep(PAUSE);
    (0..4).for_each(|node| cluster.signal(node, Signal::CONT));

    while receipts < CALLS {
        receipts += cluster.runtime.block_on(next_receipts(&mut responses));
    }
}
