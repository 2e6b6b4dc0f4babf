//! A file of transfers. All of it is read and checked before anything is signed.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::time::SystemTime;
use std::{fmt, fs};

use anyhow::{Context, Result, anyhow, ensure};
use epochal_input::{Amount, AmountColumn, Column, Flaw, Table};
use epochal_protocol::{Account, AccountId, Currency, CurrencyStatus, Reference, Transfer};
use futures_util::{StreamExt, TryStreamExt, stream};

use crate::files;
use crate::output::{Output, money};
use crate::payee::{Lookup, Payee};
use crate::sending::SigningArgs;
use crate::session::Session;
use crate::values::{NAME_THE_CURRENCY, parse_reference};

const COLUMNS: &[Column] = &[
    Column::required("from"),
    Column::required("to"),
    Column::money("amount"),
    Column::optional("currency"),
    Column::optional("reference"),
];
/// How many payers' accounts are read at once.
pub const READS_AT_ONCE: usize = 256;

pub struct Batch {
    pub path: PathBuf,
    /// When the file was last written, if its file system says.
    pub written: Option<SystemTime>,
    pub rows: Vec<Row>,
    amounts: AmountColumn,
    control_sums: Vec<Amount>,
}

/// A transfer as the file has it.
pub struct Row {
    pub line: u64,
    from: AccountId,
    /// It is an account once the BICs have been looked up.
    to: Payee,
    /// The BIC that the file gave in its place, if any.
    pub bic: Option<String>,
    amount: Amount,
    currency: Option<Currency>,
    pub reference: Option<Reference>,
}

/// The accounts that a batch debits, each with its currency. A credential that may only pay cannot read them.
pub type Payers = BTreeMap<AccountId, (Option<Account>, CurrencyStatus)>;

/// How many transfers there are, and their sum in each currency.
pub struct Totals {
    pub count: usize,
    pub sums: BTreeMap<Currency, (i128, CurrencyStatus)>,
}

impl Totals {
    /// Of the transfers that count. The others add only their currency, so that a sum of nothing still has its unit.
    pub fn of(transfers: &[Transfer], payers: &Payers, counts: impl Fn(usize) -> bool) -> Self {
        let mut totals = Self { count: 0, sums: BTreeMap::new() };
        for (nth, transfer) in transfers.iter().enumerate() {
            let currency = payers[&transfer.from].1;
            let (sum, _) = totals.sums.entry(currency.currency).or_insert((0, currency));
            if counts(nth) {
                (totals.count, *sum) = (totals.count + 1, *sum + i128::from(transfer.amount));
            }
        }
        totals
    }

    /// Like `2.50 EUR and 1.00 USD`.
    pub fn money(&self) -> String {
        Vec::from_iter(self.sums.values().map(|(sum, currency)| money(*sum, currency))).join(" and ")
    }
}

impl fmt::Display for Totals {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} transfer(s), for {}", self.count, self.money())
    }
}

impl Batch {
    pub fn read(path: &Path, control_sums: Vec<Amount>) -> Result<Self> {
        let file = files::open(path)?;
        let written = fs::metadata(path).and_then(|it| it.modified()).ok();
        let read = || {
            let (mut table, mut rows) = (Table::new(file, COLUMNS)?, Vec::new());
            let amounts = AmountColumn::of(&table, 2);
            while table.advance()? {
                rows.push(Row {
                    line: table.line(),
                    from: table.parse(0, AccountId::parse)?,
                    to: table.parse(1, Payee::parse)?,
                    bic: None,
                    amount: amounts.read(&table)?,
                    currency: table.parse_if_any(3, |code| code.to_ascii_uppercase().parse())?,
                    reference: table.parse_if_any(4, parse_reference)?,
                });
            }
            ensure!(!rows.is_empty(), "it has no rows below its header");
            Ok(Self { path: path.into(), written, rows, amounts, control_sums })
        };
        read().with_context(|| unusable(path))
    }

    /// It connects only if a row names a BIC. `first` gives whom an earlier run paid in each row, if that is known.
    pub async fn look_up_bics(
        &mut self,
        signing: &SigningArgs,
        first: impl FnOnce(&Self, &Session) -> Result<Option<Vec<AccountId>>>,
    ) -> Result<()> {
        if self.rows.iter().all(|row| matches!(row.to, Payee::Account(_))) {
            return Ok(());
        }
        let look_up = async |session: &Session| {
            let (payers, mut found) = (self.payers(session).await?, BTreeMap::new());
            let lookup = Lookup::new(session, signing, first(self, session)?).await?;
            for (nth, row) in self.rows.iter_mut().enumerate() {
                let Payee::Bic(bic) = row.to.clone() else { continue };
                let currency = payers[&row.from].1.currency;
                let account = match found.entry((bic.clone(), currency)) {
                    Entry::Occupied(known) => *known.get(),
                    Entry::Vacant(new) => {
                        let account = lookup.account(nth, &bic, currency).await;
                        let account = account.with_context(|| format!("line {}", row.line));
                        *new.insert(account.with_context(|| unusable(&self.path))?)
                    }
                };
                (row.bic, row.to) = (Some(bic), Payee::Account(account));
            }
            Ok(())
        };
        signing.network.session(look_up).await
    }

