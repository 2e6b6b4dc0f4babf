//! Running what a document shows, as a reader's shell would.

use std::path::Path;
use std::process::Command;

pub fn shell(folder: &Path, script: &str) -> Command {
    let binaries = Path::new(env!("CARGO_BIN_EXE_epochal")).parent().unwrap().display();
    let mut shell = Command::new("bash");
    shell.args(["-eo", "pipefail", "-c", script]).current_dir(folder).env_remove("EPOCHAL_PROFILE");
    shell.env("PATH", format!("{binaries}:{}", std::env::var("PATH").unwrap()));
    shell
}

pub fn succeeds(mut shell: Command) -> String {
    let output = shell.output().unwrap();
    let [out, err] = [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
    assert!(output.status.success(), "{:?}\n{out}{err}", shell.get_args().last().unwrap());
    out
}
