//! Finds out for `/health` whether the store takes writes. One that is full or was demoted still answers reads.
//! Each former store must answer too, since no order is taken without it.

use std::time::Duration;

use futures_util::future::{try_join, try_join_all};
use tokio::sync::Mutex;
use tokio::time::Instant;

use crate::store::keys::Table;
use crate::store::records::Records;
use crate::store::transactions::Store;
use crate::timer::within;

const TIMEOUT: Duration = Duration::from_secs(2);
/// Anybody may ask, so an answer serves for this long.
const GAP: Duration = Duration::from_secs(1);

pub struct Probe {
    records: Records,
    former_stores: Vec<Store>,
    last: Mutex<Option<(Instant, bool)>>,
}

impl Probe {
    pub fn new(records: &Records, former_stores: Vec<Store>) -> Self {
        Self { records: records.space("health"), former_stores, last: Mutex::default() }
    }

    pub async fn passes(&self) -> bool {
        let mut last = self.last.lock().await;
        if let Some((at, answer)) = *last
            && at.elapsed() < GAP
        {
            return answer;
        }
        let reads = try_join_all(self.former_stores.iter().map(|store| store.get(Table::Identity.key(&[]))));
        let write = self.records.put(&[], Vec::new());
        let answer = matches!(within(TIMEOUT, try_join(write, reads)).await, Some(Ok(_)));
        *last = Some((Instant::now(), answer));
        answer
    }
}
