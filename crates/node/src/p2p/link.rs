//! Frames over one connection, with a bounded queue each way.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use epochal_protocol::codec::Malformed;
use epochal_replica::limits::MAX_MESSAGE_BYTES;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

use super::frame::{Frame, LENGTH_BYTES};
use super::handshake::Stream;
use super::traffic::{Flow, Flows};
use crate::limits::{LINK_BUFFER_BYTES, LINK_INBOX_BYTES, LINK_OUTBOX_BYTES, MESSAGE_OVERHEAD_BYTES};

/// A received message's share of its link's inbound budget. While the budget is spent, the link is not read.
pub type Credit = OwnedSemaphorePermit;

/// The sending side of a link's outbound queue, which is bounded in bytes.
pub struct Outbox {
    /// The wire version in which its frames must be encoded.
    pub wire: u16,
    frames: mpsc::UnboundedSender<Frame>,
    bytes: Arc<AtomicUsize>,
}

/// The other end of an [`Outbox`].
pub struct Unsent {
    wire: u16,
    frames: mpsc::UnboundedReceiver<Frame>,
    bytes: Arc<AtomicUsize>,
}

/// Makes an empty outbound queue, for frames of one wire version.
pub fn outbox(wire: u16) -> (Outbox, Unsent) {
    let ((sender, receiver), bytes) = (mpsc::unbounded_channel(), Arc::<AtomicUsize>::default());
    (Outbox { wire, frames: sender, bytes: bytes.clone() }, Unsent { wire, frames: receiver, bytes })
}

impl Outbox {
    /// Queues a frame, and returns whether there was room.
    pub fn offer(&self, frame: &Frame) -> bool {
        if self.bytes.load(Relaxed) >= LINK_OUTBOX_BYTES {
            return false;
        }
        self.bytes.fetch_add(frame.0.len(), Relaxed);
        self.frames.send(frame.clone()).is_ok()
    }
}

impl Unsent {
    /// Moves the queued frames to another link, as far as they fit. If that link speaks another version then the peer
    /// has restarted, and they are lost like the rest of what was in flight.
    pub fn pass_to(mut self, outbox: &Outbox) {
        if self.wire != outbox.wire {
            return;
        }
        while self.frames.try_recv().is_ok_and(|frame| outbox.offer(&frame)) {}
    }
}

/// Carries frames both ways, and returns why it could not go on.
pub async fn carry(
    stream: Stream,
    unsent: Unsent,
    inbound: Arc<Semaphore>,
    flows: &Flows,
    deliver: impl Fn(&[u8], Credit) -> Result<(), Malformed>,
) -> io::Error {
    let (reader, writer) = tokio::io::split(stream);
    let Err(error) = tokio::select! {
        ended = read(reader, inbound, &flows.received, deliver) => ended,
        ended = write(writer, unsent, &flows.sent) => ended,
    };
    error
}

async fn read(
    mut stream: impl AsyncRead + Unpin,
    inbound: Arc<Semaphore>,
    flow: &Flow,
    deliver: impl Fn(&[u8], Credit) -> Result<(), Malformed>,
) -> io::Result<Infallible> {
    loop {
        let length = stream.read_u32_le().await? as usize;
        if length > MAX_MESSAGE_BYTES {
            return Err(io::Error::other(format!("it announced a message of {length} bytes")));
        }
        let cost = (length + MESSAGE_OVERHEAD_BYTES).min(LINK_INBOX_BYTES) as u32;
        let credit = inbound.clone().acquire_many_owned(cost).await.map_err(io::Error::other)?;
        let mut message = vec![0; length];
        stream.read_exact(&mut message).await?;
        flow.count(LENGTH_BYTES + length);
        deliver(&message, credit).map_err(io::Error::other)?;
    }
}

async fn write(
    mut stream: impl AsyncWrite + Unpin,
    mut unsent: Unsent,
    flow: &Flow,
) -> io::Result<Infallible> {
    loop {
        let first = unsent.frames.recv().await.ok_or_else(|| io::Error::other("it is no longer wanted"))?;
        flow.count(first.0.len());
        // Small frames that wait together leave together, in one record and one system call.
        let mut gathered = Vec::new();
        let mut last = first;
        while gathered.len() + last.0.len() < LINK_BUFFER_BYTES
            && let Ok(next) = unsent.frames.try_recv()
        {
            flow.count(next.0.len());
            gathered.extend_from_slice(&std::mem::replace(&mut last, next).0);
        }
        let length = gathered.len() + last.0.len();
        stream.write_all_buf(&mut bytes::Buf::chain(&gathered[..], last.0)).await?;
        stream.flush().await?;
        unsent.bytes.fetch_sub(length, Relaxed);
    }
}
