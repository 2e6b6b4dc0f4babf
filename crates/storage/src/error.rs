//! Why storage cannot go on.

use std::io::{self, ErrorKind};

use epochal_ledger::BadGenesis;

#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    #[error("the disk is full ({0}); make room and start again, and nothing will have been lost")]
    Full(io::Error),
    #[error("the disk failed ({0}); check it, then start again")]
    Io(io::Error),
    #[error("the archive failed ({0}); check its address and credentials")]
    Archive(io::Error),
    #[error("the folder holds no whole state; use a node that has caught up, or a backup that finished")]
    NoState,
    #[error("no checkpoint that is held has that digest; check it, or give an earlier one")]
    NoCheckpoint,
    #[error("{0} is damaged")]
    Damaged(String),
    #[error("the data is in format {0}, which this version cannot read; run a newer `epochal`")]
    Format(u32),
    /// Not taken for damage, since then a mistake in an upgrade would erase every validator's data at once.
    #[error("{0} is intact, but this version cannot read it; run the `epochal` that wrote it")]
    Foreign(String),
    #[error("the folder is already in use; choose an empty one")]
    NotEmpty,
    #[error(transparent)]
    Genesis(#[from] BadGenesis),
    /// From whatever supplies the accounts of a genesis.
    #[error("{0}")]
    Import(String),
    #[error("storage was asked to {0}; this is a bug, please report it")]
    Misuse(&'static str),
}

impl From<io::Error> for StoreError {
    fn from(error: io::Error) -> Self {
        // A file in the archive is read like one on the disk, and so passes its errors inside the disk's.
        match error.downcast() {
            Ok(error) => error,
            Err(error) if matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded) => {
                Self::Full(error)
            }
            Err(error) => Self::Io(error),
        }
    }
}

pub(crate) type Result<T, E = StoreError> = std::result::Result<T, E>;
