//! The lab itself, on real validator processes. Nothing here depends on how fast they are, except for one promised limit
//! on a pause.

use std::collections::BTreeSet;
use std::fs;
use std::net::TcpListener;
use std::path::Path;
use std::process::{Command, Output, Stdio};
use std::sync::Once;
use std::time::{Duration, Instant, SystemTime};

use epochal_checker::Log;
use epochal_protocol::Entry;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};

const LAB: &str = env!("CARGO_BIN_EXE_epochal-lab");
const SMALL: &str = "--validators 4 --rate 100 --accounts 1000 --clients 10 --warm-up 1 --seed 1";

/// The lab, in `folder`, with these arguments.
fn lab(folder: &Path, arguments: &str) -> Command {
    // Cargo builds another package's binary only when it tests the whole workspace.
    static NODE: Once = Once::new();
    NODE.call_once(|| {
        if !Path::new(LAB).with_file_name("epochal").exists() {
            let profile = if cfg!(debug_assertions) { "dev" } else { "release" };
            let build = ["build", "--workspace", "--bin", "epochal", "--profile", profile];
            assert!(Command::new(env!("CARGO")).args(build).status().unwrap().success());
        }
    });
    let mut command = Command::new(LAB);
    command
        .current_dir(folder)
        .args(arguments.split_whitespace())
        .stdout(Stdio::piped())
        .stderr(Stdio::piped());
    command
}

fn write_events(folder: &Path, rows: &str) {
    fs::write(folder.join("events.csv"), format!("at_ms,action,validators,value\n{rows}")).unwrap();
}

fn stdout_of(output: Output) -> String {
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

fn summary_of(output: Output) -> Value {
    summary_of_any_verdict(&stdout_of(output))
}

/// The summary of a run that broke no promise, whether or not it passed.
fn summary_of_any_verdict(stdout: &str) -> Value {
    let summary: Value = serde_json::from_str(stdout.lines().last().unwrap()).unwrap();
    assert_eq!((&summary["violations"], &summary["unresolved"]), (&json!([]), &json!(0)));
    summary
}

fn column(path: &Path, nth: usize) -> Vec<String> {
    let text = fs::read_to_string(path).unwrap();
    text.lines().skip(1).map(|row| row.split(',').nth(nth).unwrap().to_owned()).collect()
}

#[test]
fn a_workload_is_replayed_through_faults_and_a_close_and_leaves_its_records() {
    let folder = tempfile::tempdir().unwrap();
    let (folder, out) = (folder.path(), folder.path().join("out"));
    let network =
        json!({"validators": 4, "stakes": [5, 5, 5, 5], "clients": 2, "accounts": 4, "balance": 10});
    fs::write(folder.join("network.json"), network.to_string()).unwrap();
    let trace = "at_us,client,op,from,to,amount\n0,0,transfer,0,1,7\n500000,1,transfer,3,2,11\n\
                 1000000,0,resend,,,\n1500000,1,transfer,2,3,1\n2000000,1,read,3,,\n";
    fs::write(folder.join("trace.csv"), trace).unwrap();
    write_events(folder, "100,kill,1,\n200,start,1,\n300,isolate,leader,\n900,heal,,\n1000,close-epoch,,\n");

    let summary = summary_of(lab(folder, "run --out out --workload .").output().unwrap());
    assert_eq!(column(&out.join("transfers.csv"), 9), ["settled", "insufficient_funds", "not_owner"]);
    assert_eq!(column(&out.join("reads.csv"), 6), ["10"]);
    assert_eq!(summary["handovers"][0]["epoch"], 2);
    assert_eq!((&summary["checked"]["whole_logs"], &summary["checked"]["resends"]), (&json!(4), &json!(1)));
    assert!(fs::read_to_string(out.join("report.html")).unwrap().contains("epoch 2"));
    assert!(!out.join("homes").exists() && !out.join("unfinished.json").exists());
}

#[test]
fn sums_at_the_edge_of_64_bits_and_unknown_accounts_are_judged_as_the_ledger_judges_them() {
    let folder = tempfile::tempdir().unwrap();
    let (folder, most) = (folder.path(), u64::MAX);
    let network =
        json!({"validators": 2, "stakes": [most, most], "clients": 1, "accounts": 2, "balance": most});
    fs::write(folder.join("network.json"), network.to_string()).unwrap();
    let trace =
        "at_us,client,op,from,to,amount\n0,0,transfer,0,1,7\n0,0,transfer,0,99,1\n0,0,transfer,0,0,9\n";
    fs::write(folder.join("trace.csv"), trace).unwrap();

    summary_of(lab(folder, "run --out out --workload .").output().unwrap());
    assert_eq!(column(&folder.join("out/transfers.csv"), 9), ["overflow", "unknown_account", "settled"]);
}

/// Runs these events, and checks which changes are reported as unmet, and how many joined and left at the first close.
fn assert_changes(rows: &str, unmet: &[(&str, u32)], joined_and_left: (u32, u32)) {
    let folder = tempfile::tempdir().unwrap();
    write_events(folder.path(), rows);
    let flags = format!("run --out out --seconds 2 --events events.csv {SMALL}");
    let output = lab(folder.path(), &flags).output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr).into_owned();
    assert_eq!(output.status.code(), Some(1), "a newcomer is missing: {said}");
    let summary = summary_of_any_verdict(&String::from_utf8_lossy(&output.stdout));
    assert_eq!(summary["failures"], json!([]));

    let reported = summary["unmet_changes"].as_array().unwrap().iter();
    let reported: Vec<_> = reported.map(|change| json!([change["action"], change["validator"]])).collect();
    assert_eq!(json!(reported), json!(unmet), "{said}");
    assert!(said.contains("Verdict: failed") && said.contains("`join 5` at"), "{said}");
    let handover = &summary["handovers"][0];
    assert_eq!(json!([handover["joined"], handover["left"]]), json!(joined_and_left), "{said}");
}

