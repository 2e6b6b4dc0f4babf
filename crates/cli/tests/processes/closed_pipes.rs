//! A reader that has gone changes neither what a command does nor its exit status.

use std::fs;

use crate::cluster::Cluster;
use crate::command::{Child, epochal, eventually};

/// The exit status of a command whose output nobody reads.
fn unread(cluster: &Cluster, line: &str) -> Option<i32> {
    let writer = std::io::pipe().unwrap().1;
    let mut command = Child(epochal(cluster.path(), line).stdout(writer).spawn().unwrap());
    eventually("the command ends", || command.0.try_wait().unwrap()).code()
}

#[test]
fn a_payroll_whose_last_line_nobody_reads_does_not_swallow_the_next() {
    let cluster = Cluster::running(&[1000], "");
    fs::write(cluster.path().join("wages.csv"), "from,to,amount\n0,1,0.07\n").unwrap();
    let pay = "transfer --batch wages.csv --results results.csv";
    assert_eq!(unread(&cluster, pay), Some(0));
    cluster.fails(pay, 1, "which is finished");
}

#[test]
fn following_the_log_ends_when_its_reader_goes() {
    let cluster = Cluster::running(&[1000], "");
    cluster.succeeds("transfer --from 0 --to 1 --amount 0.07");
    assert_eq!(unread(&cluster, "log --follow"), Some(0));
}
