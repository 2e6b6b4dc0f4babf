//! A node's home: making one, and running it.

use std::fs;
use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::{self, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use epochal_node::{ApiTls, Config, Credential, Home, LogFormat};
use epochal_protocol::SecretKey;
use epochal_replica::SiteName;
use rustix::process::{Signal, getpid, kill_process};
use zeroize::Zeroizing;

use crate::pairing::PairingArgs;
use crate::{credentials, files};

/// The file in a home with the token of its own profile.
pub const OWN_TOKEN: &str = "own.token";
/// In a founder's home until `install` moves it to `keys/`, beside its signing record.
pub const FOUNDING_KEY: &str = "founding.key";
/// Is in a home until its keys and its config are all there.
const UNFINISHED: &str = "home.unfinished";
/// What making a home may write.
const OWN_FILES: [&str; 7] =
    ["node.key", "cosigner.pairing", FOUNDING_KEY, "config.toml", "api.key", "api.pem", OWN_TOKEN];

/// What goes into a new home's `config.toml`.
#[derive(clap::Args)]
#[command(next_help_heading = "A new home's config.toml")]
#[group(skip)]
pub struct ConfigArgs {
    /// Where to listen for other nodes [default: 0.0.0.0:7100, or `[::]:7100` for a node with an IPv6 address]
    #[arg(long, value_name = "IP:PORT")]
    peer_listen: Option<SocketAddr>,
    /// Where to listen for clients [default: likewise, on port 7200]
    #[arg(long, value_name = "IP:PORT")]
    api_listen: Option<SocketAddr>,
    /// Where clients will reach that [default: the host of the node's address, with the port of --api-listen]
    #[arg(long, value_name = "URL")]
    api_url: Option<String>,
    /// Where to serve metrics, health and the console. Keep it off public networks
    #[arg(long, value_name = "IP:PORT")]
    admin_listen: Option<SocketAddr>,
    /// The data centre or city where the node runs, by the name that the other members there use
    #[arg(long, value_name = "NAME")]
    site: Option<SiteName>,
    /// The client API's PEM certificate chain [default: a new, self-signed one]
    #[arg(long, value_name = "FILE", requires = "tls_key")]
    tls_certificate: Option<PathBuf>,
    /// Its PEM key
    #[arg(long, value_name = "FILE", requires = "tls_certificate")]
    tls_key: Option<PathBuf>,
    /// Serve clients with no TLS and no credentials, and allow a cosigner on this machine. Only for trying things out
    #[arg(long, conflicts_with = "tls_certificate")]
    localnet: bool,
    #[command(flatten)]
    pub pairing: PairingArgs,
}

/// Fails if a profile with this endpoint would be refused.
pub fn check_url(url: &str) -> Result<()> {
    epochal_client::Options::default().check_endpoint(url).map_err(anyhow::Error::msg)
}

impl ConfigArgs {
    /// Makes a home whose API is ready for use: it has a certificate, and lists a token of its own. `host` is the name
    /// by which others reach the machine, if that is known.
    pub fn create(&self, home: &Home, node_key: &SecretKey, host: Option<&str>) -> Result<()> {
        self.create_with(home, node_key, host, || Ok(()))
    }

    /// Like [`Self::create`]. If `complete` fails, the home stays unfinished, and the command can be run again.
    pub fn create_with<T>(
        &self,
        home: &Home,
        node_key: &SecretKey,
        host: Option<&str>,
        complete: impl FnOnce() -> Result<T>,
    ) -> Result<T> {
        let cosigner = self.pairing.read()?;
        let mut config = Config::new(
            self.peer_listen.unwrap_or((any_address_for(host), 7100).into()),
            self.api_listen
                .unwrap_or((any_address_for(self.api_url.as_deref().map(host_of).or(host)), 7200).into()),
        );
        (config.admin_listen, config.site, config.localnet) = (self.admin_listen, self.site, self.localnet);
        let url = self.api_url.clone().or_else(|| self.usual_url(host, config.api_listen));
        let url = url.context("give --api-url, with the name that the certificate is for")?;
        check_url(&url)?;
        config.api_url = Some(url);
        config.cosigner_shares_machine = self.localnet;
        begin(home).with_context(|| format!("cannot create {}", home.path().display()))?;
        // This fails if there is a home already, before anything of it is overwritten.
        home.create(&config, node_key)?;
        if !self.localnet {
            self.secure(home, config)?;
        }
        cosigner.pair(home)?;
        let completed = complete()?;
        let finish = || {
            fs::remove_file(home.path().join(UNFINISHED))
                .and_then(|()| fs::File::open(home.path())?.sync_all())
        };
        finish().map(|()| completed).with_context(|| format!("cannot write to {}", home.path().display()))
    }

    /// Gives the API a certificate and a credential.
    fn secure(&self, home: &Home, mut config: Config) -> Result<()> {
        config.api_tls = Some(match (&self.tls_certificate, &self.tls_key) {
            (Some(certificate), Some(key)) => {
                ApiTls { certificate: path::absolute(certificate)?, key: path::absolute(key)? }
            }
            _ => self_signed(home, config.api_url.as_deref().map_or("localhost", host_of))?,
        });
        config
            .credentials
            .insert(Credential::OWN.into(), credentials::new_token(&home.path().join(OWN_TOKEN))?.into());
        Ok(home.set_config(&config)?)
    }

    fn usual_url(&self, host: Option<&str>, listen: SocketAddr) -> Option<String> {
        let scheme = if self.localnet { "http" } else { "https" };
        match host {
            Some(host) => Some(format!("{scheme}://{host}:{}", listen.port())),
            // There is no telling which name the certificate is for.
            None if self.tls_certificate.is_some() => None,
            None if listen.ip().is_unspecified() => Some(format!("{scheme}://localhost:{}", listen.port())),
            None => Some(format!("{scheme}://{listen}")),
        }
    }
}

/// What to listen on, so as to be reached at this host.
pub fn any_address_for(host: Option<&str>) -> IpAddr {
    if host.is_some_and(|host| host.starts_with('[')) {
        Ipv6Addr::UNSPECIFIED.into()
    } else {
        Ipv4Addr::UNSPECIFIED.into()
    }
}

/// Whether a command was cut short while it was making this home. Nobody has then been told of its keys.
pub fn is_unfinished(home: &Home) -> bool {
    home.path().join(UNFINISHED).exists() && home.trusted().is_err()
}

/// Marks a new home as unfinished, or clears the remains of one that is.
fn begin(home: &Home) -> io::Result<()> {
    let path = |name: &str| home.path().join(name);
    if is_unfinished(home) {
        // The marker lists what was not there when it was made, so that nothing of the operator's is removed.
        let listed = fs::read_to_string(path(UNFINISHED))?;
        let remains = OWN_FILES.into_iter().filter(|name| listed.lines().any(|line| line == *name));
        remains.map(path).filter(|path| path.exists()).try_for_each(fs::remove_file)?;
    }
    if path("node.key").exists() {
        return Ok(());
    }
    epochal_durable::create_private_folder(home.path())?;
    let mut marker = fs::File::create(path(UNFINISHED))?;
    let absent = Vec::from_iter(OWN_FILES.into_iter().filter(|name| !path(name).exists()));
    io::Write::write_all(&mut marker, absent.join("\n").as_bytes())?;
    marker.sync_all()
}

/// The host of a URL or of `host:port`. An IPv6 address keeps its brackets.
pub fn host_of(address: &str) -> &str {
    let authority = address.split_once("://").map_or(address, |(_, rest)| rest).trim_end_matches('/');
    authority.rsplit_once(':').filter(|(_, port)| !port.ends_with(']')).map_or(authority, |(host, _)| host)
}

/// Writes a certificate that callers pin, as they would an SSH host key. Replacing it means telling every one of them,
/// so it lasts for years.
fn self_signed(home: &Home, host: &str) -> Result<ApiTls> {
    let (tls, (key, certificate)) =
        (ApiTls { certificate: "api.pem".into(), key: "api.key".into() }, sign_own_certificate(host)?);
    files::write_secret(&home.path().join(&tls.key), key.as_bytes())?;
    files::write_text(&home.path().join(&tls.certificate), &certificate)?;
    Ok(tls)
}

/// A new key and its certificate, in PEM.
pub fn sign_own_certificate(host: &str) -> Result<(Zeroizing<String>, String)> {
    const LIFETIME: Duration = Duration::from_secs(5 * 365 * 24 * 60 * 60);
    let (host, key) = (host.trim_matches(['[', ']']), rcgen::KeyPair::generate()?);
    let mut params = rcgen::CertificateParams::new([host.to_owned()])?;
    params.distinguished_name.push(rcgen::DnType::CommonName, host);
    params.not_after = (SystemTime::now() + LIFETIME).into();
    Ok((key.serialize_pem().into(), params.self_signed(&key)?.pem()))
}

#[derive(clap::Args)]
pub struct NodeArgs {
    /// The node's folder. `epochal genesis install` prepares a founder's, and `epochal join` fills a new or empty one
    #[arg(long, env = "EPOCHAL_HOME", value_name = "DIR")]
    pub home: PathBuf,
    /// Stop when standard input ends, so as not to outlive the process that started it
    #[arg(long)]
    pub stop_with_stdin: bool,
}

/// Sends this process SIGTERM when its standard input ends.
pub fn stop_with_stdin() {
    std::thread::spawn(|| {
        let _ = io::copy(&mut io::stdin(), &mut io::sink());
        kill_process(getpid(), Signal::TERM)
    });
}

/// Says why a server has stopped in the format of its log, since a collector may drop a line that it cannot parse.
pub fn end_log(outcome: epochal_node::Result<()>, format: LogFormat) -> Result<()> {
    match (outcome.map_err(anyhow::Error::from), format) {
        (Err(error), LogFormat::Json) => {
            epochal_node::log_failure(format, &format!("{error:#}"));
            std::process::exit(crate::exit::status(&error).0.into())
        }
        (outcome, _) => outcome,
    }
}

impl NodeArgs {
    pub fn run(self) -> Result<()> {
        crate::hangups::accept()?;
        if self.stop_with_stdin {
            stop_with_stdin();
        }
        match epochal_node::run(&Home::at(&self.home), Some(crate::lookout::of_home(&self.home))) {
            Err(error @ epochal_node::Error::ClockSetBack) => {
                let mut node = std::process::Command::new(crate::own_program::path());
                node.arg("node").arg("--home").arg(&self.home);
                node.args(self.stop_with_stdin.then_some("--stop-with-stdin"));
                crate::hangups::held_back(|| Err(std::os::unix::process::CommandExt::exec(&mut node)))
                    .context(error)
            }
            outcome => end_log(
                outcome,
                Home::at(&self.home).config().map(|config| config.log_format).unwrap_or_default(),
            ),
        }
    }
}
