//! Why a call has no answer.

use epochal_protocol::codec::Malformed;

/// Why a call has no answer. After any but [`Unavailable`](Self::Unavailable), the call has sent nothing that can be carried out.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The call shows no caller's credential.
    #[error(
        "send a caller's token in the header `Authorization: Bearer TOKEN`, or its client certificate, or both if it has both"
    )]
    Unauthorized,
    /// The caller may not do that.
    #[error("{0}")]
    Forbidden(String),
    /// There is no such thing, or it is another caller's.
    #[error("{0}")]
    NotFound(String),
    /// The call cannot be carried out as it stands.
    #[error("{0}")]
    Invalid(String),
    /// The idempotency key belongs to another order.
    #[error("the idempotency key was already used for another order; this one is not carried out")]
    KeyReused,
    /// The key is used and its order cannot be read, or the order may repeat that of a caller that was renamed.
    #[error("{0}")]
    InDoubt(String),
    /// The key was [ended](crate::Gateway::end) with this code.
    #[error("the idempotency key was ended for good, with code {0}; this order was not sent")]
    Ended(u8),
    /// The ledger, the store or the signing key did not answer. An order may have been sent, and may yet be carried out.
    #[error("no answer yet, so repeat the same call, with the same idempotency key if it has one ({0})")]
    Unavailable(String),
}

impl Error {
    /// Its words, without the advice to repeat the call.
    pub(crate) fn into_reason(self) -> String {
        if let Self::Unavailable(why) = self { why } else { self.to_string() }
    }
}

/// A call to the ledger that fails says nothing of the order or the message for which it was made, whatever the cause.
impl From<epochal_client::Error> for Error {
    fn from(error: epochal_client::Error) -> Self {
        match error {
            epochal_client::Error::Unknown { reason, .. } => Self::Unavailable(reason),
            error => Self::Unavailable(error.to_string()),
        }
    }
}

impl From<Malformed> for Error {
    fn from(error: Malformed) -> Self {
        Self::Unavailable(format!("a record of the store is damaged: {error}"))
    }
}

#[test]
fn a_read_that_the_client_could_not_make_is_no_verdict() {
    let error = Error::from(epochal_client::Error::Usage("invalid uri character".into()));
    assert_eq!(error, Error::Unavailable("invalid uri character".into()));
}
