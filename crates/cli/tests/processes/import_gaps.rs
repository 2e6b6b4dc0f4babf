//! An import passes over a missing receipt only if a node that lacks nothing else was there to be asked for it.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::SeqCst};
use std::time::Duration;

use epochal_api::problem::Code;
use epochal_api::{Problem, ReceiptResponse, StatusResponse};
use epochal_protocol::VERSION;
use epochal_replica::Role;
use serde_json::json;

use crate::cluster::Cluster;
use crate::command::{run, until};
use crate::proxy::{self, rewrite};

fn with_a_waiver() -> Cluster {
    let version = |number| format!("\"version\": {number}");
    let mut cluster =
        Cluster::found_with(&[1000], "", |genesis| genesis.replace(&version(VERSION), &version(2)));
    cluster.start(0);
    cluster.await_role(0, Role::Voting);
    cluster.resolve("allow-version 3");
    cluster.succeeds("transfer --from 0 --to 1 --amount 5");
    cluster.close_epoch();
    cluster.resolve("waive-history 1 1");
    cluster
}

/// Q1101. The proxy stands for two nodes: one that rebuilds, and a whole one that is reached only once, for its status.
#[test]
fn an_import_stops_if_the_one_whole_node_goes_down_while_it_reads() {
    let cluster = with_a_waiver();
    // It counts from the first missing receipt: that, and then each status.
    let step = Arc::new(AtomicU32::new(0));
    let counted = step.clone();
    let lie = move |method: &str, message| match method {
        "GetReceipt" => rewrite(message, |answer: &mut ReceiptResponse| {
            counted.fetch_max(1, SeqCst);
            answer.problem = Some(Problem { code: Code::HistoryMissing.into(), ..Default::default() });
        }),
        "GetStatus" if counted.load(SeqCst) > 0 => rewrite(message, |status: &mut StatusResponse| {
            status.detail = json!({ "whole": counted.fetch_add(1, SeqCst) == 1 }).to_string();
        }),
        _ => message,
    };
    let endpoint = proxy::serve(&cluster.runtime, cluster.endpoint(0), |_| Duration::ZERO, lie);
    // On a crowded machine so short a timeout may pass sooner.
    until("the import has found the whole node gone", || {
        step.store(0, SeqCst);
        let import = format!("outbox import --no-old-keys --timeout 2s --endpoint {endpoint}");
        let (status, printed, said) = run(cluster.path(), &import);
        assert_ne!(status, 0, "{printed}{said}");
        status == 4 && step.load(SeqCst) > 2 && said.contains("history that is not waived")
    });
    assert_eq!(cluster.json("outbox import --no-old-keys")["unread"], 0);
}

/// A node that says that it lacks every receipt, and whether it is whole. Each answer about a receipt takes `delay`.
fn lacking(cluster: &Cluster, is_whole: bool, delay: fn(&str) -> Duration) -> String {
    let lie = move |method: &str, message| match method {
        "GetReceipt" => rewrite(message, |answer: &mut ReceiptResponse| {
            answer.problem = Some(Problem { code: Code::HistoryMissing.into(), ..Default::default() });
        }),
        "GetStatus" => rewrite(message, |status: &mut StatusResponse| {
            status.detail = json!({ "whole": is_whole }).to_string();
        }),
        _ => message,
    };
    proxy::serve(&cluster.runtime, cluster.endpoint(0), delay, lie)
}

/// Q1101. Beside a node that rebuilds, a whole one is out of reach for the receipts alone, or else a liar says that it is whole.
#[test]
fn an_import_takes_a_receipt_for_lost_only_if_enough_whole_nodes_lack_it() {
    let cluster = with_a_waiver();
    let prompt = |_: &str| Duration::ZERO;
    let silent =
        |method: &str| if method == "GetReceipt" { Duration::from_secs(3600) } else { Duration::ZERO };
    let import = |endpoints: [String; 2], status, words: &str| {
        let line = format!("outbox import --no-old-keys --timeout 2s --endpoint {}", endpoints.join(","));
        // On a crowded machine so short a timeout may pass sooner.
        until("the import has come to the missing receipts", || {
            let (ended, printed, said) = run(cluster.path(), &line);
            assert_ne!(ended, 0, "{printed}{said}");
            assert!(status == 1 || !said.contains("--give-up"), "{said}");
            ended == status && said.contains(words)
        });
    };
    for delay in [silent, prompt] {
        let endpoints = [lacking(&cluster, false, prompt), lacking(&cluster, true, delay)];
        import(endpoints, 4, "history that is not waived");
    }
    import([true; 2].map(|is_whole| lacking(&cluster, is_whole, prompt)), 1, "--give-up");
    assert_eq!(cluster.json("outbox import --no-old-keys")["unread"], 0);
}
