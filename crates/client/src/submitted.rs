//! The calls that submit requests, and what is checked of each receipt before its caller gets it.

use std::time::Duration;

use epochal_api::problem::Code;
use epochal_protocol::{Epoch, Request};
use tokio::time::Instant;

use crate::transport::callers::Outcomes;
use crate::transport::pipeline::{Calls, Route};
use crate::transport::submissions::Submission;
use crate::{Client, Error, VerifiedReceipt};

/// The requests of one [`Client::submit_all`]. Dropping it gives up those that have no outcome yet, and they may still settle.
#[must_use = "nothing is sent until it is asked for outcomes"]
pub struct Submitted {
    client: Client,
    /// Each request, until its outcome has been given or it is cancelled.
    requests: Vec<Option<Request>>,
    route: Route,
    deadline: Duration,
    /// When the caller first asked, and later when it asked for the outcomes that are `unkept`. The disk's deadline runs from then,
    /// since a caller that comes late has given the disk no time.
    asked: Option<Instant>,
    /// `None` until the client has admitted them.
    calls: Option<Calls<Submission>>,
    /// Outcomes that wait for the disk to have their position.
    unkept: Outcomes<VerifiedReceipt>,
}

impl Client {
    /// Sends the request, again and elsewhere if need be, until it holds a verified receipt. Sending a request that
    /// already has its entry returns the receipt of that entry.
    ///
    /// Any number may run at once. They leave in the order in which they began, as fast as validators grant credit,
    /// and none is overtaken by more than [`MAX_CALLS`](crate::policy::limits::MAX_CALLS). Calls with the same bytes
    /// share one submission.
    pub fn submit(
        &self,
        request: &Request,
        deadline: Duration,
    ) -> impl Future<Output = Result<VerifiedReceipt, Error>> {
        self.submit_by(Route::Usual, request, deadline)
    }

    /// Submits all these requests, which may be of any senders, each as [`Self::submit`] would. It needs no task or timer for
    /// each, so it is the cheapest way to send many.
    ///
    /// They begin, and the deadline with them, when the first outcome is asked for. All are then queued before any is sent.
    /// The deadline holds however slowly the outcomes are taken, and a receipt that came in time waits for its caller.
    pub fn submit_all(&self, requests: Vec<Request>, deadline: Duration) -> Submitted {
        Submitted::new(self.clone(), requests, Route::Usual, deadline)
    }

    /// As [`Self::submit`], but starting with another validator than the usual one. If the request is in flight
    /// already, at most one such copy is sent.
    pub fn resend_elsewhere(
        &self,
        request: &Request,
        deadline: Duration,
    ) -> impl Future<Output = Result<VerifiedReceipt, Error>> {
        self.submit_by(Route::Elsewhere, request, deadline)
    }

    async fn submit_by(
        &self,
        route: Route,
        request: &Request,
        deadline: Duration,
    ) -> Result<VerifiedReceipt, Error> {
        let outcomes = Submitted::new(self.clone(), vec![request.clone()], route, deadline).next().await;
        outcomes.into_iter().flatten().next().expect("a request has an outcome").1
    }
}

impl Submitted {
    fn new(client: Client, requests: Vec<Request>, route: Route, deadline: Duration) -> Self {
        let requests = requests.into_iter().map(Some).collect();
        Self { client, requests, route, deadline, asked: None, calls: None, unkept: Vec::new() }
    }

