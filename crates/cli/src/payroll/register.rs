//! The payrolls that were begun from one outbox. Each has a file there, written before its first part is signed.

use std::fmt;
use std::fs::{self, File};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use epochal_client::reference_of;
use epochal_protocol::{ClientId, NetworkId, Time, Transfer, codec};
use serde::{Deserialize, Serialize};

use crate::batch::Batch;
use crate::exit::Repeated;
use crate::files;
use crate::output::date;
use crate::sending::SigningArgs;

/// What tells one payroll from the next.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Name {
    IdempotencyKey(String),
    /// The file's name without its folder, if the user gave no key.
    File(String),
}

impl Name {
    pub fn of(path: &Path, signing: &SigningArgs) -> Self {
        match &signing.idempotency_key {
            Some(key) => Self::IdempotencyKey(key.clone()),
            None => Self::File(path.file_name().unwrap_or_default().to_string_lossy().into()),
        }
    }

    /// The idempotency key of its first part. No argument can hold a zero byte, so a file's is never a user's.
    pub fn key(&self) -> String {
        match self {
            Self::IdempotencyKey(key) => key.clone(),
            Self::File(name) => format!("\0{}", reference_of(name)),
        }
    }
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::IdempotencyKey(key) => write!(f, "with --idempotency-key {key}"),
            Self::File(name) => write!(f, "from {name}"),
        }
    }
}

#[derive(Serialize, Deserialize)]
pub struct Record {
    name: Name,
    payer: (NetworkId, ClientId),
    /// Of the transfers and not of the file's bytes, so saving it in another way changes nothing.
    digest: String,
    begun: Time,
    /// Whether a run has reported every row's result.
    is_finished: bool,
}

pub struct Register(PathBuf);

impl Register {
    pub fn in_outbox(outbox: &Path) -> Self {
        Self(outbox.join("payrolls"))
    }

    /// The record of the payroll with this name, which is made if there is none and `check_new` passes.
    pub fn begin(
        &self,
        name: Name,
        payer: (NetworkId, ClientId),
        batch: &Batch,
        transfers: &[Transfer],
        check_new: impl FnOnce() -> Result<()>,
    ) -> Result<Record> {
        let mut hasher = blake3::Hasher::new();
        for (row, Transfer { from, to, amount, .. }) in batch.rows.iter().zip(transfers) {
            hasher.update(&codec::encode(&(from, to, amount, row.reference)));
        }
        let digest = hasher.finalize().to_string();
        let new = Record { name, payer, digest, begun: epochal_client::now(), is_finished: false };
        let _lock = self.lock().with_context(|| format!("cannot use {}", self.0.display()))?;
        let mut records = self.read()?;
        records.retain(|old| old.payer == payer);
        let resumed = records.iter().position(|old| old.name == new.name).map(|at| records.swap_remove(at));
        let rivals = if resumed.is_some() { resumed.as_slice() } else { &records };
        if let Some(why) = rivals.iter().find_map(|old| new.objection(old)) {
            bail!(Repeated::Payroll(format!("nothing was signed; {why}")));
        }
        match resumed {
            Some(record) => Ok(record),
            None => check_new().and_then(|()| self.write(&new)).map(|()| new),
        }
    }

    pub fn finish(&self, record: Record) -> Result<()> {
        self.write(&Record { is_finished: true, ..record })
    }

    /// A register that cannot be read may hold one.
    pub fn has_unfinished(&self, name: &Name) -> bool {
        self.read().map_or(true, |records| records.iter().any(|it| it.name == *name && !it.is_finished))
    }

    fn lock(&self) -> std::io::Result<File> {
        fs::create_dir_all(&self.0)?;
        // The folder and the outbox may both be new, and must outlive a power loss.
        for above in self.0.canonicalize()?.ancestors().skip(1).take(2) {
            File::open(above)?.sync_all()?;
        }
        let folder = File::open(&self.0)?;
        folder.lock().map(|()| folder)
    }

    fn read(&self) -> Result<Vec<Record>> {
        let entries = match fs::read_dir(&self.0) {
            Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => {
                return Ok(Vec::new());
            }
            entries => entries?,
        };
        let paths: Vec<_> = entries.map(|entry| Ok(entry?.path())).collect::<Result<_>>()?;
        let is_record = |path: &&PathBuf| path.extension().is_some_and(|it| it == "json");
        paths.iter().filter(is_record).map(|path| files::read_json(path)).collect()
    }

    fn write(&self, record: &Record) -> Result<()> {
        let (network, client) = record.payer;
        let name = format!("{network:.16}-client-{client}-{}.json", reference_of(&record.name.key()));
        files::write_text(&self.0.join(name), &serde_json::to_string_pretty(record)?)
    }
}

impl Record {
    /// Why this payroll must not run, given an earlier one. Without a key, the user has not said that it is another.
    fn objection(&self, old: &Self) -> Option<String> {
        let earlier = format!("the payroll that was begun {} at {}", old.name, date(old.begun));
        let (has_name, has_rows) = (old.name == self.name, old.digest == self.digest);
        let has_key = matches!(self.name, Name::IdempotencyKey(_));
        let anew = "to pay it as a new payroll, give a new --idempotency-key";
        Some(match (has_name, has_rows, old.is_finished) {
            (true, false, false) => format!("the file has changed since {earlier}; put it back as it was"),
            (true, false, true) => format!("the file has changed since {earlier}, which is finished; {anew}"),
            (false, true, false) => {
                format!("these are the rows of {earlier}; finish that one under its own name")
            }
            (false, false, false) if !has_key => {
                format!("{earlier} is not finished; finish it or, if this is another, give --idempotency-key")
            }
            (_, true, true) if !has_key => {
                format!("these are the rows of {earlier}, which is finished; {anew}")
            }
            _ => return None,
        })
    }
}
