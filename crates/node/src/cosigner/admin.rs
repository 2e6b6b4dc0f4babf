//! A cosigner's counters, and the port that shows them.

use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::extract::State;
use axum::http::{HeaderMap, StatusCode};
use axum::response::IntoResponse;
use axum::routing::get;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::metrics::info::Info;
use prometheus_client::registry::Registry;
use tokio::net::TcpListener;
use tokio::runtime::Handle;
use tower::ServiceExt;

use crate::limits;
use crate::p2p::SOFTWARE;
use crate::runtime::http::{self, Verdict};
use crate::runtime::listen;
use crate::runtime::pending::PendingConnections;
use crate::telemetry::exposition;

/// What a cosigner counts.
pub struct Metrics {
    pub nodes: Gauge,
    pub requests: Counter,
    pub turned_away: Counter,
    pub strangers: Counter,
    pub syncs: Histogram,
}

impl Metrics {
    pub fn new() -> Self {
        Self {
            nodes: Gauge::default(),
            requests: Counter::default(),
            turned_away: Counter::default(),
            strangers: Counter::default(),
            syncs: Histogram::new(exponential_buckets(0.000_25, 2.0, 15)),
        }
    }

    fn gather(&self) -> Registry {
        let mut registry = Registry::with_prefix("epochal_cosigner");
        registry.register("build", "The software", Info::new([("version", SOFTWARE.to_owned())]));
        registry.register(
            "nodes",
            "Connections of its node. More than one means that a copy runs",
            self.nodes.clone(),
        );
        registry.register("requests", "Requests of its node, pings included", self.requests.clone());
        registry.register("turned_away", "Those that came from a copy of the node", self.turned_away.clone());
        registry.register(
            "strangers",
            "Connections that did not prove its node's key",
            self.strangers.clone(),
        );
        registry.register("sync_seconds", "One fsync", self.syncs.clone());
        registry
    }
}

/// Serves the admin port for as long as the cosigner runs.
pub async fn serve(listener: TcpListener, metrics: Arc<Metrics>) {
    let routes: Router = Router::new()
        .route("/live", get(async || "live\n"))
        .route("/ready", get(ready))
        .route("/metrics", get(page))
        .with_state(metrics);
    let mut open = PendingConnections::new(limits::COSIGNER_CONNECTIONS, Duration::MAX);
    loop {
        let ((socket, from), routes) = (listen::accept(&listener).await, routes.clone());
        _ = listen::tune(&socket, limits::CLIENT_KEEPALIVE);
        let respond = move |request| Verdict::Answer(routes.clone().oneshot(request));
        open.spawn(&Handle::current(), from.ip(), |_| http::serve(socket, limits::ADMIN_STREAMS, respond))
            .await;
    }
}

async fn ready(State(metrics): State<Arc<Metrics>>) -> impl IntoResponse {
    match metrics.nodes.get() {
        0 => (StatusCode::SERVICE_UNAVAILABLE, "not ready: its node is not connected\n"),
        _ => (StatusCode::OK, "ready\n"),
    }
}

async fn page(headers: HeaderMap, State(metrics): State<Arc<Metrics>>) -> impl IntoResponse {
    exposition::respond(&headers, &metrics.gather())
}
