//! Applies changes to the callers, the certificates, the webhooks and the database's settings while the gateway runs.
//!
//! What takes a right away holds at once, and needs neither the store nor the ledger. What grants one may need both: a new
//! credential is held against the store, a new caller is put on the ledger's roll, and a new account's events are copied. Until then
//! a caller keeps the rights that it had, if it has lost none, and otherwise gets 503.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use epochal_serving::reload::{Prompts, Watch};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::sleep;

use crate::caller::Caller;
use crate::config::Config;
use crate::credentials::Callers;
use crate::gateway::Gateway;
use crate::owners::{self, Roster};
use crate::past::Stage;
use crate::tls::Tls;
use crate::webhooks::{Endpoint, Webhooks};

const RETRY_GAP: Duration = Duration::from_secs(1);

pub struct Reloader {
    gateway: Gateway,
    tls: Option<Arc<Tls>>,
    /// The configuration that the gateway started with.
    first: Arc<Config>,
    wanted: watch::Sender<Arc<Wanted>>,
    webhooks: Mutex<Webhooks>,
}

/// The callers of the latest configuration that could be read.
#[derive(Default)]
struct Wanted {
    callers: Callers,
    retired: Vec<String>,
    /// By their callers' ids.
    endpoints: BTreeMap<String, Endpoint>,
}

/// How far the gateway is prepared for them.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Prepared {
    Not,
    Credentials,
    Roll,
}

impl Reloader {
    /// Starts the webhooks. It fails if one of them is wrong.
    pub async fn start(gateway: Gateway, tls: Option<Arc<Tls>>, first: Config) -> Result<Self> {
        let mut complaints = Vec::new();
        let wanted = Wanted::read(&first, &Wanted::default(), &mut complaints)?;
        complaints.into_iter().try_for_each(Err)?;
        for (id, endpoint) in &wanted.endpoints {
            endpoint.check(&gateway).await.with_context(|| format!("cannot use the webhook of `{id}`"))?;
        }
        gateway.metrics().settings_loaded.set(1);
        let webhooks = Webhooks::new(gateway.clone()).into();
        Ok(Self { gateway, tls, first: first.into(), wanted: watch::Sender::new(wanted.into()), webhooks })
    }

    /// Returns once the gateway is stopping, and the webhooks have stored their progress.
    pub async fn run(self, prompts: Prompts) {
        self.webhooks.lock().set(&self.gateway.callers(), &self.wanted.borrow().endpoints);
        // One task does both, so no preparation for an old configuration can end after a new one has been read.
        tokio::select! {
            () = self.watch_files(prompts) => {}
            () = self.prepare_each() => {}
            () = self.gateway.stopping() => {}
        }
        self.webhooks.into_inner().finish().await;
    }

    async fn watch_files(&self, mut prompts: Prompts) {
        let (mut watch, mut told) = (Watch::new(self.first.reloaded_files()), Vec::new());
        let mut sound = self.first.clone();
        loop {
            let is_forced = prompts.next().await;
            let look = tokio::task::spawn_blocking(move || (watch.is_due(is_forced), watch));
            let Ok((is_due, back)) = look.await else { return };
            watch = back;
            // A certificate that was refused may only not have been valid yet, and a file may have been out of reach.
            if is_due || !told.is_empty() && watch.is_as_loaded() {
                let mut complaints = Vec::new();
                watch.files = self.load(&mut sound, is_due, &mut complaints);
                let complaints = Vec::from_iter(complaints.iter().map(|error| format!("{error:#}")));
                for complaint in complaints.iter().filter(|it| is_forced || !told.contains(*it)) {
                    tracing::error!("cannot reload: {complaint}");
                }
                if complaints.is_empty() {
                    tracing::info!("loaded the callers and the certificates");
                }
                self.gateway.metrics().settings_loaded.set(complaints.is_empty().into());
                told = complaints;
            }
            if is_forced {
                self.webhooks.lock().revive();
            }
        }
    }

    /// Loads what it can, and returns the files to watch. A mistake in one part must not hold up a revocation in another, so the
    /// files of the last `sound` configuration are loaded if the new one has a mistake.
    fn load(
        &self,
        sound: &mut Arc<Config>,
        is_new: bool,
        complaints: &mut Vec<anyhow::Error>,
    ) -> Vec<PathBuf> {
        let mut files = Vec::new();
        let mut load_new = || {
            let config = Config::read(&self.first.file)?;
            files = config.reloaded_files();
            self.load_callers(&config, complaints).map(|()| config)
        };
        match load_new() {
            Ok(config) => *sound = config.into(),
            Err(error) => {
                complaints.push(error.context("keeping the old settings"));
                files.extend(sound.reloaded_files());
                _ = self.load_callers(sound, &mut Vec::new());
            }
        }
        if sound.outdated {
            complaints.push(anyhow!(
                "{} is written from a file that has a mistake, which `epochal bank` has named",
                sound.file.display()
            ));
        }
        if is_new && sound.needs_restart_after(&self.first) {
            tracing::warn!("{} has other changes, which take effect at the next start", sound.file.display());
        }
        if let (Some(tls), Some(files)) = (&self.tls, &sound.tls) {
            complaints.extend(tls.load(files).context("keeping the old certificate").err());
        }
        self.gateway.store().configure(&sound.database);
        files
    }

