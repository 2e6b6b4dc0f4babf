//! `gateway.toml`.

use std::collections::BTreeSet;
use std::net::{IpAddr, SocketAddr};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use epochal_protocol::{AccountId, ClientId, EncryptionKey, is_name};
use serde::de::IgnoredAny;
use serde::{Deserialize, Deserializer};

/// A gateway's settings. Relative paths start from the file's folder.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// Where callers reach it.
    pub listen: SocketAddr,
    pub(crate) admin_listen: Option<SocketAddr>,
    pub(crate) tls: Option<Tls>,
    pub(crate) store: Place,
    /// How long the store keeps each event. That saves most of its growth. It is off because an older event must then be read from the
    /// ledger, which takes longer and an endpoint that still has it. Turn it on once the store grows too large (journal 2801).
    #[serde(default, deserialize_with = "read_duration")]
    pub(crate) keep_events_for: Option<Duration>,
    /// Whether the gateway puts off its recovery until its first order, so that its fence voids nothing before then. It is off because
    /// that order then waits, while `/health` passes. Turn it on if other programs sign as the same client (journal 2801).
    #[serde(default)]
    pub(crate) shares_client: bool,
    /// The folder of this gateway's own copy of its client's keys. With one, and under protocol version 4, a key costs the ledger no
    /// lasting state and no quota, a batch shares signatures, and a look-up needs no fence. It is off because the first use moves the
    /// client for good, and a gateway then takes no order until it has every key. Turn it on for a bank that would outgrow its quota
    /// of permanent tags, or that sends batches (journal 2781).
    pub(crate) key_file: Option<PathBuf>,
    /// Its stores in the networks from whose exports this one was founded. Only the import reads them.
    #[serde(default)]
    pub(crate) former_stores: Vec<Place>,
    /// The folders of those exports, which show whether those stores are behind, and have the key book's latest records.
    #[serde(default)]
    pub(crate) former_exports: Vec<PathBuf>,
    /// The code of a list of old keys that the import or the key file cannot find, which are to count as new.
    pub(crate) give_up_keys: Option<String>,
    /// The ids of callers that have left for good, and whose keys no present caller repeats.
    #[serde(default)]
    pub(crate) retired_callers: BTreeSet<String>,
    /// Settings of release 486dc0ef, which mean nothing now.
    #[serde(default, rename = "no_store_in")]
    _no_store_in: IgnoredAny,
    #[serde(default, rename = "lost_sequences")]
    _lost_sequences: IgnoredAny,
    /// The files of the bank's encryption keys, old ones included.
    #[serde(default)]
    pub decryption_keys: Vec<PathBuf>,
    /// The public halves of those that are gone for good. Nothing waits for what is sealed to them.
    #[serde(default)]
    pub(crate) lost_keys: Vec<EncryptionKey>,
    /// A setting of 486dc0ef, which is accepted so that its configs load.
    pub(crate) waived_through: Option<serde::de::IgnoredAny>,
    #[serde(default)]
    pub(crate) iso20022: IsoSettings,
    pub(crate) callers: Vec<CallerConfig>,
}

/// What the bank's own systems mean by their ISO 20022 messages.
#[derive(Clone, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct IsoSettings {
    /// Whether `ACTC` settles a hold, as systems that were built for FedNow or RTP expect. It is off because elsewhere `ACTC` only
    /// acknowledges a message, and would settle what its bank has yet to check. Turn it on for such systems (journal 2531).
    pub accept_with_actc: bool,
    /// The names in `SttlmInf/ClrSys` that stand for this ledger.
    pub clearing_systems: Vec<String>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Tls {
    pub certificate: PathBuf,
    pub key: PathBuf,
}

