//! `epochal join`: fetch the trusted checkpoint from a peer, and run a node that starts from it.

use std::path::PathBuf;

use anyhow::{Context, Result};
use epochal_node::{Home, Seed};
use epochal_protocol::Seat;

use crate::home::{ConfigArgs, NodeArgs};
use crate::output::Output;
use crate::profile::NetworkArgs;
use crate::{keygen, trust};

#[derive(clap::Args)]
#[group(skip)]
#[command(after_help = "Give --peer and --digest. Run it again, or `epochal node`, to resume.")]
pub struct Args {
    #[command(flatten)]
    node: NodeArgs,
    /// The secret key that was admitted as a member's node key, or added as an observer's [default: a new
    /// one, and the node waits until that is done]
    #[arg(long, value_name = "FILE")]
    node_key: Option<PathBuf>,
    #[command(flatten)]
    config: ConfigArgs,
    #[command(flatten)]
    network: NetworkArgs,
}

impl Args {
    pub async fn prepare(self, output: Output) -> Result<NodeArgs> {
        let home = Home::at(&self.node.home);
        if home.trusted().is_ok() {
            output.remark(format_args!("{} has its checkpoint already; resuming.", self.node.home.display()));
            return Ok(self.node);
        }
        let profile = self.network.profile()?;
        let digest = profile
            .digest
            .context("give --digest: that of a recent checkpoint, from a source that you trust")?;
        let (checkpoint, light_client) = trust::fetch(digest, profile, self.network.timeout).await?;

        let mut config = if home.config_file().exists() { home.config()? } else { self.config.config()? };
        // Those whom the trusted checkpoint seated may all have left since.
        let seed = |seat: &Seat| Seed { key: seat.node_key, address: seat.address.clone() };
        let successors = light_client.latest().next.iter().map(seed);
        let named: Vec<_> = light_client.pinned().next.iter().map(seed).chain(config.seeds.clone()).collect();
        config.seeds.extend(successors.filter(|seed| !named.contains(seed)));
        if home.config_file().exists() {
            home.set_config(&config)?;
        } else {
            home.create(
                &config,
                &self.node_key.as_deref().map_or_else(|| Ok(keygen::generate()), keygen::read_file)?,
            )?;
        }
        home.trust(&checkpoint)?;

        output.remark(format_args!(
            "Trusting the checkpoint of epoch {}. Validators let this node in once its key is a member's \
             (`epochal governor admit`) or an observer's (`epochal validator add-observer`):\n  {}",
            checkpoint.checkpoint.epoch(),
            home.node_key()?.public(),
        ));
        Ok(self.node)
    }
}
