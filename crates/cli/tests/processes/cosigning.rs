//! Copies of a validator's machines, under load: restored with their keys, resumed, or run twice.

use std::fs;
use std::time::{Duration, Instant};

use epochal_node::Config;
use epochal_replica::{CosignerState, Role};
use epochal_storage::{CosignerFolder, FsDisk, Store};
use rustix::process::Signal;

use crate::cluster::Cluster;
use crate::command::until;
use crate::traffic::Traffic;

const NODES: usize = 4;
const LONGEST_GAP: Duration = Duration::from_secs(2);

fn await_state(cluster: &Cluster, node: usize, state: CosignerState) {
    until(&format!("the cosigner of node {node} is {state:?}"), || cluster.status(node).cosigner == state);
}

/// Node 0 is dead, so no transfer settles without the votes of each of the others.
fn bare_quorum() -> (Cluster, Traffic) {
    let mut cluster = Cluster::running(&[1000; NODES], "");
    let traffic = Traffic::start(&cluster, NODES);
    cluster.kill(0);
    cluster.use_nodes(1..NODES);
    traffic.flows();
    (cluster, traffic)
}

/// Demands that every transfer was paid once, that these nodes serve it, and that none has seen a validator sign twice.
fn assert_sound(cluster: &Cluster, traffic: Traffic, nodes: &[usize]) {
    traffic.flows();
    let saved = traffic.finish(cluster);
    for &node in nodes {
        cluster.assert_serves(node, &saved[saved.len().saturating_sub(200)..]);
        assert!(cluster.status(node).members.iter().all(|member| !member.evicted && !member.accused));
        assert!(cluster.warnings(node).iter().all(|line| !line.contains("signed twice")));
    }
    cluster.succeeds("audit genesis.json");
}

/// A snapshot of a running node's disk, keys and all.
fn back_up(cluster: &Cluster, node: usize, to: &str) {
    cluster.signal(node, Signal::STOP);
    cluster.copy_folder(&format!("node-{node}"), to);
    cluster.signal(node, Signal::CONT);
}

/// Does something that stops the quorum, and returns for how long there were no receipts.
fn gap(cluster: &mut Cluster, traffic: &Traffic, fault: impl FnOnce(&mut Cluster)) -> Duration {
    traffic.flows();
    let began = Instant::now();
    fault(cluster);
    traffic.flows();
    traffic.longest_gap_since(began)
}

#[test]
fn with_one_of_four_dead_another_is_killed_or_restored_and_receipts_stop_for_under_two_seconds() {
    let (mut cluster, traffic) = bare_quorum();
    for node in 1..NODES {
        back_up(&cluster, node, "backup");
        let killed = gap(&mut cluster, &traffic, |cluster| {
            cluster.kill(node);
            cluster.start(node);
        });
        let restored = gap(&mut cluster, &traffic, |cluster| {
            cluster.kill(node);
            fs::rename(cluster.home(node).path(), cluster.path().join(format!("lost-{node}"))).unwrap();
            fs::rename(cluster.path().join("backup"), cluster.home(node).path()).unwrap();
            cluster.start(node);
        });
        let cosigner_killed = gap(&mut cluster, &traffic, |cluster| {
            cluster.kill_cosigner(node);
            cluster.start_cosigner(node);
        });
        let gaps = [killed, restored, cosigner_killed];
        println!("node {node}: {gaps:?}");
        assert!(gaps.iter().all(|&gap| gap < LONGEST_GAP), "node {node}: {gaps:?}");
    }
    assert_sound(&cluster, traffic, &[1, 2, 3]);
}

#[test]
fn a_restored_cosigner_takes_its_nodes_record_whether_or_not_that_restarts() {
    let (mut cluster, traffic) = bare_quorum();
    let stamp = |cluster: &Cluster| {
        let keys = FsDisk::open(cluster.cosigner(1).keys()).unwrap();
        CosignerFolder::read_register(&keys).unwrap().unwrap().stamp()
    };
    cluster.signal_cosigner(1, Signal::STOP);
    cluster.copy_folder("cosigner-1", "backup");
    cluster.signal_cosigner(1, Signal::CONT);
    for restarts_node in [false, true, false] {
        traffic.flows();
        cluster.kill_cosigner(1);
        let before = stamp(&cluster);
        cluster.copy_folder("backup", "cosigner-1");
        assert!(stamp(&cluster) < before);
        if restarts_node {
            cluster.kill(1);
            cluster.start(1);
        }
        cluster.start_cosigner(1);
        traffic.flows();
        assert!(stamp(&cluster) > before);
    }
    assert_sound(&cluster, traffic, &[1, 2, 3]);
}

