//! `epochal audit`: trust nothing but genesis, and work the whole log out again.

mod replay;
mod transcript;

use std::path::PathBuf;

use anyhow::Result;
use epochal_ledger::MemoryPages;

use crate::founding::GenesisFiles;
use crate::output::Output;
use crate::profile::NetworkArgs;
use replay::Replay;
pub use transcript::export;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    genesis: GenesisFiles,
    /// Audit this file, from `epochal log --export`, and ask no node
    #[arg(long, value_name = "FILE")]
    log: Option<PathBuf>,
    #[command(flatten)]
    network: NetworkArgs,
}

impl Args {
    pub async fn run(self, output: Output) -> Result<()> {
        let pages = MemoryPages::new();
        let mut replay = Replay::new(self.genesis.build(Some(&pages))?, pages)?;
        let mut take = |item| Ok(replay.take(item)?);
        match &self.log {
            Some(path) => transcript::read(path, &mut take)?,
            None => self.network.session(async |session| transcript::fetch(session, &mut take).await).await?,
        }
        let found = replay.finish()?;
        let text = format!(
            "The log is sound up to position {}, in epoch {}.\n\
             Every outcome and root was worked out again, and {} signed requests and {} checkpoints were verified.\n\
             Latest checkpoint: {}",
            found.position, found.epoch, found.requests, found.checkpoints, found.digest,
        );
        output.show(found, text)
    }
}
