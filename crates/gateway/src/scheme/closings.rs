//! How each account stood at the end of a business day, and where the pages of that day's statement begin.
//!
//! The ledger proves only an account's present balance, so an earlier one takes every line since. Each is therefore proved once and
//! kept, and a page then needs only its own lines. All of it follows from the log, so a record that is lost is proved again.

use std::ops::Range;
use std::sync::Arc;

use epochal_client::{Client, Cut, Period, ProvedPeriod, StatementError};
use epochal_iso20022::DayPage;
use epochal_protocol::{AccountId, Date, Mark, Position, Time, codec};
use tokio::sync::Mutex;

use crate::error::Error;
use crate::ledger::{Ledger, TIMEOUT};
use crate::store::records::Records;

/// A page ends with the entry that brings it to so many lines. Gateways must agree on that, since a caller may ask each for some pages.
const PAGE_LINES: usize = 10_000;
/// How many days are proved at once.
const LANES: usize = 8;

/// A business day that has ended.
#[derive(Clone)]
pub struct EndedDay {
    pub date: Date,
    pub period: Range<Time>,
}

type Stored = Vec<(Position, u64, Time, u64, u64)>;

#[derive(Clone)]
pub struct Closings {
    client: Client,
    /// By account and date, the one cut at the day's end.
    ends: Records,
    /// The same, to the cuts around each page.
    pages: Records,
    lanes: [Arc<Mutex<()>>; LANES],
}

fn key(account: AccountId, date: Date) -> Vec<u8> {
    [&account.0.to_be_bytes()[..], &date.0.to_be_bytes()].concat()
}

async fn get(records: &Records, account: AccountId, date: Option<Date>) -> Result<Option<Vec<Cut>>, Error> {
    let Some(date) = date else { return Ok(None) };
    let stored: Option<Stored> =
        records.get(&key(account, date)).await?.map(|it| codec::decode(&it)).transpose()?;
    let cut = |(position, postings, last_line, balance, held)| Cut {
        mark: Mark { position, postings, last_line },
        balance,
        held,
    };
    Ok(stored.map(|cuts| cuts.into_iter().map(cut).collect()))
}

async fn put(records: &Records, account: AccountId, date: Date, cuts: &[Cut]) -> Result<(), Error> {
    let stored = cuts
        .iter()
        .map(|&Cut { mark, balance, held }| (mark.position, mark.postings, mark.last_line, balance, held));
    records.put(&key(account, date), codec::encode(&Stored::from_iter(stored))).await
}

fn unproved(error: StatementError) -> Error {
    match error {
        StatementError::Call(error) => error.into(),
        error => Error::Unavailable(error.to_string()),
    }
}

impl EndedDay {
    /// Fails for a day that another network ran. This one has none of that day's lines, and would give it the export's balances.
    pub async fn new(ledger: &Ledger, date: Date, period: Range<Time>) -> Result<Self, Error> {
        if ledger.client().network().id().predecessor().is_some()
            && ledger.beginning().await?.is_some_and(|beginning| period.end <= beginning)
        {
            return Err(Error::NotFound(format!(
                "{date} ended before this network began; look in the log of the network that it replaces"
            )));
        }
        Ok(Self { date, period })
    }

    fn last_moment(&self) -> Time {
        Time(self.period.end.0.saturating_sub(1))
    }
}

impl Closings {
    pub fn new(client: Client, records: &Records) -> Self {
        Self {
            client,
            ends: records.space("day ends"),
            pages: records.space("day pages"),
            lanes: Default::default(),
        }
    }

    /// How an account stood when a day ended.
    pub async fn at_end(&self, account: AccountId, day: &EndedDay) -> Result<Cut, Error> {
        let ended = day.clone();
        let prove = move |this: Self| async move {
            let after =
                this.kept_end(account, ended.date.previous()).await?.map(|cut| cut.mark).unwrap_or_default();
            let since = Period { after, since: Some(ended.period.end), until: None };
            Ok(vec![this.client.proved_period(account, since, TIMEOUT).await.map_err(unproved)?.cuts()[0]])
        };
        Ok(self.once(&self.ends, account, day.date, prove).await?[0])
    }

    /// One page of an account's statement for a day, counted from 1.
    pub async fn page(
        &self,
        account: AccountId,
        day: &EndedDay,
        number: usize,
    ) -> Result<(ProvedPeriod, DayPage), Error> {
        let ended = day.clone();
        let prove = move |this: Self| async move { this.prove_pages(account, ended).await };
        let (cuts, date) = (self.once(&self.pages, account, day.date, prove).await?, day.date);
        let count = cuts.len() - 1;
        if !(1..=count).contains(&number) {
            return Err(Error::NotFound(format!("the statement of {date} has the pages 1 to {count}")));
        }
        let around = [cuts[number - 1], cuts[number]];
        // The next page may have lines of the same block.
        let time = if number == count { day.last_moment() } else { Time(around[1].mark.last_line.0 - 1) };
        let page = Box::pin(self.client.proved_between(account, around, time, usize::MAX, TIMEOUT)).await;
        Ok((page.map_err(unproved)?, DayPage { date, number, count }))
    }

    async fn prove_pages(&self, account: AccountId, day: EndedDay) -> Result<Vec<Cut>, Error> {
        let opening = self.kept_end(account, day.date.previous()).await?;
        let proved = match opening.zip(self.kept_end(account, Some(day.date)).await?) {
            Some(ends) => {
                self.client.proved_between(account, ends.into(), day.last_moment(), PAGE_LINES, TIMEOUT).await
            }
            None => {
                let after = opening.map(|cut| cut.mark).unwrap_or_default();
                let period = Period { after, since: Some(day.period.start), until: Some(day.period.end) };
                self.client.proved_pages(account, period, PAGE_LINES, TIMEOUT).await
            }
        };
        let proved = proved.map_err(unproved)?;
        if !proved.is_over {
            return Err(Error::Unavailable(
                "the node that answered has yet to reach the end of that day".into(),
            ));
        }
        let cuts = proved.cuts();
        put(&self.ends, account, day.date, &cuts[cuts.len() - 1..]).await?;
        Ok(cuts)
    }

    async fn kept_end(&self, account: AccountId, date: Option<Date>) -> Result<Option<Cut>, Error> {
        Ok(get(&self.ends, account, date).await?.map(|cuts| cuts[0]))
    }

    /// The record, which is proved if there is none. A large day takes longer than its caller may wait, so the proof goes on without
    /// the caller, and whoever asks again waits for it.
    async fn once<F>(
        &self,
        records: &Records,
        account: AccountId,
        date: Date,
        prove: impl FnOnce(Self) -> F,
    ) -> Result<Vec<Cut>, Error>
    where
        F: Future<Output = Result<Vec<Cut>, Error>> + Send + 'static,
    {
        if let Some(cuts) = get(records, account, Some(date)).await? {
            return Ok(cuts);
        }
        let lane = self.lanes[(account.0 + u64::from(date.0)) as usize % LANES].clone().lock_owned().await;
        if let Some(cuts) = get(records, account, Some(date)).await? {
            return Ok(cuts);
        }
        let (records, proving) = (records.clone(), Box::pin(prove(self.clone())));
        let task = tokio::spawn(async move {
            let (_lane, cuts) = (lane, proving.await?);
            put(&records, account, date, &cuts).await.map(|()| cuts)
        });
        task.await.map_err(|why| Error::Unavailable(why.to_string()))?
    }
}