/// A paused process is a snapshot of memory: it wakes with all that it knew, after its copy has signed on.
#[test]
fn of_a_node_that_runs_twice_only_one_copy_signs_at_a_time() {
    const COPY: usize = NODES;
    let (mut cluster, traffic) = bare_quorum();
    back_up(&cluster, 1, &format!("node-{COPY}"));
    let home = cluster.home(COPY);
    let (peer_listen, api_listen) =
        (cluster.address(COPY).parse().unwrap(), cluster.api_address(COPY).parse().unwrap());
    home.set_config(&Config { peer_listen, api_listen, ..home.config().unwrap() }).unwrap();
    cluster.start(COPY);
    for (holder, other) in [(1, COPY), (COPY, 1), (1, COPY)] {
        await_state(&cluster, other, CosignerState::Busy);
        let status = cluster.succeeds(&format!("status --endpoint {}", cluster.endpoint(other)));
        assert!(status.contains("stop one of the two"), "{status}");
        traffic.flows();
        cluster.signal(holder, Signal::STOP);
        await_state(&cluster, other, CosignerState::Ready);
        traffic.flows();
        cluster.signal(holder, Signal::CONT);
    }
    cluster.kill(COPY);
    cluster.await_role(1, Role::Voting);
    assert_sound(&cluster, traffic, &[1, 2, 3]);
}

#[test]
fn a_node_whose_cosigner_is_paused_or_down_serves_says_so_and_votes_again() {
    let mut cluster = Cluster::running(&[1000; NODES], "");
    let traffic = Traffic::start(&cluster, NODES);
    cluster.signal_cosigner(0, Signal::STOP);
    cluster.await_role(0, Role::Observing);
    assert!(cluster.succeeds("status").contains("its cosigner does not answer"));
    traffic.flows();
    cluster.signal_cosigner(0, Signal::CONT);
    cluster.await_role(0, Role::Voting);

    cluster.kill_cosigner(0);
    let advice = "start `epochal cosigner` there";
    until("it warns", || cluster.warnings(0).iter().any(|line| line.contains(advice)));
    let status = cluster.succeeds("status");
    assert!(status.contains("cosigner    UNREACHABLE") && status.contains(advice), "{status}");
    cluster.start_cosigner(0);
    cluster.await_role(0, Role::Voting);
    assert_sound(&cluster, traffic, &[0, 1, 2, 3]);
}

#[test]
fn a_seated_node_with_no_cosigner_observes_and_with_a_new_one_votes_once_its_operator_names_it() {
    let mut cluster = Cluster::running(&[1000; NODES], "");
    cluster.kill(0);
    let pair = format!("cosigner pair --home node-0 {}", cluster.new_cosigner(0));
    cluster.fails(&pair, 1, "has a cosigner already");
    fs::remove_file(cluster.home(0).pairing_file()).unwrap();
    cluster.start(0);
    cluster.await_role(0, Role::Observing);
    assert_eq!(cluster.json("status")["cosigner"], "unpaired");
    assert!(cluster.succeeds("status").contains("epochal cosigner pair"));
    cluster.fails(&pair, 1, "is in use");

    cluster.kill(0);
    cluster.succeeds(&pair);
    cluster.start(0);
    await_state(&cluster, 0, CosignerState::Ready);
    cluster.await_role(0, Role::Observing);
    // So far it has done nothing that a thief of its home could not.
    cluster.close_epoch();
    cluster.await_role(0, Role::Observing);
    let status = cluster.status(0);
    let naming = format!("validator name-cosigner {} {}", status.node_key, status.unnamed_cosigner.unwrap());
    assert!(cluster.succeeds("status").contains(&naming));
    cluster.as_operator(0, &naming);
    cluster.close_epoch();
    cluster.await_role(0, Role::Voting);
}

