//! An operator's signature on a recovery checkpoint.
//!
//! Approvals give no light client a reason to trust the checkpoint. They keep the survivors from adopting two different
//! ones, since any two quorums share an honest operator, and that operator signs once.

use epochal_protocol::{Checkpoint, NetworkId, PublicKey, Signature, SignedMessage, SigningDomain};
use serde::{Deserialize, Serialize};

/// An operator's word that its own validator is stopped or lost, and that the log should go on from one checkpoint.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Approval {
    /// The operator's key.
    pub operator_key: PublicKey,
    /// Its signature on the checkpoint's digest.
    pub signature: Signature,
}

impl Approval {
    /// Approves a recovery checkpoint. `sign` signs with the operator's key, which may be in a hardware module.
    pub fn sign<E>(
        checkpoint: &Checkpoint,
        operator_key: PublicKey,
        sign: impl FnOnce(NetworkId, SigningDomain, &[u8]) -> Result<Signature, E>,
    ) -> Result<Self, E> {
        let signature = sign(checkpoint.network, SigningDomain::Recovery, &checkpoint.digest().0)?;
        Ok(Self { operator_key, signature })
    }

    /// Whether this is an approval of that checkpoint.
    pub fn approves(&self, checkpoint: &Checkpoint) -> bool {
        let message = &checkpoint.digest().0;
        SignedMessage { key: self.operator_key, message, signature: self.signature }
            .holds(checkpoint.network, SigningDomain::Recovery)
    }
}
