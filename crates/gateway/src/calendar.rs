//! The ledger's business days and its time, as far as the gateway has verified them. No date rests on the gateway's own clock.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use epochal_client::Client;
use epochal_protocol::{BusinessDays, Date, Time};
use parking_lot::RwLock;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep};

use crate::error::Error;

/// An idle ledger's time moves on only with its empty blocks, so it trails a true clock for a moment.
const CATCH_UP_GAP: Duration = Duration::from_millis(100);

/// The business days, as a node has proved them.
pub struct Reading {
    began: Instant,
    /// The dates that it gives to times up to `reached` are final. The governors may yet move any later cut-off.
    pub days: BusinessDays,
    /// A time that the ledger had reached.
    pub reached: Time,
}

impl Reading {
    pub fn today(&self) -> Date {
        self.days.day_of(self.reached).date
    }
}

pub struct Calendar {
    client: Client,
    /// How long each read may take.
    timeout: Duration,
    latest: RwLock<Option<Arc<Reading>>>,
    reading: Mutex<()>,
}

impl Calendar {
    pub fn new(client: Client, timeout: Duration) -> Self {
        Self { client, timeout, latest: RwLock::default(), reading: Mutex::default() }
    }

    /// A reading by which every time up to this one, which the ledger has reached, has its final date.
    pub async fn through(&self, time: Time) -> Result<Arc<Reading>, Error> {
        let reading = self.read_unless(|kept| kept.reached >= time).await?;
        if reading.reached < time {
            return Err(Error::Unavailable("no validator has given the business days of that time".into()));
        }
        Ok(reading)
    }

    /// A reading that a node has proved since this was called.
    pub async fn fresh(&self) -> Result<Arc<Reading>, Error> {
        let asked = Instant::now();
        self.read_unless(|kept| kept.began >= asked).await
    }

    /// The times of the business day with this date, and whether the ledger has reached its end.
    pub async fn day(&self, date: Date) -> Result<(Range<Time>, bool), Error> {
        let asked = Instant::now();
        let reading = self.read_unless(|kept| kept.today() > date || kept.began >= asked).await?;
        Ok((reading.days.period_of(date), reading.today() > date))
    }

    /// The ledger's time, as a node has proved it since this was called.
    pub async fn now(&self) -> Result<Time, Error> {
        Ok(self.fresh().await?.reached)
    }

    /// Whether every entry from now on has a certain time or a later one. That time may depend on the business days.
    ///
    /// A ledger that has halted, or a node that lags, must not make a time that has come look like one that has not. So while the
    /// gateway's clock says that it has come, this waits for the ledger, and fails at `until`.
    pub async fn has_reached(
        &self,
        time_by: impl Fn(&BusinessDays) -> Time,
        until: Instant,
    ) -> Result<bool, Error> {
        loop {
            let asked = Instant::now();
            let reading =
                self.read_unless(|kept| kept.reached >= time_by(&kept.days) || kept.began >= asked).await?;
            let time = time_by(&reading.days);
            if reading.reached >= time {
                return Ok(true);
            } else if epochal_client::now() < time {
                return Ok(false);
            } else if asked >= until {
                return Err(Error::Unavailable("the ledger's time has yet to reach the payment's".into()));
            }
            sleep(CATCH_UP_GAP).await;
        }
    }

    /// The last reading if that will do, or else a new one, which all who wait for it share.
    async fn read_unless(&self, will_do: impl Fn(&Reading) -> bool) -> Result<Arc<Reading>, Error> {
        let kept = || self.latest.read().clone().filter(|kept| will_do(kept));
        if let Some(reading) = kept() {
            return Ok(reading);
        }
        let late = |_| Error::Unavailable("no validator has given the ledger's business days".into());
        let _turn = tokio::time::timeout(self.timeout, self.reading.lock()).await.map_err(late)?;
        if let Some(reading) = kept() {
            return Ok(reading);
        }
        let began = Instant::now();
        let (days, reached) = Box::pin(self.client.business_days(self.timeout)).await?;
        Ok(self.latest.write().insert(Arc::new(Reading { began, days, reached })).clone())
    }
}
