//! How a node stops, when it is told to and when it must, and what does not stop it.

use std::fs;
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use epochal_node::{Config, Home, LogFormat};
use epochal_replica::Role;
use rustix::process::{Pid, Resource, Rlimit, Signal, kill_process, prlimit};
use serde_json::Value;

use crate::cluster::Cluster;
use crate::command::{self, Child, epochal, eventually, until};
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

/// How many files the node of [`with_few_descriptors`] may open.
const LIMIT: usize = 400;

fn with_few_descriptors() -> (Cluster, Child) {
    let cluster = Cluster::found(&[1000], "");
    let limited =
        format!("ulimit -n {LIMIT}; exec {} node --home node-0 2> node-0.log", env!("CARGO_BIN_EXE_epochal"));
    let node = Child(Command::new("sh").args(["-c", &limited]).current_dir(cluster.path()).spawn().unwrap());
    cluster.await_role(0, Role::Voting);
    (cluster, node)
}

#[test]
fn many_credentials_cannot_take_the_descriptors_that_the_store_needs() {
    let (cluster, mut node) = with_few_descriptors();
    let mut config = cluster.home(0).config().unwrap();
    let tokens = Vec::from_iter((0..LIMIT * 3 / 8).map(|nth| format!("token{nth}")));
    config
        .credentials
        .extend(tokens.iter().map(|it| (it.clone(), epochal_node::Credential::digest(it).into())));
    cluster.home(0).set_config(&config).unwrap();
    let connect = |token: &str| {
        let (mut stream, mut status) = (TcpStream::connect(cluster.api_address(0)).unwrap(), [0; 12]);
        let head = format!("host: a\r\nauthorization: Bearer {token}\r\ncontent-length: 2");
        stream
            .write_all(format!("POST /v1/get_checkpoints HTTP/1.1\r\n{head}\r\n\r\n{{}}").as_bytes())
            .unwrap();
        (stream.read_exact(&mut status).is_ok() && status.ends_with(b"200")).then_some(stream)
    };
    until("it asks for a token", || connect("unlisted").is_none());

    let held = Vec::from_iter(tokens.iter().chain(&tokens).filter_map(|token| connect(token)));
    assert!(held.len() > LIMIT / 4, "it took only {} connections", held.len());
    let open = fs::read_dir(format!("/proc/{}/fd", node.0.id())).unwrap().count();
    assert!(open < LIMIT * 3 / 4 && node.0.try_wait().unwrap().is_none(), "it holds {open} descriptors");
}

