//! Tokens and certificates: changing them on running nodes, and what a caller is told when its own are wrong.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::time::{Duration, Instant};

use epochal_client::{Client, Error, Network, Options, Rejection};
use epochal_node::{ApiTls, Config, Credential, Grant, Home};
use epochal_protocol::{AccountId, LightClient};
use hyper_util::rt::{TokioExecutor, TokioIo};
use hyper_util::server::conn::auto::Builder;
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::cluster::Cluster;
use crate::command::{self, DEADLINE, until};
use crate::traffic::Traffic;

const NODES: usize = 4;
const PAY: &str = "transfer --from 0 --to 1 --amount 1minor";
/// Far less than the timeouts that these tests give, which a call that was retried would wait out.
const AT_ONCE: Duration = Duration::from_secs(20);

/// Gives the nodes a new certificate, and keeps a copy under this name for callers.
fn issue_certificate(cluster: &Cluster, copy: &str) {
    let host = cluster.api_address(0).split_once(':').unwrap().0.to_owned();
    let (issued, key) = (rcgen::generate_simple_self_signed([host]).unwrap(), cluster.path().join("api.key"));
    for name in [copy, "api.pem"] {
        fs::write(cluster.path().join(name), issued.cert.pem()).unwrap();
    }
    fs::write(&key, issued.signing_key.serialize_pem()).unwrap();
    fs::set_permissions(key, fs::Permissions::from_mode(0o600)).unwrap();
}

pub fn urls(cluster: &Cluster) -> Vec<String> {
    (0..NODES).map(|node| format!("https://{}", cluster.api_address(node))).collect()
}

/// Makes `NAME.token`, and lists it at these nodes.
fn grant(cluster: &Cluster, name: &str, nodes: std::ops::Range<usize>, options: &str) {
    let digest = cluster.json(&format!("credential {name} --out {name}.token"))["digest"].take();
    for node in nodes {
        let digest = digest.as_str().unwrap();
        cluster.succeeds(&format!(
            "credential {name} --read-all --digest {digest} --home node-{node} {options}"
        ));
    }
}

/// Validators behind TLS, and a profile with the token `first` and the certificate `first.pem`.
pub fn secured() -> Cluster {
    secure(Cluster::found(&[1000; NODES], ""))
}

pub fn secure(mut cluster: Cluster) -> Cluster {
    issue_certificate(&cluster, "first.pem");
    for node in 0..NODES {
        let home = Home::at(cluster.path().join(format!("node-{node}")));
        let api_tls = Some(ApiTls { certificate: "../api.pem".into(), key: "../api.key".into() });
        home.set_config(&Config { localnet: false, api_tls, ..home.config().unwrap() }).unwrap();
    }
    grant(&cluster, "first", 0..NODES, "--own");
    let profile = format!(
        "endpoints = {:?}\ndigest = '{}'\nclient = 0\nkey = 'client-0.key'\ntoken_file = 'first.token'\nca_file = 'first.pem'",
        urls(&cluster),
        cluster.genesis
    );
    fs::write(cluster.path().join("epochal.toml"), profile).unwrap();
    (0..NODES).for_each(|node| cluster.start(node));
    until("a transfer settles", || works(&cluster, "balance 0"));
    cluster.succeeds(PAY);
    cluster
}

fn works(cluster: &Cluster, line: &str) -> bool {
    command::run(cluster.path(), line).0 == 0
}

/// The JSON error of a command that must fail at once, though it may wait for a minute.
fn failure(cluster: &Cluster, line: &str) -> Value {
    let began = Instant::now();
    let (status, _, said) = command::run(cluster.path(), &format!("{line} --timeout 60s --json"));
    assert!(status != 0 && began.elapsed() < AT_ONCE, "`{line}` took {:?}: {said}", began.elapsed());
    serde_json::from_str(said.lines().last().unwrap()).unwrap()
}

