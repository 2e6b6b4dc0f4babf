//! The one place that decides whether a failure may have status 1.
//!
//! That status tells a script that it may pay again. So each error is held against the record of what this run has sent,
//! and against what earlier runs have left in the outbox. Under an idempotency key, another process or host may have paid too.
//! So status 1 then takes proof: an answer about the key, or a fault that is marked as the order's own, which would stop that
//! one as well. Any other failure may be this host's alone, even a flaw in a file, which a disk may have cut short.

use std::path::PathBuf;

use clap::{ArgMatches, FromArgMatches};
use epochal_client::{Outbox, OutboxError, SignError};

use crate::exit::{self, Repeated, Unpayable, Unsettled};
use crate::profile::{self, NetworkArgs};
use crate::{payee, payroll, sent};

/// Adds to a command's failure whatever is in doubt. `matches` are those of the innermost subcommand.
pub fn judge(error: anyhow::Error, matches: &ArgMatches) -> anyhow::Error {
    if error.is::<Unsettled>() {
        return error;
    }
    match doubt(&error, matches) {
        Some(doubt) => error.context(doubt),
        None => error,
    }
}

fn doubt(error: &anyhow::Error, matches: &ArgMatches) -> Option<Unsettled> {
    let key = matches.try_get_one::<String>("idempotency_key").ok().flatten().map(String::as_str);
    let batch = matches.try_get_one::<PathBuf>("batch").ok().flatten();
    let reason = exit::reason(error);
    if reason.as_deref() == Some("idempotency_key_reused") && payee::may_differ_from_first_run() {
        return Some(Unsettled::Relisted);
    }
    // These say for good that the order itself is not carried out, whatever step went before it.
    let is_decided = error.is::<Repeated>()
        || (key.is_some() && matches!(reason.as_deref(), Some("called_off" | "idempotency_key_reused")));
    match sent::record(None) {
        Some(Unsettled::Incomplete) if is_decided => return None,
        None if key.is_some() || batch.is_some() => {}
        own => return own,
    }
    let profile = NetworkArgs::from_arg_matches(matches).ok()?.profile_path();
    let Some(Ok(outbox)) = profile.as_deref().map(profile::outbox_beside) else {
        let is_missing = profile.is_some_and(|profile| !profile.exists());
        return (key.is_some() || is_missing).then_some(Unsettled::NoOutbox);
    };
    let is_about_the_key =
        matches!(error.downcast_ref(), Some(OutboxError::InDoubt(_) | OutboxError::NeedsUpgrade(_)));
    if batch.is_some_and(|batch| payroll::is_unfinished(&outbox, batch, key)) {
        Some(Unsettled::Unfinished)
    } else if is_decided {
        None
    } else if key.is_some_and(|key| Outbox::may_have_used(&outbox, key)) && !is_about_the_key {
        Some(Unsettled::Stored)
    } else {
        // A dry run is asked only whether the file passes.
        let is_verdict = reason.is_none() && matches!(matches.try_get_one("dry_run"), Ok(Some(true)));
        let may_have_paid = key.is_some() && !is_verdict && !is_fault_of_order(error);
        (may_have_paid || is_about_the_key).then_some(Unsettled::KeyInDoubt)
    }
}

fn is_fault_of_order(error: &anyhow::Error) -> bool {
    error.is::<Unpayable>()
        || error.downcast_ref().is_some_and(OutboxError::is_final)
        || matches!(error.downcast_ref(), Some(SignError::Malformed(_)))
}
