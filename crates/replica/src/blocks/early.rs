//! The next view's first blocks, which their leader proposes before the QC that justifies them has formed.
//!
//! Such a header names the votes of that QC, and has no signature for them. It is kept out of the pending blocks until this
//! node has verified a QC on those votes, which then takes its place. So it is never voted for, stored or served before.
//! Only its shards are relayed at once, or the hop that the leader has gained would be lost again.

use epochal_protocol::{Header, Invalid, PublicKey, Rank, View};

use super::erasure::Shard;
use crate::context::Context;
use crate::epoch::EarlyMessages;
use crate::peers::Flow;
use crate::{Message, limits};

/// Holds such blocks and shards within the same bounds as the next epoch's messages.
#[derive(Debug, Default)]
pub(crate) struct EarlyBlocks {
    held: EarlyMessages,
    /// A `last` block has been certified since they were last looked at.
    is_due: bool,
    /// The highest block of which we have relayed a shard early, and how many of its view that makes.
    relayed: (Rank, u64),
}

impl EarlyBlocks {
    /// Holds a message with this header, unless its view is neither the present one nor the next.
    pub fn hold(&mut self, flow: Flow, from: PublicKey, block_view: View, message: Message, view: View) {
        if block_view == view || block_view == view.next() {
            self.held.keep(flow, from, message);
        }
    }

    /// Whether to relay a shard that came from its leader. Nothing vouches for its height, so they are counted.
    pub fn take_relay(&mut self, cx: &Context, shard: &Shard, view: View) -> Result<bool, Invalid> {
        let (rank, (highest, count)) = (shard.proposal.header.rank(), self.relayed);
        let count = if rank.view == highest.view { count } else { 0 };
        if (rank.view != view && rank.view != view.next()) || rank <= highest || count >= limits::WINDOW {
            return Ok(false);
        }
        shard.proposal.clone().verify(&cx.committee)?;
        shard.verify()?;
        self.relayed = (rank, count + 1);
        Ok(true)
    }

    /// Whether a shard of this block may have been relayed already.
    pub fn has_relayed(&self, header: &Header) -> bool {
        header.view == self.relayed.0.view && header.rank() <= self.relayed.0
    }

    /// A QC on a `last` block has been verified.
    pub fn on_last_qc(&mut self) {
        self.is_due = true;
    }

    /// The messages to look at again.
    pub fn take_due(&mut self) -> Vec<(PublicKey, Message)> {
        match std::mem::take(&mut self.is_due) {
            true => std::mem::take(&mut self.held).into_messages().collect(),
            false => Vec::new(),
        }
    }
}
