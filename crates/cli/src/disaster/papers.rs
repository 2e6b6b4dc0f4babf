//! The files of reports and plans.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use epochal_disaster::{Plan, SignedReport};
use epochal_protocol::{Hash, codec};

use crate::files;

/// Each file is one of these, and then the encoding of its value.
pub const REPORT_MAGIC: &[u8] = b"epochal report 1\n";
pub const PLAN_MAGIC: &[u8] = b"epochal plan 1\n";

pub fn read_reports(paths: &[PathBuf]) -> Result<Vec<SignedReport>> {
    paths.iter().map(|path| read(path, REPORT_MAGIC, "report")).collect()
}

pub fn read_plan(path: &Path, digest: Hash) -> Result<Plan> {
    let plan: Plan = read(path, PLAN_MAGIC, "plan")?;
    ensure!(
        plan.checkpoint.digest() == digest,
        "{} is another plan than the one with that digest",
        path.display()
    );
    Ok(plan)
}

pub fn read<T: BorshDeserialize>(path: &Path, magic: &[u8], command: &str) -> Result<T> {
    let bytes = files::read(path)?;
    files::check_format(path, &bytes, magic)?;
    let foreign = || format!("{} is not from `epochal disaster {command}`", path.display());
    codec::decode(bytes.strip_prefix(magic).with_context(foreign)?).with_context(foreign)
}

pub fn write(path: &Path, magic: &[u8], value: &impl BorshSerialize) -> Result<()> {
    files::write_bytes(path, magic, &codec::encode(value))
}
