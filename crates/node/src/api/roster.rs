//! The latest that this node has seen the ledger say of who may call.
//!
//! It is kept outside `data/`, so that a node which is restored from a backup does not go back to the backup's credentials.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::{Path, PathBuf};

use epochal_protocol::{ListedCredential, MemberId, Position};
use serde::{Deserialize, Serialize};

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
        let latest = match std::fs::read(&file).and_then(|text| Ok(serde_json::from_slice(&text)?)) {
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

/// Replaces a file of the home with these notes on credentials, and says whether it could.
pub(super) async fn save(file: &Path, notes: &impl Serialize) -> bool {
    let (file, text) = (file.to_owned(), serde_json::to_vec(notes).expect("its keys are text or numbers"));
    match tokio::task::spawn_blocking(move || home::replace(&file, &text)).await {
        Ok(Ok(())) => return true,
        Ok(Err(error)) => tracing::error!(%error, "a revoked credential may be let in after a restart"),
        Err(_stopping) => {}
    }
    false
}
