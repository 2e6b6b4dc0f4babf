//! What is wrong with a message, and where.

use std::fmt;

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
        Self { code: "FF01", path: path.into(), problem: problem.to_string() }
    }

    /// The same, with another reason code.
    pub fn coded(self, code: &'static str) -> Self {
        Self { code, ..self }
    }

    /// The same, as seen from outside the element that has it.
    pub fn within(mut self, parent: &str) -> Self {
        self.path = if self.path.is_empty() { parent.into() } else { format!("{parent}/{}", self.path) };
        self
    }

    pub(crate) fn missing(path: &str) -> Self {
        Self::new(path, "it is missing")
    }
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
