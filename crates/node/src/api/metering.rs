//! Charges a credential for the memory that its calls hold, and limits the time for sending one.
//!
//! It wraps the bodies of HTTP requests and responses, below both gRPC and JSON. Four things are charged:
//!
//! - each open call, at a flat rate plus its headers;
//! - a request's body, or on a stream the largest message so far, since the decoder keeps a buffer of that size;
//! - a response, until it has been written to the socket;
//! - what the caller has sent and the call has not yet read, because it has no credit or its response is unread.
//!
//! A call that finds no room fails at once, which frees what it held. What it is told is bounded by [`Refusals`].

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use axum::body::Body;
use axum::http::{Request, Response};
use bytes::Bytes;
use futures_util::future::BoxFuture;
use http_body_util::BodyExt;
use hyper::body::{Body as HttpBody, Frame, SizeHint};
use tokio::sync::Semaphore;
use tokio::time::sleep;
use tonic::Status;

use super::budget::{Budget, Charge};
use crate::limits;
use crate::runtime::unread::Unread;

/// A flag for compression, and a big-endian length of 32 bits.
const GRPC_PREFIX_BYTES: usize = 5;
/// A growing body is charged in steps of this many bytes, so that a trickle makes few charges.
const CHARGE_STEP: usize = 1024;
/// The same for bytes that wait to be read.
const UNREAD_STEP: usize = 8 << 10;
/// The wait for a caller is counted in steps of this length.
const TICK: Duration = Duration::from_secs(1);

/// How a call's body is read.
#[derive(Clone, Copy, PartialEq)]
pub enum Kind {
    /// Whole, as text.
    Json,
    /// Whole, as one gRPC message.
    GrpcUnary,
    /// Message by message. The limits then apply to each message, and not to the body.
    GrpcStream,
}

/// What one connection's calls are charged to.
#[derive(Clone)]
pub struct Meter {
    memory: Budget,
}

impl Meter {
    /// A meter for a connection whose credential has this budget of bytes.
    pub fn new(memory: Budget) -> Self {
        Self { memory }
    }

    /// Charges for a new call, and meters its body. The charge is to be given to [`Self::respond`].
    pub fn admit(&self, request: Request<Body>, kind: Kind) -> Result<(Request<Body>, Charge), Status> {
        let charge = self.memory.charge(limits::CALL_OVERHEAD_BYTES + size_of_head(&request));
        let charge = charge.ok_or_else(out_of_memory)?;
        if let Some(unread) = request.extensions().get::<Unread>() {
            let (memory, mut steps) = (self.memory.clone(), Vec::new());
            unread.charge_to(move |held| {
                // Less than a step is part of the call's overhead.
                steps.truncate(held / UNREAD_STEP);
                while steps.len() < held / UNREAD_STEP {
                    steps.push(memory.charge(UNREAD_STEP).ok_or_else(out_of_memory)?);
                }
                Ok(())
            });
        }
        let metered = |inner| RequestBody {
            inner,
            memory: self.memory.clone(),
            kind,
            framing: Framing::default(),
            received: 0,
            charged: 0,
            charges: Vec::new(),
            deadline: None,
        };
        Ok((request.map(|inner| Body::new(metered(inner))), charge))
    }

    /// Meters a response's body. `call` holds the call's own charge, and is kept until the last of that body has been written.
    pub fn respond(self, response: Response<Body>, call: impl Send + Sync + 'static) -> Response<Body> {
        response
            .map(|inner| Body::new(ResponseBody { inner, meter: self, is_first: true, call: Arc::new(call) }))
    }
}

/// Bounds one connection's refusals that wait for the caller to read them. They have no call's charge to cover them.
pub struct Refusals(Arc<Semaphore>);

impl Refusals {
    pub fn new() -> Self {
        Self(Arc::new(Semaphore::new(limits::UNREAD_REFUSALS)))
    }

    /// Leaves the body out if too many are unread. The status and the headers need no window, so nothing then waits.
    pub fn bound(&self, refusal: Response<Body>) -> Response<Body> {
        let Ok(place) = self.0.clone().try_acquire_owned().map(Arc::new) else {
            return refusal.map(|_| Body::empty());
        };
        let hold = move |bytes| Bytes::from_owner(Unsent { bytes, _charge: None, _call: place.clone() });
        refusal.map(|body| Body::new(body.map_frame(move |frame| frame.map_data(&hold))))
    }
}

fn size_of_head(request: &Request<Body>) -> usize {
    let headers = request.headers();
    let target = request.uri().path_and_query().map_or(0, |target| target.as_str().len());
    let text: usize = headers.iter().map(|(name, value)| name.as_str().len() + value.len()).sum();
    target + text + headers.len() * limits::HEADER_OVERHEAD_BYTES
}

fn out_of_memory() -> Status {
    Status::unavailable("this credential's calls hold all the memory that they may; finish some, and retry")
}

struct RequestBody {
    inner: Body,
    memory: Budget,
    kind: Kind,
    /// It means nothing for JSON.
    framing: Framing,
    received: usize,
    charged: usize,
    charges: Vec<Charge>,
    /// Runs from when the node first had to wait for the rest of the body, or of the message.
    deadline: Option<BoxFuture<'static, ()>>,
}

