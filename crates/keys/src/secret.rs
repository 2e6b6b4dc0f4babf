//! What unlocks a key.

/// A passphrase or a PIN. It is wiped when dropped.
pub type Secret = zeroize::Zeroizing<String>;
