//! Submissions that a host sent together go to the client in one call, which needs no timer and no lock for each.

use std::time::Duration;

use epochal_client::{Client, Error, Submitted, VerifiedReceipt};
use epochal_protocol::Request;
use futures_util::stream::{self, LocalBoxStream, StreamExt};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

/// Those that are ready, each with the number of its call.
pub type Outcomes = LocalBoxStream<'static, Vec<(u64, Result<VerifiedReceipt, Error>)>>;

/// Submissions in a row with the same timeout.
pub struct Burst {
    pub timeout: Duration,
    client: Client,
    ids: Vec<u64>,
    requests: Vec<Request>,
    cancels: (UnboundedSender<usize>, UnboundedReceiver<usize>),
}

/// One submission's place in its burst.
pub struct Member(UnboundedSender<usize>, usize);

impl Burst {
    pub fn new(client: Client, timeout: Duration) -> Self {
        Self { timeout, client, ids: Vec::new(), requests: Vec::new(), cancels: unbounded_channel() }
    }

    pub fn add(&mut self, id: u64, request: Request) -> Member {
        self.ids.push(id);
        self.requests.push(request);
        Member(self.cancels.0.clone(), self.ids.len() - 1)
    }

    pub fn begin(self) -> Outcomes {
        let state = (self.client.submit_all(self.requests, self.timeout), self.ids, self.cancels.1);
        let next = |(mut submitted, ids, mut cancels): (Submitted, Vec<u64>, UnboundedReceiver<_>)| async {
            let ready = loop {
                tokio::select! {
                    biased;
                    Some(index) = cancels.recv() => submitted.cancel(index),
                    ready = submitted.next() => break ready?,
                }
            };
            let ready = ready.into_iter().map(|(index, outcome)| (ids[index], outcome)).collect();
            Some((ready, (submitted, ids, cancels)))
        };
        stream::unfold(state, next).boxed_local()
    }
}

impl Member {
    pub fn cancel(self) {
        _ = self.0.send(self.1);
    }
}
