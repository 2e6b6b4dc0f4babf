//! The [streams](epochal_replica::streams) of one connection, both ways.
//!
//! TCP's keepalive reaches only as far as the nearest proxy. So an idle link carries heartbeats, and a silent one is given up.

use std::convert::Infallible;
use std::io;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::BufMut;
use epochal_protocol::Time;
use epochal_protocol::codec::Malformed;
use epochal_replica::limits::MAX_MESSAGE_BYTES;
use epochal_replica::streams::{GRANT_BYTES, PIECE_BYTES, Progress, TrafficClass};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::yield_now;
use tokio::time::{Instant, Sleep, sleep};

use super::frame::LENGTH_BYTES;
use super::outbox::Outbox;
use super::piece::Head;
use super::traffic::{Flow, Flows};
use crate::limits::LINK_HEARTBEAT;

/// The pause after a heartbeat. It costs no credit, so a flood of them would otherwise keep a thread busy.
const AFTER_HEARTBEAT: Duration = Duration::from_millis(1);
/// A link lets the others on its thread have a turn after reading or writing so much.
const TURN_BYTES: usize = 128 << 10;
const CLASSES: usize = TrafficClass::ALL.len();

/// A received message's share of its stream's window. Dropping it lets the peer send as much again.
pub struct Credit {
    /// The stream on which the message came.
    pub class: TrafficClass,
    /// The message's length.
    pub length: usize,
    _share: OwnedSemaphorePermit,
}

/// The window of each stream that a peer may send on. They outlast a link, so reconnecting gains a flooding peer nothing.
#[derive(Clone)]
pub struct Windows([Arc<Semaphore>; CLASSES]);

impl Windows {
    /// Only votes and these `granted` classes can be sent.
    pub fn new(granted: &[TrafficClass]) -> Self {
        Self(TrafficClass::ALL.map(|class| {
            let is_open = class == TrafficClass::Votes || granted.contains(&class);
            Arc::new(Semaphore::new(if is_open { class.window() } else { 0 }))
        }))
    }

    async fn take(&self, class: TrafficClass, bytes: usize) -> OwnedSemaphorePermit {
        self.0[class as usize].clone().acquire_many_owned(bytes as u32).await.expect("it is never closed")
    }
}

/// The receiving side's flow control.
struct Inflow<'a> {
    windows: Windows,
    /// What the peer has been granted on this link, and has yet to use.
    granted: Mutex<[Option<OwnedSemaphorePermit>; CLASSES]>,
    outbox: &'a Outbox,
}

impl Inflow<'_> {
    /// Grants the peer whatever comes free of one window.
    async fn grant(&self, class: TrafficClass) -> io::Result<Infallible> {
        loop {
            let free = self.windows.0[class as usize].available_permits();
            let mut share = self.windows.take(class, free.max(GRANT_BYTES)).await;
            self.outbox.grant(class, share.num_permits());
            let granted = &mut self.granted.lock()[class as usize];
            granted.take().into_iter().for_each(|earlier| share.merge(earlier));
            *granted = Some(share);
        }
    }

    /// Takes the credit for a message that is beginning. Only votes wait for it, so no other stream can hold up the link.
    async fn admit(&self, class: TrafficClass, length: usize) -> io::Result<Credit> {
        if length > MAX_MESSAGE_BYTES {
            return Err(io::Error::other(format!("it announced a message of {length} bytes")));
        }
        let share = match class {
            TrafficClass::Votes => Some(self.windows.take(class, class.credit(length)).await),
            _ => self.granted.lock()[class as usize].as_mut().and_then(|all| all.split(class.credit(length))),
        };
        let _share = share.ok_or_else(|| io::Error::other("it sent more than it had credit for"))?;
        Ok(Credit { class, length, _share })
    }
}

/// Carries messages both ways, and returns why it could not go on. The peer may be silent for as long as `patience`.
/// `report` is told of the [progress](Progress) of answers to those who catch up.
pub async fn carry(
    stream: impl AsyncRead + AsyncWrite,
    patience: Duration,
    outbox: Outbox,
    windows: Windows,
    flows: &Flows,
    deliver: impl Fn(&[u8], Credit) -> Result<(), Malformed>,
    report: impl Fn(usize),
) -> io::Error {
    let (reader, writer) = tokio::io::split(stream);
    let inflow = Inflow { windows, granted: Mutex::default(), outbox: &outbox };
    let reader = Reader { stream: reader, silence: IdleTimer::new(patience) };
    // In this order, one poll writes what the others have queued in it.
    let Err(error) = tokio::select! {
        biased;
        ended = inflow.grant(TrafficClass::Payloads) => ended,
        ended = inflow.grant(TrafficClass::Requests) => ended,
        ended = inflow.grant(TrafficClass::CatchUp) => ended,
        ended = write(writer, &outbox, flows) => ended,
        ended = read(reader, &inflow, &flows.received, deliver, report) => ended,
    };
    error
}

/// A limit on each of many waits. The runtime's timer is set again only when it fires, and not for every message.
struct IdleTimer {
    limit: Duration,
    timer: Pin<Box<Sleep>>,
}