fn options(cluster: &Cluster, token: &str) -> Options {
    let token = Some(fs::read_to_string(cluster.path().join(format!("{token}.token"))).unwrap());
    Options { token, ca_pem: Some(fs::read(cluster.path().join("first.pem")).unwrap()) }
}

fn sdk(cluster: &Cluster, token: &str) -> Client {
    sdk_at(cluster, urls(cluster), token)
}

pub fn sdk_at(cluster: &Cluster, urls: Vec<String>, token: &str) -> Client {
    let genesis = Home::at(cluster.path().join("node-0")).trusted().unwrap().checkpoint;
    let _entered = cluster.runtime.enter();
    Client::new(Network::new(LightClient::new(genesis).unwrap()), urls, options(cluster, token))
}

fn read(cluster: &Cluster, client: &Client) -> Result<(), Error> {
    cluster.runtime.block_on(client.balance(AccountId(0), DEADLINE)).map(drop)
}

#[test]
fn a_wrong_token_certificate_or_scheme_fails_at_once_and_says_which() {
    let cluster = secured();
    cluster.succeeds("credential unlisted --out wrong.token");
    let stranger = rcgen::generate_simple_self_signed(["stranger".into()]).unwrap();
    fs::write(cluster.path().join("wrong.pem"), stranger.cert.pem()).unwrap();
    cluster.succeeds(&format!("{PAY} --sign-to payment.json"));

    let plain = format!("--endpoint {}", urls(&cluster).join(",").replace("https:", "http:"));
    let from_digest = format!("balance 0 --digest {}", cluster.genesis);
    for (mistake, reason, words) in [
        ("--token-file wrong.token", "token_rejected", "does not know that token"),
        ("--ca-file wrong.pem", "certificate_rejected", "certificate that is not accepted"),
        (&plain, "wrong_scheme", "needs TLS"),
    ] {
        for line in ["status", "balance 0", &from_digest, "log", PAY, "submit payment.json"] {
            let error = failure(&cluster, &format!("{line} {mistake}"));
            assert!(
                error["reason"] == reason && error["error"].as_str().unwrap().contains(words),
                "{line}: {error}"
            );
            assert_eq!(error["code"], if line.starts_with("submit") { "unknown" } else { "failed" });
        }
    }

    let open = Cluster::running(&[1000], "");
    let error = failure(
        &open,
        &format!(
            "balance 0 --endpoint https://{} --ca-file {}",
            open.api_address(0),
            cluster.path().join("first.pem").display()
        ),
    );
    assert_eq!(error["reason"], "wrong_scheme", "{error}");
    assert_eq!(failure(&open, "transfer --from 0 --to 99 --amount 1minor")["reason"], "unknown_account");
    assert_eq!(failure(&open, "transfer --from")["code"], "usage");
}

#[test]
fn tokens_come_and_go_without_a_restart_and_take_their_open_streams_with_them() {
    let cluster = secured();
    let (first, log) =
        (sdk(&cluster, "first"), || fs::read_to_string(cluster.path().join("node-0.log")).unwrap());
    read(&cluster, &first).unwrap();

    // The others' rejections do not fail a call that half of the nodes would serve.
    grant(&cluster, "second", 1..3, "--own");
    let second = sdk(&cluster, "second");
    read(&cluster, &second).unwrap();
    cluster.succeeds(&format!("{PAY} --token-file second.token"));
    for node in 1..3 {
        cluster.succeeds(&format!("credential second --revoke --home node-{node}"));
    }
    let revoked = read(&cluster, &second);
    assert!(matches!(revoked, Err(Error::Rejected { why: Rejection::Token, .. })), "{revoked:?}");

    grant(&cluster, "brief", 0..1, "--own --expires 10s");
    let brief = sdk_at(&cluster, urls(&cluster)[..1].to_vec(), "brief");
    read(&cluster, &brief).unwrap();
    until("it expires", || read(&cluster, &brief).is_err());
    cluster.fails("status --token-file brief.token", 1, "expired at");

    fs::write(cluster.path().join("node-0/config.toml"), "credentials = [").unwrap();
    cluster.signal(0, Signal::HUP);
    until("the mistake is logged", || log().contains("cannot reload"));
    cluster.succeeds("status");
    read(&cluster, &first).unwrap();
    assert_eq!(log().matches("started").count(), 1);
}

