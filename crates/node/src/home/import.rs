//! Opening balances from a CSV file, one row at a time, since there may be billions. An export's idempotency keys lie beside it.

use std::fs::File;
use std::io::{BufRead, BufReader, Read};
use std::path::{Path, PathBuf};

use epochal_input::{AmountColumn, Column, Flaw, Table};
use epochal_ledger::{Genesis, GenesisCurrency, Imported, InheritedTags};
use epochal_protocol::{Account, ClientId, Currency, Freeze};

use crate::{Error, Result};

const COLUMNS: &[Column] = &[
    Column::required("owner"),
    Column::required("currency"),
    Column::money("balance"),
    Column::optional("account"),
    Column::optional("frozen"),
    Column::optional("closed"),
];
/// No progress is reported for fewer rows than this, which take only a moment.
const SILENT_ROWS: u64 = 1_000_000;

/// The accounts of a table with the columns `owner`, `currency` and `balance`, and perhaps `account`, `frozen` and `closed`.
///
/// A whole number that states no unit is in minor units, unless another row is in major ones. The file is then refused.
pub struct Import<R = File> {
    path: PathBuf,
    table: Table<R>,
    balances: AmountColumn,
    /// How many clients genesis names.
    clients: usize,
    currencies: Vec<GenesisCurrency>,
    /// The number that the next row's account gets.
    next_number: u64,
    demands_units: bool,
    has_major: bool,
    /// What is wrong with the first whole number that stated no unit, should the file have major units too.
    ambiguity: Option<Flaw>,
    progress: Option<Progress>,
    /// The file of tags, if the genesis inherits any in one.
    tags: Option<(PathBuf, BufReader<File>)>,
}

struct Progress {
    report: Box<dyn FnMut(u64, u64) + Send>,
    file_bytes: u64,
    accounts: u64,
    percent: u64,
}

impl Import {
    /// Opens a file whose owners must be clients of this genesis.
    pub fn open(path: &Path, genesis: &Genesis) -> Result<Self> {
        let file = File::open(path).map_err(Error::file("read", path))?;
        let next_number = genesis.accounts.iter().fold(0, |sum, run| run.count.saturating_add(sum));
        let open = |path: PathBuf| {
            File::open(&path).map_err(Error::file("read", &path)).map(|it| (path, BufReader::new(it)))
        };
        let tags = Self::tags_file(path, genesis).map(open).transpose()?;
        Ok(Self { next_number, tags, ..Self::new(file, path, genesis.clients.len(), &genesis.currencies)? })
    }

    /// The file of tags that goes with this table, if the genesis needs one.
    pub fn tags_file(table: &Path, genesis: &Genesis) -> Option<PathBuf> {
        genesis
            .tags
            .as_ref()
            .is_some_and(InheritedTags::has_file)
            .then(|| table.with_file_name(InheritedTags::FILE_NAME))
    }

    /// All that a genesis takes from files: the accounts, and then the tags.
    pub fn items(mut self) -> impl Iterator<Item = Result<Imported>> {
        let mut tags = self.tags.take();
        let next_tag = move || {
            let (path, file) = tags.as_mut()?;
            let mut slot = [0; _];
            let read = match file.fill_buf() {
                Ok([]) => return None,
                _ => file.read_exact(&mut slot),
            };
            Some(read.map(|()| Imported::Tag(slot)).map_err(Error::file("read", path)))
        };
        self.map(|account| account.map(Imported::Account)).chain(std::iter::from_fn(next_tag))
    }

    /// Tells `report` how many accounts have been read and what percentage of the file, each time that rises.
    pub fn reporting(self, report: impl FnMut(u64, u64) + Send + 'static) -> Result<Self> {
        let file_bytes = self.path.metadata().map_err(Error::file("read", &self.path))?.len();
        let progress = Progress { report: Box::new(report), file_bytes, accounts: 0, percent: 0 };
        Ok(Self { progress: Some(progress), ..self })
    }
}

