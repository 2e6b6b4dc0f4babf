//! Finds out for `/health` whether the store takes writes. One that is full or was demoted still answers reads.

use std::time::Duration;

use tokio::sync::Mutex;
use tokio::time::Instant;

use crate::store::records::Records;
use crate::timer::within;

const TIMEOUT: Duration = Duration::from_secs(2);
/// Anybody may ask, so an answer serves for this long.
const GAP: Duration = Duration::from_secs(1);

pub struct Probe {
    records: Records,
    last: Mutex<Option<(Instant, bool)>>,
}

impl Probe {
    pub fn new(records: &Records) -> Self {
        Self { records: records.space("health"), last: Mutex::default() }
    }

    pub async fn passes(&self) -> bool {
        let mut last = self.last.lock().await;
        if let Some((at, answer)) = *last
            && at.elapsed() < GAP
        {
            return answer;
        }
        let write = self.records.put(&[], Vec::new());
        let answer = matches!(within(TIMEOUT, write).await, Some(Ok(_)));
        *last = Some((Instant::now(), answer));
        answer
    }
}
