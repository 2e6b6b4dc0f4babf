//! Bounds what is read from a caller that has shown no credential.
//!
//! One byte of HTTP/2 can be a whole header, which takes eighty once it is parsed, and a dozen can be a call. So a stranger
//! is read in small pieces, with a turn for other tasks after each. It gets a few kilobytes to make its first call, and
//! nothing after a refusal.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::limits;
use crate::pending::Authenticated;

const PIECE_BYTES: usize = 512;

/// A stream that is read sparingly until its caller has authenticated.
pub struct Probation<S> {
    stream: S,
    authenticated: Authenticated,
    refused: Refused,
    allowance: usize,
    /// What may be read before the task must yield.
    piece: usize,
}

/// A flag that ends all reading from a stranger.
#[derive(Clone, Default)]
pub struct Refused(Arc<AtomicBool>);

impl Refused {
    /// The connection must then be closed, since nothing will wake its reader.
    pub fn set(&self) {
        self.0.store(true, Relaxed);
    }
}

impl<S> Probation<S> {
    /// Wraps the plaintext of a new connection.
    pub fn new(stream: S, authenticated: Authenticated) -> (Self, Refused) {
        let (refused, allowance) = (Refused::default(), limits::STRANGER_BYTES);
        (Self { stream, authenticated, refused: refused.clone(), allowance, piece: PIECE_BYTES }, refused)
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Probation<S> {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        if this.authenticated.is_set() {
            return Pin::new(&mut this.stream).poll_read(context, buffer);
        }
        if this.refused.0.load(Relaxed) {
            return Poll::Pending;
        }
        if this.piece == 0 {
            this.piece = PIECE_BYTES;
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        if this.allowance == 0 {
            return Poll::Ready(Err(io::Error::other("it sent too much before it showed a credential")));
        }
        let most = this.piece.min(this.allowance).min(buffer.remaining());
        let mut piece = ReadBuf::new(buffer.initialize_unfilled_to(most));
        ready!(Pin::new(&mut this.stream).poll_read(context, &mut piece))?;
        let read = piece.filled().len();
        buffer.advance(read);
        (this.piece, this.allowance) = (this.piece - read, this.allowance - read);
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Probation<S> {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        parts: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write_vectored(context, parts)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
