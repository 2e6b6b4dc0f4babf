//! The failures that a script must tell apart, and their exit statuses.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;

use epochal_client::{Error, OutboxError, Rejection, SignError, StatementError};
use epochal_protocol::{Position, TrustError};

/// The exit status of a command line that cannot be parsed.
pub const BAD_USAGE: u8 = 2;

/// The reason of a failure after which the outbox cannot tell what became of an idempotency key.
const KEY_IN_DOUBT: &str = "idempotency_key_in_doubt";

/// The reason of a failure that lasts until the network has moved to protocol version 3, and the old keys are imported.
const NEEDS_UPGRADE: &str = "idempotency_keys_need_upgrade";

/// The options by which this command was told its network. Advice that left them out could lead to another.
pub static NETWORK_OPTIONS: OnceLock<String> = OnceLock::new();

/// The command that sends the request in this file again.
pub fn resend_command(file: &Path) -> String {
    let options = NETWORK_OPTIONS.get().map_or("", String::as_str);
    format!("epochal submit {}{options}", crate::output::quoted(&file.to_string_lossy()))
}

/// A request that was sent, and was not carried out in full as far as is known.
#[derive(Debug, thiserror::Error)]
pub enum Unsettled {
    /// A receipt shows that the ledger refused all of it, with the outcome of this name.
    #[error("the ledger refused, and nothing was done; the sequence is used, and the receipt is final")]
    Refused(String),
    /// There is no receipt, whatever validators may have said. The request is kept in this file.
    #[error(
        "there is no receipt, so it may yet settle; do not repeat the command, but send the same request again with \
         `{}`",
        resend_command(.0)
    )]
    Unknown(PathBuf),
    /// The command failed without a receipt, and a request is stored under its idempotency key.
    #[error(
        "a request is stored under this idempotency key, and may have settled or may yet; run the same command again"
    )]
    Stored,
    /// The ledger has not said what became of the key, and another run may have paid it, or be paying it.
    #[error("what another run has sent is not known; it is safe to run the same command again")]
    KeyInDoubt,
    /// The command names a BIC, for which another run may have paid an account that the directory no longer lists.
    #[error(
        "another run may have paid this order when its BIC stood for another account; run the same command again, and if this \
         recurs, run it where it first ran, or give that account in place of the BIC"
    )]
    Relisted,
    /// A command of several requests has sent some. It is safe to repeat.
    #[error("part of this command was sent, and it is not finished; run the same command again")]
    Incomplete,
    /// A file's request has lost its sequence. That is final for its bytes, and not for its idempotency key.
    #[error(
        "this request will never settle, but its idempotency key may have paid under another sequence, or may yet; do not \
         pay anew, but run the command that made it again, with that key and without --sign-to"
    )]
    KeyIsLive,
    /// A file's request has an idempotency key that the ledger would not see.
    #[error(
        "nothing was sent: the ledger might not tell whether this request's idempotency key has paid; run `epochal outbox \
         import` if you have not, and then the command that made it again, with that key"
    )]
    Unguarded,
    /// The command has an idempotency key or a batch, and no profile with one outbox in which to look for it.
    #[error("there is no profile with an outbox, so what an earlier run sent is not known")]
    NoOutbox,
    /// A payroll was begun, and not every row has a receipt.
    #[error(
        "this payroll was begun and is not finished; run the command again with the same file, and no row is paid twice"
    )]
    Unfinished,
    /// The log has a payroll with no key that the outbox has not, and that this one may or may not be.
    #[error(
        "nothing more was paid, but the outbox cannot tell whether this payroll is an earlier one; if it is, it needs no \
         further run, and only if you mean to pay every row once more, give a new --idempotency-key"
    )]
    LikePayroll,
    /// A payroll with no key has been finished from a file that may be the next one.
    #[error(
        "this run only finished an earlier payroll; if that is the one you meant, it needs no further run, and only if you \
         mean to pay every row once more, give a new --idempotency-key"
    )]
    EarlierPayroll,
    /// The log has this payroll's first part, and other rows for the rest.
    #[error(
        "this file goes no further than its first part, since another folder went on with this payroll from a file with other \
         rows; finish it there, and pay no row anew before you have read its results"
    )]
    OtherRows,
    /// A receipt shows that some transfers of a batch were made, and others refused.
    #[error(
        "the batch was PARTLY paid: {made} of its {total} transfers; do not run it again, but put the refused \
         transfers in a new batch"
    )]
    PartlyPaid { made: usize, total: usize },
}

/// The command refuses to pay again, and has signed nothing.
#[derive(Debug, thiserror::Error)]
pub enum Repeated {
    #[error("{0}")]
    Return(String),
    #[error("{0}")]
    Payroll(String),
}

/// A node gave no status in time, of itself or of a request. The SDK's own words for that are about resending a request.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct NoStatus(pub String);

