//! What unlocks a key.

use std::io;
use std::path::Path;

use zeroize::Zeroizing;

/// The variable that names a file whose first line is the passphrase or PIN, for where there is nobody to ask.
pub const PASSPHRASE_FILE: &str = "EPOCHAL_PASSPHRASE_FILE";

/// A passphrase or a PIN. It is wiped when dropped.
pub type Secret = Zeroizing<String>;

/// The first line of a file that holds a passphrase or a PIN.
pub fn read_secret(path: &Path) -> io::Result<Secret> {
    let text = decode(&Zeroizing::new(std::fs::read(path)?))?;
    Ok(text.lines().next().unwrap_or_default().to_owned().into())
}

/// The text of a file that an editor may have saved.
pub fn decode(bytes: &[u8]) -> io::Result<Secret> {
    Ok(epochal_input::text(bytes)?.into_owned().into())
}
