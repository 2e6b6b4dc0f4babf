//! Why the index cannot go on.

use std::io;

use epochal_protocol::Position;
use epochal_storage::StoreError;

/// A failure of the index. It stops the index for a while, and never the node.
#[derive(Debug, thiserror::Error)]
pub enum IndexError {
    /// The run of this name fails its checksum, or is of another format.
    #[error("{0} is damaged, or of another version")]
    Damaged(String),
    /// That may pass, or be a bad sector, and only reading again shows which.
    #[error("cannot read {0}: {1}")]
    Unreadable(String, io::Error),
    /// The runs were made from another log, as one that a disaster recovery gave up.
    #[error("the index and the log differ at position {0} or before")]
    OtherLog(Position),
    /// The node has set aside entries that runs may have been made from.
    #[error("some of the node's entries were of another log")]
    ForeignEntries,
    /// The runs pass their checksums, and do not say what the log and the ledger do.
    #[error("the index disagrees with the ledger")]
    Disagrees,
    /// The same of the runs of the clients' lists of accounts, which can always be made again.
    #[error("the lists of accounts disagree with the ledger")]
    AccountsDisagree,
    /// The folder cannot be listed or written.
    #[error(transparent)]
    Folder(#[from] io::Error),
    /// The node's own log or state could not be read.
    #[error("cannot read the node's data: {0}")]
    Store(#[from] StoreError),
    /// It stops only the query or the upload that met it.
    #[error("the archive failed: {0}")]
    Archive(io::Error),
    /// The index of an earlier release could not be read.
    #[error("cannot read the index of the earlier release: {0}")]
    OldStore(String),
    /// The node is stopping, or another of the index's threads has failed.
    #[error("the index is closing")]
    Closing,
}

/// The result of work on the index.
pub type Result<T, E = IndexError> = std::result::Result<T, E>;
