//! Renewals and audits across a checkpoint that every node has lost.

use std::fs;

use epochal_protocol::Epoch;
use epochal_replica::Role;

use crate::cluster::Cluster;
use crate::command::{DEADLINE, run, until};

/// A lone validator whose first checkpoint is lost and waived. `snapshot` is its home as it was founded.
fn after_a_waiver() -> Cluster {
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
    cluster
}

#[test]
fn the_trust_of_a_home_is_renewed_across_a_waived_checkpoint() {
    let cluster = after_a_waiver();
    let (status, _, why) =
        run(cluster.path(), &format!("trust renew {} --home snapshot --timeout 3s", cluster.genesis));
    assert_eq!(status, 0, "no renewal across the waiver: {why}");
    assert!(why.contains("too old to tell"), "data that nothing links to the digest was kept: {why}");
}

#[test]
fn a_home_that_has_passed_the_waived_checkpoint_keeps_its_data_and_its_keys() {
    let mut cluster = after_a_waiver();
    cluster.terminate(0);
    cluster.copy_folder("node-0", "recent");
    cluster.start(0);
    cluster.await_role(0, Role::Voting);
    let (status, _, why) =
        run(cluster.path(), &format!("trust renew {} --home recent --timeout 5s", cluster.genesis));
    assert!(status == 0 && !why.contains("is now in"), "{why}");
}

#[test]
fn the_log_is_exported_and_audited_across_a_waived_checkpoint_if_a_later_digest_vouches_for_it() {
    let cluster = after_a_waiver();
    cluster.succeeds("log --export log.bin --timeout 5s");
    let audit = "audit genesis.json --log log.bin";
    cluster.fails(audit, 1, "give it as --leads-to");
    let first = cluster.json("genesis digest genesis.json")["digest"].as_str().unwrap().to_owned();
    cluster.fails(&format!("{audit} --leads-to {first}"), 1, "give it as --leads-to");
    cluster.fails(&format!("{audit} --leads-to {}", "07".repeat(32)), 1, "does not lead to");
    assert!(
        cluster
            .succeeds(&format!("{audit} --leads-to {}", cluster.genesis))
            .contains("sound from position 1 ")
    );
}

#[test]
fn a_rotten_trust_file_is_renewed_from_the_homes_own_data_after_a_waiver() {
    let mut cluster = after_a_waiver();
    cluster.terminate(0);
    fs::write(cluster.home(0).path().join("trusted.checkpoint"), [7; 200]).unwrap();
    cluster.succeeds(&format!("trust renew {} --home node-0 --timeout 1s", cluster.genesis));
    cluster.start(0);
    cluster.await_role(0, Role::Voting);
    cluster.succeeds("transfer --from 0 --to 1 --amount 1");
}

#[test]
fn verify_fails_if_a_waived_checkpoint_parts_the_trusted_one_from_the_rest() {
    let mut cluster = after_a_waiver();
    cluster.terminate(0);
    let founding = cluster.home(0).trusted().unwrap().checkpoint.digest();
    let (status, said, _) = run(cluster.path(), &format!("verify --home node-0 --digest {founding}"));
    assert!(status == 1 && said.contains("does not vouch for this copy"), "it passed unproved: {said}");
    // The home itself goes by the checkpoint that it has pinned since.
    for digest in [format!("--digest {}", cluster.genesis), String::new()] {
        let verdict = cluster.json(&format!("verify --home node-0 {digest}"));
        assert_eq!(verdict["proved"], serde_json::json!([[1, verdict["state"]]]));
    }
}

#[test]
fn an_old_backup_is_proved_through_the_checkpoints_of_its_home_and_fails_without_them() {
    let mut cluster = Cluster::running(&[1000], "");
    let paid = cluster.json("transfer --from 0 --to 1 --amount 1")["position"].as_u64();
    for epoch in 1..=4 {
        cluster.close_epoch();
        until("it is filed", || cluster.home(0).data().join(format!("checkpoint-{epoch:010}")).exists());
        if epoch == 1 {
            cluster.succeeds("backup --home node-0 --to old");
        }
    }
    let latest = cluster.runtime.block_on(cluster.client([0]).checkpoints(Epoch(4), DEADLINE)).unwrap();
    cluster.terminate(0);
    cluster.home(0).trust(&latest[0]).unwrap();
    let verify = "verify --backup old --home node-0";
    let verdict = cluster.json(verify);
    assert!(verdict["proved"][0][1].as_u64() > paid, "it passed unproved: {verdict}");
    fs::remove_file(cluster.home(0).data().join("checkpoint-0000000002")).unwrap();
    let (status, said, _) = run(cluster.path(), verify);
    assert!(status == 1 && said.contains("does not vouch for this copy"), "{said}");
}
