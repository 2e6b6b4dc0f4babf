//! Keeps a damaged node from syncing away what may be the last copy of some entries.
//!
//! A voter syncs its blocks, but not its commits. If the others' records of those commits rot, the entries can only be made again
//! by executing its blocks on its state, and a state sync replaces both. So the sync first sees those entries served.

use std::ops::RangeInclusive;
use std::time::Duration;

use epochal_protocol::{LedgerHead, Position};

use crate::context::Context;
use crate::outbox::Outbox;
use crate::peers::Peers;
use crate::sync::range_fetch::RangeFetch;

/// After so many failed attempts at salvage the old state counts as lost, and with it whatever only the blocks could give.
const ATTEMPTS: usize = 4;

/// Whether this node's blocks may be the last copy of their entries.
#[derive(Debug, Default)]
pub(crate) enum LastCopy {
    /// No peer has yet offered a later state.
    #[default]
    Unasked,
    /// It is fetching those entries, unless the salvage has failed so often before they come.
    Possible(Box<RangeFetch>, usize),
}

impl LastCopy {
    /// A peer offers the state at `head`, and this node's blocks may give these `entries`. Only the first offer counts.
    pub fn on_later_state(&mut self, entries: RangeInclusive<Position>, head: LedgerHead, failures: usize) {
        let (from, through) = (*entries.start(), head.position.min(*entries.end()));
        if matches!(self, Self::Unasked) && from <= through {
            let fetch = RangeFetch::new(from, through, head, None);
            *self = Self::Possible(Box::new(fetch), failures + ATTEMPTS);
        }
    }

    /// The fetch for which the sync must wait, given how often the salvage has failed.
    pub fn awaited(&mut self, failures: usize) -> Option<&mut RangeFetch> {
        match self {
            Self::Possible(fetch, limit) if !fetch.is_done() && failures < *limit => Some(fetch),
            _ => None,
        }
    }

    /// Asks for the entries if that is due, and says whether the sync must wait.
    pub fn poll(&mut self, cx: &Context, failures: usize, peers: &mut Peers, out: &mut Outbox) -> bool {
        let timeout = Duration::from_millis(cx.tuning.timeout_ms) + cx.round_trip;
        self.awaited(failures).map(|fetch| fetch.poll(cx, peers, timeout, out)).is_some()
    }
}
