//! `epochal apply` and `epochal invite`: the two files that pass between a new bank and the network. Neither holds a
//! secret.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use epochal_ledger::Genesis;
use epochal_node::Home;
use epochal_protocol::{Epoch, Hash, KeyUse, OfferedKey, is_address, is_name};
use serde::{Deserialize, Serialize};

use crate::contact::{self, Endpoint};
use crate::founding::kept_files;
use crate::home::{ConfigArgs, host_of};
use crate::output::Output;
use crate::profile::NetworkArgs;
use crate::session::Session;
use crate::{credentials, files, keygen};

/// What the governors need to admit a bank, and what other banks need to let it in to their APIs.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Application {
    pub name: String,
    pub address: String,
    pub operator_key: OfferedKey,
    pub node_key: OfferedKey,
    pub token_digest: Option<Hash>,
}

/// One bank's API, and its word for a recent checkpoint.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Invitation {
    pub endpoint: Endpoint,
    pub epoch: Epoch,
    pub digest: Hash,
    /// What the new node needs to keep statements, if this bank has it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub genesis: Option<Genesis>,
    /// More endpoints for a standby's profile, which must outlast the first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub others: Vec<Endpoint>,
}

impl Invitation {
    /// From the node with this home, as of the latest checkpoint.
    pub async fn of(home: &Home, session: &Session) -> Result<Self> {
        let endpoint =
            Endpoint::of(home)?.context("set `api_url` in config.toml, to say where clients reach it")?;
        session.client.refresh(session.timeout).await?;
        let trust = session.client.network().light_client();
        let (epoch, digest) = (trust.latest().epoch(), trust.latest().digest());
        Ok(Self { endpoint, epoch, digest, genesis: kept_files::kept_genesis(home)?, others: Vec::new() })
    }
}

#[derive(clap::Args)]
pub struct ApplyArgs {
    /// A new folder for the node
    #[arg(long, env = "EPOCHAL_HOME", value_name = "DIR")]
    home: PathBuf,
    /// The bank's name
    #[arg(long)]
    name: String,
    /// Where other nodes will reach this one, as host:port
    #[arg(long)]
    address: String,
    /// From `epochal keygen`
    #[arg(long, value_name = "PUBLIC_KEY", value_parser = keygen::parse_signing_key)]
    operator_key: OfferedKey,
    /// Where to write the application
    #[arg(long, value_name = "FILE", value_parser = files::Json::APPLICATION.parser())]
    out: PathBuf,
    #[command(flatten)]
    config: ConfigArgs,
}

impl ApplyArgs {
    pub fn run(self, output: Output) -> Result<()> {
        let Self { name, address, operator_key, .. } = self;
        ensure!(is_name(&name), "a name is 1 to 64 printable bytes");
        ensure!(is_address(&address), "`{address}` is not an address; write host:port");
        let (home, node_key) = (Home::at(&self.home), keygen::generate());
        self.config.create(&home, &node_key, Some(host_of(&address)))?;
        let token_digest = contact::own_token_digest(&home)?;
        let node_key = node_key.offer(KeyUse::Applicant(operator_key.key));
        let application = Application { name, address, operator_key, node_key, token_digest };
        files::Json::APPLICATION.write(&self.out, &application)?;
        output.show(application, format!("Send {} to the governors, and to two banks.", self.out.display()))
    }
}

#[derive(clap::Args)]
pub struct InviteArgs {
    /// From `epochal apply`. Its token can read the whole ledger at this node, until the bank lists its own credentials or is removed
    application: PathBuf,
    /// Your node's folder
    #[arg(long, env = "EPOCHAL_HOME", value_name = "DIR")]
    home: PathBuf,
    /// Where to write the invitation
    #[arg(long, value_name = "FILE", value_parser = files::Json::INVITATION.parser())]
    out: PathBuf,
    #[command(flatten)]
    network: NetworkArgs,
}

impl InviteArgs {
    pub async fn run(self, output: Output) -> Result<()> {
        let Application { name, node_key, token_digest, .. } = files::read_json(&self.application)?;
        let home = Home::at(&self.home);
        let latest = async |session: &Session| {
            let invitation = Invitation::of(&home, session).await?;
            let mut members = session.node_status().await?.members.into_iter();
            let member = members.find(|member| member.node_key == node_key.key).with_context(|| {
                format!("the governors have not admitted this application of {name:?}; invite the bank once they have")
            })?;
            Ok((invitation, member.id))
        };
        let (invitation, member) = self.network.or_home(&self.home).session(latest).await?;

        let config = home.config()?;
        // Listing the first token would shut everyone else out of an open localnet.
        let is_open = config.localnet && config.credentials.is_empty();
        if let Some(digest) = token_digest.filter(|_| !is_open) {
            let name = credentials::list_bank(&home, &name, node_key.key, member, digest, output)?;
            output.remark(format_args!("Listed the credential {name:?}."));
        }
        files::Json::INVITATION.write(&self.out, &invitation)?;
        output.show(
            invitation,
            format!("Send {} back, over a channel that you both trust.", self.out.display()),
        )
    }
}