impl RequestBody {
    fn take_in(&mut self, chunk: &[u8]) -> Result<(), Status> {
        self.received += chunk.len();
        if self.framing.advance(chunk) && self.kind == Kind::GrpcStream {
            self.deadline = None;
        }
        // The decoder of gRPC allocates for the length that a message claims, unless it is too long.
        let claimed = self.framing.largest.min(limits::CALL_BYTES);
        let held = match self.kind {
            Kind::Json => self.received,
            Kind::GrpcUnary => self.received.max(claimed),
            Kind::GrpcStream => claimed,
        };
        if held > self.charged {
            let more = (held - self.charged).next_multiple_of(CHARGE_STEP);
            self.charges.push(self.memory.charge(more).ok_or_else(out_of_memory)?);
            self.charged += more;
        }
        Ok(())
    }

    /// A stream may be idle between messages for as long as it likes.
    fn poll_deadline(&mut self, context: &mut Context) -> Poll<Status> {
        if self.kind == Kind::GrpcStream && self.framing.is_between_messages() {
            return Poll::Pending;
        }
        let deadline = self.deadline.get_or_insert_with(|| Box::pin(run_for(limits::UNFINISHED_CALL)));
        ready!(deadline.as_mut().poll(context));
        let seconds = limits::UNFINISHED_CALL.as_secs();
        Poll::Ready(Status::deadline_exceeded(format!("the call was not sent whole within {seconds} s")))
    }
}

/// Ends once this process has run for so long. A pause of the process costs one step, however long it is, since the
/// node could not have read what the caller sent meanwhile.
async fn run_for(time: Duration) {
    for _ in 0..time.as_millis().div_ceil(TICK.as_millis()) {
        sleep(TICK).await;
    }
}

impl HttpBody for RequestBody {
    type Data = Bytes;
    type Error = axum::BoxError;

    fn poll_frame(
        self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Option<Result<Frame<Bytes>, Self::Error>>> {
        let this = self.get_mut();
        let Poll::Ready(frame) = Pin::new(&mut this.inner).poll_frame(context) else {
            return this.poll_deadline(context).map(|late| Some(Err(late.into())));
        };
        let frame = frame.transpose().map_err(axum::Error::into_inner)?;
        if let Some(chunk) = frame.as_ref().and_then(Frame::data_ref) {
            this.take_in(chunk)?;
        }
        Poll::Ready(frame.map(Ok))
    }

    fn is_end_stream(&self) -> bool {
        self.inner.is_end_stream()
    }
}

/// Follows the length prefixes of a gRPC stream, to know where its messages end.
#[derive(Default)]
struct Framing {
    prefix: [u8; GRPC_PREFIX_BYTES],
    prefix_read: usize,
    /// What is still to come of the present message, once its prefix is whole.
    remaining: usize,
    largest: usize,
}

impl Framing {
    /// Returns whether any message ended in the chunk.
    fn advance(&mut self, mut chunk: &[u8]) -> bool {
        let mut any_ended = false;
        while let Some((&byte, rest)) = chunk.split_first() {
            if self.prefix_read < GRPC_PREFIX_BYTES {
                self.prefix[self.prefix_read] = byte;
                self.prefix_read += 1;
                chunk = rest;
                if self.prefix_read < GRPC_PREFIX_BYTES {
                    continue;
                }
                let [_, length @ ..] = self.prefix;
                self.remaining = u32::from_be_bytes(length) as usize;
                self.largest = self.largest.max(self.remaining);
            }
            let taken = self.remaining.min(chunk.len());
            self.remaining -= taken;
            chunk = &chunk[taken..];
            if self.remaining == 0 {
                self.prefix_read = 0;
                any_ended = true;
            }
        }
        any_ended
    }

    fn is_between_messages(&self) -> bool {
        self.prefix_read == 0
    }
}

struct ResponseBody<C> {
    inner: Body,
    meter: Meter,
    is_first: bool,
    call: Arc<C>,
}

/// Bytes of a response, which stay charged until the HTTP library has written and dropped them.
struct Unsent<C> {
    bytes: Bytes,
    _charge: Option<Charge>,
    /// They keep their stream and the codec's buffer, though the call's task may have ended.
    _call: Arc<C>,
}

impl<C> AsRef<[u8]> for Unsent<C> {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl<C: Send + Sync + 'static> HttpBody for ResponseBody<C> {
    type Data = Bytes;
    type Error = axum::BoxError;