#[test]
fn a_change_that_never_took_effect_is_reported_and_the_others_are_not() {
    // Validator 5 is dead at the second roll call, and the last two rows come after it.
    let rows = "0,kill,4,\n0,start,4,\n0,lie,4,forge-reads\n0,join,4,700\n0,leave,3,\n0,stake,2,900\n\
                10000,close-epoch,,\n16000,join,5,1\n16000,kill,5,\n26000,close-epoch,,\n\
                32000,leave,3,\n32000,stake,1,5\n";
    assert_changes(rows, &[("join", 5), ("stake", 1)], (1, 1));
}

#[test]
fn a_run_in_which_only_a_change_of_stake_is_unmet_passes_and_says_so() {
    let folder = tempfile::tempdir().unwrap();
    write_events(folder.path(), "0,stake,1,5\n");
    let flags = format!("run --out out --seconds 2 --events events.csv {SMALL}");
    let output = lab(folder.path(), &flags).output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr).into_owned();
    assert!(said.contains("Verdict: no promise broken, but 1 of the changes"), "{said}");
    assert_eq!(summary_of(output)["unmet_changes"][0]["action"], "stake");
}

#[test]
fn a_leave_and_a_cut_that_wait_for_an_absent_newcomer_are_reported() {
    // Validator 5 is dead at the roll call, and the last two rows come after the only close.
    let rows = "0,kill,4,\n0,start,4,\n0,lie,4,forge-reads\n0,join,4,700\n0,join,5,1\n0,kill,5,\n0,leave,3,\n\
                0,stake,2,900\n10000,close-epoch,,\n16000,leave,3,\n16000,stake,1,5\n";
    let unmet = [("join", 4), ("join", 5), ("leave", 3), ("stake", 2), ("leave", 3), ("stake", 1)];
    assert_changes(rows, &unmet, (0, 0));
    // A join that could give no minority a third does not wait.
    assert_changes(&rows.replace("join,4,700", "join,4,100"), &unmet[1..], (1, 0));
}

#[test]
fn the_committee_is_changed_while_most_of_the_validators_that_the_events_name_are_not_running() {
    let folder = tempfile::tempdir().unwrap();
    write_events(folder.path(), "0,kill,3,\n500,join,4 5 6,100\n");
    let flags = format!("run --out out --seconds 2 --events events.csv {SMALL}");
    let output = lab(folder.path(), &flags).output().unwrap();
    let summary = summary_of_any_verdict(&String::from_utf8_lossy(&output.stdout));
    assert_eq!(summary["failures"], json!([]));
    let lacks_a_newcomer = summary["unmet_changes"] != json!([]);
    assert_eq!(output.status.code(), Some(lacks_a_newcomer.into()), "{summary}");
}

