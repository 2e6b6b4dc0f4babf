//! A call that has no stream. It gets a policy of its own, so that it fails over by the same rules as the others.

use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::{AbortHandle, abortable};
use futures_util::stream::FuturesUnordered;
use tokio::time::{Instant, sleep_until};

use super::attempt::AttemptError;
use super::clock;
use super::connection::Connection;
use super::diagnosis::{Diagnosis, Failure};
use super::endpoint::Endpoint;
use super::pool::Pool;
use super::rejections::Rejections;
use crate::Error;
use crate::policy::{Action, Kind, Policy, Validator};

/// Puts a call to one validator after another. Returns the first answer, and how often the call was repeated.
pub async fn call<T, F>(
    pool: &Pool,
    deadline: Duration,
    attempt: impl Fn(Arc<Connection>) -> F,
) -> Result<(T, u32), Error>
where
    F: Future<Output = Result<T, AttemptError>>,
{
    let expiry = clock::expiry(clock::now(), deadline);
    if pool.endpoints().is_empty() {
        return Err(Error::Usage("no endpoints were given".into()));
    }
    let mut policy = Policy::new(Kind::Unary, Arc::default(), clock::seed());
    let tag = policy.push(clock::now(), 1);

    let (mut attempts, mut diagnosis, mut sends) = (FuturesUnordered::new(), Diagnosis::default(), 0);
    let mut handles: Vec<(Arc<Endpoint>, AbortHandle)> = Vec::new();
    let mut rejections = Rejections::default();
    while Instant::now() < expiry {
        // The client may learn meanwhile where the committee has gone.
        let endpoints = pool.endpoints();
        policy.set_validators(endpoints.clone());
        while let Some(action) = policy.poll(clock::now()) {
            match action {
                Action::Send(endpoint, _) => {
                    let connection = pool.connection(&endpoint);
                    let answer = attempt(connection.clone());
                    let (answer, handle) = abortable(async move { (answer.await, connection) });
                    attempts.push(answer);
                    handles.push((endpoint, handle));
                    sends += 1;
                }
                Action::Close(endpoint) => {
                    for (_, handle) in handles.extract_if(.., |(asked, _)| asked.is(&endpoint)) {
                        handle.abort();
                    }
                }
                Action::CheckHealth(endpoint) => pool.check_health(endpoint),
                Action::GiveUp(_, validators) => return Err(diagnosis.declined(validators)),
            }
        }
        let wake = policy.deadline().map_or(expiry, clock::instant_of).min(expiry);
        let (answer, connection) = tokio::select! {
            biased;
            Some(ended) = attempts.next() => match ended {
                Ok(ended) => ended,
                Err(_aborted) => continue,
            },
            () = sleep_until(wake) => continue,
        };
        let endpoint = connection.endpoint.clone();
        handles.retain(|(asked, _)| !asked.is(&endpoint));
        pool.keep(connection);
        let error = match answer {
            Ok(answer) => {
                // This call's policy ends with it, so each later call would wait as long for an endpoint that has frozen.
                handles.into_iter().for_each(|(overtaken, _)| pool.suspect(overtaken));
                return Ok((answer, sends - 1));
            }
            Err(AttemptError::Final(error)) => return Err(error),
            Err(error) => error,
        };
        if let Some(rejected) = rejections.record(&endpoint, &error, &endpoints) {
            return Err(rejected);
        }
        match error.refusal() {
            Some(refusal) => policy.on_refusal(clock::now(), &endpoint, tag, refusal),
            None => policy.on_failure(clock::now(), &endpoint, error.fault()),
        }
        diagnosis.record(Arc::new(Failure { endpoint, error }));
    }
    Err(diagnosis.expired(sends > 0, policy.is_in_flight(tag), None))
}
