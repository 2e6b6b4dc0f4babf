//! An empty file in the kernel's memory, which a node makes as it starts and removes before it signs. While that very file is
//! there, no run of the node that saw it has signed. So a restart can take up a wait that the signing record binds to it.
//!
//! It is known by its inode and the time of its last change, which no copy shares. So nothing that restores files brings it
//! back, even with `/dev/shm` in the backup. If anything is amiss the node does without it, which can only lengthen a wait.

use std::fs::{self, OpenOptions};
use std::io::ErrorKind;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use rustix::fs::{Access, AtFlags, CWD, accessat};
use xxhash_rust::xxh3::xxh3_64;

/// The same for a service and for a node that is started by hand. `ProtectSystem=` and `PrivateDevices=` leave it writable.
const FOLDER: &str = "/dev/shm";

/// A note that has not been removed. Dropping it leaves the file for the next start.
pub struct Note {
    path: PathBuf,
    id: u32,
}

impl Note {
    /// Finds the note of this home, which must be locked, or makes one.
    pub fn open(home: &Path, boot: u32) -> Option<Self> {
        // A container gets a new `/dev/shm` whenever its first process starts.
        if std::process::id() == 1 {
            return None;
        }
        Self::open_in(Path::new(FOLDER), home, boot)
    }

    fn open_in(folder: &Path, home: &Path, boot: u32) -> Option<Self> {
        // A note that an earlier run has left could not be removed from a folder that is now read-only.
        if !is_in_memory(folder) || accessat(CWD, folder, Access::WRITE_OK, AtFlags::EACCESS).is_err() {
            return None;
        }
        let name = xxh3_64(home.canonicalize().ok()?.as_os_str().as_bytes());
        let path = folder.join(format!("epochal-{name:016x}"));
        _ = OpenOptions::new().write(true).create_new(true).mode(0o600).open(&path);
        let file = fs::symlink_metadata(&path).ok()?;
        // Another user's could not be removed.
        if !file.is_file() || file.uid() != rustix::process::geteuid().as_raw() {
            return None;
        }
        let identity = [boot.into(), file.dev(), file.ino(), file.ctime() as u64, file.ctime_nsec() as u64];
        Some(Self { path, id: xxh3_64(identity.map(u64::to_le_bytes).as_flattened()) as u32 })
    }

    /// Differs from that of any other note, and from the boot's.
    pub fn id(&self) -> u32 {
        self.id
    }

    /// The node must not sign unless this succeeds.
    pub fn remove(self) -> crate::Result<()> {
        match fs::remove_file(&self.path) {
            Err(error) if error.kind() != ErrorKind::NotFound => Err(crate::Error::Note(self.path, error)),
            _ => Ok(()),
        }
    }
}

/// A snapshot of a disk would keep the file's identity.
#[cfg(target_os = "linux")]
fn is_in_memory(folder: &Path) -> bool {
    rustix::fs::statfs(folder).is_ok_and(|found| found.f_type as u32 == libc::TMPFS_MAGIC as u32)
}

#[cfg(not(target_os = "linux"))]
fn is_in_memory(_: &Path) -> bool {
    false
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use super::*;

    /// A folder in memory, which also stands for the home.
    fn folder() -> tempfile::TempDir {
        tempfile::tempdir_in(FOLDER).unwrap()
    }

    fn open(folder: &tempfile::TempDir, boot: u32) -> Option<Note> {
        Note::open_in(folder.path(), folder.path(), boot)
    }

    #[test]
    fn a_note_is_found_again_until_it_is_removed_and_only_in_its_boot() {
        let folder = folder();
        let id = open(&folder, 1).unwrap().id();
        assert_ne!(open(&folder, 2).unwrap().id(), id);
        let found = open(&folder, 1).unwrap();
        assert_eq!(found.id(), id);
        found.remove().unwrap();
        assert_ne!(open(&folder, 1).unwrap().id(), id);
    }

    #[test]
    fn neither_a_copy_nor_a_link_brings_a_note_back() {
        for flags in ["-a", "-al"] {
            let folder = folder();
            let (note, backup) = (open(&folder, 1).unwrap(), folder.path().join("backup"));
            let (id, path) = (note.id(), note.path.clone());
            // The kernel may keep the times of files by a clock that ticks only every 10 ms.
            std::thread::sleep(std::time::Duration::from_millis(30));
            assert!(
                std::process::Command::new("cp")
                    .arg(flags)
                    .args([&path, &backup])
                    .status()
                    .unwrap()
                    .success()
            );
            note.remove().unwrap();
            fs::rename(backup, path).unwrap();
            assert_ne!(open(&folder, 1).unwrap().id(), id);
        }
    }

    #[test]
    fn a_note_that_could_not_be_removed_is_not_used() {
        let folder = folder();
        let set_mode = |mode| fs::set_permissions(folder.path(), fs::Permissions::from_mode(mode)).unwrap();
        set_mode(0o777);
        let as_a_user = || {
            // Root may write anywhere. This changes only the one thread, and fails for anyone else.
            _ = rustix::thread::set_thread_res_uid(None, rustix::process::Uid::from_raw(65534), None);
            open(&folder, 1).is_some()
        };
        let has_note = || std::thread::scope(|scope| scope.spawn(as_a_user).join().unwrap());
        assert!(has_note());
        set_mode(0o555);
        let is_used = has_note();
        set_mode(0o700);
        assert!(!is_used);
    }

    #[test]
    fn nothing_but_a_plain_file_in_memory_is_a_note() {
        let folder = folder();
        assert!(!is_in_memory(Path::new("/proc")));
        let path = open(&folder, 1).unwrap().path;
        fs::remove_file(&path).unwrap();
        std::os::unix::fs::symlink(folder.path().join("elsewhere"), path).unwrap();
        assert!(open(&folder, 1).is_none());
        assert!(!folder.path().join("elsewhere").exists());
    }
}