/// Runs two hosts of validators and one of load, with their results in the folders 0, 1 and 2, and merges those.
fn summary_of_split_run(folder: &Path, flags: &str) -> Value {
    // Listening on the port below a range keeps other runs of this test out of it.
    let claim =
        (11_000..16_000).step_by(50).find_map(|port| TcpListener::bind(("127.0.0.1", port)).ok()).unwrap();
    let (port, now) =
        (claim.local_addr().unwrap().port() + 1, SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs());
    let host = |index| {
        let split =
            format!("--hosts 127.0.0.1,127.0.0.1 --load-hosts 127.0.0.1 --port {port} --start-at {now}");
        let flags = format!("host {split} --index {index} --out {index} --events events.csv {SMALL} {flags}");
        lab(folder, &flags).spawn().unwrap()
    };
    for host in [0, 1, 2].map(host) {
        stdout_of(host.wait_with_output().unwrap());
    }
    summary_of(lab(folder, "merge 2").output().unwrap())
}

#[test]
fn a_split_run_is_gathered_on_one_host_and_merged_there() {
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    write_events(folder, "500,kill,leader,\n");
    let summary = summary_of_split_run(folder, "--seconds 2");
    assert_eq!(summary["checked"]["whole_logs"], 4);
    let killed = summary["events"][0]["validators"][0].as_u64().unwrap() as usize;
    let presence = column(&folder.join("2/validators.csv"), 1);
    assert!((0..4).all(|validator| validator == killed || presence[validator] == "1.00"), "{presence:?}");
    assert!(column(&folder.join("2/transfers.csv"), 5).iter().any(|due| due.starts_with('-')));
}

#[test]
fn a_bad_file_is_refused_with_its_line_number_before_anything_starts() {
    let folder = tempfile::tempdir().unwrap();
    write_events(folder.path(), "0,kill,1,\n5,kill,9,\n");
    let output = lab(folder.path(), "run --out out --events events.csv").output().unwrap();
    assert!(!output.status.success() && !folder.path().join("out").exists());
    assert!(String::from_utf8_lossy(&output.stderr).contains("events.csv: line 3: validator 9"));
}

#[test]
fn validators_and_cosigners_die_with_a_lab_that_is_killed() {
    let folder = tempfile::tempdir().unwrap();
    let out = folder.path().join("out").display().to_string();
    let processes = || {
        let commands = fs::read_dir("/proc")
            .unwrap()
            .filter_map(|entry| fs::read(entry.ok()?.path().join("cmdline")).ok());
        commands.filter(|command| String::from_utf8_lossy(command).contains(&format!("{out}/homes"))).count()
    };
    let wait_for = |count| {
        let give_up = Instant::now() + Duration::from_secs(120);
        while processes() != count {
            assert!(Instant::now() < give_up, "there are {} processes, not {count}", processes());
            std::thread::sleep(Duration::from_millis(20));
        }
    };
    let mut run = lab(folder.path(), &format!("run --out {out} --seconds 150 {SMALL}")).spawn().unwrap();
    wait_for(8);
    run.kill().unwrap();
    run.wait().unwrap();
    wait_for(0);
}

#[test]
fn a_validator_that_is_told_to_equivocate_loses_its_seat_and_breaks_no_promise() {
    let folder = tempfile::tempdir().unwrap();
    write_events(folder.path(), "0,lie,3,equivocate\n0,lie,3,forge-reads\n6000,close-epoch,,\n");
    let flags = format!("run --out out --seconds 7 --events events.csv {SMALL}");
    let summary = summary_of(lab(folder.path(), &flags).output().unwrap());
    assert_eq!(summary["handovers"][0]["left"], 1);
}

#[test]
fn a_validator_that_forges_reads_keeps_a_true_index_of_its_own() {
    let folder = tempfile::tempdir().unwrap();
    write_events(folder.path(), "0,lie,3,forge-reads\n");
    let flags = format!("run --out out --seconds 3 --statements --events events.csv {SMALL}");
    let summary = summary_of(lab(folder.path(), &flags).output().unwrap());
    assert_eq!(summary["failures"], json!([]));
}