#[test]
fn a_removed_member_loses_its_access_at_every_node_with_no_edit() {
    let mut cluster = secured();
    let home = |cluster: &Cluster, node: usize| Home::at(cluster.path().join(format!("node-{node}")));
    // The first release wrote only this name, and the bank has changed its node key by the time that it is removed.
    let name = format!("Bank 3 ({:.16})", home(&cluster, 3).node_key().unwrap().public());
    let digest: epochal_protocol::Hash =
        cluster.json("credential named --out named.token")["digest"].as_str().unwrap().parse().unwrap();
    for node in 0..3 {
        home(&cluster, node).set_credential(&name, Some(Grant::from(digest))).unwrap();
    }
    grant(&cluster, "tied", 0..3, "--member 3");
    fs::remove_file(cluster.path().join("tied.token")).unwrap();
    grant(&cluster, "tied", 0..3, "");
    // An earlier release let this one be listed with no member.
    let untied = cluster.json("credential by-hand --out by-hand.token")["digest"].take();
    home(&cluster, 0).set_credential("by-hand", Some(serde_json::from_value(untied).unwrap())).unwrap();
    grant(&cluster, "staying", 0..3, "--member 2");

    cluster.as_operator(3, "validator leave");
    cluster.resolve("close");
    until("it has left", || cluster.json("status")["members"][3]["stake"].is_null());
    cluster.kill(3);
    cluster.as_operator(3, &format!("validator rotate-node-key {}", cluster.keygen_for("next", "node:3")));
    let connected = ["named", "tied"].map(|token| sdk_at(&cluster, urls(&cluster)[..3].to_vec(), token));
    connected.iter().for_each(|client| read(&cluster, client).unwrap());
    let mut stream = follow_log(&cluster, "tied");
    assert!(cluster.runtime.block_on(stream.message()).unwrap().is_some());

    cluster.resolve("remove 3");
    let ends = async { while let Ok(Some(_)) = stream.message().await {} };
    cluster
        .runtime
        .block_on(async { tokio::time::timeout(AT_ONCE, ends).await })
        .expect("the stream goes on");
    for client in &connected {
        until("it is refused", || {
            matches!(read(&cluster, client), Err(Error::Rejected { why: Rejection::Token, .. }))
        });
    }
    let warning = cluster.warnings(0).into_iter().find(|line| line.contains("tied to no member")).unwrap();
    assert!(warning.contains("by-hand") && !warning.contains("staying"), "{warning}");
    cluster.fails(
        &format!("status --token-file by-hand.token --endpoint {}", urls(&cluster)[0]),
        1,
        "does not say whose",
    );

    for node in 0..3 {
        cluster.kill(node);
        cluster.start(node);
    }
    for url in &urls(&cluster)[..3] {
        for token in ["named", "tied"] {
            let status = format!("status --endpoint {url} --token-file {token}.token");
            until("it says why", || {
                let (code, _, said) = command::run(cluster.path(), &status);
                assert_ne!(code, 0, "a restart let {token} in");
                said.contains("removed or evicted")
            });
        }
    }
    cluster.fails(
        &format!("{PAY} --token-file tied.token --endpoint {}", urls(&cluster)[0]),
        1,
        "removed or evicted",
    );
    cluster.succeeds(&format!("{PAY} --token-file staying.token"));
    cluster.succeeds("credential by-hand --member 3 --home node-0");
    cluster.fails("status --token-file by-hand.token", 1, "removed or evicted");

    cluster.resolve("set-ceiling 3 1000");
    until("it is readmitted", || works(&cluster, "balance 0 --token-file named.token"));
}

