//! The settings in `config.toml`, their defaults and their validation. `deploy/config.toml` is a commented example.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;

use epochal_protocol::{Audience, BatchVerifier, Epoch, PublicKey, is_address};
use epochal_replica::{SiteName, Tuning};
use serde::{Deserialize, Serialize};

use crate::{Grant, limits};

/// A node's settings. They are read at start. Only `credentials` and `api_tls` are read again while it runs.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// Where other nodes connect.
    pub peer_listen: SocketAddr,
    /// Where clients connect, with gRPC or JSON.
    pub api_listen: SocketAddr,
    /// The URL at which clients reach `api_listen`. Tokens are signed for it, and `epochal invite` passes it on.
    pub api_url: Option<String>,
    /// Other URLs at which clients reach it, such as an internal name.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub api_aliases: Vec<String>,
    /// Metrics, health and the console. It has no TLS, and only the console's look-ups ask for a credential.
    pub admin_listen: Option<SocketAddr>,
    /// The data centre or city where this node runs, by the name that the other members there use.
    pub site: Option<SiteName>,
    /// Everyone who can reach the client API is trusted, so it may go without TLS and credentials.
    #[serde(default)]
    pub localnet: bool,
    /// Allows a cosigner on this node's own machine. If that machine is ever rolled back, the validator counts as faulty.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub cosigner_shares_machine: bool,
    /// The client API's certificate and key. Required unless `localnet` is set.
    pub api_tls: Option<ApiTls>,
    /// Who may call the client API: for each name, the digest of a token and perhaps its expiry and its member.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub credentials: BTreeMap<String, Grant>,
    /// Authenticated connections to the client API at once, divided among the credentials.
    #[serde(default = "default_max_clients")]
    pub max_clients: usize,
    /// Memory for calls that are being received or answered. It is divided among credentials as connections are.
    #[serde(default = "default_call_memory_mib")]
    pub call_memory_mib: usize,
    /// Nodes to talk to besides those that the ledger names.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub seeds: Vec<Seed>,
    /// The local address from which peers are dialled.
    pub dial_from: Option<IpAddr>,
    /// To reach the peer whose address is the key, dial the value.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub routes: BTreeMap<String, String>,
    /// Memory for pages of the state.
    #[serde(default = "default_cache_mib")]
    pub cache_mib: usize,
    /// How many cores the node may count on.
    pub threads: Option<usize>,
    /// Whether batches of requests go first to the SIMD verifier, if the processor has AVX-512 IFMA.
    #[serde(default = "default_simd_verifier")]
    pub simd_verifier: bool,
    /// How log lines are written.
    #[serde(default)]
    pub log_format: LogFormat,
    /// How the log is segmented, archived and pruned.
    #[serde(default, skip_serializing_if = "is_default")]
    pub history: History,
    /// Where the index of account statements finds its first state, if not in `founded-from/`.
    pub statements: Option<Statements>,
    /// The replica's timers and limits.
    #[serde(default, skip_serializing_if = "is_default")]
    pub tuning: Tuning,
}

/// A node to stay connected to, whatever the ledger says.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Seed {
    /// The node key that it must prove.
    pub key: PublicKey,
    /// Its `host:port`, which overrides the one in the ledger.
    pub address: String,
    /// If set, it is a seed only until this node has entered that epoch. From then on the checkpoints and the ledger
    /// say whether its key is still welcome.
    pub until_epoch: Option<Epoch>,
}

/// The `[history]` table.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct History {
    /// The size at which a segment of the log is closed.
    pub segment_kib: usize,
    /// `s3://bucket/prefix`, or a folder. A relative path starts from the home.
    pub archive: Option<String>,
    /// Prunes archived segments beyond this many.
    pub keep_segments: Option<usize>,
    /// Moves the oldest parts of the index of statements to the archive, beyond this size. It bounds the index's disk. It is off
    /// by default, since an old statement then waits for the archive, and since the index takes a sixth of what the log does. Set
    /// it once the index nears the size of its disk (journal 2740).
    #[serde(skip_serializing_if = "Option::is_none")]
    pub keep_index_kib: Option<u64>,
    /// Settings such as `endpoint` and `region`. `docs/operate/storage.md` says what the environment adds to them.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub s3: BTreeMap<String, String>,
    /// The network's public archives, each written like `archive`.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub public_archives: Vec<String>,
    /// Those of them to which this node uploads.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub publish_to: Vec<String>,
    /// Settings like `s3`, for each public archive that needs any.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub public_s3: BTreeMap<String, BTreeMap<String, String>>,
    /// Forgets pruned segments that the public archives cover.
    pub forget_pruned: bool,
    /// A volume of a public archive has two to the power of this many entries. Only a `localnet` may change it.
    pub volume_level: u32,
}

