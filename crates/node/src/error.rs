//! Why a node cannot start, or cannot go on.

use std::io;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use epochal_consensus::cosigning;
use epochal_protocol::{Conflict, Epoch, Invalid, TrustError};
use epochal_serving::listen::Refused;
use epochal_storage::StoreError;

/// A result whose error is this crate's by default.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// A failure of the node or of its home directory. Each message says what the operator should do.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// A file could not be read, written or created.
    #[error("cannot {action} {}: {cause}", path.display())]
    File {
        /// What was being done, as a verb.
        action: &'static str,
        /// The file.
        path: PathBuf,
        /// The operating system's error.
        cause: io::Error,
    },
    /// A file's content is wrong.
    #[error("{}: {flaw}", path.display())]
    BadFile {
        /// The file.
        path: PathBuf,
        /// What is wrong with it.
        flaw: String,
    },
    /// A row of the opening balances is wrong.
    #[error("{}, line {line}: {flaw}", path.display())]
    BadRow {
        /// The file.
        path: PathBuf,
        /// The line, counted from 1.
        line: u64,
        /// What is wrong with it.
        flaw: String,
    },
    /// The wall clock is now far behind the replica's time. [`run`](crate::run()) then starts the node again.
    #[error("the clock was set back, so the node must start again")]
    ClockSetBack,
    /// The directory has no `config.toml`.
    #[error("{} is not a node's home, for it has no config.toml; check the path", .0.display())]
    NoHome(PathBuf),
    /// The home has no trusted checkpoint.
    #[error("{} is missing, so the node does not know its network; give it a genesis or a checkpoint", .0.display())]
    NoTrust(PathBuf),
    /// Another process holds the home's lock.
    #[error("{} is in use by another process; stop that one first", .0.display())]
    HomeInUse(PathBuf),
    /// Another process listens on a configured address.
    #[error("{address} is already in use; stop what listens there, or change `{setting}` in the config")]
    PortInUse {
        /// The name of the setting in `config.toml`.
        setting: &'static str,
        /// The address that it gives.
        address: SocketAddr,
    },
    /// A configured address cannot be bound for another reason.
    #[error("cannot listen on {address}: {cause}; check `{setting}` in the config")]
    Listen {
        /// The name of the setting in `config.toml`.
        setting: &'static str,
        /// The address that it gives.
        address: SocketAddr,
        /// The operating system's error.
        cause: io::Error,
    },
    /// Genesis does not name this home's keys.
    #[error("the node key and the voting key are not those of any one founder in this genesis")]
    NotAFounder,
    /// A checkpoint or a backup belongs to another network.
    #[error("that is of another network than this home; check it, or use a new home")]
    OtherNetwork,
    /// The replica rejects the trusted checkpoint.
    #[error("cannot start from the trusted checkpoint: {0}")]
    Untrusted(Invalid),
    /// The data holds checkpoints that cannot be verified from the one of this epoch, which is trusted.
    #[error(
        "the data folder cannot be verified beyond the checkpoint of epoch {0} ({1}); move it aside, or run \
         `epochal trust renew DIGEST --home DIR` with a recent digest from a source that you trust"
    )]
    UnverifiedData(Epoch, String),
    /// The disks hold a checkpoint or a ledger that is not of the trusted history.
    #[error(
        "the disks follow a history that the trusted checkpoint rules out; run `epochal trust renew DIGEST --home DIR` \
         with a recent digest from a source that you trust, which sets them aside"
    )]
    RuledOut,
    /// The trust file does not match its checksum.
    #[error(
        "{} is damaged; run `epochal trust renew DIGEST --home DIR` with a recent digest from a source that you trust",
        .0.display()
    )]
    DamagedTrust(PathBuf),
    /// A digest is older than the node's checkpoint of this epoch, and nothing shows whether one leads to the other.
    #[error(
        "this node has followed checkpoints up to epoch {0}, and cannot tell whether that digest leads to them; give \
         one of that epoch or later, or else move data/, keys/ and trusted.checkpoint aside"
    )]
    Incomparable(Epoch),
    /// The store could not be opened, copied or verified.
    #[error(transparent)]
    Store(#[from] StoreError),
    /// Storage failed while the node was running.
    #[error("the node cannot go on without its storage: {0}")]
    DiskFailed(StoreError),
    /// The replica or one of the node's threads has stopped, for this reason.
    #[error("the node cannot go on: {0}")]
    Halted(String),
    /// The replica has met two certified checkpoints for one epoch.
    #[error("{}", TrustError::Conflict(.0.clone()))]
    Conflict(Arc<Conflict>),
    /// The evidence of such a conflict is in this file, and the operator has not yet resolved it.
    #[error(
        "one committee certified two checkpoints, and the evidence is in {}; get the digest of a recent \
         checkpoint from a source that you trust, and run `epochal trust renew DIGEST --home DIR`",
        .0.display()
    )]
    Unsettled(PathBuf),
    /// The checkpoint given to resolve a conflict is older than the fork, which is at this epoch.
    #[error(
        "the histories part at the checkpoint of epoch {0}, so one from before that cannot choose between them"
    )]
    BeforeFork(Epoch),
    /// A thread or a signal handler could not be created.
    #[error("the operating system refused a thread or a signal handler: {0}")]
    System(io::Error),
    /// The home has no `cosigner.pairing`.
    #[error(
        "{home} has no cosigner; run `epochal cosigner init` and `epochal cosigner` on a second machine, and then \
         `epochal cosigner pair --home {home} --cosigner FILE` here",
        home = .0.display()
    )]
    Unpaired(PathBuf),
    /// A command could not reach the cosigner, or was refused.
    #[error("cannot use the cosigner: {0}")]
    Cosigner(String),
    /// A write of a running cosigner failed.
    #[error("the cosigner cannot go on without its storage: {0}")]
    CosignerDiskFailed(StoreError),
}

impl From<cosigning::Error<Self>> for Error {
    fn from(error: cosigning::Error<Self>) -> Self {
        match error {
            cosigning::Error::Io(error) => error,
            refused => Self::Cosigner(refused.to_string()),
        }
    }
}

impl From<Refused> for Error {
    fn from(Refused { setting, address, cause }: Refused) -> Self {
        match cause.kind() {
            io::ErrorKind::AddrInUse => Self::PortInUse { setting, address },
            _ => Self::Listen { setting, address, cause },
        }
    }
}

impl Error {
    /// Makes an adapter for `map_err` that says what was being done, and to which file.
    pub(crate) fn file(action: &'static str, path: &Path) -> impl Fn(io::Error) -> Self {
        move |cause| Self::File { action, path: path.into(), cause }
    }

    /// An error for a file whose content is wrong.
    pub(crate) fn bad_file(path: &Path, flaw: impl ToString) -> Self {
        Self::BadFile { path: path.into(), flaw: flaw.to_string() }
    }
}
