//! A server whose start goes wrong.

use epochal_node::{Config, CosignerConfig, LogFormat};

use crate::cluster::Cluster;
use crate::command;

#[test]
fn a_json_log_says_in_json_why_its_server_stopped() {
    let cluster = Cluster::running(&[1000], "");
    let (log_format, node, cosigner) = (LogFormat::Json, cluster.home(0), cluster.cosigner(0));
    node.set_config(&Config { log_format, ..node.config().unwrap() }).unwrap();
    cosigner.set_config(&CosignerConfig { log_format, ..cosigner.config().unwrap() }).unwrap();
    for second in ["node --home node-0", "cosigner --home cosigner-0"] {
        let (status, _, log) = command::run(cluster.path(), second);
        let lines: Vec<serde_json::Value> =
            log.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
        assert!(status == 1 && lines.last().unwrap()["message"].to_string().contains("in use"), "{log}");
    }
}

/// The signal comes while the program is being loaded. The node should get as far as finding that it has no home.
#[test]
#[epochal_known_bug::known_bug("K233", fails_with = "SIGHUP killed it")]
fn a_reload_that_comes_as_a_node_starts_does_not_kill_it() {
    let cluster = Cluster::empty();
    let early = cluster.compile(
        "#include <signal.h>\n__attribute__((constructor)) void early(void) { signal(SIGHUP, SIG_DFL); raise(SIGHUP); }",
    );
    let status = command::epochal(cluster.path(), "node --home none").env("LD_PRELOAD", early).status();
    assert_eq!(status.unwrap().code(), Some(1), "SIGHUP killed it");
}

#[test]
fn the_units_reload_spares_a_node_that_is_being_loaded_and_is_heard_by_one_that_runs() {
    let unit = include_str!("../../../../deploy/epochal.service");
    let (name, _) = unit.split_once("ExecReload=/bin/kill -").unwrap().1.split_once(' ').unwrap();
    let cluster = Cluster::running(&[1000], "");
    let early = cluster.compile(&format!(
        "#include <signal.h>\n__attribute__((constructor)) void early(void) {{ signal(SIG{name}, SIG_DFL); raise(SIG{name}); }}"
    ));
    let status = command::epochal(cluster.path(), "node --home none").env("LD_PRELOAD", early).status();
    assert_eq!(status.unwrap().code(), Some(1), "the reload killed it");

    let signal: nix::sys::signal::Signal = format!("SIG{name}").parse().unwrap();
    let shown = std::fs::read_to_string(format!("/proc/{}/status", cluster.pid(0))).unwrap();
    let caught = shown.lines().find_map(|line| line.strip_prefix("SigCgt:")).unwrap();
    assert_eq!(u64::from_str_radix(caught.trim(), 16).unwrap() >> (signal as u32 - 1) & 1, 1);
}

#[test]
fn a_reload_does_not_kill_a_cosigner() {
    let cluster = Cluster::running(&[1000], "");
    cluster.signal_cosigner(0, rustix::process::Signal::HUP);
    cluster.succeeds("transfer --from 0 --to 1 --amount 5");
}