impl Progress {
    fn count_account(&mut self, bytes_read: u64) {
        self.accounts += 1;
        let percent = (100 * bytes_read).checked_div(self.file_bytes).unwrap_or(0);
        if self.accounts >= SILENT_ROWS && percent > self.percent {
            self.percent = percent;
            (self.report)(self.accounts, percent);
        }
    }
}

impl<R: Read> Import<R> {
    /// Like [`Import::open`], for any reader. The path appears only in errors.
    pub fn new(file: R, path: &Path, clients: usize, currencies: &[GenesisCurrency]) -> Result<Self> {
        let table = Table::new(file, COLUMNS).map_err(|flaw| blame(path, flaw))?;
        Ok(Self {
            path: path.into(),
            balances: AmountColumn::of(&table, 2),
            table,
            clients,
            currencies: currencies.into(),
            next_number: 0,
            demands_units: false,
            has_major: false,
            ambiguity: None,
            progress: None,
            tags: None,
        })
    }

    /// Also refuses a whole number with no unit in a currency that has decimals. That is for whoever
    /// assembles a genesis: later readers have its digest, which leaves nothing to guess.
    pub fn demanding_units(self) -> Self {
        Self { demands_units: true, ..self }
    }

    fn next_account(&mut self) -> Result<Option<Account>, Flaw> {
        if !self.table.advance()? {
            return Ok(None);
        }
        let table = &self.table;
        let owner: ClientId =
            table.parse(0, |text| text.parse().map_err(|_| format!("`{text}` is not a client's number")))?;
        if owner.0 as usize >= self.clients {
            return Err(table.flaw(format!("genesis has no client {owner}")));
        }
        let currency: Currency = table.parse(1, |code| code.to_ascii_uppercase().parse())?;
        let (balance, decimals) =
            (self.balances.read(table)?, GenesisCurrency::decimals_of(currency, &self.currencies));
        if balance.lacks_unit(decimals) {
            let ambiguity = || table.flaw(self.balances.ambiguity(&balance));
            if self.demands_units {
                return Err(ambiguity());
            }
            self.ambiguity.get_or_insert_with(ambiguity);
        }
        self.has_major |= balance.is_major();
        if let Some(ambiguity) = self.ambiguity.take_if(|_| self.has_major) {
            return Err(ambiguity);
        }
        let balance = balance.or_minor().minor_units(currency, decimals).map_err(|why| table.flaw(why))?;
        let number = self.next_number;
        if let Some(stated) = table.parse_if_any(3, str::parse::<u64>)?.filter(|&stated| stated != number) {
            return Err(table.flaw(format!(
                "this row opens account {number}, and not {stated}; keep every row, in order"
            )));
        }
        let frozen = table.parse_if_any(4, parse_freeze)?.unwrap_or_default();
        let closed = table.parse_if_any(5, parse_closed)?.unwrap_or_default();
        if closed && balance > 0 {
            return Err(table.flaw("a closed account can have no balance"));
        }
        self.next_number = number.saturating_add(1);
        self.progress.iter_mut().for_each(|progress| progress.count_account(table.bytes_read()));
        Ok(Some(Account { frozen, closed, ..Account::new(balance, owner, currency) }))
    }
}

fn parse_freeze(text: &str) -> Result<Freeze, &'static str> {
    let (debits, credits) = match &*text.to_ascii_lowercase() {
        "no" => (false, false),
        "debits" => (true, false),
        "credits" => (false, true),
        "both" => (true, true),
        _ => return Err("write no, debits, credits or both"),
    };
    Ok(Freeze { debits, credits })
}

fn parse_closed(text: &str) -> Result<bool, &'static str> {
    match &*text.to_ascii_lowercase() {
        "no" => Ok(false),
        "yes" => Ok(true),
        _ => Err("write yes or no"),
    }
}

fn blame(path: &Path, Flaw { line, why }: Flaw) -> Error {
    Error::BadRow { path: path.into(), line, flaw: why }
}

