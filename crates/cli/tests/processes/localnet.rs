//! The README's first command.

use std::io::{BufRead, BufReader};
use std::net::TcpStream;
use std::os::fd::AsRawFd;
use std::path::Path;
use std::process::{Command, Stdio};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tempfile::TempDir;

use crate::command::{Child, epochal, eventually, fails, json, own_address, run, succeeds, until};

#[test]
fn once_settles_a_transfer_and_a_second_run_resumes_the_same_log() {
    let folder = TempDir::new().unwrap();
    let (status, out, err) = run(folder.path(), &format!("localnet --once --listen {}:17200", own_address()));
    assert_eq!(status, 0, "{out}{err}");
    assert_eq!(out.matches("  validator ").count(), 4, "{out}");
    assert!(out.contains("Verified receipt: epoch 1, position 1") && err.contains("balance 1"), "{out}{err}");

    assert!(succeeds(folder.path(), "localnet --once").contains("client:0 #1 pays"));
    fails(folder.path(), "localnet --once --validators 5", 1, "with 4 validators");
}

/// N1103.
#[test]
fn port_0_is_refused_before_anything_is_made() {
    let folder = TempDir::new().unwrap();
    fails(folder.path(), &format!("localnet --once --listen {}:0", own_address()), 2, "a port other than 0");
    assert!(!folder.path().join("localnet").exists());
}

/// Returns once the first transfer has settled, with the validators' API addresses and the suggested commands.
pub fn start(folder: &Path) -> (Child, Vec<String>, String) {
    let (child, validators, suggestions) = start_in_full(folder);
    let apis = validators.iter().map(|one| one["api"].as_str().unwrap().replace("http://", ""));
    (child, apis.collect(), suggestions)
}

/// The same with all that it says of each validator.
pub fn start_in_full(folder: &Path) -> (Child, Vec<Value>, String) {
    start_with(folder, "")
}

/// The same with more options.
pub fn start_with(folder: &Path, options: &str) -> (Child, Vec<Value>, String) {
    let mut command = epochal(folder, &format!("localnet --json --listen {}:17200 {options}", own_address()));
    let (remarks, stderr) = std::io::pipe().unwrap();
    let mut child = Child(command.stdout(Stdio::piped()).stderr(stderr).spawn().unwrap());
    drop(command);
    let parse = |line: std::io::Result<String>| serde_json::from_str::<Value>(&line.unwrap()).unwrap();
    let started = BufReader::new(child.0.stdout.as_mut().unwrap()).lines().map(parse).next();
    let started =
        started.unwrap_or_else(|| panic!("it did not start: {:?}", std::io::read_to_string(&remarks)));
    let validators = started["validators"].as_array().unwrap().clone();
    let suggestions = BufReader::new(remarks).lines().map(parse).nth(1).unwrap();
    (child, validators, suggestions["remark"].as_str().unwrap_or_else(|| panic!("{suggestions}")).into())
}

#[test]
fn the_suggested_commands_work_and_ctrl_c_stops_every_validator() {
    let folder = TempDir::new().unwrap();
    let (mut localnet, apis, suggestions) = start(folder.path());
    let commands: Vec<_> = suggestions
        .lines()
        .filter_map(|line| line.trim().strip_prefix(env!("CARGO_BIN_EXE_epochal")))
        .collect();
    assert!(commands.len() > 3);
    for command in commands {
        succeeds(folder.path(), &command.replace("--follow", "--follow --limit 2"));
    }
    assert_eq!(json(folder.path(), "balance 1")["balance"], 1_000_350);

    kill_process(Pid::from_child(&localnet.0), Signal::INT).unwrap();
    assert!(eventually("it stops", || localnet.0.try_wait().unwrap()).success());
    assert!(apis.iter().all(|api| TcpStream::connect(api).is_err()));
}

#[test]
fn no_validator_outlives_a_localnet_that_is_killed() {
    let folder = TempDir::new().unwrap();
    let (localnet, apis, _) = start(folder.path());
    drop(localnet);
    until("the validators stop", || apis.iter().all(|api| TcpStream::connect(api).is_err()));
}

#[test]
fn a_localnet_starts_though_its_program_has_been_replaced() {
    let (folder, beside) = (TempDir::new().unwrap(), TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap());
    let link = beside.path().join("epochal");
    std::fs::hard_link(env!("CARGO_BIN_EXE_epochal"), &link).unwrap();
    let program = std::fs::File::open(&link).unwrap();
    std::fs::remove_file(link).unwrap();
    let mut command = Command::new(format!("/proc/{}/fd/{}", std::process::id(), program.as_raw_fd()));
    command.args([
        "localnet",
        "--once",
        "--validators",
        "1",
        "--listen",
        &format!("{}:17200", own_address()),
    ]);
    let output = command.current_dir(&folder).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}
