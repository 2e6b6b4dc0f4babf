//! A batch of many requests is checked whole, and pays each row once through kills.

use std::collections::BTreeSet;
use std::fs;
use std::process::Stdio;

use crate::cluster::Cluster;
use crate::command::{Child, epochal, until};

const PAY: &str = "transfer --batch payroll.csv";

/// Rows of one cent each to account 1, and then that last row.
fn save(cluster: &Cluster, name: &str, rows: usize, last: &str) {
    fs::write(cluster.path().join(name), format!("from,to,amount\n{}{last}\n", "0,1,0.01\n".repeat(rows)))
        .unwrap();
}

fn paid(cluster: &Cluster) -> u64 {
    cluster.json("balance 1")["balance"].as_u64().unwrap() - 1_000_000
}

/// Runs the command until the outbox has so many signed parts, and kills it.
fn kill_at(cluster: &Cluster, line: &str, parts: usize) {
    let _child = Child(epochal(cluster.path(), line).stderr(Stdio::null()).spawn().unwrap());
    until("parts are signed", || {
        let folders = fs::read_dir(cluster.path().join("outbox")).into_iter().flatten().flatten();
        let files = folders.flat_map(|folder| fs::read_dir(folder.path()).unwrap().flatten());
        files.filter(|file| file.path().extension().is_some_and(|it| it == "request")).count() >= parts
    });
}

#[test]
fn nothing_is_paid_unless_the_whole_file_passes() {
    let cluster = Cluster::running(&[1000], "");
    for (last, options, cause) in [
        ("0,1,100", "", "line 3002: `100` could be"),
        ("0,EP95-2,1.00", "", "line 3002: in the column `to`, the check digits"),
        ("4,1,1.00", "", "account 4 belongs to client 1"),
        ("0,1,9970.01", "", "it pays 10000.01 EUR from account 0, which holds 10000.00 EUR"),
        ("0,1,1.00", "--total 31.01", "it has 3001 transfer(s), for 31.00 EUR"),
        ("0,1,1.00", "--total 3100", "could be in major or in minor units"),
        ("2,2,1.00", "--total 30.00EUR", "for 30.00 EUR and 1.00 USD"),
        ("0,1,1.00", "--results client-0.key", "is left as it is"),
    ] {
        save(&cluster, "payroll.csv", 3000, last);
        cluster.fails(&format!("{PAY} {options}"), 1, cause);
    }
    assert!(cluster.succeeds(&format!("{PAY} --dry-run")).contains("3001 transfer(s), for 31.00 EUR"));
    assert_eq!(paid(&cluster), 0);
    cluster.succeeds(&format!("{PAY} --total 31.00"));
    assert_eq!(paid(&cluster), 3100);
}

/// S601.
#[test]
fn a_payroll_is_paid_from_anothers_account_if_all_of_it_is_allowed() {
    let cluster = Cluster::running(&[1000], "");
    let pay = format!("{PAY} --as 1 --key client-1.key");
    save(&cluster, "payroll.csv", 3000, "0,1,1.00");
    for (each, daily, cause) in [
        ("0.99", "31.00", "1.00 EUR from account 0 in one row, for which the allowance leaves 0.99 EUR"),
        ("1.00", "30.99", "31.00 EUR from account 0 today, for which the allowance leaves 30.99 EUR"),
    ] {
        cluster.succeeds(&format!("limit allow 0 --client 1 --per-payment {each} --per-day {daily}"));
        cluster.fails(&pay, 1, cause);
    }
    cluster.succeeds("limit allow 0 --client 1 --per-payment 1.00 --per-day 31.00");
    cluster.succeeds(&format!("{pay} --dry-run"));
    cluster.succeeds(&pay);
    assert_eq!(paid(&cluster), 3100);
    cluster.fails(&format!("{pay} --idempotency-key again"), 1, "the allowance leaves 0.00 EUR");
}

/// S601.
#[test]
fn a_treasury_sweeps_anothers_account_in_a_payroll() {
    let cluster = Cluster::running(&[1000], "");
    cluster.as_operator(0, "limit set-treasury 0");
    fs::write(cluster.path().join("payroll.csv"), format!("from,to,amount\n{}", "4,1,0.01\n".repeat(1025)))
        .unwrap();
    cluster.succeeds(PAY);
    assert_eq!(paid(&cluster), 1025);
}

/// S624. Account 1 is the treasury's own, and account 5 is not.
#[test]
fn a_treasurys_allowance_must_cover_its_rows_to_others_and_no_more() {
    let cluster = Cluster::running(&[1000], "");
    cluster.as_operator(0, "limit set-treasury 0");
    let rows = format!("from,to,amount\n4,1,50.00\n{}", "4,5,0.01\n".repeat(1025));
    fs::write(cluster.path().join("payroll.csv"), rows).unwrap();
    let allow = "limit allow 4 --client 0 --as 1 --key client-1.key --per-payment 0.01 --per-day";
    cluster.succeeds(&format!("{allow} 10.24"));
    cluster.fails(PAY, 1, "10.25 EUR from account 4 today, for which the allowance leaves 10.24 EUR");
    cluster.succeeds(&format!("{allow} 10.25"));
    cluster.succeeds(PAY);
    assert_eq!(paid(&cluster), 5000);
}

