//! The highest position that commands with one trust file have verified. No later command reads from before it.
//!
//! Any number of commands may run at once, and be killed at any instant. So the file is merged under a lock, and
//! replaced by a rename. A payment must be reported even if the file cannot be written, as on a full disk. It then leaves
//! a *note*: an empty file whose name holds the position, and which counts until it is merged.

use std::fs::{self, DirEntry, File};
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
        Ok(self.read_with_notes()?.0)
    }

    fn read_with_notes(&self) -> Result<(Seen, Vec<PathBuf>)> {
        let read = || {
            // A note is deleted only once the file has it, so the notes are read first.
            let (notes, noted): (Vec<_>, Vec<_>) = self.notes()?.into_iter().unzip();
            let saved = match fs::read(&self.path) {
                Err(error) if error.kind() == ErrorKind::NotFound => Seen::default(),
                bytes => {
                    let (network, epoch, position): (NetworkId, Epoch, Position) =
                        serde_json::from_slice(&bytes?)?;
                    if network == self.network { Seen { epoch, position } } else { Seen::default() }
                }
            };
            anyhow::Ok((noted.into_iter().fold(saved, Seen::max), notes))
        };
        read().with_context(|| {
            format!(
                "cannot read {}; without it, a read could be older than an earlier one",
                self.path.display()
            )
        })
    }

    fn notes(&self) -> Result<Vec<(PathBuf, Seen)>> {
        let prefix = self.note_prefix();
        let parse = |file: DirEntry| {
            let name = file.file_name();
            let (epoch, position) = name.to_str()?.strip_prefix(&prefix)?.split_once('-')?;
            Some((
                file.path(),
                Seen { epoch: Epoch(epoch.parse().ok()?), position: Position(position.parse().ok()?) },
            ))
        };
        let files = fs::read_dir(files::folder_of(&self.path))?;
        files.filter_map(|file| file.map(parse).map_err(Into::into).transpose()).collect()
    }

    fn note_prefix(&self) -> String {
        format!("{}-{:.16}-", self.path.file_name().unwrap_or_default().display(), self.network)
    }

    pub fn leave_note(&self, Seen { epoch, position }: Seen) -> Result<()> {
        let note = self.path.with_file_name(format!("{}{}-{}", self.note_prefix(), epoch.0, position.0));
        match File::create_new(&note) {
            Err(error) if error.kind() != ErrorKind::AlreadyExists => Err(error),
            _ => self.sync_folder(),
        }
        .with_context(|| format!("cannot write {}, nor {}", self.path.display(), note.display()))
    }

    fn sync_folder(&self) -> std::io::Result<()> {
        File::open(files::folder_of(&self.path))?.sync_all()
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
            let (saved, notes) = self.read_with_notes()?;
            let Seen { epoch, position } = change(saved);
            let draft = self.path.with_extension("seen.new");
            // A command that was killed may have left one.
            let _ = fs::remove_file(&draft);
            files::create_json(&draft, &(self.network, epoch, position))?;
            fs::rename(&draft, &self.path)?;
            folder.sync_all()?;
            anyhow::Ok(notes.iter().try_for_each(fs::remove_file)?)
        };
        update().with_context(|| format!("cannot write {}", self.path.display()))
    }
}
