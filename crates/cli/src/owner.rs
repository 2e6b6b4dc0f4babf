//! Keeps root's rights from whoever owns a home or a profile.
//!
//! The node's user decides what its home holds: links, and the paths in its config and its profile. A command that
//! followed those as root would read, overwrite or load any file for that user. So root acts as the owner, and uses its own
//! rights only for files that it named itself. What the command makes in the home then belongs to the node's user too.

use std::fs::Metadata;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;

use anyhow::{Context, Result, ensure};
use rustix::process::{Gid, Uid, geteuid};
use rustix::thread::{set_thread_groups, set_thread_res_gid, set_thread_res_uid};

/// The user that root acts as.
static OWNER: OnceLock<u32> = OnceLock::new();
/// Links within links that are followed before a path is taken to be the owner's.
const MAX_LINKS: u32 = 8;

/// If root gave this command a home or a profile of another user's, takes on that user's rights. Threads inherit them,
/// so it must run before any is started.
pub fn assume(home: Option<PathBuf>, profile: Option<PathBuf>) -> Result<()> {
    if !geteuid().is_root() {
        return Ok(());
    }
    let profile = profile.map(std::path::absolute).transpose()?;
    let folder = profile.as_deref().and_then(Path::parent).map(Path::to_owned);
    for path in [home, folder, profile].into_iter().flatten() {
        if let Some(found) =
            anothers_link(&path, MAX_LINKS).or(path.metadata().ok()).filter(|found| found.uid() != 0)
        {
            let (user, group) = (Uid::from_raw(found.uid()), Gid::from_raw(found.gid()));
            // The real and saved ids stay root's, so the owner cannot trace this process.
            set_thread_groups(&[])
                .and_then(|()| set_thread_res_gid(None, group, None))
                .and_then(|()| set_thread_res_uid(None, user, None))
                .with_context(|| {
                    format!("cannot act as the owner of {}; run this as that user", path.display())
                })?;
            OWNER.get_or_init(|| found.uid());
            break;
        }
    }
    Ok(())
}

/// The first link on the way to a file that is not root's. Its owner chose where the path leads, whoever owns what is there.
fn anothers_link(path: &Path, links: u32) -> Option<Metadata> {
    let (path, links) = (std::path::absolute(path).ok()?, links.checked_sub(1)?);
    // A trailing slash would hide a link.
    let path = PathBuf::from_iter(path.components());
    Vec::from_iter(path.ancestors()).into_iter().rev().find_map(|step| {
        let link = step.symlink_metadata().ok().filter(Metadata::is_symlink)?;
        if link.uid() == 0 {
            anothers_link(&step.with_file_name(step.read_link().ok()?), links)
        } else {
            Some(link)
        }
    })
}

/// Whether root is acting as another user.
pub fn is_assumed() -> bool {
    OWNER.get().is_some()
}

/// Fails if root has kept its rights, and another user's profile has appeared since [`assume`] looked for one.
pub fn check_is_not_anothers(profile: &Path) -> Result<()> {
    let folder = std::path::absolute(profile)?.with_file_name("");
    ensure!(
        !geteuid().is_root() || !folder.metadata().is_ok_and(|found| found.uid() != 0),
        "{} is another user's, and was not there when this command began; run it again",
        profile.display()
    );
    Ok(())
}

/// Works on a file with root's rights if it [is root's](is_roots), and otherwise with those that the command has.
pub fn on_file<T>(path: &Path, work: impl FnOnce() -> T) -> T {
    if is_roots(path) { as_root(work) } else { work() }
}

/// Whether the command line names this file, and the owner has no say in where that path leads.
///
/// The owner can guess the command line. So a path that comes from the owner must not be used if this holds of it.
pub fn is_roots(path: &Path) -> bool {
    let is_named = |word: std::ffi::OsString| {
        word == path || word.to_str().and_then(|word| word.split_once('=')).is_some_and(|it| path == it.1)
    };
    OWNER.get().is_some_and(|&owner| {
        std::env::args_os().any(is_named) && !as_root(|| passes_through(path, owner, MAX_LINKS))
    })
}

/// Whether a folder or a link of this user's is on the way to a file, however the path is spelled.
fn passes_through(path: &Path, user: u32, links: u32) -> bool {
    let (Ok(path), Some(links)) = (std::path::absolute(path), links.checked_sub(1)) else { return true };
    // From the top, so that nothing is looked at which the user could be changing.
    Vec::from_iter(path.ancestors()).into_iter().rev().any(|step| {
        let is_users = step.symlink_metadata().is_ok_and(|found| found.uid() == user && !found.is_file());
        is_users || step.read_link().is_ok_and(|to| passes_through(&step.with_file_name(to), user, links))
    })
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
