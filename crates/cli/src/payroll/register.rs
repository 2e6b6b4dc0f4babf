//! The payrolls that were begun from one outbox. Each has a file there, written before its first part is signed.

use std::collections::BTreeSet;
use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};
use std::{fmt, thread};

use anyhow::{Context, Result, bail};
use epochal_client::reference_of;
use epochal_protocol::{AccountId, ClientId, NetworkId, Time, Transfer, codec};
use serde::{Deserialize, Serialize};

use crate::batch::Batch;
use crate::exit::Repeated;
use crate::files;
use crate::output::{Output, date};

const LOCK_RETRY: Duration = Duration::from_millis(5);
/// For how long a run from an untouched file is taken to mean the unfinished payroll. A daily one may use the same file.
const SAME_RUN: Duration = Duration::from_secs(12 * 3600);

/// What tells one payroll from the next.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Name {
    IdempotencyKey(String),
    /// The file's name without its folder, if the user gave no key.
    File(String),
}

impl Name {
    pub fn of(path: &Path, idempotency_key: Option<&str>) -> Self {
        match idempotency_key {
            Some(key) => Self::IdempotencyKey(key.into()),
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
    pub name: Name,
    pub payer: (NetworkId, ClientId),
    /// Of the transfers and not of the file's bytes, so saving it in another way changes nothing.
    digest: String,
    pub begun: Time,
    /// When its file had last been written.
    #[serde(default)]
    written: Option<SystemTime>,
    /// Whether a run has reported every row's result.
    pub is_finished: bool,
    /// Whether it is finished only here, because another folder went on from other rows.
    #[serde(default)]
    pub is_superseded: bool,
    /// Releases up to 02233261 could exit with 0 and leave it unfinished.
    #[serde(default)]
    pub is_sure_of_end: bool,
    /// The digest of each file of results that a run has written, since last month's may have the same name and rows.
    #[serde(default)]
    pub results: BTreeSet<String>,
    /// The account of each row, if any row has a BIC. A resumed payroll pays these, whatever a bank has listed since.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub payees: Vec<AccountId>,
}

pub struct Register {
    folder: PathBuf,
    /// How long to wait for its lock.
    timeout: Duration,
}

impl Register {
    pub fn in_outbox(outbox: &Path, timeout: Duration) -> Self {
        Self { folder: outbox.join("payrolls"), timeout }
    }

    pub fn unfinished_in(outbox: &Path) -> Result<Vec<Record>> {
        let records = Self::in_outbox(outbox, Duration::ZERO).read()?;
        Ok(records.into_iter().filter(|record| !record.is_finished).collect())
    }

    pub fn find(&self, name: &Name, payer: (NetworkId, ClientId)) -> Result<Option<Record>> {
        Ok(self.read()?.into_iter().find(|record| record.name == *name && record.payer == payer))
    }

    /// The record of the payroll with this one's name. If there is none, it is this one, provided that `check_new` passes.
    pub fn begin(
        &self,
        new: Record,
        check_new: impl FnOnce() -> Result<()>,
        output: Output,
    ) -> Result<Record> {
        let _lock = self.lock()?;
        let mut records = self.read()?;
        records.retain(|old| old.payer == new.payer);
        if let Some(at) = records.iter().position(|old| old.name == new.name) {
            let old = records.swap_remove(at);
            new.check_after(&old)?;
            output.remark(format_args!("This is {old}. No row of it is paid twice."));
            return Ok(old);
        }
        records.iter().try_for_each(|old| new.check_after(old))?;
        check_new().and_then(|()| self.write(&new)).map(|()| new)
    }

    /// Changes the payroll's record as it stands now. Runs that overlap take turns at this.
    pub fn update(&self, begun: &Record, change: impl FnOnce(&mut Record) -> Result<()>) -> Result<()> {
        let _lock = self.lock()?;
        let mut record = files::read_json(&self.path_of(begun))?;
        change(&mut record)?;
        self.write(&record)
    }

    fn lock(&self) -> Result<File> {
        let lock = || {
            fs::create_dir_all(&self.folder)?;
            // The folder and the outbox may both be new, and must outlive a power loss.
            for above in self.folder.canonicalize()?.ancestors().skip(1).take(2) {
                File::open(above)?.sync_all()?;
            }
            let (folder, began) = (File::open(&self.folder)?, Instant::now());
            loop {
                match folder.try_lock() {
                    Err(TryLockError::WouldBlock) if began.elapsed() < self.timeout => {
                        thread::sleep(LOCK_RETRY)
                    }
                    locked => return locked.map(|()| folder).map_err(io::Error::from),
                }
            }
        };
        lock().with_context(|| format!("cannot use {}", self.folder.display()))
    }

    fn read(&self) -> Result<Vec<Record>> {
        let entries = match fs::read_dir(&self.folder) {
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
        files::write_text(&self.path_of(record), &serde_json::to_string_pretty(record)?)
    }

    fn path_of(&self, Record { name, payer: (network, client), .. }: &Record) -> PathBuf {
        self.folder.join(format!("{network:.16}-client-{client}-{}.json", reference_of(&name.key())))
    }
}

impl fmt::Display for Record {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "the payroll that was begun {} at {}", self.name, date(self.begun))
    }
}

impl Record {
    pub fn new(name: Name, payer: (NetworkId, ClientId), batch: &Batch, transfers: &[Transfer]) -> Self {
        let mut hasher = blake3::Hasher::new();
        for (row, Transfer { from, to, amount, .. }) in batch.rows.iter().zip(transfers) {
            // A file is the same payroll though a bank has since listed another account.
            match &row.bic {
                Some(bic) => hasher.update(&codec::encode(&(from, bic, amount, row.reference))),
                None => hasher.update(&codec::encode(&(from, to, amount, row.reference))),
            };
        }
        let (digest, begun) = (hasher.finalize().to_string(), epochal_client::now());
        let has_bics = batch.rows.iter().any(|row| row.bic.is_some());
        Self {
            payees: if has_bics { transfers.iter().map(|it| it.to).collect() } else { Vec::new() },
            name,
            payer,
            digest,
            begun,
            written: batch.written,
            is_finished: false,
            is_superseded: false,
            is_sure_of_end: true,
            results: BTreeSet::new(),
        }
    }

