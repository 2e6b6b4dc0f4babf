//! A node that is restored from a backup does not judge tokens by the backup's ledger.

use std::fs;

use crate::access::{secured, urls};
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
