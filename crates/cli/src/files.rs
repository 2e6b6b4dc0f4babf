//! The small files that people pass to one another.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use anyhow::{Context, Result};
use base64::prelude::{BASE64_STANDARD, Engine};
use serde::Serialize;
use serde::de::DeserializeOwned;

pub fn read(path: &Path) -> Result<Vec<u8>> {
    fs::read(path).with_context(|| format!("cannot read {}", path.display()))
}

pub fn read_json<T: DeserializeOwned>(path: &Path) -> Result<T> {
    serde_json::from_slice(&read(path)?).with_context(|| format!("cannot understand {}", path.display()))
}

pub fn write_json(path: &Path, value: &impl Serialize) -> Result<()> {
    write_text(path, &(serde_json::to_string_pretty(value)? + "\n"))
}

pub fn write_text(path: &Path, text: &str) -> Result<()> {
    write_bytes(path, text.as_bytes())
}

pub fn write_bytes(path: &Path, bytes: &[u8]) -> Result<()> {
    write(File::create(path), bytes).with_context(|| format!("cannot write {}", path.display()))
}

/// Never overwrites a file, which might be the only copy of another secret.
pub fn write_secret(path: &Path, secret: &[u8]) -> Result<()> {
    let file = File::options().write(true).create_new(true).mode(0o600).open(path);
    write(file, secret).with_context(|| format!("cannot write {}", path.display()))
}

/// Overwrites a secret before removing it, which helps on file systems that write in place.
pub fn erase(path: &Path) -> Result<()> {
    let erase = || {
        let zeros = vec![0; fs::metadata(path)?.len() as usize];
        write(File::options().write(true).open(path), &zeros)?;
        fs::remove_file(path)
    };
    erase().with_context(|| format!("cannot erase {}", path.display()))
}

fn write(file: std::io::Result<File>, content: &[u8]) -> std::io::Result<()> {
    let mut file = file?;
    file.write_all(content)?;
    file.sync_all()
}

/// Bytes are written in base64, as the JSON API writes them, so that what `curl` saves can be read too.
pub fn to_field(bytes: &[u8]) -> String {
    BASE64_STANDARD.encode(bytes)
}