impl IdleTimer {
    fn new(limit: Duration) -> Self {
        Self { limit, timer: Box::pin(sleep(limit)) }
    }

    async fn limit<T>(&mut self, wait: impl Future<Output = T>) -> Option<T> {
        let (mut wait, deadline) = (pin!(wait), Instant::now() + self.limit);
        loop {
            tokio::select! {
                biased;
                outcome = &mut wait => return Some(outcome),
                () = &mut self.timer => {}
            }
            if self.timer.deadline() >= deadline {
                return None;
            }
            self.timer.as_mut().reset(deadline);
        }
    }
}

struct Reader<S> {
    stream: S,
    silence: IdleTimer,
}

impl<S: AsyncRead + Unpin> Reader<S> {
    async fn fill(&mut self, mut buffer: impl BufMut) -> io::Result<()> {
        while buffer.has_remaining_mut() {
            let read = self.silence.limit(self.stream.read_buf(&mut buffer)).await;
            if read.ok_or(io::ErrorKind::TimedOut)?? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
        }
        Ok(())
    }
}

async fn read(
    mut reader: Reader<impl AsyncRead + Unpin>,
    inflow: &Inflow<'_>,
    flow: &Flow,
    deliver: impl Fn(&[u8], Credit) -> Result<(), Malformed>,
    report: impl Fn(usize),
) -> io::Result<Infallible> {
    let (mut begun, mut in_turn) = (<[Option<(Vec<u8>, Credit)>; CLASSES]>::default(), 0);
    let (opened, mut progress) = (Instant::now(), Progress::default());
    let out_of_place = || io::Error::other("it broke the framing of its streams");
    loop {
        let mut head = [0; 4];
        reader.fill(&mut head[..]).await?;
        let (mut message, credit) = match Head::decode(head) {
            Some(Head::Heartbeat) => {
                sleep(AFTER_HEARTBEAT).await;
                continue;
            }
            Some(Head::Grant(class, bytes @ GRANT_BYTES..)) if inflow.outbox.on_granted(class, bytes) => {
                continue;
            }
            Some(Head::First(class, length)) if begun[class as usize].is_none() => {
                let credit = inflow.admit(class, length).await?;
                (Vec::with_capacity(length), credit)
            }
            Some(Head::Next(class)) => begun[class as usize].take().ok_or_else(out_of_place)?,
            _ => return Err(out_of_place()),
        };
        let piece = (credit.length - message.len()).min(PIECE_BYTES);
        reader.fill((&mut message).limit(piece)).await?;
        let cost = credit.class.cost(piece);
        if message.len() < credit.length {
            let class = credit.class;
            begun[class as usize] = Some((message, credit));
            progress.on_piece(Time(0) + opened.elapsed(), class).into_iter().for_each(&report);
        } else {
            flow.count(LENGTH_BYTES + message.len());
            deliver(&message, credit).map_err(io::Error::other)?;
        }
        take_turns(&mut in_turn, cost).await;
    }
}

async fn write(
    mut stream: impl AsyncWrite + Unpin,
    outbox: &Outbox,
    flows: &Flows,
) -> io::Result<Infallible> {
    let (mut idle, mut in_turn) = (IdleTimer::new(LINK_HEARTBEAT), 0);
    loop {
        let next = async {
            loop {
                match outbox.take(&flows.sent) {
                    batch if !batch.is_empty() => break batch,
                    _ if outbox.is_empty() => outbox.changed().await,
                    _ => timed(outbox.changed(), &flows.without_credit_us).await,
                }
            }
        };
        let batch = idle.limit(next).await.unwrap_or_else(|| Head::Heartbeat.encode().into());
        let written = async {
            stream.write_all(&batch).await?;
            stream.flush().await
        };
        timed(written, &flows.writing_us).await?;
        take_turns(&mut in_turn, batch.len()).await;
    }
}

async fn timed<T>(wait: impl Future<Output = T>, micros: &AtomicU64) -> T {
    let began = Instant::now();
    let outcome = wait.await;
    micros.fetch_add(began.elapsed().as_micros() as u64, Relaxed);
    outcome
}

