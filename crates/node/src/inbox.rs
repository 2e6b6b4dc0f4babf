//! All that can wake the replica's thread.

use std::sync::Arc;
use std::time::Instant;

use epochal_protocol::PublicKey;
use epochal_replica::{Call, Event, Message, Reply};
use tokio::sync::{mpsc, oneshot};

use crate::Result;
use crate::peers::Credit;
use crate::queue::Queue;
use crate::slots::Slots;

pub type Inbox = Arc<Queue<Input>>;

pub enum Input {
    Message { from: PublicKey, message: Message, credit: Credit },
    Call(Call, Waiter),
    Event(Event),
    Stop(Result<()>),
}

/// Whoever waits for the reply to a call. Hanging up does not free the slots; only the reply does.
pub struct Waiter {
    pub since: Instant,
    pub slots: Slots,
    pub reply_to: ReplyTo,
}

pub enum ReplyTo {
    Call(oneshot::Sender<Reply>),
    Stream { replies: mpsc::UnboundedSender<Tagged>, tag: u64 },
}

/// A reply on its way to a stream. It keeps its slots until the caller has read it.
pub struct Tagged {
    pub tag: u64,
    pub reply: Reply,
    _slots: Slots,
}

impl Waiter {
    pub fn tell(self, reply: Reply) {
        match self.reply_to {
            ReplyTo::Call(caller) => _ = caller.send(reply),
            ReplyTo::Stream { replies, tag } => _ = replies.send(Tagged { tag, reply, _slots: self.slots }),
        }
    }
}