/// A bare stream of the log from the first node, which nothing reopens.
fn follow_log(cluster: &Cluster, token: &str) -> tonic::Streaming<epochal_api::LogResponse> {
    use tonic::transport::{Certificate, Channel, ClientTlsConfig};
    let (url, options) = (urls(cluster).remove(0), options(cluster, token));
    let mut request = tonic::Request::new(epochal_api::GetLogRequest { from: 1, ..Default::default() });
    let bearer = format!("Bearer {}", options.token_for(&url).unwrap().unwrap());
    request.metadata_mut().insert("authorization", bearer.parse().unwrap());
    let tls = ClientTlsConfig::new().ca_certificate(Certificate::from_pem(options.ca_pem.unwrap()));
    cluster.runtime.block_on(async {
        let channel = Channel::from_shared(url).unwrap().tls_config(tls).unwrap().connect().await.unwrap();
        epochal_api::ledger_client::LedgerClient::new(channel).follow_log(request).await.unwrap().into_inner()
    })
}

#[test]
fn a_renewed_certificate_serves_new_connections_and_old_ones_go_on() {
    let cluster = secured();
    let connected = sdk(&cluster, "first");
    read(&cluster, &connected).unwrap();

    // A certificate whose key has yet to arrive is not used, and does not hold up a new token.
    let early = rcgen::generate_simple_self_signed(["early".into()]).unwrap();
    fs::write(cluster.path().join("api.pem"), early.cert.pem()).unwrap();
    grant(&cluster, "second", 0..NODES, "--own");
    until("the new token works under the old certificate", || {
        works(&cluster, "status --token-file second.token")
    });

    issue_certificate(&cluster, "second.pem");
    until("the new certificate is served", || works(&cluster, "status --ca-file second.pem"));
    assert_eq!(failure(&cluster, "status")["reason"], "certificate_rejected");
    read(&cluster, &connected).unwrap();
}

#[test]
fn every_transfer_settles_once_while_tokens_and_certificates_change_and_a_node_is_killed() {
    let mut cluster = secured();
    // The payers accept the next certificate as well, as they would their authority's.
    let host = cluster.api_address(0).split_once(':').unwrap().0.to_owned();
    let issued = rcgen::generate_simple_self_signed([host]).unwrap();
    let first = fs::read_to_string(cluster.path().join("first.pem")).unwrap();
    fs::write(cluster.path().join("first.pem"), first + &issued.cert.pem()).unwrap();

    let traffic =
        Traffic::through(&cluster, sdk(&cluster, "first"), &urls(&cluster), &options(&cluster, "first"));
    for node in 0..NODES {
        traffic.flows();
        let name = format!("passing-{node}");
        grant(&cluster, &name, node..node + 1, "--own");
        let passing = sdk_at(&cluster, vec![urls(&cluster).remove(node)], &name);
        read(&cluster, &passing).unwrap();
        match node {
            1 => {
                fs::write(cluster.path().join("api.pem"), issued.cert.pem()).unwrap();
                fs::write(cluster.path().join("api.key"), issued.signing_key.serialize_pem()).unwrap();
            }
            2 => {
                cluster.kill(0);
                traffic.flows();
                cluster.start(0);
                until("it is back", || works(&cluster, "status"));
            }
            _ => (0..NODES).for_each(|node| cluster.signal(node, Signal::HUP)),
        }
        cluster.succeeds(&format!("credential {name} --revoke --home node-{node}"));
        assert!(matches!(read(&cluster, &passing), Err(Error::Rejected { .. })));
    }
    traffic.flows();
    traffic.finish(&cluster);
}

