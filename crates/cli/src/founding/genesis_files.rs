//! The files from which a network's first state follows.

use std::path::PathBuf;

use anyhow::Result;
use epochal_ledger::{Founder, Genesis, MemoryPages};
use epochal_node::Import;
use epochal_protocol::Checkpoint;
use serde_json::json;

use crate::files;
use crate::output::{self, Output};

/// All that the first state follows from.
#[derive(clap::Args)]
pub struct GenesisFiles {
    /// genesis.json
    pub genesis: PathBuf,
    /// More opening accounts: a CSV file with the columns owner, currency and balance
    #[arg(long, value_name = "FILE")]
    pub accounts_csv: Option<PathBuf>,
}

impl GenesisFiles {
    /// The checkpoint of epoch 0. The state's pages go into `pages`, if they are wanted.
    pub fn build(&self, pages: Option<&MemoryPages>, output: Output) -> Result<Checkpoint> {
        let genesis: Genesis = files::read_json(&self.genesis)?;
        let imported = self.import(&genesis, output)?;
        genesis.build(imported.into_iter().flatten().map(|row| Ok(row?)), |index, page, _| {
            pages.inspect(|pages| pages.insert(index, page));
            Ok(())
        })
    }

    /// Prints what the banks are agreeing to, and the digest that stands for it.
    pub fn show(&self, checkpoint: &Checkpoint, output: Output) -> Result<()> {
        let Genesis { name, rules, governors, governor_threshold, founders, clients, accounts, .. } =
            files::read_json(&self.genesis)?;
        let (network, digest) = (checkpoint.network, checkpoint.digest());
        let mut lines = vec![format!("name       {name}")];
        lines.extend(founders.iter().enumerate().map(|(member, Founder { name, address, stake, .. })| {
            format!("member {member:<3} {name}, at {address}, with stake {stake}")
        }));
        let opening: u64 = accounts.iter().map(|run| run.count).sum();
        let imported = self.accounts_csv.as_ref().map(|path| format!(", and those of {}", path.display()));
        lines.extend([
            format!("governors  {}, of whom {governor_threshold} decide", governors.len()),
            format!("clients    {}, with {opening} accounts{}", clients.len(), imported.unwrap_or_default()),
            format!("rules      {}", output::rules(&rules)),
            format!("network    {network}"),
            format!("digest     {digest}"),
        ]);
        output.show(json!({ "network": network, "digest": digest }), lines.join("\n"))
    }

    pub fn import(&self, genesis: &Genesis, output: Output) -> Result<Option<Import>> {
        let Some(path) = &self.accounts_csv else { return Ok(None) };
        let report = move |accounts, percent| {
            output.remark(format_args!("{accounts} accounts read, {percent}% of the file"))
        };
        Ok(Some(Import::open(path, genesis.clients.len())?.reporting(report)?))
    }
}
