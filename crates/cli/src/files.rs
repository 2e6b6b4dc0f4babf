//! The small files that people pass to one another.
//!
//! One wrong path must not cost a secret key, and a command that fails must not cost its last output. So an output
//! replaces only a file of its own kind, and only once it is whole.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, BufWriter, ErrorKind, Read, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use epochal_durable::{folder_of, sync_folder_of};
use serde::Serialize;
use serde::de::{DeserializeOwned, IgnoredAny};
use tempfile::NamedTempFile;

use crate::owner;

/// How a JSON object begins, as it is written here.
const JSON: &[u8] = b"{\n  \"";

pub fn read(path: &Path) -> Result<Vec<u8>> {
    owner::on_file(path, || fs::read(path)).with_context(|| format!("cannot read {}", path.display()))
}

/// A file that a person may have saved or edited.
pub fn read_text(path: &Path) -> Result<String> {
    Ok(epochal_input::text(&read(path)?).with_context(|| format!("cannot read {}", path.display()))?.into())
}

pub fn read_json<T: DeserializeOwned>(path: &Path) -> Result<T> {
    serde_json::from_str(&read_text(path)?).with_context(|| format!("cannot understand {}", path.display()))
}

pub fn open(path: &Path) -> Result<File> {
    owner::on_file(path, || File::open(path)).with_context(|| format!("cannot read {}", path.display()))
}

/// A kind of JSON output, told by a field that no other kind has.
#[derive(Clone, Copy)]
pub struct Json(&'static str);

impl Json {
    pub const APPLICATION: Self = Self("node_key");
    pub const APPROVAL: Self = Self("signature");
    pub const FOUNDER: Self = Self("founder");
    pub const GENESIS: Self = Self("founders");
    pub const INVITATION: Self = Self("digest");
    pub const OPENING: Self = Self("supplies");
    pub const RECEIPT: Self = Self("receipt");
    pub const REQUEST: Self = Self("says");
    pub const SIGNED: Self = Self("signed_requests");
    pub const STANDBY: Self = Self("as_validator");

    /// It replaces only an earlier file of this kind.
    pub fn write(self, path: &Path, value: &impl Serialize) -> Result<()> {
        self.check_replaceable(path)?;
        let text = serde_json::to_string_pretty(value)? + "\n";
        let (magic, rest) = text.as_bytes().split_at(text.len().min(JSON.len() - 1));
        write_bytes(path, magic, rest)
    }

    /// Reads an option that names such an output, so that a wrong path is refused before the command has done anything.
    pub fn parser(self) -> impl Fn(&str) -> Result<PathBuf> + Clone {
        move |text| self.check_replaceable(text.as_ref()).map(|()| text.into())
    }

    fn check_replaceable(self, path: &Path) -> Result<()> {
        check_replaceable(path, JSON)?;
        // That has opened the file, if there is one.
        let old = read(path).unwrap_or_default();
        let fields = serde_json::from_slice::<BTreeMap<String, IgnoredAny>>(&old);
        ensure!(
            old.is_empty() || fields.is_ok_and(|fields| fields.contains_key(self.0)),
            "{} holds something else, and is left as it is; name another file, or move that one away",
            path.display()
        );
        Ok(())
    }
}

/// Replaces a file whose name the command chose, such as a home's profile.
pub fn write_text(path: &Path, text: &str) -> Result<()> {
    write_bytes(path, b"", text.as_bytes())
}

/// Writes `magic` and then `content`. It replaces only a file that begins with `magic`.
pub fn write_bytes(path: &Path, magic: &[u8], content: &[u8]) -> Result<()> {
    let mut draft = Draft::new(path, magic)?;
    draft.write_all(content).with_context(|| format!("cannot write {}", path.display()))?;
    draft.finish()
}

/// Fails if `path` holds anything but a file that begins with `magic`.
pub fn check_replaceable(path: &Path, magic: &[u8]) -> Result<()> {
    let is_replaceable = || {
        let mut beginning = Vec::new();
        match fs::metadata(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(true),
            Ok(found) if !found.is_file() => return Ok(false),
            _ => File::open(path)?.take(magic.len() as u64).read_to_end(&mut beginning)?,
        };
        io::Result::Ok(magic.starts_with(&beginning))
    };
    ensure!(
        owner::on_file(path, is_replaceable).with_context(|| format!("cannot write {}", path.display()))?,
        "{} holds something else, perhaps a secret key, and is left as it is; name another file, or move that one away",
        path.display()
    );
    Ok(())
}

/// An output that is being written, beside the file that it will replace. It is deleted unless it is finished.
pub struct Draft<'a> {
    path: &'a Path,
    magic: &'a [u8],
    file: BufWriter<NamedTempFile>,
}

