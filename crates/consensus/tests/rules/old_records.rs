//! The signing record of the last release, which is on a node's disk and at its cosigner.

use epochal_protocol::{Domain, codec};

use crate::stage::Stage;

/// A node can be upgraded and rolled back only while both releases write the same bytes.
#[test]
fn a_record_with_a_tc_and_a_timeout_is_written_as_by_the_last_release() {
    let mut stage = Stage::new();
    stage.see_tc(1, stage.root().rank(), &stage.root());
    let timeout = stage.time_out();
    let written = Domain::PAYLOAD.hash(&codec::encode(&stage.disk.1));
    assert_eq!(written.to_string(), "09887b07e7f47a34d4ba670bfa2201bb491cbe8b798443bf21101315baafc82a");
    stage.restart();
    assert_eq!(stage.time_out(), timeout);
}
