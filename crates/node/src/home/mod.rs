//! A node's directory, called its home: `config.toml`, `node.key`, `cosigner.pairing`, `trusted.checkpoint`, `keys/`,
//! `data/`, `access.log`, `credentials.json`, `lock` and `config.applied`.
//!
//! This module owns the layout. Files are replaced atomically, and whatever changes `data/` or `keys/` holds the lock.

pub(crate) mod chain;
pub mod config;
pub mod credential;
pub mod data;
pub mod import;
pub mod key_file;
pub(crate) mod origin;
pub mod pairing;
pub mod renewal;
mod trust;

use std::fs::{self, File, TryLockError};
use std::io::{ErrorKind, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use epochal_consensus::Keyring;
use epochal_durable::sync_folder_of;
use epochal_ledger::Genesis;
use epochal_protocol::{CertifiedCheckpoint, Checkpoint, QuorumSignature, SecretKey, VotingSecret};
use epochal_storage::{Disk, FsDisk, Store, StoreError};
use sha2::{Digest, Sha256};

use crate::home::import::Import;
use crate::{Config, Error, Grant, Result, read_key, write_key};

/// A folder in `data/`, for as long as the files there are being set aside.
const MOVING: &str = "conflict.unfinished";
/// How long the lock is waited for, if its holder is only looking whether a node runs.
const PROBE_PATIENCE: Duration = Duration::from_secs(10);

/// The path of a node's directory, with the operations on it.
#[derive(Clone, Debug)]
pub struct Home {
    path: PathBuf,
}

/// The exclusive lock on a home.
#[derive(Debug)]
pub struct HomeLock(File);

/// Closing the file is not enough. A child that any thread has forked shares the lock until it calls `exec`.
impl Drop for HomeLock {
    fn drop(&mut self) {
        _ = self.0.unlock();
    }
}

/// A file that a person may have saved or edited.
pub(crate) fn read_text(path: &Path) -> std::io::Result<String> {
    Ok(epochal_input::text(&fs::read(path)?)?.into())
}

impl Home {
    /// Names a home, without touching the disk.
    pub fn at(path: impl Into<PathBuf>) -> Self {
        Self { path: path.into() }
    }

    /// The directory itself.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// The log and the state. It holds no secrets, and can be synced again from peers.
    pub fn data(&self) -> PathBuf {
        self.path.join("data")
    }

    /// The voting keys and the signing record. It must never be backed up or restored.
    pub fn keys(&self) -> PathBuf {
        self.path.join("keys")
    }

    /// The path of `config.toml`.
    pub fn config_file(&self) -> PathBuf {
        self.path.join("config.toml")
    }

    /// The log of reads of other banks' accounts and payments.
    pub fn access_log(&self) -> PathBuf {
        self.path.join("access.log")
    }

    /// The latest credentials and expelled members that the node has seen on the ledger.
    pub(crate) fn roster_file(&self) -> PathBuf {
        self.path.join("roster.json")
    }

    /// What the node has seen the ledger say of the config's credentials.
    pub(crate) fn revocations_file(&self) -> PathBuf {
        self.path.join("credentials.json")
    }

    pub(crate) fn key_file(&self) -> PathBuf {
        self.path.join("node.key")
    }

    fn trusted_file(&self) -> PathBuf {
        self.path.join("trusted.checkpoint")
    }

    /// Creates the directory, with its config and node key. Fails if there is a home here already.
    pub fn create(&self, config: &Config, node_key: &SecretKey) -> Result<()> {
        create_private(&self.path)?;
        write_key(self.key_file(), node_key)?;
        self.set_config(config)
    }

    /// Reads the key that identifies this node to its peers.
    pub fn node_key(&self) -> Result<SecretKey> {
        read_key(self.key_file())
    }

    /// Reads and validates `config.toml`.
    pub fn config(&self) -> Result<Config> {
        let path = self.config_file();
        match read_text(&path) {
            Ok(text) => Config::parse(&text).map_err(|flaw| Error::bad_file(&path, flaw)),
            Err(error) if error.kind() == ErrorKind::NotFound => Err(Error::NoHome(self.path.clone())),
            Err(error) => Err(Error::file("read", &path)(error)),
        }
    }

    /// Replaces `config.toml`, and so loses its comments.
    pub fn set_config(&self, config: &Config) -> Result<()> {
        let path = self.config_file();
        replace(&path, toml::to_string(config).map_err(|flaw| Error::bad_file(&path, flaw))?.as_bytes())
    }

    /// Lists a credential in `config.toml`, in place of any with that name, or removes it if `grant` is `None`. It
    /// refuses a token that another name lists, and keeps the file's comments.
    /// A running node [applies](Self::has_applied_config) it within two seconds.
    pub fn set_credential(&self, name: &str, grant: Option<Grant>) -> Result<()> {
        self.edit_config(|path, text, config| credential::edit(path, text, &config.credentials, name, grant))
    }

    /// Makes `config.toml` these settings below a remark, beside the credentials and the seeds that it has. It says whether that changed it.
    pub fn set_settings(&self, remark: &str, settings: toml::Table) -> Result<bool> {
        let merged = |path: &Path, old: &str| {
            let mut all: toml::Table = old.parse().map_err(|flaw| Error::bad_file(path, flaw))?;
            all.retain(|name, _| ["credentials", "seeds"].contains(&name));
            all.extend(settings.clone());
            let text = format!("# {remark}\n{all}");
            Config::parse(&text).map_err(|flaw| Error::bad_file(path, flaw))?;
            Ok::<_, Error>((old.parse() != Ok(all)).then_some(text))
        };
        let path = self.config_file();
        if merged(&path, &read_text(&path).map_err(Error::file("read", &path))?)?.is_none() {
            return Ok(false);
        }
        self.edit_config(|path, old, _| Ok(merged(path, old)?.unwrap_or_else(|| old.into()))).map(|()| true)
    }

    /// Replaces the text of `config.toml` with what `edit` makes of its path, its text and its settings.
    fn edit_config(&self, edit: impl FnOnce(&Path, &str, Config) -> Result<String>) -> Result<()> {
        self.config()?;
        // Two edits at once could otherwise undo a revocation.
        let folder = File::open(&self.path).map_err(Error::file("open", &self.path))?;
        folder.lock().map_err(Error::file("lock", &self.path))?;
        let path = self.config_file();
        let text = read_text(&path).map_err(Error::file("read", &path))?;
        let config = Config::parse(&text).map_err(|flaw| Error::bad_file(&path, flaw))?;
        replace(&path, edit(&path, &text, config)?.as_bytes())
    }

    /// Whether the running node has loaded the credentials of `config.toml` as it is now. It is `None` if no node runs.
    pub fn has_applied_config(&self) -> Option<bool> {
        // The lock file is not created here, since this may run as another user than the node.
        let Err(TryLockError::WouldBlock) = File::open(self.path.join("lock")).ok()?.try_lock_shared() else {
            return None;
        };
        let digest = fs::read(self.config_file()).map(Sha256::digest);
        Some(
            digest
                .is_ok_and(|digest| fs::read(self.applied_file()).is_ok_and(|applied| applied == digest[..])),
        )
    }

    /// Holds the SHA-256 of the config whose credentials the node last loaded.
    pub(crate) fn applied_file(&self) -> PathBuf {
        self.path.join("config.applied")
    }

    /// Initialises a founding validator: builds the genesis state, stores its first voting key, and trusts genesis.
    pub fn found(
        &self,
        genesis: &Genesis,
        import: Option<Import>,
        voting_key: VotingSecret,
    ) -> Result<Checkpoint> {
        let keys = (self.node_key()?.public(), voting_key.public());
        if !genesis.founders.iter().any(|founder| (founder.node_key, founder.voting_key) == keys) {
            return Err(Error::NotAFounder);
        }
        let _lock = self.lock()?;
        // Founding again would pair a key that may have voted with a blank signing record.
        if self.trusted_file().exists() {
            return Err(Error::bad_file(&self.path, "this home has a network already; use a new one"));
        }
        let (data, keys) = self.disks()?;
        let (keyring, marker) = (Store::read_keyring(&*keys)?, self.path.join("founding.unfinished"));
        let checkpoint = match keyring {
            // An earlier run was cut short once all but the trust was on disk. Its signing record stays.
            Some(keyring) if !marker.exists() => {
                let rows = import
                    .into_iter()
                    .flat_map(Import::items)
                    .map(|row| row.map_err(|why| StoreError::Import(why.to_string())));
                let checkpoint = genesis.build(rows, |_, _, _| Ok(()))?;
                if keyring.checkpoint().checkpoint != checkpoint {
                    return Err(StoreError::NotEmpty.into());
                }
                checkpoint
            }
            _ => {
                clear_remains(&marker, &*data, &*keys).map_err(Error::file("clear", &self.data()))?;
                let checkpoint = found_state(data, genesis, import)?;
                let (keyring, record) = Keyring::founding(checkpoint.clone(), voting_key);
                Store::init_keys(keys, &keyring, &record)?;
                _ = fs::remove_file(&marker);
                sync_folder_of(&marker).map_err(Error::file("remove", &marker))?;
                checkpoint
            }
        };
        self.trust(&CertifiedCheckpoint { checkpoint: checkpoint.clone(), quorum: QuorumSignature::NONE })?;
        Ok(checkpoint)
    }

    /// Takes an exclusive lock on the home. It lasts until it is dropped or the process ends.
    pub(crate) fn lock(&self) -> Result<HomeLock> {
        lock_folder(&self.path)
    }

    /// Keeps a node from starting, for a command that only reads, and so must work on a read-only disk. It gives no lock if
    /// the file is missing and cannot be made, since no node is running then.
    pub(crate) fn lock_to_read(&self) -> Result<Option<HomeLock>> {
        let path = self.path.join("lock");
        let file = match File::options().read(true).custom_flags(libc::O_NOFOLLOW).open(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => match self.lock() {
                Err(error @ Error::HomeInUse(_)) => return Err(error),
                lock => return Ok(lock.ok()),
            },
            file => file.map_err(Error::file("open", &path))?,
        };
        match file.try_lock_shared() {
            Ok(()) => Ok(Some(HomeLock(file))),
            Err(TryLockError::WouldBlock) => Err(Error::HomeInUse(self.path.clone())),
            Err(TryLockError::Error(error)) => Err(Error::file("lock", &path)(error)),
        }
    }

    /// Opens `data/` and `keys/`, in that order. Either is created empty if it has been lost.
    pub(crate) fn disks(&self) -> Result<(Arc<dyn Disk>, Arc<dyn Disk>)> {
        let (data, keys) = self.folders()?;
        Ok((Arc::new(data), Arc::new(keys)))
    }

    /// Like [`Self::disks`], for a caller that has more to set on them.
    pub(crate) fn folders(&self) -> Result<(FsDisk, FsDisk)> {
        let open = |path: PathBuf| -> Result<FsDisk> {
            create_private(&path)?;
            FsDisk::open(&path).map_err(Error::file("open", &path))
        };
        self.finish_setting_aside()?;
        Ok((open(self.data())?, open(self.keys())?))
    }

    /// Moves the files of `data/` into [`MOVING`], if that is there, and gives it its final name. So a move that was cut
    /// short is finished before anything opens half of the data.
    fn finish_setting_aside(&self) -> Result<Option<PathBuf>> {
        let (data, moving) = (self.data(), self.data().join(MOVING));
        if !moving.exists() {
            return Ok(None);
        }
        let folder = (1..).map(|nth| data.join(format!("conflict-{nth}"))).find(|folder| !folder.exists());
        let folder = folder.expect("some name is free");
        let finish = || {
            FsDisk::open(&data)?
                .list()?
                .iter()
                .try_for_each(|name| fs::rename(data.join(name), moving.join(name)))?;
            File::open(&moving)?.sync_all()?;
            sync_folder_of(&moving)?;
            fs::rename(&moving, &folder)?;
            sync_folder_of(&folder)
        };
        finish().map_err(Error::file("create", &folder))?;
        Ok(Some(folder))
    }
}

/// Takes the lock of a node's or a cosigner's directory.
pub(crate) fn lock_folder(folder: &Path) -> Result<HomeLock> {
    let path = folder.join("lock");
    let file = File::options().append(true).create(true).custom_flags(libc::O_NOFOLLOW).open(&path);
    let file = file.map_err(Error::file("create", &path))?;
    let began = Instant::now();
    loop {
        match file.try_lock() {
            Ok(()) => return Ok(HomeLock(file)),
            // A shared lock is that of `has_applied_config`, which only looks.
            Err(TryLockError::WouldBlock)
                if began.elapsed() < PROBE_PATIENCE && file.try_lock_shared().is_ok() =>
            {
                file.unlock().map_err(Error::file("lock", &path))?;
                std::thread::sleep(PROBE_PATIENCE / 1000);
            }
            Err(TryLockError::WouldBlock) => return Err(Error::HomeInUse(folder.into())),
            Err(TryLockError::Error(error)) => return Err(Error::file("lock", &path)(error)),
        }
    }
}

/// Empties the folders if a founding that was cut short has filled them. `marker` exists from when a founding finds them
/// empty until it has filled them, and no node can run meanwhile, for want of a trust anchor.
fn clear_remains(marker: &Path, data: &dyn Disk, keys: &dyn Disk) -> std::io::Result<()> {
    if marker.exists() {
        Store::erase_keys(keys).map_err(std::io::Error::other)?;
        data.list()?.iter().try_for_each(|name| data.remove(name))?;
        data.sync_dir()
    } else if data.list()?.is_empty() {
        File::create_new(marker).and_then(|_| sync_folder_of(marker))
    } else {
        Ok(())
    }
}

fn found_state(data: Arc<dyn Disk>, genesis: &Genesis, import: Option<Import>) -> Result<Checkpoint> {
    // The store takes only its own error type, so the error for a bad row is kept here and returned in its place.
    let mut bad_row = None;
    let accounts = import
        .into_iter()
        .flat_map(Import::items)
        .map(|row| row.map_err(|error| StoreError::Import(bad_row.insert(error).to_string())));
    let founded = Store::init(data, genesis, accounts);
    bad_row.map_or(founded.map_err(Error::from), Err)
}

pub(crate) fn create_private(path: &Path) -> Result<()> {
    epochal_durable::create_private_folder(path).map_err(Error::file("create", path))
}

/// Replaces a file atomically: a power loss leaves the old content or the new.
pub(crate) fn replace(path: &Path, content: &[u8]) -> Result<()> {
    let draft = path.with_added_extension("new");
    let write = || {
        // A draft that is there already may be a link to any file.
        _ = fs::remove_file(&draft);
        // A config may hold an archive's secrets, and a home that was there already may be open to all.
        let mut file = File::options().write(true).create_new(true).mode(0o600).open(&draft)?;
        // When root edits a home, the node's own user must still be able to read the file.
        if let Some(old) = fs::symlink_metadata(path).ok().filter(fs::Metadata::is_file) {
            _ = std::os::unix::fs::fchown(&file, Some(old.uid()), Some(old.gid()));
            file.set_permissions(old.permissions())?;
        }
        file.write_all(content)?;
        file.sync_all()?;
        fs::rename(&draft, path)?;
        sync_folder_of(path)
    };
    write().map_err(Error::file("write", path))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lock_ends_when_it_is_dropped_though_a_forked_child_has_its_descriptor() {
        let folder = tempfile::tempdir().unwrap();
        let home = Home::at(folder.path());
        let lock = home.lock().unwrap();
        let _inherited = lock.0.try_clone().unwrap();
        assert!(matches!(home.lock(), Err(Error::HomeInUse(_))));
        drop(lock);
        home.lock().unwrap();
    }

    #[test]
    fn a_command_that_looks_whether_a_node_runs_does_not_keep_one_from_starting() {
        let folder = tempfile::tempdir().unwrap();
        let probe = File::create(folder.path().join("lock")).unwrap();
        probe.lock_shared().unwrap();
        std::thread::scope(|scope| {
            let start = scope.spawn(|| Home::at(folder.path()).lock());
            std::thread::sleep(Duration::from_millis(300));
            probe.unlock().unwrap();
            start.join().unwrap().unwrap();
        });
    }
}
