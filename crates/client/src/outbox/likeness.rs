//! Whether a request is what a caller asks for under its key.

use epochal_protocol::{Details, Hash, Operation, Request, Sealed};

pub enum Likeness {
    Same,
    Other,
    /// All is the same but the sealed texts, which cannot be compared.
    Unsure,
}

impl Likeness {
    /// `kept` gives the digest of the request's sealed text, if that is known.
    pub fn of<E>(
        request: &Request,
        operation: &Operation,
        kept: impl FnOnce(&Sealed) -> Result<Option<Hash>, E>,
    ) -> Result<Self, E> {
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
        Ok(match kept(&had)?.zip(asked.text_digest.0) {
            Some((kept, asked)) if kept == asked => Self::Same,
            Some(_) => Self::Other,
            None => Self::Unsure,
        })
    }
}

pub fn details_of(operation: &Operation) -> Details {
    match operation {
        Operation::Detailed { details, .. } => Details::clone(details),
        _ => Details::default(),
    }
}