    /// The transfers of a batch that goes in one request. It connects only if something depends on a currency.
    pub async fn transfers(&self, signing: &SigningArgs, output: Output) -> Result<Vec<Transfer>> {
        let reference = |given, nth| signing.reference(given, nth);
        let is_plain = |row: &Row| row.currency.is_none() && row.amount.as_minor().is_some();
        if self.control_sums.is_empty() && self.rows.iter().all(is_plain) {
            return self.transfers_of(&Payers::new(), reference);
        }
        let payers = signing.network.session(async |session| self.payers(session).await).await?;
        let transfers = self.transfers_of(&payers, reference)?;
        output.remark(self.add_up(&transfers, &payers)?);
        Ok(transfers)
    }

    /// Fails unless the totals are the control sums, if any were given.
    pub fn add_up(&self, transfers: &[Transfer], payers: &Payers) -> Result<Totals> {
        let totals = Totals::of(transfers, payers, |_| true);
        if self.control_sums.is_empty() {
            return Ok(totals);
        }
        let mut stated = BTreeMap::new();
        for sum in &self.control_sums {
            let only = totals.sums.keys().next().copied().filter(|_| totals.sums.len() == 1);
            let (_, CurrencyStatus { currency, decimals, .. }) =
                *(sum.currency().or(only)).and_then(|code| totals.sums.get(&code)).with_context(|| {
                    format!("each --total must name a currency of the batch, which has {totals}")
                })?;
            let units = sum.minor_units(currency, decimals).map_err(|why| anyhow!("in --total, {why}"))?;
            ensure!(
                stated.insert(currency, i128::from(units)).is_none(),
                "there is more than one --total in {currency}"
            );
        }
        let is_equal = stated.into_iter().eq(totals.sums.iter().map(|(&code, &(sum, _))| (code, sum)));
        ensure!(is_equal, "{}: it has {totals}, which is not what --total says", unusable(&self.path));
        Ok(totals)
    }

    pub async fn payers(&self, session: &Session) -> Result<Payers> {
        let ids = BTreeSet::from_iter(self.rows.iter().map(|row| row.from));
        let read = async |id| {
            let line = || self.rows.iter().find(|row| row.from == id).map_or(0, |row| row.line);
            let account = session.payer(id).await;
            account.map(|it| (id, it)).with_context(|| format!("{}: line {}", unusable(&self.path), line()))
        };
        let accounts: Vec<_> = stream::iter(ids).map(read).buffered(READS_AT_ONCE).try_collect().await?;
        let mut currencies = BTreeMap::new();
        for code in BTreeSet::from_iter(accounts.iter().map(|(_, (_, code))| *code)) {
            currencies.insert(code, session.currency(code).await?);
        }
        Ok(accounts.into_iter().map(|(id, (account, code))| (id, (account, currencies[&code]))).collect())
    }

    /// `reference` makes the `nth` transfer's from the one that its row gives, if any.
    pub fn transfers_of(
        &self,
        payers: &Payers,
        reference: impl Fn(Option<Reference>, usize) -> Reference,
    ) -> Result<Vec<Transfer>> {
        let transfer = |(nth, row): (usize, &Row)| {
            let amount = self.minor_units(row, payers).map_err(|why| Flaw { line: row.line, why })?;
            let Payee::Account(to) = row.to else { unreachable!("each BIC has been looked up") };
            Ok(Transfer { from: row.from, to, amount, reference: reference(row.reference, nth) })
        };
        let transfers: Result<_, Flaw> = self.rows.iter().enumerate().map(transfer).collect();
        transfers.with_context(|| unusable(&self.path))
    }

    fn minor_units(&self, row: &Row, payers: &Payers) -> Result<u64, String> {
        let Some(&(account, CurrencyStatus { currency, decimals, .. })) = payers.get(&row.from) else {
            return Ok(row.amount.as_minor().expect("the payer is read for any other amount"));
        };
        match row.currency {
            Some(stated) if stated != currency => {
                Err(format!("the row says {stated}, but account {} is in {currency}", row.from))
            }
            None if account.is_none()
                && row.amount.currency().is_none()
                && row.amount.as_minor().is_none() =>
            {
                Err(NAME_THE_CURRENCY.into())
            }
            _ => self.amounts.minor_units(&row.amount, currency, decimals),
        }
    }
}

pub fn unusable(path: &Path) -> String {
    format!("nothing was signed from {}", path.display())
}
