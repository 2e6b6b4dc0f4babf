//! Marks the stages in the life of a block, and of a sample of the requests. `RUST_LOG=info,stages=trace` logs them, and
//! `epochal-lab --trace` turns them into tables of where the time goes.

use std::borrow::Borrow;

use epochal_protocol::{Height, Request, Sender};
use tracing::{Level, enabled, trace};

/// One request in two to this power is traced. Every node chooses the same ones.
const SAMPLE_BITS: u32 = 8;

/// Marks a stage in a block's life.
pub(crate) fn stage(stage: &'static str, height: Height) {
    trace!(target: "stages", height = height.0, "{stage}");
}

/// Marks a stage in the life of those of the requests that are in the sample. `block` is the one that holds them, if any does.
pub(crate) fn requests(
    stage: &'static str,
    block: Option<Height>,
    requests: impl IntoIterator<Item = impl Borrow<Request>>,
) {
    if !enabled!(target: "stages", Level::TRACE) {
        return;
    }
    for id in requests.into_iter().map(|request| request.borrow().id()) {
        let Sender::Client(client) = id.sender else { continue };
        let mixed = (u64::from(client.0) << 32 ^ id.sequence.0).wrapping_mul(0x9E37_79B9_7F4A_7C15);
        if mixed >> (u64::BITS - SAMPLE_BITS) == 0 {
            let (client, sequence, height) = (client.0, id.sequence.0, block.map(|height| height.0));
            trace!(target: "stages", client, sequence, height, "{stage}");
        }
    }
}
