//! Counts the calls that a caller makes while it reads nothing.
//!
//! The HTTP/2 library keeps a withdrawn stream until its turn to be written comes, and no longer counts it as open. So a
//! caller that has let its socket fill up could leave streams behind without end.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use parking_lot::Mutex;
use tokio::io::AsyncWrite;

/// The calls that were made since a write began to wait, if one is waiting.
#[derive(Clone, Default)]
pub struct Blockage(Arc<Mutex<Option<u32>>>);

/// A writer that tells a [`Blockage`] whether it has to wait.
pub struct Watched<W>(pub W, pub Blockage);

impl Blockage {
    /// Counts a new call, and says how many there have been with no write getting through.
    pub fn count_call(&self) -> u32 {
        let mut calls = self.0.lock();
        *calls = calls.map(|calls| calls + 1);
        calls.unwrap_or(0)
    }

    fn note<T>(&self, written: Poll<T>) -> Poll<T> {
        let mut calls = self.0.lock();
        *calls = written.is_pending().then(|| calls.unwrap_or(0));
        written
    }
}

impl<W: AsyncWrite + Unpin> AsyncWrite for Watched<W> {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        let written = Pin::new(&mut self.0).poll_write(context, bytes);
        self.1.note(written)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        parts: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        let written = Pin::new(&mut self.0).poll_write_vectored(context, parts);
        self.1.note(written)
    }

    fn is_write_vectored(&self) -> bool {
        self.0.is_write_vectored()
    }

    /// TLS takes a write into its buffer, and waits only here.
    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        let flushed = Pin::new(&mut self.0).poll_flush(context);
        self.1.note(flushed)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_shutdown(context)
    }
}
