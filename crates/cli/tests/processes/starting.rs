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
