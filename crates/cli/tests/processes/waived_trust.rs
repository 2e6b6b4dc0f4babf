//! A home from before a checkpoint that every node has lost.

use std::fs;

use epochal_protocol::Epoch;
use epochal_replica::Role;

use crate::cluster::Cluster;
use crate::command::{DEADLINE, run, until};

#[test]
#[epochal_known_bug::known_bug("U306", fails_with = "no renewal across the waiver")]
fn the_trust_of_a_home_is_renewed_across_a_waived_checkpoint() {
    let mut cluster = Cluster::found(&[1000], "");
    cluster.copy_folder("node-0", "snapshot");
    // Each start seals a segment, from which a later start takes no checkpoint.
    for epoch in 1..=4 {
        cluster.start(0);
        cluster.await_role(0, Role::Voting);
        cluster.close_epoch();
        cluster.succeeds("transfer --from 0 --to 1 --amount 1");
        until("it is filed", || cluster.home(0).data().join(format!("checkpoint-{epoch:010}")).exists());
        cluster.genesis = serde_json::from_value(cluster.json("trust show")["digest"].take()).unwrap();
        cluster.terminate(0);
    }
    cluster.start(0);
    let next = cluster.runtime.block_on(cluster.client([0]).checkpoints(Epoch(2), DEADLINE)).unwrap();
    cluster.terminate(0);
    let files = fs::read_dir(cluster.home(0).data()).unwrap().map(|file| file.unwrap().path());
    let lost = files.filter(|path| path.to_str().unwrap().ends_with("checkpoint-0000000001"));
    lost.for_each(|path| fs::remove_file(path).unwrap());
    cluster.start(0);
    cluster.await_role(0, Role::Rebuilding);
    cluster.resolve(&format!("waive-checkpoints {}", next[0].checkpoint.ledger_head.position));
    cluster.await_role(0, Role::Voting);

    let (status, _, why) =
        run(cluster.path(), &format!("trust renew {} --home snapshot --timeout 3s", cluster.genesis));
    assert_eq!(status, 0, "no renewal across the waiver: {why}");
}
