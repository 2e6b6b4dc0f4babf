//! Protocol version 4 keeps the roots that release 0.4.0 gave it.
//!
//! `version_4.lz4` holds random histories, as `histories.lz4` does. **Never write it again with newer code.** It was made in a checkout
//! of 2f0f3bd6, with `THIS` as the path of this folder:
//!
//! ```text
//! cp THIS/recording.rs crates/ledger/tests/rules && git apply THIS/version_4.patch
//! SEEDS=120 OUT=THIS/version_4.lz4 cargo test -p epochal-ledger --test rules record_histories
//! ```

use epochal_protocol::{Entry, Motion, Operation, Outcome, Refusal, codec};

use crate::recording::History;

#[test]
fn every_operation_of_version_4_gives_the_roots_of_its_release() {
    let bytes = lz4_flex::decompress_size_prepended(include_bytes!("version_4.lz4")).unwrap();
    let histories: Vec<History> = codec::decode(&bytes).unwrap();
    let entries = crate::replay(&histories, 4);

    // Later versions have changed the code behind each of these.
    let has = |is_it: fn(Operation, &Outcome) -> bool| {
        entries
            .iter()
            .filter_map(Entry::request)
            .any(|(request, outcome)| is_it(request.operation(), outcome))
    };
    assert!(has(|_, outcome| *outcome == Outcome::Refused(Refusal::PayeeRemoved)));
    assert!(has(|it, outcome| matches!(it, Operation::SetAllowance { caps: None, .. }) && outcome.is_done()));
    assert!(has(|it, outcome| matches!(it, Operation::RequireApproval { .. }) && outcome.is_done()));
    assert!(has(|it, outcome| matches!(it, Operation::Approve(Motion::Remove { .. })) && outcome.is_done()));
}
