//! One client sends all that it can, with no SDK to hold it back, while another pays as usual.

use std::time::{Duration, Instant};

use epochal_api::ledger_client::LedgerClient;
use epochal_api::{GetBalanceRequest, SubmitRequest};
use epochal_node::read_key;
use epochal_protocol::{ClientId, NetworkId, Operation, Request, RequestId, SecretKey, Sender, Sequence};
use futures_util::future::join_all;
use futures_util::stream::{self, poll_fn};
use tokio::sync::mpsc::unbounded_channel;

use crate::cluster::Cluster;
use crate::command::DEADLINE;
use crate::traffic::transfer;

const NODES: usize = 4;
/// For each node. They are signed beforehand, since signing is slower than settling.
const REQUESTS: usize = 200_000;
/// More than a node will hold for one client.
const UNANSWERED: usize = 20_000;

fn sign_for(node: usize, network: NetworkId, key: &SecretKey) -> Vec<Request> {
    let id = |nth| RequestId {
        sender: Sender::Client(ClientId(0)),
        sequence: Sequence((nth * NODES + node) as u64),
    };
    (0..REQUESTS).map(|nth| Request::sign(network, key, id(nth), &Operation::Void).unwrap()).collect()
}

/// Sends what is refused again at once, and claims ever greater ages, so that each call seems older than the last.
/// Returns the longest that any waited for its receipt.
async fn flood(endpoint: String, requests: Vec<Request>) -> Duration {
    let (began, (calls, mut outbox)) = (Instant::now(), unbounded_channel());
    let send = |nth: usize| {
        let waited_ms = 10 * began.elapsed().as_millis() as u32;
        calls
            .send(SubmitRequest { request: requests[nth].bytes().clone(), tag: nth as u64, waited_ms })
            .unwrap();
    };
    (0..UNANSWERED).for_each(send);
    let mut api = LedgerClient::connect(endpoint).await.unwrap();
    let answers = api.submit_stream(poll_fn(move |context| outbox.poll_recv(context))).await;
    let (mut answers, mut next, mut longest) = (answers.unwrap().into_inner(), UNANSWERED, Duration::ZERO);
    let mut sent = vec![began; REQUESTS];
    while next < REQUESTS {
        let answer = answers.message().await.unwrap().unwrap();
        if answer.problem.is_some() {
            send(answer.tag as usize);
        } else {
            longest = longest.max(sent[answer.tag as usize].elapsed());
            sent[next] = Instant::now();
            send(next);
            next += 1;
        }
    }
    longest
}

#[test]
#[ignore = "it takes every processor for a minute"]
fn one_clients_flood_at_every_node_does_not_starve_another() {
    let cluster = Cluster::running(&[1000; NODES], "");
    let clients: Vec<_> = (0..NODES).map(|n| cluster.client([n])).collect();
    let (network, key) = (clients[0].network().id(), &read_key(cluster.path().join("client-0.key")).unwrap());
    let signed: Vec<_> = std::thread::scope(|scope| {
        let signers: Vec<_> = (0..NODES).map(|n| scope.spawn(move || sign_for(n, network, key))).collect();
        signers.into_iter().map(|signer| signer.join().unwrap()).collect()
    });
    let (elsewhere, began) = (tokio::runtime::Runtime::new().unwrap(), Instant::now());
    let start = |(n, requests)| elsewhere.spawn(flood(cluster.endpoint(n), requests));
    let floods: Vec<_> = signed.into_iter().enumerate().map(start).collect();

    let (signer, mut waits) = (cluster.signer(&clients[0]), Vec::new());
    for client in clients.iter().cycle().take_while(|_| !floods.iter().all(|flood| flood.is_finished())) {
        let sent = Instant::now();
        cluster.runtime.block_on(client.submit(&transfer(&signer), DEADLINE)).unwrap();
        waits.push(sent.elapsed());
    }
    let deepest = elsewhere.block_on(join_all(floods)).into_iter().map(Result::unwrap).min().unwrap();

    waits.sort();
    let (count, median, longest) = (waits.len(), waits[waits.len() / 2], waits[waits.len() - 1]);
    println!("the flood took {:.1?}, and itself waited up to {deepest:.2?} at every node", began.elapsed());
    println!("meanwhile {count} transfers waited {median:.2?} at the median, and {longest:.2?} at most");
    assert!(deepest > 4 * median, "that was no flood");
    assert!(longest < Duration::from_secs(5));
}

/// Asks for balances on many streams of one connection, as fast as the node will take the calls.
async fn flood_with_reads(endpoint: String) {
    let api = LedgerClient::connect(endpoint).await.unwrap();
    let read_on = |mut api: LedgerClient<_>| async move {
        let calls = (0..).map(|tag| GetBalanceRequest { account: tag % 100, tag, ..Default::default() });
        let mut answers = api.balance_stream(stream::iter(calls)).await.unwrap().into_inner();
        while let Ok(Some(_)) = answers.message().await {}
    };
    join_all(vec![api; 16].into_iter().map(read_on)).await;
}

#[test]
#[ignore = "it takes every processor"]
fn one_clients_reads_at_every_node_do_not_hold_up_the_log() {
    let cluster = Cluster::running(&[1000; NODES], "");
    let (client, elsewhere) = (cluster.client([0]), tokio::runtime::Runtime::new().unwrap());
    let floods: Vec<_> = (0..NODES).map(|n| elsewhere.spawn(flood_with_reads(cluster.endpoint(n)))).collect();

    let (signer, began, mut waits) = (cluster.signer(&client), Instant::now(), Vec::new());
    while began.elapsed() < Duration::from_secs(10) {
        let sent = Instant::now();
        cluster.runtime.block_on(client.submit(&transfer(&signer), DEADLINE)).unwrap();
        waits.push(sent.elapsed());
    }
    assert!(!floods.iter().any(|flood| flood.is_finished()), "that was no flood");

    waits.sort();
    let (count, median, longest) = (waits.len(), waits[waits.len() / 2], waits[waits.len() - 1]);
    println!("{count} transfers waited {median:.2?} at the median, and {longest:.2?} at most");
    assert!(longest < Duration::from_millis(250));
}
