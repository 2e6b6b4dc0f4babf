//! Why a key cannot be opened or made.

use std::io;
use std::path::PathBuf;

/// Why a key cannot be opened or made. Each message says what to do.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// A file cannot be read or written, or holds no key.
    #[error("cannot use {}: {flaw}", path.display())]
    File {
        /// The file.
        path: PathBuf,
        /// What is wrong with it.
        flaw: String,
    },
    /// The passphrase or the PIN could not be asked for.
    #[error("cannot get the passphrase or PIN: {0}")]
    Prompt(io::Error),
    /// The passphrase does not decrypt this file.
    #[error("the passphrase of {} is wrong, or the file is damaged", .0.display())]
    WrongPassphrase(PathBuf),
    /// The token with this label refused the PIN.
    #[error("the PIN of the token {0:?} is wrong; a token may lock itself after a few more tries")]
    WrongPin(String),
    /// A `pkcs11:` URI is malformed.
    #[error("{0}; write pkcs11:token=LABEL;object=LABEL?module-path=LIBRARY")]
    Uri(String),
    /// The hardware module failed, or lacks the token or the key.
    #[error("the hardware module: {0}")]
    Module(String),
}

impl From<cryptoki::error::Error> for Error {
    fn from(error: cryptoki::error::Error) -> Self {
        Self::Module(error.to_string())
    }
}
