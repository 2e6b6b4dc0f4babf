//! Reads the URL of a store in PostgreSQL, and logs in at whichever of its hosts takes writes.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use deadpool::managed::{Manager, Metrics, RecycleError, RecycleResult};
use deadpool_postgres::ClientWrapper;
use parking_lot::Mutex;
use tokio_postgres::Config;
use tokio_postgres::config::{Host, SslMode, TargetSessionAttrs};
use tokio_postgres::error::SqlState;
use tokio_postgres_rustls::MakeRustlsConnect;

use crate::config::read_text;
use crate::timer::within;

/// For one host. The driver's own timeout covers only the TCP connection, which the machine of a server that hangs still accepts.
const LOGIN_TIMEOUT: Duration = Duration::from_secs(3);
/// The server ends the session of a gateway that is cut off. And a plan that was made while the table was empty must not read all of it
/// later. The server's default compression would take two thirds of its time for runs of events. These are statements, since a pooler
/// drops the options of a login.
const SETTINGS: &str = "SET tcp_user_timeout = '5s'; SET tcp_keepalives_idle = 5; SET tcp_keepalives_interval = 1; \
                        SET enable_seqscan = off; SET jit = off; \
                        SELECT set_config(name, 'lz4', false) FROM pg_settings \
                        WHERE name = 'default_toast_compression' AND 'lz4' = ANY(enumvals)";

/// Why no host took a login.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each has its words")]
pub enum LoginError {
    #[error("it does not answer")]
    Silent,
    #[error("{0:#}")]
    Password(anyhow::Error),
    #[error(transparent)]
    Failed(#[from] tokio_postgres::Error),
}

impl LoginError {
    /// Whether the server is down, starting, full or no primary. Otherwise it has refused these settings, or they refuse it.
    pub fn may_pass(&self) -> bool {
        let Self::Failed(error) = self else { return matches!(self, Self::Silent) };
        let socket = std::error::Error::source(error).and_then(|it| it.downcast_ref::<std::io::Error>());
        let passing = [SqlState::CANNOT_CONNECT_NOW, SqlState::TOO_MANY_CONNECTIONS];
        error.is_closed()
            || error.code().is_some_and(|code| passing.contains(code))
            || socket.is_some_and(|error| error.kind() != std::io::ErrorKind::InvalidData)
    }
}

/// Makes a pool's connections.
pub struct Hosts {
    each: Vec<Config>,
    tls: MakeRustlsConnect,
    /// The one that took the last login, which is tried first.
    preferred: AtomicUsize,
    password_file: Mutex<Option<PathBuf>>,
    has_failed: AtomicBool,
}

impl Hosts {
    /// Reads the URL, and the variables that go with it.
    pub fn new(url: &str) -> Result<Self> {
        let mut roots = rustls::RootCertStore::empty();
        roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let tls = rustls::ClientConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()?
            .with_root_certificates(roots)
            .with_no_client_auth();
        let each = read_url(url, |name| std::env::var(name).ok())?;
        let (preferred, password_file, has_failed) = Default::default();
        Ok(Self { each, tls: MakeRustlsConnect::new(tls), preferred, password_file, has_failed })
    }

    /// Its password goes before the URL's and the environment's.
    pub fn set_password_file(&self, file: Option<PathBuf>) {
        *self.password_file.lock() = file;
    }

    /// Whether the last login failed.
    pub fn has_failed(&self) -> bool {
        self.has_failed.load(Relaxed)
    }

    async fn log_in(&self, host: &Config) -> Result<ClientWrapper, LoginError> {
        let (mut host, file) = (host.clone(), self.password_file.lock().clone());
        if let Some(file) = file {
            host.password(read_text(&file).map_err(LoginError::Password)?.trim_end_matches(['\r', '\n']));
        }
        let (client, connection) = host.connect(self.tls.clone()).await?;
        // Whoever uses the client hears of a failure.
        let client = ClientWrapper::new(client, tokio::spawn(async { _ = connection.await }));
        client.batch_execute(SETTINGS).await?;
        Ok(client)
    }
}

impl Manager for Hosts {
    type Type = ClientWrapper;
    type Error = LoginError;

    async fn create(&self) -> Result<ClientWrapper, LoginError> {
        let (first, mut failure) = (self.preferred.load(Relaxed), LoginError::Silent);
        for nth in (first..self.each.len()).chain(0..first) {
            match within(LOGIN_TIMEOUT, self.log_in(&self.each[nth])).await {
                Some(Ok(client)) => {
                    self.preferred.store(nth, Relaxed);
                    self.has_failed.store(false, Relaxed);
                    return Ok(client);
                }
                Some(Err(error)) if failure.may_pass() => failure = error,
                Some(Err(_)) | None => {}
            }
        }
        if !self.has_failed.swap(true, Relaxed) {
            let cause = std::error::Error::source(&failure).map(tracing::field::display);
            tracing::warn!(%failure, cause, "cannot log in to PostgreSQL");
        }
        Err(failure)
    }

