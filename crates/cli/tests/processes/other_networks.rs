//! What belongs to another network is neither written to nor called wrong.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use epochal_node::{Config, History};
use epochal_replica::Role;
use tempfile::TempDir;

use crate::cluster::Cluster;
use crate::command::{run, until};

const PAY: &str = "transfer --from 0 --to 1 --amount 1";

fn archive() -> (TempDir, String) {
    let folder = TempDir::new().unwrap();
    fs::write(folder.path().join("epochal-archive"), "").unwrap();
    let location = folder.path().to_str().unwrap().into();
    (folder, location)
}

fn contents(folder: &Path) -> BTreeMap<PathBuf, Option<Vec<u8>>> {
    let paths = fs::read_dir(folder).unwrap().map(|file| file.unwrap().path());
    paths.map(|path| (path.clone(), fs::read(path).ok())).collect()
}

fn start_with(cluster: &mut Cluster, history: &History) {
    let home = cluster.home(0);
    home.set_config(&Config { history: history.clone(), ..home.config().unwrap() }).unwrap();
    cluster.start(0);
    cluster.await_role(0, Role::Voting);
    (0..20).for_each(|_| _ = cluster.succeeds(PAY));
}

/// Runs a new network of one validator until the archive has this object.
fn fill(history: &History, object: &Path) {
    let mut cluster = Cluster::found(&[1000], "");
    start_with(&mut cluster, history);
    until("it has uploaded", || object.exists());
}

fn assert_leaves_alone(cluster: &mut Cluster, history: &History, folder: &Path) {
    let before = contents(folder);
    start_with(cluster, history);
    let has_refused = || cluster.warnings(0).iter().any(|it| it.contains("the log of another network"));
    until("it refuses or writes", || has_refused() || contents(folder) != before);
    assert!(contents(folder) == before, "it wrote to the other network's archive");
}

#[test]
fn another_networks_public_archive_is_left_alone_whatever_the_setting_that_names_it() {
    let (folder, location) = archive();
    let publishing = |volume_level| History {
        public_archives: vec![location.clone()],
        publish_to: vec![location.clone()],
        volume_level,
        ..History::default()
    };
    fill(&publishing(4), &folder.path().join("volume-4-000000000000"));
    let own = History { archive: Some(location.clone()), ..History::default() };
    for history in [publishing(4), publishing(2), own] {
        assert_leaves_alone(&mut Cluster::found(&[1000], ""), &history, folder.path());
    }
}

#[test]
fn a_node_with_a_new_disk_leaves_another_networks_archive_alone() {
    let (folder, location) = archive();
    let history = History { archive: Some(location), ..History::default() };
    fill(&history, &folder.path().join("checkpoint-0000000000"));
    let mut cluster = Cluster::running(&[1000; 4], "");
    cluster.close_epoch();
    cluster.kill(0);
    fs::remove_dir_all(cluster.home(0).data()).unwrap();
    assert_leaves_alone(&mut cluster, &history, folder.path());
}

#[test]
fn an_audit_from_other_opening_accounts_does_not_call_the_log_wrong() {
    let mut cluster = Cluster::running(&[1000], "");
    fs::write(cluster.path().join("more.csv"), "owner,currency,balance_major\n0,EUR,5.00\n").unwrap();
    cluster.succeeds("log --export empty.bin");
    cluster.succeeds(PAY);
    cluster.succeeds("log --export open.bin");
    cluster.close_epoch();
    cluster.succeeds("log --export closed.bin");
    for source in ["", "--log empty.bin", "--log open.bin", "--log closed.bin"] {
        cluster.succeeds(&format!("audit genesis.json {source}"));
        let (status, _, said) =
            run(cluster.path(), &format!("audit genesis.json --accounts-csv more.csv {source}"));
        assert!(
            status == 1 && said.contains("--accounts-csv") && !said.contains("WRONG"),
            "{source}: {said}"
        );
    }
}
