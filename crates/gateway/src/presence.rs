//! Whether the caller of a call is still there.
//!
//! A 404 is final for every call that has ended. The server learns of a hang-up only when it next reads the connection, which is late
//! if the gateway is busy or was paused. So whatever would outlast a 404 is done for a call only once its connection has been asked.

use std::future::poll_fn;
use std::io::{self, ErrorKind, IoSlice};
use std::mem::MaybeUninit;
use std::os::fd::AsRawFd;
use std::pin::{Pin, pin};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use axum::http::Version;
use futures_util::future::join_all;
use parking_lot::Mutex;
use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::sync::{Notify, oneshot};
use tokio::time::timeout;

use crate::error::Error;

/// How long the server may take to read what has come on a connection. A transaction of the store may be waiting.
const READING_TIMEOUT: Duration = Duration::from_secs(4);

tokio::task_local! {
    static CURRENT: Presence;
}

/// A caller's connection, which its calls can ask about while the server reads and writes it.
pub struct Socket(Arc<Shared>);

struct Shared {
    reading: Mutex<Reading>,
    progressed: Notify,
}

struct Reading {
    stream: TcpStream,
    /// How many bytes the server has read.
    read: u64,
    /// How many it has acted on. It reads again only once it has handled every whole frame.
    handled: u64,
}

/// The same connection, which this does not keep open.
#[derive(Clone)]
pub struct Wire(Weak<Shared>);

impl Socket {
    pub fn new(stream: TcpStream) -> Self {
        let reading = Reading { stream, read: 0, handled: 0 }.into();
        Self(Arc::new(Shared { reading, progressed: Notify::new() }))
    }

    pub fn wire(&self) -> Wire {
        Wire(Arc::downgrade(&self.0))
    }
}

impl AsyncRead for Socket {
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context<'_>, into: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        let (mut reading, before) = (self.0.reading.lock(), into.filled().len());
        if reading.handled < reading.read {
            reading.handled = reading.read;
            self.0.progressed.notify_waiters();
        }
        let polled = Pin::new(&mut reading.stream).poll_read(cx, into);
        reading.read += (into.filled().len() - before) as u64;
        polled
    }
}

impl AsyncWrite for Socket {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.0.reading.lock().stream).poll_write(cx, bytes)
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        parts: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.0.reading.lock().stream).poll_write_vectored(cx, parts)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0.reading.lock().stream).poll_flush(cx)
    }

    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0.reading.lock().stream).poll_shutdown(cx)
    }
}

impl Reading {
    /// Whether unread bytes have come. It fails if the connection's end comes next. It asks the kernel, since the runtime may lag.
    fn has_unread(&self) -> io::Result<bool> {
        match SockRef::from(&self.stream).peek(&mut [MaybeUninit::uninit()]) {
            Ok(0) => Err(ErrorKind::UnexpectedEof.into()),
            Ok(_) => Ok(true),
            Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(false),
            Err(error) => Err(error),
        }
    }

    /// Whether the connection's end has come, behind bytes that are unread.
    fn is_closed(&self) -> io::Result<bool> {
        let (mut poll, mut events) = (mio::Poll::new()?, mio::Events::with_capacity(1));
        let source = &mut mio::unix::SourceFd(&self.stream.as_raw_fd());
        poll.registry().register(source, mio::Token(0), mio::Interest::READABLE)?;
        poll.poll(&mut events, Some(Duration::ZERO))?;
        Ok(events.iter().any(|event| event.is_read_closed() || event.is_error()))
    }
}

impl Shared {
    fn is_open(&self) -> bool {
        let reading = self.reading.lock();
        reading.has_unread().and_then(|has_unread| Ok(has_unread && reading.is_closed()?)).is_ok_and(|it| !it)
    }