/// S641.
#[test]
fn a_paid_payroll_needs_no_allowance_in_a_new_folder() {
    let cluster = Cluster::running(&[1000], "");
    let pay = format!("{PAY} --as 1 --key client-1.key --idempotency-key march");
    save(&cluster, "payroll.csv", 1024, "0,1,1.00");
    cluster.succeeds("limit allow 0 --client 1 --per-payment 1.00 --per-day 31.00");
    cluster.succeeds(&pay);
    cluster.succeeds("limit revoke 0 --client 1");
    fs::remove_dir_all(cluster.path().join("outbox")).unwrap();
    cluster.succeeds(&pay);
    assert_eq!(paid(&cluster), 1124);
}

#[test]
fn a_payroll_that_is_killed_again_and_again_pays_each_row_once() {
    const ROWS: usize = 200_000;
    let mut cluster = Cluster::running(&[1000; 4], "");
    save(&cluster, "payroll.csv", ROWS, "0,99,5.00");
    for parts in [1, 20, 32, 33, 64, 70] {
        kill_at(&cluster, PAY, parts);
        // It takes a sequence that a part may have been signed for.
        cluster.succeeds("transfer --from 2 --to 2 --amount 1.00");
    }
    cluster.kill(0);
    kill_at(&cluster, PAY, 128);
    cluster.fails(PAY, 5, "Paid 200000 of 200001 transfer(s), for 2000.00 EUR");
    assert_eq!(paid(&cluster), ROWS as u64);

    let results = fs::read_to_string(cluster.path().join("payroll.results.csv")).unwrap();
    let ids = BTreeSet::from_iter(results.lines().filter_map(|row| Some(row.split_once(",paid,")?.1)));
    let last = results.lines().last().unwrap();
    assert_eq!(ids.len(), ROWS);
    assert!(
        last.starts_with("200002,EP98-0,EP92-99,5.00,EUR,") && last.ends_with(",unknown_account,"),
        "{last}"
    );
    cluster.fails(PAY, 1, "which is finished");
    assert_eq!(paid(&cluster), ROWS as u64);
}

#[test]
fn a_file_that_was_edited_or_renamed_after_a_kill_is_refused() {
    let cluster = Cluster::running(&[1000], "");
    save(&cluster, "payroll.csv", 200_000, "0,1,1.00");
    kill_at(&cluster, PAY, 2);
    for (name, rows, last, options, status, cause) in [
        ("payroll.csv", 200_000, "0,1,1.01", "", 4, "the file has changed"),
        ("payroll.csv", 10, "", "", 4, "have changed"),
        ("payroll.csv", 10, "0,1,x", "", 4, "is not finished"),
        ("copy.csv", 200_000, "0,1,1.00", "", 1, "finish that one"),
        ("copy.csv", 200_000, "0,1,1.00", "--idempotency-key march", 1, "finish that one"),
        ("mended.csv", 200_000, "0,1,1.01", "", 1, "is not finished"),
    ] {
        save(&cluster, name, rows, last);
        cluster.fails(&format!("transfer --batch {name} {options}"), status, cause);
    }
    save(&cluster, "payroll.csv", 200_000, "0,1,1.0\r\n,,");
    // Saving it in another way changes no row, but next month's like file would look the same.
    cluster.fails(PAY, 4, "has paid 200001 of 200001 transfer(s)");
    assert_eq!(paid(&cluster), 200_100);
}

#[test]
fn an_idempotency_key_pays_once_whatever_the_length_of_the_file() {
    let cluster = Cluster::running(&[1000], "");
    let keyed = |key: &str| format!("{PAY} --idempotency-key {key}");
    save(&cluster, "payroll.csv", 10, "");
    cluster.succeeds(&keyed("short"));
    cluster.succeeds(&keyed("short --results results.csv"));
    save(&cluster, "payroll.csv", 2000, "");
    cluster.fails(&keyed("short"), 1, "the file has changed");
    let mut racing = [(); 2].map(|()| Child(epochal(cluster.path(), &keyed("march")).spawn().unwrap()));
    assert!(racing.iter_mut().all(|child| child.0.wait().unwrap().success()));
    cluster.succeeds(&keyed("march"));
    cluster.succeeds(&keyed("april"));
    save(&cluster, "payroll.csv", 10, "");
    cluster.fails(&keyed("march"), 1, "already used");
    assert_eq!(paid(&cluster), 4010);
}
