//! `epochal trust`.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use epochal_client::{Options, trust_file};
use epochal_node::Home;
use epochal_protocol::{CertifiedCheckpoint, Hash, LightClient};
use serde_json::json;

use crate::files;
use crate::output::{Output, date};
use crate::profile::NetworkArgs;
use crate::seen::SeenFile;
use crate::session::{Session, saved_light_client};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Bring trust up to date, and print the latest checkpoint's digest, to hand to others
    Show {
        #[command(flatten)]
        network: NetworkArgs,
    },
    /// Start again from a recent checkpoint: at first, after trust has expired, or after a conflict
    Renew {
        /// Get it from a source that you trust, and compare it with another's
        #[arg(value_name = "DIGEST")]
        recent: Hash,
        /// Renew this node's trust, from its next start, and not the trust file
        #[arg(long, value_name = "DIR")]
        home: Option<PathBuf>,
        #[command(flatten)]
        network: NetworkArgs,
    },
}

impl Command {
    pub async fn run(self, output: Output) -> Result<()> {
        let light_client = match self {
            Self::Show { network } => {
                let refresh = async |session: &Session| {
                    session.client.refresh(session.timeout).await?;
                    Ok(session.client.network().light_client())
                };
                network.session(refresh).await?
            }
            Self::Renew { recent, home: Some(path), network } => {
                let home = Home::at(path);
                home.config()?;
                let profile = network.profile()?;
                let (checkpoint, light_client) =
                    fetch(recent, profile.endpoints()?, profile.options()?, network.timeout).await?;
                home.trust(&checkpoint)?;
                light_client
            }
            Self::Renew { recent, home: None, network } => {
                let profile = network.profile()?;
                let path = profile
                    .trust_file
                    .clone()
                    .context("say where to keep it, with --trust-file or --profile")?;
                files::check_replaceable(&path, b"epochal trust ")?;
                let old = saved_light_client(&profile).ok().flatten();
                let (_, light_client) =
                    fetch(recent, profile.endpoints()?, profile.options()?, network.timeout).await?;
                let is_same =
                    old.as_ref().is_none_or(|old| old.latest().network == light_client.latest().network);
                ensure!(is_same, "that checkpoint is of another network than {}", path.display());
                // This comes first, since a rerun after a crash needs the old trust to judge by.
                SeenFile::beside(&path, light_client.latest().network).renew(old.as_ref(), &light_client)?;
                trust_file::save(&light_client, &path)
                    .with_context(|| format!("cannot write {}", path.display()))?;
                light_client
            }
        };
        show(&light_client, output)
    }
}

/// The checkpoint with this digest, and the trust that follows from it, up to date.
pub async fn fetch(
    digest: Hash,
    endpoints: Vec<String>,
    options: Options,
    timeout: Duration,
) -> Result<(CertifiedCheckpoint, LightClient)> {
    let session = Session::from_digest(digest, endpoints, options, timeout).await?;
    let fetch = async {
        let client = &session.client;
        client.refresh(timeout).await?;
        let page = client.checkpoints(client.network().light_client().pinned().epoch(), timeout).await?;
        Ok((
            page.into_iter().next().context("the checkpoint is no longer served")?,
            client.network().light_client(),
        ))
    };
    let fetched = fetch.await;
    session.close(fetched)
}

fn show(light_client: &LightClient, output: Output) -> Result<()> {
    let latest = light_client.latest();
    let (network, epoch, digest) = (latest.network, latest.epoch(), latest.digest());
    let expires = latest.ledger_head.time + Duration::from_secs(latest.trusting_seconds);
    output.show(
        json!({ "network": network, "epoch": epoch, "digest": digest, "expires": expires, "committee": latest.next }),
        format!(
            "network     {network}\ncheckpoint  {digest}\n            closed epoch {epoch}, and seated {} validators\n\
             expires     {}, unless a later one is heard",
            latest.next.len(),
            date(expires),
        ),
    )
}
