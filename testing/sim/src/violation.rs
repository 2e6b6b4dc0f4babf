//! The properties that a run checks, and the error that it returns when one is broken.

/// A property that must always hold: one of the project's five promises, or a rule that they rest on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Promise {
    /// A transfer with a commit certificate is never lost or reordered.
    #[error("promise 1, saved for good")]
    Saved,
    /// The logs of honest validators are prefixes of one another.
    #[error("promise 2, one log")]
    OneLog,
    /// Each epoch's committee is the one in the previous epoch's checkpoint.
    #[error("promise 3, one chain of committees")]
    Committees,
    /// A read is true, and is never older than a position that its client has seen.
    #[error("promise 4, true and monotonic reads")]
    Reads,
    /// While a quorum is up and connected, submissions commit.
    #[error("promise 5, progress")]
    Progress,
    /// Each call gets exactly one reply, of the right kind.
    #[error("one reply to each call")]
    OneReply,
    /// Each request has the outcome that the ledger's rules give it.
    #[error("the ledger's rules")]
    Ledger,
    /// An honest node signs only what the safety rules allow.
    #[error("the signing rules")]
    Signing,
    /// A signature leaves only after its record has been synced.
    #[error("record first")]
    RecordFirst,
    /// A node does not panic, halt or spin unless its disk was broken on purpose.
    #[error("a sound node keeps running")]
    KeepsRunning,
    /// What an honest node keeps and sends stays within its bounds, whatever Byzantine peers do.
    #[error("bounded memory and traffic")]
    Resources,
    /// Equivocation that an honest node has seen is put on the log, and no honest node is accused.
    #[error("equivocation ends on the log")]
    Accountability,
}

/// A property that a run found broken.
#[derive(Clone, PartialEq, Eq, thiserror::Error)]
#[error("{promise}: {what}")]
pub struct Violation {
    /// Which property it was.
    pub promise: Promise,
    /// What happened.
    pub what: String,
}

impl Violation {
    /// Adds the name of the machine that was at fault.
    pub(crate) fn at(self, machine: crate::MachineId) -> Self {
        Self { what: format!("m{machine}: {}", self.what), ..self }
    }
}

/// The same as `Display`, so that a failed test prints it readably.
impl std::fmt::Debug for Violation {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        std::fmt::Display::fmt(self, f)
    }
}

/// The result of anything that advances a run.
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
