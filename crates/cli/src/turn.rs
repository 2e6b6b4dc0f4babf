//! Takes a validator's turn to stop, so that banks which wait at once do not count on one another.

use std::time::Duration;

use anyhow::Result;
use epochal_client::{Error, GetStatusRequest, Options, StatusResponse};
use epochal_replica::Status;

/// The least time that peers get to answer. One that answers later is not counted.
const ANSWERS: Duration = Duration::from_millis(250);

/// One node's API.
pub struct Node {
    pub endpoint: String,
    pub options: Options,
    pub timeout: Duration,
}

impl Node {
    /// Asks for the status.
    pub async fn ask(&self, request: GetStatusRequest) -> Result<StatusResponse, Error> {
        epochal_client::status_with(vec![self.endpoint.clone()], self.options.clone(), request, self.timeout)
            .await
    }

    /// Makes the attempt with this number, after a wait of this length. The answer shows the number if the attempt succeeded.
    pub async fn try_turn(
        &self,
        number: u32,
        status: &Status,
        waited: Duration,
    ) -> Result<StatusResponse, Error> {
        // Attempts that overlap can all fail, so they spread out as a wait grows.
        let spread = (waited / 8).min(Duration::from_secs(status.committee.len() as u64));
        tokio::time::sleep(spread.mul_f64(rand::random())).await;
        self.ask(GetStatusRequest { ask_turn: number, ..Default::default() }).await?;
        tokio::time::sleep(ANSWERS + 3 * Duration::from_micros(status.round_trip_us)).await;
        let voted_within_ms = waited.as_millis() as u64;
        self.ask(GetStatusRequest { take_turn: number, voted_within_ms, ..Default::default() }).await
    }
}