impl<R: Read> Iterator for Import<R> {
    type Item = Result<Account>;

    fn next(&mut self) -> Option<Self::Item> {
        self.next_account().map_err(|flaw| blame(&self.path, flaw)).transpose()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Genesis lists CHF and JPY, and not EUR.
    fn import(text: &str) -> Import<&[u8]> {
        let listed = [("CHF", 2), ("JPY", 0)].map(|(code, decimals)| GenesisCurrency {
            currency: code.parse().unwrap(),
            decimals,
            issuer: None,
        });
        Import::new(text.as_bytes(), Path::new("accounts.csv"), 8, &listed).unwrap()
    }

    fn balances(import: Import<&[u8]>) -> Result<Vec<u64>> {
        import.map(|account| Ok(account?.balance)).collect()
    }

    #[test]
    fn columns_are_found_by_name() {
        let accounts: Result<Vec<_>> = import("Balance, owner, currency\r\n250, 7, EUR\r\n").collect();
        assert_eq!(accounts.unwrap(), [Account::new(250, ClientId(7), "EUR".parse().unwrap())]);
    }

    #[test]
    fn a_new_genesis_takes_only_balances_whose_unit_is_clear() {
        for text in [
            "owner;currency;balance\n0;CHF;2,5\n0;JPY;100\n0;CHF;0\n",
            "owner,currency,balance_minor\n0,CHF,250\n0,JPY,100\n0,CHF,0\n",
            "owner,currency,balance_major\n0,EUR,2.5\n0,EUR,1\n0,EUR,0\n",
        ] {
            assert_eq!(balances(import(text).demanding_units()).unwrap(), [250, 100, 0], "{text}");
        }
        for bare in ["owner,currency,balance\n0,CHF,250\n", "owner,currency,balance\n0,EUR,250\n"] {
            let error = balances(import(bare).demanding_units()).unwrap_err().to_string();
            assert!(error.contains("head the column `balance_major`"), "{error}");
            assert_eq!(balances(import(bare)).unwrap(), [250], "a founded network's file keeps its meaning");
        }
    }

    #[test]
    fn an_account_can_open_frozen_or_closed_and_only_under_its_own_number() {
        let read = |rows| import(&format!("account,owner,currency,balance,frozen,closed\n{rows}")).collect();
        let accounts: Result<Vec<_>> = read("0,0,JPY,5,Debits,\n1,0,JPY,0,both,yes\n,0,JPY,1,,no\n");
        let states = accounts.unwrap().into_iter().map(|it| (it.frozen.debits, it.frozen.credits, it.closed));
        assert_eq!(Vec::from_iter(states), [(true, false, false), (true, true, true), (false, false, false)]);
        for (rows, expected) in [
            ("1,0,JPY,5,no,no\n", "line 2: this row opens account 0, and not 1"),
            ("0,0,JPY,5,yes,no\n", "line 2: in the column `frozen`"),
            ("0,0,JPY,5,no,yes\n", "line 2: a closed account can have no balance"),
        ] {
            let error = read(rows).unwrap_err().to_string();
            assert!(error.contains(expected), "{error}");
        }
    }

    #[test]
    fn a_bad_row_is_reported_with_its_line() {
        for (rows, expected) in [
            ("0,EUR,1\n0,EUR,2.50\n", "line 2: `1` could be in major or in minor units"),
            ("0,EUR,2.50\n0,EUR,1\n", "line 3: `1` could be in major or in minor units"),
            ("0,EUR,2.500\n", "line 2: EUR has 2 decimals"),
            ("8,EUR,1\n", "line 2: genesis has no client 8"),
            ("0,euros,1\n", "line 2: in the column `currency`"),
            ("0,EUR,1,000\n", "line 2: `000` is under no heading"),
        ] {
            let error = balances(import(&format!("owner,currency,balance\n{rows}"))).unwrap_err().to_string();
            assert!(error.contains(expected), "{error}");
        }
    }
}
