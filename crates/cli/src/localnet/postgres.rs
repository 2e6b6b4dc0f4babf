//! A temporary PostgreSQL server for the operator's page. The follower fills it from the log at each start, so nothing is kept.
//!
//! It opens no port. Its socket is in a folder that only its own user can enter.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::process::geteuid;
use tempfile::TempDir;
use tokio::process::{Child, Command};

/// PostgreSQL refuses to run as root.
const NOBODY: u32 = 65_534;
const LEAST_VERSION: u32 = 15;
const STOP_TIMEOUT: Duration = Duration::from_secs(10);
/// It ends the server once standard input ends, so that does not outlive the localnet, however that dies.
const SUPERVISOR: &str =
    r#""$0" -D data -h '' -k "$1" -c fsync=off & read -r _; kill -QUIT $!; wait; rm -rf "$1""#;

pub struct Postgres {
    supervisor: Child,
    folder: TempDir,
}

/// Why there is no server.
pub struct Absent(pub String);

impl Postgres {
    /// It returns before the server takes logins, which the follower waits for.
    pub async fn start(log: &Path) -> Result<Self, Absent> {
        let programs = programs().ok_or_else(|| Absent("PostgreSQL's server is not installed".into()))?;
        Self::start_from(&programs, log).await.map_err(|error| Absent(format!("{error:#}")))
    }

    async fn start_from(programs: &Path, log: &Path) -> Result<Self> {
        // Another folder for temporary files may be closed to that user, or too long a path for a socket.
        let folder = tempfile::Builder::new()
            .prefix("epochal-")
            .tempdir_in("/tmp")
            .context("/tmp cannot be written")?;
        fs::set_permissions(&folder, std::os::unix::fs::PermissionsExt::from_mode(0o700))?;
        if geteuid().is_root() {
            std::os::unix::fs::chown(&folder, Some(NOBODY), Some(NOBODY))?;
        }
        let file = File::create(log)?;
        let command = |program: &Path| {
            let mut command = Command::new(program);
            command.current_dir(&folder).process_group(0).stdout(file.try_clone()?).stderr(file.try_clone()?);
            if geteuid().is_root() {
                command.uid(NOBODY).gid(NOBODY);
            }
            anyhow::Ok(command)
        };
        let options =
            ["--no-sync", "--auth=trust", "--username=epochal", "--locale=C", "--encoding=UTF8", "data"];
        let made = command(&programs.join("initdb"))?.args(options).kill_on_drop(true).status().await;
        ensure!(
            made.is_ok_and(|status| status.success()),
            "PostgreSQL's initdb failed, as {} may explain",
            log.display()
        );
        let version: f32 = fs::read_to_string(folder.path().join("data/PG_VERSION"))?.trim().parse()?;
        ensure!(version as u32 >= LEAST_VERSION, "this machine's PostgreSQL is version {version}");
        let mut supervisor = command("sh".as_ref())?;
        supervisor
            .args(["-c", SUPERVISOR])
            .arg(programs.join("postgres"))
            .arg(folder.path())
            .stdin(Stdio::piped());
        Ok(Self { supervisor: supervisor.spawn()?, folder })
    }

    pub fn url(&self) -> String {
        format!(
            "postgres://epochal@{}/postgres",
            self.folder.path().display().to_string().replace('/', "%2F")
        )
    }

    pub async fn stop(mut self) {
        // Waiting closes its standard input.
        _ = tokio::time::timeout(STOP_TIMEOUT, self.supervisor.wait()).await;
    }
}

/// The folder of the server's programs. Debian keeps them off the path, with a folder for each version.
fn programs() -> Option<PathBuf> {
    let versions = fs::read_dir("/usr/lib/postgresql").into_iter().flatten().flatten();
    let mut debians = Vec::from_iter(versions.map(|version| version.path().join("bin")));
    debians.sort_by(|a, b| b.cmp(a));
    let path = std::env::var_os("PATH").unwrap_or_default();
    std::env::split_paths(&path).chain(debians).find(|folder| folder.join("initdb").exists())
}
