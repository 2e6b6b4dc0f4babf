//! Gathers what peers have left of a damaged block, for entries that none of them serves.
//!
//! The store says which block it wants, and checks whatever it makes of the copies against its own commit. So a false copy costs
//! only an attempt, and there is at most one attempt in each period.

use std::time::Duration;

use epochal_protocol::{Position, PublicKey, Time};

use crate::context::Context;
use crate::outbox::Outbox;
use crate::peers::Peers;
use crate::{Message, Task};

/// The attempts to make lost entries from the remains of their records.
#[derive(Debug, Default)]
pub(crate) struct Mending {
    next: Time,
    is_storing: bool,
    /// The block that the store wants, until a peer has been asked for it.
    wanted: Option<(Position, Time)>,
    /// Who was asked last, and for which block, until it answers.
    asked: Option<(PublicKey, Time)>,
    offer: Option<(Time, Vec<u8>)>,
}

impl Mending {
    /// Has the store try for the entries `from` a position on, once in each `period`, and asks a peer for what it then wants.
    pub fn poll(
        &mut self,
        cx: &Context,
        from: Position,
        period: Duration,
        peers: &mut Peers,
        out: &mut Outbox,
    ) {
        if let Some((around, time)) = self.wanted.take()
            && let Some(peer) = peers.pick_server(cx, &mut out.rng)
        {
            self.asked = Some((peer, time));
            out.send(peer, Message::FetchRemains { around, time });
        }
        if !self.is_storing && out.poll_every(period, &mut self.next) {
            self.is_storing = true;
            out.store(Task::Mend { from, offer: self.offer.take() });
        }
    }

    /// The store has made an attempt.
    pub fn on_attempted(&mut self, wanted: Option<(Position, Time)>) {
        (self.is_storing, self.wanted) = (false, wanted);
    }

    /// A peer has sent what it has left of the block of this time.
    pub fn on_remains(&mut self, peer: PublicKey, time: Time, block: Vec<u8>) {
        if self.asked.take_if(|asked| *asked == (peer, time)).is_some() {
            self.offer = Some((time, block));
        }
    }
}