#[test]
fn a_validator_that_loses_its_disk_and_keys_under_load_asks_for_a_close_and_completes_the_quorum() {
    let folder = tempfile::tempdir().unwrap();
    write_events(folder.path(), "1000,kill,1,\n1000,wipe,1,keys\n1500,start,1,\n9000,kill,2,\n");
    let flags = format!("run --out out --seconds 11 --rekey-interval 1 --events events.csv {SMALL}");
    let summary = summary_of(lab(folder.path(), &flags).output().unwrap());
    assert_eq!(summary["handovers"].as_array().unwrap().len(), 1, "{summary}");
}

#[test]
fn rude_clients_are_counted_apart_and_only_their_valid_calls_are_served() {
    for (case, is_valid) in
        [("many-keys", true), ("batches", true), ("reads", true), ("impersonation", false)]
    {
        let folder = tempfile::tempdir().unwrap();
        let flags =
            format!("run --out out {SMALL} --seconds 3 --rude {case} --rude-depth 64 --rude-rate 2000");
        let summary = summary_of(lab(folder.path(), &flags).output().unwrap());
        let count = if is_valid { "served_per_s" } else { "refused_per_s" };
        assert!(
            summary["rude"][count] != 0 && (is_valid || summary["rude"]["served_per_s"] == 0),
            "{summary}"
        );
        assert!(summary["offered_per_s"].as_f64().unwrap() < 200.0, "{summary}");
    }
}

#[test]
fn every_operation_on_money_is_judged_through_a_crash_and_a_close() {
    let folder = tempfile::tempdir().unwrap();
    write_events(folder.path(), "1000,kill,leader,\n1500,close-epoch,,\n");
    let flags = format!("run --out out --seconds 8 --two-phase 20 --events events.csv {SMALL}");
    let summary = summary_of(lab(folder.path(), &flags).output().unwrap());
    assert_eq!(summary["handovers"][0]["epoch"], 2);
    for kind in ["issue", "redeem", "hold", "accept", "reject", "expire", "return", "day_end"] {
        assert!(summary["two_phase"]["judged"][kind].is_u64(), "no {kind}: {summary}");
    }
}

#[test]
fn a_client_that_registers_during_a_run_is_numbered_after_the_rude_ones() {
    let folder = tempfile::tempdir().unwrap();
    let rude = "--rude many-keys --rude-depth 64 --rude-rate 200";
    let flags = format!("run --out out --seconds 3 --two-phase 5 {rude} {SMALL}");
    summary_of(lab(folder.path(), &flags).output().unwrap());
}

/// Runs these events on four validators of equal stake, at 200 transfers a second.
fn summary_among_equals(rows: &str, seconds: u32, flags: &str) -> Value {
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    let network =
        json!({"validators": 4, "stakes": [5, 5, 5, 5], "clients": 10, "accounts": 100, "balance": 1000});
    fs::write(folder.join("network.json"), network.to_string()).unwrap();
    let transfer = |nth: u32| format!("{},{},transfer,{},{},1\n", 5000 * nth, nth % 10, nth % 100, nth % 7);
    let trace: String = (0..200 * seconds).map(transfer).collect();
    fs::write(folder.join("trace.csv"), format!("at_us,client,op,from,to,amount\n{trace}")).unwrap();
    write_events(folder, rows);
    summary_of(lab(folder, &format!("run --out out --workload . {flags}")).output().unwrap())
}

#[test]
fn with_one_of_four_dead_a_restored_node_and_a_killed_or_restored_cosigner_stop_receipts_for_under_two_seconds()
 {
    let rows = "1000,backup,0,\n1000,backup-cosigner,2,\n2000,kill,3,\n\
                6000,kill,0,\n6000,restore,0,keys\n6000,start,0,\n\
                10000,kill-cosigner,1,\n10000,start-cosigner,1,\n\
                14000,kill-cosigner,2,\n14000,restore-cosigner,2,\n14000,start-cosigner,2,\n\
                18000,kill,1,\n18000,start,1,\n";
    let summary = summary_among_equals(rows, 22, "");
    assert!(summary["longest_gap_ms"].as_f64().unwrap() < 2000.0, "{summary}");
    assert_eq!(summary["handovers"], json!([]), "nobody needs a new key");
    let limited = |limit: &str| summary["limited"][limit].as_f64().unwrap();
    assert!(
        limited("leader_requests") + limited("leader_pace") > 0.0,
        "leaders have room to spare: {summary}"
    );
    assert_eq!([limited("leader_view_budget"), limited("leader_block_size")], [0.0; 2]);
    let (cosigner, whole) = (&summary["cosigner"], &summary["per_validator"]);
    for (part, whole) in
        [(&cosigner["cores"], &whole["cores"]), (&cosigner["max_rss_mib"], &summary["max_rss_mib"])]
    {
        assert!(0.0 < part.as_f64().unwrap() && part.as_f64() < whole.as_f64(), "{summary}");
    }
}

