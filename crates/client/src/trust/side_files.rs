//! The files beside a trust file that need no lock.

use std::collections::BTreeSet;
use std::io::{self, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use ed25519_dalek::{Digest, Sha512};

use crate::durable::folder_of;

/// What stands for a set of words in a file's name.
pub fn short_digest(words: &BTreeSet<String>) -> String {
    let digest = Sha512::digest(Vec::from_iter(words.iter().map(String::as_str)).join(" "));
    Vec::from_iter(digest[..8].iter().map(|byte| format!("{byte:02x}"))).concat()
}

/// It takes no lock, since any writer's content will do.
pub fn replace(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let mut draft = tempfile::Builder::new()
        .permissions(PermissionsExt::from_mode(0o666))
        .tempfile_in(folder_of(path))?;
    draft.write_all(bytes)?;
    draft.as_file().sync_all()?;
    Ok(draft.persist(path).map(drop)?)
}
