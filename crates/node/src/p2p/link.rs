//! Frames over one connection, with a bounded queue each way.
//!
//! TCP's keepalive reaches only as far as the nearest proxy. So an idle link carries empty frames, and a silent one is given up.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use epochal_protocol::codec::Malformed;
use epochal_replica::limits::MAX_MESSAGE_BYTES;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::time::{sleep, timeout};

use super::frame::{Frame, LENGTH_BYTES};
use super::traffic::{Flow, Flows};
use crate::limits::{
    LINK_BUFFER_BYTES, LINK_HEARTBEAT, LINK_INBOX_BYTES, LINK_OUTBOX_BYTES, MESSAGE_OVERHEAD_BYTES,
};

/// The pause after an empty frame. It costs no credit, so a flood of them would otherwise keep a thread busy.
const AFTER_HEARTBEAT: Duration = Duration::from_millis(1);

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

/// Carries frames both ways, and returns why it could not go on. The peer may be silent for as long as `patience`.
pub async fn carry(
    stream: impl AsyncRead + AsyncWrite,
    patience: Duration,
    unsent: Unsent,
    inbound: Arc<Semaphore>,
    flows: &Flows,
    deliver: impl Fn(&[u8], Credit) -> Result<(), Malformed>,
) -> io::Error {
    let (reader, writer) = tokio::io::split(stream);
    let Err(error) = tokio::select! {
        ended = read(reader, patience, inbound, &flows.received, deliver) => ended,
        ended = write(writer, unsent, &flows.sent) => ended,
    };
    error
}

async fn read(
    mut stream: impl AsyncRead + Unpin,
    patience: Duration,
    inbound: Arc<Semaphore>,
    flow: &Flow,
    deliver: impl Fn(&[u8], Credit) -> Result<(), Malformed>,
) -> io::Result<Infallible> {
    loop {
        let length = timeout(patience, stream.read_u32_le()).await?? as usize;
        if length == 0 {
            sleep(AFTER_HEARTBEAT).await;
            continue;
        }
        if length > MAX_MESSAGE_BYTES {
            return Err(io::Error::other(format!("it announced a message of {length} bytes")));
        }
        let cost = (length + MESSAGE_OVERHEAD_BYTES).min(LINK_INBOX_BYTES) as u32;
        let credit = inbound.clone().acquire_many_owned(cost).await.map_err(io::Error::other)?;
        let mut message = vec![0; length];
        let mut rest = &mut message[..];
        while !rest.is_empty() {
            if timeout(patience, stream.read_buf(&mut rest)).await?? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
        }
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
        let Ok(first) = timeout(LINK_HEARTBEAT, unsent.frames.recv()).await else {
            stream.write_u32_le(0).await?;
            stream.flush().await?;
            continue;
        };
        let first = first.ok_or_else(|| io::Error::other("it is no longer wanted"))?;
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

#[cfg(test)]
mod tests {
    use tokio::io::{DuplexStream, duplex};

    use super::*;

    const PATIENCE: Duration = Duration::from_secs(60);

    /// Whether a link that has nothing to send is still up after an hour.
    async fn lasts(stream: DuplexStream) -> bool {
        let ((_outbox, unsent), inbound) = (outbox(1), Arc::new(Semaphore::new(LINK_INBOX_BYTES)));
        let flows = Flows::default();
        timeout(60 * PATIENCE, carry(stream, PATIENCE, unsent, inbound, &flows, |_, _| Ok(()))).await.is_err()
    }

    #[tokio::test(start_paused = true)]
    async fn a_link_to_a_proxy_whose_other_side_has_gone_is_given_up() {
        for last_bytes in [&[][..], &[9, 0, 0, 0, 1]] {
            let (near, mut proxy) = duplex(1 << 20);
            proxy.write_all(last_bytes).await.unwrap();
            assert!(!lasts(near).await);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn one_that_is_idle_or_very_slow_is_kept() {
        let (near, far) = duplex(64);
        let peer = tokio::spawn(async {
            sleep(Duration::from_secs(1)).await;
            lasts(far).await
        });
        assert!(lasts(near).await);
        drop(peer);

        let (near, mut far) = duplex(1 << 20);
        tokio::spawn(async move {
            far.write_u32_le(1000).await.unwrap();
            while far.write_u8(0).await.is_ok() {
                sleep(PATIENCE / 2).await;
            }
        });
        assert!(lasts(near).await);
    }
}
