//! The folders of one host's validators and their cosigners: founding them, and what events do to them.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::fs;
use std::io::ErrorKind;
use std::net::Ipv4Addr;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use anyhow::{Context, Result, ensure};
use epochal_byzantine::Lie;
use epochal_ledger::Genesis;
use epochal_node::{
    ApiTls, Config, CosignerConfig, CosignerHome, Credential, Grant, Home, LogFormat, Statements, write_key,
};
use epochal_protocol::{CertifiedCheckpoint, Checkpoint, VotingKey};
use epochal_replica::SiteName;
use epochal_storage::{CosignerFolder, FsDisk, Store};
use rayon::prelude::*;
use serde_json::{Value, json};

use crate::founding_key::FoundingKey;
use crate::options::Machine;
use crate::plan::{Holder, Plan};
use crate::proxy::Proxy;
use crate::slow_syncs::SlowSyncs;
use crate::workload::{Action, Files, Part};
use crate::{access, lying, process};

/// The folder in a home, or in a cosigner's folder, that holds the backup of its `data` and `keys`.
const BACKUP: &str = "backup";
const ARCHIVE: &str = "archive";
const CERTIFICATE: &str = "api.pem";
const CERTIFICATE_KEY: &str = "api.key";
/// More threads than this only get in each other's way.
const MOST_THREADS: usize = 8;
/// The most that a node's `max_clients` may be.
const MOST_CLIENTS: usize = 1 << 20;

pub struct Homes {
    plan: Arc<Plan>,
    proxy: Arc<Proxy>,
    host: usize,
    root: PathBuf,
    binary: PathBuf,
    upgraded_binary: PathBuf,
    /// What every validator's configuration has in common.
    template: Config,
    genesis: OnceLock<Genesis>,
    /// Set if some event slows syncs.
    slow_syncs: Option<SlowSyncs>,
}

impl Homes {
    /// Checks the flags that concern the nodes, and touches nothing.
    pub fn new(plan: Arc<Plan>, proxy: Arc<Proxy>, host: usize, machine: &Machine) -> Result<Self> {
        let local = plan.layout.validators_on(host).len();
        let is_idle =
            plan.layout.places.iter().all(|place| place.host != host && place.cosigner_host != host);
        let beside = || std::env::current_exe().map(|lab| lab.with_file_name("epochal"));
        let binary = machine.epochal.clone().map_or_else(beside, Ok)?;
        ensure!(is_idle || binary.is_file(), "there is no {}; build it, or give --epochal", binary.display());
        let upgraded_binary = machine.upgrade_to.clone().unwrap_or_else(|| binary.clone());
        ensure!(is_idle || upgraded_binary.is_file(), "there is no {}", upgraded_binary.display());

        let anywhere = (plan.layout.listen_on, 0).into();
        let mut template = Config::new(anywhere, anywhere);
        template.localnet = !plan.scenario.deployed;
        if plan.scenario.deployed {
            template.api_tls = Some(ApiTls { certificate: CERTIFICATE.into(), key: CERTIFICATE_KEY.into() });
            // An eviction ends the credentials that a bank lists on the ledger, and a liar's clients are to go on paying.
            let liars =
                (0..plan.population().validators).filter(|&founder| plan.workload.may_corrupt(founder));
            let named = liars.map(|founder| (format!("clients-of-{founder}"), Holder::Caller(founder)));
            for (name, holder) in named.chain([("lab".into(), Holder::Lab)]) {
                let digest = Credential::digest(&access::credential(&plan, holder));
                template.credentials.insert(name, Grant { own: true, ..digest.into() });
            }
        }
        // All the clients may fail over to one node.
        template.max_clients =
            (2 * plan.population().clients as usize).clamp(template.max_clients, MOST_CLIENTS);
        template.cosigner_shares_machine = true;
        template.simd_verifier = !plan.scenario.portable_verifier;
        // The other half is for the page cache and for everything else. A cache takes only what it uses.
        let memory = process::memory_mib().map_or(template.cache_mib, |all| (all / 2 / local.max(1)).max(1));
        template.cache_mib = plan.scenario.cache_mib.unwrap_or(memory);
        template.history.segment_kib = plan.scenario.segment_kib.unwrap_or(template.history.segment_kib);
        template.history.keep_segments = plan.scenario.kept_segments();
        template.history.archive = template.history.keep_segments.map(|_| ARCHIVE.into());
        let share = (process::cores() / local.max(1)).clamp(1, MOST_THREADS);
        template.threads = Some(machine.threads.unwrap_or(share));
        let mut tuning = serde_json::to_value(&template.tuning)?;
        for setting in &plan.scenario.tune {
            tune(&mut tuning, setting)?;
        }
        template.tuning = serde_json::from_value(tuning).context("--tune")?;

        let root = match &machine.data {
            Some(data) => {
                data.join(format!("homes-{}-{}", plan.start, plan.layout.hosts[host].coordinator_port))
            }
            None => machine.out.join("homes"),
        };
        let mut slow_syncs = None;
        if !is_idle
            && plan.workload.events.iter().any(|event| matches!(event.action, Action::SlowSyncs { .. }))
        {
            let slow_syncs = slow_syncs.insert(SlowSyncs::new(root.join("slow-syncs"))?);
            slow_syncs.check_loads_into(&binary)?;
            slow_syncs.check_loads_into(&upgraded_binary)?;
        }
        Ok(Self {
            plan,
            proxy,
            host,
            root,
            binary,
            upgraded_binary,
            template,
            genesis: OnceLock::new(),
            slow_syncs,
        })
    }

