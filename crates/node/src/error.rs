//! Why a node cannot start, or cannot go on.

use std::io;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use epochal_protocol::{Conflict, Distrust, Epoch, Invalid};
use epochal_storage::StoreError;

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("cannot {action} {}: {cause}", path.display())]
    File { action: &'static str, path: PathBuf, cause: io::Error },
    #[error("{}: {flaw}", path.display())]
    BadFile { path: PathBuf, flaw: String },
    #[error("{}, line {line}: {flaw}", path.display())]
    BadRow { path: PathBuf, line: u64, flaw: String },
    #[error("{} is not a node's home, for it has no config.toml; check the path", .0.display())]
    NoHome(PathBuf),
    #[error("{} is missing, so the node does not know its network; give it a genesis or a checkpoint", .0.display())]
    NoTrust(PathBuf),
    #[error("{} is in use by another process; stop that one first", .0.display())]
    HomeInUse(PathBuf),
    #[error("{address} is already in use; stop what listens there, or change `{setting}` in config.toml")]
    PortInUse { setting: &'static str, address: SocketAddr },
    #[error("cannot listen on {address}: {cause}; check `{setting}` in config.toml")]
    Listen { setting: &'static str, address: SocketAddr, cause: io::Error },
    #[error("the node key and the voting key are not those of any one founder in this genesis")]
    NotAFounder,
    #[error("that is of another network than this home; check it, or use a new home")]
    OtherNetwork,
    #[error("cannot start from the trusted checkpoint: {0}")]
    Untrusted(Invalid),
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error("the node cannot go on without its storage: {0}")]
    DiskFailed(StoreError),
    #[error("the node cannot go on: {0}")]
    Halted(String),
    #[error("{}", Distrust::Conflict(.0.clone()))]
    Conflict(Arc<Conflict>),
    #[error(
        "one committee certified two checkpoints, and the evidence is in {}; get the digest of a recent \
         checkpoint from a source that you trust, and run `epochal trust renew DIGEST --home DIR`",
        .0.display()
    )]
    Unsettled(PathBuf),
    #[error(
        "the histories part at the checkpoint of epoch {0}, so one from before that cannot choose between them"
    )]
    BeforeFork(Epoch),
    #[error("the operating system refused a thread or a signal handler: {0}")]
    System(io::Error),
}

impl Error {
    pub(crate) fn file(action: &'static str, path: &Path) -> impl Fn(io::Error) -> Self {
        move |cause| Self::File { action, path: path.into(), cause }
    }

    pub(crate) fn bad_file(path: &Path, flaw: impl ToString) -> Self {
        Self::BadFile { path: path.into(), flaw: flaw.to_string() }
    }
}
