//! A stream of batches is told its credit, and is not read beyond it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use epochal_api::ledger_client::LedgerClient;
use epochal_api::problem::Code;
use epochal_api::{MAX_BATCH_CALLS, ReceiptBatch, SubmitBatch, SubmitRequest};
use epochal_client::{Client, Network, Options};
use epochal_protocol::{CommitProof, LightClient, ProvedEntries, codec};
use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use tokio::time::timeout;
use tonic::Streaming;

use crate::solo::{CENSORED, Solo};

/// Sends the calls as fast as the node reads them, and leaves the stream open.
async fn send(solo: &Solo, calls: Vec<SubmitRequest>) -> Streaming<ReceiptBatch> {
    let batches: Vec<_> = calls.chunks(200).map(|calls| SubmitBatch { calls: calls.to_vec() }).collect();
    let mut api = LedgerClient::connect(format!("http://{}", solo.config.api_listen)).await.unwrap();
    api.submit_batches(stream::iter(batches).chain(stream::pending())).await.unwrap().into_inner()
}

fn transfer(solo: &Solo, tag: u64) -> SubmitRequest {
    SubmitRequest { request: solo.transfer(tag, 1).bytes().clone(), tag, ..SubmitRequest::default() }
}

async fn next(responses: &mut Streaming<ReceiptBatch>) -> ReceiptBatch {
    let response = timeout(Duration::from_secs(3), responses.message()).await;
    response.expect("there is a heartbeat").unwrap().unwrap()
}

#[tokio::test]
async fn receipts_share_their_certificates_and_proofs() {
    let solo = Solo::ready();
    let mut responses = send(&solo, (0..1000).map(|tag| transfer(&solo, tag)).collect()).await;
    let (mut tags, mut bytes) = (BTreeSet::new(), 0);
    while tags.len() < 1000 {
        for group in next(&mut responses).await.groups {
            let commit_proof: CommitProof = codec::decode(&group.commit_proof).unwrap();
            let runs: Vec<ProvedEntries> = group.runs.iter().map(|run| codec::decode(run).unwrap()).collect();
            runs.iter().for_each(|run| run.verify(commit_proof.ledger_head().unwrap()).unwrap());
            for (entry, tag) in runs.iter().flat_map(|run| &run.entries).zip(group.tags) {
                assert!(tags.insert(tag) && entry.request().unwrap().0 == &solo.transfer(tag, 1));
            }
            bytes += group.commit_proof.len() + group.runs.iter().map(|run| run.len()).sum::<usize>();
        }
    }
    assert!(bytes < 1000 * 250, "{bytes}");
}

#[tokio::test]
async fn each_call_of_a_mixed_message_gets_its_own_answer_once_on_each_stream_of_a_connection() {
    let solo = Solo::ready();
    let (settled, long) = (solo.transfer(0, 1), solo.batch(3, 1, 100));
    assert_eq!(solo.submit(settled.bytes()).0, 200);
    let mut forged = solo.transfer(4, 1).bytes().to_vec();
    forged[70] ^= 1;
    let bytes = |request: &epochal_protocol::Request| request.bytes().to_vec();
    let (fresh, last) = (solo.transfer(1, 1), solo.transfer(2, 1));
    let cases = [
        (bytes(&fresh), Ok(fresh.clone())),
        (bytes(&settled), Ok(settled)),
        (forged, Err(Code::BadSignature)),
        (bytes(&fresh), Ok(fresh)),
        (bytes(&solo.transfer(1 << 30, 1)), Err(Code::BeyondWindow)),
        (bytes(&long), Ok(long.clone())),
        (bytes(&solo.transfer(3, 1)), Ok(long)),
        (vec![1; 200], Err(Code::Malformed)),
        (bytes(&last), Ok(last)),
    ];
    let api = LedgerClient::connect(format!("http://{}", solo.config.api_listen)).await.unwrap();
    let answers_from = async |first: u64| {
        let call = |(tag, (request, _)): (u64, &(Vec<u8>, _))| SubmitRequest {
            request: request.clone().into(),
            tag,
            ..SubmitRequest::default()
        };
        let batch = SubmitBatch { calls: (first..).zip(&cases).map(call).collect() };
        let mut responses = api.clone().submit_batches(stream::iter([batch])).await.unwrap().into_inner();
        let mut answers = BTreeMap::new();
        while let Some(response) = responses.message().await.unwrap() {
            for refusal in response.refusals {
                assert!(answers.insert(refusal.tag, Err(refusal.problem.unwrap().code())).is_none());
            }
            for group in response.groups {
                let commit_proof: CommitProof = codec::decode(&group.commit_proof).unwrap();
                let runs =
                    Vec::from_iter(group.runs.iter().map(|run| codec::decode::<ProvedEntries>(run).unwrap()));
                runs.iter().for_each(|run| run.verify(commit_proof.ledger_head().unwrap()).unwrap());
                for (entry, tag) in runs.iter().flat_map(|run| &run.entries).zip(group.tags) {
                    assert!(answers.insert(tag, Ok(entry.request().unwrap().0.clone())).is_none());
                }
            }
        }
        assert_eq!(answers, (first..).zip(cases.iter().map(|(_, answer)| answer.clone())).collect());
    };
    join_all([0, 100].map(answers_from)).await;
}

