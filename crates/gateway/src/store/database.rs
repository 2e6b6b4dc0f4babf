//! One fjall database of a folder store, which proves at each start that it has all its commits.
//!
//! Fjall takes a damaged record for the end of its journal, deletes a keyspace that lacks a file, and replays whatever journals it
//! finds. So a damaged folder, or one that mixes two copies, would open with commits missing.
//!
//! Each commit therefore writes a *link*, and deletes that of the commit before. A database that has every commit up to its last has
//! one link beside its first. If any commits in between are missing, the link before them was never deleted.

use std::fs;
use std::path::Path;

use fjall::{CompressionType, Keyspace, KeyspaceCreateOptions, PersistMode, Snapshot};
use parking_lot::Mutex;

use crate::store::keys::{Key, Table, Writes};

/// Without any of these, fjall would begin anew and delete what is left.
const NEEDED_FILES: [&str; 3] = ["version", "keyspaces/0/current", "keyspaces/1/current"];

#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    /// It lacks something that it once had.
    #[error("{0}")]
    Damaged(String),
    #[error("another gateway is using it; only PostgreSQL can be shared")]
    Locked,
    #[error(transparent)]
    Io(#[from] std::io::Error),
}

/// Whether a file is at fault, and not the disk.
pub fn is_damage(error: &fjall::Error) -> bool {
    use std::io::ErrorKind::{InvalidData, NotFound, UnexpectedEof};
    match error {
        fjall::Error::Locked => false,
        fjall::Error::Io(error) | fjall::Error::Storage(fjall::LsmError::Io(error)) => {
            matches!(error.kind(), NotFound | InvalidData | UnexpectedEof)
        }
        _ => true,
    }
}

impl From<fjall::Error> for OpenError {
    fn from(error: fjall::Error) -> Self {
        let is_damage = is_damage(&error);
        match error {
            fjall::Error::Locked => Self::Locked,
            fjall::Error::Io(error) | fjall::Error::Storage(fjall::LsmError::Io(error)) if !is_damage => {
                Self::Io(error)
            }
            error => Self::Damaged(format!("a file is missing or cannot be decoded ({error})")),
        }
    }
}

pub struct Database {
    database: fjall::Database,
    pub keyspace: Keyspace,
    /// The link of the last commit. It is locked throughout a commit, as fjall's journal is.
    last: Mutex<Link>,
    /// This process's part of a link.
    run: u64,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Link {
    commits: u64,
    /// Random, so that no commit of one copy of a database passes for another's.
    run: u64,
}

impl Link {
    fn key(self) -> Key {
        Table::Links.key(&[&self.commits.to_be_bytes(), &self.run.to_be_bytes()])
    }

    fn of(key: &[u8]) -> Option<Self> {
        let (commits, run) = key.get(1..)?.split_first_chunk()?;
        Some(Self { commits: u64::from_be_bytes(*commits), run: u64::from_be_bytes(run.try_into().ok()?) })
    }
}

impl Database {
    /// Opens the database with this name, or makes it. It is damaged if it has fewer commits than it is `known` to have had.
    pub fn open(folder: &Path, name: &str, known: u64) -> Result<Self, OpenError> {
        let path = folder.join(name);
        if known == 0 && !path.try_exists()? {
            // Fjall cannot go on from a database that was half made.
            let draft = path.with_extension("new");
            remove_folder(&draft)?;
            drop(Self::recover(&draft, name, 0)?);
            fs::rename(&draft, &path)?;
            epochal_durable::sync_folder_of(&path)?;
        }
        for file in NEEDED_FILES {
            if !path.join(file).try_exists()? {
                return Err(OpenError::Damaged(format!("{name}/{file} is missing")));
            }
        }
        let spare = path.with_extension("journals");
        copy_journals(&path, &spare)?;
        let database = Self::recover(&path, name, known)?;
        remove_folder(&spare)?;
        Ok(database)
    }

    fn recover(path: &Path, name: &str, known: u64) -> Result<Self, OpenError> {
        // A journal is soon deleted, so it is not worth compressing.
        let builder = fjall::Database::builder(path).journal_compression(CompressionType::None);
        let database = builder.worker_threads(2).open()?;
        let keyspace = database.keyspace(name, KeyspaceCreateOptions::default)?;
        let links = keyspace.prefix(Table::Links.key(&[])).map(|row| Ok(Link::of(&row.key()?)));
        let first = Link::default();
        let last = match links.collect::<fjall::Result<Vec<_>>>()?[..] {
            // It is new, or of format 1, which had no links.
            [] if known == 0 => keyspace.insert(first.key(), []).map(|()| first)?,
            [Some(only)] if only == first => only,
            [Some(oldest), Some(last)] if oldest == first => last,
            _ => return Err(OpenError::Damaged(format!("{name}/ lacks some of its commits"))),
        };
        if last.commits < known {
            let has = last.commits;
            return Err(OpenError::Damaged(format!("{name}/ ends after {has} of its {known} commits")));
        }
        // Its last writer may have been killed between a write and its sync.
        database.persist(PersistMode::SyncAll)?;
        let run = getrandom::u64().expect("the system has randomness");
        Ok(Self { database, keyspace, last: last.into(), run })
    }

