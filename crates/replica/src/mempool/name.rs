//! How a leader tells that two requests are the same.

use epochal_protocol::{PublicKey, Request, RequestId, Sender, Sequence};

/// Of requests with one name, at most one can get an entry.
pub(super) type Name = (PublicKey, RequestId);

/// With the whole key in a name, only a request's own signer could shadow it. A node has no sequences, so a part of its
/// signature stands in for one.
pub(super) fn name(request: &Request) -> Name {
    let (mut id, bytes) = (request.id(), request.bytes());
    if matches!(id.sender, Sender::Node(_)) {
        id.sequence = Sequence(u64::from_le_bytes(*bytes[..bytes.len() - 8].last_chunk().expect("signed")));
    }
    (request.key(), id)
}