async fn take_turns(in_turn: &mut usize, bytes: usize) {
    *in_turn += bytes;
    if *in_turn >= TURN_BYTES {
        *in_turn = 0;
        yield_now().await;
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{DuplexStream, duplex};
    use tokio::sync::mpsc;
    use tokio::time::timeout;

    use super::*;
    use crate::p2p::Frame;

    const PATIENCE: Duration = Duration::from_secs(60);

    /// Whether a link that has nothing to send, and grants credit only for payloads, is still up after an hour.
    async fn lasts(stream: DuplexStream) -> bool {
        ends(stream).await.is_none()
    }

    async fn ends(stream: DuplexStream) -> Option<io::Error> {
        let (windows, flows) = (Windows::new(&[TrafficClass::Payloads]), Flows::default());
        timeout(
            60 * PATIENCE,
            carry(stream, PATIENCE, Outbox::new(1), windows, &flows, |_, _| Ok(()), |_| ()),
        )
        .await
        .ok()
    }

    /// Runs one end of a link, and returns its outbox and the credit of each message that it receives.
    fn end(stream: DuplexStream) -> (Outbox, mpsc::UnboundedReceiver<Credit>) {
        let (outbox, (ear, heard)) = (Outbox::new(1), mpsc::unbounded_channel());
        let (queues, windows) = (outbox.clone(), Windows::new(&TrafficClass::ALL));
        tokio::spawn(async move {
            let deliver = |_: &[u8], credit| ear.send(credit).map_err(|_| Malformed("unheard".into()));
            carry(stream, PATIENCE, queues, windows, &Flows::default(), deliver, |_| ()).await
        });
        (outbox, heard)
    }

    #[tokio::test(start_paused = true)]
    async fn a_link_to_a_proxy_whose_other_side_has_gone_is_given_up() {
        for last_bytes in [&[][..], &[9, 0, 0, 0x10, 1]] {
            let (near, mut proxy) = duplex(1 << 20);
            proxy.write_all(last_bytes).await.unwrap();
            assert_eq!(ends(near).await.unwrap().kind(), io::ErrorKind::TimedOut);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_link_that_is_idle_or_very_slow_is_kept() {
        let (near, far) = duplex(64);
        let peer = tokio::spawn(async {
            sleep(Duration::from_secs(1)).await;
            lasts(far).await
        });
        assert!(lasts(near).await);
        drop(peer);

        let (near, mut far) = duplex(1 << 20);
        tokio::spawn(async move {
            far.write_all(&Head::First(TrafficClass::Votes, 1000).encode()).await.unwrap();
            while far.write_u8(0).await.is_ok() {
                sleep(PATIENCE / 2).await;
            }
        });
        assert!(lasts(near).await);
    }

    /// The link carries a mebibyte a second.
    #[tokio::test(start_paused = true)]
    async fn a_vote_passes_a_block_that_is_half_sent_over_a_narrow_link() {
        let ((near, proxy_near), (proxy_far, far)) = (duplex(1024), duplex(1024));
        let ((mut from_near, mut to_near), (mut from_far, mut to_far)) =
            (tokio::io::split(proxy_near), tokio::io::split(proxy_far));
        tokio::spawn(async move { tokio::io::copy(&mut from_far, &mut to_near).await });
        tokio::spawn(async move {
            let mut buffer = [0; 1024];
            while let Ok(read @ 1..) = from_near.read(&mut buffer).await {
                to_far.write_all(&buffer[..read]).await.unwrap();
                sleep(Duration::from_millis(1)).await;
            }
        });
        let ((outbox, _unheard), (_, mut heard)) = (end(near), end(far));
        outbox.offer(TrafficClass::Payloads, &Frame::of(&vec![0u8; 2 << 20]));
        sleep(Duration::from_secs(1)).await;
        let sent = Instant::now();
        outbox.offer(TrafficClass::Votes, &Frame::of(&0u8));
        assert_eq!(heard.recv().await.unwrap().class, TrafficClass::Votes);
        assert!(sent.elapsed() < Duration::from_millis(40));
        assert_eq!(heard.recv().await.unwrap().length, 4 + (2 << 20));
    }

    #[tokio::test(start_paused = true)]
    async fn a_stream_that_has_no_credit_holds_up_no_other_and_goes_on_when_it_gets_some() {
        let (near, far) = duplex(1 << 16);
        let ((outbox, _unheard), (_, mut heard)) = (end(near), end(far));
        let block = Frame::of(&vec![0u8; 3 << 20]);
        (0..2).for_each(|_| assert!(outbox.offer(TrafficClass::Payloads, &block)));
        let unhandled = heard.recv().await.unwrap();
        for _ in 0..200 {
            sleep(Duration::from_secs(1)).await;
            outbox.offer(TrafficClass::Payloads, &Frame::of(&0u8));
        }
        for class in [TrafficClass::Votes, TrafficClass::Requests, TrafficClass::CatchUp] {
            outbox.offer(class, &Frame::of(&0u8));
            assert_eq!(heard.recv().await.unwrap().class, class);
        }
        drop(unhandled);
        assert_eq!(heard.recv().await.unwrap().length, block.body().len());
    }

    #[tokio::test(start_paused = true)]
    async fn a_peer_that_breaks_the_rules_of_streams_loses_its_link() {
        let first = Head::First(TrafficClass::Payloads, 2 * PIECE_BYTES).encode();
        let whole_window = Head::Grant(TrafficClass::Requests, TrafficClass::Requests.window()).encode();
        for bytes in [
            Head::First(TrafficClass::Requests, 1).encode().to_vec(),
            Head::Next(TrafficClass::Payloads).encode().to_vec(),
            [&first[..], &[0; PIECE_BYTES], &first].concat(),
            Head::Grant(TrafficClass::Payloads, 1).encode().to_vec(),
            whole_window.repeat(2),
            vec![0xff; 4],
        ] {
            let (near, mut far) = duplex(1 << 20);
            far.write_all(&bytes).await.unwrap();
            assert_eq!(ends(near).await.unwrap().kind(), io::ErrorKind::Other, "{:?}", &bytes[..4]);
        }
    }
}
