//! A localnet's folder: the genesis, a profile, everyone's keys, and a home for each validator and each cosigner.

use std::fs;
use std::net::{SocketAddr, TcpListener};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use epochal_client::Profile;
use epochal_ledger::{
    AccountRun, Genesis, GenesisClient, GenesisCurrency, GenesisDirectory, GenesisListing, Rules,
};
use epochal_node::{Config, CosignerHome, Home, Statements, write_key};
use epochal_protocol::{ApiEndpoint, ClientId, MemberId, NetworkId, PublicKey, Quota, Stake};

use crate::profile;
use crate::{files, founding, keygen};

pub const ACCOUNTS: u64 = 10;
const BALANCE: u64 = 1_000_000;
const CURRENCIES: [&str; 2] = ["EUR", "USD"];
const STAKE: Stake = Stake(1_000);
/// A localnet should resume however long it was left.
const TRUSTING_SECONDS: u64 = 10 * 365 * 86_400;

pub struct Folder(pub PathBuf);

impl Folder {
    /// Written last, so a folder that has one is complete.
    pub fn profile(&self) -> PathBuf {
        self.0.join(profile::FILE_NAME)
    }

    pub fn genesis(&self) -> PathBuf {
        self.0.join("genesis.json")
    }

    pub fn governor_key(&self, governor: u8) -> PathBuf {
        self.0.join(if governor == 0 { "governor.key".into() } else { format!("governor-{governor}.key") })
    }

    pub fn home(&self, validator: usize) -> Home {
        Home::at(self.0.join(format!("validator-{validator}")))
    }

    pub fn cosigner(&self, validator: usize) -> CosignerHome {
        CosignerHome::at(self.0.join(format!("cosigner-{validator}")))
    }

    /// Gives a validator a new cosigner.
    fn pair(&self, validator: usize, address: SocketAddr) -> Result<()> {
        let home = self.home(validator);
        home.allow_cosigner_on_this_machine()?;
        Ok(home.pair(&self.cosigner(validator).create(&address.to_string(), address, None)?)?)
    }

    /// Migrates a localnet from before there were cosigners, and returns whether it was one. It can be repeated after a crash.
    pub fn migrate(&self, validators: usize) -> Result<bool> {
        let configs = (0..validators).map(|nth| self.home(nth).config()).collect::<Result<Vec<_>, _>>()?;
        let mut listeners = Vec::new();
        for (nth, config) in configs.iter().enumerate() {
            listeners.extend([config.peer_listen, config.api_listen].into_iter().chain(config.admin_listen));
            listeners.extend(self.cosigner(nth).config().map(|cosigner| cosigner.listen));
        }
        let mut last = listeners.into_iter().max_by_key(SocketAddr::port).context("it has no validator")?;
        let mut has_migrated = false;
        for (home, nth) in (0..validators).map(|nth| (self.home(nth), nth)) {
            if home.pairing()?.is_none() {
                // A run that was cut short may have left a cosigner of which no home knows. It has no keys.
                if !self.cosigner(nth).keys().exists() {
                    _ = fs::remove_dir_all(self.cosigner(nth).path());
                }
                last = free_addresses((last.ip(), last.port().saturating_add(1)).into(), 1)?[0];
                self.pair(nth, last)?;
            }
            has_migrated |= home.migrate(true, || self.cosigner(nth).open_stopped(&home))?;
        }
        Ok(has_migrated)
    }

