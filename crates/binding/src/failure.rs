//! Why something has no answer, sorted into the kinds that a host raises as different errors.

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use epochal_client::{Error, OutboxError, ProfileError, Rejection, SealError, SignError, StatementError};
use epochal_protocol::codec::Malformed;
use epochal_protocol::{Conflict, Epoch, Invalid, Receipt, Request, TrustError};
use rustix::io::Errno;

/// Why something has no answer.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Failure {
    /// For people, with what to do.
    pub message: String,
    /// For programs.
    pub kind: Kind,
}

/// What a program must tell apart.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum Kind {
    /// The outcome is unknown. It is safe to make the same call again, and not to sign anew.
    Unknown,
    /// Not final. The code is the API's, or `UNAUTHENTICATED`, `CERTIFICATE_REJECTED` or `WRONG_SCHEME`.
    Declined(String),
    /// Final: this receipt gives the sequence to another request.
    SequenceTaken(Box<Receipt>),
    /// Final: this receipt gives the sequence to a void.
    CalledOff(Box<Receipt>),
    /// The idempotency key was used for this other request.
    KeyReused(Request),
    /// No ledger could accept it, or a setting cannot be used.
    Malformed,
    /// A key could not be opened, or could not sign.
    KeyUnusable,
    /// Details cannot be sealed, or do not open.
    Seal,
    /// It is proved that there is no such account.
    NoAccount,
    /// A file cannot be used. This is the system's number of the error, or 0.
    Disk(u32),
    /// A signature or a proof does not hold.
    Invalid,
    /// Trust is past its trusting period.
    Expired,
    /// Trust has this evidence of a fork.
    Conflict(Arc<Conflict>),
    /// The trust file was renewed to a checkpoint that this client does not hold.
    Renewed,
    /// The light client lacks the checkpoints up to that of this epoch.
    Behind(Epoch),
    /// The proof's committee has retired.
    Retired,
    /// The checkpoint contradicts the pinned one.
    Overruled,
    /// The checkpoint is on another branch.
    Diverges,
    /// The trust file holds no checkpoint with the digest that was given.
    OtherHistory,
}

impl Kind {
    pub(crate) fn because(self, message: impl ToString) -> Failure {
        Failure { message: message.to_string(), kind: self }
    }

    /// An error that has been given a longer message has lost its number.
    pub(crate) fn of_disk(error: &io::Error) -> Self {
        let by_kind = match error.kind() {
            io::ErrorKind::NotFound => Errno::NOENT.raw_os_error(),
            io::ErrorKind::PermissionDenied => Errno::ACCESS.raw_os_error(),
            io::ErrorKind::StorageFull => Errno::NOSPC.raw_os_error(),
            io::ErrorKind::TimedOut => Errno::TIMEDOUT.raw_os_error(),
            _ => 0,
        };
        Self::Disk(error.raw_os_error().unwrap_or(by_kind).unsigned_abs())
    }

    /// The same for a trust file, which may also refuse a digest.
    pub(crate) fn of_trust_file(error: &io::Error) -> Self {
        let is_refusal = error.kind() == io::ErrorKind::InvalidInput && error.raw_os_error().is_none();
        if is_refusal { Self::OtherHistory } else { Self::of_disk(error) }
    }
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        let kind = match &error {
            Error::Unknown { .. } => Kind::Unknown,
            Error::Declined { code, .. } => Kind::Declined(code.as_str_name().into()),
            Error::Rejected { why: Rejection::Token, .. } => Kind::Declined("UNAUTHENTICATED".into()),
            Error::Rejected { why: Rejection::Certificate, .. } => {
                Kind::Declined("CERTIFICATE_REJECTED".into())
            }
            Error::Rejected { why: Rejection::Scheme, .. } => Kind::Declined("WRONG_SCHEME".into()),
            Error::SequenceTaken(taken) => Kind::SequenceTaken(taken.receipt().into()),
            Error::CalledOff(void) => Kind::CalledOff(void.receipt().into()),
            Error::Trust(error) => return error.clone().into(),
            Error::Renewed => Kind::Renewed,
            Error::UnknownDigest { .. } => Kind::Declined("NOT_FOUND".into()),
            Error::Usage(_) => Kind::Malformed,
        };
        kind.because(error)
    }
}

