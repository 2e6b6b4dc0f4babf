//! A node that is restored from a backup does not judge tokens by the backup's ledger.

use std::fs;
use std::time::{Duration, Instant};

use epochal_protocol::{ClientId, RequestId, Sender, Sequence};

use crate::access::{sdk_at, secured, urls};
use crate::cluster::Cluster;
use crate::command::{run, until};

fn status(cluster: &Cluster, token: &str) -> (i32, String) {
    let line = format!("status --endpoint {} --token-file {token}.token --timeout 2s", urls(cluster)[0]);
    let (code, _, said) = run(cluster.path(), &line);
    (code, said)
}

#[test]
fn a_restored_node_with_no_peer_keeps_to_the_credentials_that_it_last_saw() {
    let mut cluster = secured();
    let add = |cluster: &Cluster, token: &str| {
        cluster.succeeds(&format!("credential {token} --out {token}.token"));
        cluster.as_operator(1, &format!("member add-credential {token}.token --read-all"));
    };
    add(&cluster, "leaked");
    until("it is let in", || status(&cluster, "leaked").0 == 0);
    cluster.succeeds("backup --home node-0 --to backup");
    cluster.as_operator(1, "member revoke-credential leaked.token");
    // The node saves each list before it reads the next.
    for token in ["fresh", "marker"] {
        add(&cluster, token);
        until("it is let in", || status(&cluster, token).0 == 0);
    }
    cluster.kill(0);
    add(&cluster, "unseen");
    (1..4).for_each(|node| cluster.kill(node));
    fs::remove_dir_all(cluster.home(0).data()).unwrap();
    cluster.succeeds("restore --home node-0 --from backup");

    cluster.start(0);
    until("it has read its ledger", || ["leaked", "fresh"].iter().any(|it| status(&cluster, it).0 == 0));
    assert_ne!(status(&cluster, "leaked").0, 0, "it took a revoked token");
    assert!(!status(&cluster, "unseen").1.contains("does not know that token"));

    (1..4).for_each(|node| cluster.start(node));
    until("it has caught up", || status(&cluster, "unseen").0 == 0);
    until("its refusal is final", || status(&cluster, "leaked").1.contains("does not know that token"));
}

fn receipt(cluster: &Cluster) -> Result<(), String> {
    let id = RequestId { sender: Sender::Client(ClientId(0)), sequence: Sequence(0) };
    let thief = sdk_at(cluster, urls(cluster)[..1].into(), "leaked");
    cluster
        .runtime
        .block_on(thief.receipt(id, Duration::from_millis(300)))
        .map(drop)
        .map_err(|error| error.to_string())
}

/// Node 0 is down, and its home has gone back to before the token `leaked` was revoked.
fn restored_from_a_snapshot() -> Cluster {
    let mut cluster = secured();
    cluster.succeeds("credential leaked --out leaked.token");
    cluster.as_operator(1, "member add-credential leaked.token --read-all");
    until("it is let in", || receipt(&cluster).is_ok());
    cluster.terminate(0);
    cluster.copy_folder("node-0", "snapshot");
    cluster.as_operator(1, "member revoke-credential leaked.token");
    cluster.start(0);
    until("it is refused", || status(&cluster, "leaked").1.contains("does not know that token"));
    cluster.kill(0);
    fs::remove_dir_all(cluster.path().join("node-0")).unwrap();
    fs::rename(cluster.path().join("snapshot"), cluster.path().join("node-0")).unwrap();
    cluster
}

/// Why node 0 gives the token `leaked` no receipt.
fn refusal(cluster: &Cluster) -> String {
    receipt(cluster).expect_err("a revoked token read a payment")
}

#[test]
fn a_home_that_is_restored_from_a_snapshot_shows_a_revoked_token_no_payment() {
    let mut cluster = restored_from_a_snapshot();
    (1..4).for_each(|node| cluster.signal(node, rustix::process::Signal::STOP));
    cluster.start(0);
    until("it has read its old ledger", || refusal(&cluster).contains("catching up"));
    (1..4).for_each(|node| cluster.signal(node, rustix::process::Signal::CONT));
    until("it is refused", || refusal(&cluster).contains("does not know that token"));
}

#[test]
#[epochal_known_bug::known_bug("L403", fails_with = "a revoked token read a payment")]
fn a_restored_home_that_reaches_no_peer_shows_a_revoked_token_no_payment() {
    let mut cluster = restored_from_a_snapshot();
    (1..4).for_each(|node| cluster.kill(node));
    cluster.start(0);
    let began = Instant::now();
    while began.elapsed() < Duration::from_secs(60) {
        refusal(&cluster);
    }
}

#[test]
fn a_node_that_has_lost_its_quorum_gives_an_unknown_token_no_final_refusal() {
    let mut cluster = secured();
    cluster.succeeds("credential unseen --out unseen.token");
    until("its refusal is final", || status(&cluster, "unseen").1.contains("does not know that token"));
    (1..4).for_each(|node| cluster.kill(node));
    until("it is unsure", || !status(&cluster, "unseen").1.contains("does not know that token"));
}
