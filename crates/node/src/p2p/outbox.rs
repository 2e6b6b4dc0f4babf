//! What waits to be written to one link, and the order in which it goes: grants of credit, and then the most urgent stream.

use std::sync::Arc;

use bytes::Bytes;
use epochal_protocol::Time;
use epochal_replica::streams::{PIECE_BYTES, SendQueue, TrafficClass};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

use super::frame::{Frame, LENGTH_BYTES};
use super::piece::Head;
use super::traffic::Flow;
use crate::limits::LINK_BUFFER_BYTES;

/// A shared handle on a link's outbound queues.
#[derive(Clone)]
pub struct Outbox {
    /// The wire version in which its frames must be encoded.
    pub wire: u16,
    shared: Arc<Shared>,
}

struct Shared {
    opened: Instant,
    streams: Mutex<[Stream; TrafficClass::ALL.len()]>,
    has_more: Notify,
}

struct Stream {
    queue: SendQueue<Frame>,
    /// What is left of the message that has been begun.
    rest: Bytes,
    /// Credit that the peer has yet to be told of.
    grant: usize,
}

impl Outbox {
    /// Empty queues, for frames of one wire version.
    pub fn new(wire: u16) -> Self {
        let stream = |class| Stream { queue: SendQueue::new(class), rest: Bytes::new(), grant: 0 };
        let streams = Mutex::new(TrafficClass::ALL.map(stream));
        Self { wire, shared: Arc::new(Shared { opened: Instant::now(), streams, has_more: Notify::new() }) }
    }

    /// Queues a frame, and returns whether there was room.
    pub fn offer(&self, class: TrafficClass, frame: &Frame) -> bool {
        let now = self.now();
        self.change(class, |stream| stream.queue.offer(now, frame.body().len(), frame.clone()))
    }

    /// Takes the peer's credit, and returns whether it keeps within the window.
    pub fn on_granted(&self, class: TrafficClass, bytes: usize) -> bool {
        self.change(class, |stream| stream.queue.grant(bytes))
    }

    /// Gives the peer credit.
    pub fn grant(&self, class: TrafficClass, bytes: usize) {
        self.change(class, |stream| stream.grant += bytes);
    }

    /// Moves the queued frames to another link, as far as they fit. If that link speaks another version then the peer
    /// has restarted, and they are lost like the rest of what was in flight.
    pub fn pass_to(self, other: &Self) {
        if self.wire == other.wire {
            for (class, stream) in TrafficClass::ALL.into_iter().zip(self.shared.streams.lock().iter_mut()) {
                stream.queue.drain().for_each(|frame| _ = other.offer(class, &frame));
            }
        }
    }

    /// The bytes for one write, or none. Small messages that wait together leave together, in one record and one system call.
    pub fn take(&self, flow: &Flow) -> Vec<u8> {
        let (now, mut batch, mut streams) = (self.now(), Vec::new(), self.shared.streams.lock());
        for (class, stream) in TrafficClass::ALL.into_iter().zip(streams.iter_mut()) {
            if stream.grant > 0 {
                batch.extend(Head::Grant(class, std::mem::take(&mut stream.grant)).encode());
            }
        }
        for (class, stream) in TrafficClass::ALL.into_iter().zip(streams.iter_mut()) {
            while batch.len() < LINK_BUFFER_BYTES {
                let head = if stream.rest.is_empty() {
                    let Some(frame) = stream.queue.pop(now) else { break };
                    flow.count(frame.0.len());
                    stream.rest = frame.0.slice(LENGTH_BYTES..);
                    Head::First(class, stream.rest.len())
                } else {
                    Head::Next(class)
                };
                let piece = stream.rest.split_to(stream.rest.len().min(PIECE_BYTES));
                batch.reserve(LENGTH_BYTES + piece.len());
                batch.extend(head.encode());
                batch.extend_from_slice(&piece);
            }
        }
        batch
    }

    /// Whether no message waits, with or without credit.
    pub fn is_empty(&self) -> bool {
        self.shared.streams.lock().iter().all(|stream| stream.queue.is_empty())
    }

    /// Waits until [`Self::take`] may have more.
    pub async fn changed(&self) {
        self.shared.has_more.notified().await;
    }

    fn change<T>(&self, class: TrafficClass, change: impl FnOnce(&mut Stream) -> T) -> T {
        let outcome = change(&mut self.shared.streams.lock()[class as usize]);
        self.shared.has_more.notify_one();
        outcome
    }

    fn now(&self) -> Time {
        Time(0) + self.shared.opened.elapsed()
    }
}
