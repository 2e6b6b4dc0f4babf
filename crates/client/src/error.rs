//! Why a call has no verified answer, and what to do about it.

use epochal_api::problem::Code;
use epochal_protocol::{Hash, TrustError};

use crate::VerifiedReceipt;

/// Why a call has no verified answer.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Error {
    /// The deadline passed. A submission may yet get its entry: send the same bytes again, never a new
    /// sequence.
    #[error(
        "no verified answer in time, so the outcome is unknown; it is safe to resend the same request ({reason})"
    )]
    Unknown {
        /// What the last validator to answer said, if it named a problem.
        code: Option<Code>,
        /// How far the call had got.
        stage: Stage,
        /// The same for people, with the validator's address.
        reason: String,
    },
    /// Not final: several validators, or the only endpoint, would not take the call. They may be behind or lying, so
    /// the request may yet get an entry. A refusal by the ledger is no error, but the [outcome](VerifiedReceipt::outcome) in a
    /// receipt.
    #[error("{message} (said {validators} validator(s))")]
    Declined {
        /// What the last of them said.
        code: Code,
        /// Its own words, and for a submission what to do.
        message: String,
        /// How many turned the call down.
        validators: usize,
    },
    /// No endpoint can be used as it is configured, so waiting would not help. It is not final for a submission, which
    /// may have reached a validator before the rejections began.
    #[error("{endpoint} {message}")]
    Rejected {
        /// What is wrong at the last of them.
        why: Rejection,
        /// That endpoint.
        endpoint: String,
        /// The same for people, with what to do.
        message: String,
    },
    /// Final: these bytes will never get an entry. The receipt shows what got the sequence instead, which may be a
    /// [fence](epochal_protocol::Fenced) above it.
    #[error(
        "the sequence went to {}, at position {}; if that is not the same payment, sign this one again under a new sequence",
        if matches!(.0.outcome(), epochal_protocol::Outcome::Fenced(_)) { "a fence" } else { "another request" },
        .0.entry.position
    )]
    SequenceTaken(Box<VerifiedReceipt>),
    /// Final: a void got the sequence, which calls the request off. The receipt is the void's. Do not sign it again.
    #[error("it was called off: its sequence was voided at position {}, so it will never settle", .0.entry.position)]
    CalledOff(Box<VerifiedReceipt>),
    /// Trust has expired, or has met a conflict and holds the evidence. Every call fails until it is renewed.
    #[error(transparent)]
    Trust(#[from] TrustError),
    /// The trust file has been renewed to a checkpoint that this client does not hold. Every call fails until it does, or
    /// the program is restarted. A submission may yet get its entry: send the same bytes again then.
    #[error(
        "trust has been renewed to a checkpoint that this program does not hold, so restart it; if a restart does not help, \
         run `epochal trust renew` again"
    )]
    Renewed,
    /// Enough endpoints that have caught up say that no checkpoint has this digest.
    #[error(
        "no endpoint gave a checkpoint with the digest {digest}; check the digest and the endpoints ({reason})"
    )]
    UnknownDigest {
        /// The digest that was looked for.
        digest: Hash,
        /// What one of them said.
        reason: String,
    },
    /// The call cannot be made as it stands.
    #[error("{0}")]
    Usage(String),
}

impl Error {
    /// Adds the advice that only a request needs.
    pub(crate) fn of_submission(mut self) -> Self {
        if let Self::Declined { message, .. } = &mut self {
            *message += "; only a receipt is final, so do not sign this again under a new sequence";
        }
        self
    }
}

/// Why a client and an endpoint cannot talk at all.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rejection {
    /// The token is missing, unknown to the node, or expired.
    Token,
    /// The node's certificate is untrusted, expired, or for another name.
    Certificate,
    /// The URL has `http` for a port that needs TLS, or `https` for one that has none.
    Scheme,
}

/// Where a call stood when its deadline passed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    /// It never left this client's queue.
    NotSent,
    /// The last validator to answer said that it did not admit it, and no other has it unanswered.
    NotAdmitted,
    /// A validator has admitted it, or may have.
    Pending,
}