#[test]
fn a_quorum_that_needs_a_paused_cosigner_settles_nothing_until_it_resumes() {
    let rows = "0,kill,3,\n2000,pause-cosigner,0,\n6000,resume-cosigner,0,\n";
    let summary = summary_among_equals(rows, 8, "");
    assert!(summary["longest_gap_ms"].as_f64().unwrap() > 3000.0, "{summary}");
}

#[test]
fn a_validator_whose_cosigner_is_wiped_under_load_asks_for_a_close_and_completes_the_quorum() {
    let rows = "1000,kill-cosigner,1,\n1000,wipe-cosigner,1,\n1500,start-cosigner,1,\n9000,kill,2,\n";
    let summary = summary_among_equals(rows, 11, "--rekey-interval 1");
    assert_eq!(summary["handovers"].as_array().unwrap().len(), 1, "{summary}");
}

#[test]
fn slow_syncs_delay_every_transfer_if_each_quorum_has_a_slow_validator() {
    let folder = tempfile::tempdir().unwrap();
    // This builds the node, if need be.
    drop(lab(folder.path(), ""));
    let mut script = Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../bench/slow-syncs/run"));
    script.args(format!("--sync-ms 200 --slow 0 1 --repeats 1 --seconds 2 {SMALL}").split(' '));
    let printed = stdout_of(script.arg("--bin").arg(Path::new(LAB).parent().unwrap()).output().unwrap());
    let median: f64 = printed.trim().rsplit_once("median_p50_ms=").unwrap().1.parse().unwrap();
    assert!(median > 200.0, "{printed}");
}

#[test]
fn an_event_slows_the_syncs_of_a_node_and_of_a_cosigner_until_another_ends_that() {
    // Every quorum has validator 0 or 1. Nothing can commit while a sync takes this long.
    let rows = "2000,slow-syncs,0,4000\n2000,slow-syncs-cosigner,1,4000\n\
                4000,slow-syncs,0,0\n4000,slow-syncs-cosigner,1,0\n";
    let summary = summary_among_equals(rows, 20, "");
    assert!(summary["longest_gap_ms"].as_f64().unwrap() > 3000.0, "{summary}");
    assert!(summary["p50_ms"].as_f64().unwrap() < 4000.0, "{summary}");
}

#[test]
fn nodes_keep_an_index_of_statements_only_if_the_run_asks_for_it() {
    assert!(summary_among_equals("", 2, "--statements")["statements_lag"].is_u64());
    assert!(summary_among_equals("", 1, "")["statements_lag"].is_null());
}

/// What a run that gave no verdict has left.
fn unfinished(folder: &Path, output: &Output) -> Value {
    assert_eq!(output.status.code(), Some(2), "{}", String::from_utf8_lossy(&output.stderr));
    assert!(!folder.join("out/summary.json").exists());
    serde_json::from_slice(&fs::read(folder.join("out/unfinished.json")).unwrap()).unwrap()
}

#[test]
fn a_run_whose_validators_cannot_start_repeats_their_words_and_leaves_no_earlier_summary() {
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    fs::create_dir(folder.join("out")).unwrap();
    fs::write(folder.join("out/summary.json"), "{}").unwrap();
    // The shell takes the subcommand for the name of a script.
    for subcommand in ["node", "cosigner"] {
        fs::write(folder.join(subcommand), "echo the disk is full; exit 1").unwrap();
    }
    let output = lab(folder, &format!("run --out out --epochal /bin/sh {SMALL}")).output().unwrap();
    let left = unfinished(folder, &output);
    assert_eq!(left["stage"], "waiting for the validators to be ready");
    assert!(left["error"].as_str().unwrap().ends_with("did not start: the disk is full"), "{left}");
}

