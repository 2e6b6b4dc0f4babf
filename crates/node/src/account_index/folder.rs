//! The index's files. Its runs are in `runs/`, and their names say what they cover, so no list of them can be lost or go stale.
//!
//! After a waiver an index may hold what the log no longer does. So what is given up is set aside, and is deleted only once the log
//! is known to have all that it was made from. The folder may be a disk that holds other things too, and no link is followed.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use epochal_protocol::NetworkId;
use epochal_storage::{Disk, FsDisk, Store};
use rustix::io::Errno;

use super::archiving::RunArchive;
use super::error::{IndexError, Result};
use super::run::{Extent, Run, Series};
use super::table::Sink;

const RUNS: &str = "runs";
/// The file that names the network for which the index was made.
const NETWORK: &str = "network";
/// A file has this prefix until it is whole and synced.
const UNFINISHED: &str = "unfinished-";
/// The first index that was set aside, and the latest. Keeping those between would let an index that keeps failing fill the disk.
const SET_ASIDE: [&str; 2] = ["set-aside-first", "set-aside-latest"];
/// It has single runs that were set aside.
const SET_ASIDE_RUNS: &str = "set-aside-runs";
/// It exists while an index's files are being moved.
const MOVING: &str = "setting-aside";

/// The folder of the runs.
pub struct RunFolder {
    index: PathBuf,
    disk: FsDisk,
    pub archive: Option<Arc<RunArchive>>,
}

impl RunFolder {
    /// Opens it within the index's folder, and clears up after a crash.
    pub fn open(index: &Path, archive: Option<Arc<RunArchive>>) -> Result<Self> {
        if index.join(MOVING).try_exists()? {
            set_store_aside(index)?;
        }
        let disk = FsDisk::open(index.join(RUNS))?;
        disk.list()?
            .iter()
            .filter(|name| name.starts_with(UNFINISHED))
            .try_for_each(|name| disk.remove(name))?;
        Ok(Self { index: index.into(), disk, archive })
    }

    pub fn names(&self, series: Series) -> Result<Vec<String>> {
        Ok(self.disk.list()?.into_iter().filter(|name| name.starts_with(series.prefix())).collect())
    }

    pub fn run(&self, name: &str) -> Result<Run> {
        let file = self.disk.open(name).map_err(|error| IndexError::Unreadable(name.into(), error))?;
        let file = file.ok_or_else(|| IndexError::Damaged(name.into()))?;
        Run::open(name.into(), (file, &self.index.join(RUNS).join(name)), self.archive.as_ref())
    }

    /// The stubs whose objects the archive does not list.
    pub fn orphaned_stubs(&self) -> Result<Vec<String>> {
        let Some(archive) = &self.archive else { return Ok(Vec::new()) };
        let (listed, mut names) = (archive.list()?, self.names(Series::Log)?);
        let object = |name: &str| self.run(name).ok()?.object();
        names.retain(|name| object(name).is_some_and(|object| !object.is_among(name, &listed)));
        Ok(names)
    }

    /// Sets the index aside if it was made for another network. The log could not show that until it was as long as the runs.
    pub fn claim(index: &Path, network: NetworkId) -> Result<()> {
        let (path, ours) = (index.join(NETWORK), network.to_string());
        match fs::read(&path) {
            Ok(theirs) if theirs == ours.as_bytes() => return Ok(()),
            // A note that is damaged shows nothing.
            Ok(theirs) if String::from_utf8_lossy(&theirs).parse::<NetworkId>().is_ok() => {
                tracing::warn!(folder = %index.display(), "the index is of another network, and is set aside");
                set_store_aside(index)?;
            }
            _ => {}
        }
        Ok(fs::write(path, ours)?)
    }

    /// Has a run written to a file. When this returns, the file would outlive a power loss.
    pub fn file(&self, extent: &Extent, write: impl FnOnce(Sink) -> Result<Run>) -> Result<Run> {
        let unfinished = format!("{UNFINISHED}{}", extent.name());
        let written = write(Sink::into_file(self.disk.create(&unfinished)?));
        let run = written.inspect_err(|_| _ = self.disk.remove(&unfinished))?;
        self.disk.rename(&unfinished, &extent.name())?;
        self.disk.sync_dir()?;
        Ok(run)
    }

    pub fn delete(&self, name: &str) -> Result<()> {
        Ok(self.disk.remove(name)?)
    }

    /// Takes a run away. It is kept aside if the node's history has a gap, since it may then be the only record of some entries.
    pub fn discard(&self, name: &str, store: &Store) -> Result<()> {
        let (path, aside) = (self.index.join(RUNS).join(name), self.index.join(SET_ASIDE_RUNS));
        if store.gaps().is_empty() && store.lost().is_empty() || !path.exists() {
            return self.delete(name);
        }
        Ok(fs::create_dir_all(&aside).and_then(|()| fs::rename(path, aside.join(name)))?)
    }

