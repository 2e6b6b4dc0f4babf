//! The signing record.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use epochal_protocol::{Ballot, Epoch, Hash, Qc, Rank, Tc, Timeout, View};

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