    pub fn root(&self) -> &Path {
        &self.root
    }

    pub fn threads(&self) -> usize {
        self.template.threads.unwrap_or_default()
    }

    fn genesis(&self) -> &Genesis {
        self.genesis.get_or_init(|| self.plan.genesis())
    }

    fn of(&self, validator: u32) -> Home {
        Home::at(self.root.join(validator.to_string()))
    }

    fn cosigner_of(&self, validator: u32) -> CosignerHome {
        CosignerHome::at(self.root.join(format!("cosigner-{validator}")))
    }

    /// Whether the validator has been founded, or has joined.
    pub fn exists(&self, validator: u32) -> bool {
        if self.holds(validator, Part::Node) {
            self.of(validator).trusted().is_ok()
        } else {
            self.cosigner_of(validator).config_file().exists()
        }
    }

    /// Whether this process runs on this host.
    pub fn holds(&self, validator: u32, part: Part) -> bool {
        self.plan.layout.host_of(validator, part) == self.host
    }

    pub fn command(&self, validator: u32, part: Part, is_upgraded: bool) -> Vec<OsString> {
        let binary = if is_upgraded { &self.upgraded_binary } else { &self.binary };
        let (home, cosigner) = (self.of(validator).path().into(), self.cosigner_of(validator).path().into());
        match part {
            Part::Cosigner => vec![binary.into(), "cosigner".into(), "--home".into(), cosigner],
            Part::Node if self.plan.workload.may_corrupt(validator) => vec![
                process::OWN_BINARY.into(),
                "liar".into(),
                "--home".into(),
                home,
                "--cosigner".into(),
                cosigner,
            ],
            Part::Node => vec![binary.into(), "node".into(), "--home".into(), home],
        }
    }

    /// Only a process that some event may slow gets the library.
    fn slow_syncs_of(&self, validator: u32, part: Part) -> Option<&SlowSyncs> {
        let may_be_slowed = self.plan.workload.events.iter().any(|event| event.may_slow(validator, part));
        if may_be_slowed { self.slow_syncs.as_ref() } else { None }
    }

    /// What the command's environment has beyond the lab's.
    pub fn environment(&self, validator: u32, part: Part) -> Vec<(&'static str, OsString)> {
        let slow_syncs = self.slow_syncs_of(validator, part).into_iter().flat_map(SlowSyncs::environment);
        slow_syncs
            .chain(self.plan.scenario.trace.then(|| ("RUST_LOG", crate::trace::FILTER.into())))
            .collect()
    }

    /// Makes each later sync take so much longer than the disk needs.
    pub fn slow_syncs(&self, validator: u32, part: Part, delay_ms: u32) -> Result<()> {
        let Some(slow_syncs) = self.slow_syncs_of(validator, part) else { return Ok(()) };
        let home = match part {
            Part::Node => self.of(validator).path().to_owned(),
            Part::Cosigner => self.cosigner_of(validator).path().to_owned(),
        };
        slow_syncs.set(home.file_name().unwrap_or_default(), delay_ms)
    }

