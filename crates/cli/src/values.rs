//! Amounts, references and times, as people write them on the command line.

use anyhow::{Context, Result};
use chrono::DateTime;
use epochal_input::Amount;
use epochal_protocol::{
    Account, AccountId, Currency, CurrencyStatus, Entry, PaymentId, Position, Reference, Time,
};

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

pub fn parse_reference(text: &str) -> Result<Reference, String> {
    text.replace('-', "").parse().map_err(|why| format!("`{text}` is not a reference: {why}"))
}

/// Reads a date, which stands for its first moment, or a date and time. It is in UTC unless it ends with an offset.
pub fn parse_time(text: &str) -> Result<Time, String> {
    let mut completions = ["", "Z", "T00:00:00Z"].into_iter();
    let time = completions.find_map(|ending| DateTime::parse_from_rfc3339(&format!("{text}{ending}")).ok());
    time.map(|time| Time(time.timestamp_micros().max(0).unsigned_abs())).ok_or_else(|| {
        format!("`{text}` is not a time; write 2027-01-31, 2027-01-31T17:00:00Z or 2027-01-31T18:00:00+01:00")
    })
}

/// Reads a time, or a duration from now.
pub fn parse_deadline(text: &str) -> Result<Time, String> {
    humantime::parse_duration(text).map(|span| epochal_client::now() + span).or_else(|_| parse_time(text))
}

#[test]
fn an_offset_is_applied_and_any_other_ending_is_refused() {
    let utc = parse_time("2027-01-31T17:00:00.5Z").unwrap();
    for same in
        ["T19:00:00.5+02:00", " 11:30:00.500000000-05:30", "T17:00:00.5", "t17:00:00.5z", "T17:00:00.5+00:00"]
    {
        assert_eq!(parse_time(&format!("2027-01-31{same}")), Ok(utc), "{same}");
    }
    assert_eq!(parse_time("2027-02-01T01:00:00+01:00"), parse_time("2027-02-01"));
    for ending in ["+0200", "+02", "+ab:cd", "+02:00Z", "Z+02:00", " CET", "+02:60", "+29:00", "-24:00"] {
        assert!(parse_time(&format!("2027-01-31T17:00:00.5{ending}")).is_err(), "{ending}");
    }
}

/// Reads a payment's id, or a position alone.
pub fn parse_payment(text: &str) -> Result<(Position, Option<u32>), String> {
    match text.parse() {
        Ok(position) => Ok((position, None)),
        Err(_) => text.parse().map(|PaymentId { position, index }| (position, Some(index))),
    }
}
