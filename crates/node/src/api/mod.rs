//! The client API: gRPC and JSON on one port, behind TLS and a credential.
//!
//! This module owns the connections. A call is authenticated by `auth`, charged to its credential by `metering`, decoded
//! by `grpc` or `json`, turned into a call on the replica by `methods`, and answered by way of `responses`.

mod auth;
mod batches;
mod budget;
mod buffers;
pub mod codes;
mod grpc;
mod index_methods;
mod json;
mod metering;
mod methods;
pub mod reload;
mod responses;
mod streams;

use std::convert::Infallible;
use std::sync::Arc;

use axum::Router;
use axum::body::Body;
use axum::http::header::CONTENT_TYPE;
use axum::http::{HeaderValue, Request};
use axum::response::Response;
use futures_util::TryFutureExt;
use futures_util::future::{Either, ready};
use hyper::body::Incoming;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::SetOnce;
use tonic::Status;
use tower::ServiceExt;

pub use self::auth::Auth;
use self::auth::{Budgets, ConnectionGuard};
use self::budget::Charge;
pub use self::codes::outcome_name;
use self::metering::{Kind, Meter};
pub use self::responses::account_in;
use crate::limits;
use crate::runtime::dispatcher::{Caller, Dispatcher};
use crate::runtime::pending::{Authenticated, PendingConnections};
use crate::runtime::{http, listen};

struct Api {
    auth: Arc<Auth>,
    dispatcher: Arc<Dispatcher>,
    routes: Router,
}

/// A connection that has been let in. It belongs to the first credential that it showed.
struct Session {
    caller: Caller,
    meter: Arc<Meter>,
    budgets: Arc<Budgets>,
    _guard: ConnectionGuard,
}

/// Serves clients for as long as the node runs.
pub async fn serve(listener: TcpListener, auth: Arc<Auth>, dispatcher: Arc<Dispatcher>) {
    let api = Arc::new(Api { auth, dispatcher, routes: json::routes().merge(grpc::routes()).with_state(()) });
    let mut pending = PendingConnections::default();
    loop {
        let (socket, from) = listen::accept(&listener, limits::CLIENT_KEEPALIVE).await;
        // Where no credential is asked for, a connection is let in or closed at once.
        let Ok(session) = api.auth.anyone().map(|budgets| api.open_session(budgets)).transpose() else {
            continue;
        };
        pending.spawn(from.ip(), |authenticated| {
            if session.is_some() {
                authenticated.set();
            }
            api.clone().accept(socket, authenticated, SetOnce::new_with(session))
        });
    }
}

impl Api {
    fn open_session(&self, budgets: Arc<Budgets>) -> Result<Session, Status> {
        let Some(guard) = budgets.guard(&self.dispatcher.metrics.clients) else {
            self.dispatcher.metrics.over_quota.inc();
            return Err(Status::unavailable(
                "this credential has all the connections that it may; close some",
            ));
        };
        Ok(Session {
            caller: self.dispatcher.caller_in(&budgets.credit),
            meter: Meter::new(budgets.memory.clone()),
            budgets,
            _guard: guard,
        })
    }

    async fn accept(
        self: Arc<Self>,
        socket: TcpStream,
        authenticated: Authenticated,
        session: SetOnce<Session>,
    ) {
        match self.auth.tls() {
            None => Box::pin(self.serve_calls(socket, authenticated, session)).await,
            Some(_) if !begins_with_tls(&socket).await => Box::pin(http::serve(socket, demand_tls)).await,
            Some(tls) => match Box::pin(tls.accept(socket)).await {
                Ok(stream) => Box::pin(self.serve_calls(stream, authenticated, session)).await,
                Err(error) => tracing::debug!(%error, "a caller's TLS failed"),
            },
        }
    }

    async fn serve_calls(
        &self,
        stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
        authenticated: Authenticated,
        session: SetOnce<Session>,
    ) {
        let respond = |request: Request<Incoming>| {
            let refuse = refusal_for(&request);
            match self.admit(request, &authenticated, &session) {
                Ok((request, meter, charge)) => {
                    let response = self.routes.clone().oneshot(request);
                    Either::Left(response.map_ok(|response| meter.respond(response, charge)))
                }
                Err(status) => Either::Right(ready(Ok(refuse(status)))),
            }
        };
        tokio::select! {
            () = http::serve(stream, respond) => {}
            () = async { session.wait().await.meter.watch_window().await } => {
                self.dispatcher.metrics.over_quota.inc();
            }
            _ = async { session.wait().await.budgets.ended.wait().await } => {}
        }
    }

    /// Authenticates a call, and charges it to its connection's credential.
    fn admit(
        &self,
        request: Request<Incoming>,
        authenticated: &Authenticated,
        session: &SetOnce<Session>,
    ) -> Result<(Request<Body>, Arc<Meter>, Charge), Status> {
        let metrics = &self.dispatcher.metrics;
        let budgets =
            self.auth.authenticate(request.headers()).inspect_err(|_| _ = metrics.unauthorized.inc())?;
        if !session.initialized() {
            _ = session.set(self.open_session(budgets)?);
            authenticated.set();
        }
        let Session { caller, meter, .. } = session.get().expect("it is set by now");
        let kind = grpc::kind_of(request.uri().path()).unwrap_or(Kind::Json);
        let admitted = meter.admit(request.map(Body::new), kind);
        let (mut request, charge) = admitted.inspect_err(|_| _ = metrics.over_quota.inc())?;
        request.extensions_mut().insert(caller.clone());
        Ok((request, meter.clone(), charge))
    }
}

/// Whether the caller's first byte is that of a TLS handshake record. Any error is left for TLS to report.
async fn begins_with_tls(socket: &TcpStream) -> bool {
    const HANDSHAKE: u8 = 0x16;
    let mut first = [HANDSHAKE];
    _ = socket.peek(&mut first).await;
    first == [HANDSHAKE]
}

/// Answers a call that came in the clear to a port that needs TLS. Hanging up would look like a crash, and be retried.
async fn demand_tls(request: Request<Incoming>) -> Result<Response, Infallible> {
    let advice = "this port needs TLS, so write https://; if a token was sent in the clear, have it replaced";
    let mut response = refusal_for(&request)(Status::unauthenticated(advice));
    response.headers_mut().insert(epochal_api::NEEDS_TLS_HEADER, HeaderValue::from_static("1"));
    Ok(response)
}

/// How to word a failure in the protocol that the caller speaks.
fn refusal_for(request: &Request<Incoming>) -> fn(Status) -> Response {
    let content_type = request.headers().get(CONTENT_TYPE);
    if content_type.is_some_and(|kind| kind.as_bytes().starts_with(b"application/grpc")) {
        Status::into_http
    } else {
        json::failure
    }
}