    /// Waits until the server has acted on all that has come, and says whether the connection had not ended by then.
    async fn catch_up(&self) -> bool {
        let come = {
            let reading = self.reading.lock();
            rustix::io::ioctl_fionread(&reading.stream).map(|unread| reading.read + unread)
        };
        let Ok(come) = come else { return false };
        loop {
            let progressed = self.progressed.notified();
            if let reading = self.reading.lock()
                && reading.handled >= come
            {
                return reading.has_unread().is_ok();
            }
            if timeout(READING_TIMEOUT, progressed).await.is_err() {
                return false;
            }
        }
    }
}

/// One call's caller. Work that the gateway does for itself has the default, which is always there.
#[derive(Clone, Default)]
pub struct Presence(Option<Arc<Call>>);

struct Call {
    wire: Wire,
    /// Over HTTP/2 a caller ends a call by resetting its stream, which only the call's own task can see.
    askers: Option<Mutex<Askers>>,
    is_gone: AtomicBool,
}

#[derive(Default)]
struct Askers {
    waiting: Vec<oneshot::Sender<()>>,
    task: Option<Waker>,
}

impl PartialEq for Presence {
    fn eq(&self, other: &Self) -> bool {
        self.address() == other.address()
    }
}

/// Ends a call when its future is dropped.
struct Ending(Arc<Call>);

impl Drop for Ending {
    fn drop(&mut self) {
        self.0.is_gone.store(true, SeqCst);
        self.0.askers.iter().for_each(|askers| *askers.lock() = Askers::default());
    }
}

impl Wire {
    /// Runs a call of this connection, as the [current](Presence::current) one. The server must poll this in the call's own task.
    pub async fn attend<F: Future>(&self, version: Version, work: F) -> F::Output {
        let askers = (version >= Version::HTTP_2).then(Mutex::default);
        let Ending(call) = &Ending(Arc::new(Call { wire: self.clone(), askers, is_gone: false.into() }));
        let mut work = pin!(CURRENT.scope(Presence(Some(call.clone())), work));
        let mut asked = Vec::<oneshot::Sender<()>>::new();
        poll_fn(|cx| {
            // The server looks for a reset each time that this is pending, and polls it again only if there was none.
            asked.drain(..).for_each(|asker| _ = asker.send(()));
            let polled = work.as_mut().poll(cx);
            if let Some(mut askers) = call.askers.as_ref().map(Mutex::lock) {
                askers.task.get_or_insert_with(|| cx.waker().clone()).clone_from(cx.waker());
                asked.append(&mut askers.waiting);
                if !asked.is_empty() {
                    cx.waker().wake_by_ref();
                }
            }
            polled
        })
        .await
    }
}

impl Presence {
    /// That of the call which this task is answering.
    pub fn current() -> Self {
        CURRENT.try_with(Self::clone).unwrap_or_default()
    }

    /// Fails if the call has been found to have ended.
    pub fn check(&self) -> Result<(), Error> {
        match &self.0 {
            Some(call) if call.is_gone.load(SeqCst) => {
                Err(Error::Unavailable("the call's connection has ended, or cannot be read".into()))
            }
            _ => Ok(()),
        }
    }

    /// Fails unless the call was still open at some moment after this began. After one failure it always fails.
    pub async fn confirm(&self) -> Result<(), Error> {
        let Some(call) = &self.0 else { return Ok(()) };
        self.check()?;
        let is_there = match (call.wire.0.upgrade(), &call.askers) {
            (None, _) => false,
            (Some(socket), None) => socket.is_open(),
            (Some(socket), Some(askers)) => Box::pin(socket.catch_up()).await && call.ask_task(askers).await,
        };
        if is_there {
            return Ok(());
        }
        call.is_gone.store(true, SeqCst);
        self.check()
    }

    /// Those of these calls that are [confirmed](Self::confirm), each once.
    pub async fn confirmed(mut calls: Vec<Self>) -> Vec<Self> {
        calls.sort_unstable_by_key(Self::address);
        calls.dedup();
        match &calls[..] {
            [only] => _ = only.confirm().await,
            all => _ = Box::pin(join_all(all.iter().map(Self::confirm))).await,
        }
        calls.retain(|call| call.check().is_ok());
        calls
    }

