//! `bank.toml`, which no command changes, and the settings of each part that follow from it.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use epochal_durable::folder_of;
use epochal_keys::Location;
use epochal_node::LogFormat;
use epochal_protocol::{ClientId, Currency, Hash, OfferedKey, Stake, is_address, is_name};
use serde::Deserialize;
use toml::{Table, Value};

use crate::directory::parse_bic;
use crate::home::{any_address_for, check_url, host_of};
use crate::{files, keygen, owner};

/// In the gateway's folder of keys.
pub const CLIENT_KEY: &str = "client.key";
pub const ENCRYPTION_KEY: &str = "encryption.key";
pub const CREDENTIAL: &str = "gateway.credential";
/// It has the certificate too, so that the two are made in one step.
pub const TLS_KEY: &str = "tls.key";

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Part {
    Cosigner,
    Node,
    Gateway,
}

impl Part {
    pub const ALL: [Self; 3] = [Self::Cosigner, Self::Node, Self::Gateway];

    /// Also the command that runs it.
    pub fn name(self) -> &'static str {
        ["cosigner", "node", "gateway"][self as usize]
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Bank {
    #[serde(skip)]
    pub file: PathBuf,
    pub name: String,
    /// Only the governors can give it one.
    pub bic: Option<String>,
    operator_key: String,
    /// With none, it asks for no seat.
    pub stake: Option<Stake>,
    /// Those in which it is paid. With none, that is the stake's.
    #[serde(default)]
    pub currencies: Vec<Currency>,
    papers: Option<PathBuf>,
    /// How many banks' invitations the node waits for.
    #[serde(default = "two")]
    pub invitations: usize,
    /// It founds a network, and does not join one.
    pub founding: Option<Founding>,
    pub cosigner: Cosigner,
    pub node: Node,
    pub gateway: Gateway,
}

fn two() -> usize {
    2
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Founding {
    /// That of the genesis, once all the founders have agreed on it.
    pub digest: Option<Hash>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Cosigner {
    pub address: String,
    home: Option<PathBuf>,
    listen: Option<SocketAddr>,
    pub admin_listen: Option<SocketAddr>,
    #[serde(default)]
    pub log_format: LogFormat,
    /// Allows it on its node's machine, for a trial.
    #[serde(default)]
    pub shares_machine: bool,
}

#[derive(Deserialize)]
pub struct Node {
    pub address: String,
    home: Option<PathBuf>,
    /// Those of `config.toml`.
    #[serde(flatten)]
    settings: Table,
}

#[derive(Deserialize)]
pub struct Gateway {
    home: Option<PathBuf>,
    keys: Option<PathBuf>,
    /// A key that exists already, in place of a new one.
    client_key: Option<String>,
    /// The name for which a self-signed certificate is made.
    pub certificate_for: Option<String>,
    /// Those of `gateway.toml`.
    #[serde(flatten)]
    settings: Table,
}

/// The gateway's settings, and the secrets that they name and that are to be made if they are missing.
pub struct GatewaySettings {
    pub text: String,
    pub tokens: Vec<PathBuf>,
}

impl Bank {
    /// Checks all of it, so that a mistake shows before any part has been made.
    pub fn read(file: &Path) -> Result<Self> {
        let text = files::read_text(file)?;
        let read = || {
            let bank = Self { file: std::path::absolute(file)?, ..toml::from_str(&text)? };
            bank.check().map(|()| bank)
        };
        read().with_context(|| format!("cannot use {}", file.display()))
    }

    fn check(&self) -> Result<()> {
        ensure!(is_name(&self.name), "a name is 1 to 64 printable bytes");
        self.operator_key()?;
        self.bic.as_deref().map(parse_bic).transpose()?;
        ensure!(self.invitations > 0, "`invitations` is 1 or more");
        ensure!(self.stake != Some(Stake(0)), "leave `stake` out to ask for no seat");
        ensure!(self.founding.is_none() || self.stake.is_some(), "a founder needs a `stake`");
        self.cosigner_listen()?;
        let folders = [self.papers(), self.keys()].into_iter().chain(Part::ALL.map(|part| self.home(part)));
        let folders = Vec::from_iter(folders);
        ensure!(
            folders.iter().all(|folder| folders.iter().filter(|other| *other == folder).count() == 1),
            "each `home`, `keys` and `papers` must be a folder of its own"
        );
        let node = epochal_node::Config::parse(&self.node_settings(None)?.to_string());
        check_url(&node.map_err(|flaw| anyhow!("in [node]: {flaw}"))?.api_url.unwrap_or_default())?;
        self.client_key()?;
        let gateway = self.gateway_settings(ClientId(0)).context("in [gateway]")?;
        epochal_gateway::Config::parse(&gateway.text, Path::new("")).context("in [gateway]").map(drop)
    }

    /// Fails unless these parts may be together here, and this user may write their files.
    pub fn check_machine(&self, parts: &[Part]) -> Result<()> {
        ensure!(
            self.cosigner.shares_machine || !(parts.contains(&Part::Cosigner) && parts.contains(&Part::Node)),
            "the cosigner needs a machine of its own, so name the parts of this one, like `cosigner` or `node gateway`; for a \
             trial, set `shares_machine = true` under [cosigner]"
        );
        let keys = parts.contains(&Part::Gateway).then(|| self.keys());
        for path in
            parts.iter().map(|&part| self.home(part)).chain(keys).chain([self.papers(), self.file.clone()])
        {
            ensure!(
                !owner::is_anothers(&path),
                "another user controls {}, so run this as that user, and not as root",
                path.display()
            );
        }
        Ok(())
    }

    /// Relative paths start from the file's folder.
    fn path(&self, given: Option<&PathBuf>, usual: &str) -> PathBuf {
        folder_of(&self.file).join(given.map_or(Path::new(usual), PathBuf::as_path))
    }

    pub fn home(&self, part: Part) -> PathBuf {
        self.path(
            [&self.cosigner.home, &self.node.home, &self.gateway.home][part as usize].as_ref(),
            part.name(),
        )
    }

    pub fn papers(&self) -> PathBuf {
        self.path(self.papers.as_ref(), "papers")
    }

    /// The secrets that all the gateways share.
    pub fn keys(&self) -> PathBuf {
        self.path(self.gateway.keys.as_ref(), "keys")
    }

    pub fn operator_key(&self) -> Result<OfferedKey> {
        keygen::parse_signing_key(self.operator_key.trim())
            .context("`operator_key` must be the whole line that `epochal keygen` printed")
    }

    pub fn makes_client_key(&self) -> bool {
        self.gateway.client_key.is_none()
    }

    /// As a profile names it.
    pub fn client_key(&self) -> Result<String> {
        let Some(given) = &self.gateway.client_key else { return Ok(text_of(&self.keys().join(CLIENT_KEY))) };
        Ok(match given.parse()? {
            Location::File(file) => text_of(&self.path(Some(&file), "")),
            Location::Module(_) => given.clone(),
        })
    }

    pub fn cosigner_listen(&self) -> Result<SocketAddr> {
        let usual = any_address_at(&self.cosigner.address)?;
        Ok(self.cosigner.listen.unwrap_or(usual))
    }

    /// All of `config.toml` but its credentials and seeds. The node knows its cosigner by the address at which they were `paired`.
    pub fn node_settings(&self, paired: Option<&str>) -> Result<Table> {
        let (mut settings, peers) = (self.node.settings.clone(), any_address_at(&self.node.address)?);
        for kept in ["credentials", "seeds", "cosigner_shares_machine"] {
            ensure!(!settings.contains_key(kept), "[node] cannot set `{kept}`");
        }
        settings.entry("peer_listen").or_insert(peers.to_string().into());
        let clients =
            settings.entry("api_listen").or_insert(SocketAddr::new(peers.ip(), 7200).to_string().into());
        let clients: SocketAddr = clients.clone().try_into().context("`api_listen` is like 0.0.0.0:7200")?;
        let url = format!("https://{}:{}", host_of(&self.node.address), clients.port());
        settings.entry("api_url").or_insert(url.into());
        match settings.get_mut("api_tls").and_then(Value::as_table_mut) {
            Some(files) => {
                for (_, file) in files {
                    if let Value::String(file) = file {
                        *file = text_of(&self.path(None, file));
                    }
                }
            }
            None => _ = settings.entry("api_tls").or_insert(tls_table("api.pem", "api.key").into()),
        }
        if self.cosigner.shares_machine {
            settings.insert("cosigner_shares_machine".into(), true.into());
        }
        if let Some(paired) = paired.filter(|paired| *paired != self.cosigner.address) {
            table_in(&mut settings, "routes")?.insert(paired.into(), self.cosigner.address.clone().into());
        }
        Ok(settings)
    }

    /// Where clients reach the node.
    pub fn node_url(&self) -> Result<String> {
        Ok(self.node_settings(None)?["api_url"].as_str().context("`api_url` must be in quotes")?.into())
    }

    /// `gateway.toml`, for a gateway that signs as this client.
    pub fn gateway_settings(&self, client: ClientId) -> Result<GatewaySettings> {
        let (mut settings, mut tokens) = (self.gateway.settings.clone(), Vec::new());
        let (home, keys) = (self.home(Part::Gateway), self.keys());
        settings.insert("relative_to".into(), text_of(folder_of(&self.file)).into());
        settings.entry("listen").or_insert("127.0.0.1:7600".into());
        settings.entry("store").or_insert(text_of(&home.join("store")).into());
        if let Some(Value::String(key_file)) = settings.get_mut("key_file") {
            *key_file = text_of(&home.join(&key_file));
        }
        let older = settings.entry("decryption_keys").or_insert(Value::Array(Vec::new()));
        let older = older.as_array_mut().context("`decryption_keys` is a list of files")?;
        older.insert(0, text_of(&keys.join(ENCRYPTION_KEY)).into());
        if self.gateway.certificate_for.is_some() {
            let (tls, both) = (table_in(&mut settings, "tls")?, text_of(&keys.join(TLS_KEY)));
            ensure!(
                !tls.contains_key("certificate"),
                "give `certificate_for` or `tls.certificate`, and not both"
            );
            tls.extend(tls_table(&both, &both));
        }
        let callers = settings.get_mut("callers").and_then(Value::as_array_mut);
        for caller in callers.context("it needs a caller, such as `callers = [{ name = \"core\" }]`")? {
            let caller = caller.as_table_mut().context("a caller is like `{ name = \"core\" }`")?;
            if !caller.contains_key("accounts") {
                caller.entry("clients").or_insert(vec![client.0].into());
            }
            if !caller.contains_key("token_file") && !caller.contains_key("certificate_name") {
                // A caller that is renamed keeps its token.
                let id = caller
                    .get("id")
                    .or(caller.get("name"))
                    .and_then(Value::as_str)
                    .context("a caller needs a `name`")?;
                ensure!(
                    id.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_".contains(&byte)),
                    "give the caller `{id}` a `token_file`, or a name of only letters, digits, `-` and `_`"
                );
                let token = keys.join(format!("{id}.token"));
                caller.insert("token_file".into(), text_of(&token).into());
                tokens.push(token);
            }
        }
        Ok(GatewaySettings { text: settings.to_string(), tokens })
    }
}

/// Where to listen, so as to be reached at this address. One on loopback is for a trial, which no other machine need reach.
fn any_address_at(address: &str) -> Result<SocketAddr> {
    let port =
        address.rsplit_once(':').and_then(|(_, port)| port.parse().ok()).filter(|_| is_address(address));
    let port: u16 = port.with_context(|| format!("`{address}` is not an address; write host:port"))?;
    let local = address.parse().ok().filter(|own: &SocketAddr| own.ip().is_loopback());
    Ok(local.unwrap_or((any_address_for(Some(address)), port).into()))
}

fn tls_table(certificate: &str, key: &str) -> Table {
    Table::from_iter([("certificate".into(), certificate.into()), ("key".into(), key.into())])
}

fn table_in<'a>(settings: &'a mut Table, name: &str) -> Result<&'a mut Table> {
    settings
        .entry(name)
        .or_insert(Table::new().into())
        .as_table_mut()
        .with_context(|| format!("`{name}` is a table"))
}

pub fn text_of(path: &Path) -> String {
    path.display().to_string()
}
