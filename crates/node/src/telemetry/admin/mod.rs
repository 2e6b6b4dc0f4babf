//! The admin port: health checks, metrics and the console. It can change nothing.
//!
//! Only the look-ups show accounts or entries, and they ask for a credential of the client API. The rest is open to whoever
//! can reach the port, such as a metrics scraper.

mod lookup;
mod prometheus;

pub use lookup::account_json;

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use axum::extract::{Request, State};
use axum::http::header::{CONTENT_SECURITY_POLICY, CONTENT_TYPE};
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};
use axum::routing::{MethodRouter, get};
use axum::{Extension, Json, Router};
use epochal_protocol::PublicKey;
use epochal_replica::Status;
use serde::Serialize;
use tokio::net::TcpListener;
use tokio::runtime::Handle;
use tower::ServiceExt;

use self::lookup::Failure;
use crate::api::Auth;
use crate::limits;
use crate::runtime::dispatcher::{Caller, Detail, Dispatcher};
use crate::runtime::http::Verdict;
use crate::runtime::pending::PendingConnections;
use crate::runtime::{http, listen};
use crate::telemetry::exposition;
use crate::telemetry::series::Sample;

/// Serves the admin port for as long as the node runs, on at most `connections` at once.
pub async fn serve(listener: TcpListener, connections: usize, auth: Arc<Auth>, dispatcher: Arc<Dispatcher>) {
    let routes = Router::new()
        .route("/", file("text/html; charset=utf-8", include_str!("../../../console/index.html")))
        .route("/console.css", file("text/css", include_str!("../../../console/console.css")))
        .route("/console.js", file("text/javascript", include_str!("../../../console/console.js")))
        .route("/plot.js", file("text/javascript", include_str!("../../../console/plot.js")))
        .route("/runbook.js", file("text/javascript", include_str!("../../../console/runbook.js")))
        .route(
            "/runbooks.md",
            file("text/plain; charset=utf-8", include_str!("../../../../../docs/operate/runbooks.md")),
        )
        .route("/live", get(live))
        .route("/ready", get(ready))
        .route("/metrics", get(metrics))
        .route("/status", get(overview))
        .merge(lookup::routes())
        .layer(Extension(auth));
    // Nobody authenticates here, so a connection stays until a newer one needs its place.
    let (mut open, runtime) = (PendingConnections::new(connections, Duration::MAX), Handle::current());
    loop {
        let (socket, from) = listen::accept(&listener).await;
        _ = listen::tune(&socket, limits::CLIENT_KEEPALIVE);
        let routes: Router = routes.clone().with_state(dispatcher.caller());
        let origin = lookup::Origin::of(from.ip(), socket.local_addr().ok().map(|to| to.ip()));
        let respond = move |mut request: Request| {
            request.extensions_mut().insert(origin);
            Verdict::Answer(routes.clone().oneshot(request))
        };
        open.spawn(&runtime, from.ip(), |_| http::serve(socket, limits::ADMIN_STREAMS, respond)).await;
    }
}

fn file(kind: &'static str, content: &'static str) -> MethodRouter<Caller> {
    let policy = "default-src 'self'; img-src data:; frame-ancestors 'none'";
    get(async move || ([(CONTENT_TYPE, kind), (CONTENT_SECURITY_POLICY, policy)], content))
}

async fn status(caller: &Caller) -> Result<Box<Status>, Failure> {
    let status = tokio::time::timeout(limits::ADMIN_TIMEOUT, caller.status()).await;
    status.ok().flatten().ok_or((StatusCode::SERVICE_UNAVAILABLE, "the replica does not answer\n".into()))
}

/// Succeeds while the replica's thread answers. A restart would not help a node that is live but not ready.
async fn live(State(caller): State<Caller>) -> Result<&'static str, Failure> {
    status(&caller).await.map(|_| "live\n")
}

/// A node that cannot vote still serves its clients, so it is ready, and says what is wrong.
async fn ready(State(caller): State<Caller>) -> Result<String, Failure> {
    let status = status(&caller).await?;
    let why = match &status.trouble {
        _ if caller.dispatcher.is_ready(&status) => {
            let advice = caller.dispatcher.cosigner.advice(&status);
            return Ok(advice.map_or("ready\n".into(), |advice| format!("ready, but {advice}\n")));
        }
        _ if caller.dispatcher.is_serving(&status) => {
            "it serves clients, but is still fetching its history; replace no other validator's disk"
        }
        _ if status.serving => "it is starting or stopping",
        Some(trouble) => trouble,
        None => "it has no recent certificate",
    };
    Err((StatusCode::SERVICE_UNAVAILABLE, format!("not ready ({}): {why}\n", status.role)))
}

async fn metrics(
    State(caller): State<Caller>,
    Extension(auth): Extension<Arc<Auth>>,
    headers: HeaderMap,
) -> Result<Response, Failure> {
    Ok(exposition::respond(
        &headers,
        &prometheus::gather(&caller.dispatcher, &auth, &*status(&caller).await?),
    ))
}

/// All that the console shows, bar past epochs.
#[derive(Serialize)]
struct Overview<'a> {
    /// Seconds since 1970.
    now: u64,
    status: Detail<'a>,
    links: Vec<PublicKey>,
    #[serde(rename = "pulse")]
    series: Vec<Sample>,
}

async fn overview(State(caller): State<Caller>) -> Result<Response, Failure> {
    let (dispatcher, status) = (&caller.dispatcher, status(&caller).await?);
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
    let series = dispatcher.metrics.series.lock().samples();
    Ok(Json(Overview {
        now,
        status: dispatcher.detail(&status),
        links: dispatcher.peers.connected(),
        series,
    })
    .into_response())
}