    /// Whether a run cannot be read although the disk works. It reads all of the run.
    pub fn has_bad_sector(&self, name: &str) -> bool {
        let probe = format!("{UNFINISHED}probe");
        let is_written =
            self.disk.create(&probe).and_then(|file| file.write_at(0, &[1]).and_then(|()| file.sync()));
        is_written.is_ok()
            && fails_alone(|| self.read_through(name).is_ok(), || self.read_through(&probe).is_ok())
    }

    /// A file that cannot be opened, as for want of descriptors or rights, shows no bad sector.
    fn read_through(&self, name: &str) -> io::Result<()> {
        let (Ok(Some(file)), mut buffer) = (self.disk.open(name), vec![0; 1 << 20]) else { return Ok(()) };
        (0..file.size()?).step_by(buffer.len()).try_for_each(|offset| file.read_at(offset, &mut buffer))
    }
}

/// Whether one file fails both before and after another is read. A disk that fails altogether may
/// come back whole.
fn fails_alone(is_readable: impl Fn() -> bool, is_other_readable: impl Fn() -> bool) -> bool {
    !is_readable() && is_other_readable() && !is_readable()
}

/// Whether the key-value store of an earlier release takes this for one of its journals.
pub fn is_journal(path: &Path) -> bool {
    path.extension().is_some_and(|it| it.eq_ignore_ascii_case("jnl"))
}

/// What has the names that the index of an earlier release uses.
fn parts_of_old_store(folder: &Path) -> io::Result<Vec<PathBuf>> {
    let mut paths = fs::read_dir(folder)?.map(|found| Ok(found?.path())).collect::<io::Result<Vec<_>>>()?;
    paths.retain(|path| {
        is_journal(path) || ["keyspaces", "lock", "version"].iter().any(|name| path.ends_with(name))
    });
    Ok(paths)
}

/// Moves the whole index into a folder within its own.
pub fn set_store_aside(folder: &Path) -> io::Result<()> {
    let runs = Some(folder.join(RUNS)).filter(|runs| runs.exists());
    set_aside(folder, parts_of_old_store(folder)?.into_iter().chain(runs))
}

/// The same with only the index of an earlier release.
pub fn set_old_store_aside(folder: &Path) -> io::Result<()> {
    set_aside(folder, parts_of_old_store(folder)?.into_iter())
}

fn set_aside(folder: &Path, parts: impl Iterator<Item = PathBuf>) -> io::Result<()> {
    let moving = folder.join(MOVING);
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

/// Deletes all that was set aside, and the index of an earlier release.
pub fn delete_leftovers(folder: &Path) -> io::Result<()> {
    // It is moved first, so that no half of it is ever opened.
    if !parts_of_old_store(folder)?.is_empty() {
        set_old_store_aside(folder)?;
    }
    SET_ASIDE.iter().chain([&SET_ASIDE_RUNS]).try_for_each(|name| delete(&folder.join(name)))
}

fn delete(folder: &Path) -> io::Result<()> {
    if folder.try_exists()? { fs::remove_dir_all(folder) } else { Ok(()) }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[test]
    fn no_outage_of_the_whole_disk_is_a_bad_sector_whenever_it_begins_and_ends() {
        for (from, until) in (0..4).flat_map(|from| (from..4).map(move |until| (from, until))) {
            let reads = Cell::new(0);
            let read = || !(from..until).contains(&reads.replace(reads.get() + 1));
            assert!(!fails_alone(read, read));
        }
        assert!(fails_alone(|| false, || true));
    }

    #[test]
    fn the_first_store_and_the_latest_are_kept_whole_though_a_move_is_cut_short() {
        let folder = tempfile::tempdir().unwrap();
        let path = |name: &str| folder.path().join(name);
        fs::create_dir(path(MOVING)).unwrap();
        ["setting-aside/0.jnl", "version"].iter().for_each(|name| fs::write(path(name), "a").unwrap());
        RunFolder::open(folder.path(), None).unwrap();
        for store in ["b", "c"] {
            fs::write(path("version"), store).unwrap();
            set_store_aside(folder.path()).unwrap();
        }
        let kept = ["set-aside-first/0.jnl", "set-aside-first/version", "set-aside-latest/version"];
        assert_eq!(kept.map(|name| fs::read_to_string(path(name)).unwrap()), ["a", "a", "c"]);
    }

    #[test]
    fn clearing_up_deletes_nothing_else_that_is_on_the_disk_or_behind_a_link() {
        let [folder, elsewhere] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let path = |name: &str| folder.path().join(name);
        ["archive", "keyspaces", "lost+found", RUNS]
            .iter()
            .for_each(|name| fs::create_dir(path(name)).unwrap());
        let others =
            [path("archive/log"), path("backup.tar"), path("lost+found/1"), elsewhere.path().join("log")];
        others.iter().for_each(|path| fs::write(path, "kept").unwrap());
        for link in ["keyspaces/old", "7.jnl", "runs/log-1"] {
            std::os::unix::fs::symlink(&elsewhere, path(link)).unwrap();
        }
        set_store_aside(folder.path()).and_then(|()| delete_leftovers(folder.path())).unwrap();
        assert!(others.iter().all(|path| path.exists()) && fs::read_dir(&folder).unwrap().count() == 3);
    }
}
