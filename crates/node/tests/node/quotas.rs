//! One credential cannot exhaust a node's connections or memory, or shut another out.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use axum::http::Request;
use bytes::Bytes;
use epochal_api::ledger_client::LedgerClient;
use epochal_api::{ReceiptBatch, SubmitBatch, SubmitRequest};
use epochal_node::{Config, Credential};
use futures_util::stream::{self, FuturesUnordered};
use futures_util::{Stream, StreamExt};
use tokio::time::{sleep, timeout};
use tonic::Streaming;

use crate::solo::Solo;

fn with_two_credentials(adjust: impl FnOnce(&mut Config)) -> Solo {
    let mut solo = Solo::founded(|config| {
        for token in ["greedy", "modest"] {
            config.credentials.insert(token.into(), Credential::digest(token).into());
        }
        adjust(config);
    });
    solo.start();
    solo
}

/// The HTTP status, if any, and the connection, which is kept open.
fn ask_status(solo: &Solo, token: &str) -> (Option<u16>, TcpStream) {
    let mut socket = TcpStream::connect(solo.config.api_listen).unwrap();
    socket.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
    let request =
        format!("GET /v1/get_status HTTP/1.1\r\nhost: node\r\nauthorization: Bearer {token}\r\n\r\n");
    _ = socket.write_all(request.as_bytes());
    let mut line = *b"HTTP/1.1 ???";
    _ = socket.read_exact(&mut line);
    (String::from_utf8_lossy(&line[9..]).parse().ok(), socket)
}

#[test]
fn neither_a_greedy_credential_nor_strangers_take_the_connections_of_another() {
    let solo = with_two_credentials(|config| config.max_clients = 8);
    let _strangers: Vec<_> = (0..20).map(|_| TcpStream::connect(solo.config.api_listen).unwrap()).collect();
    let greedy: Vec<_> = (0..20).map(|_| ask_status(&solo, "greedy")).collect();
    let modest: Vec<_> = (0..3).map(|_| ask_status(&solo, "modest")).collect();
    let statuses = |calls: &[(Option<u16>, TcpStream)]| calls.iter().map(|call| call.0).collect::<Vec<_>>();
    assert_eq!(statuses(&modest), [Some(200), Some(200), Some(429)]);
    assert_eq!(statuses(&greedy), [vec![Some(200); 6], vec![Some(429); 14]].concat());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn unfinished_calls_are_bounded_for_each_credential() {
    const CALLS: usize = 200;
    const BODY_BYTES: usize = 90_000;
    const GREEDY_SHARE_BYTES: usize = 6 << 20;
    for path in ["/v1/submit", "/epochal.v1.Ledger/Submit", "/epochal.v1.Ledger/SubmitStream"] {
        let solo = with_two_credentials(|config| config.call_memory_mib = 8);
        let socket = tokio::net::TcpStream::connect(solo.config.api_listen).await.unwrap();
        let (mut client, connection) = h2::client::handshake(socket).await.unwrap();
        tokio::spawn(connection);

        // To gRPC, the start of a message that is one byte longer than what follows.
        let mut unfinished = vec![0; BODY_BYTES];
        unfinished[1..5].copy_from_slice(&(BODY_BYTES as u32 - 4).to_be_bytes());
        let (unfinished, mut ended) = (Bytes::from(unfinished), FuturesUnordered::new());
        let kind = if path.starts_with("/v1") { "application/json" } else { "application/grpc" };
        for _ in 0..CALLS {
            client = client.ready().await.unwrap();
            let request = Request::post(format!("http://node{path}"))
                .header("authorization", "Bearer greedy")
                .header("content-type", kind);
            let (response, mut body) = client.send_request(request.body(()).unwrap(), false).unwrap();
            body.send_data(unfinished.clone(), false).unwrap();
            ended.push(async move {
                let _unfinished = body;
                let (head, mut rest) = response.await.unwrap().into_parts();
                while let Some(Ok(_)) = rest.data().await {}
                let trailers = rest.trailers().await.ok().flatten().unwrap_or(head.headers);
                head.status == 429 || trailers.get("grpc-status").is_some_and(|code| code == "14")
            });
        }
        for _ in 0..CALLS - GREEDY_SHARE_BYTES / BODY_BYTES {
            let end = timeout(Duration::from_secs(10), ended.next()).await;
            assert_eq!(end, Ok(Some(true)), "{path}: calls beyond the quota are told to retry");
        }
        assert_eq!(ask_status(&solo, "modest").0, Some(200));
    }
}

/// The credential has no room for more calls, and the caller grants no window for what it is told.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn refusals_that_are_not_read_do_not_pile_up() {
    let solo = with_two_credentials(|config| config.call_memory_mib = 4);
    let socket = tokio::net::TcpStream::connect(solo.config.api_listen).await.unwrap();
    let (mut client, connection) =
        h2::client::Builder::new().initial_window_size(0).handshake::<_, Bytes>(socket).await.unwrap();
    tokio::spawn(connection);
    let (mut unread, mut refusals) = (Vec::new(), Vec::new());
    for _ in 0..250 {
        client = client.ready().await.unwrap();
        let request = Request::post("http://node/v1/submit").header("authorization", "Bearer greedy");
        let response = client.send_request(request.body(()).unwrap(), true).unwrap().0.await.unwrap();
        if response.status() == 429 { refusals.push(response) } else { unread.push(response) }
    }
    assert!(refusals.len() > 100 && refusals.iter().all(|it| it.headers().contains_key("retry-after")));
    let held = refusals.iter().filter(|refusal| !refusal.body().is_end_stream()).count();
    assert!((1..=16).contains(&held), "the node holds {held} refusals");
}

