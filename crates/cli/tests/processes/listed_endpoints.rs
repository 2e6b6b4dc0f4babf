//! What a Byzantine member gains by the endpoints that it lists, and whose word a client takes for the directory.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use epochal_client::{Client, Error, Options, Rejection, Signer};
use epochal_node::{Config, read_key};
use epochal_protocol::{AccountId, ApiCertificate, ApiEndpoint, MemberId, Operation, Sender, Sequence};
use hyper_util::rt::{TokioExecutor, TokioIo};
use hyper_util::server::conn::auto::Builder;

use crate::cluster::Cluster;
use crate::command::{DEADLINE, eventually, until};

/// A server that notes the tokens that it is sent, and answers nothing.
fn eavesdropper(cluster: &Cluster) -> (String, Arc<Mutex<Vec<String>>>) {
    let listener = cluster.runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
    let (url, heard) =
        (format!("http://{}", listener.local_addr().unwrap()), Arc::<Mutex<Vec<String>>>::default());
    let tokens = heard.clone();
    let service = hyper::service::service_fn(move |call: hyper::Request<hyper::body::Incoming>| {
        tokens.lock().unwrap().push(call.headers()["authorization"].to_str().unwrap().replace("Bearer ", ""));
        std::future::ready(Err::<hyper::Response<String>, _>("no answer"))
    });
    cluster.runtime.spawn(async move {
        while let Ok((stream, _)) = listener.accept().await {
            _ = Builder::new(TokioExecutor::new())
                .serve_connection(TokioIo::new(stream), service.clone())
                .await;
        }
    });
    (url, heard)
}

fn following(cluster: &Cluster, nodes: &[usize], options: Options) -> Client {
    let genesis = epochal_protocol::LightClient::new(cluster.home(0).trusted().unwrap().checkpoint).unwrap();
    Client::new(
        epochal_client::Network::new(genesis),
        nodes.iter().map(|&n| cluster.endpoint(n)).collect(),
        options,
    )
}

#[test]
fn a_member_that_lists_others_addresses_gets_no_token_for_them_and_stops_no_client() {
    let cluster = &mut Cluster::found(&[1000; 4], "");
    // It stands for an address of node 0's, whose traffic member 1 can read.
    let (tapped, heard) = eavesdropper(cluster);
    let home = cluster.home(0);
    home.set_config(&Config { api_aliases: vec![tapped.clone()], ..home.config().unwrap() }).unwrap();
    (0..4).for_each(|node| cluster.start(node));

    let junk = vec![ApiCertificate { der: vec![7; 40] }];
    let urls =
        [tapped, cluster.endpoint(2), cluster.endpoint(3).replace("http:", "https:"), "https://[]:1".into()];
    let endpoints = urls.map(|url| ApiEndpoint { url, certificates: junk.clone() }).into();
    let (open, key) = (cluster.client([0]), read_key(cluster.path().join("operator-1.key")).unwrap());
    let signer = Signer::new(open.network().id(), key, Sender::Operator(MemberId(1)), Sequence(0));
    let request = signer.sign(&Operation::SetEndpoints { endpoints }).unwrap();
    assert!(cluster.runtime.block_on(open.submit(&request, DEADLINE)).unwrap().is_done());
    cluster.succeeds("credential service --out service.token");
    cluster.as_operator(0, "member add-credential service.token --read-all");
    for node in 0..4 {
        cluster.succeeds(&format!("credential other --read-all --out other-{node}.token --home node-{node}"));
    }

    // The client's only endpoint moves away, so the committee must vouch.
    let token = std::fs::read_to_string(cluster.path().join("service.token")).ok();
    let client = following(cluster, &[3], Options { token, ca_pem: None });
    let is_vouched_for =
        |cluster: &Cluster| cluster.runtime.block_on(client.refresh(DEADLINE)).is_ok_and(|enough| enough);
    until("node 3 takes the credential", || is_vouched_for(cluster));
    let key = read_key(cluster.path().join("operator-3.key")).unwrap();
    let signer = Signer::new(open.network().id(), key, Sender::Operator(MemberId(3)), Sequence(0));
    let endpoints = vec![ApiEndpoint { url: cluster.endpoint(9), certificates: Vec::new() }];
    let request = signer.sign(&Operation::SetEndpoints { endpoints }).unwrap();
    assert!(cluster.runtime.block_on(client.submit(&request, DEADLINE)).unwrap().is_done());
    assert!(is_vouched_for(cluster));
    cluster.kill(3);
    let (home, api_listen) = (cluster.home(3), cluster.endpoint(9).replace("http://", "").parse().unwrap());
    home.set_config(&Config { api_listen, ..home.config().unwrap() }).unwrap();
    cluster.start(3);
    until("the committee vouches", || is_vouched_for(cluster));
    cluster.runtime.block_on(client.balance(AccountId(0), DEADLINE)).unwrap();

    let token = eventually("member 1 is called", || heard.lock().unwrap().pop());
    let replay = |node| {
        let options = Options { token: Some(token.clone()), ca_pem: None };
        cluster.runtime.block_on(epochal_client::status(vec![cluster.endpoint(node)], options, DEADLINE))
    };
    until("it is good at member 1's own node", || replay(1).is_ok());
    assert!(matches!(replay(0), Err(Error::Rejected { why: Rejection::Token, .. })));
}

#[test]
fn endpoints_that_are_too_few_to_vouch_may_not_say_where_the_committee_is() {
    let cluster = Cluster::running(&[1000; 2], "");
    let read = |nodes: &[usize], deadline| {
        cluster
            .runtime
            .block_on(following(&cluster, nodes, Options::default()).balance(AccountId(0), deadline))
    };
    for nodes in [[0, 8, 9], [8, 0, 9]] {
        let error = read(&nodes, Duration::from_secs(5)).unwrap_err();
        assert!(
            matches!(&error, Error::Unknown { reason, .. } if reason.contains("put their present endpoints")),
            "{error}"
        );
    }
}

#[test]
fn a_listed_endpoint_that_cannot_be_parsed_ends_no_call() {
    let cluster = &mut Cluster::running(&[1000], "");
    let client = following(cluster, &[0], Options::default());
    let key = read_key(cluster.path().join("operator-0.key")).unwrap();
    let signer = Signer::new(client.network().id(), key, Sender::Operator(MemberId(0)), Sequence(0));
    let url = format!("{}/<api>", cluster.endpoint(9));
    let endpoints = vec![ApiEndpoint { url, certificates: Vec::new() }];
    let request = signer.sign(&Operation::SetEndpoints { endpoints }).unwrap();
    assert!(cluster.runtime.block_on(client.submit(&request, DEADLINE)).unwrap().is_done());
    until("the client has the listing", || {
        cluster.runtime.block_on(client.refresh(DEADLINE)).is_ok_and(|enough| enough)
    });

    cluster.kill(0);
    let void = signer.sign(&Operation::Void).unwrap();
    let error = cluster.runtime.block_on(client.submit(&void, Duration::from_secs(3))).unwrap_err();
    assert!(matches!(error, Error::Unknown { .. }), "{error:?}");
}
