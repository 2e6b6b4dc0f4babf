//! The files of reports and plans.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use epochal_disaster::{Plan, Report, SignedReport};
use epochal_protocol::{Checkpoint, Hash, Signature, codec};

use crate::files;

/// What is kept in a file of its own. The file is the magic, and then the encoding of the value.
pub trait Paper: BorshSerialize + BorshDeserialize {
    /// The command that writes it.
    const COMMAND: &str;
    const MAGIC: &[u8];
    const MAGIC_1: &[u8];
    /// Format 1, in which nobody vouches for a report.
    type Format1: BorshDeserialize;

    fn from_format_1(old: Self::Format1) -> Self;

    /// The two parts of the magic. A file of the same kind may be replaced, whatever its format.
    fn kind_and_format() -> (&'static [u8], &'static [u8]) {
        Self::MAGIC.split_at(format!("epochal {} ", Self::COMMAND).len())
    }
}

impl Paper for SignedReport {
    const COMMAND: &str = "report";
    const MAGIC: &[u8] = b"epochal report 2\n";
    const MAGIC_1: &[u8] = b"epochal report 1\n";
    type Format1 = (Report, Signature);

    fn from_format_1((report, signature): Self::Format1) -> Self {
        Self { report, signature, voucher: None }
    }
}

impl Paper for Plan {
    const COMMAND: &str = "plan";
    const MAGIC: &[u8] = b"epochal plan 2\n";
    const MAGIC_1: &[u8] = b"epochal plan 1\n";
    type Format1 = (Checkpoint, Vec<(Report, Signature)>);

    fn from_format_1((checkpoint, reports): Self::Format1) -> Self {
        Self { checkpoint, reports: reports.into_iter().map(SignedReport::from_format_1).collect() }
    }
}

pub fn read_reports(paths: &[PathBuf]) -> Result<Vec<SignedReport>> {
    paths.iter().map(|path| read(path)).collect()
}

pub fn read_plan(path: &Path, digest: Hash) -> Result<Plan> {
    let plan: Plan = read(path)?;
    ensure!(
        plan.checkpoint.digest() == digest,
        "{} is another plan than the one with that digest",
        path.display()
    );
    Ok(plan)
}

pub fn read<T: Paper>(path: &Path) -> Result<T> {
    let bytes = files::read(path)?;
    let foreign = || format!("{} is not from `epochal disaster {}`", path.display(), T::COMMAND);
    if let Some(old) = bytes.strip_prefix(T::MAGIC_1) {
        return codec::decode(old).map(T::from_format_1).with_context(foreign);
    }
    files::check_format(path, &bytes, T::MAGIC)?;
    codec::decode(bytes.strip_prefix(T::MAGIC).with_context(foreign)?).with_context(foreign)
}

pub fn write<T: Paper>(path: &Path, value: &T) -> Result<()> {
    let (kind, format) = T::kind_and_format();
    files::write_bytes(path, kind, &[format, &codec::encode(value)].concat())
}
