//! Ends a credential of the config once its member has taken it off the ledger.
//!
//! The ledger keeps only the latest revocations, and none before protocol version 3, so the node also notes in its home which of
//! the config's credentials it has seen there.
//! An invitation needs no such note: it only stands in for the ledger until its member lists any credential.

use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind;
use std::path::PathBuf;

use epochal_protocol::{Hash, MemberId};
use serde::{Deserialize, Serialize};

use super::members::Members;
use super::roster::{load, save};
use crate::{Credential, Error, Result};

/// A credential of the config whose member is known.
pub(super) struct Configured {
    pub digest: Hash,
    pub member: MemberId,
    /// Whether `epochal invite` or `epochal genesis install` listed it.
    pub is_invitation: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum OnLedger {
    Listed,
    Revoked,
}

#[derive(Clone)]
pub(super) struct Revocations {
    file: PathBuf,
    known: BTreeMap<Hash, OnLedger>,
    is_saved: bool,
}

impl Revocations {
    pub fn read(file: PathBuf) -> Result<Self> {
        let known = match load(&file) {
            Err(error) if error.kind() == ErrorKind::NotFound => BTreeMap::new(),
            Err(error) if error.raw_os_error().is_some() => return Err(Error::file("read", &file)(error)),
            read => read.map_err(|flaw| {
                let advice = "delete it, and take each credential that was revoked out of config.toml";
                Error::bad_file(&file, format!("{flaw}; {advice}"))
            })?,
        };
        Ok(Self { file, known, is_saved: true })
    }

    pub fn revoked(&self) -> BTreeSet<Hash> {
        self.known
            .iter()
            .filter(|(_, state)| **state == OnLedger::Revoked)
            .map(|(digest, _)| *digest)
            .collect()
    }

    /// Holds these against the ledger, if that has been read. One that its member lists again is good again.
    pub fn review(&mut self, configured: &[Configured], members: &Members) {
        let Some(on_ledger) = &members.credentials else { return };
        for Configured { digest, member, is_invitation } in configured {
            let mut own = on_ledger.iter().filter(|(lister, _)| *lister == Some(*member)).peekable();
            let has_listed = own.peek().is_some();
            let is_revoked = || {
                let mut keys = members.revoked_on_ledger.get(member).into_iter().flat_map(|keys| keys.iter());
                keys.any(|&key| Credential::digest_of_key(key) == *digest)
            };
            let state = if own.any(|(_, listed)| Credential::digest_of_key(listed.key) == *digest) {
                OnLedger::Listed
            } else if members.sanctioned.contains(member) {
                // The ledger does not show what such a member lists.
                continue;
            } else if self.known.contains_key(digest) || (*is_invitation && has_listed) || is_revoked() {
                OnLedger::Revoked
            } else {
                continue;
            };
            self.is_saved &= self.known.insert(*digest, state) == Some(state);
        }
    }

    /// Writes what has changed. After a failure, the next call tries again.
    pub async fn save(&mut self) {
        self.is_saved = self.is_saved || save(&self.file, &self.known).await;
    }
}

#[tokio::test]
async fn a_rotten_digit_does_not_undo_a_revocation() {
    let folder = tempfile::tempdir().unwrap();
    let (file, digest) = (folder.path().join("credentials.json"), Hash([0x44; _]));
    Revocations { file: file.clone(), known: [(digest, OnLedger::Revoked)].into(), is_saved: false }
        .save()
        .await;
    assert_eq!(Revocations::read(file.clone()).unwrap().revoked(), [digest].into());
    std::fs::write(&file, std::fs::read_to_string(&file).unwrap().replacen("44444444", "44444445", 1))
        .unwrap();
    assert!(Revocations::read(file).is_err_and(|error| error.to_string().contains("it is damaged")));
}
