//! Amounts, references and times, as people write them on the command line.

use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail};
use epochal_client::{Code, Error};
use epochal_input::Amount;
pub use epochal_input::{parse_reference, parse_time};
use epochal_protocol::{
    Account, AccountId, ClientId, Currency, CurrencyStatus, Entry, PaymentId, Position, Time,
};
use futures_util::{StreamExt, stream};

use crate::amounts::{self, Unit};
use crate::exit::Unpayable;
use crate::output::Output;
use crate::profile::NetworkArgs;
use crate::session::Session;

/// A node that lied about an account's currency could otherwise move an amount's decimal point.
pub const NAME_THE_CURRENCY: &str = "this credential can read no account, so name the amount's currency, like 2.50EUR, or write it like 250minor";

/// Whether a call failed because the credential may only pay.
pub fn is_forbidden(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(Error::Declined { code: Code::Forbidden, .. }))
}

impl NetworkArgs {
    /// A flag's amount in the account's currency, in minor units. It connects unless the amount is written in those.
    pub async fn minor_units(&self, account: AccountId, amount: Amount) -> Result<u64> {
        let amount = if self.profile()?.minor_units { amount.or_minor() } else { amount };
        if let Some(units) = amount.as_minor() {
            return Ok(units);
        }
        let read = async |session: &Session| {
            let (proved, code) = session.payer(account).await?;
            anyhow::ensure!(proved.is_some() || amount.currency().is_some(), NAME_THE_CURRENCY);
            convert(amount, session.currency(code).await?, Unit::Of(account))
        };
        self.session(read).await.context("nothing was signed")
    }

    /// The same in a currency that is named.
    pub async fn minor_units_in(&self, code: Currency, amount: Amount) -> Result<u64> {
        if let Some(units) = amount.as_minor() {
            return Ok(units);
        }
        let read =
            async |session: &Session| convert(amount, session.currency(code).await?, Unit::Named(code));
        self.session(read).await.context("nothing was signed")
    }
}

fn convert(amount: Amount, currency: CurrencyStatus, unit: Unit) -> Result<u64> {
    // Another host's profile may give a bare number its unit.
    let fault =
        |why: String| if amount.lacks_unit(currency.decimals) { anyhow!(why) } else { Unpayable(why).into() };
    let minor_units = amount.minor_units(currency.currency, currency.decimals).map_err(fault)?;
    amounts::remember(unit, currency);
    Ok(minor_units)
}

/// How long a text waits for each currency that it is to name.
const LOOK_UP_TIMEOUT: Duration = Duration::from_secs(2);
const LOOK_UPS_AT_ONCE: usize = 64;

impl Session {
    /// Reads the currencies of the amounts that `describe` writes, unless only JSON is printed. It gives up at the first failure,
    /// since an amount is still true in minor units.
    pub async fn learn_units<T>(&self, output: Output, describe: impl FnOnce() -> T) {
        if output.json {
            return;
        }
        let (client, timeout) = (&self.client, self.timeout.min(LOOK_UP_TIMEOUT));
        let code_of = async |unit| match unit {
            Unit::Of(id) => {
                client.balance(id, timeout).await.map(|read| (unit, read.account.map(|it| it.currency)))
            }
            Unit::Named(code) => Ok((unit, Some(code))),
        };
        let mut codes =
            stream::iter(amounts::lacking(describe)).map(code_of).buffer_unordered(LOOK_UPS_AT_ONCE);
        while let Some(Ok((unit, code))) = codes.next().await {
            let Some(code) = code else { continue };
            let found = match amounts::known(Unit::Named(code)) {
                None => client.currency(code, timeout).await,
                known => Ok(known),
            };
            let Ok(found) = found else { return };
            for unit in [unit, Unit::Named(code)] {
                found.into_iter().for_each(|currency| amounts::remember(unit, currency));
            }
        }
    }

    /// The entry at a position. It fails at once for one that the log has yet to reach.
    pub async fn entry(&self, position: Position) -> Result<Entry> {
        let reached = async || {
            let head = self.client.balance(AccountId(0), self.timeout).await?.position;
            Ok((Position(1)..=head).contains(&position).then_some(()))
        };
        self.existing(reached, || format!("the log has no position {position}")).await?;
        Ok(self.client.log(position, 1, self.timeout).await?.remove(0))
    }

    /// Reads something that must exist. A node that lags can prove that it does not, so that counts only at a quorum's head.
    async fn existing<T>(
        &self,
        read: impl AsyncFn() -> Result<Option<T>, Error>,
        absence: impl FnOnce() -> String,
    ) -> Result<T> {
        if let Some(found) = read().await? {
            return Ok(found);
        }
        let mut any_feed = self.client.feed(ClientId(0), Position(0));
        let is_level = tokio::time::timeout(self.timeout, Box::pin(any_feed.ask_quorum())).await == Ok(true);
        match read().await? {
            Some(found) => Ok(found),
            None if is_level => bail!(Unpayable(absence())),
            None => bail!("{}, says a node that may lag", absence()),
        }
    }

    /// An account that must exist.
    pub async fn account(&self, id: AccountId) -> Result<Account> {
        let read = async || Ok(self.client.balance(id, self.timeout).await?.account);
        self.existing(read, || format!("there is no account {id}")).await
    }

    /// The same with its currency. A credential that may only pay gets just that, and only as the nodes' word.
    pub async fn payer(&self, id: AccountId) -> Result<(Option<Account>, Currency)> {
        match self.account(id).await {
            Ok(account) => Ok((Some(account), account.currency)),
            Err(error) if is_forbidden(&error) => {
                let currency = self.client.unproved_currency_of(id, self.timeout).await?;
                Ok((None, currency.with_context(|| format!("the nodes say that there is no account {id}"))?))
            }
            Err(error) => Err(error),
        }
    }

    /// The currency of an account that must exist.
    pub async fn currency_of(&self, id: AccountId) -> Result<CurrencyStatus> {
        self.currency(self.account(id).await?.currency).await
    }

    /// A currency that must be registered.
    pub async fn currency(&self, code: Currency) -> Result<CurrencyStatus> {
        let read = async || self.client.currency(code, self.timeout).await;
        self.existing(read, || format!("there is no currency {code}")).await
    }
}

/// Reads a time, or a duration from now.
pub fn parse_deadline(text: &str) -> Result<Time, String> {
    humantime::parse_duration(text).map(|span| epochal_client::now() + span).or_else(|_| parse_time(text))
}

/// When something expires, and the duration that this was given as, if any.
#[derive(Clone, Copy)]
pub struct Expiry {
    pub time: Time,
    pub duration: Option<std::time::Duration>,
}

impl Expiry {
    pub fn parse(text: &str) -> Result<Self, String> {
        Ok(Self { time: parse_deadline(text)?, duration: humantime::parse_duration(text).ok() })
    }
}

/// Reads a payment's id, or a position alone.
pub fn parse_payment(text: &str) -> Result<(Position, Option<u32>), String> {
    match text.parse() {
        Ok(position) => Ok((position, None)),
        Err(_) => text.parse().map(|PaymentId { position, index }| (position, Some(index))),
    }
}
