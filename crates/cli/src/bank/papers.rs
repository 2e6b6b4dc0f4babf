//! *Papers*: the small files that pass between a bank's machines, and between it and other banks. Only the pairing is a secret.
//!
//! A part writes its own papers in its home, and copies them to the folder of papers if it may write there. It reads everyone else's
//! from that folder, to which the bank brings them by whatever means it has.

use std::fmt::Display;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use epochal_durable::{create_private_folder, folder_of, sync_folder_of};
use epochal_protocol::{ClientId, EncryptionKey, Hash, PublicKey};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::file::{Bank, Part};
use super::report::Report;
use crate::contact::Endpoint;
use crate::files;

pub const PAIRING: &str = "cosigner.pairing";
pub const APPLICATION: &str = "application.json";
pub const FOUNDER: &str = "founder.json";
pub const NODE: &str = "node.json";
pub const GATEWAY: &str = "gateway.json";
pub const TO_SIGN: &str = "to-sign.json";
/// In a home whose settings follow the bank's file. Any other home's are left as they are.
pub const MARKER: &str = "made-by-bank";
/// In a home, with a line for each credential and key that its step has seen in force.
const GRANTED: &str = "granted.txt";

/// What the gateways must know of the node.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodePaper {
    pub node_key: PublicKey,
    pub endpoint: Endpoint,
    /// That of the latest checkpoint that the node trusts.
    pub digest: Hash,
    /// The credential of its own profile, if it has one.
    pub credential: Option<PublicKey>,
    /// The client of that profile. A founder has one from the genesis.
    pub client: Option<ClientId>,
}

/// The public halves of the gateways' keys.
#[derive(PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GatewayPaper {
    pub client_key: PublicKey,
    pub encryption_key: EncryptionKey,
    pub credential: PublicKey,
    pub credential_digest: Hash,
}

pub fn author_of(paper: &str) -> Option<Part> {
    match paper {
        PAIRING => Some(Part::Cosigner),
        APPLICATION | FOUNDER | NODE => Some(Part::Node),
        GATEWAY | TO_SIGN => Some(Part::Gateway),
        _ => None,
    }
}

/// A file of JSON, unless there is none.
pub fn read<T: DeserializeOwned>(path: &Path) -> Result<Option<T>> {
    is_there(path)?.then(|| files::read_json(path)).transpose()
}

/// A file that cannot be looked at must not count as missing, or another would be made in its place.
pub fn is_there(path: &Path) -> Result<bool> {
    match path.symlink_metadata() {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(false),
        found => found.map(|_| true).with_context(|| format!("cannot read {}", path.display())),
    }
}

/// The papers whose names begin so and end with `.json`, in order.
pub fn all(bank: &Bank, beginning: &str) -> Result<Vec<PathBuf>> {
    let folder = bank.papers();
    let entries = match fs::read_dir(&folder) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
        entries => entries.with_context(|| format!("cannot read {}", folder.display()))?,
    };
    let names = entries.filter_map(|entry| entry.ok()?.file_name().into_string().ok());
    let fitting = names.filter(|name| name.starts_with(beginning) && name.ends_with(".json"));
    let mut paths = Vec::from_iter(fitting.map(|name| folder.join(name)));
    paths.sort();
    Ok(paths)
}

/// Writes one of this machine's papers, and gives the words that say where it is.
pub fn offer(bank: &Bank, name: &str, paper: &impl Serialize, report: &mut Report) -> Result<String> {
    let (text, copy) = (serde_json::to_string_pretty(paper)? + "\n", bank.papers().join(name));
    let own = bank.home(author_of(name).expect("it is a paper")).join(name);
    let mut has_changed = update(&own, &text)?;
    let make_folder = || {
        fs::create_dir_all(bank.papers())
            .with_context(|| format!("cannot create {}", bank.papers().display()))
    };
    let place = match make_folder().and_then(|()| update(&copy, &text)) {
        Err(error) if error.downcast_ref().is_some_and(is_read_only) => {
            format!("{name} (`epochal bank show {name}` prints it)")
        }
        copied => {
            has_changed |= copied?;
            copy.display().to_string()
        }
    };
    report.changed.extend(has_changed.then(|| format!("Wrote {place}")));
    Ok(place)
}

/// Takes back a paper that no longer holds.
pub fn withdraw(bank: &Bank, name: &str) -> Result<()> {
    for path in [bank.home(author_of(name).expect("it is a paper")).join(name), bank.papers().join(name)] {
        match fs::remove_file(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound || is_read_only(&error) => {}
            removed => removed.with_context(|| format!("cannot remove {}", path.display()))?,
        }
    }
    Ok(())
}

fn is_read_only(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::PermissionDenied | ErrorKind::ReadOnlyFilesystem)
}

/// Gives a file this text in one step, and says whether it had another.
pub fn update(path: &Path, text: &str) -> Result<bool> {
    let has_changed = !fs::read(path).is_ok_and(|old| old == text.as_bytes());
    if has_changed {
        files::write_text(path, text)?;
    }
    Ok(has_changed)
}

/// The credentials and keys that a home's step has seen in force.
pub fn granted(home: &Path) -> Result<Vec<String>> {
    let path = home.join(GRANTED);
    let text = if is_there(&path)? { files::read_text(&path)? } else { String::new() };
    Ok(text.lines().map(String::from).collect())
}

/// Whether a step may grant a credential or list a key, since it is not in force and never was. One that was has been revoked or
/// replaced, perhaps because it leaked, so no old paper may bring it back. The step then has something to wait for.
pub fn may_grant(
    home: &Path,
    what: impl Display,
    is_in_force: bool,
    waiting: &mut Vec<String>,
) -> Result<bool> {
    let (path, what) = (home.join(GRANTED), what.to_string());
    let granted = granted(home)?;
    let was_in_force = granted.contains(&what);
    match (is_in_force, was_in_force) {
        (true, false) => files::write_text(&path, &([vec![what], granted].concat().join("\n") + "\n"))?,
        (false, true) => waiting.push(format!(
            "another in place of the {what}, which was revoked or replaced; see docs/operate/deploying.md#replacing-a-key. To use it again, delete its line in {}",
            path.display()
        )),
        _ => {}
    }
    Ok(!is_in_force && !was_in_force)
}

/// Makes a secret, unless its file is there. It appears whole or not at all, and of two that are made at once only one is kept.
pub fn make_secret(
    path: &Path,
    report: &mut Report,
    make: impl FnOnce() -> Result<zeroize::Zeroizing<String>>,
) -> Result<()> {
    if is_there(path)? {
        return Ok(());
    }
    let write = || {
        create_private_folder(folder_of(path))?;
        let mut draft = tempfile::Builder::new().prefix(".epochal-draft-").tempfile_in(folder_of(path))?;
        draft.write_all(make()?.as_bytes())?;
        draft.as_file().sync_all()?;
        match draft.persist_noclobber(path) {
            Err(failure) if failure.error.kind() == ErrorKind::AlreadyExists => {}
            persisted => {
                persisted?;
                report.changed.push(format!("Made {}", path.display()));
            }
        }
        anyhow::Ok(sync_folder_of(path)?)
    };
    write().with_context(|| format!("cannot make {}", path.display()))
}

/// Makes a home's folder, and keeps other runs of a step out of it until the result is dropped.
pub fn lock(home: &Path, step: &str) -> Result<File> {
    let lock = || {
        if !home.is_dir() {
            create_private_folder(home)?;
        }
        let file = File::options().append(true).create(true).open(home.join(format!("{step}.lock")))?;
        file.lock().map(|()| file)
    };
    lock().with_context(|| format!("cannot use {}", home.display()))
}