    /// Whether a run from this file may be meant as the next payroll of its name, and not as this one again.
    pub fn may_be_followed_by(&self, batch: &Batch) -> bool {
        let begun = SystemTime::UNIX_EPOCH + Duration::from_micros(self.begun.0);
        let is_rewritten = match self.written {
            Some(_) => batch.written != self.written,
            None => batch.written.is_none_or(|written| written > begun),
        };
        matches!(self.name, Name::File(_)) && (is_rewritten || epochal_client::now() > self.begun + SAME_RUN)
    }

    /// Fails if this payroll must not run, given an earlier one.
    pub fn check_after(&self, old: &Self) -> Result<()> {
        match self.objection(old) {
            Some(why) => bail!(Repeated::Payroll(format!("nothing was signed; {why}"))),
            None => Ok(()),
        }
    }

    /// Why this payroll must not run, given an earlier one. Without a key, the user has not said that it is another.
    fn objection(&self, old: &Self) -> Option<String> {
        let earlier = old.to_string();
        let (has_name, has_rows) = (old.name == self.name, old.digest == self.digest);
        let has_key = matches!(self.name, Name::IdempotencyKey(_));
        let ended = match old.is_superseded {
            true => {
                "which another folder went on with from other rows; finish it there, and pay no row anew before you \
                 have read its results"
            }
            false => "which is finished; to pay it as a new payroll, give a new --idempotency-key",
        };
        Some(match (has_name, has_rows, old.is_finished) {
            (true, true, _) if old.is_superseded => return None,
            (true, false, false) => format!("the file has changed since {earlier}; put it back as it was"),
            (true, false, true) => format!("the file has changed since {earlier}, {ended}"),
            (false, true, false) => {
                format!("these are the rows of {earlier}; finish that one under its own name")
            }
            (false, false, false) if !has_key => {
                format!("{earlier} is not finished; finish it or, if this is another, give --idempotency-key")
            }
            (_, true, true) if !has_key => {
                format!("these are the rows of {earlier}, {ended}")
            }
            _ => return None,
        })
    }
}
