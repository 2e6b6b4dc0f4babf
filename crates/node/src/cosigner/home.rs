//! A cosigner's directory: `cosigner.toml`, `cosigner.key`, `keys/` and `lock`. It must never be backed up or restored.

use std::io::ErrorKind;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use epochal_consensus::cosigning::Cosigner;
use epochal_protocol::{PublicKey, SecretKey};
use epochal_storage::{CosignerFolder, Disk, FsDisk};
use serde::{Deserialize, Serialize};

use crate::home::{create_private, lock_folder, read_text, replace};
use crate::{Error, HomeLock, LogFormat, PairingFile, Result, read_key, write_key};

/// The path of a cosigner's directory, with the operations on it.
#[derive(Clone, Debug)]
pub struct CosignerHome {
    path: PathBuf,
}

/// The settings in `cosigner.toml`.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CosignerConfig {
    /// Where the node connects.
    pub listen: SocketAddr,
    /// Metrics and health. It has no TLS.
    pub admin_listen: Option<SocketAddr>,
    /// The key that the node must prove. Its secret is in the pairing file.
    pub node_link_key: PublicKey,
    /// How log lines are written.
    #[serde(default)]
    pub log_format: LogFormat,
}

/// A cosigner with its files, which no other process can open meanwhile.
pub(super) struct Opened {
    pub cosigner: Cosigner,
    pub folder: CosignerFolder,
    pub lock: HomeLock,
}

impl CosignerHome {
    /// Names a directory, without touching the disk.
    pub fn at(path: impl Into<PathBuf>) -> Self {
        Self { path: path.into() }
    }

    /// The directory itself.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// The halves of the voting keys, and the copy of the signing record.
    pub fn keys(&self) -> PathBuf {
        self.path.join("keys")
    }

    /// The path of `cosigner.toml`.
    pub fn config_file(&self) -> PathBuf {
        self.path.join("cosigner.toml")
    }

    fn key_file(&self) -> PathBuf {
        self.path.join("cosigner.key")
    }

    /// Creates a cosigner that its node will dial at `address`, and returns what that node needs. The directory must be
    /// new or empty.
    pub fn create(
        &self,
        address: &str,
        listen: SocketAddr,
        admin_listen: Option<SocketAddr>,
    ) -> Result<PairingFile> {
        create_private(&self.path)?;
        let mut files = self.path.read_dir().map_err(Error::file("read", &self.path))?.flatten();
        if files.any(|file| file.file_name() != "lost+found") {
            return Err(Error::bad_file(&self.path, "it is not empty; a new cosigner needs a new folder"));
        }
        let key = SecretKey::generate(&mut crate::rng());
        write_key(self.key_file(), &key)?;
        let file = PairingFile::new(address, key.public());
        let (node_link_key, log_format) = (file.link_key().public(), LogFormat::default());
        self.set_config(&CosignerConfig { listen, admin_listen, node_link_key, log_format }).map(|()| file)
    }

    /// Reads `cosigner.toml`.
    pub fn config(&self) -> Result<CosignerConfig> {
        let path = self.config_file();
        match read_text(&path) {
            Ok(text) => toml::from_str(&text).map_err(|flaw| Error::bad_file(&path, flaw)),
            Err(error) if error.kind() == ErrorKind::NotFound => Err(Error::bad_file(
                &self.path,
                "it has no cosigner.toml; check the path, or run `epochal cosigner init`",
            )),
            Err(error) => Err(Error::file("read", &path)(error)),
        }
    }

    /// Replaces `cosigner.toml`.
    pub fn set_config(&self, config: &CosignerConfig) -> Result<()> {
        let path = self.config_file();
        replace(&path, toml::to_string(config).map_err(|flaw| Error::bad_file(&path, flaw))?.as_bytes())
    }

    pub(super) fn key(&self) -> Result<SecretKey> {
        read_key(self.key_file())
    }

    /// `watch` may have the disk report its syncs.
    pub(super) fn open(&self, watch: impl FnOnce(FsDisk) -> FsDisk) -> Result<Opened> {
        let (key, lock, keys) = (self.key()?, lock_folder(&self.path)?, self.keys());
        create_private(&keys)?;
        let disk: &dyn Disk = &watch(FsDisk::open(&keys).map_err(Error::file("open", &keys))?);
        let (folder, saved) = CosignerFolder::open(disk)?;
        Ok(Opened { cosigner: Cosigner::new(key, saved, crate::rng(), crate::entropy), folder, lock })
    }
}
