//! Why the index cannot go on.

use epochal_ledger::{BadGenesis, Damage};
use epochal_protocol::Position;
use rustix::io::Errno;

use crate::Error;

/// A failure of the index. It stops the index, at least for a while, and never the node.
#[derive(Debug, thiserror::Error)]
pub enum IndexError {
    /// The configured genesis files are of another network.
    #[error(
        "the files in founded-from/, or named under `[statements]`, are not those that this network was founded from"
    )]
    OtherGenesis,
    /// Executing the log again gave another result.
    #[error("the index and the log differ at position {0} or later")]
    Diverges(Position),
    /// The entries on both sides of its tip are lost and waived.
    #[error("the index ends at position {0}, among waived entries, so nothing shows that it is of this log")]
    InGap(Position),
    /// The store holds something that cannot be decoded.
    #[error("the index is damaged, or of another version")]
    Unreadable,
    /// A page of the index's state is corrupt.
    #[error(transparent)]
    Damage(#[from] Damage),
    /// The genesis file is invalid.
    #[error(transparent)]
    Genesis(#[from] BadGenesis),
    /// A genesis file could not be read.
    #[error(transparent)]
    File(#[from] Error),
    /// The node's own state could not be read, to cross a waiver with.
    #[error("cannot read the node's state, which the index needs after a waiver: {0}")]
    NodesState(Error),
    /// The key-value store failed.
    #[error(transparent)]
    Disk(#[from] fjall::Error),
    /// A blocking task panicked or was cancelled.
    #[error(transparent)]
    Thread(#[from] tokio::task::JoinError),
}

fn errnos(error: &fjall::Error) -> impl Iterator<Item = Errno> {
    std::iter::successors(Some(error as &dyn std::error::Error), |error| error.source())
        .filter_map(|cause| Errno::from_io_error(cause.downcast_ref()?))
}

impl IndexError {
    /// Whether the disk gave `EIO`. That may pass, or be a bad sector, and only reading again shows which.
    pub fn is_read_error(&self) -> bool {
        matches!(self, Self::Disk(error) if errnos(error).any(|errno| errno == Errno::IO))
    }

    /// Whether building the index again could cure it. A want of descriptors, space or rights is no damage. The key-value store
    /// gives `EINVAL` for a file that is too short, and `EEXIST` if it has lost its version file.
    pub fn may_be_damage(&self) -> bool {
        match self {
            Self::Diverges(_) | Self::InGap(_) | Self::Unreadable | Self::Damage(_) => true,
            Self::Disk(fjall::Error::Locked | fjall::Error::Poisoned) | Self::NodesState(_) => false,
            Self::Disk(error) => {
                errnos(error).all(|errno| matches!(errno, Errno::NOENT | Errno::INVAL | Errno::EXIST))
            }
            Self::OtherGenesis | Self::Genesis(_) | Self::File(_) | Self::Thread(_) => false,
        }
    }
}
