//! What a run can find wrong.

/// What the design says will always hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Promise {
    #[error("promise 1, saved for good")]
    Saved,
    #[error("promise 2, one log")]
    OneLog,
    #[error("promise 3, one chain of committees")]
    Committees,
    #[error("promise 4, true and monotonic reads")]
    Reads,
    #[error("promise 5, progress")]
    Progress,
    #[error("one reply to each call")]
    OneReply,
    #[error("the ledger's rules")]
    Ledger,
    #[error("the signing rules")]
    Signing,
    #[error("record first")]
    RecordFirst,
    #[error("a sound node keeps running")]
    KeepsRunning,
}

#[derive(Clone, PartialEq, Eq, thiserror::Error)]
#[error("{promise}: {what}")]
pub struct Violation {
    pub promise: Promise,
    pub what: String,
}

impl Violation {
    /// Names the machine that did it.
    pub(crate) fn at(self, machine: crate::MachineId) -> Self {
        Self { what: format!("m{machine}: {}", self.what), ..self }
    }
}

/// As a failed test prints it.
impl std::fmt::Debug for Violation {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        std::fmt::Display::fmt(self, f)
    }
}

pub type Verdict<T = ()> = Result<T, Violation>;

/// A violation of the named promise.
macro_rules! broken {
    ($promise:ident, $($what:tt)+) => {
        $crate::Violation { promise: $crate::Promise::$promise, what: format!($($what)+) }
    };
}

/// Returns a violation of the named promise unless the condition holds.
macro_rules! ensure {
    ($holds:expr, $promise:ident, $($what:tt)+) => {{
        let holds: bool = $holds;
        if !holds {
            return Err(broken!($promise, $($what)+));
        }
    }};
}