#[test]
fn a_run_that_is_terminated_under_load_keeps_what_it_has_measured() {
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    let mut run = lab(folder, &format!("run --out out --seconds 150 {SMALL}")).spawn().unwrap();
    let has_settled = |row: &str| {
        let cell = |nth| row.split(',').nth(nth).and_then(|cell| cell.parse::<i64>().ok());
        cell(0) > Some(1) && cell(2) > Some(0)
    };
    while !fs::read_to_string(folder.join("out/progress.csv")).unwrap_or_default().lines().any(has_settled) {
        assert_eq!(run.try_wait().unwrap(), None);
        std::thread::sleep(Duration::from_millis(50));
    }
    kill_process(Pid::from_child(&run), Signal::TERM).unwrap();

    let left = unfinished(folder, &run.wait_with_output().unwrap());
    assert_eq!((&left["stage"], &left["error"]), (&json!("offering the load"), &json!("terminated")));
    assert!(left["unchecked"]["settled_per_s"].as_f64().unwrap() > 0.0, "{left}");
    assert!(column(&folder.join("out/timeline.csv"), 0).contains(&"1".into()));
}

/// Makes a run through a crash, a storm and a close, in which some transfers that share a request are refused and some made.
fn transfers_per_signature(flags: &str) -> f64 {
    let folder = tempfile::tempdir().unwrap();
    write_events(folder.path(), "1000,kill,leader,\n1500,close-epoch,,\n");
    let load = "--rate 2000 --accounts 1000 --clients 4 --seed 1 --seconds 4 --storm 1:2:50";
    let mut run = lab(folder.path(), &format!("run --out out --events events.csv {load} {flags}"));
    let summary = summary_of(run.output().unwrap());
    assert!(summary["checked"]["resends"] != 0, "{summary}");
    let table = folder.path().join("out/transfers.csv");
    let rows: Vec<_> = column(&table, 9).into_iter().zip(column(&table, 11)).collect();
    for wanted in ["settled", "insufficient_funds"] {
        assert!(rows.iter().any(|(outcome, index)| outcome == wanted && index != "0"), "none is {wanted}");
    }
    summary["transfers_per_signature"].as_f64().unwrap()
}

#[test]
fn bundled_transfers_are_judged_one_by_one() {
    assert!(transfers_per_signature("--bundle-ms 50") > 2.0);
}

#[test]
fn the_transfers_of_full_requests_are_judged_one_by_one() {
    assert_eq!(transfers_per_signature("--transfers-per-request 100"), 100.0);
}

#[test]
fn the_wait_for_a_bundle_counts_as_latency() {
    // Each client has a transfer due every 50 ms, so they wait for 500 ms on average.
    let summary = summary_among_equals("", 4, "--bundle-ms 1000");
    assert!(summary["p50_ms"].as_f64().unwrap() > 400.0, "{summary}");
}

#[test]
fn a_deployed_split_run_has_each_cosigner_on_the_other_host_and_seats_a_newcomer() {
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    write_events(folder, "0,join,4,1000\n200,kill-cosigner,1,\n700,start-cosigner,1,\n4000,close-epoch,,\n");
    let summary = summary_of_split_run(folder, "--seconds 6 --deployed");
    assert_eq!(summary["handovers"][0]["joined"], 1);
    for validator in 0..5 {
        let log = |host: u32, part: &str| folder.join(format!("{host}/logs/{part}-{validator}.log")).exists();
        let (own, other) = (validator % 2, 1 - validator % 2);
        assert!(log(own, "validator") && log(other, "cosigner") && !log(own, "cosigner"), "{validator}");
    }
    let memory = column(&folder.join("2/validators.csv"), 10);
    assert!(memory.len() == 5 && memory.iter().all(|of_cosigner| of_cosigner != "0"), "{memory:?}");
}