    /// Waits for some outcomes, and gives all that are ready, each with the index of its request. Each is what
    /// [`Client::submit`] would have returned, and is given once. After the last, it returns `None`.
    ///
    /// It is cancel safe: if its future is dropped, no outcome is lost.
    pub async fn next(&mut self) -> Option<Vec<(usize, Result<VerifiedReceipt, Error>)>> {
        let asked = Instant::now();
        if self.calls.is_none()
            && let Err(error) = self.begin().await
        {
            let open = std::mem::take(&mut self.requests).into_iter().enumerate();
            let failed =
                Vec::from_iter(open.filter_map(|(index, it)| it.map(|_| (index, Err(error.clone())))));
            return (!failed.is_empty()).then_some(failed);
        }
        self.client.verifier().poll_if_due();
        if self.unkept.is_empty() {
            self.unkept = self.calls.as_mut()?.next().await?;
            self.asked = Some(asked);
        }
        let has_receipt = self.unkept.iter().any(|(_, outcome)| outcome.is_ok());
        let (asked, deadline) = (self.asked?, self.deadline);
        let kept = if has_receipt { self.client.keep_verified(asked, deadline).await } else { Ok(()) };
        let outcomes = std::mem::take(&mut self.unkept);
        // One look at the fence serves for all, unless a renewal has come or trust has failed.
        let oldest = outcomes.iter().map(|(_, outcome)| verified_at(outcome)).min()?;
        let may_release_all =
            self.client.release(oldest, self.client.network().check_trust().map_err(Error::from)).is_ok();
        let conclude = |(index, outcome): (usize, Result<VerifiedReceipt, Error>)| {
            let request = self.requests[index].take().expect("a request has one outcome");
            let outcome = outcome.and_then(|saved| kept.clone().map(|()| saved));
            let outcome =
                if may_release_all { outcome } else { self.client.release(verified_at(&outcome), outcome) };
            (index, outcome.map_err(Error::of_submission).and_then(|saved| self.judge(&request, saved)))
        };
        Some(outcomes.into_iter().map(conclude).collect())
    }

    /// Waits for all the outcomes that have yet to be given, and returns them in the order of their requests.
    pub async fn all(mut self) -> Vec<Result<VerifiedReceipt, Error>> {
        let mut outcomes = Vec::from_iter(self.requests.iter().map(|_| None));
        while let Some(ready) = self.next().await {
            ready.into_iter().for_each(|(index, outcome)| outcomes[index] = Some(outcome));
        }
        outcomes.into_iter().flatten().collect()
    }

    /// Gives up the request at this index, which then has no outcome. If it has been sent, it may still settle.
    pub fn cancel(&mut self, index: usize) {
        if self.requests.get_mut(index).and_then(Option::take).is_some() {
            self.unkept.retain(|(unkept, _)| *unkept != index);
            self.calls.iter_mut().for_each(|calls| calls.cancel(index));
        }
    }

    async fn begin(&mut self) -> Result<(), Error> {
        let began = *self.asked.get_or_insert_with(Instant::now);
        self.client.admit(self.deadline.saturating_sub(began.elapsed())).await?;
        let (seen, left) = (self.client.seen(), self.deadline.saturating_sub(began.elapsed()));
        let calls = self.requests.iter().map(|request| Some(Submission { request: request.clone()?, seen }));
        self.calls = Some(self.client.submissions().begin(calls, self.route, left)?);
        Ok(())
    }

    /// The receipt is that of whatever used the request's sequence.
    fn judge(&self, request: &Request, saved: VerifiedReceipt) -> Result<VerifiedReceipt, Error> {
        match saved.entry.request() {
            Some((logged, _)) if logged == request => Ok(saved),
            // Nodes answer for a used sequence before they check anything. The request that was meant may have settled.
            _ if !request.is_signed(self.client.network().id()) => {
                let message = "the request is damaged, or was signed for another network".into();
                Err(Error::Declined { code: Code::BadSignature, message, validators: 0 }.of_submission())
            }
            Some((logged, _)) if logged.calls_off(request, saved.entry.time) => {
                Err(Error::CalledOff(Box::new(saved)))
            }
            _ => Err(Error::SequenceTaken(Box::new(saved))),
        }
    }
}

/// The call may have joined an earlier one, so its receipt says under which checkpoint it was verified.
fn verified_at(outcome: &Result<VerifiedReceipt, Error>) -> Epoch {
    outcome.as_ref().map_or(Epoch(u64::MAX), VerifiedReceipt::verified_at)
}