/// Its own disk has only the key that has retired, and the half of that is erased.
#[test]
fn a_node_that_is_restored_to_before_a_close_observes_until_the_next() {
    let mut cluster = Cluster::running(&[1000; NODES], "");
    let traffic = Traffic::start(&cluster, NODES);
    back_up(&cluster, 3, "backup");
    cluster.close_epoch();
    traffic.flows();
    cluster.kill(3);
    cluster.copy_folder("backup", "node-3");
    cluster.start(3);
    until("it has caught up", || cluster.status(3).ready && cluster.status(3).epoch.0 == 2);
    cluster.await_role(3, Role::Observing);
    cluster.close_epoch();
    cluster.await_role(3, Role::Voting);
    // It erases nothing on the word of checkpoints that it has only heard.
    cluster.close_epoch();
    until("the cosigner holds only the half of the node's key", || {
        let [node, cosigner] =
            [cluster.home(3).keys(), cluster.cosigner(3).keys()].map(|it| FsDisk::open(it).unwrap());
        let halves = CosignerFolder::read_halves(&cosigner).unwrap();
        let both = halves.zip(Store::read_keyring(&node).unwrap());
        both.is_some_and(|(halves, keyring)| halves.public_keys().eq(keyring.public_keys()))
    });
    assert_sound(&cluster, traffic, &[0, 1, 2, 3]);
}

#[test]
fn a_cosigner_whose_disk_fails_stops_and_releases_nothing() {
    const FAULT: &str = r#"
#include <errno.h>
#include <sys/syscall.h>
#include <unistd.h>
int fdatasync(int file) { return access("fault", F_OK) == 0 ? errno = EIO, -1 : syscall(SYS_fdatasync, file); }
"#;
    let mut cluster = Cluster::running(&[1000], "");
    cluster.kill_cosigner(0);
    let mut cosigner = crate::command::epochal(cluster.path(), "cosigner --home cosigner-0");
    cosigner
        .env("LD_PRELOAD", cluster.compile(FAULT))
        .stderr(fs::File::create(cluster.path().join("cosigner-0.log")).unwrap());
    let mut cosigner = crate::command::Child(cosigner.spawn().unwrap());
    cluster.succeeds("transfer --from 0 --to 1 --amount 1");
    cluster.fails("cosigner --home cosigner-0", 1, "is in use");

    fs::write(cluster.path().join("fault"), "").unwrap();
    assert_eq!(crate::command::eventually("it stops", || cosigner.0.try_wait().unwrap()).code(), Some(1));
    assert!(
        fs::read_to_string(cluster.path().join("cosigner-0.log")).unwrap().contains("without its storage")
    );
    let pay = "transfer --from 0 --to 1 --amount 1 --idempotency-key second";
    cluster.fails(&format!("{pay} --timeout 2s"), 4, "");
    cluster.start_cosigner(0);
    cluster.succeeds(pay);
    assert_eq!(cluster.json("balance 1")["balance"], 1_000_002);
}

#[test]
fn a_founding_that_cannot_use_its_cosigner_says_why_and_can_be_run_again() {
    let mut cluster = Cluster::empty();
    let (key, cosigner) = (cluster.keygen("operator"), cluster.new_cosigner(0));
    let found = format!(
        "genesis founder --home a --name a --address a:1 --stake 1 --operator-key {key} --out a.json"
    );
    cluster.fails(&found, 2, "--cosigner");
    cluster.fails(&format!("{found} --cosigner operator.key"), 1, "no pairing file");
    assert!(!cluster.path().join("a").exists());
    cluster.fails(&format!("{found} {cosigner}"), 1, "it runs on this node's machine");
    let found = format!("{found} {cosigner} --cosigner-shares-machine");
    cluster.kill_cosigner(0);
    cluster.fails(&found, 1, "start `epochal cosigner` there");
    cluster.start_cosigner(0);
    cluster.succeeds(&found);

    for (options, why) in [
        ("--home cosigner-0 --address a:1 --out new", "not empty"),
        ("--home new --address a:1 --out operator.key", "exists already"),
        ("--home new --address a --out new.pairing", "write host:port"),
    ] {
        cluster.fails(&format!("cosigner init {options}"), 1, why);
        assert!(!cluster.path().join("new").exists());
    }
    cluster.fails("cosigner --home a", 1, "epochal cosigner init");
}
