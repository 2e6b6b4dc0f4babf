//! How one attempt at one validator can fail.

use std::sync::Arc;
use std::time::Duration;

use epochal_api::Problem;
use epochal_api::problem::Code;
use epochal_protocol::codec::Malformed;
use epochal_protocol::{Invalid, TrustError};

use crate::policy::{Fault, Refusal};
use crate::{Error, Rejection, limits};

#[derive(Clone, Debug)]
pub enum AttemptError {
    /// The connection failed.
    Broken(String),
    /// The validator would not take the token, or TLS could not be set up. The text says why.
    Rejected(Rejection, String),
    /// The validator named a problem, which proves nothing.
    Refused(Problem),
    /// The answer is certified by a retired committee, or by one whose checkpoint the validator did not give.
    /// Both happen to honest validators around a handover.
    OutOfStep,
    /// Too few of the other endpoints vouch that the committee which certified the answer has not retired. The text says
    /// what was lacking.
    Unconfirmed(Arc<str>),
    /// The position of its answer could not be saved, which is no fault of the validator's.
    NotKept(String),
    /// The answer does not verify.
    Invalid(String),
    /// No other validator can do better.
    Final(Error),
}

impl AttemptError {
    pub fn if_any(problem: Option<Problem>) -> Result<(), Self> {
        problem.map_or(Ok(()), |problem| Err(Self::refused(problem)))
    }

    /// The error may be kept for each of many calls, so a long message is cut.
    pub fn refused(problem: Problem) -> Self {
        let message = problem.message.chars().take(limits::MAX_MESSAGE_CHARS).collect();
        Self::Refused(Problem { message, ..problem })
    }

    pub fn not_yet() -> Self {
        let message = "it has not reached a position that this client has seen".into();
        Self::Refused(Problem { code: Code::NotYet.into(), message, ..Problem::default() })
    }

    /// A validator that is behind may not yet know of a sender, a key or an entry. That is no refusal.
    pub fn excused_if(self, is_behind: bool) -> Self {
        match self.code() {
            Some(Code::UnknownSender | Code::WrongKey | Code::NotFound) if is_behind => Self::not_yet(),
            _ => self,
        }
    }

    pub fn code(&self) -> Option<Code> {
        match self {
            Self::Refused(problem) => Some(problem.code()),
            _ => None,
        }
    }

    /// What it means to the policy, if it ends one call and leaves the stream sound.
    pub fn refusal(&self) -> Option<Refusal> {
        let problem = match self {
            Self::Refused(problem) => problem,
            Self::OutOfStep | Self::Unconfirmed(_) | Self::NotKept(_) => {
                return Some(Refusal::Later(Duration::ZERO));
            }
            Self::Broken(_) | Self::Rejected(..) | Self::Invalid(_) | Self::Final(_) => return None,
        };
        let retry_after = Duration::from_millis(problem.retry_after_ms.into());
        Some(match problem.code() {
            Code::Busy => Refusal::Busy(retry_after),
            Code::NotYet | Code::BeyondWindow => Refusal::Later(retry_after),
            Code::HistoryMissing | Code::Unspecified => Refusal::Elsewhere,
            Code::CatchingUp => Refusal::Unavailable,
            Code::NoQuorum => Refusal::NoQuorum,
            Code::NoStatements => Refusal::Unsupported,
            Code::Malformed
            | Code::BadSignature
            | Code::UnknownSender
            | Code::WrongKey
            | Code::NotFound
            | Code::Forbidden => Refusal::Declined,
        })
    }

    /// What all clients should hold against the validator.
    pub fn fault(&self) -> Option<Fault> {
        match self {
            // Other clients may have other tokens.
            Self::Rejected(Rejection::Token, _) => None,
            Self::Broken(_) | Self::Rejected(..) => Some(Fault::Down),
            Self::Invalid(_) => Some(Fault::Byzantine),
            Self::Refused(_) | Self::OutOfStep | Self::Unconfirmed(_) | Self::NotKept(_) | Self::Final(_) => {
                None
            }
        }
    }
}

impl std::fmt::Display for AttemptError {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Broken(why) => write!(f, "cannot be reached: {why}"),
            Self::Rejected(_, why) => f.write_str(why),
            Self::Refused(problem) => write!(f, "says: {}", problem.message),
            Self::OutOfStep => write!(f, "answers under a committee other than the trusted one"),
            Self::Unconfirmed(why) => write!(
                f,
                "answers, but too few of the endpoints are up and have caught up to rule out retired keys: {why}"
            ),
            Self::NotKept(why) => write!(f, "answers, but this client {why}"),
            Self::Invalid(why) => write!(f, "gave a false answer: {why}"),
            Self::Final(error) => error.fmt(f),
        }
    }
}

impl From<tonic::Status> for AttemptError {
    fn from(status: tonic::Status) -> Self {
        if status.code() == tonic::Code::Unauthenticated {
            let needs_tls = status.metadata().contains_key(epochal_api::NEEDS_TLS_HEADER);
            let why = if needs_tls { Rejection::Scheme } else { Rejection::Token };
            return Self::Rejected(why, format!("says: {}", status.message()));
        }
        let causes = || std::iter::successors(std::error::Error::source(&status), |cause| cause.source());
        match causes().find_map(tls_error) {
            Some(rustls::Error::InvalidCertificate(flaw)) => Self::Rejected(
                Rejection::Certificate,
                format!(
                    "has a certificate that is not accepted ({flaw}); check the CA file and the host's name"
                ),
            ),
            Some(rustls::Error::InvalidMessage(_)) => Self::Rejected(
                Rejection::Scheme,
                "does not speak TLS; check the port, or write http://".into(),
            ),
            _ => {
                Self::Broken(causes().last().map_or_else(|| status.message().to_owned(), ToString::to_string))
            }
        }
    }
}

/// An I/O error leaves the error that it wraps out of its chain of sources.
fn tls_error<'a>(cause: &'a (dyn std::error::Error + 'static)) -> Option<&'a rustls::Error> {
    cause.downcast_ref::<std::io::Error>()?.get_ref()?.downcast_ref()
}

impl From<Malformed> for AttemptError {
    fn from(malformed: Malformed) -> Self {
        Self::Invalid(malformed.to_string())
    }
}

impl From<Invalid> for AttemptError {
    fn from(invalid: Invalid) -> Self {
        Self::Invalid(invalid.to_string())
    }
}

impl From<TrustError> for AttemptError {
    fn from(trust_error: TrustError) -> Self {
        match trust_error {
            TrustError::Expired { .. } | TrustError::Conflict(_) => Self::Final(trust_error.into()),
            TrustError::Behind { .. } | TrustError::Retired { .. } => Self::OutOfStep,
            TrustError::Overruled { .. } | TrustError::Diverges { .. } | TrustError::Invalid(_) => {
                Self::Invalid(trust_error.to_string())
            }
        }
    }
}
