//! The operation by which an import tells the ledger of an idempotency key that was used before the ledger kept keys.
//!
//! Outboxes and gateways send it with the key's tag. It moves nothing, since no hold has so high a number. It is no void, which
//! would say that the key was called off.
//!
//! Only a client may reject a hold. Any other sender sends a request that is late, and whose deadline names the sequence.

use epochal_protocol::{HoldId, Motion, Operation, Request, Sender, Sequence, Time};

/// The two highest bits of the hold's number. A payroll's marks have the highest set.
const MARK: u64 = 1 << 62;
/// Is added to an old sequence whose receipt the import has not seen, so that nobody takes that receipt for the key's.
pub(crate) const UNREAD: u64 = 1 << 61;
/// The deadlines from this one to its double, which lie between 1978 and 1988, name a sequence each. An odd one is unread.
const LATE: u64 = 1 << 48;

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

/// The operation and deadline by which any sender ties a key to that sequence, to which [`UNREAD`] may have been added.
pub(crate) fn import_by(sender: Sender, old: Sequence) -> (Operation, Option<Time>) {
    let named = (2 * (old.0 % UNREAD) + u64::from(old.0 >= UNREAD)).min(LATE - 1);
    match late_operation(sender) {
        Some(operation) => (operation, Some(Time(LATE + named))),
        None => (import_operation(old), None),
    }
}

/// The inverse of [`import_by`]. It is `None` for any other request.
pub(crate) fn sequence_imported_by(request: &Request) -> Option<Sequence> {
    request.tag()?;
    let Some(operation) = late_operation(request.id().sender) else {
        return imported_sequence(&request.operation());
    };
    let named = request.deadline()?.0.checked_sub(LATE)?;
    (named < LATE && request.operation() == operation).then(|| Sequence(named / 2 + named % 2 * UNREAD))
}

/// The sequence that had used the request's key, if the request is an import's. It may be one of an earlier network.
pub fn imported_from(request: &Request) -> Option<Sequence> {
    sequence_imported_by(request).map(|old| Sequence(old.0 % UNREAD))
}

/// Something that such a sender may sign. The ledger refuses it as late, whatever it is.
fn late_operation(sender: Sender) -> Option<Operation> {
    match sender {
        Sender::Client(_) => None,
        Sender::Governor(_) => Some(Operation::Approve(Motion::EarlyClose { call: u64::MAX })),
        Sender::Operator(_) | Sender::Recovery(_) | Sender::Node(_) => Some(Operation::CancelKeyChange),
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