    pub fn found(
        &self,
        validators: usize,
        governors: u8,
        [epoch_length, cutoff]: [Duration; 2],
        version: u32,
        predecessor: Option<NetworkId>,
        first: SocketAddr,
    ) -> Result<()> {
        let is_empty = fs::read_dir(&self.0).map_or(true, |mut files| files.next().is_none());
        ensure!(
            is_empty,
            "{} is neither empty nor a whole localnet; delete it, or give another --dir",
            self.0.display()
        );
        let rules = Rules {
            epoch_seconds: epoch_length.as_secs(),
            trusting_seconds: TRUSTING_SECONDS,
            unbonding_seconds: TRUSTING_SECONDS + 1,
            cutoff_seconds: cutoff.as_secs(),
            quota: Quota { holds: Quota::HOLDS_OF_NEW_NETWORKS, ..Quota::default() },
            ..Rules::default()
        };
        ensure!(
            (1..TRUSTING_SECONDS).contains(&rules.epoch_seconds),
            "an epoch lasts from a second to ten years"
        );
        ensure!(rules.cutoff_seconds < rules.day_seconds, "the cut-off must be less than 24h");
        let addresses = free_addresses(first, 4 * validators)?;
        fs::create_dir_all(&self.0).with_context(|| format!("cannot create {}", self.0.display()))?;

        let (mut founders, mut voting_keys, mut listings) = (Vec::new(), Vec::new(), Vec::new());
        for nth in 0..validators {
            let [api, peer, admin, cosigner] = [0, 1, 2, 3].map(|kind| addresses[kind * validators + nth]);
            let node_key = keygen::generate();
            let config = Config {
                admin_listen: Some(admin),
                localnet: true,
                threads: Some(2),
                statements: (nth == 0)
                    .then(|| Statements { genesis: "../genesis.json".into(), accounts_csv: None }),
                ..Config::new(peer, api)
            };
            self.home(nth).create(&config, &node_key)?;
            self.pair(nth, cosigner)?;
            let voting = self.cosigner(nth).open_stopped(&self.home(nth))?.make_founding_key()?;
            let operator = new_key(&self.0.join(format!("operator-{nth}.key")))?;
            founders.push(founding::founder(
                format!("bank-{nth}"),
                peer.to_string(),
                STAKE,
                operator,
                node_key.public(),
                &voting,
            ));
            voting_keys.push(voting.0);
            let secret = keygen::generate();
            write_key(self.0.join(format!("encryption-{nth}.key")), &secret)?;
            let encryption_key = Some(epochal_client::DecryptionKey::new(&secret).public());
            let pairing = self.home(nth).pairing()?.expect("it was just paired");
            listings.push(GenesisListing {
                member: MemberId(nth as u32),
                encryption_key,
                cosigner: (version >= epochal_protocol::ENDORSED_FROM_VERSION)
                    .then_some(pairing.cosigner_key),
                endpoints: vec![ApiEndpoint { url: format!("http://{api}"), certificates: Vec::new() }],
                ..Default::default()
            });
        }
        let (currency, first_owner) = (rules.stake_currency, ClientId(0));
        let genesis = Genesis {
            name: "localnet".into(),
            time: epochal_client::now(),
            version,
            directory: GenesisDirectory { overseer: None, members: listings },
            tags: None,
            predecessor,
            term_seconds: None,
            rules,
            governors: (0..governors).map(|nth| new_key(&self.governor_key(nth))).collect::<Result<_>>()?,
            governor_threshold: (governors / 2 + 1).into(),
            currencies: CURRENCIES.map(issued_by_client_0).into(),
            founders,
            clients: vec![GenesisClient { member: MemberId(0), key: new_key(&self.0.join("client.key"))? }],
            accounts: vec![AccountRun {
                count: ACCOUNTS,
                balance: BALANCE,
                currency,
                first_owner,
                owners: 1,
            }],
        };
        files::Json::GENESIS.write(&self.genesis(), &genesis)?;

        let mut profile =
            Profile { client: Some(first_owner), key: Some("client.key".into()), ..Profile::default() };
        for (nth, voting) in voting_keys.into_iter().enumerate() {
            profile.digest = Some(self.home(nth).found(&genesis, None, voting)?.digest());
            profile.endpoints.push(format!("http://{}", addresses[nth]));
        }
        Ok(fs::write(self.profile(), toml::to_string(&profile)?)?)
    }
}

fn issued_by_client_0(code: &str) -> GenesisCurrency {
    GenesisCurrency {
        currency: code.parse().expect("three capitals"),
        decimals: 2,
        issuer: Some(ClientId(0)),
    }
}

fn new_key(path: &Path) -> Result<PublicKey> {
    let key = keygen::generate();
    write_key(path, &key)?;
    Ok(key.public())
}

/// The first free ports from that one on.
pub fn free_addresses(first: SocketAddr, count: usize) -> Result<Vec<SocketAddr>> {
    let all = (first.port().max(1)..=u16::MAX).map(|port| SocketAddr::new(first.ip(), port));
    let free: Vec<_> = all.filter(|address| TcpListener::bind(address).is_ok()).take(count).collect();
    ensure!(free.len() == count, "there are not {count} free ports from {first} on; give another --listen");
    Ok(free)
}