    fn poll_frame(
        self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Option<Result<Frame<Bytes>, Self::Error>>> {
        let this = self.get_mut();
        let polled = Pin::new(&mut this.inner).poll_frame(context);
        let Some(frame) = ready!(polled).transpose()? else { return Poll::Ready(None) };
        let is_first = std::mem::take(&mut this.is_first);
        let unsent = |bytes, charge| {
            Frame::data(Bytes::from_owner(Unsent { bytes, _charge: charge, _call: this.call.clone() }))
        };
        let frame = match frame.into_data() {
            // The call's overhead covers it. Otherwise a call that found no room might find none to say so.
            Ok(bytes) if is_first && bytes.len() <= CHARGE_STEP => unsent(bytes, None),
            Ok(bytes) => {
                let memory = &this.meter.memory;
                let outsize =
                    || (bytes.len() > limits::OUTSIZE_BYTES).then(|| memory.charge_outsize()).flatten();
                let charge = memory.charge(bytes.len()).or_else(outsize).ok_or_else(out_of_memory)?;
                unsent(bytes, Some(charge))
            }
            Err(trailers) => trailers,
        };
        Poll::Ready(Some(Ok(frame)))
    }

    fn is_end_stream(&self) -> bool {
        self.inner.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.inner.size_hint()
    }
}

#[cfg(test)]
mod tests {
    use std::convert::Infallible;

    use tokio::sync::mpsc;
    use tokio::time::{Instant, timeout};

    use super::*;

    const MIB: usize = 1 << 20;

    fn meter(bytes: usize) -> Meter {
        Meter::new(Budget::divide(bytes, 1, bytes).remove(0))
    }

    /// A body that yields what is sent to it.
    fn fed_body() -> (mpsc::UnboundedSender<Vec<u8>>, Body) {
        let (feed, mut chunks) = mpsc::unbounded_channel::<Vec<u8>>();
        let chunks = futures_util::stream::poll_fn(move |context| {
            chunks.poll_recv(context).map(|chunk| chunk.map(Ok::<_, Infallible>))
        });
        (feed, Body::from_stream(chunks))
    }

    fn call(meter: &Meter, kind: Kind) -> (mpsc::UnboundedSender<Vec<u8>>, Body) {
        let (feed, body) = fed_body();
        (feed, meter.admit(Request::new(body), kind).unwrap().0.into_body())
    }

    #[tokio::test(start_paused = true)]
    async fn a_trickle_does_not_put_off_the_deadline() {
        for kind in [Kind::Json, Kind::GrpcUnary, Kind::GrpcStream] {
            let ((feed, body), start) = (call(&meter(MIB), kind), Instant::now());
            tokio::spawn(async move {
                while feed.send(vec![1]).is_ok() {
                    sleep(limits::UNFINISHED_CALL / 3).await;
                }
            });
            let error = body.collect().await.unwrap_err();
            assert!(error.to_string().contains("not sent whole"), "{error}");
            assert_eq!(start.elapsed(), limits::UNFINISHED_CALL);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_stream_may_idle_between_messages_and_go_on_however_its_chunks_are_cut() {
        let (feed, mut body) = call(&meter(MIB), Kind::GrpcStream);
        let messages = [[0, 0, 0, 0, 2, 7, 7].as_slice(), &[0; 5]].concat().repeat(12);
        for cut in 1..=12 {
            for chunk in messages.chunks(cut) {
                feed.send(chunk.into()).unwrap();
                body.frame().await.unwrap().unwrap();
                assert!(timeout(limits::UNFINISHED_CALL / 8, body.frame()).await.is_err());
            }
            assert!(timeout(10 * limits::UNFINISHED_CALL, body.frame()).await.is_err());
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_pause_of_the_node_in_the_middle_of_a_message_is_not_held_against_the_caller() {
        let (feed, mut body) = call(&meter(MIB), Kind::GrpcStream);
        feed.send(vec![0, 0, 0, 0, 2, 7]).unwrap();
        body.frame().await.unwrap().unwrap();
        assert!(timeout(TICK / 2, body.frame()).await.is_err());

        tokio::time::advance(2 * limits::UNFINISHED_CALL).await;

        assert!(timeout(TICK, body.frame()).await.is_err(), "it still waits");
        feed.send(vec![7]).unwrap();
        body.frame().await.unwrap().unwrap();
    }

    #[tokio::test]
    async fn a_call_that_finds_no_room_can_say_so() {
        let meter = meter(MIB);
        let (refusal, call) =
            (Response::new(Body::from(out_of_memory().to_string())), meter.memory.charge(MIB).unwrap());
        assert!(meter.respond(refusal, call).into_body().collect().await.is_ok());
    }

    #[tokio::test]
    async fn a_response_is_charged_until_its_bytes_are_dropped() {
        let meter = meter(MIB);
        let respond = async || {
            let response = Response::new(Body::from(vec![0; 3 * MIB / 4]));
            let call = meter.memory.charge(1).unwrap();
            meter.clone().respond(response, call).into_body().frame().await.unwrap()
        };
        let unsent = respond().await.unwrap();
        assert!(respond().await.is_err());
        drop(unsent);
        assert!(respond().await.is_ok());
    }

    #[tokio::test]
    async fn a_short_response_that_is_not_read_keeps_its_calls_charge() {
        let meter = meter(MIB);
        let (response, call) = (Response::new(Body::from(vec![0; 100])), meter.memory.charge(MIB).unwrap());
        let unsent = meter.clone().respond(response, call).into_body().frame().await;
        assert!(meter.memory.charge(1).is_none());
        drop(unsent);
        assert!(meter.memory.charge(MIB).is_some());
    }
}
