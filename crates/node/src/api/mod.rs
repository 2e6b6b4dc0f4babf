//! The client API: gRPC and JSON on one port, behind TLS and a credential.
//!
//! This module owns the connections. A call is authenticated by `auth`, charged to its credential by `metering`, decoded
//! by `grpc` or `json`, turned into a call on the replica by `methods`, held to its [role](crate::access), and answered by way of `responses`.

mod auth;
mod batches;
mod budget;
mod buffers;
pub mod codes;
mod first_receipt;
mod grpc;
mod index_methods;
mod json;
mod json_mapping;
mod ledger_credentials;
mod listings;
mod members;
mod metering;
mod methods;
pub mod reload;
mod responses;
mod revocations;
mod roster;
mod start;
mod streams;

use std::convert::Infallible;
use std::sync::Arc;

use axum::Router;
use axum::body::Body;
use axum::http::header::CONTENT_TYPE;
use axum::http::{HeaderValue, Request};
use axum::response::Response;
use epochal_serving::guests::{Guests, Stay, Visitor};
use futures_util::future::{Either, Ready, ready};
use futures_util::{StreamExt, TryFutureExt, stream};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tonic::Status;
use tower::ServiceExt;

pub use self::auth::Auth;
use self::auth::{Budgets, ConnectionGuard};
use self::budget::Charge;
pub use self::codes::outcome_name;
pub use self::members::bank_credential_name;
use self::metering::{Kind, Meter, Refusals};
pub use self::responses::account_in;
use crate::limits;
use crate::runtime::descriptors::Descriptors;
use crate::runtime::dispatcher::{Caller, Dispatcher};
use crate::runtime::http::Verdict;
use crate::runtime::lobby::Lobby;
use crate::runtime::pending::{Authenticated, PendingConnections};
use crate::runtime::probation::Probation;
use crate::runtime::{http, listen};

struct Api {
    auth: Arc<Auth>,
    dispatcher: Arc<Dispatcher>,
    routes: Router,
    guests: Guests<ConnectionGuard>,
    /// No budget takes the sessions beyond this, since members decide how many budgets there are.
    most_sessions: usize,
}

/// One credential's use of a connection. A gateway may show several on one.
struct Session {
    caller: Caller,
    meter: Meter,
    budgets: Arc<Budgets>,
    _place: Either<ConnectionGuard, Stay<ConnectionGuard>>,
}

/// A connection, as its calls see it.
struct Connection {
    authenticated: Authenticated,
    thread: usize,
    visitor: Arc<Visitor>,
    sessions: Mutex<Vec<Session>>,
    refusals: Refusals,
    /// Gets the budgets of each credential that is shown, so that the connection ends with any of them.
    shown: UnboundedSender<Arc<Budgets>>,
}

/// Serves clients for as long as the node runs. Their connections are dealt to the `threads` in turn.
pub async fn serve(
    listener: TcpListener,
    threads: Vec<Handle>,
    most: Descriptors,
    auth: Arc<Auth>,
    dispatcher: Arc<Dispatcher>,
) {
    let routes = json::routes().merge(grpc::routes()).with_state(());
    let most_sessions = most.clients.saturating_add(most.assured);
    let api = Arc::new(Api { auth, dispatcher, routes, guests: Guests::default(), most_sessions });
    let mut pending = PendingConnections::new(most.pending, limits::HANDSHAKE);
    let mut lobby = Lobby::new(listener, threads.clone());
    for (thread, runtime) in threads.iter().enumerate().cycle() {
        // All the callers that the node has room for may dial at once, and from one address.
        let vacant = most.clients.saturating_sub(api.dispatcher.metrics.clients.get() as usize);
        let (socket, from) = lobby.next(most.pending.max(vacant), &pending).await;
        _ = listen::tune(&socket, limits::CLIENT_KEEPALIVE);
        let Ok(socket) = listen::move_to(runtime, socket) else { continue };
        let task = |authenticated| {
            let ((shown, credentials), visitor) = (unbounded_channel(), Visitor::new(from.ip()));
            let connection = Connection {
                authenticated,
                thread,
                visitor,
                sessions: Mutex::default(),
                refusals: Refusals::new(),
                shown,
            };
            let api = api.clone();
            async move {
                tokio::select! {
                    () = api.accept(socket, &connection) => {}
                    () = any_ends(credentials) => {}
                    () = connection.visitor.displaced.notified() => {}
                }
            }
        };
        pending.spawn(runtime, from.ip(), task).await;
    }
}

/// Returns when any of these credentials stops being valid.
async fn any_ends(mut credentials: UnboundedReceiver<Arc<Budgets>>) {
    let shown = stream::poll_fn(|context| credentials.poll_recv(context));
    let ends = shown.map(|budgets| async move { _ = budgets.ended.wait().await });
    ends.buffer_unordered(usize::MAX).next().await;
}

