//! The kinds of call that share a stream.

use std::time::Duration;

use epochal_api::{BalanceResponse, GetBalanceRequest, Problem, ReceiptResponse, SubmitRequest};
use futures_util::Stream;
use tonic::{Response, Status, Streaming};

use crate::bearer::Api;
use crate::limits;

pub trait Streamed: Send + Sized + 'static {
    type Answer: Send;
    /// The most that may be unanswered.
    const WINDOW: usize;
    /// The fewest answers after which a small window tries for one more place.
    const FEWEST_PER_TRY: usize;

    fn open(
        api: Api,
        calls: impl Stream<Item = Self> + Send + 'static,
    ) -> impl Future<Output = Result<Response<Streaming<Self::Answer>>, Status>> + Send;

    /// The call as it leaves.
    fn stamped(self, tag: u64, waited: Duration) -> Self;

    /// An answer's tag, and its problem.
    fn heading(answer: &Self::Answer) -> (u64, Option<&Problem>);
}

impl Streamed for SubmitRequest {
    type Answer = ReceiptResponse;
    const WINDOW: usize = limits::MAX_WINDOW;
    const FEWEST_PER_TRY: usize = 1;

    async fn open(
        mut api: Api,
        calls: impl Stream<Item = Self> + Send + 'static,
    ) -> Result<Response<Streaming<Self::Answer>>, Status> {
        api.submit_stream(calls).await
    }

    fn stamped(self, tag: u64, waited: Duration) -> Self {
        Self { tag, waited_ms: waited.as_millis().try_into().unwrap_or(u32::MAX), ..self }
    }

    fn heading(answer: &Self::Answer) -> (u64, Option<&Problem>) {
        (answer.tag, answer.problem.as_ref())
    }
}

impl Streamed for GetBalanceRequest {
    type Answer = BalanceResponse;
    const WINDOW: usize = limits::MAX_READINGS;
    /// A ration leaves most windows tiny, and a third of all readings would be refused.
    const FEWEST_PER_TRY: usize = limits::RECEIPTS_PER_TRY;

    async fn open(
        mut api: Api,
        calls: impl Stream<Item = Self> + Send + 'static,
    ) -> Result<Response<Streaming<Self::Answer>>, Status> {
        api.balance_stream(calls).await
    }

    fn stamped(self, tag: u64, _: Duration) -> Self {
        Self { tag, ..self }
    }

    fn heading(answer: &Self::Answer) -> (u64, Option<&Problem>) {
        (answer.tag, answer.problem.as_ref())
    }
}
