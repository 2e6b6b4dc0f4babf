//! `epochal audit`: trust nothing but genesis or one checkpoint, and work the log out again from there.

mod base;
mod origin;
mod replay;
mod signatures;
mod transcript;

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use epochal_node::Home;
use epochal_protocol::{CurrencyStatus, Hash};
use epochal_storage::ArchivedLog;

use crate::files;
use crate::founding::GenesisFiles;
use crate::output::Output;
use crate::profile::NetworkArgs;
use crate::session::block_on;
use base::Base;
use replay::Replay;
use transcript::Item;
pub use transcript::export;

#[derive(clap::Args)]
pub struct Args {
    /// genesis.json, or with --checkpoint a state that an earlier audit saved
    start: PathBuf,
    /// More opening accounts, if the network was founded with such a file
    #[arg(long, value_name = "FILE", conflicts_with = "checkpoint")]
    accounts_csv: Option<PathBuf>,
    /// Start from the checkpoint with this digest, and not from genesis
    #[arg(long, value_name = "DIGEST")]
    checkpoint: Option<Hash>,
    /// Demand the recovery checkpoint with this digest. Give one for each disaster since the start of the audit
    #[arg(long = "recovery", value_name = "DIGEST")]
    recoveries: Vec<Hash>,
    /// Demand that the log leads to the checkpoint with this digest. After a waiver of checkpoints, give a later one
    #[arg(long, value_name = "DIGEST")]
    leads_to: Option<Hash>,
    /// Audit this file, from `epochal log --export`, and ask no node
    #[arg(long, value_name = "FILE")]
    log: Option<PathBuf>,
    /// Audit this archive, and ask no node: a folder, or s3://bucket/prefix with the usual AWS_* variables
    #[arg(long, value_name = "LOCATION", conflicts_with = "log")]
    archive: Option<String>,
    /// Write the state at the latest checkpoint here, for the next audit to start from
    #[arg(long, value_name = "FILE")]
    save: Option<PathBuf>,
    #[command(flatten)]
    network: NetworkArgs,
}

impl Args {
    pub fn run(self, output: Output) -> Result<()> {
        self.save.iter().try_for_each(|path| files::check_replaceable(path, base::MAGIC))?;
        let base = match self.checkpoint {
            Some(digest) => Base::read(&self.start, digest)?,
            None => Base::of_genesis(
                &GenesisFiles {
                    genesis: self.start,
                    accounts_csv: self.accounts_csv,
                    export: None,
                    is_new: false,
                },
                output,
            )?,
        };
        let (network, after) =
            (base.checkpoint.next_committee()?.network(), base.checkpoint.ledger_head.position);
        let start = base.checkpoint.clone();
        let mut replay = Replay::new(base, self.recoveries, self.leads_to)?;
        let archive = self.archive.as_deref().map(Home::archive_at).transpose()?;
        let archive = archive.map(ArchivedLog::open).transpose().context("cannot list the archive")?;
        let read = |take: &mut dyn FnMut(Item) -> Result<()>| match (&self.log, &archive) {
            (Some(path), _) => origin::read_own(&start, |take| transcript::read(path, after, take), take),
            (None, Some(archive)) => origin::read_own(
                &start,
                |take| transcript::read_archive(archive, after, self.leads_to.is_some(), take),
                take,
            ),
            (None, None) => block_on(self.network.session(async |session| {
                ensure!(session.client.network().id() == network, origin::OTHER_NETWORK);
                transcript::fetch(session, after, take).await
            })),
        };
        signatures::check_ahead(network, read, |item, is_forged| Ok(replay.take(item, is_forged)?))?;
        let (found, base) = replay.finish()?;
        self.save.map(|path| base.write(&path)).transpose()?;
        let supply = |status: &CurrencyStatus| {
            Ok(format!("{} {}", status.format(status.supply.try_into()?), status.currency))
        };
        let supplies = found.currencies.iter().map(supply).collect::<Result<Vec<_>>>()?.join(", ");
        let text = format!(
            "The log is sound from position {} up to position {}, in epoch {}.\n\
             Every outcome and root was worked out again, and {} signed requests and {} checkpoints were verified.\n\
             Balances, holds and stake add up to each supply: {supplies}.\n\
             Latest checkpoint: {}",
            found.from, found.position, found.epoch, found.requests, found.checkpoints, found.digest,
        );
        output.show(found, text)
    }
}
