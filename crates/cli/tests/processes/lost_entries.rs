//! An entry that rots at every node at once, and has no parity.

use std::fs;

use epochal_client::VerifiedReceipt;
use epochal_node::Statements;
use epochal_replica::Role;

use crate::cluster::Cluster;
use crate::command::{DEADLINE, eventually, until};
use crate::history::wait_until;
use crate::traffic::Traffic;

/// Four validators, and the receipts of some transfers.
fn with_transfers() -> (Cluster, Vec<VerifiedReceipt>) {
    let mut cluster = Cluster::running(&[1000; 4], "");
    let traffic = Traffic::start(&cluster, 1);
    until("there are enough", || cluster.status(0).position.0 > 20);
    let saved = traffic.finish(&cluster);
    cluster.close_epoch();
    (0..4).for_each(|node| cluster.assert_serves(node, &saved));
    // After a start, the state needs none of the earlier segments.
    (0..4).for_each(|node| _ = cluster.terminate(node));
    (0..4).for_each(|node| cluster.start(node));
    (0..4).for_each(|node| cluster.await_role(node, Role::Voting));
    (cluster, saved)
}

/// Damages a transfer's signature at every node, each time so many bytes further on.
fn rot(cluster: &mut Cluster, transfer: &VerifiedReceipt, stride: usize) {
    (0..4).for_each(|node| cluster.kill(node));
    let request = transfer.entry.request().unwrap().0.bytes();
    let signature = &request[request.len() - 64..];
    for node in 0..4 {
        let mut copies = 0;
        for file in fs::read_dir(cluster.home(node).data()).unwrap().map(|file| file.unwrap()) {
            let name = file.file_name().into_string().unwrap();
            if name.contains("parity-") {
                fs::remove_file(file.path()).unwrap();
            } else if name.starts_with("log-") {
                let mut bytes = fs::read(file.path()).unwrap();
                if let Some(offset) = bytes.windows(64).position(|window| window == signature) {
                    bytes[offset + stride * node..][..16].iter_mut().for_each(|byte| *byte = !*byte);
                    fs::write(file.path(), bytes).unwrap();
                    copies += 1;
                }
            }
        }
        assert!(copies > 0, "node {node} has not logged it");
    }
    (0..4).for_each(|node| cluster.start(node));
}

#[test]
fn an_entry_that_rots_in_another_place_at_each_node_is_put_together_again() {
    let (mut cluster, saved) = with_transfers();
    rot(&mut cluster, &saved[saved.len() / 2], 16);
    for node in 0..4 {
        wait_until(&cluster, node, "whole");
        cluster.assert_serves(node, &saved);
    }
}

#[test]
fn a_node_that_has_lost_the_bridge_over_a_waived_gap_has_it_again_when_it_is_whole() {
    let (mut cluster, saved) = with_transfers();
    // A right child in the log tree is never a peak, so only a bridge has its hash.
    let nth = saved.iter().rposition(|it| it.entry.position.0 % 2 == 0).unwrap();
    rot(&mut cluster, &saved[nth], 0);
    // Nodes group their commits differently, so some may lose its neighbours too.
    let gaps: Vec<_> =
        eventually("all have a gap", || (0..4).map(|node| cluster.status(node).history_gap).collect());
    let lost = gaps.into_iter().reduce(|all, gap| all.start.min(gap.start)..all.end.max(gap.end)).unwrap();
    assert_eq!(cluster.resolve(&format!("waive-history {} {}", lost.start, lost.end.0 - 1)), "done");
    (0..4).for_each(|node| wait_until(&cluster, node, "whole"));

    cluster.kill(1);
    fs::remove_file(cluster.home(1).data().join("bridges")).unwrap();
    cluster.start(1);
    wait_until(&cluster, 1, "whole");
    let earlier = Vec::from_iter(saved.into_iter().filter(|it| it.entry.position < lost.start));
    assert!(!earlier.is_empty());
    cluster.assert_serves(1, &earlier);
}

#[test]
fn a_commit_that_has_rotted_at_its_only_holder_is_made_again_from_its_block_once_the_home_has_its_genesis() {
    const COMMIT: u8 = 3;
    let mut cluster = Cluster::running(&[1000], "");
    cluster.succeeds("transfer --from 0 --to 1 --amount 5");
    cluster.close_epoch();
    let paid = cluster.json("transfer --from 0 --to 1 --amount 7");
    // After a start, the state needs none of the earlier segments.
    for _ in 0..2 {
        cluster.terminate(0);
        cluster.start(0);
        cluster.succeeds("transfer --from 0 --to 1 --amount 9");
    }
    let request = cluster.runtime.block_on(cluster.client([0]).log(
        serde_json::from_value(paid["position"].clone()).unwrap(),
        1,
        DEADLINE,
    ));
    let request = request.unwrap()[0].request().unwrap().0.bytes().clone();
    let signature = &request[request.len() - 64..];
    cluster.terminate(0);
    for file in fs::read_dir(cluster.home(0).data()).unwrap().map(|file| file.unwrap()) {
        let (name, mut bytes) = (file.file_name().into_string().unwrap(), fs::read(file.path()).unwrap());
        if name.contains("parity-") {
            fs::remove_file(file.path()).unwrap();
        } else if let Some(block) = bytes.windows(64).position(|window| window == signature) {
            // Every frame begins as the first does, and the kind of its record follows a header of 32 bytes.
            let is_commit = |&at: &usize| bytes[at..].starts_with(&bytes[..8]) && bytes[at + 32] == COMMIT;
            Vec::from_iter((block..bytes.len()).filter(is_commit)).iter().for_each(|at| bytes[at + 40] ^= 1);
            fs::write(file.path(), bytes).unwrap();
        }
    }
    cluster.start(0);
    until("it asks for its genesis", || {
        cluster.warnings(0).iter().any(|line| line.contains("founded-from/"))
    });
    cluster.terminate(0);
    fs::create_dir(cluster.home(0).path().join("founded-from")).unwrap();
    fs::copy(cluster.path().join("genesis.json"), cluster.home(0).path().join(Statements::GENESIS)).unwrap();
    cluster.start(0);
    wait_until(&cluster, 0, "whole");
    assert_eq!(cluster.json("receipt get client:0 1")["position"], paid["position"]);
}
