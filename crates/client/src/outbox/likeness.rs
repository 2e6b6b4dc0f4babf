//! Whether a request is what a caller asks for under its key.
//!
//! No two seals are alike, and a sender may be unable to open its own. So the digest of each sealed text is kept in a
//! file beside the request's.

use std::io;
use std::path::{Path, PathBuf};

use epochal_protocol::{Details, Operation, Request, Sealed};

use super::lines;
use crate::durable::{read_if_any, replace_privately};

pub enum Likeness {
    Same,
    Other,
    /// All is the same but the sealed texts, which cannot be compared.
    Unsure,
}

impl Likeness {
    /// `path` is that of the key's request.
    pub fn of(request: &Request, operation: &Operation, path: &Path) -> io::Result<Self> {
        let (had, asked) = (request.details().unwrap_or_default(), details_of(operation));
        let length = |details: &Details| details.sealed.as_ref().map(|sealed| sealed.ciphertext.len());
        if request.operation() != *operation.bare()
            || had.reason != asked.reason
            || length(&had) != length(&asked)
        {
            return Ok(Self::Other);
        }
        let Some((had, asked)) = had.sealed.zip(asked.sealed).filter(|(had, asked)| had != asked) else {
            return Ok(Self::Same);
        };
        let (bytes, prefix) =
            (read_if_any(&digests_beside(path))?.unwrap_or_default(), format!("{} ", had.commitment));
        let kept = lines::sound(&bytes).find_map(|line| line.strip_prefix(&prefix));
        Ok(match kept.zip(asked.text_digest.0) {
            Some((kept, asked)) if kept == asked.to_string() => Self::Same,
            Some(_) => Self::Other,
            None => Self::Unsure,
        })
    }
}

pub fn digests_beside(path: &Path) -> PathBuf {
    path.with_extension("details")
}

/// Call it before the request is stored. Earlier lines stay, since a crash may leave the earlier request in place.
pub fn keep_digest(operation: &Operation, path: &Path) -> io::Result<()> {
    let Some(Sealed { commitment, text_digest, .. }) = details_of(operation).sealed else { return Ok(()) };
    let line = text_digest.0.map(|digest| lines::checked(&format!("{commitment} {digest}")));
    let path = digests_beside(path);
    replace_privately(
        &path,
        &[read_if_any(&path)?.unwrap_or_default(), line.unwrap_or_default().into()].concat(),
    )
}

fn details_of(operation: &Operation) -> Details {
    match operation {
        Operation::Detailed { details, .. } => Details::clone(details),
        _ => Details::default(),
    }
}