#[test]
fn a_deployed_run_serves_only_tls_archives_and_reports_its_lags_and_its_changes_of_leader() {
    let folder = tempfile::tempdir().unwrap();
    let (folder, home) = (folder.path(), folder.path().join("out/homes/0"));
    write_events(folder, "1000,kill,3,\n2000,close-epoch,,\n");
    // The roll call waits two seconds for the dead member, and only a close within the load is counted.
    let flags = format!(
        "run --out out --seconds 12 --events events.csv --term 3 --deployed --keyed --segment-kib 64 --keep {SMALL}"
    );
    let summary = summary_of(lab(folder, &flags).output().unwrap());

    assert!(summary["index_lag_ms"].is_number() && summary["archive_lag_ms"].is_number(), "{summary}");
    let changes = &summary["leader_changes"];
    assert!(changes["epoch_closed"] == 1 && changes["total"].as_u64() > Some(1), "{changes}");
    let config = fs::read_to_string(home.join("config.toml")).unwrap();
    for setting in ["localnet = false", "[api_tls]", "keep_segments = 2"] {
        assert!(config.contains(setting), "{config}");
    }
    let mut archived = fs::read_dir(home.join("archive")).unwrap().map(|file| file.unwrap().file_name());
    assert!(archived.any(|name| name.to_string_lossy().starts_with("log-")));
}

#[test]
fn a_keyed_run_gives_each_request_a_tag_of_its_own() {
    let folder = tempfile::tempdir().unwrap();
    write_events(folder.path(), "");
    let summary = summary_of_split_run(folder.path(), "--seconds 1 --keyed");
    let log = Log::in_file(fs::File::open(folder.path().join("2/log.bin")).unwrap()).unwrap();
    let tag =
        |entry: Entry| entry.request().and_then(|(request, _)| Some((request.id().sender, request.tag()?)));
    assert_eq!(summary["checked"]["transfers"], BTreeSet::from_iter(log.entries().filter_map(tag)).len());
}

#[test]
fn the_bulk_sender_gets_every_receipt_through_a_crash_a_freeze_and_a_close() {
    send_in_bulk_through_faults("--bulk");
}

#[test]
fn the_sdks_bulk_call_gets_every_receipt_through_a_crash_a_freeze_and_a_close() {
    send_in_bulk_through_faults("--bulk --share-clients");
}

fn send_in_bulk_through_faults(sender: &str) {
    let folder = tempfile::tempdir().unwrap();
    write_events(folder.path(), "300,kill,1,\n1000,start,1,\n2500,close-epoch,,\n4000,pause,2,\n");
    let flags = format!(
        "run --out out --seconds 5 --events events.csv {sender} --deployed --transfers-per-request 3 {SMALL}"
    );
    let summary = summary_of(lab(folder.path(), &flags).output().unwrap());
    assert_eq!((&summary["handovers"][0]["epoch"], &summary["checked"]["reads"]), (&json!(2), &json!(0)));
    assert!(
        summary["checked"]["transfers"].as_u64() > Some(300) && summary["retries"].as_u64() > Some(0),
        "{summary}"
    );
}

#[test]
fn a_traced_run_follows_its_sample_of_transfers_through_every_stage() {
    let folder = tempfile::tempdir().unwrap();
    let flags =
        "--validators 4 --rate 2000 --accounts 1000 --warm-up 1 --seconds 3 --round-trip-ms 40 --trace";
    summary_of(lab(folder.path(), &format!("run --out out --seed 1 {flags}")).output().unwrap());
    let tables = fs::read_to_string(folder.path().join("out/time.md")).unwrap();
    let first_cell = |name: &str| {
        let row = tables.lines().find_map(|line| line.strip_prefix(&format!("| {name} | "))).unwrap();
        row.split(' ').next().unwrap().parse::<f64>().unwrap()
    };
    // A certificate takes a hop between sites, however fast the machine is.
    assert!(first_cell("Until the block is certified") >= 20.0, "{tables}");
    assert!(first_cell("In all") > first_cell("Until the block is certified"), "{tables}");
    assert!(first_cell("Has committed it") > first_cell("Has the header"), "{tables}");
    assert!(first_cell("all") > 0.0, "{tables}");
}

#[test]
fn a_split_run_that_would_be_founded_long_ago_is_refused_at_once() {
    let folder = tempfile::tempdir().unwrap();
    let flags = format!("host --hosts 127.0.0.1 --index 0 --start-at 1700000000 --out out {SMALL}");
    let output = lab(folder.path(), &flags).output().unwrap();
    assert_eq!(output.status.code(), Some(2));
    assert!(String::from_utf8_lossy(&output.stderr).contains("--start-at is over a day ago"));
}
