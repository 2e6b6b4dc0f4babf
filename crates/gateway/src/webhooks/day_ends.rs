//! Posts the end of each business day. There is one a day, so gateways take no turns: each posts what the store does not have as taken.

use std::convert::Infallible;
use std::time::Duration;

use epochal_protocol::{AccountId, Date, codec};
use serde_json::json;
use tokio::time::sleep;

use super::{FIRST_RETRY, LAST_RETRY, Webhook, count_failure};
use crate::scheme::days::Day;

impl Webhook {
    /// Returns once the gateway is stopping.
    pub(super) async fn post_day_ends(&self) {
        tokio::select! {
            biased;
            () = self.gateway.stopping() => {}
            never = self.post_each_day_end() => match never {}
        }
    }

    async fn post_each_day_end(&self) -> Infallible {
        let mut pause = Duration::ZERO;
        loop {
            let Err(error) = self.post_next_day_end().await else {
                pause = Duration::ZERO;
                continue;
            };
            tracing::warn!(caller = self.caller.name(), "a webhook for a day's end failed: {error:#}");
            count_failure(&self.gateway, &self.caller);
            pause = (2 * pause).clamp(FIRST_RETRY, LAST_RETRY);
            match error.downcast_ref() {
                Some(refusal) if self.wait_as_told(refusal, pause).await => {}
                _ => sleep(pause).await,
            }
        }
    }

    /// Posts the first day that has not been taken, if it ends soon enough.
    async fn post_next_day_end(&self) -> anyhow::Result<()> {
        let (records, key) = (self.gateway.records("day webhooks"), self.caller.id().as_bytes());
        let Some(record) = records.get(key).await? else {
            let today = self.gateway.ledger().calendar.fresh().await?.today();
            records.swap(key, None, Some(codec::encode(&today))).await?;
            return Ok(());
        };
        let date: Date = codec::decode(&record)?;
        let day = Day::read(&self.gateway, &self.caller, date, LAST_RETRY, AccountId(0)).await?;
        if day.is_over && records.get(key).await?.as_ref() == Some(&record) {
            let body = json!({ "type": "day.ended", "timestamp": day.ends, "data": day });
            self.post(&self.gateway.delivery_ids().of_day(date), &body.to_string()).await?;
            records.swap(key, Some(record), Some(codec::encode(&date.next()))).await?;
        }
        Ok(())
    }
}
