//! A PostgreSQL server of the test's own.

use std::fs::{self, File};
use std::net::Ipv4Addr;
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};

use rustix::process::{Pid, Signal, geteuid, kill_process};
use tempfile::TempDir;

use crate::command::{Child, own_address, until};

/// PostgreSQL refuses to run as root.
const NOBODY: u32 = 65_534;
const PORT: &str = "15432";

pub struct Postgres {
    folder: TempDir,
    host: Ipv4Addr,
    server: Option<std::process::Child>,
}

impl Postgres {
    pub fn new() -> Self {
        // Another folder for temporary files may be closed to that user.
        let mut postgres =
            Self { folder: TempDir::new_in("/tmp").unwrap(), host: own_address(), server: None };
        if geteuid().is_root() {
            std::os::unix::fs::chown(postgres.folder.path(), Some(NOBODY), Some(NOBODY)).unwrap();
        }
        let mut initdb = postgres.program("initdb");
        initdb.args(["--no-sync", "--auth=trust", "--username=bank", "--locale=C", "data"]);
        crate::shell::succeeds(initdb);
        postgres.start();
        postgres
    }

    /// Debian keeps the server's programs off the path.
    fn program(&self, name: &str) -> Command {
        let versions = fs::read_dir("/usr/lib/postgresql").into_iter().flatten().flatten();
        let debians =
            versions.map(|version| version.path().join("bin")).filter(|bin| bin.join("initdb").exists());
        let mut command = Command::new(debians.max().unwrap_or_default().join(name));
        command.current_dir(self.folder.path());
        if geteuid().is_root() {
            command.uid(NOBODY).gid(NOBODY);
        }
        command
    }

    /// Its defaults are the worst for a gateway: commits that a crash loses, and reads from before a lock.
    pub fn start(&mut self) {
        let (host, mut server) = (self.host.to_string(), self.program("postgres"));
        server.args(["-D", "data", "-h", &host, "-p", PORT, "-k", ""]);
        server.args(["-c", "synchronous_commit=off", "-c", "default_transaction_isolation=repeatable read"]);
        self.server =
            Some(server.stderr(File::create(self.folder.path().join("log")).unwrap()).spawn().unwrap());
        until("PostgreSQL is ready", || {
            let has_ended = self.server.as_mut().unwrap().try_wait().unwrap().is_some();
            assert!(!has_ended, "{}", fs::read_to_string(self.folder.path().join("log")).unwrap());
            self.program("pg_isready").args(["-q", "-h", &host, "-p", PORT]).status().unwrap().success()
        });
    }

    /// Ends it at once, with nothing more written.
    pub fn crash(&mut self) {
        if let Some(mut server) = self.server.take() {
            _ = kill_process(Pid::from_child(&server), Signal::QUIT);
            _ = server.wait();
        }
    }

    /// Crashes it, and starts it again once a script has worked on its folder `data`.
    pub fn restart_after(&mut self, script: &str) {
        self.crash();
        crate::shell::succeeds(crate::shell::shell(self.folder.path(), script));
        self.start();
    }

    pub fn psql(&self, query: &str) -> Command {
        let mut psql = self.program("psql");
        psql.args([
            "-XAt",
            "-h",
            &self.host.to_string(),
            "-p",
            PORT,
            "-U",
            "bank",
            "-d",
            "postgres",
            "-c",
            query,
        ]);
        psql
    }

    /// Demands that it succeeds, and returns what it prints.
    pub fn sql(&self, query: &str) -> String {
        crate::shell::succeeds(self.psql(query)).trim().into()
    }

    /// Starts a PgBouncer that drops the options of a login. Returns it, and the setting of a store behind it.
    pub fn pooler(&self) -> (Child, String) {
        self.pooler_in_mode("session")
    }

    pub fn pooler_in_mode(&self, mode: &str) -> (Child, String) {
        let (host, port) = (self.host, 16_432);
        let settings = format!(
            "[databases]\npostgres = host={host} port={PORT} user=bank\n[pgbouncer]\nlisten_addr = {host}\nlisten_port = {port}\n\
             unix_socket_dir =\nauth_type = any\ndefault_pool_size = 40\nignore_startup_parameters = options\npool_mode = {mode}\n"
        );
        fs::write(self.folder.path().join("pooler.ini"), settings).unwrap();
        let mut pooler = self.program("/usr/bin/env");
        pooler.env("PATH", format!("{}:/usr/sbin", std::env::var("PATH").unwrap()));
        let pooler = Child(pooler.args(["pgbouncer", "--quiet", "pooler.ini"]).spawn().unwrap());
        until("PgBouncer listens", || std::net::TcpStream::connect((host, port)).is_ok());
        (pooler, self.setting().replace(PORT, &port.to_string()))
    }

    /// Takes the advisory lock with this key, until the result is dropped.
    pub fn lock(&self, key: &str) -> Child {
        let mut psql = self.psql(&format!(
            "SELECT pg_advisory_lock({key}), set_config('application_name', 'holder', false)"
        ));
        let holder =
            Child(psql.args(["-f", "-"]).stdin(Stdio::piped()).stdout(Stdio::null()).spawn().unwrap());
        until("the lock is held", || {
            self.has_lock(
                "granted AND pid IN (SELECT pid FROM pg_stat_activity WHERE application_name = 'holder')",
            )
        });
        holder
    }

    /// Whether some advisory lock meets this condition.
    pub fn has_lock(&self, condition: &str) -> bool {
        let query = format!("SELECT 1 FROM pg_locks WHERE locktype = 'advisory' AND {condition}");
        !self.psql(&query).output().unwrap().stdout.is_empty()
    }

    pub fn setting(&self) -> String {
        format!("store = 'postgres://bank@{}:{PORT}/postgres'", self.host)
    }
}

impl Drop for Postgres {
    fn drop(&mut self) {
        self.crash();
    }
}
