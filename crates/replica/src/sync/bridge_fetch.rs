//! Fetches the hashes by which proofs cross a waived gap, if the store has lost them. They are in any proof of the entry before it.

use std::time::Duration;

use epochal_protocol::{LedgerHead, Position, ProvedEntries, Time};

use super::range_fetch::RangeFetch;
use crate::Task;
use crate::context::Context;
use crate::outbox::Outbox;
use crate::peers::Peers;

/// The fetch of one entry with its proof.
#[derive(Debug, Default)]
pub(super) struct BridgeFetch {
    fetch: Option<RangeFetch>,
    /// The length of the log in which it is proved.
    under: Position,
    proved: Option<ProvedEntries>,
    /// The store takes a while to notice that it has the hashes, and perhaps no peer has them.
    next: Time,
}

impl BridgeFetch {
    /// Asks for the proof of the entry at a position, under `head`, and hands the store one that has come.
    pub fn poll(
        &mut self,
        cx: &Context,
        (position, head): (Position, LedgerHead),
        peers: &mut Peers,
        timeout: Duration,
        out: &mut Outbox,
    ) {
        if let Some(proved) = self.proved.take() {
            out.store(Task::KeepBridge(proved, self.under));
        }
        if position <= head.position && out.poll_every(timeout, &mut self.next) {
            self.fetch.take_if(|fetch| !fetch.wants(position));
            let fetch = self.fetch.get_or_insert_with(|| {
                self.under = head.position;
                RangeFetch::new(position, position, head, None)
            });
            fetch.poll(cx, peers, timeout, out);
        }
    }

    /// The fetch, if its page begins here.
    pub fn range_at(&mut self, from: Position) -> Option<&mut RangeFetch> {
        self.fetch.as_mut().filter(|fetch| fetch.wants(from))
    }

    /// Whether it waits for the verdict on a page from this position on.
    pub fn awaits(&self, from: Position) -> bool {
        self.fetch.as_ref().is_some_and(|fetch| fetch.awaits(from))
    }

    /// Takes that verdict.
    pub fn on_verified(&mut self, cx: &Context, page: Option<ProvedEntries>, peers: &mut Peers) {
        self.proved = self.fetch.as_mut().and_then(|fetch| fetch.on_verified(cx, page, peers));
    }
}
