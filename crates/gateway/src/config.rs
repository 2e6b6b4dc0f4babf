//! `gateway.toml`.

use std::collections::BTreeSet;
use std::net::{IpAddr, SocketAddr};
use std::num::NonZeroU32;
use std::ops::RangeInclusive;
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
    /// The file that it was read from.
    #[serde(skip)]
    pub(crate) file: PathBuf,
    /// Those of its settings that hold until the next start.
    #[serde(skip)]
    fixed: toml::Table,
    /// The folder from which relative paths start, in place of the file's own.
    relative_to: Option<PathBuf>,
    /// `epochal bank` sets this while a mistake in its own file keeps it from writing this one, so that the gateway raises the alert.
    #[serde(default)]
    pub(crate) outdated: bool,
    /// Where callers reach it.
    pub listen: SocketAddr,
    pub(crate) admin_listen: Option<SocketAddr>,
    pub(crate) tls: Option<TlsConfig>,
    pub(crate) store: Place,
    #[serde(default)]
    pub(crate) database: Database,
    #[serde(default)]
    pub(crate) audit: AuditConfig,
    /// How long the store keeps each event. That saves most of its growth. It is off because an older event must then be read from the
    /// ledger, which takes longer and an endpoint that still has it. Turn it on once the store grows too large (journal 2801).
    #[serde(default, deserialize_with = "read_duration")]
    pub(crate) keep_events_for: Option<Duration>,
    /// Whether the gateway puts off its recovery until its first order, so that its fence voids nothing before then. It is off because
    /// that order then waits, while `/health` passes. Turn it on if other programs sign as the same client (journal 2801).
    #[serde(default)]
    pub(crate) shares_client: bool,
    /// The folder of this gateway's own copy of its client's keys. With one, and under protocol version 4, a key costs the ledger no
    /// lasting state and no quota, a look-up needs no fence, and a batch shares signatures, which makes it nearly three times as cheap.
    /// It is off because the first use moves the client for good, and a gateway then takes no order until it has every key. Turn it
    /// on for a bank that would outgrow its quota of permanent tags, or that sends batches (journals 2781 and 3100).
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
    /// The balances below which the bank wants to be warned.
    #[serde(default)]
    pub(crate) floors: Vec<Floor>,
    pub(crate) callers: Vec<CallerConfig>,
}

/// It only sets a metric, and stops no payment.
#[derive(Clone, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Floor {
    #[serde(deserialize_with = "read_account")]
    pub account: AccountId,
    /// In major units.
    #[serde(deserialize_with = "read_floor")]
    pub amount: f64,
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
pub struct TlsConfig {
    pub certificate: PathBuf,
    pub key: PathBuf,
    /// The authorities that vouch for callers' certificates, and their lists of those that are revoked.
    pub client_authority: Option<PathBuf>,
    pub client_revocations: Option<PathBuf>,
}

/// How a store in PostgreSQL is reached.
#[derive(Clone, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Database {
    /// It is read at each login.
    pub password_file: Option<PathBuf>,
    pub connections: usize,
}

impl Database {
    /// A transaction may need a second connection, while three others wait for a gateway that is frozen.
    pub const CONNECTIONS: RangeInclusive<usize> = 6..=1024;
}

impl Default for Database {
    fn default() -> Self {
        Self { password_file: None, connections: 12 }
    }
}

#[derive(Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct AuditConfig {
    /// `-` is the standard output. By default it is beside the configuration.
    pub file: Option<PathBuf>,
    /// How many full files are kept.
    pub keep: NonZeroU32,
}

impl Default for AuditConfig {
    fn default() -> Self {
        Self { file: None, keep: NonZeroU32::new(7).expect("it is not 0") }
    }
}

/// Where the store is.
#[derive(Deserialize)]
#[serde(try_from = "String")]
pub enum Place {
    Folder(PathBuf),
    Postgres(String, Database),
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CallerConfig {
    pub name: String,
    /// The name that owns its idempotency keys, if it has been renamed.
    pub id: Option<String>,
    /// It has a token on each line.
    pub token_file: Option<PathBuf>,
    /// A name that its client certificate must have.
    pub certificate_name: Option<String>,
    #[serde(default, deserialize_with = "read_accounts")]
    pub accounts: BTreeSet<AccountId>,
    /// It also reaches every account that these own.
    #[serde(default)]
    pub clients: BTreeSet<ClientId>,
    #[serde(default)]
    pub read_only: bool,
    #[serde(default)]
    pub treasury: BTreeSet<Power>,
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
    /// Also posts the end of each business day, which spares the receiver a long poll. It is off because that post has another form,
    /// which the receiver must expect. Turn it on for a system that closes its books when it is told to (journal 3142).
    #[serde(default)]
    pub day_ends: bool,
}

/// What a caller may do only if its `treasury` says so.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Power {
    Issue,
    Redeem,
    Approve,
}

impl Config {
    /// Reads and checks the file.
    pub fn read(path: &Path) -> Result<Self> {
        let config = Self::parse(&read_text(path)?, path.parent().unwrap_or(path));
        Ok(Self { file: path.into(), ..config.with_context(|| format!("cannot use {}", path.display()))? })
    }