#[tokio::test]
async fn the_sdk_derives_a_receipt_of_its_own_for_each_entry_of_a_run() {
    let solo = Solo::ready();
    let network = Network::new(LightClient::new(solo.home.trusted().unwrap().checkpoint).unwrap());
    let client = Client::new(network, vec![format!("http://{}", solo.config.api_listen)], Options::default());
    let requests: Vec<_> = (0..300).map(|sequence| solo.transfer(sequence, 1)).collect();
    for saved in
        join_all(requests.iter().map(|request| client.submit(request, Duration::from_secs(30)))).await
    {
        let receipt = saved.unwrap().receipt();
        receipt.verify(receipt.commit_proof.ledger_head().unwrap()).unwrap();
    }
}

#[tokio::test]
async fn an_idle_stream_hears_its_credit() {
    let solo = Solo::ready();
    let mut responses = send(&solo, Vec::new()).await;
    for _ in 0..3 {
        let credit = next(&mut responses).await.credit.unwrap();
        assert!(credit.units >= 64 && credit.delay.is_none(), "{credit:?}");
    }
}

#[tokio::test]
async fn a_flood_at_a_stuck_node_is_left_unread_and_not_refused_and_loses_nothing() {
    // Each takes over a hundred units, so they are twice the most that a connection is ever granted.
    const CALLS: usize = 1000;
    let solo = Solo::ready();
    let call = SubmitRequest { request: solo.batch(0, 1, 1000).bytes().clone(), ..SubmitRequest::default() };
    let batches = stream::repeat(SubmitBatch { calls: vec![call] }).take(CALLS);
    let taken = Arc::new(AtomicUsize::new(0));
    let counter = taken.clone();
    let batches = batches.inspect(move |_| _ = counter.fetch_add(1, Relaxed));
    let mut api = LedgerClient::connect(format!("http://{}", solo.config.api_listen)).await.unwrap();

    let (frozen, began) = (solo.freeze(), Instant::now());
    let mut responses = api.submit_batches(batches).await.unwrap().into_inner();
    let mut delay = None;
    // That is longer than a unary call would be left waiting.
    while began.elapsed() < Duration::from_secs(6) {
        let heartbeat = next(&mut responses).await;
        assert_eq!(heartbeat.refusals, []);
        delay = heartbeat.credit.unwrap().delay;
    }
    assert!(delay.as_ref().is_some_and(|delay| delay.code() == Code::Busy && delay.pending), "{delay:?}");
    assert!(taken.load(Relaxed) < CALLS / 2, "{taken:?}");

    drop(frozen);
    let mut receipts = 0;
    while let Some(response) = responses.message().await.unwrap() {
        assert_eq!(response.refusals, []);
        receipts += response.groups.iter().map(|group| group.tags.len()).sum::<usize>();
    }
    assert_eq!(receipts, CALLS);
}

