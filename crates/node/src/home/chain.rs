//! Holds the disks against the node's trust before it acts on them.
//!
//! A node saves its trust before its disks, so they are seldom ahead. But `data/` may be a backup of another node, and must
//! not carry this one to a checkpoint that it could not have reached by itself: one beyond a disaster recovery, or beyond
//! the end of its trusting period.

use std::sync::Arc;

use epochal_protocol::{CertifiedCheckpoint, Epoch, Time, TrustError};
use epochal_replica::Trust;
use epochal_storage::{Lane, Recovered, Store, Task, TaskResult};

use crate::{Error, Result};

/// Returns the trust, brought up to the latest checkpoint on the disks. Fails if it rules them out, or does not lead there.
pub(crate) fn verify(store: &Store, recovered: &Recovered, mut trust: Trust, now: Time) -> Result<Trust> {
    let kept = recovered.checkpoints.as_ref().map(|(latest, _)| &**latest);
    let recorded = recovered.signing.as_ref().map(|(keyring, _)| keyring.checkpoint());
    if kept
        .into_iter()
        .chain(recorded)
        .any(|held| held.checkpoint.network != trust.given().checkpoint.network)
    {
        return Err(Error::OtherNetwork);
    }
    let reached = |trust: &Trust| trust.latest().checkpoint.epoch();
    // The keyring is never restored from a backup, so the node has been as far as that by itself.
    let visited = recorded.map_or(Epoch(0), |recorded| recorded.checkpoint.epoch());
    let mut chain = read(store, reached(&trust).next(), usize::MAX)?;
    if visited == Epoch(reached(&trust).0 + chain.len() as u64).next() {
        chain.extend(recorded.cloned().map(Arc::new));
    }
    for next in chain {
        let heard = if next.checkpoint.epoch() <= visited {
            trust.recall(&next, now)
        } else {
            trust.hear(&next, now)
        };
        heard.map_err(|flaw| match flaw {
            TrustError::Overruled { .. } | TrustError::Diverges { .. } => Error::RuledOut,
            flaw => Error::UnverifiedData(reached(&trust), flaw.to_string()),
        })?;
    }
    if trust.rules_out(recovered) {
        return Err(Error::RuledOut);
    }
    if kept.into_iter().chain(recorded).any(|held| held.checkpoint.epoch() > reached(&trust)) {
        return Err(Error::UnverifiedData(reached(&trust), "a checkpoint is missing".into()));
    }
    Ok(trust)
}

/// Reads consecutive checkpoints, up to the first that is missing.
pub(crate) fn read(store: &Store, from: Epoch, limit: usize) -> Result<Vec<Arc<CertifiedCheckpoint>>> {
    let mut chain = Vec::new();
    store.run(Lane::Read, vec![Task::<u64>::ReadCheckpoints { requester: 0, from, limit }], |result| {
        if let TaskResult::Checkpoints { checkpoints, .. } = result {
            chain = checkpoints;
        }
    })?;
    Ok(chain)
}
