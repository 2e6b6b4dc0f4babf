//! Reads what people type and save: text, tables and amounts of money.
//!
//! A file as an editor or a spreadsheet saves it gives the same result as a clean one, or a message that names the
//! cause. Nothing here guesses at a sum.

#![warn(missing_docs)]

mod amount;
mod table;
mod values;

use std::borrow::Cow;

pub use amount::{Amount, AmountColumn};
pub use table::{Column, Flaw, Table};
pub use values::{parse_reference, parse_time};

/// The text of a file in UTF-8, or in the encoding that its byte order mark names. The mark is left out.
pub fn text(bytes: &[u8]) -> std::io::Result<Cow<'_, str>> {
    match encoding_rs::UTF_8.decode(bytes) {
        (text, _, false) => Ok(text),
        _ => Err(std::io::Error::new(std::io::ErrorKind::InvalidData, "it is not in UTF-8; save it as that")),
    }
}

#[test]
fn a_byte_order_mark_changes_nothing_and_an_unknown_encoding_is_named() {
    for saved in [&b"a\xc3\xa9"[..], b"\xef\xbb\xbfa\xc3\xa9", b"\xff\xfea\0\xe9\0", b"\xfe\xff\0a\0\xe9"] {
        assert_eq!(text(saved).unwrap(), "aé");
    }
    assert!(text(b"a\xe9").unwrap_err().to_string().contains("UTF-8"));
}
