//! The command is killed at each of its system calls on files and sockets in turn, or that call fails. `strace` does both.

use std::collections::BTreeMap;
use std::fs;
use std::process::{Command, Output};
use std::sync::Mutex;

use bytes::Bytes;
use serde_json::Value;

use crate::cluster::Cluster;
use crate::proxy;

const CALLS: &str = "%file,fsync,flock,fcntl,read,write,writev,getdents64,connect";

fn trace(cluster: &Cluster, option: &str, line: &str) -> Output {
    let mut strace = Command::new("strace");
    strace.args(["-o", "trace", "-e", option, env!("CARGO_BIN_EXE_epochal")]).args(line.split_whitespace());
    // The loader's search through Cargo's folders would be most of the calls.
    strace.current_dir(cluster.path()).env_remove("EPOCHAL_PROFILE").env_remove("LD_LIBRARY_PATH");
    strace.output().expect("strace is installed")
}

/// For each call that the command makes, the option that has this happen at it.
fn faults(cluster: &Cluster, line: &str, fault: &str) -> Vec<String> {
    assert!(trace(cluster, &format!("trace={CALLS}"), line).status.success());
    let mut counts = BTreeMap::<String, usize>::new();
    let inject = |line: &str| {
        let name = line.split_once('(')?.0;
        let nth = counts.entry(name.into()).and_modify(|nth| *nth += 1).or_insert(1);
        Some(format!("inject={name}:{}", fault.replace('N', &nth.to_string())))
    };
    let faults =
        Vec::from_iter(fs::read_to_string(cluster.path().join("trace")).unwrap().lines().filter_map(inject));
    assert!(faults.len() > 20);
    faults
}

fn balance(cluster: &Cluster) -> u64 {
    cluster.json("balance 1")["balance"].as_u64().unwrap()
}

fn a_key_pays_once_after(fault: &str) {
    let cluster = Cluster::running(&[1000], "");
    let pay =
        |key: &str| format!("transfer --from 0 --to 1 --amount 1 --idempotency-key {key} --timeout 10s");
    cluster.succeeds(&pay("first"));
    let faults = faults(&cluster, &pay("second"), fault);
    let mut before = balance(&cluster);
    for (nth, fault) in faults.iter().enumerate() {
        let pay = pay(&nth.to_string());
        let status = trace(&cluster, fault, &pay).status.code();
        let is_paid = balance(&cluster) > before;
        assert!(!(matches!(status, Some(1 | 2)) && is_paid), "with {fault}, a payment was called failed");
        assert!(status != Some(0) || is_paid, "with {fault}, a payment was called done");
        cluster.succeeds(&pay);
        let status = trace(&cluster, fault, &pay).status.code();
        assert!(!matches!(status, Some(1..=3)), "with {fault}, a rerun called a payment failed");
        before += 1;
        assert_eq!(balance(&cluster), before, "with {fault}");
    }
}

#[test]
fn a_key_pays_once_after_a_kill_at_any_system_call() {
    a_key_pays_once_after("signal=KILL:when=N");
}

#[test]
fn a_key_pays_once_after_a_failure_of_any_system_call() {
    a_key_pays_once_after("error=EIO:when=N");
}

/// The first proof that the stale node gives once this is emptied is the only one that it ever gives.
static STALE: Mutex<Option<Bytes>> = Mutex::new(None);

fn stale(method: &str, message: Bytes) -> Bytes {
    match method {
        "BalanceBatches" => {
            proxy::replay_balances(message, |batch| STALE.lock().unwrap().get_or_insert(batch).clone())
        }
        _ => message,
    }
}

#[test]
fn no_read_is_older_than_a_receipt_whichever_system_calls_fail() {
    let cluster = Cluster::running(&[1000], "");
    let pay = "transfer --from 0 --to 1 --amount 1 --timeout 10s --json";
    let read =
        format!("balance 1 --json --endpoint {},{}", proxy::start(&cluster, 0, stale), cluster.endpoint(0));
    let position = |out: &[u8]| serde_json::from_slice::<Value>(out).ok()?["position"].as_u64();
    let fall_behind = || {
        STALE.lock().unwrap().take();
        cluster.succeeds(&read);
    };
    cluster.succeeds(pay);
    // From one call on, every call of its kind fails.
    for fault in faults(&cluster, pay, "error=EIO:when=N+").iter().filter(|fault| !fault.contains("connect"))
    {
        if ["writev", "read"].iter().any(|on_sockets| fault.starts_with(&format!("inject={on_sockets}:"))) {
            continue;
        }
        fall_behind();
        let paid = position(&trace(&cluster, fault, pay).stdout);
        assert!(position(cluster.succeeds(&read).as_bytes()) >= paid, "after a payment with {fault}");
    }
    fall_behind();
    let paid = position(cluster.succeeds(pay).as_bytes());
    for fault in faults(&cluster, &read, "error=EIO:when=N") {
        let shown = position(&trace(&cluster, &fault, &read).stdout);
        assert!(shown.is_none() || shown >= paid, "with {fault}, it read at {shown:?} after {paid:?}");
    }
}

/// Whoever wrote the position may have been killed before it synced the folder, and a power loss would then undo it.
#[test]
fn a_position_that_is_already_in_the_file_is_synced_before_it_is_shown() {
    let cluster = Cluster::running(&[1000], "");
    cluster.succeeds("transfer --from 0 --to 1 --amount 1");
    assert!(trace(&cluster, "trace=fsync,write", "balance 1").status.success());
    let calls = fs::read_to_string(cluster.path().join("trace")).unwrap();
    let (before, _) = calls.split_once("write(1,").unwrap();
    assert!(before.contains("fsync("), "{calls}");
}

/// The first sync is the file's, and the second its folder's. Without that, a power loss could take a token that is already listed.
#[test]
fn a_new_credential_is_reported_only_once_its_file_and_its_folder_are_synced() {
    let cluster = Cluster::empty();
    for (nth, succeeds) in [(1, false), (2, false), (3, true)] {
        let fault = format!("inject=fsync:error=EIO:when={nth}");
        let output = trace(&cluster, &fault, &format!("credential payroll --out {nth}.token"));
        assert_eq!(output.status.success(), succeeds, "with {fault}");
    }
}
