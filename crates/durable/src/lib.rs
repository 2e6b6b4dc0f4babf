//! Writes small files so that they outlive a power loss.
//!
//! A file's name is part of its folder, so a file that has been synced can still vanish unless its folder is synced too.
//! The log and the state do not come here: the store has a disk of its own, which the simulator can break.

#![warn(missing_docs)]

use std::fs::{DirBuilder, File, Metadata};
use std::io::{Result, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt};
use std::path::Path;

use rustix::process::{getegid, geteuid};

/// The folder that holds a file, even if the path is a bare name.
pub fn folder_of(path: &Path) -> &Path {
    path.parent().filter(|folder| !folder.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

/// Makes the creation, renaming or removal of a file durable.
pub fn sync_folder_of(path: &Path) -> Result<()> {
    File::open(folder_of(path))?.sync_all()
}

/// Writes a file that did not exist.
pub fn create(path: &Path, content: &[u8]) -> Result<()> {
    create_with_mode(path, 0o666, content)
}

/// Writes a file, over any that exists. A power loss before it returns may leave a part, so it is for what can be written again.
pub fn write(path: &Path, content: &[u8]) -> Result<()> {
    fill(File::create(path)?, path, content)
}

/// Writes a file that only its owner may read. It never overwrites one, which might be the only copy of another secret.
pub fn create_secret(path: &Path, secret: &[u8]) -> Result<()> {
    create_with_mode(path, 0o600, secret)
}

/// Makes a folder that only its owner may enter, unless it exists.
pub fn create_private_folder(path: &Path) -> Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(path)?;
    sync_folder_of(path)
}

/// Whether a secret's file is open to no user but this one.
///
/// Kubernetes opens a volume to a group at each mount, and a mounted secret's mode cannot be changed. A group that has the user's
/// own number is by convention that user's alone. Root's is not.
pub fn is_private(file: &Metadata) -> bool {
    is_private_to(file.mode(), file.gid(), (geteuid().as_raw(), getegid().as_raw()))
}

fn is_private_to(mode: u32, group: u32, (user, own_group): (u32, u32)) -> bool {
    let is_own_group = group == own_group && group == user && user != 0;
    mode & if is_own_group { 0o007 } else { 0o077 } == 0
}

fn create_with_mode(path: &Path, mode: u32, content: &[u8]) -> Result<()> {
    let file = File::options().write(true).create_new(true).mode(mode).open(path)?;
    // What is left of it would stop the next attempt.
    fill(file, path, content).inspect_err(|_| _ = std::fs::remove_file(path))
}

fn fill(mut file: File, path: &Path, content: &[u8]) -> Result<()> {
    file.write_all(content)?;
    file.sync_all()?;
    sync_folder_of(path)
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::io::ErrorKind;
    use std::os::unix::fs::symlink;

    use super::*;

    #[test]
    fn a_secret_is_its_owners_alone_and_is_written_neither_over_a_file_nor_through_a_link() {
        let folder = tempfile::tempdir().unwrap();
        let [key, link, elsewhere] = ["key", "link", "elsewhere"].map(|name| folder.path().join(name));
        create_secret(&key, b"first").unwrap();
        symlink(&elsewhere, &link).unwrap();
        for taken in [&key, &link] {
            assert_eq!(create_secret(taken, b"second").unwrap_err().kind(), ErrorKind::AlreadyExists);
        }
        assert_eq!(fs::read(&key).unwrap(), b"first");
        assert_eq!(fs::metadata(&key).unwrap().mode() & 0o077, 0);
        assert!(!elsewhere.exists());
    }

    #[test]
    fn a_key_may_be_open_to_the_users_own_group_and_to_no_other() {
        assert!(is_private_to(0o660, 10001, (10001, 10001)));
        for (mode, group, user) in
            [(0o644, 7, (7, 7)), (0o640, 100, (7, 100)), (0o640, 7, (7, 100)), (0o640, 0, (0, 0))]
        {
            assert!(!is_private_to(mode, group, user), "{mode:o} {group} {user:?}");
        }
    }

    #[test]
    fn a_bare_name_is_in_the_working_folder() {
        assert_eq!(["key", "home/key"].map(|path| folder_of(Path::new(path))), [".", "home"].map(Path::new));
    }
}
