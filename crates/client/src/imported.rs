//! The operation by which an import tells the ledger of an idempotency key that was used before the ledger kept keys.
//!
//! Outboxes and gateways send it with the key's tag. It moves nothing, since no hold has so high a number. It is no void, which
//! would say that the key was called off.

use epochal_protocol::{HoldId, Operation, Sequence};

/// The two highest bits of the hold's number. A payroll's marks have the highest set.
const MARK: u64 = 1 << 62;

/// The operation which says that its request's key belongs to this earlier sequence of the same sender.
///
/// No sender reaches sequence 2^62, so a higher one is named as the highest below that.
pub fn import_operation(old: Sequence) -> Operation {
    Operation::Reject { hold: HoldId(MARK | old.0.min(MARK - 1)) }
}

/// The sequence that an [import's operation](import_operation) names. It is `None` for any other operation.
pub fn imported_sequence(operation: &Operation) -> Option<Sequence> {
    match operation {
        Operation::Reject { hold } if hold.0 / MARK == 1 => Some(Sequence(hold.0 % MARK)),
        _ => None,
    }
}

#[test]
fn only_an_imports_operation_names_a_sequence() {
    for old in [0, 7, MARK - 1].map(Sequence) {
        assert_eq!(imported_sequence(&import_operation(old)), Some(old));
    }
    for hold in [7, MARK - 1, 1 << 63, u64::MAX].map(HoldId) {
        assert_eq!(imported_sequence(&Operation::Reject { hold }), None);
    }
    assert_eq!(imported_sequence(&Operation::Accept { hold: HoldId(MARK), exchange: None }), None);
}