/// Where the store is.
#[derive(Deserialize)]
#[serde(try_from = "String")]
pub enum Place {
    Folder(PathBuf),
    Postgres(String),
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CallerConfig {
    pub name: String,
    /// The name that owns its idempotency keys, if it has been renamed.
    pub id: Option<String>,
    pub token_file: PathBuf,
    #[serde(default, deserialize_with = "read_accounts")]
    pub accounts: BTreeSet<AccountId>,
    /// It also reaches every account that these own.
    #[serde(default)]
    pub clients: BTreeSet<ClientId>,
    #[serde(default)]
    pub read_only: bool,
    pub webhook: Option<WebhookConfig>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WebhookConfig {
    pub url: String,
    pub secret_file: PathBuf,
    /// The cursor up to which no event is delivered.
    #[serde(default)]
    pub after: u64,
    /// The most events in one post. That lifts the limit of one event for each round trip. It is off because the body then has another
    /// form, which the receiver must expect. Turn it on for over a few hundred events a second (journal 2802).
    pub batch: Option<usize>,
}

impl Config {
    /// Reads and checks the file.
    pub fn read(path: &Path) -> Result<Self> {
        Self::parse(&read_text(path)?, path.parent().unwrap_or(path))
            .with_context(|| format!("cannot use {}", path.display()))
    }

    fn parse(text: &str, folder: &Path) -> Result<Self> {
        let mut config: Self = toml::from_str(text)?;
        config.check()?;
        let mut paths = Vec::from_iter(&mut config.decryption_keys);
        paths.extend(config.former_exports.iter_mut().chain(&mut config.key_file));
        paths.extend(config.tls.iter_mut().flat_map(|tls| [&mut tls.certificate, &mut tls.key]));
        for place in config.former_stores.iter_mut().chain([&mut config.store]) {
            if let Place::Folder(store) = place {
                paths.push(store);
            }
        }
        for caller in &mut config.callers {
            paths.push(&mut caller.token_file);
            paths.extend(caller.webhook.iter_mut().map(|webhook| &mut webhook.secret_file));
        }
        for path in paths {
            *path = folder.join(&path);
        }
        Ok(config)
    }

    fn check(&self) -> Result<()> {
        ensure!(
            self.tls.is_some() || self.listen.ip().is_loopback(),
            "callers' tokens would cross the network in the clear; add `tls`, or listen on 127.0.0.1"
        );
        let mut names = BTreeSet::new();
        for CallerConfig { name, accounts, clients, .. } in &self.callers {
            ensure!(is_name(name), "a caller's name is 1 to 64 printable bytes");
            ensure!(names.insert(name), "two callers are named `{name}`");
            ensure!(
                accounts.len() + clients.len() > 0,
                "give the caller `{name}` some `accounts` or `clients`"
            );
        }
        Ok(())
    }
}

impl TryFrom<String> for Place {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        match text.split_once("://") {
            Some(("postgres" | "postgresql", _)) => Ok(Self::Postgres(text)),
            // A mistyped database must not become a folder, since each site would then have keys of its own.
            _ if text.is_empty() || text.contains([':', '=', '@', '$']) => {
                Err("the store is a folder, or a URL that begins with postgres://")
            }
            _ => Ok(Self::Folder(text.into())),
        }
    }
}

fn read_accounts<'de, D: Deserializer<'de>>(deserializer: D) -> Result<BTreeSet<AccountId>, D::Error> {
    let read = |value| match value {
        toml::Value::String(text) => AccountId::parse(&text),
        number => AccountId::parse(&number.to_string()),
    };
    let values = Vec::<toml::Value>::deserialize(deserializer)?;
    values.into_iter().map(read).collect::<Result<_, _>>().map_err(serde::de::Error::custom)
}

fn read_duration<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<Duration>, D::Error> {
    const YEAR: u64 = 366 * 86_400;
    match humantime::parse_duration(&String::deserialize(deserializer)?) {
        Ok(duration) if (1..=100 * YEAR).contains(&duration.as_secs()) => Ok(Some(duration)),
        _ => Err(serde::de::Error::custom("give a time from a second to 100 years, such as \"90d\"")),
    }
}

/// Whether a URL's host is this machine, so that nothing crosses the network on the way to it.
pub fn is_loopback(host: &str) -> bool {
    host == "localhost" || host.trim_matches(['[', ']']).parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
}

pub fn read_text(path: &Path) -> Result<String> {
    let text = std::fs::read(path).and_then(|bytes| Ok(epochal_input::text(&bytes)?.into_owned()));
    text.with_context(|| format!("cannot read {}", path.display()))
}

#[cfg(test)]
mod tests {
    use super::*;

    const SOUND: &str = "listen = '127.0.0.1:0'\nstore = 'data'\n\
                         [[callers]]\nname = 'a'\ntoken_file = 'a.token'\naccounts = [0, 'EP95-1']\n";

    #[test]
    fn paths_start_from_the_folder_and_an_account_has_either_form() {
        let config = Config::parse(SOUND, Path::new("/etc")).unwrap();
        assert!(matches!(config.store, Place::Folder(folder) if folder == Path::new("/etc/data")));
        assert_eq!(config.callers[0].accounts, [0, 1].map(AccountId).into());
    }

    #[test]
    fn the_settings_that_release_486dc0ef_had_for_lost_keys_still_load() {
        let old = format!("no_store_in = '0123abcd'\nlost_sequences = [[1, 2]]\n{SOUND}");
        assert!(Config::parse(&old, Path::new("")).unwrap().give_up_keys.is_none());
    }

    #[test]
    fn a_mistake_is_refused_by_name() {
        for (right, wrong, complaint) in [
            ("127.0.0.1", "0.0.0.0", "in the clear"),
            ("'data'", "'postgress://db/bank'", "postgres://"),
            ("'data'", "'host=db user=bank'", "postgres://"),
            ("'data'", "'$DATABASE_URL'", "postgres://"),
            ("store =", "keep_events_for = '30'\nstore =", "such as"),
            ("EP95-1", "EP95-2", "typing error"),
            ("[0, 'EP95-1']", "[]", "some `accounts`"),
            ("accounts", "acounts", "unknown field"),
        ] {
            let error = Config::parse(&SOUND.replace(right, wrong), Path::new("")).err().unwrap();
            assert!(error.to_string().contains(complaint), "{error}");
        }
    }
}
