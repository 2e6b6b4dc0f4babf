//! Verifies the checkpoints in `data/` before a node acts on them.
//!
//! A node starts from the latest checkpoint on its disks, and records it in `keys/`. But `data/` may be a backup of
//! another node, and must not carry this one to a checkpoint that it could not have reached by itself, such as one
//! beyond a disaster recovery.

use epochal_protocol::{CertifiedCheckpoint, Checkpoint, Invalid};
use epochal_storage::{Lane, Recovered, Store, Task, TaskResult};

use crate::{Error, Result};

/// Fails unless signatures lead from the trust anchor, or from the keyring's checkpoint if that is later, to the latest
/// checkpoint in the data. After an ordinary restart there is at most one to verify.
pub(crate) fn verify(store: &Store, recovered: &Recovered, trusted: &Checkpoint) -> Result<()> {
    let Some((latest, _)) = &recovered.checkpoints else { return Ok(()) };
    let recorded = recovered.signing.as_ref().map(|(keyring, _)| &keyring.checkpoint().checkpoint);
    let mut reached =
        recorded.filter(|recorded| recorded.epoch() > trusted.epoch()).unwrap_or(trusted).clone();

    let mut chain = Vec::new();
    let read = Task::<u64>::ReadCheckpoints { requester: 0, from: reached.epoch().next(), limit: usize::MAX };
    store.run(Lane::Read, vec![read], |result| {
        if let TaskResult::Checkpoints { checkpoints, .. } = result {
            chain = checkpoints;
        }
    })?;
    for kept in chain {
        let verified = reached
            .next_committee()
            .and_then(|committee| CertifiedCheckpoint::clone(&kept).verify(&committee));
        reached =
            verified.map_err(|flaw| Error::UnverifiedData(reached.epoch(), flaw))?.into_inner().checkpoint;
    }
    if reached.epoch() < latest.checkpoint.epoch() {
        return Err(Error::UnverifiedData(reached.epoch(), Invalid::Shape("a checkpoint is missing")));
    }
    Ok(())
}