impl<'a> Draft<'a> {
    /// Begins a file with `magic`, which tells its kind.
    pub fn new(path: &'a Path, magic: &'a [u8]) -> Result<Self> {
        check_replaceable(path, magic)?;
        let begin = || {
            let mut builder = tempfile::Builder::new();
            builder.prefix(".epochal-draft-").permissions(fs::Permissions::from_mode(0o666));
            let mut file = BufWriter::new(builder.tempfile_in(folder_of(path))?);
            if let Ok(old) = fs::metadata(path) {
                file.get_ref().as_file().set_permissions(old.permissions())?;
            }
            file.write_all(magic).map(|()| file)
        };
        let file = owner::on_file(path, begin).with_context(|| format!("cannot write {}", path.display()))?;
        Ok(Self { path, magic, file })
    }

    /// Puts the file in its place, durably and in one step.
    pub fn finish(self) -> Result<()> {
        let Self { path, magic, file } = self;
        // An export can take hours.
        check_replaceable(path, magic)?;
        let finish = || {
            let file = file.into_inner()?;
            file.as_file().sync_all()?;
            file.persist(path)?;
            sync_folder_of(path)
        };
        owner::on_file(path, finish).with_context(|| format!("cannot write {}", path.display()))
    }
}

impl Write for Draft<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.file.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.file.flush()
    }
}

/// Fails if a file that begins with `found` is of the kind that `magic` names, but in another format. The two differ only in the
/// number then, which is the last word of `magic`.
pub fn check_format(path: &Path, found: &[u8], magic: &[u8]) -> Result<()> {
    let kind = &magic[..magic.iter().rposition(|&byte| byte == b' ').unwrap_or(0)];
    ensure!(
        found.starts_with(magic) || !found.starts_with(kind),
        "{} is in a format that this version cannot read; run the `epochal` that wrote it",
        path.display()
    );
    Ok(())
}

/// Never overwrites a file, which might be the only copy of another secret.
pub fn write_secret(path: &Path, secret: &[u8]) -> Result<()> {
    owner::on_file(path, || epochal_durable::create_secret(path, secret))
        .with_context(|| format!("cannot write {}", path.display()))
}

/// Overwrites a secret before removing it, which helps on file systems that write in place.
pub fn erase(path: &Path) -> Result<()> {
    let erase = || {
        let mut file = File::options().write(true).open(path)?;
        file.write_all(&vec![0; file.metadata()?.len() as usize])?;
        file.sync_all()?;
        fs::remove_file(path)
    };
    erase().with_context(|| format!("cannot erase {}", path.display()))
}

/// Bytes are written in base64, as the JSON API writes them, so that what `curl` saves can be read too.
pub fn to_field(bytes: &[u8]) -> String {
    BASE64_STANDARD.encode(bytes)
}

/// Makes a file that did not exist, and returns once it would outlive a power loss.
pub fn create_json(path: &Path, value: &impl Serialize) -> Result<()> {
    let text = serde_json::to_string_pretty(value)? + "\n";
    epochal_durable::create(path, text.as_bytes()).with_context(|| format!("cannot write {}", path.display()))
}
