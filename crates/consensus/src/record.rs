//! The signing record, and the only way in which a signature gets past it.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use epochal_protocol::{Ballot, Epoch, Hash, Proposal, Qc, Rank, Request, Share, Tc, Timeout, View, Vote};

use crate::Keyring;

/// What a validator must remember in order not to contradict itself.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Record {
    pub(crate) epoch: Epoch,
    /// The way into the view, the highest QC and the highest commit certificate.
    pub(crate) certificates: Vec<Opening>,
    pub(crate) said: Said,
}

/// The last signature of each kind in the record's epoch.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Said {
    pub vote: Option<Ballot>,
    pub proposal: Option<Rank>,
    pub timeout: Option<Timeout>,
    pub checkpoint: Option<Hash>,
}

impl Record {
    pub(crate) fn before_any_epoch() -> Self {
        Self { epoch: Epoch(0), certificates: Vec::new(), said: Said::default() }
    }

    pub fn epoch(&self) -> Epoch {
        self.epoch
    }
}

/// A certificate, seen as a way into a view.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Opening {
    Qc(Arc<Qc>),
    Tc(Arc<Tc>),
}

impl Opening {
    /// The view that it lets a validator into.
    pub fn view(&self) -> View {
        match self {
            Self::Qc(qc) if qc.ballot.last => qc.ballot.view.next(),
            Self::Qc(qc) => qc.ballot.view,
            Self::Tc(tc) => tc.view.next(),
        }
    }
}

/// What a saved record allows a validator to send.
#[derive(Clone, Debug)]
pub enum Signed {
    Vote(Vote),
    Proposal(Proposal),
    Timeout(Timeout),
    Checkpoint {
        epoch: Epoch,
        digest: Hash,
        share: Share,
    },
    /// An answer to the roll call, whose key is now on disk.
    Answer(Request),
    /// The record was saved for its own sake.
    Nothing,
}

/// A signature, locked up with the record that must reach the disk before it.
pub struct Pledge {
    pub(crate) keyring: Option<Box<Keyring>>,
    pub(crate) record: Box<Record>,
    pub(crate) signed: Signed,
}

impl Pledge {
    /// Whether the block log must be synced as well. A proposal and a confirmation vouch for nothing in it.
    pub fn vouches_for_log(&self) -> bool {
        self.keyring.is_some()
            || match &self.signed {
                Signed::Proposal(_) => false,
                Signed::Vote(vote) => !vote.ballot.is_confirmation(),
                _ => true,
            }
    }

    /// Gives up one [`Signed`] for each pledge, once `save` has made the last record durable, and before
    /// it the last keyring if that changed. The pledges must be in the order that they were made.
    pub fn redeem<E>(
        pledges: Vec<Self>,
        save: impl FnOnce(Option<&Keyring>, &Record) -> Result<(), E>,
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
