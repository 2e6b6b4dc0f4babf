//! The ledger's business days and its time, as far as the gateway has verified them. No date rests on the gateway's own clock.

use std::time::Duration;

use epochal_client::Client;
use epochal_protocol::{BusinessDays, Time};
use parking_lot::RwLock;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep};

use crate::error::Error;

/// An idle ledger's time moves on only with its empty blocks, so it trails a true clock for a moment.
const CATCH_UP_GAP: Duration = Duration::from_millis(100);

#[derive(Clone, Copy)]
struct Reading {
    began: Instant,
    days: BusinessDays,
    reached: Time,
}

pub struct Calendar {
    client: Client,
    /// How long each read may take.
    timeout: Duration,
    latest: RwLock<Option<Reading>>,
    reading: Mutex<()>,
}

impl Calendar {
    pub fn new(client: Client, timeout: Duration) -> Self {
        Self { client, timeout, latest: RwLock::default(), reading: Mutex::default() }
    }

    /// When the business days end. That never changes, so it is read once.
    pub async fn days(&self) -> Result<BusinessDays, Error> {
        Ok(self.read_unless(|_| true).await?.days)
    }

    /// The ledger's time, as a node has proved it since this was called.
    pub async fn now(&self) -> Result<Time, Error> {
        let asked = Instant::now();
        Ok(self.read_unless(|kept| kept.began >= asked).await?.reached)
    }

    /// Whether every entry from now on has this time or a later one.
    ///
    /// A ledger that has halted, or a node that lags, must not make a time that has come look like one that has not. So while the
    /// gateway's clock says that it has come, this waits for the ledger, and fails at `until`.
    pub async fn has_reached(&self, time: Time, until: Instant) -> Result<bool, Error> {
        loop {
            let asked = Instant::now();
            if self.read_unless(|kept| kept.reached >= time || kept.began >= asked).await?.reached >= time {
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
    async fn read_unless(&self, will_do: impl Fn(&Reading) -> bool) -> Result<Reading, Error> {
        let kept = || self.latest.read().filter(&will_do);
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
        Ok(*self.latest.write().insert(Reading { began, days, reached }))
    }
}
