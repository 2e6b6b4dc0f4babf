//! Records the commit, since a figure means little without it and the hosts of a run may have no git.
//! It also builds the library that slows syncs.

use std::process::Command;

fn git(arguments: &[&str]) -> Option<String> {
    let output =
        Command::new("git").args(arguments).output().ok().filter(|output| output.status.success())?;
    Some(String::from_utf8_lossy(&output.stdout).trim().to_owned())
}

fn build_slow_syncs() {
    let library = format!("{}/slow_syncs.so", std::env::var("OUT_DIR").expect("Cargo sets it"));
    let mut compiler = cc::Build::new().warnings_into_errors(true).get_compiler().to_command();
    compiler.args(["-shared", "-fPIC", "preload/slow_syncs.c", "-o", &library]);
    assert!(compiler.status().is_ok_and(|status| status.success()), "{compiler:?} failed");
}

fn main() {
    build_slow_syncs();
    println!("cargo::rerun-if-changed=..");
    if let Some(moves) = git(&["rev-parse", "--git-path", "logs/HEAD"]) {
        println!("cargo::rerun-if-changed={moves}");
    }
    let commit = git(&["describe", "--always", "--dirty", "--exclude=*"]);
    println!("cargo::rustc-env=EPOCHAL_COMMIT={}", commit.as_deref().unwrap_or("unknown"));
}
