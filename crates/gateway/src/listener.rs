//! Accepts connections, and keeps their number within the limit on open files.
//!
//! A connection is *pending* until its first call, and has ten seconds for that. It then needs a place to stay open.
//! One that shows a credential takes the place of an idle one if it must. One that shows none, such as a probe's, displaces nobody:
//! if the strangers' places are taken, it is answered and closed.
//!
//! HTTP/2 can open a call with a dozen bytes, so such a connection is on [probation](epochal_serving::probation) until it shows a
//! credential. HTTP/1 has one call at a time.

use std::convert::Infallible;
use std::net::IpAddr;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use axum::Router;
use axum::body::Body;
use axum::extract::Request;
use axum::http::header::CONNECTION;
use axum::http::{HeaderValue, Version};
use axum::response::Response;
use epochal_serving::descriptors::{Descriptors, raise_limit};
use epochal_serving::guests::{Guests, OpenCall, Stay, Visitor};
use epochal_serving::lobby::Lobby;
use epochal_serving::pending::{Authenticated, PendingConnections};
use epochal_serving::probation::Probation;
use epochal_serving::{limits, listen};
use futures_util::FutureExt;
use hyper::body::Incoming;
use hyper::service::service_fn;
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::server::conn::auto;
use parking_lot::Mutex;
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncWrite, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore, watch};
use tower::ServiceExt;

use crate::presence::{Socket, Wire};
use crate::tls::{Peer, Tls};

/// A connection with no request is closed after this. It is longer than most clients and load balancers keep one.
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);
/// The most connections of callers, however high the limit on open files is. Each call in progress over HTTP/1 has its own.
const MAX_CONNECTIONS: usize = 1 << 16;
const STREAMS_PER_CONNECTION: u32 = 4096;
/// After so many calls with no credential, a connection on probation is asked to close. So a probe that keeps its connection is not
/// cut off in a call, when it has sent all that it may.
const CALLS_ON_PROBATION: u32 = 32;
/// How HTTP/2 begins, and no call of HTTP/1 does.
const HTTP2_START: &[u8] = b"PRI ";
/// The most that HTTP/1 reads ahead, which bounds a call's headers.
const READ_BUFFER_BYTES: usize = 64 << 10;

/// Raises the limit on open files, and divides it. The strangers get what a node's second port would.
pub fn claim_descriptors() -> Descriptors {
    Descriptors::divide(raise_limit(), MAX_CONNECTIONS)
}

/// The places of one port's connections.
pub struct Listener {
    tls: Option<Arc<Tls>>,
    most: Descriptors,
    guests: Guests<OwnedSemaphorePermit>,
    callers_places: Arc<Semaphore>,
    strangers_places: Arc<Semaphore>,
}

/// One connection, as its calls see it.
pub struct Link {
    port: Arc<Listener>,
    /// The other end's address.
    pub from: IpAddr,
    pub wire: Wire,
    peer: Option<Peer>,
    visitor: Arc<Visitor>,
    is_placed: Authenticated,
    place: Mutex<Place>,
    is_off_probation: Authenticated,
    strangers_calls: AtomicU32,
    dismissed: Notify,
}

enum Place {
    Pending,
    Strangers { _held: OwnedSemaphorePermit },
    Callers { _held: Stay<OwnedSemaphorePermit> },
}

impl Listener {
    /// A port with this certificate, and room for so many connections.
    pub fn new(tls: Option<Arc<Tls>>, most: Descriptors) -> Arc<Self> {
        let [callers_places, strangers_places] =
            [most.clients, most.pending].map(|it| Semaphore::new(it).into());
        Arc::new(Self { tls, most, guests: Guests::default(), callers_places, strangers_places })
    }

    /// How many connections the callers have, and how many they may.
    pub fn count(&self) -> (usize, usize) {
        (self.most.clients - self.callers_places.available_permits(), self.most.clients)
    }

    /// Answers each call with `respond`, which must [take a place](Link::take_place) before it returns its future. This returns after
    /// `stop`, once the calls in progress have ended.
    pub async fn serve<F: Future<Output = Response> + Send + 'static>(
        self: Arc<Self>,
        listener: TcpListener,
        stop: impl Future<Output = ()>,
        respond: impl Fn(Request, Arc<Link>) -> F + Clone + Send + 'static,
    ) {
        let (runtime, stopping) = (Handle::current(), watch::Sender::new(false));
        let (watched, this) = (&stopping, &self);
        let accept_all = async move {
            let mut lobby = Lobby::new(listener, vec![runtime.clone()]);
            let mut pending = PendingConnections::new(this.most.pending, limits::HANDSHAKE);
            loop {
                // All the callers that there is room for may dial at once, and from one address.
                let places = this.most.pending.max(this.callers_places.available_permits());
                let (socket, from) = lobby.next(places, &pending).await;
                let (port, from, watcher) = (this.clone(), from.ip().to_canonical(), watched.subscribe());
                let respond = respond.clone();
                pending
                    .spawn(&runtime, from, |is_placed| port.accept(socket, from, is_placed, watcher, respond))
                    .await;
            }
        };
        tokio::select! {
            () = accept_all => {}
            () = stop => {}
        }
        stopping.send_replace(true);
        stopping.closed().await;
    }

    async fn accept<F: Future<Output = Response> + Send + 'static>(
        self: Arc<Self>,
        socket: TcpStream,
        from: IpAddr,
        is_placed: Authenticated,
        watcher: watch::Receiver<bool>,
        respond: impl Fn(Request, Arc<Link>) -> F + Send + 'static,
    ) {
        _ = listen::tune(&socket, limits::CLIENT_KEEPALIVE);
        let (acceptor, visitor) = (self.tls.as_ref().map(|tls| tls.acceptor()), Visitor::new(from));
        let socket = Socket::new(socket);
        let mut link = Link {
            port: self,
            from,
            wire: socket.wire(),
            peer: None,
            visitor,
            is_placed,
            place: Place::Pending.into(),
            is_off_probation: Authenticated::default(),
            strangers_calls: 0.into(),
            dismissed: Notify::new(),
        };
        let Some(acceptor) = acceptor else { return Box::pin(link.serve(socket, watcher, respond)).await };
        match Box::pin(acceptor.accept(socket)).await {
            Ok(secured) => {
                link.peer = secured.get_ref().1.peer_certificates().and_then(Peer::new);
                Box::pin(link.serve(secured, watcher, respond)).await;
            }
            Err(error) => {
                let cause = error.get_ref().and_then(|cause| cause.downcast_ref());
                if let Some(rustls::Error::InvalidCertificate(why)) = cause {
                    tracing::warn!(%from, %why, "refused a caller's certificate");
                }
            }
        }
    }
}