/// A void lost its sequence to this. The SDK's own words for that say to sign again.
#[derive(Debug, thiserror::Error)]
#[error("nothing was called off: the sequence went to {0}, at position {1}{2}")]
pub struct NotVoided(pub &'static str, pub Position, pub String);

/// A fault of the order itself, which would stop it on every host. Under an idempotency key, no other check may have status 1.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Unpayable(pub String);

/// The exit status of a command that failed so, and its name in `--json` output.
pub fn status(error: &anyhow::Error) -> (u8, &'static str) {
    match error.downcast_ref() {
        None if error.is::<clap::Error>() => (BAD_USAGE, "usage"),
        None => (1, "failed"),
        Some(Unsettled::Refused(_)) => (3, "refused"),
        Some(
            Unsettled::Unknown(_)
            | Unsettled::Stored
            | Unsettled::EarlierPayroll
            | Unsettled::KeyInDoubt
            | Unsettled::Incomplete
            | Unsettled::KeyIsLive
            | Unsettled::LikePayroll
            | Unsettled::NoOutbox
            | Unsettled::OtherRows
            | Unsettled::Relisted
            | Unsettled::Unfinished
            | Unsettled::Unguarded,
        ) => (4, "unknown"),
        Some(Unsettled::PartlyPaid { .. }) => (5, "partly_paid"),
    }
}

/// The cause of a failure, as `--json` names it, if it is one that a script could act on. `docs/reference/json-output.md` lists
/// them.
pub fn reason(error: &anyhow::Error) -> Option<String> {
    if let Some(Unsettled::Refused(outcome)) = error.downcast_ref() {
        return Some(outcome.clone());
    }
    error.chain().find_map(|cause| {
        if let Some(error) = cause.downcast_ref::<Error>() {
            Some(reason_of_call(error))
        } else if let Some(error) =
            cause.downcast_ref().and_then(io::Error::get_ref).and_then(|it| it.downcast_ref())
        {
            Some(reason_of_call(error))
        } else if let Some(repeated) = cause.downcast_ref() {
            Some(match repeated {
                Repeated::Return(_) => "already_returned".into(),
                Repeated::Payroll(_) => "already_begun".into(),
            })
        } else if let Some(StatementError::Call(error)) = cause.downcast_ref() {
            Some(reason_of_call(error))
        } else if let Some(error) = cause.downcast_ref::<OutboxError>() {
            Some(match error {
                OutboxError::Call(error) => reason_of_call(error),
                OutboxError::KeyReused(_) => "idempotency_key_reused".into(),
                OutboxError::InDoubt(_) => KEY_IN_DOUBT.into(),
                OutboxError::NeedsUpgrade(_) => NEEDS_UPGRADE.into(),
                OutboxError::Malformed(_) => "malformed".into(),
                OutboxError::Sign(error) => reason_of_signing(error).into(),
                // A lock that another program holds is no fault of the disk.
                OutboxError::Disk(error) if error.kind() == io::ErrorKind::TimedOut => "timed_out".into(),
                OutboxError::Disk(_) => "file".into(),
            })
        } else {
            let reason = cause
                .downcast_ref()
                .map(reason_of_trust)
                .or_else(|| cause.downcast_ref().map(reason_of_signing))
                .or_else(|| cause.downcast_ref().map(reason_of_key))
                .or_else(|| cause.is::<NoStatus>().then_some("timed_out"))
                .or_else(|| cause.is::<NotVoided>().then_some("sequence_taken"))
                .or_else(|| cause.is::<io::Error>().then_some("file"));
            reason.map(String::from)
        }
    })
}

/// Whether the command failed because it got no answer that it could verify, or could not use its outbox or take a lock.
pub fn is_unanswered(error: &anyhow::Error) -> bool {
    let is_locked =
        |error: &io::Error| matches!(error.kind(), io::ErrorKind::TimedOut | io::ErrorKind::WouldBlock);
    let is_shut_out = error.chain().any(|cause| {
        matches!(cause.downcast_ref(), Some(OutboxError::Disk(_)))
            || cause.downcast_ref().is_some_and(is_locked)
    });
    is_shut_out
        || matches!(
            reason(error).as_deref(),
            Some(
                KEY_IN_DOUBT
                    | NEEDS_UPGRADE
                    | "timed_out"
                    | "unknown_digest"
                    | "token_rejected"
                    | "certificate_rejected"
                    | "wrong_scheme"
                    | "trust_expired"
                    | "trust_conflict"
                    | "trust_renewed"
            )
        )
}

fn reason_of_call(error: &Error) -> String {
    let reason = match error {
        Error::Declined { code, .. } => return code.as_str_name().to_lowercase(),
        Error::Unknown { .. } => "timed_out",
        Error::Rejected { why: Rejection::Token, .. } => "token_rejected",
        Error::Rejected { why: Rejection::Certificate, .. } => "certificate_rejected",
        Error::Rejected { why: Rejection::Scheme, .. } => "wrong_scheme",
        Error::SequenceTaken(_) => "sequence_taken",
        Error::CalledOff(_) => "called_off",
        Error::Trust(error) => reason_of_trust(error),
        Error::Renewed => "trust_renewed",
        Error::UnknownDigest { .. } => "unknown_digest",
        Error::Usage(_) => "malformed",
    };
    reason.into()
}

fn reason_of_trust(error: &TrustError) -> &'static str {
    match error {
        TrustError::Expired { .. } => "trust_expired",
        TrustError::Conflict(_) => "trust_conflict",
        _ => "not_verified",
    }
}

fn reason_of_signing(error: &SignError) -> &'static str {
    match error {
        SignError::Malformed(_) => "malformed",
        SignError::Key(_) => "key_unavailable",
    }
}

fn reason_of_key(error: &epochal_keys::Error) -> &'static str {
    match error {
        epochal_keys::Error::WrongPassphrase(_) | epochal_keys::Error::WrongPin(_) => "wrong_passphrase",
        _ => "key_unavailable",
    }
}

/// Where the request is kept, if its outcome is unknown.
pub fn kept_request(error: &anyhow::Error) -> Option<&PathBuf> {
    match error.downcast_ref() {
        Some(Unsettled::Unknown(path)) => Some(path),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use epochal_client::Stage;

    use super::*;

    #[test]
    fn a_call_that_times_out_has_the_same_reason_whatever_made_it() {
        let call = || Error::Unknown { code: None, stage: Stage::NotSent, reason: String::new() };
        let errors: [anyhow::Error; 3] =
            [call().into(), OutboxError::Call(call()).into(), StatementError::Call(call()).into()];
        for error in errors {
            assert_eq!(reason(&error).as_deref(), Some("timed_out"));
        }
    }
}
