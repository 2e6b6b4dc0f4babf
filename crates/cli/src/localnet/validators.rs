//! A localnet's processes.

use std::fs::{self, File};
use std::net::{SocketAddr, TcpStream};
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use tokio::process::{Child, Command};
use tokio::time::{Instant, sleep, timeout_at};

/// How long they get to stop cleanly.
const STOP_TIMEOUT: Duration = Duration::from_secs(10);
const START_POLL: Duration = Duration::from_millis(10);
const WATCH_GAP: Duration = Duration::from_millis(100);

/// Each stops when its standard input ends, so none outlives this process, however that dies.
#[derive(Default)]
pub struct Validators(Vec<Running>);

#[derive(PartialEq, Eq)]
pub enum Kind {
    Node,
    Cosigner,
    /// With its profile.
    Gateway(PathBuf),
    Follower(PathBuf),
}

struct Running {
    kind: Kind,
    child: Child,
    home: PathBuf,
    log: PathBuf,
}

impl Validators {
    /// Returns the process id.
    pub fn start(&mut self, kind: Kind, home: &Path) -> Result<u32> {
        let log = home.with_extension("log");
        let file = File::options().create(true).append(true).open(&log)?;
        let mut command = Command::new(crate::own_program::path());
        match &kind {
            Kind::Node => command.args(["node", "--stop-with-stdin", "--home"]).arg(home),
            Kind::Cosigner => command.args(["cosigner", "--stop-with-stdin", "--home"]).arg(home),
            Kind::Gateway(profile) | Kind::Follower(profile) => {
                command.arg(if matches!(kind, Kind::Gateway(_)) { "gateway" } else { "follower" });
                command.args(["--stop-with-stdin", "--config"]).arg(home.with_extension("toml"));
                command.arg("--profile").arg(profile).arg("--trust-file").arg(home.with_extension("trust"))
            }
        };
        command
            .stdin(Stdio::piped())
            .stdout(file.try_clone()?)
            .stderr(file)
            // Ctrl-C reaches this process alone, which can then tell a stop from a crash.
            .process_group(0)
            .kill_on_drop(true);
        let child = crate::hangups::held_back(|| command.spawn());
        let child = child.context("cannot start a validator")?;
        let id = child.id().unwrap_or_default();
        self.0.push(Running { kind, child, home: home.into(), log });
        Ok(id)
    }

    /// Waits until something listens there. It fails if one of the processes stops first.
    pub async fn await_port(&mut self, address: SocketAddr) -> Result<()> {
        let listens = async {
            while TcpStream::connect(address).is_err() {
                sleep(START_POLL).await;
            }
        };
        tokio::select! {
            () = listens => Ok(()),
            casualty = self.casualty() => bail!(casualty),
        }
    }

    /// Whether no node is left.
    pub fn is_empty(&self) -> bool {
        self.0.iter().all(|running| running.kind != Kind::Node)
    }

    /// Waits for one to stop of its own accord, and says why it did.
    pub async fn casualty(&mut self) -> String {
        loop {
            for (nth, running) in self.0.iter_mut().enumerate() {
                if let Ok(Some(status)) = running.child.try_wait() {
                    let Running { home, log, .. } = self.0.remove(nth);
                    let text = fs::read_to_string(&log).unwrap_or_default();
                    let (home, log, last) =
                        (home.display(), log.display(), text.lines().last().unwrap_or_default());
                    return format!("{home} has stopped ({status}). The last line of {log} is:\n  {last}");
                }
            }
            sleep(WATCH_GAP).await;
        }
    }

    pub async fn stop(mut self) {
        self.0.iter_mut().for_each(|running| drop(running.child.stdin.take()));
        let deadline = Instant::now() + STOP_TIMEOUT;
        for Running { child, .. } in &mut self.0 {
            if timeout_at(deadline, child.wait()).await.is_err() {
                // It fails only if the child has ended after all.
                let _ = child.kill().await;
            }
        }
    }
}
