//! Hands signed requests to the client many at a time, and each outcome back to [its flights](super::sending).
//!
//! The client looks at the trust file's renewals twice for each call, and takes a lock and a timer. Requests that go together share
//! those, a task and a message to the validator.

use std::sync::Arc;
use std::time::Duration;

use epochal_client::VerifiedReceipt;
use epochal_protocol::{Position, Request};
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::time::{Instant, sleep};

use super::flight::Group;
use crate::ledger::TIMEOUT;

/// The most requests whose receipts one task takes, so that a large load has several cores.
const MAX_TOGETHER: usize = 128;
/// A request goes at once unless others have gone within this time.
const GATHER: Duration = Duration::from_micros(500);

/// Flights on their way to an outcome, by however many requests.
pub struct Journey {
    pub group: Group,
    pub began: Instant,
    /// The key file must be complete through this position before anything more is signed.
    pub at_least: Position,
}

pub type Outcome = Result<VerifiedReceipt, epochal_client::Error>;

/// Sends what comes, and never returns while anything can. Each journey has one request at a time, so the flights bound the queue.
pub async fn run(
    client: epochal_client::Client,
    mut queue: UnboundedReceiver<(Journey, Request)>,
    on_outcome: impl Fn(Journey, Request, Outcome) + Send + Sync + 'static,
) {
    let (on_outcome, mut come) = (Arc::new(on_outcome), Vec::new());
    while let count @ 1.. = queue.recv_many(&mut come, MAX_TOGETHER).await {
        let mut submitted = client.submit_all(come.iter().map(|(_, it)| it.clone()).collect(), TIMEOUT);
        let (mut open, on_outcome) = (Vec::from_iter(come.drain(..).map(Some)), on_outcome.clone());
        tokio::spawn(async move {
            while let Some(outcomes) = submitted.next().await {
                for (index, outcome) in outcomes {
                    let (journey, request) = open[index].take().expect("a request has one outcome");
                    on_outcome(journey, request, outcome);
                }
            }
        });
        if count < MAX_TOGETHER {
            sleep(GATHER).await;
        }
    }
}
