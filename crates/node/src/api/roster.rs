//! The latest that this node has seen the ledger say of who may call.
//!
//! It is kept outside `data/`, so that a node which is restored from a backup does not go back to the backup's credentials.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::{Path, PathBuf};

use epochal_protocol::{ListedCredential, MemberId, Position};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use sha2::{Digest, Sha256};

use crate::home;

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Roster {
    pub credentials: Vec<(Option<MemberId>, ListedCredential)>,
    pub sanctioned: BTreeSet<MemberId>,
    pub expelled: BTreeMap<MemberId, String>,
}

#[derive(Clone)]
pub(super) struct KeptRoster {
    file: PathBuf,
    /// With the first position at which it was seen.
    latest: Option<(Position, Roster)>,
    is_saved: bool,
}

impl KeptRoster {
    /// A file that cannot be read stops no validator, since the ledger will give its contents again.
    pub fn read(file: PathBuf) -> Self {
        let latest = match load(&file) {
            Ok(latest) => latest,
            Err(error) if error.kind() == io::ErrorKind::NotFound => None,
            Err(error) => {
                tracing::warn!(%error, "cannot read {}; making it again from the ledger", file.display());
                None
            }
        };
        Self { file, latest, is_saved: true }
    }

    /// Takes in what the ledger says at a position, and gives the roster to go by. A node that has caught up goes by its ledger
    /// even if that is shorter, as it is once a disaster recovery has given entries up.
    pub fn newest(&mut self, position: Position, seen: Roster, is_caught_up: bool) -> Roster {
        match &self.latest {
            Some((since, kept)) if position < *since && !is_caught_up => return kept.clone(),
            Some((since, kept)) if position >= *since && *kept == seen => {}
            _ => (self.latest, self.is_saved) = (Some((position, seen.clone())), false),
        }
        seen
    }

    /// Writes it if it has changed. After a failure, the next call tries again.
    pub async fn save(&mut self) {
        self.is_saved = self.is_saved || save(&self.file, &self.latest).await;
    }
}

/// Notes with their checksum, since a rotten digit would name another credential.
#[derive(Serialize, Deserialize)]
struct Checked {
    notes: Value,
    sha256: String,
}

fn checksum(notes: &Value) -> String {
    hex::encode(Sha256::digest(notes.to_string()))
}

/// Reads what [`save`] wrote.
pub(super) fn load<T: DeserializeOwned>(file: &Path) -> io::Result<T> {
    let Checked { notes, sha256 } = serde_json::from_slice(&std::fs::read(file)?)?;
    if checksum(&notes) != sha256 {
        return Err(io::Error::new(io::ErrorKind::InvalidData, "it is damaged"));
    }
    Ok(serde_json::from_value(notes)?)
}

/// Replaces a file of the home with these notes on credentials, and says whether it could.
pub(super) async fn save(file: &Path, notes: &impl Serialize) -> bool {
    let (file, notes) = (file.to_owned(), json!(notes));
    let text = json!(Checked { sha256: checksum(&notes), notes }).to_string();
    match tokio::task::spawn_blocking(move || home::replace(&file, text.as_bytes())).await {
        Ok(Ok(())) => return true,
        Ok(Err(error)) => tracing::error!(%error, "a revoked credential may be let in after a restart"),
        Err(_stopping) => {}
    }
    false
}
