//! Maps the replica's errors and the ledger's outcomes to the codes that clients and metrics see.

use epochal_api::problem::Code;
use epochal_protocol::Outcome;
use epochal_replica::CallError;

/// The API's code for a problem.
pub fn code_of(error: CallError) -> Code {
    match error {
        CallError::Malformed(_) => Code::Malformed,
        CallError::BadSignature => Code::BadSignature,
        CallError::UnknownSender => Code::UnknownSender,
        CallError::WrongKey => Code::WrongKey,
        CallError::Forbidden => Code::Forbidden,
        CallError::NotFound => Code::NotFound,
        CallError::BeyondWindow => Code::BeyondWindow,
        CallError::Busy | CallError::Pending => Code::Busy,
        CallError::NoQuorum | CallError::PendingWithoutQuorum => Code::NoQuorum,
        CallError::CatchingUp => Code::CatchingUp,
        CallError::NotYet | CallError::Unreadable => Code::NotYet,
        CallError::HistoryMissing => Code::HistoryMissing,
    }
}

/// The `outcome` field of a response with a receipt.
pub fn outcome_name(outcome: &Outcome) -> String {
    match outcome {
        Outcome::Done | Outcome::Moved(_) => "done".into(),
        Outcome::Held { .. } => "held".into(),
        Outcome::Resolved(_) => "resolved".into(),
        Outcome::Scheduled { .. } => "scheduled".into(),
        Outcome::Pinned => "pinned".into(),
        Outcome::Fenced(_) => "fenced".into(),
        Outcome::Repeated { .. } => "repeated".into(),
        Outcome::Created(_) => "created".into(),
        Outcome::Approvals(_) => "approvals".into(),
        Outcome::Refused(refusal) => serde_json::json!(refusal).as_str().unwrap_or("refused").into(),
        Outcome::BatchRefused(..) => "batch_refused".into(),
        Outcome::PartlyRefused(_) => "partly_refused".into(),
    }
}
