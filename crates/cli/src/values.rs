//! Amounts and times, as people write them on the command line.

use std::collections::BTreeMap;
use std::str::FromStr;
use std::time::UNIX_EPOCH;

use anyhow::{Context, Result};
use epochal_protocol::{Account, AccountId, Currency, CurrencyStatus, Time};

use crate::profile::NetworkArgs;
use crate::session::Session;

/// An amount of money. A decimal point decides its unit.
#[derive(Clone, Debug)]
pub enum Amount {
    /// Such as `250`, which is cents.
    Minor(u64),
    /// Such as `2.50`. What it comes to depends on the currency's decimals.
    Major(String),
}

impl FromStr for Amount {
    type Err = String;
    fn from_str(text: &str) -> Result<Self, String> {
        match text.split_once('.') {
            Some(_) => Ok(Self::Major(text.into())),
            None => text.parse().map(Self::Minor).map_err(|why| {
                format!(
                    "`{text}` is not an amount ({why}); write minor units like 250, or major units like 2.50"
                )
            }),
        }
    }
}

impl NetworkArgs {
    /// An amount in the account's currency, in minor units.
    pub async fn minor_units(&self, account: AccountId, amount: Amount) -> Result<u64> {
        Ok(self.all_minor_units(&[(account, amount)]).await?[0])
    }

    /// Each amount in minor units of its account's currency. It connects only if some amount has decimals.
    pub async fn all_minor_units(&self, amounts: &[(AccountId, Amount)]) -> Result<Vec<u64>> {
        let plain =
            |(_, amount): &(_, Amount)| if let Amount::Minor(units) = amount { Some(*units) } else { None };
        if let Some(all) = amounts.iter().map(plain).collect() {
            return Ok(all);
        }
        let convert = async |session: &Session| {
            let (mut known, mut all) = (BTreeMap::new(), Vec::new());
            for (account, amount) in amounts {
                all.push(match amount {
                    Amount::Minor(units) => *units,
                    Amount::Major(text) => {
                        if !known.contains_key(account) {
                            known.insert(
                                account,
                                session.currency(session.account(*account).await?.currency).await?,
                            );
                        }
                        known[account].parse(text).map_err(anyhow::Error::msg)?
                    }
                });
            }
            anyhow::Ok(all)
        };
        self.session(convert).await.context("nothing was signed")
    }
}

impl Session {
    /// An account that must exist.
    pub async fn account(&self, id: AccountId) -> Result<Account> {
        self.client
            .balance(id, self.timeout)
            .await?
            .account
            .with_context(|| format!("there is no account {id}"))
    }

    /// A currency that must be registered.
    pub async fn currency(&self, code: Currency) -> Result<CurrencyStatus> {
        self.client
            .currency(code, self.timeout)
            .await?
            .with_context(|| format!("there is no currency {code}"))
    }
}

/// Reads a date, which stands for its first moment, or a date and time. It is in UTC unless it ends with an offset.
pub fn parse_time(text: &str) -> Result<Time, String> {
    microseconds_since_1970(text).map(|micros| Time(micros.max(0).unsigned_abs())).ok_or_else(|| {
        format!("`{text}` is not a time; write 2027-01-31, 2027-01-31T17:00:00Z or 2027-01-31T18:00:00+01:00")
    })
}

fn microseconds_since_1970(text: &str) -> Option<i64> {
    let (date, rest) = text.split_at_checked("2027-01-31".len())?;
    let clock = if rest.is_empty() { "00:00:00" } else { rest.strip_prefix(['T', ' '])? };
    // The library skips some zones unread, so it is given none.
    let is_of_zone = |c: char| !(c.is_ascii_digit() || c == ':' || c == '.');
    let (clock, zone) = clock.split_at(clock.find(is_of_zone).unwrap_or(clock.len()));
    let local =
        humantime::parse_rfc3339(&format!("{date}T{clock}Z")).ok()?.duration_since(UNIX_EPOCH).ok()?;
    let minutes_ahead = match *zone.as_bytes() {
        [] | [b'Z'] => 0,
        [
            sign @ (b'+' | b'-'),
            h1 @ b'0'..=b'2',
            h2 @ b'0'..=b'9',
            b':',
            m1 @ b'0'..=b'5',
            m2 @ b'0'..=b'9',
        ] => {
            let number = |tens: u8, ones: u8| i64::from((tens - b'0') * 10 + (ones - b'0'));
            (number(h1, h2) * 60 + number(m1, m2)) * if sign == b'+' { 1 } else { -1 }
        }
        _ => return None,
    };
    Some(i64::try_from(local.as_micros()).ok()? - minutes_ahead * 60_000_000)
}

/// Reads a time, or a duration from now.
pub fn parse_deadline(text: &str) -> Result<Time, String> {
    humantime::parse_duration(text).map(|span| epochal_client::now() + span).or_else(|_| parse_time(text))
}

#[test]
fn an_offset_is_applied_and_any_other_ending_is_refused() {
    let utc = parse_time("2027-01-31T17:00:00.5Z").unwrap();
    for same in ["T19:00:00.5+02:00", " 11:30:00.500000000-05:30", "T17:00:00.5", "T17:00:00.5+00:00"] {
        assert_eq!(parse_time(&format!("2027-01-31{same}")), Ok(utc), "{same}");
    }
    assert_eq!(parse_time("2027-02-01T01:00:00+01:00"), parse_time("2027-02-01"));
    for ending in ["+0200", "+02", "+ab:cd", "+02:00Z", "Z+02:00", " CET", "+02:60"] {
        assert!(parse_time(&format!("2027-01-31T17:00:00.5{ending}")).is_err(), "{ending}");
    }
}
