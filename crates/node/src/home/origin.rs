//! The files that the network was founded from, as the store reads them to replay the log.

use std::path::{Path, PathBuf};

use epochal_ledger::{Genesis, Imported};
use epochal_protocol::{AccountId, Checkpoint};
use epochal_storage::{Origin, PageSink, StoreError};

use crate::home::read_text;
use crate::{Error, Home, Import, Result, Statements};

/// Reads a genesis file.
pub(crate) fn read_genesis(path: &Path) -> Result<Genesis> {
    let text = read_text(path).map_err(Error::file("read", path))?;
    serde_json::from_str(&text).map_err(|flaw| Error::bad_file(path, flaw))
}

/// Where those files are. They are read only once they are needed, which is almost never.
#[derive(Debug)]
pub(crate) struct FoundingFiles {
    genesis: PathBuf,
    accounts_csv: Option<PathBuf>,
}

impl FoundingFiles {
    pub fn new(home: &Home, Statements { genesis, accounts_csv }: Statements) -> Self {
        Self {
            genesis: home.path().join(genesis),
            accounts_csv: accounts_csv.map(|csv| home.path().join(csv)),
        }
    }

    /// What an account held before its first entry. It reads the opening balances as far as that account.
    pub fn opening_balance(&self, AccountId(mut number): AccountId) -> Result<u64> {
        let genesis = read_genesis(&self.genesis)?;
        for run in &genesis.accounts {
            let Some(later) = number.checked_sub(run.count) else { return Ok(run.balance) };
            number = later;
        }
        let import = self.accounts_csv.as_ref().map(|csv| Import::open(csv, &genesis)).transpose()?;
        match import.into_iter().flat_map(Import::items).nth(number as usize).transpose()? {
            Some(Imported::Account(account)) => Ok(account.balance),
            _ => Ok(0),
        }
    }
}

impl Origin for FoundingFiles {
    fn build(&self, page: PageSink) -> Result<Checkpoint, StoreError> {
        let failed = |error: Error| StoreError::Import(error.to_string());
        let genesis = read_genesis(&self.genesis).map_err(failed)?;
        let import =
            self.accounts_csv.as_ref().map(|csv| Import::open(csv, &genesis)).transpose().map_err(failed)?;
        genesis.build(import.into_iter().flat_map(Import::items).map(|row| row.map_err(failed)), page)
    }
}