    pub fn lie(&self, validator: u32, lie: Lie) -> Result<()> {
        lying::tell(&self.of(validator), lie)
    }

    /// Returns whether the validator had been lying.
    pub fn stop_lying(&self, validator: u32) -> bool {
        lying::stop(&self.of(validator))
    }

    /// Founds those of `founders` that have no home yet, and returns the checkpoint of genesis.
    pub fn found(&self, founders: &[u32]) -> Result<Checkpoint> {
        let genesis = self.genesis();
        let found = |&founder: &u32| -> Result<_> {
            let FoundingKey { secret, cosigners: (halves, register), .. } = self.plan.founding_key(founder);
            if self.holds(founder, Part::Cosigner) {
                self.create_cosigner(founder, |keys| {
                    Ok(CosignerFolder::open(&FsDisk::open(keys)?)?.0.save(Some(&halves), &register)?)
                })?;
            }
            let home = self.holds(founder, Part::Node).then(|| self.create(founder)).transpose()?;
            Ok(home.map(|home| home.found(genesis, None, secret)).transpose()?)
        };
        let missing = founders.par_iter().filter(|&&founder| !self.exists(founder));
        match missing.map(found).collect::<Result<Vec<_>>>()?.into_iter().flatten().next() {
            Some(checkpoint) => Ok(checkpoint),
            None => genesis.build(std::iter::empty(), |_, _, _| Ok(())),
        }
    }

    /// A newcomer gets a checkpoint to trust, and any lies that it was told before it joined.
    pub fn welcome(&self, newcomer: u32, trusted: &CertifiedCheckpoint) -> Result<()> {
        if self.holds(newcomer, Part::Cosigner) {
            self.create_cosigner(newcomer, |_| Ok(()))?;
        }
        if self.holds(newcomer, Part::Node) {
            let lies = lying::told(&self.of(newcomer));
            let home = self.create(newcomer)?;
            lies.into_iter().try_for_each(|lie| lying::tell(&home, lie))?;
            home.trust(trusted)?;
        }
        Ok(())
    }

    /// Makes a home, and pairs it with its cosigner.
    fn create(&self, validator: u32) -> Result<Home> {
        let (plan, home) = (&self.plan, self.of(validator));
        let (place, ip) = (plan.layout.place(validator), plan.layout.listen_on);
        let config = Config {
            peer_listen: (ip, place.peer_port).into(),
            api_listen: (ip, place.api_port).into(),
            api_url: Some(plan.layout.endpoint(validator)),
            admin_listen: Some((ip, place.admin_port).into()),
            site: plan.declares_sites().then(|| SiteName::numbered(place.site as usize)),
            dial_from: self.proxy.dial_from(validator),
            routes: self.proxy.routes(validator),
            ..self.template.clone()
        };
        remove(home.path())?;
        home.create(&config, &plan.key(Holder::Node(validator)))?;
        if let Some(own) = plan.certificate(validator) {
            epochal_durable::create(&home.path().join(CERTIFICATE), own.cert.pem().as_bytes())?;
            let key = own.signing_key.serialize_pem();
            epochal_durable::create_secret(&home.path().join(CERTIFICATE_KEY), key.as_bytes())?;
        }
        if plan.scenario.has_statements() {
            let file = home.path().join(Statements::GENESIS);
            epochal_durable::create_private_folder(epochal_durable::folder_of(&file))?;
            epochal_durable::create(&file, &serde_json::to_vec(self.genesis())?)?;
        }
        if config.history.archive.is_some() {
            epochal_durable::create_private_folder(&home.path().join(ARCHIVE))?;
            epochal_durable::create(&home.path().join(ARCHIVE).join(epochal_archive::MARKER), b"")?;
        }
        let host = if self.holds(validator, Part::Cosigner) {
            Ipv4Addr::LOCALHOST.to_string()
        } else {
            plan.layout.hosts[place.cosigner_host].name.clone()
        };
        // No host can hand another the file that `epochal cosigner init` writes, so each makes it from the seed.
        home.pair(&serde_json::from_value(json!({
            "format": 1,
            "address": format!("{host}:{}", place.cosigner_port),
            "cosigner_key": plan.key(Holder::Cosigner(validator)).public(),
            "link_secret": hex::encode(plan.key(Holder::CosignerLink(validator)).seed()),
        }))?)?;
        Ok(home)
    }

