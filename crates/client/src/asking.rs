//! One call, put to one validator after another until an answer verifies or the deadline passes.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use epochal_api::Problem;
use epochal_api::problem::Code;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use crate::connection::Connection;
use crate::endpoint::{Endpoint, Fault};
use crate::patience::Patience;
use crate::routes::{Routes, holds};
use crate::setback::{Setback, retry_after};
use crate::{Error, limits};

/// The progress of one call.
pub struct Asking<'a> {
    routes: &'a Mutex<Routes>,
    /// Only for a submission, whose silence may be the whole network's. Nothing excuses a silent read.
    patience: Option<&'a Patience>,
    /// Those now being waited for and since when, the earliest first.
    waiting: Vec<(Arc<Endpoint>, Instant)>,
    /// Those that have failed since all were last tried.
    failed: Vec<Arc<Endpoint>>,
    refusers: Vec<Arc<Endpoint>>,
    refusal: Option<Problem>,
    last_setback: Option<(Arc<Endpoint>, Setback)>,
    /// Whether the submission was already overtaken when last looked at.
    overtaken: bool,
    hedges: u32,
    retries: u32,
}

/// What follows a setback.
enum Next {
    /// The same validator, after this long.
    Again(Duration),
    Elsewhere,
}

impl<'a> Asking<'a> {
    pub fn new(routes: &'a Mutex<Routes>, patience: Option<&'a Patience>) -> Self {
        Self {
            routes,
            patience,
            waiting: Vec::new(),
            failed: Vec::new(),
            refusers: Vec::new(),
            refusal: None,
            last_setback: None,
            overtaken: false,
            hedges: 0,
            retries: 0,
        }
    }

    /// Passes over the validator that would be asked first, unless all the others fail.
    pub fn elsewhere(mut self) -> Self {
        let first = self.routes.lock().choose(&[], Instant::now());
        self.failed.extend(first.map(|connection| connection.endpoint.clone()));
        self
    }

    /// Returns the first answer, and how often the call was repeated to get it.
    pub async fn run<T, F>(
        mut self,
        deadline: Duration,
        attempt: impl Fn(Arc<Connection>) -> F,
    ) -> Result<(T, u32), Error>
    where
        F: Future<Output = Result<T, Setback>>,
    {
        let attempt = &attempt;
        let launch = |connection: Arc<Connection>, pause: Duration| async move {
            if !pause.is_zero() {
                tokio::time::sleep(pause).await;
            }
            (attempt(connection.clone()).await, connection)
        };
        let start = Instant::now();
        let deadline = start + deadline.min(limits::MAX_DEADLINE);
        let first = self.choose(start).ok_or_else(|| Error::Usage("no endpoints were given".into()))?;
        let mut attempts = FuturesUnordered::new();
        attempts.push(launch(first, Duration::ZERO));
        let mut timer = pin!(sleep_until(deadline.min(start + limits::MIN_PATIENCE)));
        loop {
            tokio::select! {
                biased;
                Some((result, connection)) = attempts.next() => {
                    let setback = match result {
                        Ok(answer) => return Ok((answer, self.answered(&connection.endpoint))),
                        Err(setback) => setback,
                    };
                    let next = self.after(setback, connection)?;
                    attempts.extend(next.map(|(connection, pause)| launch(connection, pause)));
                }
                () = &mut timer => {
                    let now = Instant::now();
                    if now >= deadline {
                        return Err(self.give_up());
                    }
                    if self.is_time_to_hedge(now) {
                        if self.waiting.len() >= limits::MAX_ATTEMPTS {
                            attempts.clear();
                            self.failed.extend(self.waiting.drain(..).map(|(endpoint, _)| endpoint));
                        }
                        if let Some(connection) = self.choose(now) {
                            self.retries += 1;
                            attempts.push(launch(connection, Duration::ZERO));
                        }
                    }
                    timer.as_mut().reset(deadline.min(now + limits::RECHECK));
                }
            }
        }
    }

