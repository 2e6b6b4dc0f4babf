//! A request's way from a client to a block.
//!
//! There is no gossip. The node that takes a request checks it, holds it until it has an entry, and forwards it to each
//! leader in turn. So nothing in a leader's queue is precious, and a client whose node fails sends the request elsewhere.
//! What is overdue also goes to every validator, a few requests at a time, and [that](overdue) is what progress rests on.

mod admission;
mod forward;
mod forwarder;
mod intake;
mod name;
pub(crate) mod overdue;
mod pool;
pub(crate) mod proposal_queue;
mod requests;
mod window;

pub(crate) use admission::Missing;
pub(crate) use forward::Forward;
pub(crate) use forwarder::Leader;
pub(crate) use proposal_queue::{BatchCheck, CheckedBatch};
pub(crate) use requests::{Refusal, Requests, Route};
pub(crate) use window::Placed;
