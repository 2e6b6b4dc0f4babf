//! Counts the expensive operations that a piece of code performs, so that the simulator can charge for them.
//!
//! An operation is noted where it is performed, and is counted for whoever is measuring on that thread. So when work
//! moves to another thread of the node, its cost in the simulator moves with it. The code that is measured cannot
//! read the count, so it stays deterministic. While nobody measures, a note is dropped at once.

use std::cell::RefCell;

/// An operation that takes enough processor time to matter.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Usage {
    /// One BLS signature or aggregate was verified.
    BlsVerify,
    /// One BLS signature was made.
    BlsSign,
    /// This many Ed25519 signatures were verified as one batch.
    Ed25519Verify(usize),
    /// A leader asked of this many requests whether the ledger would skip them.
    Screen(usize),
    /// This many requests were encoded into a payload.
    BuildPayload(usize),
    /// A payload of this many bytes was erasure coded, and its shards were hashed.
    ErasureCode(usize),
    /// A payload of this many requests was parsed.
    ParsePayload(usize),
    /// The ledger's rules were run on this many requests.
    Execute(usize),
    /// The state tree and the log tree were updated for this many entries.
    UpdateTrees(usize),
    /// This many Merkle proofs were built.
    Prove(usize),
    /// This many clients' calls were taken up.
    AdmitCalls(usize),
    /// This many more requests were taken up, which came in the batches of those calls.
    AdmitBatched(usize),
}

thread_local! {
    static NOTED: RefCell<Option<Vec<Usage>>> = const { RefCell::new(None) };
}

/// Notes an operation, if this thread is inside [`measure`].
pub fn note(usage: Usage) {
    NOTED.with_borrow_mut(|noted| {
        if let Some(noted) = noted {
            noted.push(usage);
        }
    });
}

/// Runs `code`, and returns its result with all that it noted on this thread.
pub fn measure<T>(code: impl FnOnce() -> T) -> (T, Vec<Usage>) {
    let outer = NOTED.replace(Some(Vec::new()));
    let result = code();
    (result, NOTED.replace(outer).unwrap_or_default())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_is_noted_during_a_measurement_is_counted() {
        note(Usage::BlsSign);
        let ((), noted) = measure(|| note(Usage::BlsVerify));
        note(Usage::BlsSign);
        assert_eq!(noted, [Usage::BlsVerify]);
        assert!(NOTED.with_borrow(Option::is_none));
    }
}