impl Default for History {
    fn default() -> Self {
        Self {
            segment_kib: 64 << 10,
            archive: None,
            keep_segments: None,
            keep_index_kib: None,
            s3: BTreeMap::new(),
            public_archives: Vec::new(),
            publish_to: Vec::new(),
            public_s3: BTreeMap::new(),
            forget_pruned: false,
            volume_level: 16,
        }
    }
}

/// The `[statements]` table: the files that the network was founded from. Relative paths start from the home.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Statements {
    /// The genesis file.
    pub genesis: PathBuf,
    /// The opening balances, if the network was founded with such a file.
    pub accounts_csv: Option<PathBuf>,
}

/// The `[api_tls]` table: two PEM files. Relative paths start from the home.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ApiTls {
    /// The certificate chain.
    pub certificate: PathBuf,
    /// The private key, which only its owner may be able to read.
    pub key: PathBuf,
}

/// The format of the log on standard error.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LogFormat {
    /// Lines for people.
    #[default]
    Text,
    /// One JSON object for each line.
    Json,
}

/// Tables that equal their defaults are not written out, so that an upgrade can improve those defaults.
fn is_default<T: Default + Serialize>(table: &T) -> bool {
    toml::to_string(table) == toml::to_string(&T::default())
}

fn default_max_clients() -> usize {
    8192
}

fn default_simd_verifier() -> bool {
    true
}

fn default_call_memory_mib() -> usize {
    512
}

fn default_cache_mib() -> usize {
    256
}

impl Config {
    /// The safe defaults. To run, it needs either `api_tls` or `localnet`.
    pub fn new(peer_listen: SocketAddr, api_listen: SocketAddr) -> Self {
        Self {
            peer_listen,
            api_listen,
            api_url: None,
            api_aliases: Vec::new(),
            admin_listen: None,
            site: None,
            localnet: false,
            cosigner_shares_machine: false,
            api_tls: None,
            credentials: BTreeMap::new(),
            max_clients: default_max_clients(),
            call_memory_mib: default_call_memory_mib(),
            seeds: Vec::new(),
            dial_from: None,
            routes: BTreeMap::new(),
            cache_mib: default_cache_mib(),
            threads: None,
            simd_verifier: default_simd_verifier(),
            log_format: LogFormat::default(),
            history: History::default(),
            statements: None,
            tuning: Tuning::default(),
        }
    }

    /// The endpoints whose tokens this node takes. With no `api_url`, `api_listen` stands in for it.
    pub(crate) fn audiences(&self) -> Vec<Audience> {
        let own = self.api_url.clone().unwrap_or_else(|| format!("https://{}", self.api_listen));
        [&own].into_iter().chain(&self.api_aliases).filter_map(|url| Audience::of(url)).collect()
    }

    /// Parses and validates a config. The error says which setting is wrong, and how.
    pub fn parse(text: &str) -> Result<Self, String> {
        let config: Self = toml::from_str(text).map_err(|error| error.to_string())?;
        let mut addresses = config.seeds.iter().map(|seed| &seed.address).chain(config.routes.values());
        if let Some(address) = addresses.find(|address| !is_address(address)) {
            return Err(format!("`{address}` is not an address; write host:port"));
        }
        if let Some(url) =
            config.api_url.iter().chain(&config.api_aliases).find(|url| Audience::of(url).is_none())
        {
            return Err(format!("`{url}` is not an endpoint; write https://host:port"));
        }
        let numbers = [
            ("threads", config.threads.unwrap_or(1), 1024),
            ("cache_mib", config.cache_mib, 1 << 24),
            ("max_clients", config.max_clients, 1 << 20),
            ("call_memory_mib", config.call_memory_mib, 1 << 20),
            ("segment_kib", config.history.segment_kib, 4 << 20),
        ];
        if let Some((name, _, most)) = numbers.iter().find(|(_, value, most)| !(1..=*most).contains(value)) {
            return Err(format!("`{name}` must be from 1 to {most}"));
        }
        let History { public_archives, publish_to, public_s3, volume_level, .. } = &config.history;
        let distinct =
            BTreeSet::from_iter(public_archives.iter().map(|location| location.trim_end_matches('/')));
        if distinct.len() < public_archives.len() {
            return Err("`public_archives` names one archive twice".into());
        }
        if let Some(stray) =
            publish_to.iter().chain(public_s3.keys()).find(|it| !public_archives.contains(it))
        {
            return Err(format!("`{stray}` is not among `public_archives`"));
        }
        if !(2..=20).contains(volume_level) {
            return Err("`volume_level` must be from 2 to 20".into());
        }
        // Members with different volumes would vouch for entries that none of them had compared.
        if *volume_level != History::default().volume_level && !config.localnet {
            return Err(
                "`volume_level` is the same on every real network; remove it, or set `localnet`".into()
            );
        }
        if config.history.keep_segments.is_some() && config.history.archive.is_none() {
            return Err("`keep_segments` prunes only what is in an archive; set `archive` too".into());
        }
        if config.history.keep_index_kib.is_some() && config.history.archive.is_none() {
            return Err("`keep_index_kib` moves the index to an archive; set `archive` too".into());
        }
        let listeners = [Some(config.peer_listen), Some(config.api_listen), config.admin_listen];
        if (1..listeners.len()).any(|i| listeners[..i].contains(&listeners[i])) {
            return Err("`peer_listen`, `api_listen` and `admin_listen` must differ".into());
        }
        Ok(config)
    }

