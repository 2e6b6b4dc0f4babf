//! Opens the keys of clients, operators and governors, wherever they are kept.
//!
//! | A [`Location`] | Holds |
//! |---|---|
//! | a file | 64 hexadecimal digits, or PKCS#8 in PEM (RFC 5958 and 8410), which may be encrypted (RFC 8018) |
//! | a `pkcs11:` URI (RFC 7512) | an Ed25519 key pair in a hardware module, whose secret never leaves it |
//!
//! ```no_run
//! # fn main() -> Result<(), Box<dyn std::error::Error>> {
//! let location: epochal_keys::Location =
//!     "pkcs11:token=bank;object=payments?module-path=/usr/lib/softhsm/libsofthsm2.so".parse()?;
//! let key = location.open(|_prompt| Ok(std::env::var("PIN").unwrap_or_default().into()))?;
//! // Give `key` to a `Signer` or an `Outbox`.
//! # Ok(()) }
//! ```

#![warn(missing_docs)]

mod error;
mod file;
mod module;
mod secret;
mod uri;

use std::path::PathBuf;
use std::str::FromStr;
use std::sync::Arc;

use epochal_client::{Profile, SigningKey};
use epochal_protocol::PublicKey;

pub use self::error::Error;
pub use self::file::{read_file, write_encrypted};
use self::module::ModuleKey;
pub use self::secret::{PASSPHRASE_FILE, Secret, read_secret};
pub use self::uri::Uri;

/// Where a key is kept.
#[derive(Clone, Debug)]
pub enum Location {
    /// In a file that only its owner can read.
    File(PathBuf),
    /// In a hardware module.
    Module(Box<Uri>),
}

impl FromStr for Location {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        if uri::after(uri::SCHEME, text).is_some() {
            text.parse().map(Box::new).map(Self::Module)
        } else {
            Ok(Self::File(text.into()))
        }
    }
}

impl Location {
    /// Where a profile says that its client's key is, if it names one.
    pub fn of(profile: &Profile) -> Result<Option<Self>, Error> {
        profile.key.as_deref().map(str::parse).transpose()
    }

    /// Opens the key. If that takes a passphrase or a PIN, `ask` is given a prompt and must return it.
    pub fn open(&self, ask: impl FnOnce(&str) -> std::io::Result<Secret>) -> Result<SigningKey, Error> {
        match self {
            Self::File(path) => Ok(read_file(path, ask)?.into()),
            Self::Module(uri) => Ok(SigningKey::External(Arc::new(ModuleKey::open(uri, ask)?))),
        }
    }
}

/// Makes a key pair in a hardware module, from which its secret cannot be exported, and returns its public half.
pub fn generate_in_module(
    uri: &Uri,
    ask: impl FnOnce(&str) -> std::io::Result<Secret>,
) -> Result<PublicKey, Error> {
    module::generate(uri, ask)
}
