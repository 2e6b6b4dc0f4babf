//! A gRPC proxy that stands for a Byzantine node: it passes calls on to a true node, and rewrites the answers.

use std::time::Duration;

use bytes::{BufMut, Bytes};
use epochal_api::BalanceBatch;
use http_body_util::BodyExt;
use hyper::service::service_fn;
use hyper_util::client::legacy::Client;
use hyper_util::rt::{TokioExecutor, TokioIo};
use hyper_util::server::conn::auto::Builder;
use prost::Message;
use tokio::net::TcpListener;
use tokio::runtime::Runtime;

use crate::cluster::Cluster;

/// A gRPC message follows a byte of flags and its length.
const HEADER_BYTES: usize = 5;

/// Returns the proxy's endpoint. `lie` gets a method's name and each piece of its answer. The answers that tests
/// rewrite are small and come one at a time, so each piece is one whole message.
pub fn start(cluster: &Cluster, node: usize, lie: fn(&str, Bytes) -> Bytes) -> String {
    start_slow(cluster, node, |_| Duration::ZERO, lie)
}

/// The same, with each call held up for as long as `delay` gives for its method.
pub fn start_slow(
    cluster: &Cluster,
    node: usize,
    delay: fn(&str) -> Duration,
    lie: fn(&str, Bytes) -> Bytes,
) -> String {
    serve(&cluster.runtime, cluster.endpoint(node), delay, lie)
}

/// The same for any endpoint, for as long as the runtime lasts.
pub fn serve(
    runtime: &Runtime,
    target: String,
    delay: fn(&str) -> Duration,
    lie: impl Fn(&str, Bytes) -> Bytes + Clone + Send + 'static,
) -> String {
    let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    let client = Client::builder(TokioExecutor::new()).http2_only(true).build_http();
    let service = service_fn(move |mut call: hyper::Request<hyper::body::Incoming>| {
        let method = call.uri().path().rsplit('/').next().unwrap().to_owned();
        *call.uri_mut() = format!("{target}{}", call.uri().path()).parse().unwrap();
        let (answer, lie) = (client.request(call), lie.clone());
        async move {
            tokio::time::sleep(delay(&method)).await;
            answer.await.map(|answer| {
                answer.map(|body| body.map_frame(move |frame| frame.map_data(|data| lie(&method, data))))
            })
        }
    });
    runtime.spawn(async move {
        while let Ok((stream, _)) = listener.accept().await {
            let service = service.clone();
            tokio::spawn(async move {
                _ = Builder::new(TokioExecutor::new()).serve_connection(TokioIo::new(stream), service).await;
            });
        }
    });
    endpoint
}

/// Decodes one framed message, changes it, and frames it again.
pub fn rewrite<M: Message + Default>(framed: Bytes, change: impl FnOnce(&mut M)) -> Bytes {
    let mut message = M::decode(&framed[HEADER_BYTES..]).unwrap();
    change(&mut message);
    let mut framed = vec![0];
    framed.put_u32(message.encoded_len() as u32);
    message.encode(&mut framed).unwrap();
    framed.into()
}

/// Answers every read in a framed batch with the proofs of an earlier batch, which are true, and old. `remember` gets this
/// batch, and returns that one.
pub fn replay_balances(framed: Bytes, remember: impl FnOnce(Bytes) -> Bytes) -> Bytes {
    rewrite(framed, |batch: &mut BalanceBatch| {
        let proved =
            |batch: &BalanceBatch| batch.answers.iter().find(|answer| answer.problem.is_none()).cloned();
        if proved(batch).is_some() {
            let old = BalanceBatch::decode(remember(batch.encode_to_vec().into())).unwrap();
            let first = proved(&old).unwrap();
            for answer in batch.answers.iter_mut().filter(|answer| answer.problem.is_none()) {
                (answer.proof, answer.freeze_leaves) = (first.proof.clone(), first.freeze_leaves.clone());
            }
            batch.leaves = old.leaves;
        }
    })
}