#[test]
fn strangers_cannot_take_the_descriptors_that_the_store_needs() {
    let (cluster, mut node) = with_few_descriptors();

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

fn archive_at(cluster: &Cluster, node: usize, silent: &TcpListener) {
    let home = Home::at(cluster.path().join(format!("node-{node}")));
    let mut config = home.config().unwrap();
    let endpoint = format!("http://{}", silent.local_addr().unwrap());
    let s3 = [
        ("endpoint", &*endpoint),
        ("allow_http", "true"),
        ("access_key_id", "a"),
        ("secret_access_key", "b"),
    ];
    config.history.archive = Some("s3://history".into());
    config.history.s3 = s3.map(|(name, value)| (name.into(), value.into())).into();
    home.set_config(&config).unwrap();
}

#[test]
fn a_silent_archive_does_not_hold_up_a_stop() {
    let (mut cluster, silent) = (Cluster::found(&[1000], ""), TcpListener::bind("127.0.0.1:0").unwrap());
    archive_at(&cluster, 0, &silent);
    cluster.start(0);
    cluster.await_role(0, Role::Voting);
    let (_unanswered, began) = (silent.accept().unwrap(), Instant::now());
    assert_eq!(cluster.terminate(0), Some(0));
    assert!(began.elapsed() < Duration::from_secs(25), "systemd would have killed it");
}

/// While the file `fault` exists, the wall clock is 100 days ahead if `FAULT` is `clock`, and otherwise a sync hangs.
const FAULTS: &str = r#"
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static int is_faulty(char kind) { return *getenv("FAULT") == kind && access("fault", F_OK) == 0; }
int clock_gettime(clockid_t clock, struct timespec *time) {
    int ahead = clock == CLOCK_REALTIME && is_faulty('c'), result = syscall(SYS_clock_gettime, clock, time);
    if (ahead) time->tv_sec += 100 * 86400;
    return result;
}
int fdatasync(int file) {
    while (is_faulty('d')) usleep(10000);
    return syscall(SYS_fdatasync, file);
}
"#;

/// Four validators, of which the last has [`FAULTS`] in front of its C library.
fn with_a_faulty_node(fault: &str, prepare: impl FnOnce(&Cluster)) -> (Child, Cluster) {
    let mut cluster = Cluster::found(&[1000; 4], "");
    prepare(&cluster);
    let mut node = epochal(cluster.path(), "node --home node-3");
    node.env("LD_PRELOAD", cluster.compile(FAULTS)).env("FAULT", fault);
    let node =
        Child(node.stderr(fs::File::create(cluster.path().join("node-3.log")).unwrap()).spawn().unwrap());
    (0..3).for_each(|node| cluster.start(node));
    cluster.use_nodes(0..3);
    (node, cluster)
}

#[test]
fn a_node_whose_clock_was_wrong_for_a_moment_recovers() {
    let credential = "credential payroll --read-all --out payroll.token --expires 90days --home node-3";
    let (_node, mut cluster) = with_a_faulty_node("clock", |cluster| _ = cluster.succeeds(credential));
    let (folder, at_3) =
        (cluster.path().to_owned(), format!("--endpoint {} --token-file payroll.token", cluster.endpoint(3)));
    let works = |line: &str| command::run(&folder, &format!("{line} {at_3} --timeout 2s")).0 == 0;
    until("it serves", || works("balance 0"));
    fs::write(folder.join("fault"), "").unwrap();
    let log = || fs::read_to_string(folder.join("node-3.log")).unwrap();
    until("the credential expires", || log().contains("a credential has expired"));
    // The replica must read the wrong clock too, which it does at least once a second.
    std::thread::sleep(Duration::from_secs(2));
    fs::remove_file(folder.join("fault")).unwrap();

    until("it serves again", || works("balance 0"));
    until("its replica has a new clock", || log().matches("started").count() > 1);
    cluster.kill(0);
    cluster.succeeds("transfer --from 0 --to 1 --amount 1 --timeout 80s");
}

#[test]
fn a_silent_archive_does_not_end_a_node_whose_clock_is_set_back() {
    let silent = TcpListener::bind("127.0.0.1:0").unwrap();
    let (mut node, cluster) = with_a_faulty_node("clock", |cluster| archive_at(cluster, 3, &silent));
    cluster.await_role(3, Role::Voting);
    let (_unanswered, fault) = (silent.accept().unwrap(), cluster.path().join("fault"));
    fs::write(&fault, "").unwrap();
    // The replica reads the clock to answer.
    cluster.status(3);
    fs::remove_file(&fault).unwrap();
    until("it has started again", || {
        let log = fs::read_to_string(cluster.path().join("node-3.log")).unwrap();
        assert_eq!(node.0.try_wait().unwrap(), None, "{log}");
        log.matches("started").count() > 1
    });
    cluster.await_role(3, Role::Voting);
}

/// The archive's thread keeps the node between two runs for seconds.
#[test]
fn a_node_that_is_told_to_stop_while_it_starts_again_stops() {
    let silent = TcpListener::bind("127.0.0.1:0").unwrap();
    let (mut node, cluster) = with_a_faulty_node("clock", |cluster| archive_at(cluster, 3, &silent));
    cluster.await_role(3, Role::Voting);
    let (_unanswered, fault) = (silent.accept().unwrap(), cluster.path().join("fault"));
    fs::write(&fault, "").unwrap();
    cluster.status(3);
    fs::remove_file(&fault).unwrap();
    // The replica reads the clock at least once a second, and then waits three for that thread.
    std::thread::sleep(Duration::from_millis(1500));
    kill_process(Pid::from_child(&node.0), Signal::TERM).unwrap();
    eventually("it stops", || node.0.try_wait().unwrap());
}

#[test]
fn a_node_whose_disk_hangs_says_so_and_catches_up_afterwards() {
    let (_node, cluster) = with_a_faulty_node("disk", |_| {});
    cluster.await_role(3, Role::Voting);
    let traffic = Traffic::start(&cluster, 3);
    fs::write(cluster.path().join("fault"), "").unwrap();
    until("it says so", || {
        let status = cluster.status(3);
        !status.ready && status.trouble.is_some_and(|trouble| trouble.contains("check its disk"))
    });
    fs::remove_file(cluster.path().join("fault")).unwrap();
    let saved = traffic.finish(&cluster);
    until("it is ready", || cluster.status(3).ready);
    cluster.assert_serves(3, &saved);
}
