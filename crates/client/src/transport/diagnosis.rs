//! What validators have said of a call, from which its error is made if it gets no answer.

use std::sync::Arc;

use epochal_api::problem::Code;
use epochal_protocol::Time;

use super::attempt::AttemptError;
use super::endpoint::Endpoint;
use crate::policy::Refusal;
use crate::{Error, Stage, limits};

/// One failed attempt. Many calls can share it.
#[derive(Debug)]
pub struct Failure {
    pub endpoint: Arc<Endpoint>,
    pub error: AttemptError,
}

impl Failure {
    fn has_reason(&self) -> bool {
        self.error.code().is_some() || self.is_unconfirmed()
    }

    fn is_unconfirmed(&self) -> bool {
        matches!(self.error, AttemptError::Unconfirmed(_))
    }

    /// Whether the validator said that it does not hold the call.
    fn is_not_admitted(&self) -> bool {
        matches!(&self.error, AttemptError::Refused(problem) if !problem.pending)
    }
}

/// The latest failure of some kind, and its time. It explains the delay of a call that has no reason of its own.
#[derive(Debug, Default)]
pub struct Delay(Option<(Time, Arc<Failure>)>);

impl Delay {
    /// Takes the place of any earlier reason.
    pub fn record(&mut self, now: Time, failure: Arc<Failure>) {
        self.0 = Some((now, failure));
    }

    /// The reason, if it was given since a call `began`, or shortly before.
    pub fn of_call(&self, began: Time) -> Option<&Failure> {
        let (said, failure) = self.0.as_ref()?;
        (began < *said + limits::REASON_LIFE).then_some(failure)
    }
}

/// The failures of one call that are worth reporting.
#[derive(Debug, Default)]
pub struct Diagnosis {
    latest: Option<Arc<Failure>>,
    declined: Option<Arc<Failure>>,
    /// Whether some attempt ended without its validator saying that it does not hold the call.
    may_be_held: bool,
}

impl Diagnosis {
    pub fn record(&mut self, failure: Arc<Failure>) {
        self.may_be_held |= !failure.is_not_admitted();
        if matches!(failure.error.refusal(), Some(Refusal::Declined | Refusal::Unsupported)) {
            self.declined = Some(failure.clone());
        }
        // A validator's reason says more than a dead one's silence. An answer that too few vouch for says more still, since the
        // validators that refuse meanwhile are not what keeps the call waiting.
        let rank = |failure: &Failure| (failure.is_unconfirmed(), failure.has_reason());
        if self.latest.as_deref().is_none_or(|latest| rank(&failure) >= rank(latest)) {
            self.latest = Some(failure);
        }
    }

    fn has_reason(&self) -> bool {
        self.latest.as_ref().is_some_and(|latest| latest.has_reason())
    }

    /// The error of a call that so many validators turned down.
    pub fn declined(&self, validators: usize) -> Error {
        match self.declined.as_ref().map(|failure| &failure.error) {
            Some(AttemptError::Refused(problem)) => {
                Error::Declined { code: problem.code(), message: problem.message.clone(), validators }
            }
            _ => Error::Declined { code: Code::Unspecified, message: "it was declined".into(), validators },
        }
    }

    /// The error of a call whose deadline has passed. `delay` is what was said of the calls that it waited among.
    pub fn expired(&self, was_sent: bool, is_in_flight: bool, delay: Option<&Failure>) -> Error {
        let stage = if !was_sent {
            Stage::NotSent
        } else if is_in_flight || self.may_be_held || self.latest.is_none() {
            Stage::Pending
        } else {
            Stage::NotAdmitted
        };
        let own = self.latest.as_deref();
        let failure = if self.has_reason() { own } else { delay.or(own) };
        let reason = match failure {
            Some(failure) => format!("{} {}", failure.endpoint.url, failure.error),
            None if was_sent => "no validator answered".into(),
            None => "it was waiting for the calls ahead of it".into(),
        };
        Error::Unknown { code: failure.and_then(|failure| failure.error.code()), stage, reason }
    }
}

#[test]
fn a_later_refusal_does_not_hide_that_too_few_vouch() {
    let catching_up = epochal_api::Problem { code: Code::CatchingUp.into(), ..Default::default() };
    let mut diagnosis = Diagnosis::default();
    for error in [AttemptError::Unconfirmed("4 of 9".into()), AttemptError::Refused(catching_up)] {
        diagnosis.record(Arc::new(Failure { endpoint: Endpoint::new("http://a:1".into()).into(), error }));
    }
    assert!(diagnosis.expired(true, false, None).to_string().contains("4 of 9"));
}
