//! A message to the leader, before it is encoded.

use epochal_protocol::{Payload, Request};

use crate::Message;

/// The requests of one message to the leader.
#[derive(Debug)]
pub(crate) struct Forward {
    pub(super) requests: Vec<Request>,
    /// How many of them, at the front, are of light connections.
    pub(super) light: u32,
}

impl Forward {
    /// The message has a buffer of its own, since this node's own queue may keep it.
    pub fn encode(&self) -> Message {
        Message::Forward { requests: Payload::new(&Request::copy_all(&self.requests)), light: self.light }
    }
}