    /// Someone who is not being asked already, has not refused and, unless all have, has not failed.
    fn choose(&mut self, now: Instant) -> Option<Arc<Connection>> {
        let waiting = self.waiting.iter().map(|(endpoint, _)| endpoint);
        let except: Vec<_> = self.failed.iter().chain(waiting).chain(&self.refusers).cloned().collect();
        let mut routes = self.routes.lock();
        let connection = routes.choose(&except, now).or_else(|| {
            let failed = std::mem::take(&mut self.failed).len();
            routes.choose(&except[failed..], now)
        })?;
        self.waiting.push((connection.endpoint.clone(), now));
        Some(connection)
    }

    fn answered(&self, by: &Arc<Endpoint>) -> u32 {
        let Some(patience) = self.patience else { return self.retries };
        let now = Instant::now();
        by.gave_receipt(now, self.waiting.last().is_some_and(|(last, _)| Arc::ptr_eq(last, by)));
        for (endpoint, sent) in &self.waiting {
            if Arc::ptr_eq(endpoint, by) {
                patience.answered(*sent, now);
                break;
            }
            self.routes.lock().avoid(endpoint, now);
        }
        self.retries
    }

    /// Whom to ask after a setback, and after what pause.
    fn after(
        &mut self,
        setback: Setback,
        connection: Arc<Connection>,
    ) -> Result<Option<(Arc<Connection>, Duration)>, Error> {
        let endpoint = connection.endpoint.clone();
        let next = self.judge(&setback, &endpoint)?;
        let no_quorum = setback.code() == Some(Code::NoQuorum);
        self.retries += 1;
        // A validator's reason says more than a dead one's silence.
        if setback.code().is_some()
            || self.last_setback.as_ref().is_none_or(|(_, last)| last.code().is_none())
        {
            self.last_setback = Some((endpoint.clone(), setback));
        }
        if let Next::Again(pause) = next {
            return Ok(Some((connection, pause)));
        }
        self.waiting.retain(|(waited, _)| !Arc::ptr_eq(waited, &endpoint));
        if !holds(&self.refusers, &endpoint) {
            self.failed.push(endpoint);
        }
        let failed = self.failed.len();
        if self.is_refused() {
            return Err(self.give_up());
        }
        let now = Instant::now();
        if no_quorum && !self.may_resend(now) {
            return Ok(None);
        }
        let Some(connection) = self.choose(now) else { return Ok(None) };
        let starts_over = self.failed.len() < failed;
        let is_hopeful = !starts_over && connection.endpoint.fault().is_none();
        Ok(Some((connection, if is_hopeful { Duration::ZERO } else { self.pause() })))
    }

    fn judge(&mut self, setback: &Setback, endpoint: &Arc<Endpoint>) -> Result<Next, Error> {
        let problem = match setback {
            Setback::Final(error) => return Err(error.clone()),
            Setback::OutOfStep if self.retries == 0 => return Ok(Next::Again(Duration::ZERO)),
            Setback::OutOfStep if self.retries < limits::RETRIES_OUT_OF_STEP => {
                return Ok(Next::Again(self.pause()));
            }
            Setback::OutOfStep => return Ok(Next::Elsewhere),
            Setback::Broken(_) | Setback::False(_) => {
                endpoint.shun(if let Setback::False(_) = setback { Fault::Lied } else { Fault::Down });
                return Ok(Next::Elsewhere);
            }
            Setback::Said(problem) => problem,
        };
        Ok(match problem.code() {
            // The stream holds it back, in its place in the queue.
            Code::Busy if self.patience.is_some() => {
                endpoint.said_busy(Instant::now());
                Next::Again(Duration::ZERO)
            }
            Code::Busy | Code::NotYet | Code::BeyondWindow => Next::Again(retry_after(problem)),
            Code::NoQuorum | Code::CatchingUp => {
                endpoint.shun(Fault::Down);
                Next::Elsewhere
            }
            Code::HistoryMissing | Code::Unspecified => Next::Elsewhere,
            // Any one of the others may keep them.
            Code::NoStatements => {
                self.refusers.push(endpoint.clone());
                if self.refusers.len() >= self.routes.lock().endpoints().len() {
                    self.refusal = Some(problem.clone());
                }
                Next::Elsewhere
            }
            Code::Malformed | Code::BadSignature | Code::UnknownSender | Code::WrongKey | Code::NotFound => {
                self.refusers.push(endpoint.clone());
                self.refusal = Some(problem.clone());
                Next::Elsewhere
            }
        })
    }

