//! Starts this program again.

use std::path::PathBuf;

/// A path that runs it, even once an upgrade or a build has replaced its file. Its own comes first, since that names the process.
pub fn path() -> PathBuf {
    std::env::current_exe().ok().filter(|path| path.exists()).unwrap_or_else(|| "/proc/self/exe".into())
}
