//! Whether a request is what a caller asks for under its key.

use std::path::Path;

use epochal_protocol::{Details, Operation, Request};

use super::{Outbox, OutboxError};

pub enum Likeness {
    Same,
    Other,
    /// All is the same but the sealed texts, which cannot be compared.
    Unsure,
}

impl Outbox {
    /// `path` is that of the key's request.
    pub(super) fn likeness(
        &self,
        request: &Request,
        operation: &Operation,
        path: &Path,
    ) -> Result<Likeness, OutboxError> {
        let (had, asked) = (request.details().unwrap_or_default(), details_of(operation));
        let length = |details: &Details| details.sealed.as_ref().map(|sealed| sealed.ciphertext.len());
        if request.operation() != *operation.bare()
            || had.reason != asked.reason
            || length(&had) != length(&asked)
        {
            return Ok(Likeness::Other);
        }
        let Some((had, asked)) = had.sealed.zip(asked.sealed).filter(|(had, asked)| had != asked) else {
            return Ok(Likeness::Same);
        };
        Ok(match self.kept_digest(&had, path)?.zip(asked.text_digest.0) {
            Some((kept, asked)) if kept == asked => Likeness::Same,
            Some(_) => Likeness::Other,
            None => Likeness::Unsure,
        })
    }
}

pub fn details_of(operation: &Operation) -> Details {
    match operation {
        Operation::Detailed { details, .. } => Details::clone(details),
        _ => Details::default(),
    }
}