/// Opens a connection and a stream on it, unless the node refuses.
async fn open_stream(
    solo: &Solo,
    token: &str,
    batches: impl Stream<Item = SubmitBatch> + Send + 'static,
) -> Option<Streaming<ReceiptBatch>> {
    let mut request = tonic::Request::new(batches);
    request.metadata_mut().insert("authorization", format!("Bearer {token}").parse().unwrap());
    let mut api = LedgerClient::connect(format!("http://{}", solo.config.api_listen)).await.unwrap();
    Some(api.submit_batches(request).await.ok()?.into_inner())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_client_that_connects_and_writes_without_end_and_never_reads_is_stopped_at_its_own_share() {
    const GREEDY_CONNECTIONS: usize = 6;
    /// The windows of HTTP/2 take 3 MiB of this, and the rest is credit.
    const BYTES_PER_CONNECTION: usize = 6 << 20;
    let solo = with_two_credentials(|config| config.max_clients = 8);
    let batch_of = |request: epochal_protocol::Request| SubmitBatch {
        calls: vec![SubmitRequest { request: request.bytes().clone(), ..SubmitRequest::default() }],
    };
    let (long, written) = (solo.batch(0, 1, 500), Arc::new(AtomicUsize::new(0)));
    let mut unread = Vec::new();
    for _ in 0..20 {
        let (written, bytes) = (written.clone(), long.bytes().len());
        let flood =
            stream::repeat(batch_of(long.clone())).inspect(move |_| _ = written.fetch_add(bytes, Relaxed));
        unread.extend(open_stream(&solo, "greedy", flood).await);
    }
    assert_eq!(unread.len(), GREEDY_CONNECTIONS);
    let mut before = 0;
    while std::mem::replace(&mut before, written.load(Relaxed)) < before {
        assert!(before < GREEDY_CONNECTIONS * BYTES_PER_CONNECTION, "{before}");
        sleep(Duration::from_secs(1)).await;
    }

    let transfers = Vec::from_iter((1..=1000).map(|sequence| batch_of(solo.transfer(sequence, 1))));
    let mut responses = open_stream(&solo, "modest", stream::iter(transfers)).await.unwrap();
    let mut receipts = 0;
    while let Some(response) = timeout(Duration::from_secs(10), responses.message()).await.unwrap().unwrap() {
        assert!(response.refusals.is_empty() && response.credit.unwrap().units >= 1000);
        receipts += response.groups.iter().map(|group| group.tags.len()).sum::<usize>();
    }
    assert_eq!(receipts, 1000);
}
