//! What is wrong with a message, and where.

use std::fmt;

/// A flaw may quote any text of the sender's, and each of a message's transactions may get a copy. So its two parts are cut to this.
const MAX_PART_BYTES: usize = 600;

/// Why a message or one of its transactions is refused.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{path}{}{problem}", if path.is_empty() { "" } else { ": " })]
pub struct Flaw {
    /// The reason code. It is `FF01`, an invalid format, unless another says more.
    pub code: &'static str,
    /// The element, such as `CdtTrfTxInf[2]/Cdtr/Nm`.
    pub path: String,
    /// What is wrong with it.
    pub problem: String,
}

impl Flaw {
    /// A flaw of format.
    pub fn new(path: impl Into<String>, problem: impl fmt::Display) -> Self {
        Self { code: "FF01", path: shortened(path.into()), problem: shortened(problem.to_string()) }
    }

    /// The same, with another reason code.
    pub fn coded(self, code: &'static str) -> Self {
        Self { code, ..self }
    }

    /// The same, as seen from outside the element that has it.
    pub fn within(mut self, parent: &str) -> Self {
        self.path =
            shortened(if self.path.is_empty() { parent.into() } else { format!("{parent}/{}", self.path) });
        self
    }

    pub(crate) fn missing(path: &str) -> Self {
        Self::new(path, "it is missing")
    }
}

/// Leaves out the middle of a long text, since what is wrong may be said at either end.
fn shortened(text: String) -> String {
    if text.len() <= MAX_PART_BYTES {
        return text;
    }
    let (start, end) = (text.floor_char_boundary(MAX_PART_BYTES / 2), text.len() - MAX_PART_BYTES / 3);
    format!("{}…{}", &text[..start], &text[text.ceil_char_boundary(end)..])
}

impl serde::de::Error for Flaw {
    fn custom<T: fmt::Display>(problem: T) -> Self {
        Self::new("", problem)
    }

    fn missing_field(name: &'static str) -> Self {
        Self::missing(name)
    }

    fn unknown_variant(found: &str, expected: &'static [&'static str]) -> Self {
        Self::new("", format_args!("`{found}` is none of {}", expected.join(", ")))
    }
}
