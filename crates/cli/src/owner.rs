//! Keeps root's rights from whoever owns a home or a profile.
//!
//! The node's user decides what its home holds: links, and the paths in its config and its profile. A command that
//! followed those as root would read, overwrite or load any file for that user. So root acts as the owner, and uses its own
//! rights only for files that it named itself. What the command makes in the home then belongs to the node's user too.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;

use anyhow::{Context, Result};
use rustix::process::{Gid, Uid, geteuid};
use rustix::thread::{set_thread_groups, set_thread_res_gid, set_thread_res_uid};

/// The home or profile whose owner root acts as.
static OWNED: OnceLock<PathBuf> = OnceLock::new();

/// If root gave this command a home or a profile of another user's, takes on that user's rights. Threads inherit them,
/// so it must run before any is started.
pub fn assume(home: Option<PathBuf>, profile: Option<PathBuf>) -> Result<()> {
    if !geteuid().is_root() {
        return Ok(());
    }
    let profile = profile.map(std::path::absolute).transpose()?;
    let folder = profile.as_deref().and_then(Path::parent).map(Path::to_owned);
    for path in [home, folder, profile].into_iter().flatten() {
        if let Some(found) = path.metadata().ok().filter(|found| found.uid() != 0) {
            let (user, group) = (Uid::from_raw(found.uid()), Gid::from_raw(found.gid()));
            // The real and saved ids stay root's, so the owner cannot trace this process.
            set_thread_groups(&[])
                .and_then(|()| set_thread_res_gid(None, group, None))
                .and_then(|()| set_thread_res_uid(None, user, None))
                .with_context(|| {
                    format!("cannot act as the owner of {}; run this as that user", path.display())
                })?;
            OWNED.get_or_init(|| path);
            break;
        }
    }
    Ok(())
}

/// Whether root is acting as another user.
pub fn is_assumed() -> bool {
    OWNED.get().is_some()
}

/// Works on a file with root's rights if the command line names it and it is not among the owner's, and otherwise with
/// those that the command has.
pub fn on_file<T>(path: &Path, work: impl FnOnce() -> T) -> T {
    let is_owners = |folder: &Path| {
        let absolute = |path| std::path::absolute(path).unwrap_or_default();
        absolute(path).starts_with(absolute(folder))
    };
    let is_named = |word: std::ffi::OsString| {
        word == path || word.to_str().and_then(|word| word.split_once('=')).is_some_and(|it| path == it.1)
    };
    match OWNED.get() {
        Some(folder) if !is_owners(folder) && std::env::args_os().any(is_named) => as_root(work),
        _ => work(),
    }
}

/// Works with root's own rights, if they were set aside. No path may come from the owner.
pub fn as_root<T>(work: impl FnOnce() -> T) -> T {
    if !is_assumed() {
        return work();
    }
    let before = geteuid();
    set_thread_res_uid(None, Uid::ROOT, None).expect("root is the saved user");
    let result = work();
    set_thread_res_uid(None, before, None).expect("root may act as anyone");
    result
}
