//! Applies changes to the API's credentials and certificate while the node runs.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::SystemTime;

use epochal_serving::reload::{Prompts, Watch};

use super::Auth;
use crate::{Config, Home};

/// Follows `config.toml` and the files that it names.
pub struct Reloader {
    home: Home,
    auth: Arc<Auth>,
    /// The config that the node started with.
    first: Config,
    watch: Watch,
    /// The config whose certificate was refused. It is tried again at each look, since it may only not be valid yet.
    refused: Option<Config>,
}

impl Reloader {
    /// A reloader for a node that started with this config.
    pub fn new(home: &Home, config: &Config, auth: Arc<Auth>) -> Self {
        let (watch, first) = (Watch::new(files_of(home, config)), config.clone());
        Self { home: home.clone(), auth, first, watch, refused: None }
    }

    /// Runs for as long as the node does.
    pub async fn run(mut self, mut prompts: Prompts) {
        loop {
            let is_forced = prompts.next().await;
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
        if self.watch.is_due(is_forced) {
            self.load();
        } else if let Some(config) = &self.refused
            && self.watch.is_as_loaded()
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
        self.watch.files = files_of(&self.home, &config);
        self.auth.set_credentials(&config.credentials);
        // This only lets `epochal credential` confirm its edit, so a failure to write it does not matter.
        if let Some(digest) = self.watch.first_digest() {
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
