//! Keeps the files that a network was founded from in a home, whose node then indexes statements, feeds and lists of accounts.

use std::path::Path;
use std::{fs, io};

use anyhow::{Context, Result};
use epochal_durable::folder_of;
use epochal_ledger::Genesis;
use epochal_node::{Home, Import, Statements};
use epochal_protocol::NetworkId;

use crate::{files, owner};

#[derive(clap::Args)]
pub struct KeepArgs {
    /// Keep no index of statements, feeds and lists of accounts. It takes about a sixth of the disk that the log does
    #[arg(long)]
    pub no_statements: bool,
}

/// Copies the files into the home. The node looks for the genesis, so that comes last.
pub fn keep(home: &Home, genesis: &Genesis, accounts_csv: Option<&Path>) -> Result<()> {
    let [genesis_copy, csv_copy] =
        [Statements::GENESIS, Statements::ACCOUNTS_CSV].map(|name| home.path().join(name));
    let folder = folder_of(&genesis_copy);
    fs::create_dir_all(folder).with_context(|| format!("cannot create {}", folder.display()))?;
    if let Some(path) = accounts_csv {
        let tags = Import::tags_file(path, genesis).zip(Import::tags_file(&csv_copy, genesis));
        for (from, to) in tags.into_iter().chain([(path.into(), csv_copy)]) {
            let (mut draft, failure) =
                (files::Draft::new(&to, b"")?, || format!("cannot copy {}", from.display()));
            // The tags are read with the rights that the table beside them is read with.
            let mut file = owner::on_file(path, || fs::File::open(&from)).with_context(failure)?;
            io::copy(&mut file, &mut draft).with_context(failure)?;
            draft.finish()?;
        }
    }
    files::write_text(&genesis_copy, &serde_json::to_string_pretty(genesis)?)
}

/// The genesis that a home keeps, if it does.
pub fn kept_genesis(home: &Home) -> Result<Option<Genesis>> {
    let Some(statements) = Statements::of(home, &home.config()?) else { return Ok(None) };
    // The config chooses this path, so it is never read with root's rights.
    let path = home.path().join(statements.genesis);
    let read = || anyhow::Ok(serde_json::from_slice(&fs::read(&path)?)?);
    read().map(Some).with_context(|| format!("cannot read {}", path.display()))
}

/// Whether this network was founded from these files.
pub fn founded(network: NetworkId, genesis: &Genesis, accounts_csv: Option<&Path>) -> Result<bool> {
    let open = |path| owner::on_file(path, || Import::open(path, genesis));
    let rows = accounts_csv.map(open).transpose()?.into_iter().flat_map(Import::items).map(|row| Ok(row?));
    Ok(genesis.build(rows, |_, _, _| anyhow::Ok(()))?.network == network)
}
