//! `epochal trust`.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use epochal_client::{Client, Network, Options, SeenFile, now, through_outage, trust_file};
use epochal_node::{Home, Renewal};
use epochal_protocol::{Epoch, Hash, LightClient, Position, Time};
use epochal_replica::Trust;
use serde_json::json;
use tokio::runtime::Handle;

use crate::output::{Output, date};
use crate::profile::NetworkArgs;
use crate::session::Session;
use crate::{files, waivers};

/// How long a renewal looks for the position that was seen. Other programs cannot save theirs meanwhile.
const FIND_TIMEOUT: Duration = Duration::from_secs(10);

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
        /// Renew the trust of this node, which must be stopped, and not the trust file
        #[arg(long, value_name = "DIR")]
        home: Option<PathBuf>,
        /// Renew even if no endpoint proves the position that was last seen, as after a rival history. If that position was
        /// true, a later read can be older
        #[arg(long, conflicts_with = "home")]
        forget_position: bool,
        #[command(flatten)]
        network: NetworkArgs,
    },
}

impl Command {
    pub async fn run(self, output: Output) -> Result<()> {
        let light_client = match self {
            Self::Show { network } => {
                let refresh = async |session: &Session| {
                    session.refresh().await?;
                    Ok(session.client.network().light_client())
                };
                network.session(refresh).await?
            }
            Self::Renew { recent, home: Some(path), network, .. } => {
                let home = Home::at(path);
                home.config()?;
                let profile = network.profile()?;
                let (endpoints, options) = (profile.endpoints()?, profile.options()?);
                let fetch = async {
                    let found = Network::find_checkpoint(recent, &endpoints, &options).await?;
                    follow(found, home.epoch_in_question(), endpoints, options, network.timeout).await
                };
                let renewal = match fetch.await {
                    // Every node may have lost its trust, and then none runs. So the endpoints are not waited for.
                    Err(error)
                        if matches!(error.downcast_ref(), Some(epochal_client::Error::Unknown { .. })) =>
                    {
                        let home = Home::at(home.path());
                        tokio::task::spawn_blocking(move || home.own_renewal(recent, now()))
                            .await??
                            .ok_or(error)?
                    }
                    fetched => fetched?,
                };
                let light_client = renewal.descendants.clone();
                // The store blocks, and its archives have runtimes of their own.
                let set_aside =
                    tokio::task::spawn_blocking(move || home.renew_trust(renewal, now())).await??;
                if let Some(folder) = set_aside {
                    output.remark(format_args!(
                        "The node's data was not of that history, or too old to tell, and is now in {}. It will sync the state again.",
                        folder.display()
                    ));
                }
                light_client
            }
            Self::Renew { recent, home: None, forget_position, network } => {
                let profile = network.profile()?;
                let path = profile
                    .trust_file
                    .clone()
                    .context("say where to keep it, with --trust-file or --profile")?;
                files::check_replaceable(&path, b"epochal trust ")?;
                let old = trust_file::load(&path).ok();
                let light_client = fetch(recent, profile.endpoints()?, profile.options()?, network.timeout)
                    .await?
                    .descendants;
                let is_same =
                    old.as_ref().is_none_or(|old| old.latest().network == light_client.latest().network);
                ensure!(is_same, "that checkpoint is of another network than {}", path.display());
                let (endpoints, options) = (profile.endpoints()?, profile.options()?);
                let client = Client::of_just(Network::new(light_client.clone()), endpoints, options);
                let (file, new) = (SeenFile::beside(&path, client.network().id()), light_client.clone());
                let find = move |position| epoch_at(&client, position, network.timeout, output);
                let renew =
                    move || file.renew_replacing(profile.digest, old.as_ref(), &new, forget_position, find);
                tokio::task::spawn_blocking(renew).await??;
                light_client
            }
        };
        show(&light_client, output)
    }
}

/// The epoch of the entry at a position that was seen, if an endpoint proves that there is one. It blocks.
fn epoch_at(client: &Client, position: Position, timeout: Duration, output: Output) -> Option<Epoch> {
    let found = Handle::current().block_on(client.log(position, 1, timeout.min(FIND_TIMEOUT)));
    if found.is_err() {
        output.remark(format_args!("No endpoint proves position {position}, which was seen here."));
    }
    Some(found.ok()?.first()?.epoch)
}

/// The checkpoint with this digest, and the trust that [follows](follow) from it. It waits for endpoints that do not answer.
pub async fn fetch(
    digest: Hash,
    endpoints: Vec<String>,
    options: Options,
    timeout: Duration,
) -> Result<Renewal> {
    let found = through_outage(timeout, || Network::find_checkpoint(digest, &endpoints, &options)).await?;
    follow(found, None, endpoints, options, timeout).await
}

/// The checkpoint that was `found`, its ancestors `since` that epoch that are not waived, and the trust that follows from it, up to date.
///
/// One that has expired is taken only if no endpoint has a later one, as after a long outage. Its period then runs from now.
async fn follow(
    found: LightClient,
    since: Option<Epoch>,
    endpoints: Vec<String>,
    options: Options,
    timeout: Duration,
) -> Result<Renewal> {
    let (digest, epoch, expired) =
        (found.pinned().digest(), found.pinned().epoch(), found.check(now()).err());
    let renewed_at = if expired.is_some() { now() } else { Time(0) };
    let start = LightClient::renewed(found.pinned().clone(), renewed_at)?;
    let session = Session::from_trust(start, endpoints.clone(), options.clone(), timeout);
    let fetch = async {
        let client = &session.client;
        session.refresh().await?;
        let chain_from = async |mut next: Epoch| {
            let mut chain = Vec::new();
            while next <= epoch {
                let page = client.checkpoints(next, timeout).await?;
                next = page.last().context("the checkpoint is no longer served")?.checkpoint.epoch().next();
                chain.extend(page.into_iter().filter(|certified| certified.checkpoint.epoch() <= epoch));
            }
            anyhow::Ok(chain)
        };
        let since = since.unwrap_or(epoch).min(epoch);
        let mut chain = match chain_from(since).await {
            Err(error) if since < epoch => {
                let first = waivers::first_kept_epoch(client, &endpoints, &options, timeout).await;
                chain_from(first.filter(|&first| since < first).ok_or(error)?.min(epoch)).await?
            }
            chain => chain?,
        };
        let descendants = client.network().light_client();
        if let Some(expired) = expired.filter(|_| descendants.latest().epoch() > epoch) {
            return Err(expired.into());
        }
        let given = chain.pop().filter(|given| given.checkpoint.digest() == digest);
        let trust = Trust::renewed(given.context("the checkpoint is no longer served")?, renewed_at)?;
        let ancestors = chain.into_iter().map(|certified| certified.checkpoint).collect();
        Ok(Renewal { trust, ancestors, descendants })
    };
    let fetched = fetch.await;
    session.close(fetched)
}

fn show(light_client: &LightClient, output: Output) -> Result<()> {
    let latest = light_client.latest();
    let (network, epoch, digest) = (latest.network, latest.epoch(), latest.digest());
    let expires = light_client.sound_until();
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
