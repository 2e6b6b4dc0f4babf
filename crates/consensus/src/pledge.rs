//! Write-ahead signing, enforced by type.
//!
//! A validator that sent a vote and crashed before recording it could vote for a rival block after
//! restarting. So `Safety` returns no signature from the call that makes it. It gives out a [`Pledge`], and releases the
//! signature only on proof that the pledge was persisted, and that the cosigner has answered.

use epochal_protocol::{Epoch, Hash, Proposal, Request, SignatureShare, Timeout, Vote};

use crate::{Keyring, SigningRecord};

/// A signed message whose record is on disk, so that it may be sent.
#[derive(Clone, Debug)]
pub enum Signed {
    /// A vote or a confirmation.
    Vote(Vote),
    /// A leader's signed header.
    Proposal(Proposal),
    /// A timeout in a view.
    Timeout(Timeout),
    /// A signature on the checkpoint that ends an epoch.
    Checkpoint {
        /// The epoch that the checkpoint closes.
        epoch: Epoch,
        /// The checkpoint's digest.
        digest: Hash,
        /// This validator's signature on the two.
        share: SignatureShare,
    },
    /// An answer to the roll call, whose key is now on disk.
    Answer(Request),
    /// The record was saved. [`Safety::on_recorded`](crate::Safety::on_recorded) releases what waited for that.
    Recorded(Recorded),
}

/// The proof that a pledge has been persisted, with all that were made before it. The default proves nothing.
#[derive(Clone, Copy, Debug, Default)]
pub struct Recorded(pub(crate) u64);

impl Signed {
    /// A vote promises that its block is on disk, for example, whereas a proposal or a confirmation promises nothing
    /// about the log.
    pub(crate) fn vouches_for_log(&self) -> bool {
        match self {
            Self::Proposal(_) => false,
            Self::Vote(vote) => !vote.vote_data.is_confirmation(),
            _ => true,
        }
    }
}

/// A record for the node's own disk, and what cannot be read until that has been persisted.
#[must_use]
pub struct Pledge {
    pub(crate) keyring: Option<Box<Keyring>>,
    pub(crate) record: Box<SigningRecord>,
    pub(crate) signed: Signed,
    pub(crate) vouches_for_log: bool,
}

impl Pledge {
    /// The record that must be saved.
    pub fn record(&self) -> &SigningRecord {
        &self.record
    }

    /// Whether it adds or erases a key.
    pub fn changes_keys(&self) -> bool {
        self.keyring.is_some()
    }

    /// Whether the block log must be synced before it is released.
    pub fn vouches_for_log(&self) -> bool {
        self.changes_keys() || self.vouches_for_log
    }

    /// Persists a batch of pledges with one write, and releases one [`Signed`] for each. The pledges must be
    /// in the order in which they were made.
    ///
    /// `save` is given the newest keyring, if it changed, and the newest record, which covers the earlier
    /// ones. It must make them durable in that order.
    pub fn persist<E>(
        pledges: Vec<Self>,
        save: impl FnOnce(Option<&Keyring>, &SigningRecord) -> Result<(), E>,
    ) -> Result<Vec<Signed>, E> {
        if let Some(last) = pledges.last() {
            save(pledges.iter().rev().find_map(|pledge| pledge.keyring.as_deref()), &last.record)?;
        }
        Ok(pledges.into_iter().map(|pledge| pledge.signed).collect())
    }
}

impl std::fmt::Debug for Pledge {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "Pledge(in epoch {})", self.record.epoch)
    }
}