    fn address(&self) -> Option<usize> {
        self.0.as_ref().map(|call| Arc::as_ptr(call).addr())
    }
}

impl Call {
    async fn ask_task(&self, askers: &Mutex<Askers>) -> bool {
        let (asker, answer) = oneshot::channel();
        {
            let mut askers = askers.lock();
            if self.is_gone.load(SeqCst) {
                return false;
            }
            askers.waiting.push(asker);
            askers.task.iter().for_each(Waker::wake_by_ref);
        }
        answer.await.is_ok()
    }
}

#[cfg(test)]
mod tests {
    use std::convert::Infallible;
    use std::io::Write;

    use hyper::service::service_fn;
    use hyper_util::rt::{TokioExecutor, TokioIo};
    use hyper_util::server::conn::auto;

    use super::*;

    const HTTP1_CALL: &[u8] = b"POST / HTTP/1.1\r\nHost: a\r\n\r\n";
    /// The preface, empty settings, and the headers of a `POST` of `http://a/` on stream 1.
    const HTTP2_CALL: &[u8] =
        b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0\0\0\x06\x01\x05\0\0\0\x01\x83\x86\x84\x01\x01a";
    const RESET: &[u8] = b"\0\0\x04\x03\0\0\0\0\x01\0\0\0\x08";
    const PING: &[u8] = b"\0\0\x08\x06\0\0\0\0\0pingping";

    /// Whether a call is confirmed whose caller sends `more`, and perhaps hangs up, while the server's only thread is busy with it.
    async fn is_confirmed(call: &[u8], more: &'static [u8], hangs_up: bool) -> bool {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut caller = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        caller.set_nodelay(true).unwrap();
        caller.write_all(call).unwrap();
        let (socket, _kept_open) =
            (Socket::new(listener.accept().await.unwrap().0), caller.try_clone().unwrap());
        let ((verdict, heard), wire) = (oneshot::channel(), socket.wire());
        let parts = Arc::new(Mutex::new(Some((caller, verdict))));
        let service = service_fn(move |request: hyper::Request<_>| {
            let (wire, (mut caller, verdict)) = (wire.clone(), parts.lock().take().unwrap());
            let socket = wire.0.upgrade().unwrap();
            let work = async move {
                caller.write_all(more).unwrap();
                if hangs_up {
                    caller.shutdown(std::net::Shutdown::Write).unwrap();
                    while !socket.reading.lock().is_closed().unwrap() {}
                }
                while !more.is_empty() && !socket.reading.lock().has_unread().unwrap() {}
                let presence = Presence::current();
                let mut asking = Box::pin(async move { _ = verdict.send(presence.confirm().await.is_ok()) });
                if futures_util::poll!(&mut asking).is_pending() {
                    tokio::spawn(asking);
                }
                std::future::pending::<Result<hyper::Response<String>, Infallible>>().await
            };
            async move { wire.attend(request.version(), work).await }
        });
        tokio::spawn(async move {
            _ = auto::Builder::new(TokioExecutor::new())
                .serve_connection(TokioIo::new(socket), service)
                .await;
        });
        heard.await.unwrap()
    }

    #[tokio::test]
    async fn a_hang_up_counts_before_the_server_has_read_it() {
        for more in [&[][..], HTTP1_CALL] {
            assert!(is_confirmed(HTTP1_CALL, more, false).await);
            assert!(!is_confirmed(HTTP1_CALL, more, true).await);
        }
    }

    #[tokio::test]
    async fn the_reset_of_a_stream_counts_before_the_server_has_read_it() {
        for more in [&[][..], PING] {
            assert!(is_confirmed(HTTP2_CALL, more, false).await);
            assert!(!is_confirmed(HTTP2_CALL, more, true).await);
        }
        assert!(!is_confirmed(HTTP2_CALL, RESET, false).await);
    }
}
