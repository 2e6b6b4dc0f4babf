//! The queue of everything that can wake the replica's thread.

use std::sync::Arc;

use epochal_protocol::PublicKey;
use epochal_replica::{Call, CallId, ConnectionId, Event, Message, Submissions};

use crate::Result;
use crate::p2p::Credit;
use crate::runtime::queue::Queue;

/// A shared handle on that queue.
pub type Inbox = Arc<Queue<Input>>;

/// One item for the driver.
pub enum Input {
    /// A peer's message, with the credit that its link gets back once it is handled and paid for.
    Message { from: PublicKey, message: Message, credit: Credit },
    /// Likewise, from a stranger.
    Stranger { from: PublicKey, message: Message, credit: Credit },
    /// Calls that one thread has read. They come together, so that they wake the replica once.
    Calls(Vec<(CallId, ConnectionId, Call)>, Vec<Submissions>),
    /// Any other event for the replica.
    Event(Event),
    /// Ends the driver, with this outcome.
    Stop(Result<()>),
}
