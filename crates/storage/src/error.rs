//! The errors of storage. Each message tells the operator what to do next.

use std::io::{self, ErrorKind};

use epochal_ledger::BadGenesis;

/// Why a storage operation failed.
#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    /// The disk has no space left.
    #[error("the disk is full ({0}); make room and start again, and nothing will have been lost")]
    Full(io::Error),
    /// A read, write or sync of the local disk failed.
    #[error("the disk failed ({0}); check it, then start again")]
    Io(io::Error),
    /// The archive could not be reached, or refused a request. This says nothing about what it holds.
    #[error("the archive failed: {0}")]
    Archive(io::Error),
    /// The folder holds no valid state.
    #[error("the folder holds no whole state; use a node that has caught up, or a backup that finished")]
    NoState,
    /// The trusted digest matches no checkpoint that is held.
    #[error("no checkpoint that is held has that digest; check it, or give an earlier one")]
    NoCheckpoint,
    /// The named file or object is missing, or fails its checksum or hash.
    #[error("{0} is damaged")]
    Damaged(String),
    /// The log ends in a head that differs from the one which its certificate names.
    #[error(
        "the log's last head is not the one that its certificate names, so somebody has edited this data; use another copy, or an empty folder"
    )]
    Uncertified,
    /// These two files of a copy cannot both be of one log.
    #[error(
        "{0} and {1} are of different logs; use another copy, or take out the one that `epochal verify` finds false"
    )]
    Mixed(String, String),
    /// A backup holds these files, and its list does not name them.
    #[error("the backup holds files that are not in its list, and may be of another log; take them out: {0}")]
    Unlisted(String),
    /// A backup lacks these files, or holds them at the wrong size.
    #[error("the backup is incomplete; missing or cut short: {0}")]
    Incomplete(String),
    /// The folder that is being backed up lacks this part of the history.
    #[error(
        "the node lacks {0}, so this copy is no backup; empty its folder, and try again once the node is whole, or with --allow-gaps"
    )]
    Gaps(String),
    /// A frame has this format number, which is unknown.
    #[error("the data is in format {0}, which this version cannot read; run the `epochal` that wrote it")]
    Format(u32),
    /// The named file passes its checksums but cannot be decoded. That is not treated as damage, because a mistake
    /// in an upgrade would then erase every validator's data at once.
    #[error("{0} is intact, but this version cannot read it; run the `epochal` that wrote it")]
    Foreign(String),
    /// The folder was expected to be empty.
    #[error("the folder is already in use; choose an empty one")]
    NotEmpty,
    /// The voting keys are from before there were cosigners.
    #[error(
        "the voting keys have no cosigner yet; set one up, and run `epochal migrate` on this home. If it is a backup or a copy, delete its keys/ instead, or it could sign twice"
    )]
    Unmigrated,
    /// The genesis is invalid.
    #[error(transparent)]
    Genesis(#[from] BadGenesis),
    /// The source of a genesis's imported accounts failed.
    #[error("{0}")]
    Import(String),
    /// The caller broke a rule of the interface.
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

/// The result of a storage operation.
pub(crate) type Result<T, E = StoreError> = std::result::Result<T, E>;
