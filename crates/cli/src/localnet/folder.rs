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
use epochal_protocol::{ApiEndpoint, ClientId, MemberId, NetworkId, Overseer, PublicKey, Quota, Stake};

use crate::profile;
use crate::{files, founding, keygen};

pub const ACCOUNTS: u64 = 10;
const BALANCE: u64 = 1_000_000;
/// Those of the banks that `--banks` gives, whose settlement accounts follow client 0's first.
pub const BICS: [&str; 9] = [
    "BANKFRPP", "BANKDEFF", "BANKITMM", "BANKESMM", "BANKNL2A", "BANKBEBB", "BANKATWW", "BANKIE2D",
    "BANKFIHH",
];
const BANK_BALANCE: u64 = 100_000_000;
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

    /// The profile that signs as a bank's client.
    pub fn profile_of(&self, bank: usize) -> PathBuf {
        if bank == 0 { self.profile() } else { self.0.join(format!("bank-{bank}.toml")) }
    }

    /// Makes a token in a file, unless there is one, and returns it.
    pub fn token(path: &Path) -> Result<String> {
        if !path.exists() {
            files::write_secret(path, hex::encode(keygen::generate().seed()).as_bytes())?;
        }
        Ok(fs::read_to_string(path)?.trim().into())
    }

    /// The first free address that is at least so far above the first validator's.
    pub fn free_address(&self, offset: u16) -> Result<SocketAddr> {
        let first = self.home(0).config()?.api_listen;
        Ok(free_addresses((first.ip(), first.port().saturating_add(offset)).into(), 1)?[0])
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
        [validators, banks]: [usize; 2],
        governors: u8,
        (epoch_length, days): (Duration, &crate::zones::DayArgs),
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
            cutoff_seconds: days.in_utc(),
            quota: Quota { holds: Quota::HOLDS_OF_NEW_NETWORKS, ..Quota::default() },
            ..Rules::default()
        };
        ensure!(
            (1..TRUSTING_SECONDS).contains(&rules.epoch_seconds),
            "an epoch lasts from a second to ten years"
        );
        let addresses = free_addresses(first, 4 * validators)?;
        fs::create_dir_all(&self.0).with_context(|| format!("cannot create {}", self.0.display()))?;

        let (mut founders, mut voting_keys, mut listings) = (Vec::new(), Vec::new(), Vec::new());
        for nth in 0..validators {
            let [api, peer, admin, cosigner] = [0, 1, 2, 3].map(|kind| addresses[kind * validators + nth]);
            let node_key = keygen::generate();
            let config = Config {
                api_url: Some(format!("http://{api}")),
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
        let mut genesis = Genesis {
            name: "localnet".into(),
            time: epochal_client::now(),
            version,
            directory: GenesisDirectory { members: listings, cutoff: days.in_zone(), ..Default::default() },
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
        if banks > 1 {
            self.add_banks(&mut genesis, banks)?;
        }
        files::Json::GENESIS.write(&self.genesis(), &genesis)?;

        let mut profile =
            Profile { client: Some(first_owner), key: Some("client.key".into()), ..Profile::default() };
        for (nth, voting) in voting_keys.into_iter().enumerate() {
            profile.digest = Some(self.home(nth).found(&genesis, None, voting)?.digest());
            profile.endpoints.push(format!("http://{}", addresses[nth]));
        }
        for bank in 1..banks {
            let key = Some(format!("client-{bank}.key"));
            let own = Profile { client: Some(ClientId(bank as u32)), key, ..profile.clone() };
            epochal_durable::write(&self.profile_of(bank), toml::to_string(&own)?.as_bytes())?;
        }
        Ok(epochal_durable::write(&self.profile(), toml::to_string(&profile)?.as_bytes())?)
    }

    /// Gives each of the first members a BIC, a client with its number and an account, and names an overseer.
    fn add_banks(&self, genesis: &mut Genesis, count: usize) -> Result<()> {
        for (bank, listing) in genesis.directory.members.iter_mut().enumerate().take(count) {
            listing.bic = Some(format!("{}XXX", BICS[bank]));
            if bank > 0 {
                let key = new_key(&self.0.join(format!("client-{bank}.key")))?;
                genesis.clients.push(GenesisClient { member: listing.member, key });
            }
        }
        let run = AccountRun {
            count: count as u64,
            owners: count as u32,
            balance: BANK_BALANCE,
            ..genesis.accounts[0]
        };
        genesis.accounts.push(run);
        let secret = keygen::generate();
        write_key(self.0.join("overseer.key"), &secret)?;
        let encryption_key = epochal_client::DecryptionKey::new(&secret).public();
        genesis.directory.overseer =
            Some(Overseer { name: "The overseer".into(), credentials: Vec::new(), encryption_key });
        Ok(())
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
fn free_addresses(first: SocketAddr, count: usize) -> Result<Vec<SocketAddr>> {
    let all = (first.port()..=u16::MAX).map(|port| SocketAddr::new(first.ip(), port));
    let free: Vec<_> = all.filter(|address| TcpListener::bind(address).is_ok()).take(count).collect();
    ensure!(free.len() == count, "there are not {count} free ports from {first} on; give another --listen");
    Ok(free)
}
