//! How a node stops, when it is told to and when it must, and what does not stop it.

use std::fs;
use std::io::Read;
use std::net::TcpStream;
use std::process::{Command, Stdio};
use std::time::Duration;

use epochal_node::{Config, Home, LogFormat};
use epochal_replica::Role;
use rustix::process::{Pid, Resource, Rlimit, prlimit};
use serde_json::Value;

use crate::cluster::Cluster;
use crate::command::{Child, epochal, eventually, until};
use crate::traffic::Traffic;

#[test]
fn a_rolling_restart_under_load_exits_cleanly_and_loses_nothing() {
    let mut cluster = Cluster::running(&[1000; 4], "");
    let traffic = Traffic::start(&cluster, 4);
    for node in 0..4 {
        traffic.flows();
        assert_eq!(cluster.terminate(node), Some(0));
        traffic.flows();
        cluster.start(node);
        cluster.await_role(node, Role::Voting);
    }
    traffic.finish(&cluster);
    cluster.succeeds("audit genesis.json");
}

#[test]
fn a_failed_write_stops_the_node_with_a_reason_and_loses_nothing() {
    let mut cluster = Cluster::found(&[1000; 4], "");
    let home = Home::at(cluster.path().join("node-3"));
    home.set_config(&Config { log_format: LogFormat::Json, ..home.config().unwrap() }).unwrap();
    let mut command = epochal(cluster.path(), "node --home node-3");
    let mut victim = Child(command.env("RUST_LOG", "error").stderr(Stdio::piped()).spawn().unwrap());
    (0..3).for_each(|node| cluster.start(node));
    cluster.await_role(3, Role::Voting);
    let traffic = Traffic::start(&cluster, 4);
    traffic.flows();

    let no_writes = Rlimit { current: Some(0), maximum: Some(0) };
    prlimit(Some(Pid::from_child(&victim.0)), Resource::Fsize, no_writes).unwrap();
    assert_eq!(eventually("it stops", || victim.0.try_wait().unwrap()).code(), Some(1));
    let log = std::io::read_to_string(victim.0.stderr.take().unwrap()).unwrap();
    let reason: Value = serde_json::from_str(log.lines().next().unwrap()).unwrap();
    assert!(reason["error"].as_str().unwrap().contains("File too large"), "{log}");

    traffic.flows();
    cluster.start(3);
    let saved = traffic.finish(&cluster);
    let last = saved.iter().map(|saved| saved.entry.position).max().unwrap();
    until("it catches up", || cluster.status(3).position >= last);
    cluster.assert_serves(3, &saved);
}

#[test]
fn a_log_that_is_full_or_closed_does_not_stop_a_node() {
    let cluster = Cluster::found(&[1000], "");
    let full = fs::OpenOptions::new().write(true).open("/dev/full").unwrap();
    for log in [Stdio::from(full), std::io::pipe().unwrap().1.into()] {
        let _node = Child(epochal(cluster.path(), "node --home node-0").stderr(log).spawn().unwrap());
        cluster.await_role(0, Role::Voting);
        cluster.succeeds("transfer --from 0 --to 1 --amount 1 --timeout 60s");
    }
}

#[test]
fn strangers_cannot_take_the_descriptors_that_the_store_needs() {
    const LIMIT: usize = 400;
    let cluster = Cluster::found(&[1000], "");
    let limited =
        format!("ulimit -n {LIMIT}; exec {} node --home node-0 2> node-0.log", env!("CARGO_BIN_EXE_epochal"));
    let mut node =
        Child(Command::new("sh").args(["-c", &limited]).current_dir(cluster.path()).spawn().unwrap());
    cluster.await_role(0, Role::Voting);

    let _idle = Vec::from_iter((0..LIMIT).map(|_| TcpStream::connect(cluster.address(0)).unwrap()));
    // A close writes new files.
    cluster.resolve("close 1");
    until("the epoch closes", || cluster.status(0).epoch.0 > 1);
    let flood = Vec::from_iter((0..LIMIT).map(|_| TcpStream::connect(cluster.api_address(0)).unwrap()));
    let mut last = flood.last().unwrap();
    last.set_read_timeout(Some(Duration::from_secs(20))).unwrap();
    assert_eq!(last.read(&mut [0]).ok(), Some(0), "a connection beyond what the limit allows is closed");
    let open = fs::read_dir(format!("/proc/{}/fd", node.0.id())).unwrap().count();
    assert!(open < LIMIT * 3 / 4 && node.0.try_wait().unwrap().is_none(), "it holds {open} descriptors");
}
