//! A node that cannot prove an entry for the moment must not say that the entry is missing.

use std::fs;
use std::path::PathBuf;

use epochal_api::ledger_client::LedgerClient;
use epochal_api::problem::Code;
use epochal_api::{GetLogRequest, Problem};
use epochal_replica::Role;

use crate::cluster::Cluster;
use crate::command::{eventually, run};
use crate::waived_statements::after_losing_work;

const PAY: &str = "transfer --from 0 --to 1 --amount 5";

/// What the node has against giving the first entry. It is asked once.
fn problem_with_the_first_entry(cluster: &Cluster) -> Option<Problem> {
    cluster.runtime.block_on(async {
        let mut api = LedgerClient::connect(cluster.endpoint(0)).await.unwrap();
        api.get_log(GetLogRequest { from: 1, limit: 1 }).await.unwrap().into_inner().problem
    })
}

fn indexes(cluster: &Cluster) -> Vec<PathBuf> {
    let files = fs::read_dir(cluster.home(0).data()).unwrap().map(|file| file.unwrap().path());
    let mut indexes = Vec::from_iter(files.filter(|path| path.extension().is_some_and(|it| it == "index")));
    indexes.sort();
    indexes
}

#[test]
fn a_whole_node_does_not_call_an_entry_missing_while_it_repairs_a_later_segment() {
    let mut cluster = Cluster::found(&[1000], "");
    for _ in 0..2 {
        cluster.start(0);
        cluster.await_role(0, Role::Voting);
        cluster.succeeds(PAY);
        cluster.terminate(0);
    }
    cluster.start(0);
    cluster.succeeds(PAY);
    cluster.succeeds("status --wait-until whole");
    fs::write(&indexes(&cluster)[1], [7; 100]).unwrap();
    eventually("it has made the index again", || match problem_with_the_first_entry(&cluster) {
        Some(problem) => {
            assert_ne!(problem.code(), Code::HistoryMissing, "a sound entry was called missing");
            None
        }
        None => Some(()),
    });
}

#[test]
fn a_node_that_has_lost_its_bridges_does_not_call_an_earlier_entry_missing() {
    let mut cluster = after_losing_work(|cluster, _| _ = cluster.succeeds(PAY), 1..2, None);
    cluster.terminate(0);
    let (bridges, away) = (cluster.home(0).data().join("bridges"), cluster.path().join("away"));
    fs::rename(&bridges, &away).unwrap();
    cluster.start(0);
    cluster.await_role(0, Role::Rebuilding);
    let (status, _, why) = run(cluster.path(), "receipt get client:0 0 --timeout 2s");
    assert!(status != 0 && why.contains("until it has mended it"), "a held entry was called missing: {why}");
    cluster.terminate(0);
    fs::rename(&away, &bridges).unwrap();
    cluster.start(0);
    cluster.succeeds("receipt get client:0 0");
}