impl Api {
    fn open_session(&self, budgets: Arc<Budgets>, connection: &Connection) -> Result<Session, Status> {
        if self.dispatcher.metrics.clients.get() as usize >= self.most_sessions {
            self.dispatcher.metrics.over_quota.inc();
            return Err(Status::unavailable(
                "this node has all the connections that its limit on open files allows; use another",
            ));
        }
        let free = budgets.guard(&self.dispatcher.metrics.clients);
        let place = match self.auth.anyone() {
            None => free.map(Either::Left),
            Some(_) => self.guests.seat(&connection.visitor, free).map(Either::Right),
        };
        let Some(place) = place else {
            self.dispatcher.metrics.over_quota.inc();
            return Err(Status::unavailable(
                "this credential has all the connections that it may; close some",
            ));
        };
        Ok(Session {
            caller: self
                .dispatcher
                .caller_in(&budgets.credit, connection.thread)
                .with_access(budgets.access.clone()),
            meter: Meter::new(budgets.memory.clone()),
            budgets,
            _place: place,
        })
    }

    async fn accept(&self, socket: TcpStream, connection: &Connection) {
        let respond = |request| self.respond(request, connection);
        match self.auth.tls() {
            None => Box::pin(serve_calls(socket, connection, respond)).await,
            Some(_) if !begins_with_tls(&socket).await => {
                Box::pin(serve_calls(socket, connection, demand_tls)).await
            }
            Some(tls) => match Box::pin(tls.accept(socket)).await {
                Ok(stream) => Box::pin(serve_calls(stream, connection, respond)).await,
                Err(error) => tracing::debug!(%error, "a caller's TLS failed"),
            },
        }
    }

    fn respond(
        &self,
        request: Request<Body>,
        connection: &Connection,
    ) -> Verdict<impl Future<Output = Result<Response, Infallible>> + use<>> {
        let refuse = refusal_for(&request);
        match self.admit(request, connection) {
            Ok((request, meter, charge)) => {
                let (response, call) =
                    (self.routes.clone().oneshot(request), (charge, connection.visitor.open_call()));
                Verdict::Answer(Either::Left(response.map_ok(|response| meter.respond(response, call))))
            }
            Err(status) if connection.authenticated.is_set() => {
                Verdict::Answer(Either::Right(ready(Ok(connection.refusals.bound(refuse(status))))))
            }
            Err(status) => Verdict::Dismiss(refuse(status)),
        }
    }

    /// Authenticates a call, and charges it to the credential that it shows.
    fn admit(
        &self,
        request: Request<Body>,
        connection: &Connection,
    ) -> Result<(Request<Body>, Meter, Charge), Status> {
        let metrics = &self.dispatcher.metrics;
        let budgets =
            self.auth.authenticate(request.headers()).inspect_err(|_| _ = metrics.unauthorized.inc())?;
        let mut sessions = connection.sessions.lock();
        // A connection keeps the budgets that it began with, if its credential moves to another share.
        let known = sessions.iter().position(|session| Arc::ptr_eq(&session.budgets.ended, &budgets.ended));
        let place = known.unwrap_or(sessions.len());
        if known.is_none() {
            sessions.push(self.open_session(budgets.clone(), connection)?);
            _ = connection.shown.send(budgets);
            connection.authenticated.set();
        }
        let Session { caller, meter, .. } = &sessions[place];
        let kind = grpc::kind_of(request.uri().path()).unwrap_or(Kind::Json);
        let (mut request, charge) =
            meter.admit(request, kind).inspect_err(|_| _ = metrics.over_quota.inc())?;
        request.extensions_mut().insert(caller.clone());
        Ok((request, meter.clone(), charge))
    }
}

/// Serves a connection's plaintext. A stranger gets one refusal, and is read no further.
async fn serve_calls<F: Future<Output = Result<Response, Infallible>> + Send + 'static>(
    stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    connection: &Connection,
    respond: impl Fn(Request<Body>) -> Verdict<F>,
) {
    let (stream, refused) = Probation::new(stream, connection.authenticated.clone());
    let respond = |request| {
        let verdict = respond(request);
        if matches!(verdict, Verdict::Dismiss(_)) {
            refused.set();
        }
        verdict
    };
    http::serve(stream, limits::STREAMS_PER_CONNECTION, respond).await;
}

/// Whether the caller's first byte is that of a TLS handshake record. Any error is left for TLS to report.
async fn begins_with_tls(socket: &TcpStream) -> bool {
    const HANDSHAKE: u8 = 0x16;
    let mut first = [HANDSHAKE];
    _ = socket.peek(&mut first).await;
    first == [HANDSHAKE]
}

/// Answers a call that came in the clear to a port that needs TLS. Hanging up would look like a crash, and be retried.
fn demand_tls(request: Request<Body>) -> Verdict<Ready<Result<Response, Infallible>>> {
    let advice = "this port needs TLS, so write https://; if a token was sent in the clear, have it replaced";
    let mut response = refusal_for(&request)(Status::unauthenticated(advice));
    response.headers_mut().insert(epochal_api::NEEDS_TLS_HEADER, HeaderValue::from_static("1"));
    Verdict::Dismiss(response)
}

/// How to word a failure in the protocol that the caller speaks.
fn refusal_for(request: &Request<Body>) -> fn(Status) -> Response {
    let content_type = request.headers().get(CONTENT_TYPE);
    if content_type.is_some_and(|kind| kind.as_bytes().starts_with(b"application/grpc")) {
        Status::into_http
    } else {
        json::failure
    }
}