    /// The files whose changes a running gateway follows.
    pub(crate) fn reloaded_files(&self) -> Vec<PathBuf> {
        let mut files = vec![&self.file];
        if let Some(tls) = &self.tls {
            files.extend([&tls.certificate, &tls.key]);
            files.extend(tls.client_authority.iter().chain(&tls.client_revocations));
        }
        for caller in &self.callers {
            files.extend(caller.token_file.iter().chain(caller.webhook.iter().map(|it| &it.secret_file)));
        }
        files.into_iter().cloned().collect()
    }

    /// Whether it differs in a setting that a running gateway does not follow.
    pub(crate) fn needs_restart_after(&self, first: &Self) -> bool {
        self.fixed != first.fixed || self.tls.is_some() != first.tls.is_some()
    }

    /// Reads and checks a file's text, whose relative paths start from this folder.
    pub fn parse(text: &str, folder: &Path) -> Result<Self> {
        let mut config: Self = toml::from_str(text)?;
        config.check()?;
        let folder = folder.join(config.relative_to.clone().unwrap_or_default());
        config.fixed = toml::from_str(text)?;
        config
            .fixed
            .retain(|key, _| !["tls", "database", "callers", "retired_callers", "outdated"].contains(&key));
        let mut paths = Vec::from_iter(&mut config.decryption_keys);
        paths.extend(config.former_exports.iter_mut().chain(&mut config.key_file));
        if let Some(tls) = &mut config.tls {
            paths.extend([&mut tls.certificate, &mut tls.key]);
            paths.extend(tls.client_authority.iter_mut().chain(&mut tls.client_revocations));
        }
        paths.extend(&mut config.database.password_file);
        paths.extend(config.audit.file.iter_mut().filter(|file| file.as_os_str() != "-"));
        for place in config.former_stores.iter_mut().chain([&mut config.store]) {
            if let Place::Folder(store) = place {
                paths.push(store);
            }
        }
        for caller in &mut config.callers {
            paths.extend(&mut caller.token_file);
            paths.extend(caller.webhook.iter_mut().map(|webhook| &mut webhook.secret_file));
        }
        for path in paths {
            *path = folder.join(&path);
        }
        if let Place::Postgres(_, database) = &mut config.store {
            database.clone_from(&config.database);
        }
        Ok(config)
    }

    fn check(&self) -> Result<()> {
        ensure!(
            self.tls.is_some() || self.listen.ip().is_loopback(),
            "callers' tokens would cross the network in the clear; add `tls`, or listen on 127.0.0.1"
        );
        let (least, most) = Database::CONNECTIONS.into_inner();
        ensure!(
            Database::CONNECTIONS.contains(&self.database.connections),
            "`database.connections` is from {least} to {most}"
        );
        let has_authority = self.tls.as_ref().is_some_and(|tls| tls.client_authority.is_some());
        ensure!(
            has_authority || self.tls.as_ref().is_none_or(|tls| tls.client_revocations.is_none()),
            "`tls.client_revocations` needs `tls.client_authority`"
        );
        let mut names = BTreeSet::new();
        for CallerConfig { name, accounts, clients, token_file, certificate_name, .. } in &self.callers {
            ensure!(
                token_file.is_some() || certificate_name.is_some(),
                "give the caller `{name}` a `token_file`, a `certificate_name` or both"
            );
            ensure!(
                has_authority || certificate_name.is_none(),
                "the caller `{name}` has a `certificate_name`, which needs `tls.client_authority`"
            );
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
            Some(("postgres" | "postgresql", _)) => Ok(Self::Postgres(text, Database::default())),
            // A mistyped database must not become a folder, since each site would then have keys of its own.
            _ if text.is_empty() || text.contains([':', '=', '@', '$']) => {
                Err("the store is a folder, or a URL that begins with postgres://")
            }
            _ => Ok(Self::Folder(text.into())),
        }
    }
}

fn account_in(value: toml::Value) -> Result<AccountId, String> {
    match value {
        toml::Value::String(text) => AccountId::parse(&text),
        number => AccountId::parse(&number.to_string()),
    }
}

fn read_account<'de, D: Deserializer<'de>>(deserializer: D) -> Result<AccountId, D::Error> {
    account_in(toml::Value::deserialize(deserializer)?).map_err(serde::de::Error::custom)
}

fn read_accounts<'de, D: Deserializer<'de>>(deserializer: D) -> Result<BTreeSet<AccountId>, D::Error> {
    let values = Vec::<toml::Value>::deserialize(deserializer)?;
    values.into_iter().map(account_in).collect::<Result<_, _>>().map_err(serde::de::Error::custom)
}

/// A string like any other amount's, or a number.
fn read_floor<'de, D: Deserializer<'de>>(deserializer: D) -> Result<f64, D::Error> {
    let value = toml::Value::deserialize(deserializer)?;
    let amount = value.as_str().map_or_else(|| value.to_string().parse(), str::parse::<f64>);
    let wrong = || serde::de::Error::custom("give an amount in major units, such as \"50000.00\"");
    amount.ok().filter(|amount| amount.is_finite() && *amount >= 0.0).ok_or_else(wrong)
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

/// A file that a person may have saved.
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
            ("token_file = 'a.token'", "", "a `token_file`"),
            ("token_file", "certificate_name", "`tls.client_authority`"),
            ("store =", "database = { connections = 1 }\nstore =", "from 6 to"),
            ("accounts", "acounts", "unknown field"),
        ] {
            let error = Config::parse(&SOUND.replace(right, wrong), Path::new("")).err().unwrap();
            assert!(error.to_string().contains(complaint), "{error}");
        }
    }
}
