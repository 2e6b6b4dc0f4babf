//! Applies changes to the API's credentials and certificate while the node runs.
//!
//! The files are looked at every second, so that whatever renews a certificate need not know how to signal the node.
//! A change is applied once it has stood for one more look, in case a file was half written. SIGHUP applies it at once.
//! So does SIGURG, which the unit sends, since it does nothing to a process that has yet to set its handlers.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::SystemTime;

use sha2::{Digest, Sha256};
use tokio::signal::unix::Signal;

use super::Auth;
use crate::{Config, Home, limits};

/// A digest of each watched file, or `None` for one that cannot be read.
type Contents = Vec<Option<[u8; 32]>>;

/// Follows `config.toml` and the files that it names.
pub struct Reloader {
    home: Home,
    auth: Arc<Auth>,
    /// The config that the node started with.
    first: Config,
    watched: Vec<PathBuf>,
    /// The files as they were when they were last loaded. They are loaded once after a start, since they may have
    /// changed while the node recovered.
    loaded: Contents,
    /// The files at the last look.
    seen: Contents,
    /// The config whose certificate was refused. It is tried again at each look, since it may only not be valid yet.
    refused: Option<Config>,
}

impl Reloader {
    /// A reloader for a node that started with this config.
    pub fn new(home: &Home, config: &Config, auth: Arc<Auth>) -> Self {
        let (watched, first) = (files_of(home, config), config.clone());
        Self { home: home.clone(), auth, first, watched, loaded: Vec::new(), seen: Vec::new(), refused: None }
    }

    /// Runs for as long as the node does.
    pub async fn run(mut self, [mut hangups, mut urgings]: [Signal; 2]) {
        loop {
            let is_forced = tokio::select! {
                _ = hangups.recv() => true,
                _ = urgings.recv() => true,
                () = tokio::time::sleep(limits::RELOAD_PERIOD) => false,
            };
            let look = move || {
                self.look(is_forced);
                self
            };
            let Ok(reloader) = tokio::task::spawn_blocking(look).await else { return };
            self = reloader;
        }
    }

    fn look(&mut self, is_forced: bool) {
        self.auth.expire(SystemTime::now());
        let digest = |path| {
            std::fs::read(path).ok().map(zeroize::Zeroizing::new).map(|it| Sha256::digest(&it[..]).into())
        };
        let contents: Contents = self.watched.iter().map(digest).collect();
        let has_settled = contents == self.seen;
        self.seen = contents;
        if is_forced || (has_settled && self.seen != self.loaded) {
            self.loaded = self.seen.clone();
            self.load();
        } else if let Some(config) = &self.refused
            && self.seen == self.loaded
            && self.auth.load_certificate(&self.home, config).is_ok()
        {
            tracing::info!("loaded the certificate");
            self.refused = None;
        }
    }

    /// The credentials and the certificate are loaded apart, so that a bad certificate cannot hold up a revocation.
    fn load(&mut self) {
        let config = match self.home.config() {
            Ok(config) => config,
            Err(error) => {
                return tracing::error!(%error, "cannot reload; keeping the old credentials and certificate");
            }
        };
        self.watched = files_of(&self.home, &config);
        self.auth.set_credentials(&config.credentials);
        // This only lets `epochal credential` confirm its edit, so a failure to write it does not matter.
        if let Some(Some(digest)) = self.loaded.first() {
            _ = std::fs::write(self.home.applied_file(), digest);
        }
        let loaded = self.auth.load_certificate(&self.home, &config);
        self.refused = loaded.is_err().then(|| config.clone());
        match loaded {
            Ok(()) => tracing::info!(
                credentials = config.credentials.len(),
                "loaded the credentials and the certificate"
            ),
            Err(error) => tracing::error!(%error, "loaded the credentials, but keeping the old certificate"),
        }
        let Config { credentials, api_tls, .. } = self.first.clone();
        let api_tls = if config.api_tls.is_some() { api_tls } else { None };
        if toml::to_string(&Config { credentials, api_tls, ..config }) != toml::to_string(&self.first) {
            tracing::warn!("config.toml has other changes, which take effect at the next start");
        }
    }
}

fn files_of(home: &Home, config: &Config) -> Vec<PathBuf> {
    let tls = config.api_tls.iter().flat_map(|tls| [&tls.certificate, &tls.key]);
    std::iter::once(home.config_file()).chain(tls.map(|file| home.path().join(file))).collect()
}