#[test]
fn what_one_endpoint_is_sent_is_refused_at_every_other() {
    let cluster = secured();
    let listener = cluster.runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
    let (byzantine, (tell, told)) = (listener.local_addr().unwrap(), std::sync::mpsc::channel());
    cluster.runtime.spawn(async move {
        while let Ok((stream, _)) = listener.accept().await {
            let tell = tell.clone();
            let eavesdrop = hyper::service::service_fn(move |call| {
                _ = tell.send(call.headers()["authorization"].to_str().unwrap().replace("Bearer ", ""));
                std::future::ready(Err::<hyper::Response<String>, _>("it hangs up"))
            });
            tokio::spawn(async move {
                _ = Builder::new(TokioExecutor::new())
                    .serve_connection(TokioIo::new(stream), eavesdrop)
                    .await;
            });
        }
    });
    cluster.succeeds(&format!("{PAY} --endpoint http://{byzantine},{}", urls(&cluster).join(",")));
    fs::write(cluster.path().join("heard.token"), told.recv_timeout(DEADLINE).unwrap()).unwrap();
    for url in urls(&cluster) {
        cluster.fails(
            &format!("status --token-file heard.token --endpoint {url}"),
            1,
            "for another endpoint",
        );
    }
}

/// Digests are public, and an applicant chooses the one in its application.
#[test]
fn a_second_name_for_a_token_cannot_keep_it_from_expiring_or_being_revoked() {
    let cluster = Cluster::found(&[1000], "");
    let listed = || Home::at(cluster.path().join("node-0")).config().unwrap().credentials;
    grant(&cluster, "payroll", 0..1, "--own --expires 1h");
    let digest = listed()["payroll"].digest;
    cluster.fails(
        &format!("credential other --own --read-all --digest {digest} --home node-0"),
        1,
        "as \"payroll\"",
    );
    cluster.succeeds(&format!("credential payroll --read-all --digest {digest} --home node-0"));

    // A config that was edited by hand may still have two.
    let home = Home::at(cluster.path().join("node-0"));
    let mut config = home.config().unwrap();
    config.credentials.insert("other".into(), digest.into());
    home.set_config(&config).unwrap();
    grant(&cluster, "bystander", 0..1, "--own");
    cluster.succeeds("credential payroll --revoke --home node-0");
    assert_eq!(Vec::from_iter(listed().into_keys()), ["bystander"]);
}

#[test]
fn a_revocation_that_the_node_has_not_applied_is_no_success() {
    let cluster = Cluster::running(&[1000], "");
    grant(&cluster, "payroll", 0..1, "--own");
    cluster.signal(0, Signal::STOP);
    cluster.fails("credential payroll --revoke --home node-0", 1, "has not applied");
    cluster.signal(0, Signal::CONT);
}

/// An applicant writes both the name and the node key from which its credential's name is made.
#[test]
fn an_application_in_another_banks_name_does_not_displace_that_banks_token() {
    let cluster = secured();
    let key = cluster.keygen("bank");
    let node_key = cluster.keygen_for("node", &format!("applicant:{key}"));
    cluster
        .resolve(&format!("admit --name A --address a.example:1 --operator-key {key} --node-key {node_key}"));
    for (file, token) in [("honest.json", "one"), ("forged.json", "other")] {
        let application = json!({
            "name": "Bank A", "address": "a.example:1", "operator_key": key, "node_key": node_key,
            "token_digest": Credential::digest(token),
        });
        fs::write(cluster.path().join(file), application.to_string()).unwrap();
    }
    let invite = |file| format!("invite {file} --home node-0 --out invitation.json --profile epochal.toml");
    cluster.succeeds(&invite("honest.json"));
    cluster.fails(&invite("forged.json"), 1, "another token");
    cluster.succeeds(&invite("honest.json"));
    let listed = Home::at(cluster.path().join("node-0")).config().unwrap().credentials;
    assert!(listed.values().any(|grant| grant.digest == Credential::digest("one")));
}
