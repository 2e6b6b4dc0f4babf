//! The highest position that commands with one trust file have verified. No later command reads from before it.
//!
//! Any number of commands may run at once, and be killed at any instant. So the file is merged under a lock, and
//! replaced by a rename.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use epochal_client::Seen;
use epochal_protocol::{Epoch, LightClient, NetworkId, Position};

use crate::files;

pub struct SeenFile {
    path: PathBuf,
    network: NetworkId,
}

impl SeenFile {
    pub fn beside(trust_file: &Path, network: NetworkId) -> Self {
        Self { path: trust_file.with_extension("seen"), network }
    }

    pub fn read(&self) -> Result<Seen> {
        let read = || match fs::read(&self.path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(Seen::default()),
            bytes => {
                let (network, epoch, position): (NetworkId, Epoch, Position) =
                    serde_json::from_slice(&bytes?)?;
                anyhow::Ok(if network == self.network { Seen { epoch, position } } else { Seen::default() })
            }
        };
        read().with_context(|| {
            format!(
                "cannot read {}; without it, a read could be older than an earlier one",
                self.path.display()
            )
        })
    }

    pub fn raise(&self, seen: Seen) -> Result<()> {
        if seen <= self.read()? {
            return Ok(());
        }
        self.update(|saved| saved.max(seen))
    }

    /// After a renewal of trust, forgets what was seen beyond its latest checkpoint, unless the old trust had that
    /// checkpoint too. It may have been part of a rival history, and no true node would ever reach it.
    pub fn renew(&self, old: Option<&LightClient>, new: &LightClient) -> Result<()> {
        let latest = new.latest();
        // A command that was given a digest may have followed checkpoints that the old trust never heard of.
        let is_of_old_trust =
            |old: &LightClient| !self.read().is_ok_and(|saved| saved.epoch > old.latest().epoch().next());
        if old.is_some_and(|old| old.known(latest.epoch()) == Some(latest) && is_of_old_trust(old)) {
            return Ok(());
        }
        self.update(|saved| saved.min(Seen { epoch: latest.epoch(), position: latest.ledger_head.position }))
    }

    fn update(&self, change: impl FnOnce(Seen) -> Seen) -> Result<()> {
        let update = || {
            // The file itself is replaced, so the lock is on its folder.
            let folder = File::open(files::folder_of(&self.path))?;
            folder.lock()?;
            let Seen { epoch, position } = change(self.read()?);
            let draft = self.path.with_extension("seen.new");
            // A command that was killed may have left one.
            let _ = fs::remove_file(&draft);
            files::create_json(&draft, &(self.network, epoch, position))?;
            fs::rename(&draft, &self.path)?;
            anyhow::Ok(folder.sync_all()?)
        };
        update().with_context(|| format!("cannot write {}", self.path.display()))
    }
}
