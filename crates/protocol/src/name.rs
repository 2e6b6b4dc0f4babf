//! What may stand as a name.

use crate::limits;

/// Whether `text` can name a member, a network or a time zone.
pub fn is_name(text: &str) -> bool {
    (1..=limits::MAX_NAME_BYTES).contains(&text.len()) && !text.chars().any(char::is_control)
}