#[tokio::test]
async fn the_calls_of_a_batch_that_the_credit_ran_out_in_are_read_later() {
    // Together they take more than a connection is ever granted.
    const CALLS: u64 = 2500;
    let solo = Solo::ready();
    let call =
        |tag| SubmitRequest { request: solo.batch(tag, 1, 200).bytes().clone(), ..transfer(&solo, tag) };
    let calls = Vec::from_iter((0..CALLS).map(call));
    let batches = Vec::from_iter(calls.chunks(11).map(|calls| SubmitBatch { calls: calls.to_vec() }));
    let mut api = LedgerClient::connect(format!("http://{}", solo.config.api_listen)).await.unwrap();

    let frozen = solo.freeze();
    let mut responses = api.submit_batches(stream::iter(batches)).await.unwrap().into_inner();
    // The node runs out of credit meanwhile.
    tokio::time::sleep(Duration::from_secs(1)).await;
    drop(frozen);
    let mut tags = Vec::new();
    while let Some(response) = responses.message().await.unwrap() {
        tags.extend(response.groups.into_iter().flat_map(|group| group.tags));
    }
    tags.sort_unstable();
    assert!(tags.iter().copied().eq(0..CALLS), "{} receipts", tags.len());
}

#[tokio::test]
async fn a_stream_hears_that_a_call_is_pending_though_its_other_calls_are_answered() {
    let solo = Solo::ready();
    // The second censored call is still too young to count when the last is answered.
    let tags = [CENSORED].into_iter().chain(0..29).chain([CENSORED, 29]);
    let calls = Vec::from_iter(tags.map(|tag| transfer(&solo, tag)));
    let batches = stream::iter(calls).then(async |call| {
        tokio::time::sleep(Duration::from_millis(100)).await;
        SubmitBatch { calls: vec![call] }
    });
    let mut api = LedgerClient::connect(format!("http://{}", solo.config.api_listen)).await.unwrap();
    let mut responses = api.submit_batches(batches).await.unwrap().into_inner();
    loop {
        let response = next(&mut responses).await;
        if response.groups.iter().any(|group| group.tags.contains(&29)) {
            let delay = response.credit.unwrap().delay;
            return assert!(delay.as_ref().is_some_and(|delay| delay.pending), "{delay:?}");
        }
    }
}

#[tokio::test]
async fn refusals_cost_their_sender_time() {
    const CALLS: usize = 30_000;
    let solo = Solo::ready();
    let (mut responses, began) = (send(&solo, vec![SubmitRequest::default(); CALLS]).await, Instant::now());
    let mut refusals = 0;
    while refusals < CALLS {
        refusals += next(&mut responses).await.refusals.len();
    }
    assert!(began.elapsed() > Duration::from_secs(1), "{:?}", began.elapsed());
}

#[tokio::test]
async fn a_stream_without_credit_hears_that_its_calls_are_not_admitted() {
    let solo = Solo::ready();
    let mut responses = send(&solo, vec![SubmitRequest::default(); 30_000]).await;
    let stopped = async {
        loop {
            let credit = next(&mut responses).await.credit.unwrap();
            if credit.units == 0 {
                return credit.delay;
            }
        }
    };
    let delay = timeout(Duration::from_secs(30), stopped).await.expect("refusals use up the credit");
    assert!(delay.as_ref().is_some_and(|delay| delay.code() == Code::Busy && !delay.pending), "{delay:?}");
}

#[tokio::test]
async fn a_batch_with_too_many_calls_ends_its_stream() {
    let solo = Solo::ready();
    let batch = SubmitBatch { calls: vec![SubmitRequest::default(); MAX_BATCH_CALLS + 1] };
    let mut api = LedgerClient::connect(format!("http://{}", solo.config.api_listen)).await.unwrap();
    let responses = api.submit_batches(stream::iter([batch])).await.unwrap().into_inner();
    let last = responses.collect::<Vec<_>>().await.pop().unwrap();
    assert_eq!(last.unwrap_err().code(), tonic::Code::OutOfRange);
}
