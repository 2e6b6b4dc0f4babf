//! Which seats may be hubs, and to which of them this node sends its requests. Nodes need not agree on either.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use epochal_protocol::{PublicKey, Time};

use crate::context::Context;
use crate::outbox::Outbox;
use crate::peers::{Peers, Site};

/// Everyone keeps and verifies what a hub sends, so only this many seats of each site may be one.
const CANDIDATES: usize = 3;
/// A hub has failed if it sends no batch for so many beats after a request, beside the round trip to it and this allowance.
const SILENT_BEATS: u32 = 4;
const ALLOWANCE: Duration = Duration::from_millis(80);
/// How often a node asks its hub whether that knows itself to be slow.
const PING_PERIOD: Duration = Duration::from_millis(250);
/// How long a hub that has failed is passed over. It doubles with each failure, up to so many times.
const SHUNNED: Duration = Duration::from_secs(10);
const MOST_DOUBLINGS: u32 = 6;

/// The seats of a site that have the most stake. A close seldom changes them, and no choice of keys makes one.
fn candidates(cx: &Context, peers: &Peers, site: Site) -> impl Iterator<Item = PublicKey> {
    let mut seats = Vec::from_iter(peers.sites().seats_in(site).iter().map(|&seat| &cx.committee[seat]));
    seats.sort_by_key(|seat| (Reverse(seat.stake), seat.member));
    seats.into_iter().take(CANDIDATES).map(|seat| seat.node_key)
}

/// Whether this node takes batches from that one.
pub(crate) fn may_be_hub(cx: &Context, peers: &Peers, node: &PublicKey) -> bool {
    cx.tuning.lanes && candidates(cx, peers, peers.sites().of(node)).any(|candidate| candidate == *node)
}

/// Remembers which hubs have failed this node.
#[derive(Debug, Default)]
pub(crate) struct HubChoice {
    hub: Option<PublicKey>,
    next_ping: Time,
    /// When the first request went out that no batch has followed.
    unanswered_since: Option<Time>,
    /// Until when each is passed over, and how often it has been.
    shunned: BTreeMap<PublicKey, (Time, u32)>,
}

impl HubChoice {
    /// The first of our site's candidates that has not failed us. Requests go to the leader if there is none, and while any `is_overdue`.
    ///
    /// A hub that `has_unnamed` batches may be waiting for room in its lane, so its silence is no failure. One that says it cannot
    /// lead is passed over, and so is this node unless it `can_lead`.
    pub fn poll(
        &mut self,
        cx: &Context,
        peers: &Peers,
        (pace, is_overdue): (Duration, bool),
        can_lead: bool,
        has_unnamed: impl Fn(&PublicKey) -> bool,
        out: &mut Outbox,
    ) -> Option<PublicKey> {
        if let Some(hub) = self.hub {
            let patience = SILENT_BEATS * pace + peers.distance(&hub) + ALLOWANCE;
            let is_silent = self.unanswered_since.take_if(|since| out.poll(*since + patience)).is_some();
            if is_overdue || (is_silent && !has_unnamed(&hub)) {
                tracing::debug!(?hub, is_overdue, "a hub has failed this node");
                self.shunned.retain(|node, _| cx.committee.seat_of(node).is_some());
                let (until, failures) = self.shunned.entry(hub).or_default();
                *until = cx.now + SHUNNED * (1 << *failures);
                *failures = MOST_DOUBLINGS.min(*failures + 1);
            }
        }
        let is_fit = |node: &PublicKey| {
            ((*node == cx.me && can_lead) || peers.is_fit(cx, node))
                && self.shunned.get(node).is_none_or(|(until, _)| cx.now >= *until)
        };
        let hub = match cx.tuning.lanes && !is_overdue {
            true => candidates(cx, peers, peers.sites().of(&cx.me)).find(is_fit),
            false => None,
        };
        if std::mem::replace(&mut self.hub, hub) != hub {
            self.unanswered_since = None;
        }
        hub
    }

    /// Whether it is time to ping the hub.
    pub fn poll_ping(&mut self, out: &mut Outbox) -> bool {
        out.poll_every(PING_PERIOD, &mut self.next_ping)
    }

    /// Requests have gone to the hub.
    pub fn on_forwarded(&mut self, now: Time) {
        self.unanswered_since.get_or_insert(now);
    }

    /// A new batch of this hub has begun to arrive.
    pub fn on_batch(&mut self, hub: PublicKey) {
        if self.hub == Some(hub) {
            self.unanswered_since = None;
        }
    }

    /// This node holds no requests, so it waits for no batch.
    pub fn on_idle(&mut self) {
        self.unanswered_since = None;
    }
}