impl Link {
    async fn serve<F: Future<Output = Response> + Send + 'static>(
        self,
        socket: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
        mut watcher: watch::Receiver<bool>,
        respond: impl Fn(Request, Arc<Link>) -> F + Send + 'static,
    ) {
        let mut socket = BufReader::with_capacity(HTTP2_START.len(), socket);
        tokio::select! {
            start = socket.fill_buf() => if start.is_ok_and(|start| !HTTP2_START.starts_with(start)) {
                self.is_off_probation.set();
            },
            _ = watcher.wait_for(|&is_stopping| is_stopping) => return,
        }
        let (socket, _) = Probation::new(socket, self.is_off_probation.clone());
        let this = Arc::new(self);
        let link = this.clone();
        let service = service_fn(move |request: Request<Incoming>| {
            // One of HTTP/2 that gets no place is closed when its time is up.
            let (is_http1, link) = (request.version() < Version::HTTP_2, link.clone());
            respond(request.map(Body::new), link.clone()).map(move |mut response| {
                if is_http1 && !link.is_placed.is_set() {
                    response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
                }
                Ok::<_, Infallible>(response)
            })
        });
        let http = builder(STREAMS_PER_CONNECTION);
        let serve = async {
            let mut connection = pin!(http.serve_connection(TokioIo::new(socket), service));
            tokio::select! {
                biased;
                _ = &mut connection => return,
                _ = watcher.wait_for(|&is_stopping| is_stopping) => {}
                () = this.dismissed.notified() => {}
            }
            connection.as_mut().graceful_shutdown();
            _ = connection.await;
        };
        tokio::select! {
            biased;
            () = serve => {}
            () = this.visitor.displaced.notified() => {}
        }
    }

    /// The names that the caller's certificate proves now.
    pub fn names(&self) -> &[String] {
        self.port.tls.as_ref().zip(self.peer.as_ref()).map_or(&[], |(tls, peer)| tls.names_of(peer))
    }

    /// A connection with a call open is the last to lose its place.
    pub fn open_call(&self) -> OpenCall {
        self.visitor.open_call()
    }

    /// Gives the connection a caller's place or a stranger's, and says whether there was one.
    pub fn take_place(&self, is_callers: bool) -> bool {
        match self.is_off_probation.is_set() {
            true => {}
            false if is_callers => self.is_off_probation.set(),
            false if self.strangers_calls.fetch_add(1, Relaxed) == CALLS_ON_PROBATION => {
                self.dismissed.notify_one()
            }
            false => {}
        }
        let (port, mut place) = (&self.port, self.place.lock());
        let taken = match *place {
            Place::Callers { .. } => return true,
            Place::Strangers { .. } if !is_callers => return true,
            _ if is_callers => {
                let free = port.callers_places.clone().try_acquire_owned().ok();
                port.guests.seat(&self.visitor, free).map(|_held| Place::Callers { _held })
            }
            _ => {
                port.strangers_places.clone().try_acquire_owned().ok().map(|_held| Place::Strangers { _held })
            }
        };
        let Some(taken) = taken else { return false };
        *place = taken;
        self.is_placed.set();
        true
    }
}

fn builder(streams: u32) -> auto::Builder<TokioExecutor> {
    let mut http = auto::Builder::new(TokioExecutor::new());
    http.http1().timer(TokioTimer::new()).header_read_timeout(IDLE_TIMEOUT).max_buf_size(READ_BUFFER_BYTES);
    http.http2().timer(TokioTimer::new()).keep_alive_interval(IDLE_TIMEOUT).max_concurrent_streams(streams);
    http
}

/// Serves the admin port. Nobody authenticates there, so a connection stays until it is idle or a newer one needs its place.
pub async fn serve_admin(listener: TcpListener, routes: Router, connections: usize) {
    let (mut open, runtime) = (PendingConnections::new(connections, Duration::MAX), Handle::current());
    loop {
        let ((socket, from), routes) = (listen::accept(&listener).await, routes.clone());
        _ = listen::tune(&socket, limits::CLIENT_KEEPALIVE);
        let service = service_fn(move |request: Request<Incoming>| routes.clone().oneshot(request));
        let serve = async move {
            _ = builder(limits::ADMIN_STREAMS).serve_connection(TokioIo::new(socket), service).await
        };
        open.spawn(&runtime, from.ip(), |_| serve).await;
    }
}
