//! Counts of what has crossed the links, before encryption.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use serde::Serialize;

use super::Channel;

/// The counts for all peers together.
#[derive(Debug, Default, Serialize)]
pub struct Traffic {
    /// On consensus links.
    pub consensus: Flows,
    /// On bulk links.
    pub bulk: Flows,
    /// Incoming connections that did not prove an admitted key.
    pub refused: AtomicU64,
}

/// The counts for one channel.
#[derive(Debug, Default, Serialize)]
pub struct Flows {
    /// What was written.
    pub sent: Flow,
    /// What was read.
    pub received: Flow,
    /// Messages for a connected peer that was too far behind in reading.
    pub dropped: AtomicU64,
    /// For how many microseconds links have had messages and no credit for them, summed over the links.
    #[serde(skip)]
    pub without_credit_us: AtomicU64,
    /// The same for the time that they have waited for their sockets to take more.
    #[serde(skip)]
    pub writing_us: AtomicU64,
}

/// The counts for one direction.
#[derive(Debug, Default, Serialize)]
pub struct Flow {
    /// Whole messages.
    pub messages: AtomicU64,
    /// Their bytes, with framing.
    pub bytes: AtomicU64,
}

impl Traffic {
    /// The counts for a channel.
    pub fn on(&self, channel: Channel) -> &Flows {
        match channel {
            Channel::Consensus => &self.consensus,
            Channel::Bulk => &self.bulk,
        }
    }
}

impl Flows {
    /// For how many microseconds each of the links' limits has held messages back.
    pub fn limited_us(&self) -> [(String, u64); 2] {
        [("link_credit", &self.without_credit_us), ("link_socket", &self.writing_us)]
            .map(|(name, micros)| (name.into(), micros.load(Relaxed)))
    }
}

impl Flow {
    /// Counts one message.
    pub fn count(&self, bytes: usize) {
        self.messages.fetch_add(1, Relaxed);
        self.bytes.fetch_add(bytes as u64, Relaxed);
    }
}