    /// The verifier that workers use for batches of client signatures.
    pub(crate) fn batch_verifier(&self) -> BatchVerifier {
        if self.simd_verifier { BatchVerifier::fastest() } else { BatchVerifier::Portable }
    }

    /// How many worker threads to run.
    pub(crate) fn cores(&self) -> usize {
        let available = || std::thread::available_parallelism().map_or(1, usize::from);
        self.threads.unwrap_or_else(|| available().min(limits::DEFAULT_THREADS))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LEAST: &str = "peer_listen = '0.0.0.0:7100'\napi_listen = '0.0.0.0:7200'\n";

    #[test]
    fn a_written_config_reads_back_and_is_not_a_localnet_by_default() {
        let mut config = Config::parse(LEAST).unwrap();
        assert!(!config.localnet);
        config.seeds.push(Seed {
            key: PublicKey([1; 32]),
            address: "bank.example:7100".into(),
            until_epoch: Some(Epoch(3)),
        });
        config.routes.insert("bank.example:7100".into(), "10.0.0.1:7100".into());
        let again = Config::parse(&toml::to_string(&config).unwrap()).unwrap();
        assert_eq!((again.seeds, again.routes), (config.seeds, config.routes));
    }

    #[test]
    fn the_commented_config_shows_the_true_defaults() {
        let text = include_str!("../../../../deploy/config.toml");
        let (given, shown) =
            (Config::parse(text).unwrap(), Config::parse(&text.replace("\n#= ", "\n")).unwrap());
        assert!(!given.localnet && given.admin_listen.unwrap().ip().is_loopback());
        assert_eq!(toml::to_string(&shown), toml::to_string(&given));
    }

    #[test]
    fn the_simd_verifier_can_be_switched_off() {
        assert_eq!(Config::parse(LEAST).unwrap().batch_verifier(), BatchVerifier::fastest());
        let config = Config::parse(&format!("{LEAST}simd_verifier = false")).unwrap();
        assert_eq!(config.batch_verifier(), BatchVerifier::Portable);
    }

    #[test]
    fn the_lanes_that_the_last_release_wrote_as_off_are_accepted_and_not_written_again() {
        let config = Config::parse(&format!("{LEAST}tuning = {{ lanes = false, term_ms = 300 }}")).unwrap();
        assert!(config.tuning.term_ms == 300 && !toml::to_string(&config).unwrap().contains("lanes"));
    }

    #[test]
    fn a_mistake_is_named() {
        for (line, expected) in [
            ("cache_mb = 1", "unknown field `cache_mb`"),
            ("tuning = { lanes = true }", "this release has no lanes; delete this line"),
            ("threads = 0", "`threads` must be from 1"),
            (r#"history = { public_archives = ["a", "a/"] }"#, "twice"),
            (r#"history = { publish_to = ["a"] }"#, "not among"),
            ("history = { volume_level = 12 }", "the same on every real network"),
            ("history = { keep_index_kib = 1 }", "set `archive` too"),
            ("history = { keep_segments = 1 }", "set `archive` too"),
            ("admin_listen = '0.0.0.0:7200'", "must differ"),
            ("routes = { 'a:1' = 'b' }", "`b` is not an address"),
            ("credentials = { payroll = 'secret' }", "64 hexadecimal digits"),
            ("credentials = { a = { digest = 'secret' } }", "64 hexadecimal digits"),
            ("credentials = { a = { expiry = 1 } }", "unknown field `expiry`"),
        ] {
            let flaw = Config::parse(&format!("{LEAST}{line}")).unwrap_err();
            assert!(flaw.contains(expected), "{flaw}");
        }
    }
}
