//! Keeps root's rights from whoever owns a home or a profile.
//!
//! The node's user decides what its home holds: links, and the paths in its config and its profile. A command that
//! followed those as root would read, overwrite or load any file for that user. So root acts as the owner, and uses its own
//! rights only for files that it named itself. What the command makes in the home then belongs to the node's user too.

use std::fs::Metadata;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;

use anyhow::{Context, Result, bail, ensure};
use rustix::fs::Mode;
use rustix::process::{Gid, Uid, geteuid};
use rustix::thread::{set_thread_groups, set_thread_res_gid, set_thread_res_uid};

/// The user that root acts as.
static OWNER: OnceLock<u32> = OnceLock::new();
/// Links within links that are followed before a path is taken to be the owner's.
const MAX_LINKS: u32 = 8;

/// If root gave this command a home or a profile whose path another user controls, takes on that user's rights. Threads
/// inherit them, so it must run before any is started.
///
/// What counts is who could change where the path leads at any time, and not where it leads now.
pub fn assume(home: Option<PathBuf>, profile: Option<PathBuf>) -> Result<()> {
    if !geteuid().is_root() {
        return Ok(());
    }
    for (path, is_home) in [(home, true), (profile, false)] {
        let Some(path) = path else { continue };
        let Some(step) = first_step(&path, MAX_LINKS, &|step| !is_under_roots_control(step)) else {
            // The group's bits also stand for an access control list, and a container's user may be in root's group.
            let is_lent =
                |home: Metadata| Mode::from_raw_mode(home.mode()).intersects(Mode::WGRP | Mode::WOTH);
            ensure!(
                !(is_home && path.metadata().is_ok_and(is_lent)),
                "{} is root's, and others may write to it; run this as the node's user, or give the folder to that user",
                path.display()
            );
            continue;
        };
        let found =
            step.symlink_metadata().ok().filter(|found| found.uid() != 0 && !is_open_to_others(&step));
        let is_owner =
            |found: &Metadata| !is_home || path.metadata().ok().is_none_or(|it| it.uid() == found.uid());
        let Some(found) = found.filter(is_owner) else {
            bail!(
                "another user could put a link in the place of {}, by way of {}; keep it in a folder that only its \
                 owner or root may write to",
                path.display(),
                step.display()
            );
        };
        let (user, group) = (Uid::from_raw(found.uid()), Gid::from_raw(found.gid()));
        // The real and saved ids stay root's, so the owner cannot trace this process.
        set_thread_groups(&[])
            .and_then(|()| set_thread_res_gid(None, group, None))
            .and_then(|()| set_thread_res_uid(None, user, None))
            .with_context(|| {
                format!("cannot act as the owner of {}; run this as that user", step.display())
            })?;
        OWNER.get_or_init(|| found.uid());
        break;
    }
    Ok(())
}

/// Whether only root can put something in this place or, if it is a folder, choose who may write in it.
fn is_under_roots_control(step: &Path) -> bool {
    !is_open_to_others(step) && step.symlink_metadata().ok().is_none_or(|found| found.uid() == 0)
}

/// Whether the mode of its folder lets others put something in this place. A sticky one protects only what is there.
fn is_open_to_others(step: &Path) -> bool {
    step.parent().and_then(|folder| folder.metadata().ok()).is_some_and(|folder| {
        let mode = Mode::from_raw_mode(folder.mode());
        let is_shared = mode.contains(Mode::WOTH) || (mode.contains(Mode::WGRP) && folder.gid() != 0);
        is_shared && !(mode.contains(Mode::SVTX) && step.symlink_metadata().is_ok())
    })
}

/// The first folder, link or file on the way that is wanted, however the path is spelled. A way that cannot be followed is
/// itself returned.
fn first_step(path: &Path, links: u32, is_wanted: &impl Fn(&Path) -> bool) -> Option<PathBuf> {
    let (Ok(whole), Some(links)) = (std::path::absolute(path), links.checked_sub(1)) else {
        return Some(path.to_owned());
    };
    // A trailing slash would hide a link.
    let whole = PathBuf::from_iter(whole.components());
    // From the top, so that nothing is looked at which another user could be changing.
    Vec::from_iter(whole.ancestors()).into_iter().rev().find_map(|step| {
        if is_wanted(step) {
            return Some(step.to_owned());
        }
        first_step(&step.with_file_name(step.read_link().ok()?), links, is_wanted)
    })
}

/// Whether root is acting as another user.
pub fn is_assumed() -> bool {
    OWNER.get().is_some()
}

/// Whether root has kept its rights, and another user could change where this path leads.
pub fn is_anothers(path: &Path) -> bool {
    geteuid().is_root() && first_step(path, MAX_LINKS, &|step| !is_under_roots_control(step)).is_some()
}

/// Fails if root has kept its rights, and another user's profile has appeared since [`assume`] looked for one.
pub fn check_is_not_anothers(profile: &Path) -> Result<()> {
    ensure!(
        !is_anothers(profile),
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
    OWNER
        .get()
        .is_some_and(|&owner| std::env::args_os().any(is_named) && !as_root(|| passes_through(path, owner)))
}

/// Whether a folder or a link of this user's is on the way to a file, however the path is spelled.
fn passes_through(path: &Path, user: u32) -> bool {
    let is_users =
        |step: &Path| step.symlink_metadata().is_ok_and(|found| found.uid() == user && !found.is_file());
    first_step(path, MAX_LINKS, &is_users).is_some()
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
