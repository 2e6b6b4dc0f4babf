//! Running the command, and waiting for things.

use std::fs::File;
use std::io::Read;
use std::net::{Ipv4Addr, TcpStream};
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::{Duration, Instant};

use serde_json::Value;

/// Only a failing test ever waits this long.
pub const DEADLINE: Duration = Duration::from_secs(90);

/// `epochal`, in that folder, with the words of `line` as its arguments.
pub fn epochal(folder: &Path, line: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_epochal"));
    command.current_dir(folder).args(line.split_whitespace()).env_remove("EPOCHAL_PROFILE");
    command
}

/// The exit status, stdout and stderr.
pub fn run(folder: &Path, line: &str) -> (i32, String, String) {
    let (mut out, mut err) =
        (tempfile::NamedTempFile::new().unwrap(), tempfile::NamedTempFile::new().unwrap());
    let mut command = epochal(folder, line);
    command.stdin(Stdio::piped()).stdout(out.reopen().unwrap()).stderr(err.reopen().unwrap());
    let mut child = Child(command.spawn().unwrap());
    let status = eventually(line, || child.0.try_wait().unwrap());
    let [out, err] = [&mut out, &mut err].map(|file| {
        let mut text = String::new();
        file.read_to_string(&mut text).map(|_| text).unwrap()
    });
    (status.code().unwrap_or(-1), out, err)
}

pub fn succeeds(folder: &Path, line: &str) -> String {
    let (status, out, err) = run(folder, line);
    assert_eq!(status, 0, "`{line}` failed:\n{out}{err}");
    out
}

pub fn json(folder: &Path, line: &str) -> Value {
    serde_json::from_str(&succeeds(folder, &format!("{line} --json"))).unwrap()
}

/// Demands that exit status, and those words somewhere in the output.
pub fn fails(folder: &Path, line: &str, expected_status: i32, words: &str) {
    let (status, out, err) = run(folder, line);
    let said = out + &err;
    assert!(
        status == expected_status && said.contains(words),
        "`{line}` exited with {status}, not saying `{words}`:\n{said}"
    );
}

pub fn eventually<T>(what: &str, mut check: impl FnMut() -> Option<T>) -> T {
    let start = Instant::now();
    loop {
        if let Some(found) = check() {
            return found;
        }
        assert!(start.elapsed() < DEADLINE, "gave up waiting for: {what}");
        std::thread::sleep(Duration::from_millis(10));
    }
}

pub fn until(what: &str, mut condition: impl FnMut() -> bool) {
    eventually(what, || condition().then_some(()));
}

/// Is killed when dropped.
pub struct Child(pub std::process::Child);

impl Drop for Child {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

/// Runs the cosigner whose folder is `home`, and returns once it listens.
pub fn start_cosigner(folder: &Path, home: &str) -> Child {
    let child = logged(folder, "cosigner", home);
    let listen = epochal_node::CosignerHome::at(folder.join(home)).config().unwrap().listen;
    until("the cosigner listens", || TcpStream::connect(listen).is_ok());
    child
}

/// Runs a command that serves `home` until it is stopped, and logs beside that.
pub fn logged(folder: &Path, line: &str, home: &str) -> Child {
    let log = File::options().create(true).append(true).open(folder.join(format!("{home}.log"))).unwrap();
    let mut command = epochal(folder, &format!("{line} --home {home} --stop-with-stdin"));
    command.stdin(Stdio::piped()).stdout(log.try_clone().unwrap()).stderr(log);
    Child(command.spawn().unwrap())
}

/// A loopback address that no other test uses, so its ports stay free even while a node is down.
pub fn own_address() -> Ipv4Addr {
    const FIRST: u32 = 65;
    static TAKEN: AtomicU32 = AtomicU32::new(0);
    let nth = TAKEN.fetch_add(1, Relaxed);
    // Once the second byte is used up, it borrows the addresses of a process id that is far from its own.
    let (round, second) = (nth / (256 - FIRST), FIRST + nth % (256 - FIRST));
    let [.., high, low] = (std::process::id() + 10_007 * round).to_be_bytes();
    Ipv4Addr::new(127, second as u8, high, low)
}