    async fn recycle(&self, client: &mut ClientWrapper, _: &Metrics) -> RecycleResult<LoginError> {
        if client.is_closed() {
            return Err(RecycleError::message("it is closed"));
        }
        Ok(())
    }
}

/// The settings for each host of the URL.
fn read_url(url: &str, variable: impl Fn(&str) -> Option<String>) -> Result<Vec<Config>> {
    // The driver knows only some of the modes, and cannot say whether one was given.
    let (base, query) = url.rsplit_once('?').filter(|(_, query)| query.contains('=')).unwrap_or((url, ""));
    let (modes, rest): (Vec<_>, Vec<_>) = query.split('&').partition(|pair| pair.starts_with("sslmode="));
    ensure!(!query.contains("sslrootcert="), "name a private authority in SSL_CERT_FILE, and not in the URL");
    let mode = modes.last().map(|pair| pair["sslmode=".len()..].into()).or_else(|| variable("PGSSLMODE"));
    let mode = match mode.as_deref() {
        None => None,
        Some("disable") => Some(SslMode::Disable),
        Some("allow" | "prefer") => Some(SslMode::Prefer),
        Some("require" | "verify-ca" | "verify-full") => Some(SslMode::Require),
        Some(other) => bail!("`{other}` is no sslmode"),
    };
    let mut all: Config = format!("{base}?{}", rest.join("&")).trim_end_matches('?').parse()?;
    if let (None, Some(password)) = (all.get_password(), variable("PGPASSWORD")) {
        all.password(password);
    }
    let count = all.get_hosts().len().max(all.get_hostaddrs().len());
    ensure!(count > 0, "the URL names no host");
    Ok((0..count).map(|nth| one_host(&all, nth, mode)).collect())
}

/// The driver cannot take a host out of its settings, so the others are copied.
fn one_host(all: &Config, nth: usize, mode: Option<SslMode>) -> Config {
    let (mut one, host, address) = (Config::new(), all.get_hosts().get(nth), all.get_hostaddrs().get(nth));
    let is_local = match (address, host) {
        (Some(address), _) => address.is_loopback(),
        (None, Some(Host::Tcp(name))) => crate::config::is_loopback(name),
        (None, _) => true,
    };
    _ = host.map(|host| match host {
        Host::Tcp(name) => one.host(name),
        Host::Unix(path) => one.host_path(path),
    });
    _ = address.map(|&address| one.hostaddr(address));
    _ = all.get_ports().get(nth).or(all.get_ports().first()).map(|&port| one.port(port));
    _ = all.get_user().map(|user| one.user(user));
    _ = all.get_password().map(|password| one.password(password));
    _ = all.get_dbname().map(|name| one.dbname(name));
    _ = all.get_options().map(|options| one.options(options));
    _ = all.get_application_name().map(|name| one.application_name(name));
    _ = all.get_tcp_user_timeout().map(|&timeout| one.tcp_user_timeout(timeout));
    _ = all.get_keepalives_interval().map(|interval| one.keepalives_interval(interval));
    _ = all.get_keepalives_retries().map(|retries| one.keepalives_retries(retries));
    one.keepalives(all.get_keepalives()).keepalives_idle(all.get_keepalives_idle());
    one.ssl_negotiation(all.get_ssl_negotiation()).channel_binding(all.get_channel_binding());
    one.ssl_mode(mode.unwrap_or(if is_local { SslMode::Prefer } else { SslMode::Require }));
    one.target_session_attrs(TargetSessionAttrs::ReadWrite);
    one
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tls_is_demanded_off_loopback_and_wherever_the_url_or_the_environment_asks_for_it() {
        use SslMode::{Disable, Prefer, Require};
        for (url, variable, expected) in [
            ("localhost/db", None, Prefer),
            ("db.example/db", None, Require),
            ("db.example/db?sslmode=disable", Some("require"), Disable),
            ("localhost/db?application_name=a&sslmode=verify-full", None, Require),
            ("127.0.0.1/db", Some("verify-ca"), Require),
        ] {
            let variable = |name: &str| variable.filter(|_| name == "PGSSLMODE").map(String::from);
            let hosts = read_url(&format!("postgres://bank@{url}"), variable).unwrap();
            assert_eq!(hosts[0].get_ssl_mode(), expected, "{url}");
        }
        assert!(read_url("postgres://localhost/db?sslmode=requier", |_| None).is_err());
    }

    #[test]
    fn each_host_keeps_its_port_and_the_rest_of_the_url() {
        let hosts = read_url("postgres://bank:why?@a:1,b:2/db?options=-csearch_path%3Dx", |_| None).unwrap();
        assert_eq!(Vec::from_iter(hosts.iter().map(Config::get_ports)), [[1], [2]]);
        let read = (hosts[1].get_password(), hosts[1].get_dbname(), hosts[1].get_options());
        assert_eq!(read, (Some(&b"why?"[..]), Some("db"), Some("-csearch_path=x")));
    }
}