    /// One validator's word is not enough, unless there is no other to ask.
    fn is_refused(&self) -> bool {
        let (refusers, known) = (self.refusers.len(), self.routes.lock().endpoints().len());
        let all_have_spoken = refusers > 1 && refusers + self.failed.len() >= known;
        self.refusal.is_some() && (refusers >= limits::REFUSALS.min(known.max(1)) || all_have_spoken)
    }

    fn pause(&self) -> Duration {
        (limits::MIN_PAUSE * 2u32.pow(self.retries.saturating_sub(1).min(8))).min(limits::MAX_PAUSE)
    }

    fn may_resend(&self, now: Instant) -> bool {
        self.patience.is_none_or(|patience| patience.may_resend(now))
    }

    fn is_time_to_hedge(&mut self, now: Instant) -> bool {
        let Some((endpoint, sent)) = self.waiting.last() else { return self.may_resend(now) };
        let limit = self.patience.map_or(limits::MIN_PATIENCE, Patience::limit);
        if now < *sent + (limit + limit * self.hedges / 2).min(limits::MAX_PATIENCE) {
            return false;
        }
        // A call with nobody left to ask must not use up the scouts' turns.
        let known = self.routes.lock().endpoints().len();
        if known < limits::MAX_ATTEMPTS && self.waiting.len() >= known {
            return false;
        }
        if let Some(patience) = self.patience {
            // When a stall ends, some validators answer a little before the others. So look twice.
            let suspected = self.overtaken || endpoint.fault() == Some(Fault::Silent);
            self.overtaken = patience.is_overtaken(*sent);
            // A validator that is busy and still serving is working through a queue, and so are the others.
            if suspected && self.overtaken && !endpoint.is_queueing(now) {
                endpoint.shun_if_silent_since(now - limits::MIN_PATIENCE);
            } else if !(self.can_hedge() && patience.claim_scout(now)) {
                return false;
            }
        }
        self.hedges += 1;
        self.overtaken = false;
        true
    }

    /// A call that already waits for everyone must not take a scout's turn from one that has somewhere to go.
    fn can_hedge(&self) -> bool {
        self.waiting.len() >= limits::MAX_ATTEMPTS
            || self.waiting.len() + self.refusers.len() < self.routes.lock().endpoints().len()
    }

    fn give_up(&mut self) -> Error {
        if let Some(problem) = self.refusal.take() {
            return Error::Refused {
                code: problem.code(),
                message: problem.message,
                validators: self.refusers.len(),
            };
        }
        // A request that its stream held back was never refused itself, but the cause is the same.
        let busy = self.waiting.iter().find(|(endpoint, sent)| endpoint.was_busy_since(*sent));
        if let Some((endpoint, _)) = busy.filter(|_| self.patience.is_some()) {
            return Error::Unknown { code: Some(Code::Busy), reason: format!("{} is busy", endpoint.url) };
        }
        match &self.last_setback {
            Some((endpoint, setback)) => {
                Error::Unknown { code: setback.code(), reason: format!("{} {setback}", endpoint.url) }
            }
            None => Error::Unknown { code: None, reason: "no validator answered".into() },
        }
    }
}
