//! The folder that `epochal disaster export` writes, and from which a new network is founded.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use epochal_disaster::Opening;

use crate::files;

#[derive(Clone)]
pub struct ExportFolder(PathBuf);

impl From<std::ffi::OsString> for ExportFolder {
    fn from(path: std::ffi::OsString) -> Self {
        Self(path.into())
    }
}

impl ExportFolder {
    pub fn path(&self) -> &Path {
        &self.0
    }

    pub fn accounts_file(&self) -> PathBuf {
        self.0.join("accounts.csv")
    }

    pub fn opening_file(&self) -> PathBuf {
        self.0.join("opening.json")
    }

    pub fn opening(&self) -> Result<Opening> {
        #[derive(serde::Deserialize)]
        struct Versioned {
            format: u32,
        }
        let (file, folder) = (self.opening_file(), self.0.display());
        let Versioned { format } = files::read_json(&file)
            .with_context(|| format!("{folder} is not a whole export from `epochal disaster export`"))?;
        ensure!(
            (1..=Opening::FORMAT).contains(&format),
            "{folder} is an export of format {format}; use the release that wrote it"
        );
        files::read_json(&file)
    }
}