    fn load_callers(&self, config: &Config, complaints: &mut Vec<anyhow::Error>) -> Result<()> {
        let before = self.wanted.borrow().clone();
        let wanted = Wanted::read(config, &before, complaints)?;
        for (caller, fingerprint) in wanted.callers.fingerprints() {
            // A token that has passed between two callers is a mistake of their files. It waits for the store, which refuses it.
            let present = self.gateway.credentials().read();
            let holder = present.holder_of(&fingerprint).map(Caller::id);
            owners::check_name(caller, holder.filter(|id| wanted.callers.with_id(id).is_none()))?;
        }
        if !wanted.is_like(&before) {
            self.admit(&wanted, Prepared::Not);
            self.wanted.send_replace(wanted.into());
        }
        Ok(())
    }

    async fn prepare_each(&self) {
        let mut changes = self.wanted.subscribe();
        _ = changes.changed().await;
        loop {
            let wanted = changes.borrow_and_update().clone();
            let prepare = async {
                self.gateway.metrics().callers_waiting.set(1);
                while let Err(error) = self.prepare(&wanted).await {
                    tracing::warn!("the callers' new settings are not yet in force: {error:#}");
                    sleep(RETRY_GAP).await;
                }
                self.gateway.metrics().callers_waiting.set(0);
                tracing::info!(callers = wanted.callers.all.len(), "the callers' new settings are in force");
                std::future::pending().await
            };
            tokio::select! {
                biased;
                _ = changes.changed() => {}
                () = prepare => {}
            }
        }
    }

    async fn prepare(&self, wanted: &Wanted) -> Result<()> {
        let gateway = &self.gateway;
        let owners = owners::enrol(gateway.store(), &wanted.callers).await?;
        self.admit(wanted, Prepared::Credentials);

        let (roster, gate) = (Roster::new(owners, &wanted.callers, &wanted.retired), &gateway.outbox().gate);
        gate.roster.send_replace(roster.clone());
        // An import that has yet to begin will read the new roster.
        let has_it = |stage: &Stage| match stage {
            Stage::Done(past) => past.roster == roster,
            stage => matches!(stage, Stage::Idle),
        };
        drop(gate.stage.subscribe().wait_for(has_it).await?);
        self.admit(wanted, Prepared::Roll);

        gateway.follow(&wanted.callers.all).await?;
        self.admit(wanted, Prepared::Roll);
        Ok(())
    }

    /// Lets in as much as the gateway is prepared for.
    fn admit(&self, wanted: &Wanted, prepared: Prepared) {
        let mut present = self.gateway.credentials().write();
        let so_far = |caller: &Caller| {
            let before = present.with_id(caller.id());
            let has_ordered = before.is_some_and(|before| !before.is_read_only());
            let is_on_roll = has_ordered || caller.is_read_only() || prepared >= Prepared::Roll;
            if is_on_roll && self.gateway.whole_bank().has_accounts_of(caller) {
                return Some(caller.clone());
            }
            // With only some of its accounts, a caller's cursor would pass the events of the others.
            before.filter(|before| caller.has_rights_of(before)).cloned()
        };
        *present = wanted.callers.succeed(&present, prepared >= Prepared::Credentials, so_far);
        let ready = present.all.clone();
        drop(present);
        self.webhooks.lock().set(&ready, &wanted.endpoints);
    }
}

impl Wanted {
    /// A webhook that cannot be read stays as it was `before`.
    fn read(config: &Config, before: &Self, complaints: &mut Vec<anyhow::Error>) -> Result<Self> {
        let (callers, mut endpoints) =
            (Callers::read(&config.callers, &before.callers, complaints)?, BTreeMap::new());
        for (caller, config) in callers.all.iter().zip(&config.callers) {
            let Some(webhook) = &config.webhook else { continue };
            let complain = |error: anyhow::Error| {
                complaints.push(error.context(format!("cannot use the webhook of `{}`", config.name)));
            };
            let endpoint = Endpoint::read(webhook)
                .map_err(complain)
                .ok()
                .or_else(|| before.endpoints.get(caller.id()).cloned());
            endpoints.extend(endpoint.map(|endpoint| (caller.id().into(), endpoint)));
        }
        Ok(Self { callers, retired: config.retired_callers.iter().cloned().collect(), endpoints })
    }

    fn is_like(&self, other: &Self) -> bool {
        self.callers.is_like(&other.callers)
            && (&self.retired, &self.endpoints) == (&other.retired, &other.endpoints)
    }
}
