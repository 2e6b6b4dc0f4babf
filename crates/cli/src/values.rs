//! Amounts, references and times, as people write them on the command line.

use anyhow::{Context, Result};
use epochal_input::Amount;
pub use epochal_input::{parse_reference, parse_time};
use epochal_protocol::{Account, AccountId, Currency, CurrencyStatus, Entry, PaymentId, Position, Time};

use crate::profile::NetworkArgs;
use crate::session::Session;

impl NetworkArgs {
    /// A flag's amount in the account's currency, in minor units. It connects unless the amount is written in those.
    pub async fn minor_units(&self, account: AccountId, amount: Amount) -> Result<u64> {
        let amount = if self.profile()?.minor_units { amount.or_minor() } else { amount };
        if let Some(units) = amount.as_minor() {
            return Ok(units);
        }
        let convert = async |session: &Session| {
            let CurrencyStatus { currency, decimals, .. } = session.currency_of(account).await?;
            amount.minor_units(currency, decimals).map_err(anyhow::Error::msg)
        };
        self.session(convert).await.context("nothing was signed")
    }
}

impl Session {
    /// The entry at a position. It fails at once for one that the log has yet to reach.
    pub async fn entry(&self, position: Position) -> Result<Entry> {
        let head = self.client.balance(AccountId(0), self.timeout).await?.position;
        anyhow::ensure!((Position(1)..=head).contains(&position), "the log has no position {position}");
        Ok(self.client.log(position, 1, self.timeout).await?.remove(0))
    }

    /// An account that must exist.
    pub async fn account(&self, id: AccountId) -> Result<Account> {
        self.client
            .balance(id, self.timeout)
            .await?
            .account
            .with_context(|| format!("there is no account {id}"))
    }

    /// The currency of an account that must exist.
    pub async fn currency_of(&self, id: AccountId) -> Result<CurrencyStatus> {
        self.currency(self.account(id).await?.currency).await
    }

    /// A currency that must be registered.
    pub async fn currency(&self, code: Currency) -> Result<CurrencyStatus> {
        self.client
            .currency(code, self.timeout)
            .await?
            .with_context(|| format!("there is no currency {code}"))
    }
}

/// Reads a time, or a duration from now.
pub fn parse_deadline(text: &str) -> Result<Time, String> {
    humantime::parse_duration(text).map(|span| epochal_client::now() + span).or_else(|_| parse_time(text))
}

/// Reads a payment's id, or a position alone.
pub fn parse_payment(text: &str) -> Result<(Position, Option<u32>), String> {
    match text.parse() {
        Ok(position) => Ok((position, None)),
        Err(_) => text.parse().map(|PaymentId { position, index }| (position, Some(index))),
    }
}
