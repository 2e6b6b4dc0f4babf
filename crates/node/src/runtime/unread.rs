//! The part of an HTTP/2 request's body that has arrived, and that its call has not yet read.
//!
//! The HTTP/2 library keeps each frame as a slice of its read buffer. So a caller could pin 16 KiB with each byte of its
//! window, by padding with frames that must be ignored. Each frame is therefore copied out as it comes, whether or not the
//! call is reading. The window is given back only as the call reads, so backpressure still reaches the caller.

use std::collections::VecDeque;
use std::pin::Pin;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, Waker};

use axum::BoxError;
use axum::body::Body;
use bytes::Bytes;
use h2::RecvStream;
use hyper::body::Frame;
use parking_lot::Mutex;

/// Small frames are gathered into chunks of up to this size, which is also that of the largest frame.
const CHUNK_BYTES: usize = 16 << 10;

/// It is told how many bytes are held whenever that changes. An error ends the body.
type Charge = Box<dyn FnMut(usize) -> Result<(), BoxError> + Send>;

/// A handle on one request's unread bytes, which is among its extensions. They go when the body is dropped.
#[derive(Clone)]
pub struct Unread(Weak<Mutex<State>>);

struct UnreadBody(Arc<Mutex<State>>);

struct State {
    /// `None` once the body has ended or failed.
    stream: Option<RecvStream>,
    window: h2::FlowControl,
    chunks: VecDeque<Vec<u8>>,
    /// The chunks' capacity.
    held: usize,
    charge: Option<Charge>,
    error: Option<BoxError>,
    reader: Option<Waker>,
}

impl Unread {
    /// The body that yields the stream's bytes, for as long as [`Self::fill`] is called.
    pub fn of(mut stream: RecvStream) -> (Self, Body) {
        let state = Arc::new(Mutex::new(State {
            window: stream.flow_control().clone(),
            stream: (!stream.is_end_stream()).then_some(stream),
            chunks: VecDeque::new(),
            held: 0,
            charge: None,
            error: None,
            reader: None,
        }));
        (Self(Arc::downgrade(&state)), Body::new(UnreadBody(state)))
    }

    /// Has the bytes paid for.
    pub fn charge_to(&self, charge: impl FnMut(usize) -> Result<(), BoxError> + Send + 'static) {
        if let Some(state) = self.0.upgrade() {
            state.lock().charge = Some(Box::new(charge));
        }
    }

    /// Copies all that has arrived, and has the task woken for more. The task must then poll its call.
    pub fn fill(&self, context: &mut Context) {
        let Some(state) = self.0.upgrade() else { return };
        let mut state = state.lock();
        while let Some(Poll::Ready(next)) = state.stream.as_mut().map(|stream| stream.poll_data(context)) {
            match next.map(|data| state.push(&data?)) {
                Some(Ok(())) => {}
                Some(Err(error)) => state.fail(error),
                None => state.stream = None,
            }
            if let Some(reader) = state.reader.take().filter(|reader| !reader.will_wake(context.waker())) {
                reader.wake();
            }
        }
    }
}

impl State {
    fn push(&mut self, data: &[u8]) -> Result<(), BoxError> {
        match self.chunks.back_mut().filter(|last| last.len() + data.len() <= CHUNK_BYTES) {
            Some(last) => {
                self.held -= last.capacity();
                last.extend_from_slice(data);
                self.held += last.capacity();
            }
            None if data.is_empty() => {}
            None => {
                self.held += data.len();
                self.chunks.push_back(data.to_vec());
            }
        }
        self.pay()
    }

    fn pay(&mut self) -> Result<(), BoxError> {
        self.charge.as_mut().map_or(Ok(()), |charge| charge(self.held))
    }

    fn fail(&mut self, error: BoxError) {
        self.discard();
        (self.stream, self.charge, self.error) = (None, None, Some(error));
    }

    /// The window is the connection's too, so it must come back even if the bytes are never read.
    fn discard(&mut self) {
        _ = self.window.release_capacity(self.chunks.drain(..).map(|chunk| chunk.len()).sum());
        self.held = 0;
    }
}

impl Drop for State {
    fn drop(&mut self) {
        if !self.chunks.is_empty() {
            self.discard();
        }
    }
}

impl hyper::body::Body for UnreadBody {
    type Data = Bytes;
    type Error = BoxError;

    fn poll_frame(
        self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Option<Result<Frame<Bytes>, BoxError>>> {
        let mut state = self.0.lock();
        if let Some(chunk) = state.chunks.pop_front() {
            _ = state.window.release_capacity(chunk.len());
            state.held -= chunk.capacity();
            Poll::Ready(Some(state.pay().map(|()| Frame::data(chunk.into()))))
        } else if state.stream.is_some() {
            state.reader = Some(context.waker().clone());
            Poll::Pending
        } else {
            Poll::Ready(state.error.take().map(Err))
        }
    }

    fn is_end_stream(&self) -> bool {
        let state = self.0.lock();
        state.stream.is_none() && state.chunks.is_empty() && state.error.is_none()
    }
}