impl From<TrustError> for Failure {
    fn from(error: TrustError) -> Self {
        let kind = match &error {
            TrustError::Behind { needs } => Kind::Behind(*needs),
            TrustError::Retired { .. } => Kind::Retired,
            TrustError::Overruled { .. } => Kind::Overruled,
            TrustError::Diverges { .. } => Kind::Diverges,
            TrustError::Expired { .. } => Kind::Expired,
            TrustError::Conflict(conflict) => Kind::Conflict(conflict.clone()),
            TrustError::Invalid(_) => Kind::Invalid,
        };
        kind.because(error)
    }
}

impl From<OutboxError> for Failure {
    fn from(error: OutboxError) -> Self {
        let message = error.to_string();
        match error {
            // Their usual kinds would say that nothing was paid, but another host may have used the key.
            OutboxError::Sign(SignError::Key(_)) | OutboxError::Call(Error::Usage(_)) => {
                Kind::Unknown.because(OutboxError::InDoubt(message))
            }
            OutboxError::Call(error) => error.into(),
            OutboxError::KeyReused(request) => Kind::KeyReused(request).because(message),
            OutboxError::InDoubt(_) | OutboxError::NeedsUpgrade(_) => Kind::Unknown.because(message),
            OutboxError::Malformed(error) => error.into(),
            OutboxError::Sign(error) => error.into(),
            // Whoever holds the lock may be paying the same key.
            OutboxError::Disk(error) if error.kind() == io::ErrorKind::TimedOut => {
                Kind::Unknown.because(OutboxError::InDoubt(message))
            }
            OutboxError::Disk(error) => Kind::of_disk(&error).because(message),
        }
    }
}

impl From<ProfileError> for Failure {
    fn from(error: ProfileError) -> Self {
        let kind = match &error {
            ProfileError::File { cause, .. } if cause.kind() == io::ErrorKind::InvalidData => Kind::Malformed,
            ProfileError::File { cause, .. } | ProfileError::Position(cause) => Kind::of_trust_file(cause),
            ProfileError::Invalid(_) | ProfileError::NoTrust => Kind::Malformed,
            ProfileError::Call(error) => return error.clone().into(),
        };
        kind.because(error)
    }
}

impl From<StatementError> for Failure {
    fn from(error: StatementError) -> Self {
        match error {
            StatementError::Call(error) => error.into(),
            StatementError::UnknownAccount(_) => Kind::NoAccount.because(error),
            StatementError::NotCovered(_) => Kind::Malformed.because(error),
            StatementError::Unproved(_) => Kind::Invalid.because(error),
        }
    }
}

impl From<SignError> for Failure {
    fn from(error: SignError) -> Self {
        match error {
            SignError::Malformed(error) => error.into(),
            SignError::Key(_) => Kind::KeyUnusable.because(error),
        }
    }
}

impl From<SealError> for Failure {
    fn from(error: SealError) -> Self {
        if matches!(error, SealError::TooLong(_)) { Kind::Malformed } else { Kind::Seal }.because(error)
    }
}

impl From<epochal_keys::Error> for Failure {
    fn from(error: epochal_keys::Error) -> Self {
        if matches!(error, epochal_keys::Error::Uri(_)) { Kind::Malformed } else { Kind::KeyUnusable }
            .because(error)
    }
}

impl From<Malformed> for Failure {
    fn from(error: Malformed) -> Self {
        Kind::Malformed.because(error.0)
    }
}

impl From<Invalid> for Failure {
    fn from(error: Invalid) -> Self {
        Kind::Invalid.because(error)
    }
}