    /// Makes a cosigner's folder, and has `fill` write its keys. Its config comes last, and so shows that it is complete.
    fn create_cosigner(&self, validator: u32, fill: impl FnOnce(PathBuf) -> Result<()>) -> Result<()> {
        let (plan, cosigner) = (&self.plan, self.cosigner_of(validator));
        remove(cosigner.path())?;
        fs::DirBuilder::new().recursive(true).mode(0o700).create(cosigner.keys())?;
        write_key(cosigner.path().join("cosigner.key"), &plan.key(Holder::Cosigner(validator)))?;
        fill(cosigner.keys())?;
        let ip = if self.holds(validator, Part::Node) { Ipv4Addr::LOCALHOST } else { plan.layout.listen_on };
        Ok(cosigner.set_config(&CosignerConfig {
            listen: (ip, plan.layout.place(validator).cosigner_port).into(),
            admin_listen: None,
            node_link_key: plan.key(Holder::CosignerLink(validator)).public(),
            log_format: LogFormat::default(),
        })?)
    }

    pub fn wipe(&self, validator: u32, files: Files) -> Result<()> {
        self.folders(validator, files).try_for_each(|(live, _)| remove(&live))
    }

    pub fn back_up(&self, validator: u32, part: Part) -> Result<()> {
        self.folders(validator, part.files()).try_for_each(|(live, backup)| copy(&live, &backup))
    }

    pub fn restore(&self, validator: u32, files: Files) -> Result<()> {
        ensure!(self.folders(validator, files).all(|(_, backup)| backup.exists()), "it has no backup");
        self.folders(validator, files).try_for_each(|(live, backup)| copy(&backup, &live))
    }

    /// Each live folder, with the place of its backup.
    fn folders(&self, validator: u32, files: Files) -> impl Iterator<Item = (PathBuf, PathBuf)> {
        let home = self.of(validator);
        let live = match files {
            Files::Data => vec![home.data()],
            Files::DataAndKeys => vec![home.data(), home.keys()],
            Files::Cosigner => vec![self.cosigner_of(validator).keys()],
        };
        live.into_iter().map(|live| {
            let backup = live.with_file_name(BACKUP).join(live.file_name().unwrap_or_default());
            (live, backup)
        })
    }

    /// The keys of which a node, or its cosigner, holds a half.
    pub fn voting_keys(&self, validator: u32, part: Part) -> Result<BTreeSet<VotingKey>> {
        let keys = self.of(validator).keys();
        Ok(match part {
            Part::Node if !keys.exists() => BTreeSet::new(),
            Part::Node => {
                let keyring = Store::read_keyring(&FsDisk::open(keys)?)?;
                keyring.iter().flat_map(|keyring| keyring.secrets()).map(|secret| secret.public()).collect()
            }
            Part::Cosigner => lying::halves_of(&self.cosigner_of(validator))?.public_keys().collect(),
        })
    }

    pub fn remove_all(&self) -> Result<()> {
        remove(&self.root)
    }
}

/// Applies `key=value`, where the value is JSON or a bare word.
fn tune(tuning: &mut Value, setting: &str) -> Result<()> {
    let (key, value) = setting.split_once('=').context("--tune takes KEY=VALUE")?;
    let complaint = format!("--tune: there is no `{key}` in {tuning}");
    let slot = tuning.pointer_mut(&format!("/{}", key.replace('.', "/"))).context(complaint)?;
    *slot = serde_json::from_str(value).unwrap_or_else(|_| value.into());
    Ok(())
}

fn remove(folder: &Path) -> Result<()> {
    match fs::remove_dir_all(folder) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        removed => removed.with_context(|| format!("cannot remove {}", folder.display())),
    }
}

/// Makes `to` the same as `from`. A folder that does not exist counts as empty.
fn copy(from: &Path, to: &Path) -> Result<()> {
    remove(to)?;
    fs::create_dir_all(to)?;
    if from.exists() {
        for file in fs::read_dir(from)? {
            let file = file?;
            fs::copy(file.path(), to.join(file.file_name()))
                .with_context(|| format!("cannot copy {}", file.path().display()))?;
        }
    }
    Ok(())
}