    /// Reads every row whose key begins so, since a checksum is tested only when its block is read.
    pub fn check(&self, prefix: &[u8]) -> Result<(), OpenError> {
        Ok(self.keyspace.prefix(prefix).try_for_each(|row| row.into_inner().map(drop))?)
    }

    pub fn snapshot(&self) -> Snapshot {
        self.database.snapshot()
    }

    /// Returns how many commits there now are. After a failure, fjall takes no more.
    pub fn commit(&self, writes: Writes, mode: PersistMode) -> fjall::Result<u64> {
        let mut batch = self.database.batch().durability(Some(mode));
        for (key, value) in writes {
            match value {
                Some(value) => batch.insert(&self.keyspace, key, value),
                None => batch.remove(&self.keyspace, key),
            }
        }
        let mut last = self.last.lock();
        let link = Link { commits: last.commits + 1, run: self.run };
        if last.commits > 0 {
            batch.remove(&self.keyspace, last.key());
        }
        batch.insert(&self.keyspace, link.key(), []);
        batch.commit()?;
        *last = link;
        Ok(link.commits)
    }
}

/// Fjall cuts a journal off at a damaged record, and the sound ones after it may be the only trace of an order. A copy that is there
/// already is from a start that failed, and stays.
fn copy_journals(database: &Path, spare: &Path) -> std::io::Result<()> {
    fs::create_dir_all(spare)?;
    for file in fs::read_dir(database)? {
        let name = file?.file_name();
        let copy = spare.join(&name);
        if copy.extension().is_some_and(|extension| extension == "jnl") && !copy.try_exists()? {
            fs::copy(database.join(name), spare.join("unfinished"))?;
            fs::rename(spare.join("unfinished"), copy)?;
        }
    }
    Ok(())
}

fn remove_folder(path: &Path) -> std::io::Result<()> {
    if path.try_exists()? { fs::remove_dir_all(path) } else { Ok(()) }
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use tempfile::TempDir;

    use super::*;

    const NAME: &str = "orders";

    fn shell(folder: &TempDir, script: &str) {
        assert!(Command::new("sh").args(["-ec", script]).current_dir(folder).status().unwrap().success());
    }

    /// Opens the database, and commits until it has this journal and no longer the one before.
    fn fill_until_journal(folder: &TempDir, nth: u32) {
        let database = Database::open(folder.path(), NAME, 0).unwrap();
        let has = |nth| folder.path().join(format!("{NAME}/{nth}.jnl")).exists();
        let mut noise = vec![0; 1 << 20];
        getrandom::fill(&mut noise).unwrap();
        while !has(nth) || has(nth - 1) {
            let value = if has(nth) { Vec::new() } else { noise.clone() };
            let writes = [(Table::Orders.at(getrandom::u64().unwrap()), Some(value))];
            database.commit(writes.into(), PersistMode::SyncData).unwrap();
        }
    }

    #[track_caller]
    fn complaint(folder: &TempDir) -> String {
        match Database::open(folder.path(), NAME, 0) {
            Err(OpenError::Damaged(why)) => why,
            other => panic!("{:?}", other.err()),
        }
    }

    #[test]
    fn an_old_copy_with_a_later_journal_is_refused_and_each_copy_opens_by_itself() {
        let folder = TempDir::new().unwrap();
        let database = Database::open(folder.path(), NAME, 0).unwrap();
        database.commit([(Table::Orders.at(0), Some(vec![1]))].into(), PersistMode::SyncData).unwrap();
        drop(database);
        shell(&folder, "cp -r orders old");
        fill_until_journal(&folder, 1);
        shell(&folder, "cp -r orders later");

        let unpacked_over = "cp -r later orders; cp -rT old orders";
        let copied_in_two_passes = "cp -r old orders; rm orders/*.jnl; cp later/*.jnl orders";
        for mixture in [unpacked_over, copied_in_two_passes] {
            shell(&folder, &format!("rm -rf orders*; {mixture}"));
            assert_eq!(complaint(&folder), "orders/ lacks some of its commits");
        }
        for copy in ["old", "later"] {
            shell(&folder, &format!("rm -rf orders*; cp -r {copy} orders"));
            let database = Database::open(folder.path(), NAME, 1).unwrap();
            assert!(database.keyspace.contains_key(Table::Orders.at(0)).unwrap());
        }
    }

    #[test]
    fn a_database_that_lacks_a_file_is_refused_and_is_whole_once_the_file_is_back() {
        let folder = TempDir::new().unwrap();
        fill_until_journal(&folder, 1);
        let rows = || Database::open(folder.path(), NAME, 0).unwrap().keyspace.len().unwrap();
        let before = rows();
        for file in NEEDED_FILES {
            shell(&folder, &format!("mv orders/{file} lost"));
            assert_eq!(complaint(&folder), format!("orders/{file} is missing"));
            shell(&folder, &format!("mv lost orders/{file}"));
        }
        assert_eq!(rows(), before);
    }

    #[test]
    fn a_database_that_was_half_made_is_made_again() {
        let folder = TempDir::new().unwrap();
        shell(&folder, "mkdir orders.new; touch orders.new/0.jnl orders.new/version");
        let database = Database::open(folder.path(), NAME, 0).unwrap();
        assert_eq!(database.commit(Writes::new(), PersistMode::Buffer).unwrap(), 1);
    }
}
