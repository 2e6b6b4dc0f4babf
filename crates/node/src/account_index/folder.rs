//! The files of the index's store, which are set aside to make room for a new one.
//!
//! After a waiver a store may hold what the log no longer does, so nothing here deletes the first that was set aside until the
//! caller knows that it can be built again. The folder may be a disk that holds other things too, and no link is followed.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use rustix::io::Errno;

/// The first store that was set aside, and the latest. Keeping those between would let an index that keeps failing fill the disk.
const SET_ASIDE: [&str; 2] = ["set-aside-first", "set-aside-latest"];
/// It exists while a store's files are being moved.
const MOVING: &str = "setting-aside";

/// Whether the key-value store takes this for one of its journals.
pub fn is_journal(path: &Path) -> bool {
    path.extension().is_some_and(|it| it.eq_ignore_ascii_case("jnl"))
}

fn paths_in(folder: &Path) -> io::Result<Vec<PathBuf>> {
    fs::read_dir(folder)?.map(|found| Ok(found?.path())).collect()
}

/// What has the names that the key-value store uses.
fn parts_of_store(folder: &Path) -> io::Result<Vec<PathBuf>> {
    let mut paths = paths_in(folder)?;
    paths.retain(|path| {
        is_journal(path) || ["keyspaces", "lock", "version"].iter().any(|name| path.ends_with(name))
    });
    Ok(paths)
}

/// Moves the store into a folder within its own.
pub fn set_store_aside(folder: &Path) -> io::Result<()> {
    let (parts, moving) = (parts_of_store(folder)?, folder.join(MOVING));
    fs::create_dir_all(&moving)?;
    for part in parts {
        fs::rename(&part, moving.join(part.file_name().expect("it was listed")))?;
    }
    let [first, latest] = SET_ASIDE.map(|name| folder.join(name));
    match fs::rename(&moving, first) {
        Err(error) if matches!(Errno::from_io_error(&error), Some(Errno::NOTEMPTY | Errno::EXIST)) => {
            delete(&latest).and_then(|()| fs::rename(moving, latest))
        }
        moved => moved,
    }
}

/// Finishes a move that was cut short, so that no half of a store is opened.
pub fn finish_setting_aside(folder: &Path) -> io::Result<()> {
    if folder.join(MOVING).try_exists()? { set_store_aside(folder) } else { Ok(()) }
}

/// Whether any store has been set aside.
pub fn has_set_aside(folder: &Path) -> bool {
    SET_ASIDE.iter().any(|name| folder.join(name).exists())
}

/// Deletes the stores that were set aside.
pub fn delete_set_aside(folder: &Path) -> io::Result<()> {
    SET_ASIDE.iter().try_for_each(|name| delete(&folder.join(name)))
}

fn delete(folder: &Path) -> io::Result<()> {
    if folder.try_exists()? { fs::remove_dir_all(folder) } else { Ok(()) }
}

/// Whether a file of the store cannot be read although the disk works. It reads all of the store.
pub fn has_bad_sector(folder: &Path) -> bool {
    let (mut unvisited, mut paths) = (parts_of_store(folder).unwrap_or_default(), Vec::new());
    while let Some(path) = unvisited.pop() {
        match path.symlink_metadata() {
            Ok(found) if found.is_dir() => match paths_in(&path) {
                Ok(within) => unvisited.extend(within),
                Err(_) => paths.push(path),
            },
            Ok(found) if !found.is_file() || found.len() == 0 => {}
            _ => paths.push(path),
        }
    }
    fails_alone(&paths, |path| read_through(path).is_ok())
}

/// Whether one of these fails both before and after another is read. A disk that fails altogether may come back whole.
fn fails_alone<T>(all: &[T], mut is_readable: impl FnMut(&T) -> bool) -> bool {
    let (good, bad): (Vec<_>, Vec<_>) = all.iter().partition(|each| is_readable(each));
    !bad.is_empty() && good.into_iter().any(&mut is_readable) && !bad.into_iter().all(is_readable)
}

fn read_through(path: &Path) -> io::Result<()> {
    let (file, mut buffer, mut offset) = (File::open(path)?, vec![0; 1 << 20], 0);
    loop {
        match file.read_at(&mut buffer, offset)? {
            0 => return Ok(()),
            count => offset += count as u64,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_outage_of_the_whole_disk_is_a_bad_sector_whenever_it_begins_and_ends() {
        for (from, until) in (0..12).flat_map(|from| (from..12).map(move |until| (from, until))) {
            let mut reads = 0..;
            assert!(!fails_alone(&[(); 4], |()| !(from..until).contains(&reads.next().unwrap())));
        }
        (0..4).for_each(|bad| assert!(fails_alone(&[0, 1, 2, 3], |&file| file != bad)));
    }

    #[test]
    fn the_first_store_and_the_latest_are_kept_whole_though_a_move_is_cut_short() {
        let folder = tempfile::tempdir().unwrap();
        let path = |name: &str| folder.path().join(name);
        fs::create_dir(path(MOVING)).unwrap();
        ["setting-aside/0.jnl", "version"].iter().for_each(|name| fs::write(path(name), "a").unwrap());
        finish_setting_aside(folder.path()).unwrap();
        for store in ["b", "c"] {
            fs::write(path("version"), store).unwrap();
            set_store_aside(folder.path()).unwrap();
        }
        let kept = ["set-aside-first/0.jnl", "set-aside-first/version", "set-aside-latest/version"];
        assert_eq!(kept.map(|name| fs::read_to_string(path(name)).unwrap()), ["a", "a", "c"]);
    }
}
