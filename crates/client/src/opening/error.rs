//! Why a profile, or a file that it leads to, cannot be used.

use std::io;
use std::path::Path;

use crate::Error;

/// Why a profile, or a file that it leads to, cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum ProfileError {
    /// The profile, the credential, the certificates or the trust file cannot be read or written.
    #[error("{what}: {cause}")]
    File {
        /// What could not be done, and to which file.
        what: String,
        /// Why not.
        cause: io::Error,
    },
    /// The position that is kept beside the trust file cannot be read or written. The message names the file.
    #[error(transparent)]
    Position(io::Error),
    /// The settings cannot be used as they stand. The message says what to change.
    #[error("{0}")]
    Invalid(String),
    /// There is neither a trust file nor a digest to start from.
    #[error(
        "nothing is trusted yet; get the digest of a recent checkpoint from a source that you trust, and put it in the \
         profile as `digest`"
    )]
    NoTrust,
    /// An endpoint cannot be used, no endpoint gave the first checkpoint, or the trust has expired or met a conflict.
    #[error(transparent)]
    Call(#[from] Error),
}

/// Says that a failure came of trying to `verb` this file.
pub fn cannot(verb: &str, path: &Path) -> impl FnOnce(io::Error) -> ProfileError + use<> {
    let what = format!("cannot {verb} {}", path.display());
    |cause| ProfileError::File { what, cause }
}
