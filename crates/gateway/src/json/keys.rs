//! Reads an idempotency key from a header, a path or a batch.
//!
//! A key's tag is a hash of its text, so a text that has been used must always stand for the same key. Some texts could mean two keys.
//! Those take no new order and are never denied, but an order that one already has is still found.

use crate::error::Error;

/// A caller's key, as it was read.
pub struct IdempotencyKey {
    pub text: String,
    /// Why the text may not be the key that its caller means.
    pub flaw: Option<Error>,
}

impl IdempotencyKey {
    /// The IETF's draft puts a header's key in quotes, and most payment APIs do not. In quotes, a backslash may be an escape.
    pub fn in_header(value: &str) -> Self {
        let flaw = "Idempotency-Key: in quotes, a backslash may be an escape or part of the key; send the key as it is, without quotes";
        let text = unquoted(value);
        Self {
            text: text.into(),
            flaw: (text != value && text.contains('\\')).then(|| Error::Invalid(flaw.into())),
        }
    }

    /// One of a path or a batch. It has a flaw unless the same text in a header is the same key.
    pub fn as_it_stands(text: String) -> Self {
        const _: () = assert!(crate::tag::SHARED < '\t');
        let flaw = if !text.bytes().all(|byte| byte == b'\t' || (b' '..=b'~').contains(&byte)) {
            Some("key: it takes printable characters of ASCII")
        } else if unquoted(text.trim_ascii()) != text {
            Some("key: a header drops the spaces and quotes around a key, so give it without them")
        } else {
            None
        };
        Self { text, flaw: flaw.map(|flaw| Error::Invalid(flaw.into())) }
    }

    /// The text, unless it has a flaw.
    pub fn sound(self) -> Result<String, Error> {
        self.flaw.map_or(Ok(self.text), Err)
    }
}

fn unquoted(key: &str) -> &str {
    key.strip_prefix('"').and_then(|key| key.strip_suffix('"')).unwrap_or(key)
}

#[test]
fn a_sound_key_is_the_same_in_a_header_a_path_and_a_batch_and_no_header_changes_its_key() {
    for key in ["INV 17", "a/b", r"ops\17", "5\" disk", "\"", "a\tb"] {
        assert_eq!(IdempotencyKey::as_it_stands(key.into()).sound().as_deref(), Ok(key));
        assert_eq!(IdempotencyKey::in_header(key).sound().as_deref(), Ok(key));
    }
    for key in ["INV17 ", "\tINV17", "\"INV17\"", "é", "\0iso20022/pay/1", "a\nb"] {
        assert!(IdempotencyKey::as_it_stands(key.into()).sound().is_err(), "{key:?}");
    }
    assert_eq!(IdempotencyKey::in_header("\"INV17 \"").sound().as_deref(), Ok("INV17 "));
    let escaped = IdempotencyKey::in_header(r#""ops\\17""#);
    assert_eq!((&*escaped.text, escaped.flaw.is_some()), (r"ops\\17", true));
}
